package io.syncline.core.batch;

import io.syncline.core.Text;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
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
 * The rows of one table in one chunk, as seven kinds of field in the streams of a {@link
 * ChunkLayout}.
 *
 * <p>Per row, KEY_LENGTHS has the length of the prefix shared with the previous key and of the
 * suffix, and KEYS the suffix. STRUCTURE has {@code cellCount << 3 | hasReplacedTime << 2 |
 * hasDelete << 1 | hasInsert}, then per cell {@code columnIdGap << 2 | hasReplacedTime << 1 |
 * hasTimestamp} and the value's tag. NUMBERS and BYTES have the values; an integer's reference is
 * the column's previous integer. TIMESTAMPS has the delete time, the insert time and each cell's
 * own time, as indexes into the chunk's {@link TimestampDictionary} or, inline, relative to the
 * previous one. REPLACED_TIMES has the {@link DeletedRow} and the replaced times, relative to their
 * writes.
 *
 * <p>An omitted time equals the previous one. A row's replaced time starts as {@link
 * ReplacedTime#NO_ROW} if it has an INSERT, and otherwise as the last one with site id 0. Format
 * version 1 has neither REPLACED_TIMES nor the {@code hasReplacedTime} bits.
 */
public final class Section {
  static final int KEY_LENGTHS = 0;
  static final int KEYS = 1;
  static final int STRUCTURE = 2;
  static final int TIMESTAMPS = 3;
  static final int NUMBERS = 4;
  static final int BYTES = 5;
  static final int REPLACED_TIMES = 6;

  /** Columns share reference integers by their id modulo this count. */
  static final int REFERENCE_COUNT = 32;

  /** Bounds the heap that prefix-compressed keys can expand to. */
  static final int MAX_SHARED_KEY_BYTES = 63;

  private static final ChunkLayout[] LAYOUTS = ChunkLayout.values();

  private final ChunkLayout layout;
  private final int tableId;
  private final int rowCount;
  private final byte[][] chunkStreams;
  private final int[] starts;
  private final int[] ends;
  private final TimestampDictionary timestamps;

