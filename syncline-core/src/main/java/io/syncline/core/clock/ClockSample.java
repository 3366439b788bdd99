package io.syncline.core.clock;

import io.syncline.core.Clock;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * A simultaneous reading of both clocks. Samples are comparable within one process only.
 *
 * @param isSleepIncluded whether {@code monotonicNanos} advances while the machine sleeps
 */
public record ClockSample(long wallMillis, long monotonicNanos, boolean isSleepIncluded) {
  /** Smaller differences between the two clocks are scheduling noise. */
  public static final long MIN_STEP_MILLIS = 1_000;

  public static ClockSample read(Clock clock) {
    OptionalLong uptimeNanos = clock.findUptimeNanos();
    return new ClockSample(
        clock.getEpochMillis(),
        uptimeNanos.orElseGet(clock::getMonotonicNanos),
        uptimeNanos.isPresent());
  }

  /** Returns the monotonic time from this sample to {@code later}. */
  public long getElapsedMillis(ClockSample later) {
    return TimeUnit.NANOSECONDS.toMillis(later.monotonicNanos - monotonicNanos);
  }

  /** Returns how far the wall clock stepped before {@code later}: positive if forward, or 0. */
  public long measureStep(ClockSample later) {
    long stepMillis = later.wallMillis - wallMillis - getElapsedMillis(later);
    return Math.abs(stepMillis) < MIN_STEP_MILLIS ? 0 : stepMillis;
  }

  /**
   * Returns how many of the edits made between the two samples precede the step. An edit that could
   * be on either side counts on the side with the faster clock, so that it is corrected.
   *
   * @param editMillis the wall times of those edits in commit order
   */
  public int countEditsBeforeStep(ClockSample later, List<Long> editMillis) {
    long stepMillis = measureStep(later);
    long previousMillis = wallMillis;
    for (int index = 0; index <= editMillis.size(); index++) {
      long millis = index < editMillis.size() ? editMillis.get(index) : later.wallMillis;
      long gapMillis = millis - previousMillis;
      if (stepMillis > 0 ? gapMillis > stepMillis - MIN_STEP_MILLIS : gapMillis < 0) {
        return index; // The first one: a later regression is another step, of unknown size.
      }
      previousMillis = millis;
    }
    return stepMillis > 0 ? 0 : editMillis.size();
  }
}
