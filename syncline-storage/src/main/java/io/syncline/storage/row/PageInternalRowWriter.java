package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.value.Value;
import io.syncline.pages.PageTransaction;
import io.syncline.pages.RowChanges;
import io.syncline.pages.RowEditor;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows of Syncline's own tables as the input of the page writer. A table without a primary
 * key must have exactly one row. Used by one thread at a time.
 */
public final class PageInternalRowWriter implements InternalRowWriter {
  private final Map<String, InternalTable> tables;
  private final Map<String, Rows> rowsByTable = new TreeMap<>();
  private final SpillBuffer buffer;
  private volatile boolean isCancelled;

  /** A record has two counted lists of values: the key, and the row, which a deletion lacks. */
  private final class Rows implements RowChanges {
    private final InternalTable table;
    private final RecordArena records = new RecordArena(buffer);
    private boolean[] isNewByIndex = new boolean[0];

    Rows(InternalTable table) {
      this.table = table;
    }

    @Override
    public String getTableName() {
      return table.name();
    }

    @Override
    public List<String> getColumnNames() {
      return table.columnNames();
    }

    @Override
    public int getRowCount() {
      return records.getRecordCount();
    }

    @Override
    public List<Value> getKey(int rowIndex) {
      return InternalRowSinks.readValues(records.openRecord(rowIndex));
    }

    @Override
    public void resolveRow(int rowIndex, RowEditor row) {
      if (!isCancelled) {
        ByteReader reader = records.openRecord(rowIndex);
        InternalRowSinks.readValues(reader);
        isNewByIndex[rowIndex] = !row.isStored();
        InternalRowSinks.replaceRow(row, InternalRowSinks.readValues(reader));
      }
    }
  }

  public PageInternalRowWriter(Map<String, InternalTable> tables, SpillBuffer buffer) {
    this.buffer = buffer;
    this.tables = tables;
  }

  @Override
  public void putRow(String tableName, @Nullable Object... values) {
    Rows rows = getRows(tableName);
    addRecord(rows, rows.table.selectKey(values), values);
  }

  @Override
  public void deleteRow(String tableName, Object... keyValues) {
    addRecord(getRows(tableName), keyValues, new Object[0]);
  }

  /** Passes the rows to {@code transaction}. No row may be added afterwards. */
  public void submitRows(PageTransaction transaction) {
    for (Rows rows : rowsByTable.values()) {
      rows.records.finishRecords();
      rows.isNewByIndex = new boolean[rows.getRowCount()];
      transaction.putRows(rows);
    }
  }

  /** Makes the submitted rows stay as they are stored. */
  public void cancelRows(PageTransaction transaction) {
    isCancelled = true;
    submitRows(transaction);
  }

  public long getRowCount() {
    return rowsByTable.values().stream().mapToLong(Rows::getRowCount).sum();
  }

  /** Returns how many keys of the table were not stored. Call it after the rows are resolved. */
  public long countNewRows(String tableName) {
    boolean[] isNewByIndex = getRows(tableName).isNewByIndex;
    return IntStream.range(0, isNewByIndex.length).filter(index -> isNewByIndex[index]).count();
  }

  private Rows getRows(String tableName) {
    return rowsByTable.computeIfAbsent(
        tableName, name -> new Rows(Objects.requireNonNull(tables.get(name), name)));
  }

  private static void addRecord(Rows rows, @Nullable Object[] key, @Nullable Object[] values) {
    ByteWriter record = rows.records.startRecord();
    InternalRowSinks.writeValues(key, record);
    InternalRowSinks.writeValues(values, record);
  }
}
