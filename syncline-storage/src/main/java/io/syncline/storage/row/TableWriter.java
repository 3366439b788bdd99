package io.syncline.storage.row;

import io.syncline.core.row.RowState;
import org.jspecify.annotations.Nullable;

/**
 * Applies resolved operations to one application table within one transaction. It makes no conflict
 * decision. Used by one thread at a time.
 */
public interface TableWriter extends StoredRows, AutoCloseable {
  /**
   * Applies {@code operation}, to which {@code change} has resolved. Returns false if a local
   * trigger or index rejected it or the row of an UPDATE is missing.
   *
   * @param operation null if the row stays as it is
   */
  boolean writeRow(RowState change, @Nullable RowOperation operation);

  /** Writes the operations that are still queued. Returns false if any queued one was rejected. */
  default boolean finishRows() {
    return true;
  }

  @Override
  void close();
}
