package io.syncline.storage.sqlite;

import io.syncline.core.codec.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole rows of Syncline's own tables within one transaction. A write may stay invisible to
 * queries until the commit. Values have the types that {@code Statement.bindAll} accepts and need
 * no conversion by the column's affinity.
 */
public interface InternalRowWriter {
  /**
   * Inserts a row, or replaces the row with the same primary key.
   *
   * @param values one per column, in column order; the table must declare a primary key
   */
  void putRow(String tableName, @Nullable Object... values);

  /** Like {@link #putRow}, for a table of a key and a large blob. */
  default void putBlobRow(String tableName, long key, ByteSource blob) {
    putRow(tableName, key, blob.readAll());
  }

  /** Deletes the row whose primary key is {@code keyValues}, if it exists. */
  void deleteRow(String tableName, Object... keyValues);
}
