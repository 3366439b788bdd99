package io.syncline.storage.merge;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes one batch's change of one row, without its key, for a temporary file.
 *
 * <p>Layout: the varint {@code cellCount << 2 | hasDelete << 1 | hasInsert}; the DELETE's time and
 * {@link DeletedRow}; the INSERT's time; the row's replaced time. Then, per cell, the varint {@code
 * columnId << 2 | hasReplacedTime << 1 | hasTime}, those times and the value. An omitted time
 * equals the previous one. Each time is relative to the previous write's, and the first to {@code
 * baseTime}.
 */
final class ChangeCodec {
  private static final int HAS_INSERT = 1;
  private static final int HAS_DELETE = 2;
  private static final int HAS_TIME = 1;
  private static final int HAS_REPLACED_TIME = 2;
  private static final int FLAG_BITS = 2;

  private ChangeCodec() {}

  static void writeChange(RowState change, Timestamp baseTime, ByteWriter record) {
    Timestamp insertTime = change.insertTime();
    Timestamp deleteTime = change.deleteTime();
    List<Cell> cells = change.cells();
    record.writeVarint(
        cells.size() << FLAG_BITS
            | (insertTime != null ? HAS_INSERT : 0)
            | (deleteTime != null ? HAS_DELETE : 0));
    Timestamp time = baseTime;
    if (deleteTime != null) {
      TimestampCodec.writeTimestamp(deleteTime, time, record);
      change.deletedRow().writeTimes(deleteTime, record);
      time = deleteTime;
    }
    if (insertTime != null) {
      TimestampCodec.writeTimestamp(insertTime, time, record);
      time = insertTime;
    }
    Timestamp replacedTime = change.insertReplacedTime();
    TimestampCodec.writeTimestamp(replacedTime, time, record);
    for (int index = 0; index < cells.size(); index++) {
      Cell cell = cells.get(index);
      boolean hasTime = !cell.timestamp().equals(time);
      boolean hasReplacedTime = !cell.replacedTime().equals(replacedTime);
      record.writeVarint(
          cell.columnId() << FLAG_BITS
              | (hasTime ? HAS_TIME : 0)
              | (hasReplacedTime ? HAS_REPLACED_TIME : 0));
      if (hasTime) {
        TimestampCodec.writeTimestamp(cell.timestamp(), time, record);
        time = cell.timestamp();
      }
      if (hasReplacedTime) {
        replacedTime = cell.replacedTime();
        TimestampCodec.writeTimestamp(replacedTime, time, record);
      }
      ValueCodec.writeValue(cell.requireValue(), record);
    }
  }

  static RowState readChange(RowKey key, Timestamp baseTime, ByteReader record) {
    int flags = (int) record.readVarint();
    Timestamp time = baseTime;
    Timestamp deleteTime = null;
    Timestamp insertTime = null;
    DeletedRow deletedRow = DeletedRow.UNKNOWN;
    if ((flags & HAS_DELETE) != 0) {
      time = TimestampCodec.readTimestamp(time, record);
      deleteTime = time;
      deletedRow = DeletedRow.readTimes(time, record);
    }
    if ((flags & HAS_INSERT) != 0) {
      time = TimestampCodec.readTimestamp(time, record);
      insertTime = time;
    }
    Timestamp insertReplacedTime = TimestampCodec.readTimestamp(time, record);
    Timestamp replacedTime = insertReplacedTime;
    List<Cell> cells = new ArrayList<>(flags >> FLAG_BITS);
    for (int remainingCount = flags >> FLAG_BITS; remainingCount > 0; remainingCount--) {
      int cellFlags = (int) record.readVarint();
      if ((cellFlags & HAS_TIME) != 0) {
        time = TimestampCodec.readTimestamp(time, record);
      }
      if ((cellFlags & HAS_REPLACED_TIME) != 0) {
        replacedTime = TimestampCodec.readTimestamp(time, record);
      }
      cells.add(new Cell(cellFlags >> FLAG_BITS, time, ValueCodec.readValue(record), replacedTime));
    }
    return new RowState(key, insertTime, deleteTime, cells, insertReplacedTime, deletedRow);
  }
}
