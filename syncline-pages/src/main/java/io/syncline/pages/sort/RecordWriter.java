package io.syncline.pages.sort;

import io.syncline.pages.file.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds records to a {@link RecordSorter}, which has them once the writer is closed. As long as the
 * keys ascend, it holds one block and sorts nothing. Not thread-safe.
 */
public final class RecordWriter implements AutoCloseable {
  // A sorted word has five key bytes, the count of the key's remaining bytes up to six, and the
  // record's index.
  private static final int DIGIT_SIZE = 5;
  private static final int INDEX_BIT_COUNT = 20;
  private static final int INDEX_MASK = (1 << INDEX_BIT_COUNT) - 1;
  private static final int COUNT_BIT_COUNT = 3;
  private static final int COUNT_MASK = (1 << COUNT_BIT_COUNT) - 1;
  private static final int MIN_RADIX_SORT_COUNT = 64;
  private static final long RECORD_OVERHEAD = Integer.BYTES + 2L * Long.BYTES;

  private final RecordSorter sorter;
  private final SortSpace space;
  private final int bufferSize;
  private final List<SortedRun> runs = new ArrayList<>();
  private byte[] bytes = new byte[256];

  /** Each record ends at the offset of the next. */
  private int[] offsets = new int[16];

  private int count;
  private boolean isAscending = true;
  private long[] words = new long[0];
  private long[] spareWords = new long[0];
  private int[] bucketOffsets = new int[0];

  RecordWriter(RecordSorter sorter, SortSpace space, int bufferSize) {
    this.sorter = sorter;
    this.space = space;
    this.bufferSize = bufferSize;
    runs.add(new SortedRun(space));
  }

  /** Adds a copy of the key and the value. */
  public void addRecord(
      byte[] key, int keyOffset, int keySize, byte[] value, int valueOffset, int valueSize) {
    if (count > 0 && isAscending) {
      int lastOffset = SortedRun.getKeyOffset(bytes, offsets[count - 1]);
      int lastEnd = lastOffset + SortedRun.readSize(bytes, offsets[count - 1]);
      isAscending =
          Arrays.compareUnsigned(bytes, lastOffset, lastEnd, key, keyOffset, keyOffset + keySize)
              <= 0;
    }
    int size = Math.addExact(SortedRun.MAX_HEADER_SIZE + keySize, valueSize);
    if (isAscending
        ? offsets[count] >= space.blockSize
        : count == INDEX_MASK
            || (long) offsets[count] + size + count * RECORD_OVERHEAD > bufferSize) {
      storeRecords();
    }
    int offset = offsets[count];
    if (size > bytes.length - offset) {
      bytes = Arrays.copyOf(bytes, Math.max(offset + size, Math.min(bufferSize, 2 * bytes.length)));
    }
    if (++count == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * count);
    }
    offset = SortedRun.writeSize(bytes, SortedRun.writeSize(bytes, offset, keySize), valueSize);
    System.arraycopy(key, keyOffset, bytes, offset, keySize);
    System.arraycopy(value, valueOffset, bytes, offset + keySize, valueSize);
    offsets[count] = offset + keySize + valueSize;
  }

  private void storeRecords() {
    if (count > 0 && isAscending) {
      runs.get(0).appendBlock(bytes, offsets[count]);
    } else if (count > 0) {
      sortWords();
      SortedRun run = new SortedRun(space);
      for (int position = 0; position < count; position++) {
        int index = (int) words[position] & INDEX_MASK;
        run.appendRecord(bytes, offsets[index], offsets[index + 1]);
      }
      run.finishRun();
      runs.add(run);
    }
    count = 0;
  }

  /** Sorts by one digit at a time. The indexes in the words keep equal keys in order. */
  private void sortWords() {
    if (words.length < count) {
      words = new long[count];
      spareWords = new long[count];
      bucketOffsets = new int[1 << Byte.SIZE];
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
      long differingBits = loadDigits(start, end, prefixSize);
      if (end - start < MIN_RADIX_SORT_COUNT) {
        sortByInsertion(start, end);
      } else {
        for (int shift = INDEX_BIT_COUNT + COUNT_BIT_COUNT - Byte.SIZE;
            shift < Long.SIZE - 1;
            shift += Byte.SIZE) {
          if ((byte) (differingBits >> shift) != 0) {
            sortByByte(start, end, shift);
          }
        }
      }
      addTiedRanges(start, end, prefixSize + DIGIT_SIZE, ranges);
    }
  }

  /** Returns the bits in which the digits of any two words differ. */
  private long loadDigits(int start, int end, int prefixSize) {
    byte[] source = bytes;
    long differingBits = 0;
    for (int position = start; position < end; position++) {
      int index = (int) words[position] & INDEX_MASK;
      int digitOffset = SortedRun.getKeyOffset(source, offsets[index]) + prefixSize;
      int remainingSize = SortedRun.readSize(source, offsets[index]) - prefixSize;
      long digit = 0;
      for (int offset = 0; offset < DIGIT_SIZE; offset++) {
        digit =
            (digit << Byte.SIZE)
                | (offset < remainingSize ? source[digitOffset + offset] & 0xFF : 0);
      }
      digit = (digit << COUNT_BIT_COUNT) | Math.min(remainingSize, DIGIT_SIZE + 1);
      words[position] = (digit << INDEX_BIT_COUNT) | index;
      differingBits |= words[position] ^ words[start];
    }
    return differingBits & ~INDEX_MASK;
  }

  private void sortByInsertion(int start, int end) {
    long[] sorted = words;
    for (int next = start + 1; next < end; next++) {
      long word = sorted[next];
      int position = next;
      for (; position > start && sorted[position - 1] > word; position--) {
        sorted[position] = sorted[position - 1];
      }
      sorted[position] = word;
    }
  }

  private void sortByByte(int start, int end, int shift) {
    int[] buckets = bucketOffsets;
    Arrays.fill(buckets, 0);
    for (int position = start; position < end; position++) {
      buckets[(int) (words[position] >> shift) & 0xFF]++;
    }
    for (int bucket = 1; bucket < buckets.length; bucket++) {
      buckets[bucket] += buckets[bucket - 1];
    }
    for (int position = end - 1; position >= start; position--) {
      long word = words[position];
      spareWords[--buckets[(int) (word >> shift) & 0xFF]] = word;
    }
    System.arraycopy(spareWords, 0, words, start, end - start);
  }

  private void addTiedRanges(int start, int end, int prefixSize, IntList ranges) {
    int tieStart = start;
    for (int position = start + 1; position <= end; position++) {
      if (position == end || (words[position] ^ words[tieStart]) > INDEX_MASK) {
        if (position - tieStart > 1
            && ((words[tieStart] >> INDEX_BIT_COUNT) & COUNT_MASK) > DIGIT_SIZE) {
          ranges.addValue(tieStart);
          ranges.addValue(position);
          ranges.addValue(prefixSize);
        }
        tieStart = position;
      }
    }
  }

  /** Passes the records to the sorter. No record may be added afterwards. Idempotent. */
  @Override
  public void close() {
    storeRecords();
    runs.removeIf(run -> run.blocks.isEmpty());
    sorter.addRuns(runs);
    runs.clear();
    bytes = new byte[0];
    offsets = new int[0];
    words = new long[0];
    spareWords = words;
  }
}