  Section(
      ChunkLayout layout,
      int tableId,
      int rowCount,
      TimestampDictionary timestamps,
      byte[][] chunkStreams,
      int[] starts,
      int[] ends) {
    this.layout = layout;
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

  public int getRowCount() {
    return rowCount;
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
    byte[][] ownStreams = new byte[layout.streamCount][];
    Arrays.setAll(
        ownStreams, index -> Arrays.copyOfRange(chunkStreams[index], starts[index], ends[index]));
    TimestampDictionary ownTimestamps = timestamps;
    if (layout != ChunkLayout.INLINE) {
      ByteWriter indexes = new ByteWriter();
      ownTimestamps = timestamps.selectTimestamps(openStream(TIMESTAMPS), indexes);
      ownStreams[TIMESTAMPS] = indexes.toByteArray();
    }
    int[] ownEnds = new int[ownStreams.length];
    Arrays.setAll(ownEnds, index -> ownStreams[index].length);
    return new Section(
        layout, tableId, rowCount, ownTimestamps, ownStreams, new int[ownEnds.length], ownEnds);
  }

  /** Appends this section in a self-contained form that is kept only in memory. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is never stored.
  public void pack(ByteWriter writer) {
    Section source = layout == ChunkLayout.INLINE ? this : createCompactCopy();
    writer.writeByte(layout.ordinal());
    source.timestamps.pack(writer);
    writer.writeVarint(rowCount);
    for (int index = 0; index < layout.streamCount; index++) {
      int length = source.ends[index] - source.starts[index];
      writer.writeVarint(length);
      writer.writeBytes(source.chunkStreams[index], source.starts[index], length);
    }
  }

  /** Passes each section that {@link #pack} wrote into {@code packed}, which they refer to. */
  public static void unpackSections(int tableId, byte[] packed, Consumer<Section> consumer) {
    byte[][] streams = new byte[ChunkLayout.STREAMS.streamCount][];
    Arrays.fill(streams, packed);
    for (ByteReader reader = new ByteReader(packed); reader.hasRemaining(); ) {
      ChunkLayout layout = LAYOUTS[reader.readByte()];
      TimestampDictionary timestamps = TimestampDictionary.unpack(reader);
      int rowCount = reader.readInt("rowCount");
      int[] starts = new int[layout.streamCount];
      int[] ends = new int[layout.streamCount];
      for (int index = 0; index < layout.streamCount; index++) {
        int length = reader.readSlice(reader.readInt("streamLength")).getRemaining();
        ends[index] = packed.length - reader.getRemaining();
        starts[index] = ends[index] - length;
      }
      consumer.accept(new Section(layout, tableId, rowCount, timestamps, streams, starts, ends));
    }
  }

  private ByteReader openStream(int index) {
    return new ByteReader(chunkStreams[index], starts[index], ends[index]);
  }

  private final class RowReader implements Iterator<RowState> {
    private final ByteReader[] streams = new ByteReader[ChunkLayout.STREAMS.streamCount];
    private final boolean isVersion1 = layout == ChunkLayout.VERSION_1;
    private final long[] references = new long[REFERENCE_COUNT];
    private RowKey key = RowKey.MINIMUM;
    private int rowIndex;
    private int timestampIndex;
    private Timestamp timestamp = timestamps.getTimestamp(0);

    private Timestamp replacedTime = ReplacedTime.UNKNOWN;
    private Timestamp defaultReplacedTime = Timestamp.ZERO;

    RowReader() {
      for (int index = 0; index < streams.length; index++) {
        streams[index] = index < layout.streamCount ? openStream(index) : streams[0];
      }
    }

    @Override
    public boolean hasNext() {
      return rowIndex < rowCount;
    }

    @Override
    public RowState next() {
      Objects.checkIndex(rowIndex++, rowCount);
      readKey();
      int flagBits = isVersion1 ? 2 : 3;
      int flags =
          streams[STRUCTURE].readBoundedInt(
              "rowFlags", ((RowState.MAX_CELL_COUNT + 1) << flagBits) - 1);
      Timestamp deleteTime = (flags & 2) != 0 ? readTimestamp() : null;
      DeletedRow deletedRow =
          deleteTime == null || isVersion1
              ? DeletedRow.UNKNOWN
              : DeletedRow.readTimes(deleteTime, streams[REPLACED_TIMES]);
      Timestamp insertTime = (flags & 1) != 0 ? readTimestamp() : null;
      if (!isVersion1) {
        replacedTime = insertTime != null ? ReplacedTime.NO_ROW : defaultReplacedTime;
        if ((flags & 4) != 0) {
          readReplacedTime();
        }
      }
      Timestamp insertReplacedTime = insertTime != null ? replacedTime : ReplacedTime.UNKNOWN;
      return new RowState(
          key,
          insertTime,
          deleteTime,
          readCells(flags >> flagBits),
          insertReplacedTime,
          deletedRow);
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
      int flagBits = isVersion1 ? 1 : 2;
      int columnId = 0;
      for (int index = 0; index < cellCount; index++) {
        int cellFlags =
            streams[STRUCTURE].readBoundedInt(
                "cellFlags", ((Column.MAX_ID - columnId) << flagBits) - 1);
        columnId += 1 + (cellFlags >> flagBits);
        Timestamp cellTime = (cellFlags & 1) != 0 ? readTimestamp() : timestamp;
        if (!isVersion1 && (cellFlags & 2) != 0) {
          readReplacedTime();
        }
        int slot = columnId % REFERENCE_COUNT;
        Value value =
            ValueCodec.readValue(
                references[slot], streams[STRUCTURE], streams[NUMBERS], streams[BYTES]);
        if (value instanceof IntegerValue integer) {
          references[slot] = integer.value();
        }
        cells.add(new Cell(columnId, cellTime, value, replacedTime));
      }
      return cells;
    }

    private Timestamp readTimestamp() {
      if (layout == ChunkLayout.INLINE) {
        timestamp = TimestampCodec.readTimestamp(timestamp, streams[TIMESTAMPS]);
      } else {
        timestampIndex = timestamps.readIndex(timestampIndex, streams[TIMESTAMPS]);
        timestamp = timestamps.getTimestamp(timestampIndex);
      }
      return timestamp;
    }

    private void readReplacedTime() {
      replacedTime = TimestampCodec.readTimestamp(timestamp, streams[REPLACED_TIMES]);
      defaultReplacedTime = replacedTime.siteId() == 0 ? replacedTime : defaultReplacedTime;
    }
  }
}
