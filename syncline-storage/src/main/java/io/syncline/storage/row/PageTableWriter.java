package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.PageTransaction;
import io.syncline.pages.RowChanges;
import io.syncline.pages.RowEditor;
import io.syncline.pages.RowReader;
import io.syncline.pages.btree.HeapBudget;
import io.syncline.pages.file.PageWriteAbortedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the operations on one table, in ascending key order, as the input of the page writer. It
 * also keeps each change, because a row that an application edits meanwhile is resolved again.
 *
 * <p>A record has the key; the operation's kind; each written value after its column index plus 1,
 * and then 0; and the change as a row clock, without the values that the operation holds.
 */
public final class PageTableWriter implements TableWriter, RowChanges {
  private static final RowOperation.Kind[] KINDS = RowOperation.Kind.values();
  private static final int NO_OPERATION = KINDS.length;

  // A value starts with one of these varints, or with BYTES_TAG + 2 * length + (isText ? 0 : 1).
  private static final int NULL_TAG = 0;
  private static final int INTEGER_TAG = 1;
  private static final int REAL_TAG = 2;
  private static final int BYTES_TAG = 4;

  private final Table table;
  private final StoredRows storedRows;
  private final int[] columnIndexesById;
  private final RecordArena records;
  private final ByteWriter changeRecord = new ByteWriter();

  /** The rows that an UPDATE has not found. Null unless updated rows are assumed to exist. */
  private volatile @Nullable Set<RowKey> missingKeys;

  private Consumer<List<RowState>> missingRowListener = changes -> {};

  /** {@code storedRows} shows the table without this writer's operations. */
  private PageTableWriter(Table table, StoredRows storedRows, SpillBuffer buffer) {
    records = new RecordArena(buffer);
    this.table = table;
    this.storedRows = storedRows;
    List<Column> columns = table.getCellColumns();
    columnIndexesById = new int[columns.isEmpty() ? 0 : columns.get(columns.size() - 1).id() + 1];
    for (int index = 0; index < columns.size(); index++) {
      columnIndexesById[columns.get(index).id()] = index;
    }
  }

  /** Creates a writer that reads the snapshot of {@code transaction}. */
  public static PageTableWriter openTable(
      Table table, PageTransaction transaction, SpillBuffer buffer) {
    RowReader reader =
        transaction.openReader(
            table.getName(), listNames(table.getKeyColumns()), listNames(table.getCellColumns()));
    return new PageTableWriter(
        table,
        new StoredRows() {
          @Override
          public boolean containsRow(RowKey key) {
            return reader.containsRow(key.toStoredKey(table).getValues());
          }

          @Override
          public @Nullable List<Value> findValues(RowKey key) {
            return reader.findValues(key.toStoredKey(table).getValues());
          }
        },
        buffer);
  }

  /**
   * Saves a read of each updated row. {@code listener} receives, on a planning thread and in key
   * order, the changes whose row is missing.
   */
  public void assumeUpdatedRows(Consumer<List<RowState>> listener) {
    missingKeys = ConcurrentHashMap.newKeySet();
    missingRowListener = listener;
  }

  /** From now on, a missing row aborts. */
  @Override
  public void finishPlanning() {
    Set<RowKey> keys = missingKeys;
    missingKeys = null;
    if (keys != null && !keys.isEmpty()) {
      missingRowListener.accept(findChanges(keys.stream().sorted().toList()));
    }
  }

  @Override
  public boolean mayContainUpdatedRow(RowKey key) {
    return missingKeys != null || containsRow(key);
  }

  @Override
  public boolean containsRow(RowKey key) {
    return storedRows.containsRow(key);
  }

