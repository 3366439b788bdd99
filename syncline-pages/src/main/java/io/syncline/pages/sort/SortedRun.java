package io.syncline.pages.sort;

import io.syncline.pages.file.BigEndian;
import io.syncline.pages.sort.SortSpace.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Records in key order, in blocks. One thread appends them, and any may read them after {@link
 * #finishRun}.
 *
 * <p>A record is the key's size, the value's size, the key and the value. A size is one byte below
 * 128, and otherwise four big-endian bytes with the highest bit set.
 */
final class SortedRun {
  static final int MAX_HEADER_SIZE = 2 * Integer.BYTES;

  /** Only this much of each block's first key stays on the heap. */
  private static final int MAX_KEY_PREFIX_SIZE = 96;

  final List<Block> blocks = new ArrayList<>();
  int maxBlockSize;
  private final SortSpace space;
  private byte[] pendingBytes = new byte[0];
  private int pendingSize;

  SortedRun(SortSpace space) {
    this.space = space;
  }

  /** Returns the offset after the size. */
  static int writeSize(byte[] bytes, int offset, int size) {
    if (size <= Byte.MAX_VALUE) {
      bytes[offset] = (byte) size;
      return offset + 1;
    }
    BigEndian.writeInt(bytes, offset, size | Integer.MIN_VALUE);
    return offset + Integer.BYTES;
  }

  static int readSize(byte[] bytes, int offset) {
    return bytes[offset] >= 0
        ? bytes[offset]
        : BigEndian.readInt(bytes, offset) & Integer.MAX_VALUE;
  }

  static int skipSize(byte[] bytes, int offset) {
    return offset + (bytes[offset] >= 0 ? 1 : Integer.BYTES);
  }

  static int getKeyOffset(byte[] bytes, int recordOffset) {
    return skipSize(bytes, skipSize(bytes, recordOffset));
  }

  /** Appends the encoded record from {@code start} to {@code end}. */
  void appendRecord(byte[] source, int start, int end) {
    if (end - start > pendingBytes.length - pendingSize) {
      pendingBytes = Arrays.copyOf(pendingBytes, 2 * pendingSize + end - start);
    }
    System.arraycopy(source, start, pendingBytes, pendingSize, end - start);
    pendingSize += end - start;
    if (pendingSize >= space.blockSize) {
      appendBlock(pendingBytes, pendingSize);
      pendingSize = 0;
    }
  }

  /** Appends the encoded records at the start of {@code source}, if no record is pending. */
  void appendBlock(byte[] source, int size) {
    int keyOffset = getKeyOffset(source, 0);
    int prefixEnd = keyOffset + Math.min(MAX_KEY_PREFIX_SIZE, readSize(source, 0));
    blocks.add(space.storeBlock(Arrays.copyOfRange(source, keyOffset, prefixEnd), source, 0, size));
    maxBlockSize = Math.max(maxBlockSize, size);
  }

  void finishRun() {
    if (pendingSize > 0) {
      appendBlock(pendingBytes, pendingSize);
    }
    pendingBytes = new byte[0];
    pendingSize = 0;
  }

  /** Returns the index of a block before which all keys are less than {@code key}. */
  int findBlock(byte[] key) {
    int prefixSize = Math.min(MAX_KEY_PREFIX_SIZE, key.length);
    int low = 0;
    for (int high = blocks.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      byte[] prefix = blocks.get(middle).keyPrefix();
      if (Arrays.compareUnsigned(prefix, 0, prefix.length, key, 0, prefixSize) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return Math.max(0, low - 1);
  }

  void releaseBlocks() {
    blocks.forEach(space::releaseBlock);
  }
}
