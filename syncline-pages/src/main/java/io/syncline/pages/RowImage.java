package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.core.value.Value.NullValue;
import io.syncline.pages.btree.RecordBuilder;
import org.jspecify.annotations.Nullable;

/** A row before or after an operation, from which index entries derive. Not thread-safe. */
abstract class RowImage {
  final TableLayout layout;
  long rowid;
  private Value @Nullable [] computedValues;

  RowImage(TableLayout layout) {
    this.layout = layout;
  }

  /** Returns a stored column as a record holds it. */
  abstract Value getColumnValue(int columnIndex);

  /** Adds a stored column other than the rowid's alias. */
  abstract void addStoredColumn(int columnIndex, RecordBuilder builder);

  final void startRow(long newRowid) {
    rowid = newRowid;
    computedValues = null;
  }

  /** Returns the generated columns and index expressions, by slot. */
  final Value[] getComputedValues() {
    if (computedValues == null) {
      computedValues = layout.expressions.evaluateRow(this::getColumnValue);
    }
    return computedValues;
  }

  /** Returns this row's entry, or null if {@code index} is partial and omits the row. */
  final byte @Nullable [] buildIndexEntry(IndexLayout index, RecordBuilder builder) {
    return addIndexFields(index, builder) ? builder.buildRecord() : null;
  }

  /** Returns false, having added nothing, if {@code index} is partial and omits the row. */
  final boolean addIndexFields(IndexLayout index, RecordBuilder builder) {
    if (index.predicateSlot() >= 0
        && getComputedValues()[index.predicateSlot()] instanceof NullValue) {
      return false;
    }
    for (int slot : index.fieldSlots()) {
      if (slot == layout.rowidSlot) {
        builder.addInteger(rowid);
      } else if (layout.slotFields[slot] >= 0) {
        addStoredColumn(slot, builder);
      } else {
        builder.addValue(getComputedValues()[slot]);
      }
    }
    return true;
  }
}
