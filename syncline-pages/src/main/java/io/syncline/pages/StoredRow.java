package io.syncline.pages;

import io.syncline.core.schema.Affinity;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.btree.RecordReader;
import org.jspecify.annotations.Nullable;

/** One row at a time, as its record holds it. Not thread-safe. */
final class StoredRow extends RowImage {
  private final RecordReader record;
  private final @Nullable Value[] missingValues;

  StoredRow(TableLayout layout) {
    super(layout);
    record = new RecordReader(layout.fieldColumns.length);
    missingValues = new Value[layout.columns.length];
  }

  void loadRecord(long newRowid, byte[] source, int offset, int size) {
    startRow(newRowid);
    record.parseRecord(source, offset, size);
  }

  /** Adds the record's fields from {@code start} to {@code end}, including those that it omits. */
  void addFields(int start, int end, RecordBuilder builder) {
    int storedEnd = Math.min(end, record.getFieldCount());
    if (start < storedEnd) {
      builder.copyFields(record, start, storedEnd);
    }
    for (int field = Math.max(start, storedEnd); field < end; field++) {
      int columnIndex = layout.fieldColumns[field];
      builder.addValue(columnIndex == layout.rowidSlot ? Value.NULL : getColumnValue(columnIndex));
    }
  }

  /** Returns what a query reads. */
  Value getVisibleValue(int columnIndex) {
    Value value = getColumnValue(columnIndex);
    return layout.columns[columnIndex].affinity() == Affinity.REAL
            && value instanceof IntegerValue integer
        ? Value.ofReal((double) integer.value())
        : value;
  }

  @Override
  Value getColumnValue(int columnIndex) {
    int field = layout.slotFields[columnIndex];
    if (columnIndex == layout.rowidSlot) {
      return Value.ofInteger(rowid);
    } else if (field < record.getFieldCount()) {
      return record.getValue(field);
    }
    Value value = missingValues[columnIndex];
    if (value == null) {
      value = layout.getDefaults(columnIndex).missingValue();
      missingValues[columnIndex] = value;
    }
    return value;
  }

  @Override
  void addStoredColumn(int columnIndex, RecordBuilder builder) {
    int field = layout.slotFields[columnIndex];
    if (field < record.getFieldCount()) {
      builder.copyFields(record, field, field + 1);
    } else {
      builder.addValue(getColumnValue(columnIndex));
    }
  }
}
