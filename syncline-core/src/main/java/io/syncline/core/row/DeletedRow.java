package io.syncline.core.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The row that the author of a DELETE saw, as one {@link ReplacedTime} per column.
 *
 * <p>Layout: the varint {@code columnCount << 1 | isReplacement}, {@code rowTime}, then each
 * column's id and time. Times use {@link TimestampCodec}, relative to the DELETE.
 *
 * @param rowTime the time of the row's INSERT, and of each column that {@code columnTimes} omits
 * @param isReplacement whether the author inserted other rows into the table along with the DELETE
 */
public record DeletedRow(Timestamp rowTime, List<ColumnTime> columnTimes, boolean isReplacement) {
  public static final DeletedRow UNKNOWN = new DeletedRow(ReplacedTime.UNKNOWN, List.of(), false);

  /** The {@code replacedTime} of one column. */
  public record ColumnTime(int columnId, Timestamp time) {}

  /** Returns what an UPDATE has instead: its {@link SeenInsert#deleteTime}. */
  public static DeletedRow ofSeenDelete(Timestamp deleteTime) {
    return new DeletedRow(deleteTime, List.of(), false);
  }

  public Timestamp getReplacedTime(int columnId) {
    for (ColumnTime column : columnTimes) {
      if (column.columnId == columnId) {
        return column.time;
      }
    }
    return rowTime;
  }

  public void writeTimes(Timestamp deleteTime, ByteWriter writer) {
    writer.writeVarint(columnTimes.size() << 1 | (isReplacement ? 1 : 0));
    TimestampCodec.writeTimestamp(rowTime, deleteTime, writer);
    for (ColumnTime column : columnTimes) {
      writer.writeVarint(column.columnId);
      TimestampCodec.writeTimestamp(column.time, deleteTime, writer);
    }
  }

  public static DeletedRow readTimes(Timestamp deleteTime, ByteReader reader) {
    int header = reader.readBoundedInt("deletedColumnCount", RowState.MAX_CELL_COUNT << 1 | 1);
    Timestamp rowTime = TimestampCodec.readTimestamp(deleteTime, reader);
    ColumnTime[] columnTimes = new ColumnTime[header >> 1];
    for (int index = 0; index < columnTimes.length; index++) {
      columnTimes[index] =
          new ColumnTime(
              reader.readInt("columnId"), TimestampCodec.readTimestamp(deleteTime, reader));
    }
    return new DeletedRow(rowTime, List.of(columnTimes), (header & 1) != 0);
  }

  /** Chooses between two copies of one DELETE, whatever their order. */
  static DeletedRow chooseCopy(DeletedRow left, DeletedRow right) {
    return left.equals(right) || Arrays.compare(left.encodeTimes(), right.encodeTimes()) > 0
        ? left
        : right;
  }

  private byte[] encodeTimes() {
    ByteWriter writer = new ByteWriter();
    writeTimes(Timestamp.ZERO, writer);
    return writer.toByteArray();
  }
}
