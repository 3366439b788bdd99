package io.syncline.core.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The row that the author of a DELETE saw, as one {@link ReplacedTime} per column.
 *
 * <p>Layout: the varint {@code isMove << 12 | columnCount << 1 | isReplacement}, the {@code
 * targetPartitionId} of a move, {@code rowTime}, then each column's id and time. Times use {@link
 * TimestampCodec}, relative to the DELETE.
 *
 * @param rowTime the time of the row's INSERT, and of each column that {@code columnTimes} omits
 * @param isReplacement whether the author inserted other rows into the table along with the DELETE
 * @param targetPartitionId the partition to which the author moved the row; 0 without a move, and
 *     below feature level 5
 */
public record DeletedRow(
    Timestamp rowTime, List<ColumnTime> columnTimes, boolean isReplacement, int targetPartitionId) {
  private static final int IS_MOVE = 1 << 12;

  public static final DeletedRow UNKNOWN = new DeletedRow(ReplacedTime.UNKNOWN, List.of(), false);

  /** The {@code replacedTime} of one column. */
  public record ColumnTime(int columnId, Timestamp time) {}

  /** Describes a DELETE that is no move. */
  public DeletedRow(Timestamp rowTime, List<ColumnTime> columnTimes, boolean isReplacement) {
    this(rowTime, columnTimes, isReplacement, 0);
  }

  public DeletedRow withTargetPartitionId(int partitionId) {
    return new DeletedRow(rowTime, columnTimes, isReplacement, partitionId);
  }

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
    writer.writeVarint(
        (targetPartitionId != 0 ? IS_MOVE : 0) | columnTimes.size() << 1 | (isReplacement ? 1 : 0));
    if (targetPartitionId != 0) {
      writer.writeVarint(targetPartitionId);
    }
    TimestampCodec.writeTimestamp(rowTime, deleteTime, writer);
    for (ColumnTime column : columnTimes) {
      writer.writeVarint(column.columnId);
      TimestampCodec.writeTimestamp(column.time, deleteTime, writer);
    }
  }

  public static DeletedRow readTimes(Timestamp deleteTime, ByteReader reader) {
    int header =
        reader.readBoundedInt("deletedColumnCount", IS_MOVE | RowState.MAX_CELL_COUNT << 1 | 1);
    int targetPartitionId = (header & IS_MOVE) != 0 ? reader.readInt("targetPartitionId") : 0;
    Timestamp rowTime = TimestampCodec.readTimestamp(deleteTime, reader);
    ColumnTime[] columnTimes = new ColumnTime[(header & ~IS_MOVE) >> 1];
    for (int index = 0; index < columnTimes.length; index++) {
      columnTimes[index] =
          new ColumnTime(
              reader.readInt("columnId"), TimestampCodec.readTimestamp(deleteTime, reader));
    }
    return new DeletedRow(rowTime, List.of(columnTimes), (header & 1) != 0, targetPartitionId);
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
