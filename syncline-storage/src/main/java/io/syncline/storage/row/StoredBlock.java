package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An intact {@link ClockBlock}. A record above {@link #MAX_HEAP_BYTES} is the only one in its
 * block, and is never on the heap as a whole.
 *
 * @param bytes the block; with a {@code largeRecord}, only the key of that record
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record StoredBlock(byte[] bytes, @Nullable ByteSource largeRecord) {
  static final int MAX_HEAP_BYTES = 8 << 20;
  static final StoredBlock EMPTY = new StoredBlock(ClockBlock.EMPTY, null);

  /** Exceeds the size of two varints. */
  private static final int LENGTHS_BYTES = 16;

  /** Returns null if the checksum is wrong. */
  static @Nullable StoredBlock decodeBlock(byte[] encoded) {
    return ClockBlock.isIntact(encoded) ? new StoredBlock(encoded, null) : null;
  }

  /** Like {@link #decodeBlock}, for more than {@link #MAX_HEAP_BYTES}. */
  static @Nullable StoredBlock decodeLargeBlock(ByteSource encoded) {
    ByteSource entries =
        ByteSource.of(encoded.getSize() - ClockBlock.CHECKSUM_BYTES, encoded::read);
    if (!Arrays.equals(computeChecksum(entries), encoded.skip(entries.getSize()).readAll())) {
      return null;
    }
    ByteReader keyLengths = new ByteReader(entries.read(0, LENGTHS_BYTES));
    keyLengths.readBoundedInt("sharedLength", 0);
    int keyLength = keyLengths.readInt("keyLength");
    ByteReader header =
        new ByteReader(
            entries.read(0, (int) Math.min(entries.getSize(), keyLength + 2L * LENGTHS_BYTES)));
    header.readVarint();
    byte[] key = header.readSizedBytes();
    int recordLength = header.readInt("recordLength");
    ByteSource rest = entries.skip(header.skipBytes(0));
    return recordLength > MAX_HEAP_BYTES && recordLength == rest.getSize()
        ? new StoredBlock(key, rest)
        : new StoredBlock(encoded.readAll(), null);
  }

  ByteSource encodeBlock() {
    if (largeRecord == null) {
      return ByteSource.of(bytes);
    }
    ByteWriter header = new ByteWriter();
    header.writeVarint(0);
    header.writeSizedBytes(bytes);
    header.writeVarint(largeRecord.getSize());
    ByteSource entry = ByteSource.concatenate(header.toByteArray(), largeRecord);
    return ByteSource.concatenate(List.of(entry, ByteSource.of(computeChecksum(entry))));
  }

  /** Returns the approximate stored size. */
  long getByteCount() {
    return bytes.length + (largeRecord == null ? 0 : largeRecord.getSize());
  }

  private static byte[] computeChecksum(ByteSource entries) {
    CRC32C checksum = new CRC32C();
    for (long start = 0; start < entries.getSize(); start += MAX_HEAP_BYTES) {
      checksum.update(
          entries.read(start, (int) Math.min(MAX_HEAP_BYTES, entries.getSize() - start)));
    }
    return ByteBuffer.allocate(ClockBlock.CHECKSUM_BYTES).putInt((int) checksum.getValue()).array();
  }
}
