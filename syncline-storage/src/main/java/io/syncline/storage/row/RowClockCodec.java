package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.ValueCodec;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Packs a {@link RowState} without its key.
 *
 * <p>Layout, in varints: flags (1: has an insert time, 2: has a delete time, 4: has values); those
 * times; {@code coveredColumnId}; the exception count; and per exception the column id, a timestamp
 * reference and, with flag 4, the value. Every live column up to {@code coveredColumnId} that is
 * not an exception was last written by the INSERT. A reference is an index into the timestamps read
 * so far; the next unused index is followed by a new timestamp. A timestamp is its milliseconds,
 * then {@code counter << 18 | siteId}.
 */
final class RowClockCodec {
  private static final int HAS_INSERT = 1;
  private static final int HAS_DELETE = 2;
  private static final int HAS_VALUES = 4;
  private static final int SITE_BITS = Integer.bitCount(Timestamp.MAX_SITE_ID);

  private RowClockCodec() {}

  /** Packs {@code row}. Without values, time-zero cells are omitted: absence means the same. */
  static void writeRecord(Table table, RowState row, boolean hasValues, ByteWriter writer) {
    Timestamp insertTime = row.insertTime();
    writer.writeByte(
        (insertTime != null ? HAS_INSERT : 0)
            | (row.deleteTime() != null ? HAS_DELETE : 0)
            | (hasValues ? HAS_VALUES : 0));
    List<Timestamp> timestamps = new ArrayList<>(4);
    writeNewTimestamp(insertTime, timestamps, writer);
    writeNewTimestamp(row.deleteTime(), timestamps, writer);
    int coveredColumnId =
        hasValues || insertTime == null || insertTime.clock() == 0
            ? 0
            : findCoveredColumnId(table, row);
    writer.writeVarint(coveredColumnId);
    int exceptionCount = 0;
    for (Cell cell : row.cells()) {
      exceptionCount += hasValues || isException(cell, coveredColumnId, insertTime) ? 1 : 0;
    }
    writer.writeVarint(exceptionCount);
    for (Cell cell : row.cells()) {
      if (hasValues || isException(cell, coveredColumnId, insertTime)) {
        writer.writeVarint(cell.columnId());
        int reference = timestamps.indexOf(cell.timestamp());
        writer.writeVarint(reference < 0 ? timestamps.size() : reference);
        if (reference < 0) {
          writeNewTimestamp(cell.timestamp(), timestamps, writer);
        }
        if (hasValues) {
          ValueCodec.writeValue(cell.requireValue(), writer);
        }
      }
    }
  }

  /** Unpacks a record, omitting the cells of dropped columns. */
  static RowState readRecord(Table table, RowKey key, ByteReader reader) {
    int flags = reader.readByte();
    List<Timestamp> timestamps = new ArrayList<>(4);
    Timestamp insertTime = (flags & HAS_INSERT) != 0 ? readNewTimestamp(timestamps, reader) : null;
    Timestamp deleteTime = (flags & HAS_DELETE) != 0 ? readNewTimestamp(timestamps, reader) : null;
    int coveredColumnId = reader.readInt("coveredColumnId");
    List<Cell> cells = new ArrayList<>();
    List<Column> columns = table.getCellColumns();
    int columnIndex = 0;
    for (int remainingCount = reader.readInt("exceptionCount");
        remainingCount >= 0;
        remainingCount--) {
      Cell exception = remainingCount > 0 ? readException(flags, timestamps, reader) : null;
      int lastColumnId = exception != null ? exception.columnId() : coveredColumnId;
      for (;
          columnIndex < columns.size() && columns.get(columnIndex).id() <= lastColumnId;
          columnIndex++) {
        int columnId = columns.get(columnIndex).id();
        if (exception != null && exception.columnId() == columnId) {
          cells.add(exception);
        } else if (columnId <= coveredColumnId) {
          cells.add(new Cell(columnId, Objects.requireNonNull(insertTime), null));
        }
      }
    }
    return new RowState(key, insertTime, deleteTime, cells);
  }

  private static Cell readException(int flags, List<Timestamp> timestamps, ByteReader reader) {
    int columnId = reader.readInt("columnId");
    int reference = reader.readBoundedInt("timestampReference", timestamps.size());
    Timestamp timestamp =
        reference < timestamps.size()
            ? timestamps.get(reference)
            : readNewTimestamp(timestamps, reader);
    return new Cell(
        columnId, timestamp, (flags & HAS_VALUES) != 0 ? ValueCodec.readValue(reader) : null);
  }

  private static boolean isException(
      Cell cell, int coveredColumnId, @Nullable Timestamp insertTime) {
    return cell.columnId() <= coveredColumnId
        ? !cell.timestamp().equals(insertTime)
        : cell.timestamp().clock() != 0;
  }

  /** Returns the last id of the longest prefix of the table's columns that all have a cell. */
  private static int findCoveredColumnId(Table table, RowState row) {
    List<Column> columns = table.getCellColumns();
    int count = 0;
    while (count < row.cells().size()
        && row.cells().get(count).columnId() == columns.get(count).id()) {
      count++;
    }
    return count == 0 ? 0 : columns.get(count - 1).id();
  }

  private static void writeNewTimestamp(
      @Nullable Timestamp timestamp, List<Timestamp> timestamps, ByteWriter writer) {
    if (timestamp != null) {
      long counter = timestamp.clock() - Timestamp.toClock(timestamp.getEpochMillis());
      writer.writeVarint(timestamp.getEpochMillis());
      writer.writeVarint(counter << SITE_BITS | timestamp.siteId());
      timestamps.add(timestamp);
    }
  }

  private static Timestamp readNewTimestamp(List<Timestamp> timestamps, ByteReader reader) {
    long clock = Timestamp.toClock(reader.readVarint());
    long counterAndSite = reader.readVarint();
    Timestamp timestamp =
        new Timestamp(
            clock + (counterAndSite >>> SITE_BITS), (int) counterAndSite & Timestamp.MAX_SITE_ID);
    timestamps.add(timestamp);
    return timestamp;
  }
}
