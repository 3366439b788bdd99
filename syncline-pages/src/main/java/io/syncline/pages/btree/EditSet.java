package io.syncline.pages.btree;

import io.syncline.core.codec.ByteWriter;
import io.syncline.pages.file.BigEndian;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sort.RecordSorter;
import io.syncline.pages.sort.RecordWriter;
import io.syncline.pages.sort.SortSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys of one B-tree, each with the bytes of an operation, sorted externally. Thread-safe.
 *
 * <p>A sorted record's key is a rowid with its sign inverted, or the {@link SortKeys} of an index
 * key. Its value is the operation, after the size and the record of an index key.
 */
public final class EditSet implements AutoCloseable {
  /** Each range keeps a few pages or a run on the heap until all have ended. */
  private static final int MAX_RANGE_COUNT = 64;

  /** Every thread that sorts or merges keys holds several copies of one. */
  private static final long MAX_KEY_SIZE = Runtime.getRuntime().maxMemory() / 200;

  final RecordSorter sorter;
  final @Nullable KeyOrder keyOrder;

  /** The sort keys from {@code start} to {@code end}, exclusive. Null is no bound. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  public record Range(byte @Nullable [] start, byte @Nullable [] end) {}

  /** Adds edits, which the set has once the writer is closed. Not thread-safe. */
  public final class Writer implements AutoCloseable {
    private final RecordWriter records;
    private final @Nullable SortKeys sortKeys = keyOrder == null ? null : new SortKeys(keyOrder);
    private final byte[] rowidBytes = new byte[Long.BYTES];
    private final ByteWriter value = new ByteWriter();

    private Writer(int bufferSize) {
      records = sorter.openWriter(bufferSize);
    }

    /** Adds an edit of {@code key}, whose operation is the first {@code size} bytes. */
    public void addEdit(SearchKey key, byte[] operation, int size) {
      SortKeys keys = sortKeys;
      if (keys == null) {
        BigEndian.writeInt(rowidBytes, 0, (int) (key.rowid >> Integer.SIZE) ^ Integer.MIN_VALUE);
        BigEndian.writeInt(rowidBytes, Integer.BYTES, (int) key.rowid);
        records.addRecord(rowidBytes, 0, Long.BYTES, operation, 0, size);
        return;
      }
      if (key.recordSize > MAX_KEY_SIZE) {
        throw new PageWriteAbortedException(
            "an index entry has "
                + key.recordSize
                + " bytes, and the heap permits "
                + MAX_KEY_SIZE);
      }
      keys.size = 0;
      keys.appendKey(key.record, 0, key.recordSize);
      value.clear();
      value.writeVarint(key.recordSize);
      value.writeBytes(key.record, 0, key.recordSize);
      value.writeBytes(operation, 0, size);
      records.addRecord(keys.bytes, 0, keys.size, value.getBuffer(), 0, value.getSize());
    }

    @Override
    public void close() {
      records.close();
    }
  }

  /** Each key record has all fields of {@code keyOrder}. Without one, the keys are rowids. */
  public EditSet(SortSpace space, @Nullable KeyOrder keyOrder) {
    sorter = new RecordSorter(space);
    this.keyOrder = keyOrder;
  }

  public Writer openWriter(int bufferSize) {
    return new Writer(bufferSize);
  }

  public EditCursor openCursor() {
    return new EditCursor(this, null, null);
  }

  /** Opens the keys of one of the ranges that {@link #splitRanges} has returned. */
  public EditCursor openCursor(Range range) {
    return new EditCursor(this, range.start, range.end);
  }

  /** Divides the keys into at most about 64 ascending ranges of at least {@code minSize} bytes. */
  public List<Range> splitRanges(long minSize) {
    List<Range> ranges = new ArrayList<>();
    byte[] start = null;
    for (byte[] end :
        sorter.splitKeys(null, null, Math.max(minSize, getByteCount() / MAX_RANGE_COUNT))) {
      ranges.add(new Range(start, end));
      start = end;
    }
    ranges.add(new Range(start, null));
    return ranges;
  }

  public boolean isEmpty() {
    return sorter.isEmpty();
  }

  public long getByteCount() {
    return sorter.getByteCount();
  }

  /** Moves the edits of {@code source} here, where they follow the present ones. */
  public void takeEdits(EditSet source) {
    sorter.takeRecords(source.sorter);
  }

  /** Adds to {@code target} this set's last edit of each key of {@code keys}, if it has one. */
  public void copyEdits(EditSet keys, Writer target) {
    // Opening a cursor reads a block of each run, which costs more than skipping this many edits.
    int maxSkippedCount = 256;
    EditCursor edits = null;
    for (EditCursor expected = keys.openCursor(); expected.advance(); ) {
      for (int count = 0; edits == null || edits.compareTo(expected) < 0; count++) {
        if (edits == null || count == maxSkippedCount) {
          edits = new EditCursor(this, Arrays.copyOf(expected.sortKey, expected.sortKeySize), null);
        }
        if (!edits.advance()) {
          return;
        }
      }
      if (edits.compareTo(expected) == 0) {
        target.addEdit(edits.key, edits.getOperation(), edits.getOperationSize());
      }
    }
  }

  /** Removes all edits. The set stays usable. */
  @Override
  public void close() {
    sorter.close();
  }
}
