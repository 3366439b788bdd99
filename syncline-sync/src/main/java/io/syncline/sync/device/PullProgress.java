package io.syncline.sync.device;

import io.syncline.core.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Follows the download of a round's backlog, and decides when merging starts. One large merge
 * writes each page once, so it beats overlapping unless the wait is longer than a second merge
 * would cost.
 */
final class PullProgress {
  private static final long MAX_WAIT_MILLIS = 500;

  /** With more than one merge to come, a small first merge delays a whole further one. */
  private static final long MAX_LONG_BACKLOG_WAIT_MILLIS = 2_000;

  /** About what one merge transaction takes of large batches; of small ones, twice as much. */
  private static final long FULL_MERGE_BYTES = 16 << 20;

  private static final long MAX_SHORT_BACKLOG_BYTES = 2 * FULL_MERGE_BYTES;
  private static final int MIN_PART_DIVISOR = 8;

  private final Clock clock;
  private final long targetByteCount;
  private final long maxWaitMillis;
  private final long startNanos;
  private long lastRangeNanos;
  private long receivedByteCount;

  PullProgress(Clock clock, long totalByteCount) {
    this.clock = clock;
    targetByteCount = totalByteCount <= MAX_SHORT_BACKLOG_BYTES ? totalByteCount : FULL_MERGE_BYTES;
    maxWaitMillis =
        totalByteCount <= FULL_MERGE_BYTES ? MAX_WAIT_MILLIS : MAX_LONG_BACKLOG_WAIT_MILLIS;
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
    boolean hasStalled = TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRangeNanos) > maxWaitMillis;
    if (hasStalled || receivedByteCount >= targetByteCount) {
      return true;
    }
    double millisPerByte = (nowNanos - startNanos) / 1e6 / Math.max(1, receivedByteCount);
    return millisPerByte * (targetByteCount - receivedByteCount) > maxWaitMillis
        && receivedByteCount >= targetByteCount / MIN_PART_DIVISOR;
  }
}
