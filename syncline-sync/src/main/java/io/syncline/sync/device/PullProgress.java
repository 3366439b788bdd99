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

  /** About what one merge transaction takes of large batches, and half of it of small ones. */
  private static final long FULL_MERGE_BYTES = 16 << 20;

  private static final int MIN_PART_DIVISOR = 8;

  private final Clock clock;
  private final long targetByteCount;
  private final long startNanos;
  private long lastRangeNanos;
  private long receivedByteCount;

  PullProgress(Clock clock, long totalByteCount) {
    this.clock = clock;
    targetByteCount = totalByteCount <= 2 * FULL_MERGE_BYTES ? totalByteCount : FULL_MERGE_BYTES;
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
    if (receivedByteCount >= targetByteCount
        || TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRangeNanos) > SECOND_MERGE_MILLIS) {
      return true;
    }
    double remainingMillis =
        (nowNanos - startNanos)
            / 1e6
            * (targetByteCount - receivedByteCount)
            / Math.max(1, receivedByteCount);
    return remainingMillis > SECOND_MERGE_MILLIS
        && receivedByteCount >= targetByteCount / MIN_PART_DIVISOR;
  }
}
