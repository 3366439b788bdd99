package io.syncline.storage.conflict;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.RowKey;

/** Identifies a row, and orders rows by table and key. */
record RowId(int tableId, RowKey key) implements Comparable<RowId> {
  static final RowId FIRST = new RowId(0, RowKey.MINIMUM);

  static RowId readId(ByteReader reader) {
    return new RowId(reader.readInt("tableId"), RowKey.fromBytes(reader.readSizedBytes()));
  }

  /** Returns the varint table id and the sized key. */
  byte[] encodeId() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(tableId);
    writer.writeSizedBytes(key.getBytes());
    return writer.toByteArray();
  }

  @Override
  public int compareTo(RowId other) {
    return tableId != other.tableId
        ? Integer.compare(tableId, other.tableId)
        : key.compareTo(other.key);
  }
}
