package io.syncline.storage.conflict;

import static io.syncline.storage.conflict.SiteWrite.DELETE_COLUMN_ID;
import static io.syncline.storage.conflict.SiteWrite.INSERT_COLUMN_ID;

import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.conflict.Conflict.Kind;
import io.syncline.storage.conflict.SiteWrite.Loss;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Classifies this site's writes to one row. The earliest later write or DELETE decides, so the
 * order of arrival has no effect, and any write that names the site's as replaced clears it.
 */
final class ConflictRules {
  private final Table table;
  private final List<RowState> states;
  private final RowState merged;

  /**
   * Creates the rules for one merge of a row.
   *
   * @param states the row's clock before the merge, and each batch's change to it
   * @param merged the join of {@code states}
   */
  ConflictRules(Table table, List<RowState> states, RowState merged) {
    this.table = table;
    this.states = states;
    this.merged = merged;
  }

  private record LaterWrite(Timestamp time, Timestamp replacedTime, boolean isDelete) {}

  /** Returns whether a later cell in {@code row} hides {@code cell}, across a column transform. */
  static boolean isSuperseded(Table table, Cell cell, RowState row) {
    return table.getLineage().hasDerivedColumns()
        && row.cells().stream()
            .anyMatch(
                other ->
                    other.timestamp().isAfter(cell.timestamp())
                        && isSameColumn(table, cell.columnId(), other.columnId()));
  }

  /** Returns whether the ids are equal, or a migration has replaced one by the other. */
  static boolean isSameColumn(Table table, int columnId, int otherColumnId) {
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
        && listedTime.isAfter(cell.timestamp())
        && !listedTime.isAfter(earliest.time)) {
      return listed;
    }
    Kind kind = chooseKind(cell, earliest);
    Loss earlierDelete = kind == Kind.DUPLICATE_KEY ? findEarlierDelete(cell, listed) : null;
    return earlierDelete != null ? earlierDelete : new Loss(kind, earliest.time);
  }

  private @Nullable Loss classifyLatestWrite(Cell cell, @Nullable Loss listed) {
    if (!merged.isVisible()) {
      return listed != null ? listed : new Loss(Kind.DELETED, merged.deleteTime());
    }
    // A dropped column has no cell, and its conflict stays.
    return cell.columnId() == INSERT_COLUMN_ID || merged.findCell(cell.columnId()) != null
        ? null
        : listed;
  }

  private Kind chooseKind(Cell cell, LaterWrite winner) {
    Timestamp replacedTime = winner.replacedTime;
    if (replacedTime.equals(ReplacedTime.UNKNOWN) || replacedTime.isAfter(cell.timestamp())) {
      return Kind.UNDETERMINED;
    } else if (winner.isDelete) {
      return Kind.DELETED;
    }
    // The author of an INSERT OR REPLACE has no clock that shows whether an adopted row existed.
    boolean isNewRow =
        replacedTime.equals(ReplacedTime.NO_ROW)
            && !cell.replacedTime().equals(Timestamp.ZERO)
            && states.stream().noneMatch(state -> Timestamp.ZERO.equals(state.insertTime()));
    return isNewRow || cell.columnId() == INSERT_COLUMN_ID ? Kind.DUPLICATE_KEY : Kind.OVERWRITTEN;
  }

  /** An UPDATE of a deleted row lost to that DELETE, even if the key was inserted again later. */
  private @Nullable Loss findEarlierDelete(Cell cell, @Nullable Loss listed) {
    if (listed != null) {
      return listed.kind() == Kind.DELETED ? listed : null;
    }
    Timestamp deleteTime = merged.deleteTime();
    return deleteTime != null
            && !cell.replacedTime().equals(ReplacedTime.NO_ROW)
            && deleteTime.isAfter(cell.replacedTime())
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
      boolean isUnseen =
          replacedTime.equals(ReplacedTime.NO_ROW)
              ? deleted.rowTime().equals(Timestamp.ZERO)
              : !replacedTime.equals(ReplacedTime.UNKNOWN) && time.isAfter(replacedTime);
      Timestamp insertTime = Objects.requireNonNull(merged.insertTime());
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
          && state.deletedRow().rowTime().equals(deleted.rowTime())) {
        return new Loss(Kind.DUPLICATE_ROWS, otherTime);
      }
    }
    return null;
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

  private List<LaterWrite> listLaterWrites(Cell cell) {
    List<LaterWrite> writes = new ArrayList<>();
    for (RowState state : states) {
      Timestamp deleteTime = state.deleteTime();
      if (deleteTime != null && !cell.timestamp().isAfter(deleteTime)) {
        writes.add(
            new LaterWrite(deleteTime, state.deletedRow().getReplacedTime(cell.columnId()), true));
      }
      Timestamp insertTime = state.insertTime();
      if (cell.columnId() != INSERT_COLUMN_ID) {
        for (Cell other : state.cells()) {
          if (other.timestamp().isAfter(cell.timestamp())
              && isSameColumn(table, cell.columnId(), other.columnId())) {
            writes.add(new LaterWrite(other.timestamp(), other.replacedTime(), false));
          }
        }
      } else if (insertTime != null && insertTime.isAfter(cell.timestamp())) {
        writes.add(new LaterWrite(insertTime, state.insertReplacedTime(), false));
      }
    }
    return writes;
  }
}
