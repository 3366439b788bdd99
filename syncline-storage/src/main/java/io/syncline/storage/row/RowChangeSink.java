package io.syncline.storage.row;

import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import java.util.List;

/** Takes the writes of replicated rows, and applies them later in the transaction. */
public interface RowChangeSink {
  /**
   * Queues {@code operation}, which has the key and the new values.
   *
   * @param change the edits that cause it, with their timestamps; empty if two states are compared
   * @param oldRows reads the row's old values; valid during this call
   */
  void onRowChange(Table table, RowState change, RowOperation operation, StoredRows oldRows);

  /** Calls {@link #onRowChange} for an operation that a comparison of two states has found. */
  default void onRowDifference(Table table, RowOperation operation, StoredRows oldRows) {
    onRowChange(table, RowState.ofUpdate(operation.key(), List.of()), operation, oldRows);
  }
}
