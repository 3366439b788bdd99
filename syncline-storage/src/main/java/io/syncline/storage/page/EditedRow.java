package io.syncline.storage.page;

import io.syncline.core.Text;
import io.syncline.core.row.Value;
import io.syncline.core.row.Value.NullValue;
import io.syncline.core.row.Value.StorageClass;
import io.syncline.storage.page.btree.RecordBuilder;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One row at a time: new values over those of the stored row. Not thread-safe. */
final class EditedRow extends RowImage {
  private final StoredRow storedRow;
  private final @Nullable Value[] values;
  private final @Nullable Value[] defaultValues;
  private final BitSet changedColumns = new BitSet();

  EditedRow(TableLayout layout, StoredRow storedRow) {
    super(layout);
    this.storedRow = storedRow;
    values = new Value[layout.columns.length];
    defaultValues = new Value[layout.columns.length];
  }

  void clearValues(long newRowid) {
    startRow(newRowid);
    for (int index = changedColumns.length() - 1; index >= 0; index--) {
      values[index] = null;
    }
    changedColumns.clear();
  }

  boolean hasChanges() {
    return !changedColumns.isEmpty();
  }

  boolean isChanged(int slot) {
    return slot < values.length && values[slot] != null;
  }

  boolean isAnyChanged(BitSet columnIndexes) {
    return changedColumns.intersects(columnIndexes);
  }

  void setValue(int columnIndex, Value value) {
    values[columnIndex] = layout.convertValue(columnIndex, value);
    changedColumns.set(columnIndex);
  }

  /** Adds the defaults of an inserted row and the generated columns, and checks the new values. */
  void completeRow(boolean isInsert) {
    ColumnLayout[] columns = layout.columns;
    for (int index = 0; isInsert && index < columns.length; index++) {
      if (values[index] == null && !columns[index].isGenerated()) {
        setValue(index, getDefaultValue(index));
      }
    }
    boolean isGenerating = isInsert || isAnyChanged(layout.expressions.getGeneratorColumns());
    for (int index = 0; index < columns.length; index++) {
      if (isGenerating && columns[index].isGenerated()) {
        setValue(index, getComputedValues()[index]);
      }
      Value value = values[index];
      if (value != null && !isAccepted(columns[index], value)) {
        throw new PageWriteAbortedException(
            Text.format(
                "column %s of table %s does not accept a %s value",
                columns[index].name(), layout.name, value.getStorageClass()));
      }
    }
  }

  byte[] buildRecord(RecordBuilder builder) {
    for (int columnIndex : layout.fieldColumns) {
      if (columnIndex == layout.rowidSlot) {
        builder.addValue(Value.NULL);
      } else {
        addStoredColumn(columnIndex, builder);
      }
    }
    return builder.buildRecord();
  }

  @Override
  Value getColumnValue(int columnIndex) {
    Value value = values[columnIndex];
    return value != null ? value : storedRow.getColumnValue(columnIndex);
  }

  @Override
  void addStoredColumn(int columnIndex, RecordBuilder builder) {
    Value value = values[columnIndex];
    if (value != null) {
      builder.addValue(value);
    } else {
      storedRow.addStoredColumn(columnIndex, builder);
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

  private static boolean isAccepted(ColumnLayout column, Value value) {
    if (value instanceof NullValue) {
      return !column.isNotNull();
    }
    StorageClass strictClass = column.strictClass();
    return strictClass == null
        || strictClass == value.getStorageClass()
        || (strictClass == StorageClass.REAL && value.getStorageClass() == StorageClass.INTEGER);
  }
}
