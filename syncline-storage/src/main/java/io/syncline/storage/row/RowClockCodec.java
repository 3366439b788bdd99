package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Packs a {@link RowState} without its key. A record ends with its input.
 *
 * <p>Layout: a flags byte; the delete time and the {@link DeletedRow}; the insert time, and its
 * {@code replacedTime} unless that is {@link ReplacedTime#NO_ROW}; then groups of cells that have
 * consecutive column ids and equal times. A group starts with the varint {@code columnIdGap << 4 |
 * hasCount << 3 | hasValues << 2 | timeSource}, followed by its cell count if that is not 1, its
 * new times, and its values. Times use {@link TimestampCodec}. An INSERT that precedes the DELETE
 * decides nothing, and is omitted. A flag omits the {@code DeletedRow} and every {@code
 * replacedTime}, which are then unknown.
 */
public final class RowClockCodec {
  private static final int HAS_INSERT = 1;
  private static final int HAS_DELETE = 2;
  private static final int HAS_INSERT_REPLACED_TIME = 4;

  private static final int OMITS_REPLACED_TIMES = 8;

  /** Flags 16 to 64 are reserved. */
  private static final int IS_VERSION_2 = 128;

  private static final int INSERT_TIMES = 0;
  static final int PREVIOUS_TIMES = 1;
  private static final int NEW_TIME = 2;
  private static final int NEW_TIME_AND_REPLACED_TIME = 3;
  static final int TIME_SOURCE_MASK = 3;
  static final int HAS_VALUES = 4;
  static final int HAS_COUNT = 8;
  static final int GROUP_FLAG_BITS = 4;

  /** The start of 2035. The milliseconds of a time within 17 years of it take 6 bytes. */
  private static final Timestamp BASE_TIME =
      new Timestamp(Timestamp.toClock(2_051_222_400_000L), 0);

  private final boolean hasReplacedTimes;
  private @Nullable Timestamp insertTime;
  private Timestamp insertReplacedTime = ReplacedTime.UNKNOWN;
  private Timestamp time = BASE_TIME;
  private Timestamp replacedTime;

  /** If set, receives the written bytes before each large value, and then that value. */
  private @Nullable List<ByteSource> parts;

  private @Nullable LargeRecordReader largeReader;

  private RowClockCodec(boolean hasReplacedTimes) {
    this.hasReplacedTimes = hasReplacedTimes;
    replacedTime = selectReplacedTime(Timestamp.ZERO);
  }

  /**
   * Packs {@code row}. A time-zero cell whose value is not stored is omitted: absence means the
   * same.
   *
   * @param hasValues whether to store the values of live columns too
   */
  public static void writeRecord(Table table, RowState row, boolean hasValues, ByteWriter writer) {
    writeRecord(new RowClockCodec(true), table, row, hasValues, writer);
  }

  /** Packs {@code row} with the values that it has, and without replaced times. */
  static ByteSource encodeShortRecord(Table table, RowState row) {
    return new RowClockCodec(false).encodeParts(table, row, true);
  }

  /** Returns what {@code writeRecord} writes, without copying large values. */
  static ByteSource encodeRecord(Table table, RowState row, boolean hasValues) {
    return new RowClockCodec(true).encodeParts(table, row, hasValues);
  }

  private ByteSource encodeParts(Table table, RowState row, boolean hasValues) {
    List<ByteSource> sources = new ArrayList<>();
    parts = sources;
    ByteWriter writer = new ByteWriter();
    writeRecord(this, table, row, hasValues, writer);
    sources.add(ByteSource.of(writer.toByteArray()));
    return sources.size() == 1 ? sources.get(0) : ByteSource.concatenate(sources);
  }

  private void writeValue(Value value, ByteWriter writer) {
    if (parts != null
        && value instanceof Value.BytesValue content
        && value.getByteCount() >= ValueSpool.MIN_EXTERNAL_BYTES) {
      ValueCodec.writeBytesTag(content, writer);
      parts.add(ByteSource.of(writer.toByteArray()));
      writer.clear();
      parts.add(
          ByteSource.of(
              value.getByteCount(),
              (offset, length) -> ByteSource.of(content.getBytes()).read(offset, length)));
    } else {
      ValueCodec.writeValue(value, writer);
    }
  }

  static boolean isShortRecord(ClockBlock.Reader entry) {
    return (entry.peekRecordByte() & (IS_VERSION_2 | OMITS_REPLACED_TIMES))
        == (IS_VERSION_2 | OMITS_REPLACED_TIMES);
  }

  private static void writeRecord(
      RowClockCodec codec, Table table, RowState row, boolean hasValues, ByteWriter writer) {
    codec.writeRowTimes(row, writer);
    List<Cell> cells = row.cells();
    for (int start = 0, end = 0, nextColumnId = 1; start < cells.size(); start = end) {
      Cell first = cells.get(end++);
      boolean isStored = isValueStored(table, first, hasValues);
      while (end < cells.size()
          && codec.isSameGroup(cells.get(end - 1), cells.get(end))
          && isValueStored(table, cells.get(end), hasValues) == isStored) {
        end++;
      }
      if (isStored || first.timestamp().clock() != 0) {
        codec.writeGroupHeader(
            first, first.columnId() - nextColumnId, end - start, isStored, writer);
        for (int index = start; isStored && index < end; index++) {
          codec.writeValue(cells.get(index).requireValue(), writer);
        }
        nextColumnId = first.columnId() + end - start;
      }
    }
  }

  /** Unpacks a record, omitting the cells of dropped columns. */
  public static RowState readRecord(Table table, RowKey key, ByteReader reader) {
    if (reader.peekByte() < IS_VERSION_2) {
      return new RowClockCodecVersion1(reader).readRecord(table, key);
    }
    return readVersion2Record(columnId -> hasClock(table, columnId), key, reader, null);
  }

  /** Unpacks a record of {@link #writeRecord} with the cells of dropped columns. */
  public static RowState readRecordWithDroppedCells(Table table, RowKey key, ByteReader reader) {
    return readVersion2Record(columnId -> table.findColumn(columnId) != null, key, reader, null);
  }

  /** Like {@link #readRecord}, but large values remain views of {@code record}. */
  static RowState readLargeRecord(Table table, RowKey key, ByteSource record) {
    LargeRecordReader reader = new LargeRecordReader(record);
    return reader.getWindow().peekByte() < IS_VERSION_2
        ? readRecord(table, key, new ByteReader(record.readAll()))
        : readVersion2Record(
            columnId -> hasClock(table, columnId), key, reader.getWindow(), reader);
  }

  private static RowState readVersion2Record(
      IntPredicate columnFilter,
      RowKey key,
      ByteReader reader,
      @Nullable LargeRecordReader largeReader) {
    int flags = reader.readByte();
    RowClockCodec codec = new RowClockCodec((flags & OMITS_REPLACED_TIMES) == 0);
    codec.largeReader = largeReader;
    Timestamp deleteTime =
        (flags & HAS_DELETE) != 0 ? TimestampCodec.readTimestamp(BASE_TIME, reader) : null;
    DeletedRow deletedRow =
        deleteTime != null && codec.hasReplacedTimes
            ? DeletedRow.readTimes(deleteTime, reader)
            : DeletedRow.UNKNOWN;

    if ((flags & HAS_INSERT) != 0) {
      Timestamp insertTime = TimestampCodec.readTimestamp(BASE_TIME, reader);
      codec.setInsertTimes(
          insertTime,
          (flags & HAS_INSERT_REPLACED_TIME) != 0
              ? TimestampCodec.readTimestamp(insertTime, reader)
              : ReplacedTime.NO_ROW);
    }
    List<Cell> cells = new ArrayList<>();
    for (int nextColumnId = 1; reader.hasRemaining(); ) {
      nextColumnId = codec.readGroup(columnFilter, nextColumnId, reader, cells);
      reader = largeReader == null ? reader : largeReader.getWindow();
    }
    return new RowState(
        key, codec.insertTime, deleteTime, cells, codec.insertReplacedTime, deletedRow);
  }

  static boolean isVersion2(ClockBlock.Reader entry) {
    return entry.peekRecordByte() >= IS_VERSION_2;
  }

  /** Moves to the first group of a record that has version 2. */
  static void skipRowTimes(ByteReader reader) {
    int flags = reader.readByte();
    if ((flags & HAS_DELETE) != 0) {
      Timestamp deleteTime = TimestampCodec.readTimestamp(BASE_TIME, reader);
      if ((flags & OMITS_REPLACED_TIMES) == 0) {
        DeletedRow.readTimes(deleteTime, reader);
      }
    }
    for (int count = Integer.bitCount(flags & (HAS_INSERT | HAS_INSERT_REPLACED_TIME));
        count > 0;
        count--) {
      TimestampCodec.skipTimestamp(reader);
    }
  }

  static int readCellCount(int groupHeader, ByteReader reader) {
    return (groupHeader & HAS_COUNT) != 0 ? reader.readBoundedInt("cellCount", Column.MAX_ID) : 1;
  }

  static void skipGroupTimes(int groupHeader, ByteReader reader) {
    for (int source = NEW_TIME; source <= (groupHeader & TIME_SOURCE_MASK); source++) {
      TimestampCodec.skipTimestamp(reader);
    }
  }

  /**
   * Returns false only if no time in the record has the site id whose varint is {@code
   * siteIdBytes}.
   */
  static boolean mayHaveAuthor(ClockBlock.Reader entry, byte[] siteIdBytes) {
    return entry.containsBytes(siteIdBytes) || !isVersion2(entry);
  }

  /** Returns whether a row clock keeps the cells of {@code columnId}. */
  public static boolean hasClock(Table table, int columnId) {
    return isLive(table, columnId) || table.getLineage().isSource(columnId);
  }

  private static boolean isLive(Table table, int columnId) {
    Column column = table.findColumn(columnId);
    return column != null && !column.isDropped();
  }

  private static boolean isValueStored(Table table, Cell cell, boolean hasValues) {
    return cell.value() != null && (hasValues || table.getLineage().isSource(cell.columnId()));
  }

  private boolean isSameGroup(Cell previous, Cell cell) {
    return cell.columnId() == previous.columnId() + 1
        && cell.timestamp().equals(previous.timestamp())
        && (!hasReplacedTimes || cell.replacedTime().equals(previous.replacedTime()));
  }

  /** The first UPDATE of a column replaces the INSERT's value, so that time need not be stored. */
  private void setInsertTimes(Timestamp newInsertTime, Timestamp newInsertReplacedTime) {
    insertTime = newInsertTime;
    insertReplacedTime = selectReplacedTime(newInsertReplacedTime);
    replacedTime = selectReplacedTime(newInsertTime);
    time = newInsertTime.clock() != 0 ? newInsertTime : BASE_TIME;
  }

  private void writeRowTimes(RowState row, ByteWriter writer) {
    Timestamp deleteTime = row.deleteTime();
    Timestamp visibleTime = row.isVisible() ? row.insertTime() : null;
    boolean hasReplacedTime =
        hasReplacedTimes
            && visibleTime != null
            && !row.insertReplacedTime().equals(ReplacedTime.NO_ROW);
    writer.writeByte(
        IS_VERSION_2
            | (hasReplacedTimes ? 0 : OMITS_REPLACED_TIMES)
            | (visibleTime != null ? HAS_INSERT : 0)
            | (deleteTime != null ? HAS_DELETE : 0)
            | (hasReplacedTime ? HAS_INSERT_REPLACED_TIME : 0));
    if (deleteTime != null) {
      TimestampCodec.writeTimestamp(deleteTime, BASE_TIME, writer);
      if (hasReplacedTimes) {
        row.deletedRow().writeTimes(deleteTime, writer);
      }
    }
    if (visibleTime != null) {
      TimestampCodec.writeTimestamp(visibleTime, BASE_TIME, writer);
      if (hasReplacedTime) {
        TimestampCodec.writeTimestamp(row.insertReplacedTime(), visibleTime, writer);
      }
      setInsertTimes(visibleTime, row.insertReplacedTime());
    }
  }

  private void writeGroupHeader(
      Cell first, int columnIdGap, int cellCount, boolean hasValues, ByteWriter writer) {
    int timeSource = chooseTimeSource(first);
    writer.writeVarint(
        columnIdGap << GROUP_FLAG_BITS
            | (cellCount > 1 ? HAS_COUNT : 0)
            | (hasValues ? HAS_VALUES : 0)
            | timeSource);
    if (cellCount > 1) {
      writer.writeVarint(cellCount);
    }
    if (timeSource >= NEW_TIME) {
      TimestampCodec.writeTimestamp(first.timestamp(), time, writer);
      time = first.timestamp();
    }
    if (timeSource == NEW_TIME_AND_REPLACED_TIME) {
      TimestampCodec.writeTimestamp(first.replacedTime(), time, writer);
      replacedTime = first.replacedTime();
    }
  }

  private Timestamp selectReplacedTime(Timestamp knownTime) {
    return hasReplacedTimes ? knownTime : ReplacedTime.UNKNOWN;
  }

  private int chooseTimeSource(Cell cell) {
    Timestamp cellReplacedTime = selectReplacedTime(cell.replacedTime());
    if (cell.timestamp().equals(insertTime) && cellReplacedTime.equals(insertReplacedTime)) {
      return INSERT_TIMES;
    } else if (!cellReplacedTime.equals(replacedTime)) {
      return NEW_TIME_AND_REPLACED_TIME;
    }
    return cell.timestamp().equals(time) ? PREVIOUS_TIMES : NEW_TIME;
  }

  private Value readValue(ByteReader reader) {
    return largeReader == null ? ValueCodec.readValue(reader) : largeReader.readValue();
  }

  /** Adds a group to {@code cells}, and returns the column id that follows it. */
  private int readGroup(
      IntPredicate columnFilter, int nextColumnId, ByteReader reader, List<Cell> cells) {
    int header = reader.readInt("groupHeader");
    int firstColumnId = nextColumnId + (header >> GROUP_FLAG_BITS);
    int cellCount = readCellCount(header, reader);
    int timeSource = header & TIME_SOURCE_MASK;
    if (timeSource >= NEW_TIME) {
      time = TimestampCodec.readTimestamp(time, reader);
    }
    if (timeSource == NEW_TIME_AND_REPLACED_TIME) {
      replacedTime = TimestampCodec.readTimestamp(time, reader);
    }
    Timestamp cellTime = timeSource == INSERT_TIMES ? Objects.requireNonNull(insertTime) : time;
    Timestamp cellReplacedTime = timeSource == INSERT_TIMES ? insertReplacedTime : replacedTime;
    for (int columnId = firstColumnId; columnId < firstColumnId + cellCount; columnId++) {
      Value value = (header & HAS_VALUES) != 0 ? readValue(reader) : null;
      if (columnFilter.test(columnId)) {
        cells.add(new Cell(columnId, cellTime, value, cellReplacedTime));
      }
    }
    return firstColumnId + cellCount;
  }
}
