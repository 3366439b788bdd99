package io.syncline.storage.row;

import static io.syncline.storage.row.RowClockCodec.GROUP_FLAG_BITS;
import static io.syncline.storage.row.RowClockCodec.HAS_COUNT;
import static io.syncline.storage.row.RowClockCodec.HAS_VALUES;
import static io.syncline.storage.row.RowClockCodec.PREVIOUS_TIMES;
import static io.syncline.storage.row.RowClockCodec.TIME_SOURCE_MASK;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.value.Value;
import java.util.BitSet;

/**
 * Adds the values of some columns to records of {@link RowClockCodec}, without creating their
 * cells. Not thread-safe.
 */
final class ClockValueSplicer {
  private final BitSet columnIds;
  private ByteReader reader = new ByteReader(new byte[0]);
  private int nextColumnId;

  // The present group.
  private int groupStart;
  private int header;
  private int firstColumnId;
  private int timesStart;

  /** The start of the bytes that {@link #writeRecord} has not copied. */
  private int copyStart;

  ClockValueSplicer(BitSet columnIds) {
    this.columnIds = columnIds;
  }

  /**
   * Starts {@code record}, which has version 2. Returns whether one of the columns has a cell
   * without a value.
   */
  boolean lacksValue(ByteReader record) {
    reader = record;
    copyStart = getPosition();
    nextColumnId = 1;
    RowClockCodec.skipRowTimes(record);
    return findIncompleteGroup();
  }

  /** Writes the record for which {@link #lacksValue} has returned true, with the lacking values. */
  void writeRecord(Value[] valuesByColumnId, ByteWriter writer) {
    byte[] bytes = reader.getBuffer();
    do {
      writer.writeBytes(bytes, copyStart, groupStart - copyStart);
      copyStart = getPosition();
      int partHeader = header & ~HAS_COUNT;
      for (int start = firstColumnId, end; start < nextColumnId; start = end) {
        boolean hasValues = columnIds.get(start);
        end = hasValues ? columnIds.nextClearBit(start) : columnIds.nextSetBit(start);
        end = end < 0 ? nextColumnId : Math.min(end, nextColumnId);
        writer.writeVarint(
            partHeader | (hasValues ? HAS_VALUES : 0) | (end - start > 1 ? HAS_COUNT : 0));
        if (end - start > 1) {
          writer.writeVarint(end - start);
        }
        if (start == firstColumnId) {
          writer.writeBytes(bytes, timesStart, copyStart - timesStart);
        }
        for (int columnId = start; hasValues && columnId < end; columnId++) {
          ValueCodec.writeValue(valuesByColumnId[columnId], writer);
        }
        partHeader = Math.min(PREVIOUS_TIMES, header & TIME_SOURCE_MASK);
      }
    } while (findIncompleteGroup());
    writer.writeBytes(bytes, copyStart, getPosition() + reader.getRemaining() - copyStart);
  }

  /** Moves to the end of the next group that has one of the columns and no values. */
  private boolean findIncompleteGroup() {
    while (reader.hasRemaining() && nextColumnId < columnIds.length()) {
      groupStart = getPosition();
      header = reader.readInt("groupHeader");
      firstColumnId = nextColumnId + (header >> GROUP_FLAG_BITS);
      nextColumnId = firstColumnId + RowClockCodec.readCellCount(header, reader);
      timesStart = getPosition();
      RowClockCodec.skipGroupTimes(header, reader);
      if ((header & HAS_VALUES) != 0) {
        for (int columnId = firstColumnId; columnId < nextColumnId; columnId++) {
          ValueCodec.readValue(reader);
        }
      } else if (firstColumnId < columnIds.length()
          && columnIds.nextSetBit(firstColumnId) < nextColumnId) {
        return true;
      }
    }
    return false;
  }

  private int getPosition() {
    return reader.skipBytes(0);
  }
}
