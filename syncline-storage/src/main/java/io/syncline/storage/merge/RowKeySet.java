package io.syncline.storage.merge;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.pages.sort.SortSpace;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Keys of rows, in bounded memory. Any thread may add keys until the first is read. */
final class RowKeySet implements AutoCloseable {
  private static final int BUFFER_SIZE = 4 << 20;

  private final RowRecords records;
  private final RowRecords.Writer writer;
  private final ByteWriter emptyValue = new ByteWriter();
  private final Set<Integer> tableIds = new TreeSet<>();

  RowKeySet(SortSpace space) {
    records = new RowRecords(space);
    writer = records.openWriter(BUFFER_SIZE);
  }

  synchronized void addKey(int tableId, RowKey key) {
    tableIds.add(tableId);
    writer.addRecord(tableId, key, emptyValue);
  }

  synchronized List<Integer> listTableIds() {
    return List.copyOf(tableIds);
  }

  /** Passes the distinct keys of one table in ascending order. */
  void forEachKey(int tableId, Consumer<RowKey> consumer) {
    synchronized (this) {
      writer.close();
    }
    RowRecords.Cursor cursor = records.openCursor(tableId);
    cursor.seekKey(RowKey.MINIMUM);
    for (RowKey key = cursor.readKey(); key != null; key = cursor.readKey()) {
      consumer.accept(key);
      while (cursor.hasKey(key)) {
        cursor.advanceRecord();
      }
    }
  }

  @Override
  public void close() {
    writer.close();
    records.close();
  }
}
