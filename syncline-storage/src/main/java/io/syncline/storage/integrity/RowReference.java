package io.syncline.storage.integrity;

import io.syncline.core.row.RowKey;

/** Identifies one row of a replicated table. */
public record RowReference(int tableId, RowKey key) implements Comparable<RowReference> {
  /** Returns 64 bits that identify the row among the edited ones. */
  public long computeHash() {
    return ContentHash.computeHash(key.getBytes(), tableId);
  }

  @Override
  public int compareTo(RowReference other) {
    return tableId != other.tableId
        ? Integer.compare(tableId, other.tableId)
        : key.compareTo(other.key);
  }
}
