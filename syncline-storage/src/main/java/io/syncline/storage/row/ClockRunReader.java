package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import java.util.Arrays;
import java.util.function.LongFunction;

/** Reads one {@link ClockRun} in ascending key order, loading each block at most once. */
final class ClockRunReader {
  private final LongFunction<StoredBlock> blockLoader;

  /** By height, so the leaf is first. */
  private final ClockBlock.Reader[] levels;

  private final RowKey afterKey;
  private boolean isExhausted;

  ClockRunReader(ClockRun run, LongFunction<StoredBlock> blockLoader) {
    this.blockLoader = blockLoader;
    afterKey = run.afterKey();
    levels = new ClockBlock.Reader[run.height() + 1];
    Arrays.setAll(levels, height -> new ClockBlock.Reader());
    loadBlock(run.height(), run.rootBlockId());
  }

  /** Returns the current entry, which changes as this reader moves. */
  ClockBlock.Reader getEntry() {
    return levels[0];
  }

  /** Moves to {@code key}, and returns whether the run has it. */
  boolean seekKey(RowKey key) {
    return key.compareTo(afterKey) > 0
        && seekEntry(key.getBytes())
        && levels[0].hasKey(key.getBytes());
  }

  /** Moves to the first entry after {@code key}, and returns false if there is none. */
  boolean seekAfter(RowKey key) {
    byte[] bytes = (key.compareTo(afterKey) > 0 ? key : afterKey).getBytes();
    return seekEntry(Arrays.copyOf(bytes, bytes.length + 1));
  }

  /** Moves to the next entry, and returns false if there is none. */
  boolean advanceEntry() {
    return advanceLevel(0);
  }

  private boolean seekEntry(byte[] target) {
    isExhausted = isExhausted || !seekLevel(0, target);
    return !isExhausted;
  }

  private boolean seekLevel(int height, byte[] target) {
    if (levels[height].seekEntry(target)) {
      return true;
    } else if (height + 1 == levels.length || !seekLevel(height + 1, target)) {
      return false;
    }
    loadChild(height);
    return levels[height].seekEntry(target) || advanceLevel(height);
  }

  private boolean advanceLevel(int height) {
    while (!levels[height].advanceEntry()) {
      if (height + 1 == levels.length || !advanceLevel(height + 1)) {
        return false;
      }
      loadChild(height);
    }
    return true;
  }

  private void loadChild(int height) {
    loadBlock(height, levels[height + 1].openRecord().readVarint());
  }

  private void loadBlock(int height, long blockId) {
    levels[height].openBlock(blockLoader.apply(blockId));
  }
}
