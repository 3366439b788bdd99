package io.syncline.pages.file;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * SQLite's little-endian WAL checksum, with its first word in the low half of a long. It is linear,
 * so threads can checksum frames from a seed of zero and chain them when their order is known.
 */
final class WalChecksum {
  /**
   * The quick compiler copies a page in a fraction of the time that a VarHandle takes to read it.
   */
  private static final ThreadLocal<long[]> PAGE_WORDS =
      ThreadLocal.withInitial(() -> new long[(1 << 16) / Long.BYTES]);

  /** The columns of the matrix by which one page multiplies the seed. */
  private final long firstColumn;

  private final long secondColumn;

  WalChecksum(int pageSize) {
    byte[] zeros = new byte[pageSize];
    firstColumn = addBytes(packWords(1, 0), zeros, 0, pageSize);
    secondColumn = addBytes(packWords(0, 1), zeros, 0, pageSize);
  }

  /** Continues {@code seed} over {@code length} bytes: a multiple of 8, and at most one page. */
  static long addBytes(long seed, byte[] bytes, int offset, int length) {
    int first = (int) seed;
    int second = (int) (seed >>> 32);
    long[] words = PAGE_WORDS.get();
    int wordCount = length / Long.BYTES;
    ByteBuffer.wrap(bytes, offset, length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(words, 0, wordCount);
    for (int index = 0; index < wordCount; index++) {
      long word = words[index];
      first = first + (int) word + second;
      second = second + (int) (word >>> 32) + first;
    }
    return packWords(first, second);
  }

  /**
   * Continues {@code seed} over a frame whose page has {@code pageChecksum} from a seed of zero.
   */
  long addFrame(long seed, int pageNumber, int commitPageCount, long pageChecksum) {
    int first = (int) seed + Integer.reverseBytes(pageNumber) + (int) (seed >>> 32);
    int second = (int) (seed >>> 32) + Integer.reverseBytes(commitPageCount) + first;
    return packWords(
        first * (int) firstColumn + second * (int) secondColumn + (int) pageChecksum,
        first * (int) (firstColumn >>> 32)
            + second * (int) (secondColumn >>> 32)
            + (int) (pageChecksum >>> 32));
  }

  /**
   * Returns the little-endian value that, in place of 8 final zero bytes, turns {@code
   * actualChecksum} into {@code expectedChecksum}.
   */
  static long computeSuffix(long actualChecksum, long expectedChecksum) {
    int firstDifference = (int) expectedChecksum - (int) actualChecksum;
    int secondDifference = (int) (expectedChecksum >>> 32) - (int) (actualChecksum >>> 32);
    return packWords(firstDifference, secondDifference - firstDifference);
  }

  /** Converts to or from the big-endian long in the WAL's headers. */
  static long swapWords(long checksum) {
    return Long.rotateLeft(checksum, 32);
  }

  private static long packWords(int first, int second) {
    return Integer.toUnsignedLong(first) | ((long) second << 32);
  }
}
