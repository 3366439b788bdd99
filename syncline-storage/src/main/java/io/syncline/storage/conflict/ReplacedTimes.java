package io.syncline.storage.conflict;

import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.DeletedRow.ColumnTime;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in a row clock the latest write that a losing write had replaced. A site that loads a
 * snapshot then learns that its write was seen, although the winner does not name it.
 */
public final class ReplacedTimes {
  private ReplacedTimes() {}

  /** Returns {@code merged} with the later replaced times of its superseded writes. */
  public static RowState inheritTimes(
      RowState merged, @Nullable RowState clock, List<RowState> changes) {
    if (clock == null && changes.size() == 1) {
      return merged;
    }
    RowState row = clock == null ? merged : inheritTimes(merged, clock);
    for (RowState change : changes) {
      row = inheritTimes(row, change);
    }
    return row;
  }

  private static RowState inheritTimes(RowState merged, RowState source) {
    RowState row = merged;
    for (Cell loser : source.cells()) {
      Timestamp time = loser.replacedTime();
      if (isWriteTime(time)) {
        row =
            loser.timestamp().isAfter(row.deleteTime())
                ? raiseCellTime(row, loser.columnId(), time)
                : raiseDeletedTime(row, loser.columnId(), time);
      }
    }
    Timestamp insertTime = source.insertTime();
    // The INSERT of a missing row names a DELETE instead of an INSERT.
    if (insertTime != null
        && !insertTime.isAfter(row.deleteTime())
        && isWriteTime(source.insertReplacedTime())
        && !source.insertReplacedTime().equals(source.deleteTime())
        && source.cells().stream()
            .noneMatch(cell -> ReplacedTime.isMissingRow(cell.replacedTime()))) {
      row = raiseDeletedTime(row, SiteWrite.INSERT_COLUMN_ID, source.insertReplacedTime());
    }
    if (source.deleteTime() != null && row.deleteTime() != null) {
      Timestamp rowTime = source.deletedRow().rowTime();
      if (isWriteTime(rowTime)) {
        row = raiseDeletedTime(row, SiteWrite.INSERT_COLUMN_ID, rowTime);
      }
      for (ColumnTime column : source.deletedRow().columnTimes()) {
        if (isWriteTime(column.time())) {
          row = raiseDeletedTime(row, column.columnId(), column.time());
        }
      }
    }
    return row;
  }

  private static boolean isWriteTime(Timestamp time) {
    return time.clock() != 0 && time.siteId() != 0;
  }

  /** Returns whether {@code time} follows every write that the edit can have replaced. */
  public static boolean isLaterThanSeen(
      Timestamp time, Timestamp replacedTime, Timestamp editTime) {
    return ReplacedTime.hasHorizon(replacedTime)
        ? time.getEpochMillis() >= ReplacedTime.getMaxHorizonMillis(replacedTime, editTime)
        : !replacedTime.equals(ReplacedTime.UNKNOWN) && time.isAfter(replacedTime);
  }

  private static RowState raiseCellTime(RowState row, int columnId, Timestamp time) {
    Cell winner = row.findCell(columnId);
    // The replaced time of an invisible cell decides whether its update is pending.
    if (winner == null
        || !row.isVisible()
        || !(isLaterThanSeen(time, winner.replacedTime(), winner.timestamp())
            || winner.replacedTime().equals(ReplacedTime.ofInvisibleWrite(time)))) {
      return row;
    }
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(cell -> cell.columnId() == columnId ? cell.withReplacedTime(time) : cell);
    return row.withCells(cells);
  }

  private static RowState raiseDeletedTime(RowState row, int columnId, Timestamp time) {
    DeletedRow deleted = row.deletedRow();
    if (!isLaterThanSeen(
        time, deleted.getReplacedTime(columnId), Objects.requireNonNull(row.deleteTime()))) {
      return row;
    }
    List<ColumnTime> times = new ArrayList<>(deleted.columnTimes());
    times.removeIf(column -> column.columnId() == columnId);
    times.add(new ColumnTime(columnId, time));
    return row.withDeletedRow(
        new DeletedRow(
            deleted.rowTime(), times, deleted.isReplacement(), deleted.targetPartitionId()));
  }
}
