package io.syncline.pages.btree;

import io.syncline.pages.file.IntList;
import java.util.Arrays;
import java.util.Objects;

/**
 * Index entries in a few arrays, which the garbage collector does not trace, sorted by a few bytes
 * of their {@link SortKeys} at a time. Not thread-safe.
 */
public final class SortBuffer {
  /** A sorted word has five key bytes above the entry's index. */
  private static final int DIGIT_SIZE = 5;

  private static final int INDEX_BIT_COUNT = 23;
  private static final int INDEX_MASK = (1 << INDEX_BIT_COUNT) - 1;
  private static final int MIN_RADIX_SORT_COUNT = 256;
  private static final int ENTRY_OVERHEAD = 2 * Integer.BYTES + 2 * Long.BYTES;

  byte[] records = new byte[1024];
  private final SortKeys keys;
  private final int[] bucketOffsets = new int[1 << Byte.SIZE];

  /** Each entry ends at the offset of the next. */
  private int[] recordOffsets = new int[64];

  private int[] keyOffsets = new int[64];
  private long[] words = new long[0];
  private long[] spareWords = new long[0];
  private int count;

  SortBuffer(KeyOrder order) {
    keys = new SortKeys(order);
  }

  public void addEntry(byte[] record, int size) {
    int offset = recordOffsets[count];
    if (size > records.length - offset) {
      records = Arrays.copyOf(records, 2 * offset + size);
    }
    if (++count == keyOffsets.length) {
      recordOffsets = Arrays.copyOf(recordOffsets, 2 * Objects.checkIndex(count, INDEX_MASK));
      keyOffsets = Arrays.copyOf(keyOffsets, 2 * count);
    }
    System.arraycopy(record, 0, records, offset, size);
    keys.appendKey(record, 0, size);
    recordOffsets[count] = offset + size;
    keyOffsets[count] = keys.size;
  }

  /** Returns the bytes of heap that the entries use. */
  public long getHeapSize() {
    return (long) count * ENTRY_OVERHEAD + recordOffsets[count] + keys.size;
  }

  int getCount() {
    return count;
  }

  /** Returns the offset in {@link #records} of the entry at a sorted position. */
  int getOffset(int position) {
    return recordOffsets[(int) words[position] & INDEX_MASK];
  }

  int getSize(int position) {
    int index = (int) words[position] & INDEX_MASK;
    return recordOffsets[index + 1] - recordOffsets[index];
  }

  void clearEntries() {
    count = 0;
    keys.size = 0;
  }

  void sortEntries() {
    if (words.length < count) {
      words = new long[keyOffsets.length];
      spareWords = new long[keyOffsets.length];
    }
    for (int index = 0; index < count; index++) {
      words[index] = index;
    }
    // Each range is its start, its end and the size of the prefix that its keys share.
    IntList ranges = new IntList();
    ranges.addValues(new int[] {0, count, 0});
    while (ranges.getSize() > 0) {
      int prefixSize = ranges.removeLastValue();
      int end = ranges.removeLastValue();
      int start = ranges.removeLastValue();
      if (!isSorted(start, end, prefixSize)) {
        sortWords(start, end, loadDigits(start, end, prefixSize));
        addTiedRanges(start, end, prefixSize + DIGIT_SIZE, ranges);
      }
    }
  }

  /** The sort is stable, so entries that differ only in their ascending rowids end here. */
  private boolean isSorted(int start, int end, int prefixSize) {
    byte[] keyBytes = keys.bytes;
    for (int position = start + 1; position < end; position++) {
      int left = (int) words[position - 1] & INDEX_MASK;
      int right = (int) words[position] & INDEX_MASK;
      int leftOffset = keyOffsets[left] + prefixSize;
      int rightOffset = keyOffsets[right] + prefixSize;
      int lastOffset = keyOffsets[left + 1] - 1;
      while (leftOffset < lastOffset && keyBytes[leftOffset] == keyBytes[rightOffset]) {
        leftOffset++;
        rightOffset++;
      }
      if ((keyBytes[leftOffset] & 0xFF) > (keyBytes[rightOffset] & 0xFF)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the bits in which any two of the words differ. */
  private long loadDigits(int start, int end, int prefixSize) {
    byte[] keyBytes = keys.bytes;
    long differingBits = 0;
    for (int position = start; position < end; position++) {
      int index = (int) words[position] & INDEX_MASK;
      int digitStart = keyOffsets[index] + prefixSize;
      int keyEnd = keyOffsets[index + 1];
      long digit = 0;
      for (int offset = digitStart; offset < digitStart + DIGIT_SIZE; offset++) {
        digit = (digit << Byte.SIZE) | (offset < keyEnd ? keyBytes[offset] & 0xFF : 0);
      }
      words[position] = (digit << INDEX_BIT_COUNT) | index;
      differingBits |= words[position] ^ words[start];
    }
    return differingBits;
  }

  private void sortWords(int start, int end, long differingBits) {
    if (end - start < MIN_RADIX_SORT_COUNT) {
      Arrays.sort(words, start, end);
      return;
    }
    for (int shift = INDEX_BIT_COUNT; shift < Long.SIZE; shift += Byte.SIZE) {
      if ((byte) (differingBits >> shift) != 0) {
        sortByByte(start, end, shift);
      }
    }
  }

  private void sortByByte(int start, int end, int shift) {
    Arrays.fill(bucketOffsets, 0);
    for (int position = start; position < end; position++) {
      bucketOffsets[(int) (words[position] >> shift) & 0xFF]++;
    }
    for (int bucket = 1; bucket < bucketOffsets.length; bucket++) {
      bucketOffsets[bucket] += bucketOffsets[bucket - 1];
    }
    for (int position = end - 1; position >= start; position--) {
      long word = words[position];
      spareWords[--bucketOffsets[(int) (word >> shift) & 0xFF]] = word;
    }
    System.arraycopy(spareWords, 0, words, start, end - start);
  }

  private void addTiedRanges(int start, int end, int prefixSize, IntList ranges) {
    int tieStart = start;
    for (int position = start + 1; position <= end; position++) {
      if (position == end || (words[position] ^ words[tieStart]) > INDEX_MASK) {
        int index = (int) words[tieStart] & INDEX_MASK;
        if (position - tieStart > 1 && keyOffsets[index] + prefixSize < keyOffsets[index + 1]) {
          ranges.addValue(tieStart);
          ranges.addValue(position);
          ranges.addValue(prefixSize);
        }
        tieStart = position;
      }
    }
  }
}
