package io.syncline.sync.device;

import io.syncline.core.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Follows the download of a round's backlog, and decides when merging starts. One large merge
 * writes each page once, so it beats overlapping unless the rest of the download takes longer than
 * a second merge would cost.
 */
final class PullProgress {
  private static final long SECOND_MERGE_MILLIS = 500;
  private static final int MIN_PART_DIVISOR = 8;
  private static final long MAX_MIN_PART_BYTES = 4 << 20;

  private final Clock clock;
  private final long totalByteCount;
  private final long startNanos;
  private long lastRangeNanos;
  private long receivedByteCount;

  PullProgress(Clock clock, long totalByteCount) {
    this.clock = clock;
    this.totalByteCount = totalByteCount;
    startNanos = clock.getMonotonicNanos();
    lastRangeNanos = startNanos;
  }

  /** Returns the bytes received so far. */
  long recordRange(long byteCount) {
    lastRangeNanos = clock.getMonotonicNanos();
    receivedByteCount += byteCount;
    return receivedByteCount;
  }

  /** Returns whether to merge what has arrived although more is to come. */
  boolean isPartWorthMerging() {
    long nowNanos = clock.getMonotonicNanos();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRangeNanos) > SECOND_MERGE_MILLIS) {
      return true;
    }
    double remainingMillis =
        (nowNanos - startNanos)
            / 1e6
            * (totalByteCount - receivedByteCount)
            / Math.max(1, receivedByteCount);
    return remainingMillis > SECOND_MERGE_MILLIS
        && receivedByteCount >= Math.min(totalByteCount / MIN_PART_DIVISOR, MAX_MIN_PART_BYTES);
  }
}
