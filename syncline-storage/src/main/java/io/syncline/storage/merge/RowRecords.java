package io.syncline.storage.merge;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.pages.sort.RecordCursor;
import io.syncline.pages.sort.RecordSorter;
import io.syncline.pages.sort.RecordWriter;
import io.syncline.pages.sort.SortSpace;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records sorted by table and row key, in bounded memory. A sort key is the varint table id and the
 * {@link RowKey}. Thread-safe; each writer and cursor is used by one thread at a time.
 */
final class RowRecords implements AutoCloseable {
  /** Exceeds the first byte of every {@link RowKey}. */
  private static final RowKey END_KEY = RowKey.fromBytes(new byte[] {(byte) 0xFF});

  /** Passing this many records costs about as much as opening the sorted runs at a key. */
  private static final int MAX_SKIPPED_COUNT = 2_000;

  private final RecordSorter sorter;

  RowRecords(SortSpace space) {
    sorter = new RecordSorter(space);
  }

  Writer openWriter(int bufferSize) {
    return new Writer(sorter.openWriter(bufferSize));
  }

  /** Returns a cursor that must first seek a key. It sees at least the writers closed so far. */
  Cursor openCursor(int tableId) {
    return new Cursor(tableId);
  }

  @Override
  public void close() {
    sorter.close();
  }

  private static void writeSortKey(int tableId, RowKey key, ByteWriter sortKey) {
    sortKey.clear();
    sortKey.writeVarint(tableId);
    sortKey.writeBytes(key.getBytes());
  }

  /** Adds records in any order. */
  static final class Writer implements AutoCloseable {
    private final RecordWriter writer;
    private final ByteWriter sortKey = new ByteWriter();

    private Writer(RecordWriter writer) {
      this.writer = writer;
    }

    void addRecord(int tableId, RowKey key, ByteWriter value) {
      writeSortKey(tableId, key, sortKey);
      writer.addRecord(
          sortKey.getBuffer(), 0, sortKey.getSize(), value.getBuffer(), 0, value.getSize());
    }

    @Override
    public void close() {
      writer.close();
    }
  }

  /** Reads the records of one table in key order. */
  final class Cursor {
    private final int tableId;
    private final ByteWriter sortKey = new ByteWriter();
    private final byte[] endKey;
    private final int prefixSize;
    private @Nullable RecordCursor records;
    private boolean hasRecord;

    private Cursor(int tableId) {
      this.tableId = tableId;
      writeSortKey(tableId, END_KEY, sortKey);
      endKey = sortKey.toByteArray();
      prefixSize = endKey.length - 1;
    }

    /** Moves forward to the first record whose key is not less than {@code key}. */
    void seekKey(RowKey key) {
      if (records != null) {
        for (int count = 0; count < MAX_SKIPPED_COUNT; count++) {
          if (!hasRecord || compareKey(key) >= 0) {
            return;
          }
          advanceRecord();
        }
      }
      writeSortKey(tableId, key, sortKey);
      records = sorter.openCursor(sortKey.toByteArray(), endKey);
      advanceRecord();
    }

    /** Returns the key of the present record, or null after the last. */
    @Nullable RowKey readKey() {
      RecordCursor cursor = Objects.requireNonNull(records);
      return hasRecord
          ? RowKey.fromBytes(
              Arrays.copyOfRange(
                  cursor.getBytes(), cursor.getKeyOffset() + prefixSize, cursor.getValueOffset()))
          : null;
    }

    boolean hasKey(RowKey key) {
      return hasRecord && compareKey(key) == 0;
    }

    /** The result is valid until the cursor moves. */
    ByteReader openValue() {
      RecordCursor cursor = Objects.requireNonNull(records);
      int offset = cursor.getValueOffset();
      return new ByteReader(cursor.getBytes(), offset, offset + cursor.getValueSize());
    }

    void advanceRecord() {
      hasRecord = Objects.requireNonNull(records).advance();
    }

    private int compareKey(RowKey key) {
      RecordCursor cursor = Objects.requireNonNull(records);
      return Arrays.compareUnsigned(
          cursor.getBytes(),
          cursor.getKeyOffset() + prefixSize,
          cursor.getValueOffset(),
          key.getBytes(),
          0,
          key.getBytes().length);
    }
  }
}