  @Override
  public @Nullable List<Value> findValues(RowKey key) {
    return storedRows.findValues(key);
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // The records never leave the process.
  public boolean writeRow(RowState change, @Nullable RowOperation operation) {
    HeapBudget.checkRecordSize(change.estimateHeapBytes());
    ByteWriter record = records.startRecord();
    record.writeSizedBytes(change.key().getBytes());
    record.writeByte(operation == null ? NO_OPERATION : operation.kind().ordinal());
    boolean hasAllValues =
        writeValues(operation == null ? List.of() : operation.cells(), change, record);
    changeRecord.clear();
    RowClockCodec.writeRecord(table, change, !hasAllValues, changeRecord);
    record.writeSizedBytes(changeRecord);
    return true;
  }

  /** Returns whether {@code cells} include every cell of {@code change}. */
  @SuppressWarnings("ReferenceEquality") // A join passes the winning cells on.
  private boolean writeValues(List<Cell> cells, RowState change, ByteWriter record) {
    List<Cell> changedCells = change.cells();
    int sharedCount = 0;
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      Value value = cell.value();
      if (value != null) {
        record.writeVarint(columnIndexesById[cell.columnId()] + 1);
        writeValue(value, record);
        if (sharedCount < changedCells.size()
            && changedCells.get(sharedCount) == cell
            && cell.timestamp().clock() != 0) {
          sharedCount++;
        }
      }
    }
    record.writeByte(0);
    return sharedCount == changedCells.size();
  }

  /** Passes the operations to {@code transaction}. No row may be written afterwards. */
  public void submitRows(PageTransaction transaction) {
    records.finishRecords();
    transaction.putLastRows(this);
  }

  /** Returns the changes that were written for any of {@code keys}. */
  public List<RowState> findChanges(List<RowKey> keys) {
    return keys.stream().flatMap(key -> Stream.ofNullable(findChange(key))).toList();
  }

  private @Nullable RowState findChange(RowKey key) {
    int low = 0;
    for (int high = records.getRecordCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      ByteReader reader = records.openRecord(middle);
      int order = RowKey.fromBytes(reader.readSizedBytes()).compareTo(key);
      if (order == 0) {
        return readChange(key, reader);
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return null;
  }

  private RowState readChange(RowKey key, ByteReader reader) {
    reader.readByte();
    Map<Integer, Value> valuesByColumnId = new HashMap<>();
    for (int index = readColumnIndex(reader); index >= 0; index = readColumnIndex(reader)) {
      valuesByColumnId.put(table.getCellColumns().get(index).id(), readValue(reader));
    }
    RowState change = RowClockCodec.readRecord(table, key, new ByteReader(reader.readSizedBytes()));
    return change.withCells(
        change.cells().stream()
            .map(
                cell ->
                    cell.value() != null
                        ? cell
                        : cell.withValue(valuesByColumnId.get(cell.columnId())))
            .toList());
  }

  @Override
  public String getTableName() {
    return table.getName();
  }

  @Override
  public List<String> getColumnNames() {
    return listNames(table.getCellColumns());
  }

  @Override
  public List<String> getKeyColumnNames() {
    return listNames(table.getKeyColumns());
  }

  @Override
  public int getRowCount() {
    return records.getRecordCount();
  }

  @Override
  public List<Value> getKey(int rowIndex) {
    return readKey(rowIndex).toStoredKey(table).getValues();
  }

  @Override
  public long getIntegerKey(int rowIndex) {
    ByteReader reader = records.openRecord(rowIndex);
    reader.readInt("keyLength");
    int tag = reader.readByte();
    return RowKey.isIntegerTag(tag)
        ? RowKey.readInteger(tag, reader)
        : RowChanges.super.getIntegerKey(rowIndex);
  }

  @Override
  public void resolveRow(int rowIndex, RowEditor row) {
    ByteReader reader = records.openRecord(rowIndex);
    reader.skipBytes(reader.readInt("keyLength"));
    int kindIndex = reader.readByte();
    if (kindIndex == NO_OPERATION) {
      return;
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
        if (!row.isStored()) {
          recordMissingRow(rowIndex);
        }
      }
    }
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

  private void recordMissingRow(int rowIndex) {
    Set<RowKey> keys = missingKeys;
    if (keys == null) {
      throw new PageWriteAbortedException(
          "an updated row is missing from table " + table.getName());
    }
    keys.add(readKey(rowIndex));
  }

  private RowKey readKey(int rowIndex) {
    return RowKey.fromBytes(records.openRecord(rowIndex).readSizedBytes());
  }

  /** Returns -1 after the last value. */
  private static int readColumnIndex(ByteReader reader) {
    return (int) reader.readVarint() - 1;
  }

  private static List<String> listNames(List<Column> columns) {
    return columns.stream().map(Column::name).toList();
  }

  /** The operations stay readable. */
  @Override
  public void close() {}
}
