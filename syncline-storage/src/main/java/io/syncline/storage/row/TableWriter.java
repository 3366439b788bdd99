package io.syncline.storage.row;

/**
 * Applies resolved operations to one application table within one transaction. It makes no conflict
 * decision. Used by one thread at a time.
 */
public interface TableWriter extends StoredRows, AutoCloseable {
  /**
   * Applies {@code operation}, and returns false if a local trigger or index rejected it or the row
   * of an UPDATE is missing.
   */
  boolean writeRow(RowOperation operation);

  @Override
  void close();
}
