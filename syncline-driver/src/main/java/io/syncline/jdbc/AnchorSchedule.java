package io.syncline.jdbc;

import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Decides from two clock readings, without I/O, whether a write needs a new clock anchor.
 * Thread-safe.
 */
final class AnchorSchedule {
  private final Clock clock;
  private long anchorWallMillis = Long.MIN_VALUE / 2;
  private long anchorNanos;

  AnchorSchedule(Clock clock) {
    this.clock = clock;
  }

  /** Returns whether an anchor is due, which the caller then stores. */
  synchronized boolean claimAnchor() {
    long wallMillis = clock.getEpochMillis();
    long nanos = clock.getMonotonicNanos();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nanos - anchorNanos);
    if (elapsedMillis < ClockSample.ANCHOR_INTERVAL_MILLIS / 2
        && Math.abs(wallMillis - anchorWallMillis - elapsedMillis) < ClockSample.MIN_STEP_MILLIS) {
      return false;
    }
    anchorWallMillis = wallMillis;
    anchorNanos = nanos;
    return true;
  }
}
