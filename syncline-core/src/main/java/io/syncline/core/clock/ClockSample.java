package io.syncline.core.clock;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import java.util.OptionalLong;

/** A simultaneous reading of the wall clock and the uptime. */
public record ClockSample(long wallMillis, Uptime uptime) {
  /** Smaller differences between the two clocks are scheduling noise. */
  public static final long MIN_STEP_MILLIS = 1_000;

  /**
   * An edit needs no anchor of its own within this time after a stored one, because no error that
   * is corrected can begin in so short a time.
   */
  public static final long ANCHOR_INTERVAL_MILLIS = 60_000;

  /** The rates of the two clocks differ by at most one part in this many. */
  private static final long DRIFT_DIVISOR = 10_000;

  /** Linux slews a clock by at most 10.05 percent, and chrony by default by one part in 12. */
  static final long SLEW_DIVISOR = 9;

  /**
   * Returns whether slewing can change a clock's error by {@code changeMillis} within {@code
   * elapsedMillis}. It changes the uptime equally, so {@link #measureStep} does not show it.
   */
  public static boolean canSlew(long changeMillis, long elapsedMillis) {
    return Math.abs(changeMillis) <= elapsedMillis / SLEW_DIVISOR;
  }

  static boolean isDrift(long differenceMillis, long elapsedMillis) {
    return Math.abs(differenceMillis) < MIN_STEP_MILLIS + elapsedMillis / DRIFT_DIVISOR;
  }

  public static ClockSample read(Clock clock) {
    Uptime uptime = clock.getUptime();
    return new ClockSample(clock.getEpochMillis(), uptime);
  }

  /**
   * Returns the sum of the wall clock's steps before {@code later}: positive if forward, or 0. A
   * pause of the uptime counts as a forward step. Empty if the machine may have restarted; two
   * clocks that advanced equally show that it has not, whatever the origin ids.
   */
  public OptionalLong measureStep(ClockSample later) {
    long elapsedMillis = later.uptime.millis() - uptime.millis();
    long stepMillis = later.wallMillis - wallMillis - elapsedMillis;
    if (elapsedMillis <= -MIN_STEP_MILLIS) {
      return OptionalLong.empty();
    } else if (isDrift(stepMillis, elapsedMillis)) {
      return OptionalLong.of(0);
    }
    return uptime.originId() == later.uptime.originId()
        ? OptionalLong.of(stepMillis)
        : OptionalLong.empty();
  }

  /** Returns whether both clocks advanced equally until {@code later}. */
  public boolean isContinuedBy(ClockSample later) {
    return measureStep(later).equals(OptionalLong.of(0));
  }
}
