package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.Value;
import io.syncline.core.row.Value.IntegerValue;
import io.syncline.core.row.ValueCodec;
import io.syncline.core.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in one chunk, split over six streams.
 *
 * <p>Per row, KEY_LENGTHS has the length of the prefix shared with the previous key and of the
 * suffix, and KEYS the suffix. STRUCTURE has {@code cellCount << 2 | hasDelete << 1 | hasInsert},
 * then per cell {@code columnIdGap << 1 | hasOwnTimestamp} and the value's tag. NUMBERS and BYTES
 * have the values; an integer's reference is the column's previous integer. TIMESTAMPS has the
 * delete time, the insert time and each cell's own time, each relative to the previous one: the
 * signed varint {@code millisDelta << 1 | hasCounter}, then the counter, as a difference if
 * millisDelta is 0.
 */
public final class Section {
  static final int STREAM_COUNT = 6;
  private static final int KEY_LENGTHS = 0;
  private static final int KEYS = 1;
  private static final int STRUCTURE = 2;
  private static final int TIMESTAMPS = 3;
  private static final int NUMBERS = 4;
  private static final int BYTES = 5;
  private static final long COUNTER_MASK = (1L << Timestamp.COUNTER_BITS) - 1;
  private static final int MAX_CELLS_PER_ROW = 2_000;

  /** Columns share reference integers by their id modulo this count. */
  private static final int REFERENCE_COUNT = 32;

  private static final long HEAP_BYTES_PER_ROW = 180;

  /** A cell takes at least two bytes of STRUCTURE. */
  private static final long HEAP_BYTES_PER_STRUCTURE_BYTE = 28;

  /** Bounds the heap that prefix-compressed keys can expand to. */
  private static final int MAX_SHARED_KEY_BYTES = 63;

  private final int tableId;
  private final int rowCount;
  private final byte[][] chunkStreams;
  private final int[] starts;
  private final int[] ends;
  private Timestamp timestamp;

  Section(
      int tableId,
      int rowCount,
      Timestamp baseTimestamp,
      byte[][] chunkStreams,
      int[] starts,
      int[] ends) {
    this.tableId = tableId;
    this.rowCount = rowCount;
    this.timestamp = baseTimestamp;
    this.chunkStreams = chunkStreams;
    this.starts = starts;
    this.ends = ends;
  }

