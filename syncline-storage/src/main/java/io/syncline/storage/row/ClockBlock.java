package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;
import org.jspecify.annotations.Nullable;

/**
 * Reads a block of row clocks. Per entry, in key order: the length of the prefix shared with the
 * previous key, the suffix's length, the suffix, the record's length and the record.
 */
final class ClockBlock {
  private final ByteReader reader;
  private @Nullable RowKey key = RowKey.MINIMUM;
  private ByteReader record;

  /** Positions the reader on the first entry. */
  ClockBlock(byte[] bytes) {
    reader = new ByteReader(bytes);
    record = reader;
    advance();
  }

  static void writeEntry(RowKey previousKey, RowKey key, byte[] record, ByteWriter writer) {
    int sharedLength = key.countSharedBytes(previousKey);
    int suffixLength = key.getBytes().length - sharedLength;
    writer.writeVarint(sharedLength);
    writer.writeVarint(suffixLength);
    writer.writeBytes(key.getBytes(), sharedLength, suffixLength);
    writer.writeSizedBytes(record);
  }

  /** Returns the current entry's key, or null after the last entry. */
  @Nullable RowKey getKey() {
    return key;
  }

  /** Returns the current entry's record, which can be read once. */
  ByteReader getRecord() {
    return record;
  }

  void advance() {
    if (key == null || !reader.hasRemaining()) {
      key = null;
      return;
    }
    key = key.readSuccessor(reader.readInt("sharedLength"), reader.readInt("suffixLength"), reader);
    record = reader.readSlice(reader.readInt("recordLength"));
  }
}
