package io.syncline.storage.changes;

import io.syncline.core.codec.MalformedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One record of a stream of changed rows. Layout: the payload's length and CRC-32C in four
 * big-endian bytes each, a byte that is 1 for rows, and the payload.
 *
 * @param hasRows whether the payload is a batch of site id 0 with whole row states, or else the
 *     next zstd-compressed piece of a database with the snapshot's internal tables
 */
@SuppressWarnings("ArrayRecordComponent") // Records are never compared.
record ChangeRecord(boolean hasRows, byte[] payload) {
  static final int HEADER_BYTES = 2 * Integer.BYTES + 1;

  /** Reads the record at {@code position}; empty if it does not end by {@code limit}. */
  static Optional<ChangeRecord> readRecord(FileChannel channel, long position, long limit)
      throws IOException {
    if (limit - position < HEADER_BYTES) {
      return Optional.empty();
    }
    InputStream input = Channels.newInputStream(channel.position(position));
    ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
    int length = header.getInt();
    int checksum = header.getInt();
    if (limit - position - HEADER_BYTES < Integer.toUnsignedLong(length)) {
      return Optional.empty();
    }
    ChangeRecord record = new ChangeRecord(header.get() == 1, input.readNBytes(length));
    if (record.computeChecksum() != checksum) {
      throw new MalformedDataException("the changed rows are corrupt at position=" + position);
    }
    return Optional.of(record);
  }

  byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + payload.length)
        .putInt(payload.length)
        .putInt(computeChecksum())
        .put((byte) (hasRows ? 1 : 0))
        .put(payload)
        .array();
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
