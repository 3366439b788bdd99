package io.syncline.pages;

import io.syncline.core.value.Value;

/**
 * A stored row or its absence, valid during one call of {@link RowChanges#resolveRow}. The row
 * stays unchanged unless a method changes it.
 */
public interface RowEditor {
  boolean isStored();

  /** Returns the stored value, ignoring {@link #setValue}. Requires {@link #isStored}. */
  Value getValue(int columnIndex);

  /** Updates a column. For a row that is not stored, it takes effect with {@link #insertRow}. */
  void setValue(int columnIndex, Value value);

  /** Like {@link #setValue}, without an allocation. */
  void setInteger(int columnIndex, long value);

  /** Sets text or a blob. The bytes must stay unchanged until the thread resolves another row. */
  void setBytes(int columnIndex, boolean isText, byte[] source, int offset, int size);

  /** Inserts the row unless it is stored. Columns that are not set get the key or their default. */
  void insertRow();

  /** Deletes the row if it is stored. */
  void deleteRow();
}
