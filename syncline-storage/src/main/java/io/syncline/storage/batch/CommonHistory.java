package io.syncline.storage.batch;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the rows of two replicas comparable, although either may have collected row clocks. */
public final class CommonHistory {
  private final long horizonClock;
  private final Map<Integer, Long> siteClocks;
  private final Map<Integer, Long> otherClocks;

  /** Each replica must have merged the edits whose clocks the other has collected. */
  public CommonHistory(Database site, Database other) {
    horizonClock = Math.max(Horizon.readHorizon(site).clock(), Horizon.readHorizon(other).clock());
    siteClocks = new AppliedBatches(site).getMaxClocks();
    otherClocks = new AppliedBatches(other).getMaxClocks();
  }

  /** Returns {@code row} as if the writes that both have merged before a horizon were adopted. */
  public RowState zeroCommonWrites(RowState row) {
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(
        cell ->
            isCommon(cell.timestamp())
                ? new Cell(cell.columnId(), Timestamp.ZERO, cell.value())
                : cell);
    return new RowState(
        row.key(),
        !row.isVisible() ? null : isCommon(row.insertTime()) ? Timestamp.ZERO : row.insertTime(),
        isCommon(row.deleteTime()) ? null : row.deleteTime(),
        cells);
  }

  private boolean isCommon(@Nullable Timestamp time) {
    return time != null
        && time.clock() < horizonClock
        && (time.siteId() == 0
            || time.clock()
                <= Math.min(
                    siteClocks.getOrDefault(time.siteId(), 0L),
                    otherClocks.getOrDefault(time.siteId(), 0L)));
  }
}