  public int getTableId() {
    return tableId;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns an estimate of the heap that the decoded rows take. */
  public long estimateHeapBytes() {
    return rowCount * HEAP_BYTES_PER_ROW
        + (ends[STRUCTURE] - starts[STRUCTURE]) * HEAP_BYTES_PER_STRUCTURE_BYTE
        + (ends[KEYS] - starts[KEYS])
        + (ends[BYTES] - starts[BYTES]);
  }

  /** Decodes the rows in key order. Call it once. */
  public void forEachRow(Consumer<RowState> consumer) {
    ByteReader[] streams = new ByteReader[STREAM_COUNT];
    Arrays.setAll(
        streams, index -> new ByteReader(chunkStreams[index], starts[index], ends[index]));
    long[] references = new long[REFERENCE_COUNT];
    RowKey key = RowKey.MINIMUM;
    for (int index = 0; index < rowCount; index++) {
      int sharedLength =
          streams[KEY_LENGTHS].readBoundedInt("sharedKeyLength", MAX_SHARED_KEY_BYTES);
      key =
          key.readSuccessor(sharedLength, streams[KEY_LENGTHS].readInt("keyLength"), streams[KEYS]);
      consumer.accept(readRow(key, references, streams));
    }
  }

  private RowState readRow(RowKey key, long[] references, ByteReader[] streams) {
    ByteReader structure = streams[STRUCTURE];
    int flags = structure.readBoundedInt("rowFlags", MAX_CELLS_PER_ROW << 2 | 3);
    Timestamp deleteTime = (flags & 2) != 0 ? readTimestamp(streams) : null;
    Timestamp insertTime = (flags & 1) != 0 ? readTimestamp(streams) : null;
    List<Cell> cells = new ArrayList<>(flags >> 2);
    int columnId = 0;
    for (int index = 0; index < flags >> 2; index++) {
      int cellFlags = structure.readBoundedInt("cellFlags", 2 * (Column.MAX_ID - columnId) - 1);
      columnId += 1 + (cellFlags >> 1);
      Timestamp cellTime = (cellFlags & 1) != 0 ? readTimestamp(streams) : timestamp;
      int slot = columnId % REFERENCE_COUNT;
      Value value =
          ValueCodec.readValue(references[slot], structure, streams[NUMBERS], streams[BYTES]);
      if (value instanceof IntegerValue integer) {
        references[slot] = integer.value();
      }
      cells.add(new Cell(columnId, cellTime, value));
    }
    return new RowState(key, insertTime, deleteTime, cells);
  }

  private Timestamp readTimestamp(ByteReader[] streams) {
    long header = streams[TIMESTAMPS].readSignedVarint();
    long millisDelta = header >> 1;
    long counterDelta = (header & 1) != 0 ? streams[TIMESTAMPS].readSignedVarint() : 0;
    long clock = predictClock(timestamp.clock(), millisDelta) + counterDelta;
    timestamp = new Timestamp(clock, timestamp.siteId());
    return timestamp;
  }

  /** Appends sorted {@code rows} to {@code streams} and returns their cell count. */
  static long writeRows(List<RowState> rows, long baseClock, ByteWriter[] streams) {
    long[] references = new long[REFERENCE_COUNT];
    RowKey previousKey = RowKey.MINIMUM;
    long clock = baseClock;
    long cellCount = 0;
    for (RowState row : rows) {
      byte[] key = row.key().getBytes();
      int sharedLength = Math.min(MAX_SHARED_KEY_BYTES, row.key().countSharedBytes(previousKey));
      streams[KEY_LENGTHS].writeVarint(sharedLength);
      streams[KEY_LENGTHS].writeVarint(key.length - sharedLength);
      streams[KEYS].writeBytes(key, sharedLength, key.length - sharedLength);
      previousKey = row.key();
      clock = writeRow(row, clock, references, streams);
      cellCount += row.cells().size();
    }
    return cellCount;
  }

  private static long writeRow(
      RowState row, long previousClock, long[] references, ByteWriter[] streams) {
    ByteWriter structure = streams[STRUCTURE];
    structure.writeVarint(
        row.cells().size() << 2
            | (row.deleteTime() != null ? 2 : 0)
            | (row.insertTime() != null ? 1 : 0));
    long clock = writeTimestamp(row.deleteTime(), previousClock, streams[TIMESTAMPS]);
    clock = writeTimestamp(row.insertTime(), clock, streams[TIMESTAMPS]);
    int columnId = 0;
    for (Cell cell : row.cells()) {
      boolean hasOwnTimestamp = cell.timestamp().clock() != clock;
      structure.writeVarint((cell.columnId() - columnId - 1) << 1 | (hasOwnTimestamp ? 1 : 0));
      columnId = cell.columnId();
      if (hasOwnTimestamp) {
        clock = writeTimestamp(cell.timestamp(), clock, streams[TIMESTAMPS]);
      }
      int slot = columnId % REFERENCE_COUNT;
      ValueCodec.writeValue(
          cell.requireValue(), references[slot], structure, streams[NUMBERS], streams[BYTES]);
      if (cell.value() instanceof IntegerValue integer) {
        references[slot] = integer.value();
      }
    }
    return clock;
  }

  /** Writes {@code timestamp} unless it is null, and returns the last clock written. */
  private static long writeTimestamp(
      @Nullable Timestamp timestamp, long previousClock, ByteWriter stream) {
    if (timestamp == null) {
      return previousClock;
    }
    long millisDelta = timestamp.getEpochMillis() - Timestamp.toEpochMillis(previousClock);
    long counterDelta = timestamp.clock() - predictClock(previousClock, millisDelta);
    stream.writeSignedVarint(millisDelta << 1 | (counterDelta != 0 ? 1 : 0));
    if (counterDelta != 0) {
      stream.writeSignedVarint(counterDelta);
    }
    return timestamp.clock();
  }

  private static long predictClock(long previousClock, long millisDelta) {
    return millisDelta == 0
        ? previousClock
        : (previousClock & ~COUNTER_MASK) + Timestamp.toClock(millisDelta);
  }
}
