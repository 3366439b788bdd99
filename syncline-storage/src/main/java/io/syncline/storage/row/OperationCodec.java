package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.PageTransaction;
import io.syncline.pages.RowEditor;
import io.syncline.pages.RowReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the {@link RowOperation}s of one table for the page writer. Immutable.
 *
 * <p>Layout: the operation's kind; each written value after its column index plus 1; and 0.
 */
final class OperationCodec {
  private static final RowOperation.Kind[] KINDS = RowOperation.Kind.values();
  private static final int NO_OPERATION = KINDS.length;

  // A value starts with one of these varints, or with BYTES_TAG + 2 * length + (isText ? 0 : 1).
  private static final int NULL_TAG = 0;
  private static final int INTEGER_TAG = 1;
  private static final int REAL_TAG = 2;
  private static final int BYTES_TAG = 4;

  private final Table table;
  private final int[] columnIndexesById;

  OperationCodec(Table table) {
    this.table = table;
    List<Column> columns = table.getCellColumns();
    columnIndexesById = new int[columns.isEmpty() ? 0 : columns.get(columns.size() - 1).id() + 1];
    for (int index = 0; index < columns.size(); index++) {
      columnIndexesById[columns.get(index).id()] = index;
    }
  }

  List<String> listKeyColumnNames() {
    return table.getKeyColumns().stream().map(Column::name).toList();
  }

  List<String> listColumnNames() {
    return table.getCellColumns().stream().map(Column::name).toList();
  }

  /** Reads the snapshot of {@code transaction}, without its operations. */
  StoredRows openStoredRows(PageTransaction transaction) {
    RowReader reader =
        transaction.openReader(table.getName(), listKeyColumnNames(), listColumnNames());
    return new StoredRows() {
      @Override
      public boolean containsRow(RowKey key) {
        return reader.containsRow(key.toStoredKey(table).getValues());
      }

      @Override
      public @Nullable List<Value> findValues(RowKey key) {
        return reader.findValues(key.toStoredKey(table).getValues());
      }
    };
  }

  @SuppressWarnings("EnumOrdinal") // The records never leave the process.
  void writeOperation(@Nullable RowOperation operation, ByteWriter record) {
    record.writeByte(operation == null ? NO_OPERATION : operation.kind().ordinal());
    List<Cell> cells = operation == null ? List.of() : operation.cells();
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      Value value = cell.value();
      if (value != null) {
        record.writeVarint(columnIndexesById[cell.columnId()] + 1);
        writeValue(value, record);
      }
    }
    record.writeByte(0);
  }

  Map<Integer, Value> readValuesByColumnId(ByteReader reader) {
    reader.readByte();
    Map<Integer, Value> values = new HashMap<>();
    for (int index = readColumnIndex(reader); index >= 0; index = readColumnIndex(reader)) {
      values.put(table.getCellColumns().get(index).id(), readValue(reader));
    }
    return values;
  }

  /** Reads an operation and applies it. Returns false if it is an UPDATE of an absent row. */
  boolean applyOperation(ByteReader reader, RowEditor row) {
    int kindIndex = reader.readByte();
    if (kindIndex == NO_OPERATION) {
      return true;
    }
    boolean isNewRow = KINDS[kindIndex] == RowOperation.Kind.UPSERT && !row.isStored();
    int nextIndex = 0;
    for (int index = readColumnIndex(reader); index >= 0; index = readColumnIndex(reader)) {
      if (isNewRow) {
        setDefaults(nextIndex, index, row);
      }
      copyValue(reader, index, row);
      nextIndex = index + 1;
    }
    if (isNewRow) {
      setDefaults(nextIndex, table.getCellColumns().size(), row);
    }
    switch (KINDS[kindIndex]) {
      case UPSERT -> row.insertRow();
      case DELETE -> row.deleteRow();
      case UPDATE -> {
        return row.isStored();
      }
    }
    return true;
  }

  /**
   * Sets the defaults that the columns were created with, which a rebuild may have changed in the
   * table.
   */
  private void setDefaults(int startIndex, int endIndex, RowEditor row) {
    for (int index = startIndex; index < endIndex; index++) {
      row.setValue(index, table.getCellColumns().get(index).defaultValue());
    }
  }

  private static void writeValue(Value value, ByteWriter record) {
    if (value instanceof Value.IntegerValue integer) {
      record.writeByte(INTEGER_TAG);
      record.writeSignedVarint(integer.value());
    } else if (value instanceof Value.BytesValue bytes) {
      record.writeVarint(
          BYTES_TAG + 2L * bytes.getBytes().length + (value instanceof Value.TextValue ? 0 : 1));
      record.writeBytes(bytes.getBytes());
    } else if (value instanceof Value.RealValue real) {
      record.writeByte(REAL_TAG);
      record.writeFixed(Double.doubleToRawLongBits(real.value()), Long.BYTES);
    } else {
      record.writeByte(NULL_TAG);
    }
  }

  private static Value readValue(ByteReader reader) {
    int tag = reader.readInt("valueTag");
    if (tag < BYTES_TAG) {
      return readScalar(tag, reader);
    }
    byte[] bytes = reader.readBytes((tag - BYTES_TAG) / 2);
    return tag % 2 == 0 ? Value.ofText(bytes) : Value.ofBlob(bytes);
  }

  private static Value readScalar(int tag, ByteReader reader) {
    return switch (tag) {
      case INTEGER_TAG -> Value.ofInteger(reader.readSignedVarint());
      case REAL_TAG -> Value.ofReal(Double.longBitsToDouble(reader.readFixed(Long.BYTES)));
      default -> Value.NULL;
    };
  }

  private static void copyValue(ByteReader reader, int columnIndex, RowEditor row) {
    int tag = reader.readInt("valueTag");
    if (tag == INTEGER_TAG) {
      row.setInteger(columnIndex, reader.readSignedVarint());
    } else if (tag >= BYTES_TAG) {
      int size = (tag - BYTES_TAG) / 2;
      row.setBytes(columnIndex, tag % 2 == 0, reader.getBuffer(), reader.skipBytes(size), size);
    } else {
      row.setValue(columnIndex, readScalar(tag, reader));
    }
  }

  /** Returns -1 after the last value. */
  private static int readColumnIndex(ByteReader reader) {
    return (int) reader.readVarint() - 1;
  }
}
