package io.syncline.core.row;

import org.jspecify.annotations.Nullable;

/**
 * A hybrid logical clock value and its site, totally ordered.
 *
 * @param clock wall milliseconds in the upper bits and a 16-bit counter in the lower ones, so that
 *     adding one carries counter overflow into the milliseconds; never negative
 */
public record Timestamp(long clock, int siteId) implements Comparable<Timestamp> {
  public static final int COUNTER_BITS = 16;
  public static final long MAX_COUNTER = (1L << COUNTER_BITS) - 1;
  public static final long MAX_EPOCH_MILLIS = Long.MAX_VALUE >> COUNTER_BITS;
  public static final int MAX_SITE_ID = (1 << 18) - 1;

  /** The insert time of adopted rows. Every edit is later. */
  public static final Timestamp ZERO = new Timestamp(0, 0);

  private static final long MIN_REPLAY_COUNTER = 0xC000;
  private static final long MAX_REPLAY_COUNTER = 0xC0FF;

  /**
   * Returns whether {@code clock} can be that of an edit which repeats an exported one, so that a
   * user made its write at an unknown earlier time. Other edits skip these counters.
   */
  public static boolean isReplayClock(long clock) {
    long counter = clock & MAX_COUNTER;
    return counter >= MIN_REPLAY_COUNTER && counter <= MAX_REPLAY_COUNTER;
  }

  /**
   * Returns the least clock from {@code minClock} on whose {@link #isReplayClock} is {@code
   * isReplay}.
   */
  public static long selectClock(long minClock, boolean isReplay) {
    long counter = minClock & MAX_COUNTER;
    if (isReplayClock(minClock) == isReplay) {
      return minClock;
    } else if (!isReplay) {
      return minClock - counter + MAX_REPLAY_COUNTER + 1;
    }
    return minClock
        - counter
        + MIN_REPLAY_COUNTER
        + (counter > MAX_REPLAY_COUNTER ? toClock(1) : 0);
  }

  public static long toClock(long epochMillis) {
    return epochMillis << COUNTER_BITS;
  }

  public static long toEpochMillis(long clock) {
    return clock >> COUNTER_BITS;
  }

  public long getEpochMillis() {
    return toEpochMillis(clock);
  }

  /** Returns whether this is later than {@code other}; null is earlier than everything. */
  public boolean isAfter(@Nullable Timestamp other) {
    return other == null || compareTo(other) > 0;
  }

  @Override
  public int compareTo(Timestamp other) {
    return clock != other.clock
        ? Long.compare(clock, other.clock)
        : Integer.compare(siteId, other.siteId);
  }

  /** The generated method is several times slower under the JVM's quick compiler. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Timestamp time && clock == time.clock && siteId == time.siteId;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(clock) + siteId;
  }

  /** Returns whether {@code recover} can have given this time to an edit whose own is collected. */
  public boolean isRecoveryTime() {
    return siteId == 0 && (clock & MAX_COUNTER) == MAX_COUNTER;
  }
}
