package io.syncline.storage.merge;

/**
 * Configures {@link MergePass}.
 *
 * @param isEnabled whether page merges use it instead of {@link PageMerge}. It merges a backlog of
 *     any size in one commit, several times faster and with a fraction of the writes. It is off
 *     until storms with faults have passed on it; {@code -Dsyncline.merge.onePass=true} turns it
 *     on. See journal/one-pass-merge.md.
 * @param sortHeapSize the bytes of sorted changes that stay on the heap; tests lower it with {@code
 *     -Dsyncline.merge.sortHeapSize}
 * @param minLongEditCount from this size on, a merge of the log lets the replica's other tasks run
 *     during its pass; tests lower it with {@code -Dsyncline.merge.minLongEditCount}
 */
public record PassOptions(boolean isEnabled, long sortHeapSize, long minLongEditCount) {
  private static final long MIN_GAP_SIZE = 32 << 20;

  /** Early merges may fill half of it, which stays below the size of a large checkpoint. */
  private static final long MAX_GAP_SIZE = 64 << 20;

  /** A smaller merge takes a few seconds. */
  private static final long MIN_LONG_EDIT_COUNT = 1_000_000;

  public static final long DEFAULT_SORT_HEAP_SIZE =
      Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 10);

  public static PassOptions readProperties() {
    return new PassOptions(
        Boolean.getBoolean("syncline.merge.onePass"),
        Long.getLong("syncline.merge.sortHeapSize", DEFAULT_SORT_HEAP_SIZE),
        Long.getLong("syncline.merge.minLongEditCount", MIN_LONG_EDIT_COUNT));
  }

  /** Returns the bytes of the WAL that a long pass leaves to other commits. */
  public static long computeGapSize(long editCount) {
    return Math.min(MAX_GAP_SIZE, MIN_GAP_SIZE + editCount);
  }
}
