package io.syncline.storage.conflict;

import io.syncline.core.row.Cell;
import io.syncline.core.row.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * A write of this site to one column of a row, and the conflict that is listed for it.
 *
 * @param cell its value is null if only the table or the list holds it
 * @param loss null if the write is not listed
 */
record SiteWrite(Cell cell, @Nullable Loss loss) {
  /** The pseudo-column that an INSERT writes. */
  static final int INSERT_COLUMN_ID = 0;

  /** The pseudo-column that a DELETE writes. */
  static final int DELETE_COLUMN_ID = -1;

  /** The kind of a conflict and the write that won it. */
  record Loss(Conflict.Kind kind, @Nullable Timestamp winnerTime) {
    /** The table shows the write and holds its value, but a snapshot has removed its clock. */
    static final Loss COLLECTED = new Loss(Conflict.Kind.TRACKED, null);
  }

  boolean isCollected() {
    return Loss.COLLECTED.equals(loss);
  }

  boolean isSameWrite(Cell other) {
    return cell.columnId() == other.columnId() && cell.timestamp().equals(other.timestamp());
  }
}
