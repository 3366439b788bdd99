package io.syncline.storage.conflict;

import static io.syncline.storage.conflict.SiteWrite.DELETE_COLUMN_ID;
import static io.syncline.storage.conflict.SiteWrite.INSERT_COLUMN_ID;

import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.conflict.Conflict.Kind;
import io.syncline.storage.conflict.DeliveryTimes.Reception;
import io.syncline.storage.conflict.SiteWrite.Loss;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Classifies this site's writes to one row. The earliest later write or DELETE decides, so the
 * order of arrival has no effect, and any write that names the site's as replaced clears it.
 */
final class ConflictRules {
  private final Table table;
  private final @Nullable RowState clock;

  /** The clock, if any, and then the changes. */
  private final List<RowState> states = new ArrayList<>();

  private final RowState merged;
  private final DeliveryTimes deliveries;

  /**
   * Creates the rules for one merge of a row.
   *
   * @param clock the row's clock before the merge
   * @param changes each batch's change to the row
   * @param merged the join of both
   */
  ConflictRules(
      Table table,
      @Nullable RowState clock,
      List<RowState> changes,
      RowState merged,
      DeliveryTimes deliveries) {
    this.deliveries = deliveries;
    this.table = table;
    this.clock = clock;
    this.merged = merged;
    if (clock != null) {
      states.add(clock);
    }
    states.addAll(changes);
  }

  private record LaterWrite(
      RowState state, Timestamp time, Timestamp replacedTime, boolean isDelete) {}

  /**
   * Returns the cell that lost by value to one with the timestamp of {@code write}, or null. Only
   * two copies of one site write such cells.
   */
  @Nullable Cell findTieLoser(SiteWrite write, Function<Cell, Value> valueReader) {
    Cell first = null;
    for (RowState state : states) {
      Cell cell = state.findCell(write.cell().columnId());
      // The table holds the derived value instead of that of a superseded cell.
      if (cell == null || !write.isSameWrite(cell) || isSuperseded(table, cell, state)) {
        continue;
      }
      if (first == null) {
        first = cell;
      } else if (!valueReader.apply(first).equals(valueReader.apply(cell))) {
        return valueReader.apply(first).compareTo(valueReader.apply(cell)) < 0 ? first : cell;
      }
    }
    return null;
  }

  static Loss classifyTie(Cell loser) {
    return new Loss(
        ReplacedTime.isMissingRow(loser.replacedTime()) ? Kind.DUPLICATE_KEY : Kind.OVERWRITTEN,
        loser.timestamp());
  }

  /** Returns whether a later cell in {@code row} hides {@code cell}, across a column transform. */
  static boolean isSuperseded(Table table, Cell cell, RowState row) {
    return isTransformed(table, cell.columnId())
        && listColumnCells(table, row, cell.columnId()).stream()
            .anyMatch(other -> isLaterWrite(other, cell));
  }

  /**
   * Returns the cells of {@code row} for {@code columnId} and for the columns that a migration has
   * turned it into or from.
   */
  static List<Cell> listColumnCells(Table table, RowState row, int columnId) {
    if (isTransformed(table, columnId)) {
      return row.cells().stream()
          .filter(cell -> isSameColumn(table, columnId, cell.columnId()))
          .toList();
    }
    Cell cell = row.findCell(columnId);
    return cell == null ? List.of() : List.of(cell);
  }

  /** A cell with site id 0 is no write, but a lower bound for a collected clock. */
  private static boolean isLaterWrite(Cell other, Cell cell) {
    return other.timestamp().siteId() != 0 && other.timestamp().isAfter(cell.timestamp());
  }

  private static boolean isTransformed(Table table, int columnId) {
    return table.getLineage().hasDerivedColumns()
        && columnId > INSERT_COLUMN_ID
        && (table.getColumn(columnId).isDropped()
            || table.getColumn(columnId).derivation() != null);
  }

  /** Returns whether the ids are equal, or a migration has replaced one by the other. */
  private static boolean isSameColumn(Table table, int columnId, int otherColumnId) {
    return columnId == otherColumnId
        || table
            .getLineage()
            .replaces(Math.max(columnId, otherColumnId), Math.min(columnId, otherColumnId));
  }

