package io.syncline.storage.outbox;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.OutboxRecordKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start or the end of one row-level write, as the triggers recorded it.
 *
 * @param sequence that of the write's last outbox row
 * @param values the written cells of an update's start or end, or of an insert's end
 * @param priorValues cells as they were before a start; null for an insert under a free key
 */
record CapturedWrite(
    OutboxRecordKind kind,
    long sequence,
    long wallMillis,
    Table table,
    RowKey key,
    List<ColumnValue> values,
    @Nullable List<ColumnValue> priorValues) {
  /** A cell without a timestamp. */
  record ColumnValue(int columnId, Value value) {}

  boolean hasSameRow(CapturedWrite other) {
    return table.getId() == other.table.getId() && key.equals(other.key);
  }

  boolean isEdit() {
    return kind.isEnd() && (kind != OutboxRecordKind.UPDATE_END || !values.isEmpty());
  }
}
