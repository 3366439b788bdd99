package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import java.util.List;

/**
 * Receives the changes that one transaction of sync makes to replicated tables, before it commits.
 * The listener's owner discards what it has received if the transaction rolls back.
 */
public interface CommitListener {
  /**
   * Called before {@code operation} is written.
   *
   * @param change the edits that cause it, with their timestamps; empty if two states are compared
   * @param operation has the key and the new values
   * @param oldRows reads the row's old values if the listener asks; valid during this call
   */
  void onRowChange(Table table, RowState change, RowOperation operation, StoredRows oldRows);

  /** Calls {@link #onRowChange} for an operation that a comparison of two states has found. */
  default void onRowDifference(Table table, RowOperation operation, StoredRows oldRows) {
    onRowChange(table, RowState.ofUpdate(operation.key(), List.of()), operation, oldRows);
  }

  /**
   * Cancels any earlier {@link #onRowChange} of the row, which the page writer resolves again,
   * usually because an application has edited it during the merge.
   */
  void onRowRetraction(Table table, RowKey key);

  /** Called instead of {@link #onRowChange} if any row of {@code table} can have changed. */
  void onTableReset(Table table);
}
