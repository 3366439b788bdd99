package io.syncline.pages.sort;

import io.syncline.pages.sort.SortSpace.Block;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts records by the unsigned bytes of their keys. Equal keys keep the order in which their
 * writers were closed, and then that in which they were added. Cursors see the writers that were
 * closed before they were opened. Thread-safe.
 */
public final class RecordSorter implements AutoCloseable {
  private final SortSpace space;

  /** Replaced and never modified, because cursors keep it. */
  private List<SortedRun> runs = List.of();

  public RecordSorter(SortSpace space) {
    this.space = space;
  }

  /** Returns a writer whose buffer grows to {@code bufferSize} bytes, or to its largest record. */
  public RecordWriter openWriter(int bufferSize) {
    return new RecordWriter(this, space, bufferSize);
  }

  /** Opens the keys from {@code startKey} to {@code endKey}, exclusive. Null is no bound. */
  public RecordCursor openCursor(byte @Nullable [] startKey, byte @Nullable [] endKey) {
    return new RecordCursor(space, limitRunCount(), startKey, endKey);
  }

  public synchronized boolean isEmpty() {
    return runs.isEmpty();
  }

  /**
   * Returns ascending keys that divide the records between {@code startKey} and {@code endKey} into
   * ranges of about {@code rangeSize} bytes. A returned key need not be that of a record.
   */
  public List<byte[]> splitKeys(
      byte @Nullable [] startKey, byte @Nullable [] endKey, long rangeSize) {
    List<Block> blocks = new ArrayList<>();
    for (SortedRun run : limitRunCount()) {
      int end = endKey == null ? run.blocks.size() : run.findBlock(endKey) + 1;
      blocks.addAll(run.blocks.subList(startKey == null ? 0 : run.findBlock(startKey), end));
    }
    blocks.sort((left, right) -> Arrays.compareUnsigned(left.keyPrefix(), right.keyPrefix()));
    List<byte[]> keys = new ArrayList<>();
    byte[] lastKey = startKey;
    long size = 0;
    for (Block block : blocks) {
      if (size >= rangeSize && Arrays.compareUnsigned(block.keyPrefix(), lastKey) > 0) {
        lastKey = block.keyPrefix();
        keys.add(lastKey);
        size = 0;
      }
      size += block.size();
    }
    keys.removeIf(key -> endKey != null && Arrays.compareUnsigned(key, endKey) >= 0);
    return keys;
  }

  /** Returns the number of bytes that the records take. */
  public synchronized long getByteCount() {
    return runs.stream().flatMap(run -> run.blocks.stream()).mapToLong(Block::size).sum();
  }

  /** Moves the records of {@code source}, as if its writers were closed now. */
  public void takeRecords(RecordSorter source) {
    addRuns(source.removeRuns());
  }

  synchronized void addRuns(List<SortedRun> added) {
    List<SortedRun> allRuns = new ArrayList<>(runs);
    allRuns.addAll(added);
    runs = allRuns;
  }

  private synchronized List<SortedRun> removeRuns() {
    List<SortedRun> removed = runs;
    runs = List.of();
    return removed;
  }

  /** Merges neighboring runs until a cursor can hold one block of each. */
  private synchronized List<SortedRun> limitRunCount() {
    while (runs.size() > 2 && computeMergeSize(runs) > space.maxMergeSize) {
      List<SortedRun> merged = new ArrayList<>();
      long excessSize = computeMergeSize(runs) - space.maxMergeSize;
      int start = 0;
      while (start + 1 < runs.size() && excessSize > 0) {
        int end = start + 2;
        long size = computeMergeSize(runs.subList(start, end));
        while (end < runs.size()
            && size <= 2 * excessSize
            && size + getBlockCharge(runs.get(end)) <= space.maxMergeSize) {
          size += getBlockCharge(runs.get(end++));
        }
        SortedRun run = mergeRuns(runs.subList(start, end));
        merged.add(run);
        excessSize -= size - getBlockCharge(run);
        start = end;
      }
      merged.addAll(runs.subList(start, runs.size()));
      runs = merged;
    }
    return runs;
  }

  private long computeMergeSize(List<SortedRun> inputs) {
    long size = 0;
    for (SortedRun run : inputs) {
      size += getBlockCharge(run);
    }
    return size;
  }

  private int getBlockCharge(SortedRun run) {
    return Math.max(space.blockSize, run.maxBlockSize);
  }

  private SortedRun mergeRuns(List<SortedRun> inputs) {
    SortedRun merged = new SortedRun(space);
    for (RecordCursor cursor = new RecordCursor(space, inputs, null, null); cursor.advance(); ) {
      cursor.appendRecordTo(merged);
    }
    merged.finishRun();
    inputs.forEach(SortedRun::releaseBlocks);
    return merged;
  }

  /** Removes all records and returns their heap to the space. The sorter stays usable. */
  @Override
  public void close() {
    removeRuns().forEach(SortedRun::releaseBlocks);
  }
}
