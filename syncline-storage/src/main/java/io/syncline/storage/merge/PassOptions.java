package io.syncline.storage.merge;

/**
 * Configures {@link MergePass}.
 *
 * @param isEnabled whether page merges use it instead of {@link PageMerge}. It merges a backlog of
 *     any size in one commit, several times faster and with a fraction of the writes. It is off
 *     until storms with faults have passed on it; {@code -Dsyncline.merge.onePass=true} turns it on.
 *     See journal/one-pass-merge.md.
 * @param sortHeapSize the bytes of sorted changes that stay on the heap; tests lower it with {@code
 *     -Dsyncline.merge.sortHeapSize}
 */
public record PassOptions(boolean isEnabled, long sortHeapSize) {
  public static final long DEFAULT_SORT_HEAP_SIZE =
      Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 10);

  public static PassOptions readProperties() {
    return new PassOptions(
        Boolean.getBoolean("syncline.merge.onePass"),
        Long.getLong("syncline.merge.sortHeapSize", DEFAULT_SORT_HEAP_SIZE));
  }
}
