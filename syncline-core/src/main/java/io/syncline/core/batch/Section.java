package io.syncline.core.batch;

import io.syncline.core.Text;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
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
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * The rows of one table in one chunk, split over six streams.
 *
 * <p>Per row, KEY_LENGTHS has the length of the prefix shared with the previous key and of the
 * suffix, and KEYS the suffix. STRUCTURE has {@code cellCount << 2 | hasDelete << 1 | hasInsert},
 * then per cell {@code columnIdGap << 1 | hasOwnTimestamp} and the value's tag. NUMBERS and BYTES
 * have the values; an integer's reference is the column's previous integer. TIMESTAMPS has the
 * delete time, the insert time and each cell's own time, as indexes into the chunk's {@link
 * TimestampDictionary}. A cell without its own time has the previous one.
 */
public final class Section {
  static final int STREAM_COUNT = 6;
  private static final int KEY_LENGTHS = 0;
  private static final int KEYS = 1;
  private static final int STRUCTURE = 2;
  private static final int TIMESTAMPS = 3;
  private static final int NUMBERS = 4;
  private static final int BYTES = 5;
  private static final int MAX_CELLS_PER_ROW = 2_000;

  /** Columns share reference integers by their id modulo this count. */
  private static final int REFERENCE_COUNT = 32;

  /** Bounds the heap that prefix-compressed keys can expand to. */
  private static final int MAX_SHARED_KEY_BYTES = 63;

  private final int tableId;
  private final int rowCount;
  private final byte[][] chunkStreams;
  private final int[] starts;
  private final int[] ends;
  private final TimestampDictionary timestamps;

  Section(
      int tableId,
      int rowCount,
      TimestampDictionary timestamps,
      byte[][] chunkStreams,
      int[] starts,
      int[] ends) {
    this.tableId = tableId;
    this.rowCount = rowCount;
    this.timestamps = timestamps;
    this.chunkStreams = chunkStreams;
    this.starts = starts;
    this.ends = ends;
  }

  public int getTableId() {
    return tableId;
  }

  /** Decodes the rows lazily, in ascending key order. */
  public Iterator<RowState> readRows() {
    return new RowReader();
  }

  public void forEachRow(Consumer<RowState> consumer) {
    readRows().forEachRemaining(consumer);
  }

  /** Returns an equal section that does not keep the rest of its chunk on the heap. */
  Section createCompactCopy() {
    ByteWriter indexes = new ByteWriter();
    TimestampDictionary ownTimestamps =
        timestamps.selectTimestamps(openStream(TIMESTAMPS), indexes);
    byte[][] ownStreams = new byte[STREAM_COUNT][];
    Arrays.setAll(
        ownStreams,
        index ->
            index == TIMESTAMPS
                ? indexes.toByteArray()
                : Arrays.copyOfRange(chunkStreams[index], starts[index], ends[index]));
    int[] ownEnds = new int[STREAM_COUNT];
    Arrays.setAll(ownEnds, index -> ownStreams[index].length);
    return new Section(
        tableId, rowCount, ownTimestamps, ownStreams, new int[STREAM_COUNT], ownEnds);
  }

  /** Appends this section in a self-contained form that is kept only in memory. */
  public void pack(ByteWriter writer) {
    ByteWriter indexes = new ByteWriter();
    timestamps.selectTimestamps(openStream(TIMESTAMPS), indexes).pack(writer);
    writer.writeVarint(rowCount);
    for (int index = 0; index < STREAM_COUNT; index++) {
      if (index == TIMESTAMPS) {
        writer.writeSizedBytes(indexes.toByteArray());
      } else {
        writer.writeVarint(ends[index] - starts[index]);
        writer.writeBytes(chunkStreams[index], starts[index], ends[index] - starts[index]);
      }
    }
  }

  /** Passes each section that {@link #pack} wrote into {@code packed}, which they refer to. */
  public static void unpackSections(int tableId, byte[] packed, Consumer<Section> consumer) {
    byte[][] streams = new byte[STREAM_COUNT][];
    Arrays.fill(streams, packed);
    for (ByteReader reader = new ByteReader(packed); reader.hasRemaining(); ) {
      TimestampDictionary timestamps = TimestampDictionary.unpack(reader);
      int rowCount = reader.readInt("rowCount");
      int[] starts = new int[STREAM_COUNT];
      int[] ends = new int[STREAM_COUNT];
      for (int index = 0; index < STREAM_COUNT; index++) {
        int length = reader.readSlice(reader.readInt("streamLength")).getRemaining();
        ends[index] = packed.length - reader.getRemaining();
        starts[index] = ends[index] - length;
      }
      consumer.accept(new Section(tableId, rowCount, timestamps, streams, starts, ends));
    }
  }

  private ByteReader openStream(int index) {
    return new ByteReader(chunkStreams[index], starts[index], ends[index]);
  }