  /** Returns the conflict to list for {@code write} after the merge, or null if it has none. */
  @Nullable Loss classifyWrite(SiteWrite write) {
    Cell cell = write.cell();
    Loss listed = write.loss();
    if (cell.columnId() == DELETE_COLUMN_ID) {
      return listed != null ? listed : classifyDelete(cell.timestamp());
    } else if (listed != null && cell.timestamp().equals(listed.winnerTime())) {
      return listed; // A write that names this timestamp replaced the winner of the tie.
    }
    LaterWrite earliest = null;
    for (LaterWrite later : listLaterWrites(cell)) {
      if (later.replacedTime.equals(cell.timestamp())) {
        return null;
      } else if (earliest == null || earliest.time.isAfter(later.time)) {
        earliest = later;
      }
    }
    if (earliest == null) {
      return classifyLatestWrite(cell, listed);
    }
    Timestamp listedTime = listed == null ? null : listed.winnerTime();
    if (listedTime != null
        && (earliest.state.equals(clock)
            || (listedTime.isAfter(cell.timestamp()) && !listedTime.isAfter(earliest.time)))) {
      return listed;
    }
    Reception reception =
        judgeCollectedWrite(cell.timestamp(), earliest.time, earliest.replacedTime);
    if (reception == Reception.RECEIVED) {
      return listed != null && listed.kind() != Kind.UNDETERMINED ? listed : null;
    }
    Kind kind = reception == Reception.UNKNOWN ? Kind.UNDETERMINED : chooseKind(cell, earliest);
    Loss earlierDelete =
        kind == Kind.DUPLICATE_KEY ? findEarlierDelete(cell, listed, earliest) : null;
    return earlierDelete != null ? earlierDelete : new Loss(kind, earliest.time);
  }

  /** Returns whether an author that does not name {@code writeTime} had collected its clock. */
  private Reception judgeCollectedWrite(
      Timestamp writeTime, Timestamp editTime, Timestamp replacedTime) {
    return ReplacedTime.hasHorizon(replacedTime)
        ? deliveries.judgeReception(writeTime, editTime, replacedTime)
        : Reception.NOT_RECEIVED;
  }

  private static boolean isTimeZero(Timestamp replacedTime) {
    return ReplacedTime.removeHorizon(replacedTime).equals(Timestamp.ZERO);
  }

  private @Nullable Loss classifyLatestWrite(Cell cell, @Nullable Loss listed) {
    if (!merged.isVisible()) {
      return listed != null ? listed : new Loss(Kind.DELETED, merged.deleteTime());
    }
    // The winner is also absent if its column was dropped or its clock collected.
    boolean isShown =
        cell.columnId() == INSERT_COLUMN_ID
            ? cell.timestamp().equals(merged.insertTime())
            : SeenRows.hasTimestamp(merged, cell);
    return isShown ? null : listed;
  }

  private Kind chooseKind(Cell cell, LaterWrite winner) {
    Timestamp replacedTime = winner.replacedTime;
    boolean isMissingRow = ReplacedTime.isMissingRow(replacedTime);
    // The INSERT of a missing row names the DELETE that its author had received.
    if (replacedTime.equals(ReplacedTime.UNKNOWN)
        || (replacedTime.isAfter(cell.timestamp()) && !isReceivedInvisibly(cell, winner))
        || (isMissingRow
            && !winner.isDelete
            && winner.state.insertReplacedTime().isAfter(cell.timestamp()))) {
      return Kind.UNDETERMINED;
    } else if (winner.isDelete) {
      return Kind.DELETED;
    }
    // The author of an INSERT OR REPLACE has no clock that shows whether an adopted row existed.
    boolean isNewRow =
        isMissingRow
            && !isTimeZero(cell.replacedTime())
            && states.stream().noneMatch(state -> Timestamp.ZERO.equals(state.insertTime()));
    return isNewRow || cell.columnId() == INSERT_COLUMN_ID ? Kind.DUPLICATE_KEY : Kind.OVERWRITTEN;
  }

  private static boolean isReceivedInvisibly(Cell cell, LaterWrite winner) {
    return winner.replacedTime.equals(ReplacedTime.ofInvisibleWrite(cell.timestamp()));
  }

  /** An UPDATE of a deleted row lost to that DELETE, even if the key was inserted again later. */
  private @Nullable Loss findEarlierDelete(Cell cell, @Nullable Loss listed, LaterWrite winner) {
    if (listed != null) {
      return listed.kind() == Kind.DELETED ? listed : null;
    }
    Timestamp deleteTime = merged.deleteTime();
    return deleteTime != null
            && !ReplacedTime.isMissingRow(cell.replacedTime())
            && states.stream()
                .map(RowState::insertTime)
                .noneMatch(
                    time ->
                        time != null && time.isAfter(deleteTime) && !time.isAfter(cell.timestamp()))
            && (deleteTime.isAfter(cell.replacedTime()) || isReceivedInvisibly(cell, winner))
        ? new Loss(Kind.DELETED, deleteTime)
        : null;
  }

