package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Read access to the rows of one application table. */
public interface StoredRows {
  boolean containsRow(RowKey key);

  /**
   * Like {@link #containsRow}, for a row that the caller updates if the result is true. A writer
   * may assume the row, and have the change resolved again if the update does not find it.
   */
  default boolean mayContainUpdatedRow(RowKey key) {
    return containsRow(key);
  }

  /** Returns the values of the table's cell columns, or null if no row has {@code key}. */
  @Nullable List<Value> findValues(RowKey key);
}
