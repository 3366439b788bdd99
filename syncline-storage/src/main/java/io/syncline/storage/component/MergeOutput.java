package io.syncline.storage.component;

import io.syncline.storage.sqlite.InternalRowWriter;
import org.jspecify.annotations.Nullable;

/** Takes the rows that an observer writes. They commit with the merged rows. */
public interface MergeOutput extends InternalRowWriter {
  /**
   * Like {@link #putRow}, for a row that describes many keys. A writer that cancels the output of
   * one key, to resolve that key again, must keep it.
   */
  default void putRangeRow(String tableName, @Nullable Object... values) {
    putRow(tableName, values);
  }

  /** Inserts a row unless its primary key exists, and updates the counter of {@code table}. */
  void addRow(ComponentTable table, @Nullable Object... values);

  /** Deletes the row with {@code keyValues} if it exists, and updates the counter of the table. */
  void removeRow(ComponentTable table, Object... keyValues);
}
