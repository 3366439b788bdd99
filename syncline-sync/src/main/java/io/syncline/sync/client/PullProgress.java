package io.syncline.sync.client;

import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.StoredRange;
import java.util.concurrent.TimeUnit;

/**
 * Follows the download of one part of a pull, and decides when merging starts. One large merge
 * writes each page once, so it beats overlapping unless the wait is longer than a second merge
 * would cost.
 */
final class PullProgress {
  private static final long MAX_WAIT_MILLIS = 1_000;

  /** Once a part is divided, an idle writer costs more than one further merge. */
  private static final long MAX_LATER_WAIT_MILLIS = 300;

  private static final double MIN_MERGED_FRACTION = 1.0 / 6;

  private final Clock clock;
  private final long maxByteCount;
  private final long maxEditCount;
  private final long startNanos;
  private long lastRangeNanos;
  private long byteCount;
  private long editCount;
  private boolean isDivided;

  /** The part ends at whichever of the two counts it reaches first. */
  PullProgress(Clock clock, long maxByteCount, long maxEditCount) {
    this.clock = clock;
    this.maxByteCount = Math.max(1, maxByteCount);
    this.maxEditCount = maxEditCount;
    startNanos = clock.getMonotonicNanos();
    lastRangeNanos = startNanos;
  }

  void recordRange(StoredRange range) {
    lastRangeNanos = clock.getMonotonicNanos();
    byteCount += range.byteCount();
    editCount += range.editCount();
  }

  /** Returns whether to merge what has arrived although more of the part is to come. */
  boolean decideEarlyMerge() {
    boolean isMergeDue = isWaitLongerThan(isDivided ? MAX_LATER_WAIT_MILLIS : MAX_WAIT_MILLIS);
    isDivided |= isMergeDue && byteCount > 0;
    return isMergeDue;
  }

  private boolean isWaitLongerThan(long maxWaitMillis) {
    long nowNanos = clock.getMonotonicNanos();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - lastRangeNanos) > maxWaitMillis) {
      return true;
    }
    double fraction =
        Math.max((double) byteCount / maxByteCount, (double) editCount / maxEditCount);
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    return fraction >= MIN_MERGED_FRACTION
        && elapsedMillis * (1 - fraction) / fraction > maxWaitMillis;
  }
}
