package io.syncline.storage.merge;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.pages.file.PlanTooLargeException;
import io.syncline.pages.sort.SortSpace;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.row.InternalRowSinks;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the rows of Syncline's own tables that the merge of one table's rows writes. It remembers
 * them by the merged row, so that a later output can retract them. Used by one thread at a time.
 */
final class PassOutput implements MergeOutput, AutoCloseable {
  private static final int BUFFER_SIZE = 1 << 20;

  private final Ledger ledger;
  private final int tableId;
  private final InternalRowSinks sinks;
  private final RowRecords.Writer writtenKeys;
  private final RowRecords.Cursor earlierKeys;
  private final ByteWriter record = new ByteWriter();
  private RowKey rowKey = RowKey.MINIMUM;

  /** What the outputs of one pass have written for each merged row. Thread-safe. */
  static final class Ledger {
    private static final long MAX_SQL_BYTES = 32 << 20;
    private static final long BYTES_PER_SQL_WRITE = 400;

    /** A record has the name of an internal table and the values of a key. */
    private final RowRecords writtenKeys;

    /** The writes to tables that the bookkeeping's SQL also writes. */
    private final Map<RowReference, List<Consumer<MergeOutput>>> sqlWrites =
        new ConcurrentSkipListMap<>();

    private final AtomicLong sqlByteCount = new AtomicLong();
    private boolean isReplayed;

    Ledger(SortSpace space) {
      writtenKeys = new RowRecords(space);
    }

    void discardSqlWrites(int tableId, RowKey key) {
      sqlWrites.remove(new RowReference(tableId, key));
    }

    /** Afterwards, writes to those tables go to the page writer. */
    void replaySqlWrites(MergeOutput output) {
      isReplayed = true;
      sqlWrites.values().forEach(writes -> writes.forEach(write -> write.accept(output)));
    }
  }

  /** Takes ownership of {@code sinks}. */
  PassOutput(Ledger ledger, int tableId, InternalRowSinks sinks) {
    this.ledger = ledger;
    this.tableId = tableId;
    this.sinks = sinks;
    writtenKeys = ledger.writtenKeys.openWriter(BUFFER_SIZE);
    earlierKeys = ledger.writtenKeys.openCursor(tableId);
  }

  /** Returns a writer of rows that belong to no merged row, and are never retracted. */
  InternalRowWriter getPermanentRows() {
    return sinks;
  }

  /** Attributes the following writes to the row {@code key}. Keys ascend. */
  void startRow(RowKey key) {
    rowKey = key;
  }

  /** Cancels what earlier outputs have written for the present row. */
  void retractRow() {
    ledger.discardSqlWrites(tableId, rowKey);
    for (earlierKeys.seekKey(rowKey); earlierKeys.hasKey(rowKey); earlierKeys.advanceRecord()) {
      ByteReader reader = earlierKeys.openValue();
      sinks.cancelRow(
          new String(reader.readSizedBytes(), StandardCharsets.UTF_8),
          InternalRowSinks.readValues(reader));
    }
  }

  @Override
  public void putRow(String tableName, @Nullable Object... values) {
    sinks.putRow(tableName, values);
    recordKey(tableName, sinks.getTable(tableName).selectKey(values));
  }

  @Override
  public void putRangeRow(String tableName, @Nullable Object... values) {
    sinks.putRow(tableName, values);
  }

  @Override
  public void deleteRow(String tableName, Object... keyValues) {
    sinks.deleteRow(tableName, keyValues);
    recordKey(tableName, keyValues);
  }

  @Override
  public void addRow(ComponentTable table, @Nullable Object... values) {
    if (isDeferred(table)) {
      deferWrite(output -> output.addRow(table, values), values);
    } else {
      sinks.addRow(table.name(), values);
      recordKey(table.name(), sinks.getTable(table.name()).selectKey(values));
    }
  }

  @Override
  public void removeRow(ComponentTable table, Object... keyValues) {
    if (isDeferred(table)) {
      deferWrite(output -> output.removeRow(table, keyValues), keyValues);
    } else {
      deleteRow(table.name(), keyValues);
    }
  }

  private boolean isDeferred(ComponentTable table) {
    return !ledger.isReplayed && table.hasPolicy(ComponentTable.Policy.WRITTEN_FOR_BATCHES);
  }

  private void deferWrite(Consumer<MergeOutput> write, @Nullable Object[] values) {
    long byteCount = Ledger.BYTES_PER_SQL_WRITE + SqlMergeOutput.countBytes(values);
    if (ledger.sqlByteCount.addAndGet(byteCount) > Ledger.MAX_SQL_BYTES) {
      throw new PlanTooLargeException(
          "the listed late edits exceed " + Ledger.MAX_SQL_BYTES + " bytes");
    }
    ledger
        .sqlWrites
        .computeIfAbsent(new RowReference(tableId, rowKey), row -> new ArrayList<>())
        .add(write);
  }

  private void recordKey(String tableName, @Nullable Object[] keyValues) {
    record.clear();
    record.writeSizedBytes(tableName.getBytes(StandardCharsets.UTF_8));
    InternalRowSinks.writeValues(keyValues, record);
    writtenKeys.addRecord(tableId, rowKey, record);
  }

  @Override
  public void close() {
    writtenKeys.close();
    sinks.close();
  }
}
