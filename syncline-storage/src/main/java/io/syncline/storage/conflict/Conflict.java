package io.syncline.storage.conflict;

import io.syncline.core.row.Timestamp;
import io.syncline.core.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code syncline_conflicts}.
 *
 * @param columnName null if the write is the INSERT or DELETE of the row
 * @param winnerTime null if the row is missing although no known edit deleted it, or if the
 *     winner's clock was collected
 */
public record Conflict(
    String tableName,
    List<Value> key,
    @Nullable String columnName,
    Value lostValue,
    Kind kind,
    Timestamp lostTime,
    @Nullable Timestamp winnerTime) {
  /** How a write lost. The names are stored, in lower case. */
  public enum Kind {
    /** A later write replaced it. */
    OVERWRITTEN,
    /** Its row was deleted, before or after it. */
    DELETED,
    /** Another INSERT used the same key. */
    DUPLICATE_KEY,
    /**
     * This site deleted or moved the row, and another moved it to a partition that still has it.
     */
    CONCURRENT_MOVE,
    /**
     * Only a hint: two sites deleted the row and inserted others, so the table can have both sets.
     */
    DUPLICATE_ROWS,
    /** It was replaced, and this site lacks the write that shows whether its author had seen it. */
    UNDETERMINED,
    /**
     * No conflict so far, and never listed. The row clock no longer has the write, although an edit
     * that arrives later can still make it one.
     */
    TRACKED
  }
}