  private @Nullable Loss classifyDelete(Timestamp time) {
    DeletedRow deleted =
        states.stream()
            .filter(state -> time.equals(state.deleteTime()))
            .findFirst()
            .orElseThrow()
            .deletedRow();
    if (merged.isVisible()) {
      Timestamp replacedTime = merged.insertReplacedTime();
      Timestamp insertTime = Objects.requireNonNull(merged.insertTime());
      boolean isUnseen =
          ReplacedTime.removeHorizon(replacedTime).equals(ReplacedTime.NO_ROW)
              ? mayLackClock(deleted.rowTime(), insertTime, replacedTime)
                  && judgeCollectedWrite(time, insertTime, replacedTime) == Reception.NOT_RECEIVED
              : !replacedTime.equals(ReplacedTime.UNKNOWN) && time.isAfter(replacedTime);
      return isUnseen && insertTime.siteId() != time.siteId() && !hasInsertAfter(time)
          ? new Loss(Kind.OVERWRITTEN, insertTime)
          : null;
    }
    for (RowState state : states) {
      Timestamp otherTime = state.deleteTime();
      if (otherTime != null
          && otherTime.siteId() != time.siteId()
          && deleted.isReplacement()
          && state.deletedRow().isReplacement()
          && isSameRow(deleted.rowTime(), time, state.deletedRow().rowTime(), otherTime)) {
        return new Loss(Kind.DUPLICATE_ROWS, otherTime);
      }
    }
    return null;
  }

  /** Returns whether two DELETEs, at {@code time} and {@code otherTime}, saw one INSERT. */
  private static boolean isSameRow(
      Timestamp rowTime, Timestamp time, Timestamp otherRowTime, Timestamp otherTime) {
    return rowTime.equals(otherRowTime)
        || (isTimeZero(rowTime) && mayLackClock(otherRowTime, time, rowTime))
        || (isTimeZero(otherRowTime) && mayLackClock(rowTime, otherTime, otherRowTime));
  }

  /**
   * Returns whether the author of an edit can have had a row from {@code rowTime} without a clock.
   */
  private static boolean mayLackClock(
      Timestamp rowTime, Timestamp editTime, Timestamp replacedTime) {
    return isTimeZero(rowTime)
        || (ReplacedTime.hasHorizon(replacedTime)
            && rowTime.clock() != 0
            && rowTime.getEpochMillis() < ReplacedTime.getMaxHorizonMillis(replacedTime, editTime));
  }

  /** Returns whether the author of the DELETE at {@code time} has inserted the row again. */
  private boolean hasInsertAfter(Timestamp time) {
    return states.stream()
        .map(RowState::insertTime)
        .anyMatch(
            insertTime ->
                insertTime != null
                    && insertTime.siteId() == time.siteId()
                    && insertTime.isAfter(time));
  }

  /** The author of the DELETE can have had the column only under another id. */
  private Timestamp findReplacedTime(DeletedRow deleted, int columnId) {
    if (!isTransformed(table, columnId)) {
      return deleted.getReplacedTime(columnId);
    }
    return deleted.columnTimes().stream()
        .filter(
            column ->
                table.findColumn(column.columnId()) != null
                    && isSameColumn(table, columnId, column.columnId()))
        .map(DeletedRow.ColumnTime::time)
        .max(Comparator.naturalOrder())
        .orElse(deleted.rowTime());
  }

  private List<LaterWrite> listLaterWrites(Cell cell) {
    List<LaterWrite> writes = new ArrayList<>();
    for (RowState state : states) {
      Timestamp deleteTime = state.deleteTime();
      if (deleteTime != null && !cell.timestamp().isAfter(deleteTime)) {
        writes.add(
            new LaterWrite(
                state, deleteTime, findReplacedTime(state.deletedRow(), cell.columnId()), true));
      }
      Timestamp insertTime = state.insertTime();
      if (cell.columnId() != INSERT_COLUMN_ID) {
        for (Cell other : listColumnCells(table, state, cell.columnId())) {
          if (isLaterWrite(other, cell)) {
            writes.add(new LaterWrite(state, other.timestamp(), other.replacedTime(), false));
          }
        }
      } else if (insertTime != null && insertTime.isAfter(cell.timestamp())) {
        writes.add(new LaterWrite(state, insertTime, state.insertReplacedTime(), false));
      }
    }
    return writes;
  }
}
