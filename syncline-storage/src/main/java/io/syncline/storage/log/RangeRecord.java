package io.syncline.storage.log;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The stored form of a range, big-endian: CRC-32C u32 of all later bytes, stream id u64, start
 * offset u64, previous hash (16 bytes), end hash (16 bytes), the signature preceded by its varint
 * length, and the entries. If the stream id has its top bit set, they are {@link PackedEntries}. If
 * the start offset has, a varint partition id follows that offset.
 */
final class RangeRecord {
  private static final int CHECKSUM_BYTES = Integer.BYTES;
  private static final long PACKED_FLAG = Long.MIN_VALUE;
  private static final long PARTITION_FLAG = Long.MIN_VALUE;

  private RangeRecord() {}

  static byte[] encodeRange(Range range) {
    List<Entry> entries = PackedEntries.joinParts(List.of(range.entries()));
    ByteWriter writer = new ByteWriter();
    writer.writeFixed(0, CHECKSUM_BYTES);
    writer.writeFixed(
        range.streamId() | (entries instanceof PackedEntries ? PACKED_FLAG : 0), Long.BYTES);
    writer.writeFixed(
        range.startOffset() | (range.partitionId() != 0 ? PARTITION_FLAG : 0), Long.BYTES);
    if (range.partitionId() != 0) {
      writer.writeVarint(range.partitionId());
    }
    writer.writeBytes(range.previousHash().toBytes());
    writer.writeBytes(range.endHash().toBytes());
    writer.writeSizedBytes(range.signature().toByteArray());
    byte[] encoded;
    if (entries instanceof PackedEntries packed) {
      packed.writeEntries(writer);
      encoded = writer.toByteArray();
    } else {
      encoded = Entry.encodeEntries(writer.toByteArray(), entries);
    }
    ByteBuffer.wrap(encoded).putInt(computeChecksum(encoded));
    return encoded;
  }

  /**
   * Returns the stored range from {@code offset} on.
   *
   * @throws CorruptRangeException if the record is damaged or lacks that offset of that stream
   */
  static Range decodeRange(byte[] encoded, long streamId, long offset) {
    if (encoded.length < CHECKSUM_BYTES
        || ByteBuffer.wrap(encoded).getInt() != computeChecksum(encoded)) {
      throw new CorruptRangeException(streamId, offset);
    }
    ByteReader reader = new ByteReader(encoded);
    reader.readFixed(CHECKSUM_BYTES);
    long storedStreamId = reader.readFixed(Long.BYTES);
    long storedOffset = reader.readFixed(Long.BYTES);
    long startOffset = storedOffset & ~PARTITION_FLAG;
    int partitionId = storedOffset == startOffset ? 0 : reader.readInt("partitionId");
    Hash previousHash = Hash.read(reader);
    Hash endHash = Hash.read(reader);
    ByteString signature = ByteString.copyFrom(reader.readSizedBytes());
    List<Entry> entries =
        (storedStreamId & PACKED_FLAG) != 0
            ? PackedEntries.readEntries(reader)
            : Entry.readEntries(reader);
    Range range =
        new Range(partitionId, streamId, startOffset, previousHash, entries, endHash, signature);
    if ((storedStreamId & ~PACKED_FLAG) != streamId
        || offset < startOffset
        || offset >= range.getEndOffset()) {
      throw new CorruptRangeException(streamId, offset);
    }
    return range.skipTo(offset);
  }

  private static int computeChecksum(byte[] encoded) {
    CRC32C checksum = new CRC32C();
    checksum.update(encoded, CHECKSUM_BYTES, encoded.length - CHECKSUM_BYTES);
    return (int) checksum.getValue();
  }
}
