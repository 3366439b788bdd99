package io.syncline.sync.wire;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.util.concurrent.TimeUnit;

/** Measures how far the wall clock has moved against the monotonic one. Immutable. */
public final class ClockStepDetector {
  /** Smaller steps are ordinary time synchronization. */
  private static final long MAX_IGNORED_STEP_MILLIS = 5_000;

  private final Clock clock;
  private final long initialOriginMillis;

  public ClockStepDetector(Clock clock) {
    this.clock = clock;
    initialOriginMillis = readOriginMillis(clock);
  }

  /** Returns the sum of the steps since construction. A suspended machine can show as one. */
  public long getStepMillis() {
    return readOriginMillis(clock) - initialOriginMillis;
  }

  public boolean hasStepped() {
    return Math.abs(getStepMillis()) > MAX_IGNORED_STEP_MILLIS;
  }

  /** Throws a retryable failure if the clock has stepped, so that a peer checks it again. */
  public void checkNoStep() {
    if (hasStepped()) {
      throw Link.createUnreachableError(
          Text.format("this site's clock stepped by %d ms during the connection", getStepMillis()));
    }
  }

  private static long readOriginMillis(Clock clock) {
    return clock.getEpochMillis() - TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
