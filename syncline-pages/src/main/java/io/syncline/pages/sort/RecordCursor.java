package io.syncline.pages.sort;

import io.syncline.pages.sort.SortSpace.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs. It starts before the first record, and a record's bytes are valid until the
 * next {@link #advance}. Not thread-safe.
 */
public final class RecordCursor {
  private final SortSpace space;
  private final byte @Nullable [] endKey;
  private final RunReader[] readers;

  /** Node i of the tournament tree holds the lesser of nodes 2i and 2i + 1; the readers follow. */
  private final int[] winners;

  private RunReader current;
  private boolean isStarted;

  private final class RunReader {
    final List<Block> blocks;
    byte[] bytes = new byte[0];
    int recordOffset;
    int keyOffset;
    int valueOffset;
    int recordEnd;
    boolean isExhausted;

    /** The key's first bytes, which decide most comparisons without a call. */
    long firstWord;

    long secondWord;

    private byte[] fileBytes = bytes;
    private int nextBlockIndex;
    private int blockSize;

    /** Whether the present block may have keys from {@link #endKey} on. */
    private boolean isNearEnd;

    private final int lastSafeBlockIndex;

    RunReader(SortedRun run, byte @Nullable [] startKey) {
      blocks = run.blocks;
      nextBlockIndex = startKey == null ? 0 : run.findBlock(startKey);
      lastSafeBlockIndex = endKey == null ? blocks.size() : run.findBlock(endKey) - 1;
      do {
        readRecord();
      } while (!isExhausted && startKey != null && compareKey(startKey) < 0);
    }

    void readRecord() {
      if (recordEnd == blockSize && !tryLoadBlock()) {
        isExhausted = true;
        return;
      }
      byte[] source = bytes;
      recordOffset = recordEnd;
      int sizeOffset = SortedRun.skipSize(source, recordOffset);
      keyOffset = SortedRun.skipSize(source, sizeOffset);
      valueOffset = keyOffset + SortedRun.readSize(source, recordOffset);
      recordEnd = valueOffset + SortedRun.readSize(source, sizeOffset);
      isExhausted = isNearEnd && endKey != null && compareKey(endKey) >= 0;
    }

    private boolean tryLoadBlock() {
      if (nextBlockIndex == blocks.size()) {
        return false;
      }
      isNearEnd = nextBlockIndex > lastSafeBlockIndex;
      Block block = blocks.get(nextBlockIndex++);
      byte[] heapBytes = block.bytes();
      if (heapBytes == null) {
        if (fileBytes.length < block.size()) {
          fileBytes = new byte[block.size() + space.blockSize / 16];
        }
        space.readBlock(block, fileBytes, 0);
      }
      bytes = heapBytes != null ? heapBytes : fileBytes;
      blockSize = block.size();
      recordEnd = 0;
      return true;
    }

    int compareKey(byte[] key) {
      return Arrays.compareUnsigned(bytes, keyOffset, valueOffset, key, 0, key.length);
    }

    void loadWords() {
      firstWord = isExhausted ? Long.MAX_VALUE : readWord(keyOffset);
      secondWord = isExhausted ? Long.MAX_VALUE : readWord(keyOffset + Long.BYTES);
    }

    /** Returns 8 bytes of the key, padded with zeros, as a signed number with the same order. */
    private long readWord(int start) {
      byte[] source = bytes;
      int size = Math.min(Long.BYTES, valueOffset - start);
      long word = 0;
      for (int index = 0; index < size; index++) {
        word |= (source[start + index] & 0xFFL) << (Long.SIZE - Byte.SIZE * (index + 1));
      }
      return word ^ Long.MIN_VALUE;
    }

    /** An exhausted reader follows every other. */
    int compareTail(RunReader other) {
      return isExhausted || other.isExhausted
          ? Boolean.compare(isExhausted, other.isExhausted)
          : Arrays.compareUnsigned(
              bytes, keyOffset, valueOffset, other.bytes, other.keyOffset, other.valueOffset);
    }
  }

  RecordCursor(
      SortSpace space, List<SortedRun> runs, byte @Nullable [] startKey, byte @Nullable [] endKey) {
    this.space = space;
    this.endKey = endKey;
    List<RunReader> opened = new ArrayList<>();
    for (SortedRun run : runs) {
      RunReader reader = new RunReader(run, startKey);
      if (!reader.isExhausted) {
        reader.loadWords();
        opened.add(reader);
      }
    }
    if (opened.isEmpty()) {
      opened.add(new RunReader(new SortedRun(space), null));
    }
    readers = opened.toArray(new RunReader[0]);
    winners = new int[2 * readers.length];
    for (int node = winners.length - 1; node > 0; node--) {
      winners[node] = node >= readers.length ? node - readers.length : selectWinner(node);
    }
    current = readers[winners[1]];
  }

  /** Moves to the next record, and returns false if there is none. */
  public boolean advance() {
    if (isStarted && !current.isExhausted) {
      current.readRecord();
      if (readers.length > 1) {
        current.loadWords();
        for (int node = (readers.length + winners[1]) >> 1; node > 0; node >>= 1) {
          winners[node] = selectWinner(node);
        }
        current = readers[winners[1]];
      }
    }
    isStarted = true;
    return !current.isExhausted;
  }

  private int selectWinner(int node) {
    int leftIndex = winners[2 * node];
    int rightIndex = winners[2 * node + 1];
    RunReader left = readers[leftIndex];
    RunReader right = readers[rightIndex];
    if (left.firstWord != right.firstWord) {
      return left.firstWord < right.firstWord ? leftIndex : rightIndex;
    } else if (left.secondWord != right.secondWord) {
      return left.secondWord < right.secondWord ? leftIndex : rightIndex;
    }
    int order = left.compareTail(right);
    return order == 0 ? Math.min(leftIndex, rightIndex) : order < 0 ? leftIndex : rightIndex;
  }

  /** Returns the array that holds the key and the value. Callers must not modify it. */
  public byte[] getBytes() {
    return current.bytes;
  }

  public int getKeyOffset() {
    return current.keyOffset;
  }

  public int getKeySize() {
    return current.valueOffset - current.keyOffset;
  }

  public int getValueOffset() {
    return current.valueOffset;
  }

  public int getValueSize() {
    return current.recordEnd - current.valueOffset;
  }

  /** Returns a copy of the key. */
  public byte[] copyKey() {
    return Arrays.copyOfRange(current.bytes, current.keyOffset, current.valueOffset);
  }

  /** Returns whether the key is the first {@code size} bytes of {@code key}. */
  public boolean hasKey(byte[] key, int size) {
    return Arrays.equals(current.bytes, current.keyOffset, current.valueOffset, key, 0, size);
  }

  void appendRecordTo(SortedRun run) {
    run.appendRecord(current.bytes, current.recordOffset, current.recordEnd);
  }
}
