package io.syncline.storage.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;

/**
 * A row that a held batch updates and that the table lacks. The layout is the components in order:
 * two varints, and the key with its length.
 *
 * @param deleteClock the clock of the row's tombstone, or 0
 */
public record MissingRow(int tableId, long deleteClock, RowKey key) {
  /** The {@code deleteClock} of a row that the running merge deletes. No tombstone has it. */
  public static final long PENDING_DELETE_CLOCK = 1;

  byte[] encodeRow() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(tableId);
    writer.writeVarint(deleteClock);
    writer.writeSizedBytes(key.getBytes());
    return writer.toByteArray();
  }

  static MissingRow decodeRow(byte[] record) {
    ByteReader reader = new ByteReader(record);
    return new MissingRow(
        reader.readInt("tableId"), reader.readVarint(), RowKey.fromBytes(reader.readSizedBytes()));
  }
}
