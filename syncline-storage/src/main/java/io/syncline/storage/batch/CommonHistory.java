package io.syncline.storage.batch;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Makes the rows of two replicas comparable, although either may have collected row clocks. */
public final class CommonHistory {
  private final long siteHorizonClock;
  private final long otherHorizonClock;
  private final Function<Timestamp, Delivery> siteDeliveries;
  private final Map<Integer, Long> otherClocks;
  private final boolean hasOldEdits;

  /**
   * Each replica must have merged the edits whose clocks the other has collected.
   *
   * @param hasOldEdits false if {@code other} may have edits before the horizon of {@code site}
   *     that {@code site} lacks
   */
  public CommonHistory(Database site, Database other, boolean hasOldEdits) {
    this.hasOldEdits = hasOldEdits;
    siteHorizonClock = GarbageCollectionHorizon.readHorizon(site).clock();
    otherHorizonClock = GarbageCollectionHorizon.readHorizon(other).clock();
    siteDeliveries = new AppliedBatches(site).compareWith(other);
    otherClocks = new AppliedBatches(other).getMaxClocks();
  }

  /** Returns whether both replicas have merged the write at {@code time}, which one of them has. */
  public Delivery findDelivery(Timestamp time) {
    if (time.clock() >= Math.max(siteHorizonClock, otherHorizonClock)
        || (time.siteId() != 0 && time.clock() > otherClocks.getOrDefault(time.siteId(), 0L))) {
      return Delivery.DATED;
    }
    Delivery delivery = siteDeliveries.apply(time);
    return delivery != Delivery.DATED && (hasOldEdits || time.clock() < otherHorizonClock)
        ? Delivery.COMMON
        : delivery;
  }

  /**
   * Returns whether the site has each batch of the other replica that can write at {@code time}.
   */
  public boolean hasSiteMerged(Timestamp time) {
    return siteDeliveries.apply(time) == Delivery.COMMON;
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
    return time != null && findDelivery(time) == Delivery.COMMON;
  }
}
