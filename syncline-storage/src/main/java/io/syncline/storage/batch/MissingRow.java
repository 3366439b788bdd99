package io.syncline.storage.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.SeenInsert;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import java.util.Optional;

/**
 * A row that a held batch updates and that the table lacks. Layout, in varints: {@code tableId},
 * the clock of {@code seenInsert}, the key with its length, and the site id and kind of {@code
 * seenInsert}. Its {@code deleteTime} follows if it is known. Format version 3 ends after the key.
 */
@SuppressWarnings("EnumOrdinal") // SeenInsert.Kind documents that its ordinals are stored.
public record MissingRow(int tableId, RowKey key, SeenInsert seenInsert) {
  byte[] encodeRow() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(tableId);
    writer.writeVarint(seenInsert.time().clock());
    writer.writeSizedBytes(key.getBytes());
    writer.writeVarint(seenInsert.time().siteId());
    writer.writeVarint(seenInsert.kind().ordinal());
    if (!seenInsert.deleteTime().equals(ReplacedTime.UNKNOWN)) {
      TimestampCodec.writeTimestamp(seenInsert.deleteTime(), seenInsert.time(), writer);
    }
    return writer.toByteArray();
  }

  /** Returns empty for a record of format version 3. */
  static Optional<MissingRow> decodeRow(byte[] record) {
    ByteReader reader = new ByteReader(record);
    int tableId = reader.readInt("tableId");
    long clock = reader.readVarint();
    RowKey key = RowKey.fromBytes(reader.readSizedBytes());
    if (!reader.hasRemaining()) {
      return Optional.empty();
    }
    Timestamp time = new Timestamp(clock, reader.readInt("siteId"));
    SeenInsert.Kind[] kinds = SeenInsert.Kind.values();
    SeenInsert.Kind kind = kinds[reader.readBoundedInt("kind", kinds.length - 1)];
    Timestamp deleteTime =
        reader.hasRemaining() ? TimestampCodec.readTimestamp(time, reader) : ReplacedTime.UNKNOWN;
    return Optional.of(new MissingRow(tableId, key, new SeenInsert(kind, time, deleteTime)));
  }
}
