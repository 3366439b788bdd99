package io.syncline.pages;

import io.syncline.core.schema.Affinity;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.btree.FieldValues;
import io.syncline.pages.btree.RecordBuilder;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One row at a time: new values over those of the stored row. Not thread-safe. */
final class EditedRow extends RowImage {
  private final StoredRow storedRow;
  private final FieldValues values;
  private final @Nullable Value[] defaultValues;
  private final int[] changedColumns;
  private int changedCount;

  EditedRow(TableLayout layout, StoredRow storedRow) {
    super(layout);
    this.storedRow = storedRow;
    values = new FieldValues(layout.columns.length);
    defaultValues = new Value[layout.columns.length];
    changedColumns = new int[layout.columns.length];
  }

  void clearValues(long newRowid) {
    startRow(newRowid);
    while (changedCount > 0) {
      values.unsetValue(changedColumns[--changedCount]);
    }
  }

  boolean hasChanges() {
    return changedCount > 0;
  }

  boolean isChanged(int slot) {
    return slot < changedColumns.length && values.isSet(slot);
  }

  boolean isAnyChanged(BitSet columnIndexes) {
    for (int index = 0; index < changedCount; index++) {
      if (columnIndexes.get(changedColumns[index])) {
        return true;
      }
    }
    return false;
  }

  void setValue(int columnIndex, Value value) {
    markChanged(columnIndex);
    values.setValue(columnIndex, layout.convertValue(columnIndex, value));
  }

  void setInteger(int columnIndex, long value) {
    if (layout.columns[columnIndex].affinity() == Affinity.INTEGER) {
      markChanged(columnIndex);
      values.setInteger(columnIndex, value);
    } else {
      setValue(columnIndex, Value.ofInteger(value));
    }
  }

  void setBytes(int columnIndex, boolean isText, byte[] source, int offset, int size) {
    markChanged(columnIndex);
    values.setBytes(columnIndex, isText, source, offset, size);
    if (isText && layout.columns[columnIndex].affinity() != Affinity.TEXT) {
      setValue(columnIndex, values.getValue(columnIndex));
    }
  }

  /** Adds the defaults of an inserted row and the generated columns, and checks the new values. */
  void completeRow(boolean isInsert) {
    ColumnLayout[] columns = layout.columns;
    for (int index = 0;
        isInsert && changedCount < columns.length && index < columns.length;
        index++) {
      if (!values.isSet(index) && !columns[index].isGenerated()) {
        setValue(index, getDefaultValue(index));
      }
    }
    if (layout.generatedColumns.length > 0
        && (isInsert || isAnyChanged(layout.expressions.getGeneratorColumns()))) {
      for (int columnIndex : layout.generatedColumns) {
        setValue(columnIndex, getComputedValues()[columnIndex]);
      }
    }
    for (int index = 0; index < changedCount; index++) {
      checkType(columns[changedColumns[index]], values.getStorageClass(changedColumns[index]));
    }
  }

  byte[] buildRecord(RecordBuilder builder) {
    addRecordFields(builder);
    return builder.buildRecord();
  }

  void addRecordFields(RecordBuilder builder) {
    int[] fieldColumns = layout.fieldColumns;
    int unchangedStart = 0;
    for (int field = 0; field < fieldColumns.length; field++) {
      int columnIndex = fieldColumns[field];
      if (values.isSet(columnIndex)) {
        if (unchangedStart < field) {
          storedRow.addFields(unchangedStart, field, builder);
        }
        unchangedStart = field + 1;
        if (columnIndex == layout.rowidSlot) {
          builder.addValue(Value.NULL);
        } else {
          builder.addField(values, columnIndex);
        }
      }
    }
    storedRow.addFields(unchangedStart, fieldColumns.length, builder);
  }

  @Override
  Value getColumnValue(int columnIndex) {
    return values.isSet(columnIndex)
        ? values.getValue(columnIndex)
        : storedRow.getColumnValue(columnIndex);
  }

  @Override
  void addStoredColumn(int columnIndex, RecordBuilder builder) {
    if (values.isSet(columnIndex)) {
      builder.addField(values, columnIndex);
    } else {
      storedRow.addStoredColumn(columnIndex, builder);
    }
  }

  private void markChanged(int columnIndex) {
    if (!values.isSet(columnIndex)) {
      changedColumns[changedCount++] = columnIndex;
    }
  }

  private Value getDefaultValue(int columnIndex) {
    Value value = defaultValues[columnIndex];
    if (value == null) {
      value = layout.getDefaults(columnIndex).insertedValue();
      defaultValues[columnIndex] = value;
    }
    return value;
  }

  private void checkType(ColumnLayout column, Value.StorageClass type) {
    Value.StorageClass strictClass = column.strictClass();
    if (type == Value.StorageClass.NULL
        ? column.isNotNull()
        : strictClass != null
            && strictClass != type
            && !(strictClass == Value.StorageClass.REAL && type == Value.StorageClass.INTEGER)) {
      throw new PageWriteAbortedException(
          Text.format(
              "column %s of table %s does not accept a %s value",
              column.name(), layout.name, type));
    }
  }
}
