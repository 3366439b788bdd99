package io.syncline.storage.integrity;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** A fast 64-bit hash that detects accidental changes. It does not resist an attacker. */
final class ContentHash {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private ContentHash() {}

  /** The two checksums are linear, so they are mixed before hashes are added up. */
  static long computeHash(byte[] content, long seed) {
    CRC32C high = new CRC32C();
    high.update(content);
    CRC32 low = new CRC32();
    low.update(content);
    long hash =
        ((high.getValue() << Integer.SIZE | low.getValue()) ^ (seed * MULTIPLIER)) * MULTIPLIER;
    hash = (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
    return hash ^ (hash >>> Integer.SIZE);
  }
}
