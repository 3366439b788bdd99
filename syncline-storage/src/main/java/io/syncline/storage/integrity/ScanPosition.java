package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;

/**
 * A position in the order in which a replica is compared: the tables by id, and in each first the
 * rows and then the row clocks, by key.
 *
 * @param key the last key before the position, or {@link RowKey#MINIMUM}
 */
public record ScanPosition(int tableId, boolean isInClocks, RowKey key) {
  public static final ScanPosition START = new ScanPosition(0, false, RowKey.MINIMUM);
  public static final ScanPosition END = new ScanPosition(Integer.MAX_VALUE, false, RowKey.MINIMUM);

  public static ScanPosition decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    return new ScanPosition(
        reader.readInt("tableId"),
        reader.readByte() != 0,
        RowKey.fromBytes(reader.readSizedBytes()));
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(tableId);
    writer.writeByte(isInClocks ? 1 : 0);
    writer.writeSizedBytes(key.getBytes());
    return writer.toByteArray();
  }

  /** Compares this position's table and phase with the given ones. */
  int compareScan(Table table, boolean isClockScan) {
    return tableId != table.getId()
        ? Integer.compare(tableId, table.getId())
        : Boolean.compare(isInClocks, isClockScan);
  }
}
