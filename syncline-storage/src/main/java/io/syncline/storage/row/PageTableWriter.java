package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Value;
import io.syncline.core.row.ValueCodec;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.page.PageTransaction;
import io.syncline.storage.page.RowChanges;
import io.syncline.storage.page.RowEditor;
import io.syncline.storage.page.RowReader;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  private final Table table;
  private final StoredRows storedRows;
  private final int[] columnIndexesById;
  private final RecordArena records;
  private final ByteWriter changeRecord = new ByteWriter();

  /** The rows that an UPDATE has not found. Null unless updated rows are assumed to exist. */
  private volatile @Nullable Set<RowKey> missingKeys;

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

  /** Saves a read of each updated row. {@link #takeMissingKeys} must follow the planning. */
  public void assumeUpdatedRows() {
    missingKeys = ConcurrentHashMap.newKeySet();
  }

  /**
   * Returns the sorted keys for which the assumption was wrong. From now on, a missing row aborts.
   */
  public List<RowKey> takeMissingKeys() {
    List<RowKey> keys = Objects.requireNonNull(missingKeys).stream().sorted().toList();
    missingKeys = null;
    return keys;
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
        ValueCodec.writeValue(value, record);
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
    transaction.putRows(this);
  }

  /** Returns the change that was written for {@code key}, or null if there was none. */
  public @Nullable RowState findChange(RowKey key) {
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
      valuesByColumnId.put(table.getCellColumns().get(index).id(), ValueCodec.readValue(reader));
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
  public void resolveRow(int rowIndex, RowEditor row) {
    ByteReader reader = records.openRecord(rowIndex);
    reader.readSlice(reader.readInt("keyLength"));
    int kindIndex = reader.readByte();
    if (kindIndex == NO_OPERATION) {
      return;
    }
    for (int index = readColumnIndex(reader); index >= 0; index = readColumnIndex(reader)) {
      row.setValue(index, ValueCodec.readValue(reader));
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
