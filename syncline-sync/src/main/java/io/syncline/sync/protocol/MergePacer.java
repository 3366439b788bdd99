package io.syncline.sync.protocol;

import io.syncline.core.time.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Decides when a growing backlog is merged. A large merge rewrites most of the file however many
 * edits it has, so each one is followed by a pause in proportion to its duration. The pause ends
 * early when the backlog stops growing. See journal/one-pass-merge.md. Not thread-safe.
 */
final class MergePacer {
  /** A smaller backlog changes few pages. It is about 4,000 edits. */
  static final long MIN_DEFERRED_BYTES = 64 << 10;

  /** Small transactions take seconds to add this much, and one laptop's push adds it at once. */
  static final long MIN_GROWTH_BYTES = 128 << 10;

  private static final long PAUSE_FACTOR = 15;

  /** From an edit's arrival during one merge to the end of the next, unless both take longer. */
  static final long MAX_DELAY_MILLIS = 140_000;

  private static final long MIN_IDLE_MILLIS = 2_000;

  private final Clock clock;
  private long pauseEndMillis = Long.MIN_VALUE;
  private long maxIdleMillis;
  private long grownByteCount;
  private long growthMillis;

  MergePacer(Clock clock) {
    this.clock = clock;
  }

  /** Calls {@code backlogSize} for the bytes of the unmerged log, unless the pause has ended. */
  boolean isMergeDue(LongSupplier backlogSize) {
    long nowMillis = getNowMillis();
    if (nowMillis >= pauseEndMillis) {
      return true;
    }
    long byteCount = backlogSize.getAsLong();
    if (byteCount >= grownByteCount + MIN_GROWTH_BYTES) {
      grownByteCount = byteCount;
      growthMillis = nowMillis;
    }
    return byteCount < MIN_DEFERRED_BYTES || nowMillis - growthMillis >= maxIdleMillis;
  }

  /** Runs {@code merge}, and starts the pause after it. */
  <T> T callMerge(Supplier<T> merge) {
    long startMillis = getNowMillis();
    T result = merge.get();
    growthMillis = getNowMillis();
    grownByteCount = 0;
    long durationMillis = growthMillis - startMillis;
    // The next merge usually has more edits.
    long mergingMillis = durationMillis + durationMillis * 3 / 2;
    pauseEndMillis =
        growthMillis + Math.min(PAUSE_FACTOR * durationMillis, MAX_DELAY_MILLIS - mergingMillis);
    maxIdleMillis = Math.max(MIN_IDLE_MILLIS, durationMillis / 4);
    return result;
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
