package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;

/** The stored encoding of one row clock, for sending it to another site. */
public final class RowClockRecords {
  private RowClockRecords() {}

  /** Encodes {@code clock} with the values that it has, and without its key. */
  public static byte[] encodeClock(Table table, RowState clock) {
    ByteWriter writer = new ByteWriter();
    RowClockCodec.writeRecord(table, clock, true, writer);
    return writer.toByteArray();
  }

  public static RowState decodeClock(Table table, RowKey key, byte[] encoded) {
    return RowClockCodec.readRecord(table, key, new ByteReader(encoded));
  }
}