  private final class RowReader implements Iterator<RowState> {
    private final ByteReader[] streams = new ByteReader[STREAM_COUNT];
    private final long[] references = new long[REFERENCE_COUNT];
    private RowKey key = RowKey.MINIMUM;
    private int rowIndex;
    private int timestampIndex;
    private Timestamp timestamp = timestamps.getTimestamp(0);

    RowReader() {
      Arrays.setAll(streams, Section.this::openStream);
    }

    @Override
    public boolean hasNext() {
      return rowIndex < rowCount;
    }

    @Override
    public RowState next() {
      Objects.checkIndex(rowIndex++, rowCount);
      readKey();
      int flags = streams[STRUCTURE].readBoundedInt("rowFlags", MAX_CELLS_PER_ROW << 2 | 3);
      Timestamp deleteTime = (flags & 2) != 0 ? readTimestamp() : null;
      Timestamp insertTime = (flags & 1) != 0 ? readTimestamp() : null;
      return new RowState(key, insertTime, deleteTime, readCells(flags >> 2));
    }

    private void readKey() {
      RowKey previousKey = key;
      int sharedLength =
          streams[KEY_LENGTHS].readBoundedInt("sharedKeyLength", MAX_SHARED_KEY_BYTES);
      key =
          key.readSuccessor(sharedLength, streams[KEY_LENGTHS].readInt("keyLength"), streams[KEYS]);
      if (key.compareTo(previousKey) <= 0) {
        throw new MalformedDataException(
            Text.format("the keys of tableId=%d do not ascend", tableId));
      }
    }

    private List<Cell> readCells(int cellCount) {
      List<Cell> cells = new ArrayList<>(cellCount);
      int columnId = 0;
      for (int index = 0; index < cellCount; index++) {
        int cellFlags =
            streams[STRUCTURE].readBoundedInt("cellFlags", 2 * (Column.MAX_ID - columnId) - 1);
        columnId += 1 + (cellFlags >> 1);
        Timestamp cellTime = (cellFlags & 1) != 0 ? readTimestamp() : timestamp;
        int slot = columnId % REFERENCE_COUNT;
        Value value =
            ValueCodec.readValue(
                references[slot], streams[STRUCTURE], streams[NUMBERS], streams[BYTES]);
        if (value instanceof IntegerValue integer) {
          references[slot] = integer.value();
        }
        cells.add(new Cell(columnId, cellTime, value));
      }
      return cells;
    }

    private Timestamp readTimestamp() {
      timestampIndex = timestamps.readIndex(timestampIndex, streams[TIMESTAMPS]);
      timestamp = timestamps.getTimestamp(timestampIndex);
      return timestamp;
    }
  }

  /** Appends sorted {@code rows} to {@code streams} and returns their cell count. */
  static long writeRows(List<RowState> rows, TimestampDictionary timestamps, ByteWriter[] streams) {
    long[] references = new long[REFERENCE_COUNT];
    RowKey previousKey = RowKey.MINIMUM;
    int timestampIndex = 0;
    long cellCount = 0;
    for (RowState row : rows) {
      byte[] key = row.key().getBytes();
      int sharedLength = Math.min(MAX_SHARED_KEY_BYTES, row.key().countSharedBytes(previousKey));
      streams[KEY_LENGTHS].writeVarint(sharedLength);
      streams[KEY_LENGTHS].writeVarint(key.length - sharedLength);
      streams[KEYS].writeBytes(key, sharedLength, key.length - sharedLength);
      previousKey = row.key();
      timestampIndex = writeRow(row, timestamps, timestampIndex, references, streams);
      cellCount += row.cells().size();
    }
    return cellCount;
  }

  /** Returns the index of the last timestamp written. */
  private static int writeRow(
      RowState row,
      TimestampDictionary timestamps,
      int previousIndex,
      long[] references,
      ByteWriter[] streams) {
    ByteWriter structure = streams[STRUCTURE];
    structure.writeVarint(
        row.cells().size() << 2
            | (row.deleteTime() != null ? 2 : 0)
            | (row.insertTime() != null ? 1 : 0));
    int index = timestamps.writeIndex(row.deleteTime(), previousIndex, streams[TIMESTAMPS]);
    index = timestamps.writeIndex(row.insertTime(), index, streams[TIMESTAMPS]);
    int columnId = 0;
    for (Cell cell : row.cells()) {
      boolean hasOwnTimestamp = cell.timestamp().clock() != timestamps.getTimestamp(index).clock();
      structure.writeVarint((cell.columnId() - columnId - 1) << 1 | (hasOwnTimestamp ? 1 : 0));
      columnId = cell.columnId();
      if (hasOwnTimestamp) {
        index = timestamps.writeIndex(cell.timestamp(), index, streams[TIMESTAMPS]);
      }
      int slot = columnId % REFERENCE_COUNT;
      ValueCodec.writeValue(
          cell.requireValue(), references[slot], structure, streams[NUMBERS], streams[BYTES]);
      if (cell.value() instanceof IntegerValue integer) {
        references[slot] = integer.value();
      }
    }
    return index;
  }
}
