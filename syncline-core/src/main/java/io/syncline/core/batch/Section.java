package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import io.syncline.core.schema.Column;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.IntegerValue;
import java.util.ArrayList;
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
 * ReplacedTime#NO_ROW} if it has an INSERT, and otherwise as the last one with site id 0. An UPDATE
 * can have the time of its row's INSERT there, or the horizon that this time precedes. From feature
 * level 5 on, {@link #SEEN_DELETE_MARKER} and the time of the row's latest DELETE can precede that
 * of the INSERT. Format version 1 has neither REPLACED_TIMES nor the {@code hasReplacedTime} bits.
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

  /** No {@link ReplacedTime} has this code. */
  static final Timestamp SEEN_DELETE_MARKER = new Timestamp(0, 3);

  private static final ChunkLayout[] LAYOUTS = ChunkLayout.values();

  private final ChunkLayout layout;
  private final int tableId;
  private final int rowCount;

  /** One per stream of the layout. They are copied, and never advanced. */
  private final ByteReader[] sources;

  private final TimestampDictionary timestamps;

  Section(
      ChunkLayout layout,
      int tableId,
      int rowCount,
      TimestampDictionary timestamps,
      ByteReader[] sources) {
    this.layout = layout;
    this.tableId = tableId;
    this.rowCount = rowCount;
    this.timestamps = timestamps;
    this.sources = sources;
  }

  public int getTableId() {
    return tableId;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Decodes the rows lazily, in ascending key order. */
  public Iterator<RowState> readRows() {
    return new RowReader(/* keepsSeenInserts= */ false, /* keepsSeenDeletes= */ false);
  }

  public void forEachRow(Consumer<RowState> consumer) {
    readRows().forEachRemaining(consumer);
  }

  /**
   * Like {@link #readRows}, but the {@code insertReplacedTime} of an UPDATE can describe the INSERT
   * that its author saw. It must not enter a row clock.
   */
  public Iterator<RowState> readRowsWithSeenInserts() {
    return new RowReader(/* keepsSeenInserts= */ true, /* keepsSeenDeletes= */ false);
  }

  /**
   * Like {@link #readRowsWithSeenInserts}, and the {@code deletedRow} of an UPDATE can have the
   * time of the latest DELETE that its author saw.
   */
  public Iterator<RowState> readRowsWithSeenDeletes() {
    return new RowReader(/* keepsSeenInserts= */ true, /* keepsSeenDeletes= */ true);
  }

  /** Returns the least key of a section that has rows. */
  public RowKey readFirstKey() {
    ByteReader lengths = openStream(KEY_LENGTHS);
    return readKey(
        RowKey.MINIMUM, lengths, layout == ChunkLayout.INLINE ? lengths : openStream(KEYS));
  }

  /** Returns one section per row if the layout is inline, and otherwise this section. */
  public List<Section> splitInlineRows() {
    if (layout != ChunkLayout.INLINE || rowCount == 1) {
      return List.of(this);
    }
    List<Section> sections = new ArrayList<>();
    for (Iterator<RowState> rows = readRowsWithSeenInserts(); rows.hasNext(); ) {
      ByteWriter writer = new ByteWriter();
      SectionWriter.createInline(timestamps, writer).writeRow(rows.next());
      sections.add(
          new Section(
              layout,
              tableId,
              1,
              timestamps,
              new ByteReader[] {writer.openRange(0, writer.getSize())}));
    }
    return sections;
  }

  /** Appends this section in a self-contained form that never leaves the process. */
  @SuppressWarnings("EnumOrdinal") // The ordinal is never stored.
  public void pack(ByteWriter writer) {
    writer.writeByte(layout.ordinal());
    writer.writeVarint(rowCount);
    if (layout == ChunkLayout.INLINE) {
      timestamps.pack(writer);
      sources[0].copySizedBytesTo(writer);
      return;
    }
    timestamps.packSelection(openStream(TIMESTAMPS), writer);
    for (int index = 0; index < sources.length; index++) {
      if (index == TIMESTAMPS) {
        writer.writeVarint(0);
      } else {
        sources[index].copySizedBytesTo(writer);
      }
    }
  }

  /** Reads what {@link #pack} wrote. The result refers to the bytes of {@code reader}. */
  public static Section unpack(int tableId, ByteReader reader) {
    ChunkLayout layout = LAYOUTS[reader.readByte()];
    int rowCount = reader.readInt("rowCount");
    TimestampDictionary timestamps = TimestampDictionary.unpack(reader);
    ByteReader[] sources = new ByteReader[layout.streamCount];
    for (int index = 0; index < sources.length; index++) {
      sources[index] = reader.readSlice(reader.readInt("streamLength"));
    }
    return new Section(layout, tableId, rowCount, timestamps, sources);
  }

  private ByteReader openStream(int index) {
    return sources[index].createCopy();
  }

  private RowKey readKey(RowKey previousKey, ByteReader lengths, ByteReader suffixes) {
    int sharedLength = lengths.readBoundedInt("sharedKeyLength", MAX_SHARED_KEY_BYTES);
    RowKey key = previousKey.readSuccessor(sharedLength, lengths.readInt("keyLength"), suffixes);
    if (key.compareTo(previousKey) <= 0) {
      throw new MalformedDataException(
          Text.format("the keys of tableId=%d do not ascend", tableId));
    }
    return key;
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

    private final boolean keepsSeenInserts;

    private final boolean keepsSeenDeletes;

    RowReader(boolean keepsSeenInserts, boolean keepsSeenDeletes) {
      this.keepsSeenDeletes = keepsSeenDeletes;
      this.keepsSeenInserts = keepsSeenInserts;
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
      key = readKey(key, streams[KEY_LENGTHS], streams[KEYS]);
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
          Timestamp time = readRelativeTime();
          if (insertTime == null && deleteTime == null && time.equals(SEEN_DELETE_MARKER)) {
            Timestamp seenDeleteTime = readRelativeTime();
            deletedRow = keepsSeenDeletes ? DeletedRow.ofSeenDelete(seenDeleteTime) : deletedRow;
            time = readRelativeTime();
          }
          setReplacedTime(time);
        }
      }
      Timestamp insertReplacedTime =
          insertTime != null || (keepsSeenInserts && !isVersion1 && (flags & 4) != 0)
              ? replacedTime
              : ReplacedTime.UNKNOWN;
      return new RowState(
          key,
          insertTime,
          deleteTime,
          readCells(flags >> flagBits),
          insertReplacedTime,
          deletedRow);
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
          setReplacedTime(readRelativeTime());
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

    private Timestamp readRelativeTime() {
      return TimestampCodec.readTimestamp(timestamp, streams[REPLACED_TIMES]);
    }

    private void setReplacedTime(Timestamp time) {
      replacedTime = time;
      defaultReplacedTime = replacedTime.siteId() == 0 ? replacedTime : defaultReplacedTime;
    }
  }
}
