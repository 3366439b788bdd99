package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteWriter;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** A fast 64-bit hash that detects accidental changes. It does not resist an attacker. */
final class ContentHash {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final CRC32C high = new CRC32C();
  private final CRC32 low = new CRC32();
  private long byteCount;

  static long computeHash(byte[] content, long seed) {
    ContentHash hash = new ContentHash();
    hash.addBytes(content, content.length);
    return hash.finishHash(seed);
  }

  /** Appends the bytes of {@code writer} to the content, and clears it. */
  void drainWriter(ByteWriter writer) {
    addBytes(writer.openRange(0, writer.getSize()).getBuffer(), writer.getSize());
    writer.clear();
  }

  private void addBytes(byte[] bytes, int length) {
    high.update(bytes, 0, length);
    low.update(bytes, 0, length);
    byteCount += length;
  }

  long getByteCount() {
    return byteCount;
  }

  /** The two checksums are linear, so they are mixed before hashes are added up. */
  long finishHash(long seed) {
    long hash =
        ((high.getValue() << Integer.SIZE | low.getValue()) ^ (seed * MULTIPLIER)) * MULTIPLIER;
    hash = (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
    return hash ^ (hash >>> Integer.SIZE);
  }
}
