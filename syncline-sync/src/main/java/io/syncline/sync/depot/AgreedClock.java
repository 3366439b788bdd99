package io.syncline.sync.depot;

import io.syncline.core.time.Clock;
import java.util.Collection;
import java.util.stream.Stream;

/** The time that the depots agree on, by which this depot judges devices. Thread-safe. */
final class AgreedClock implements Clock {
  /** A smaller lead can come from the latency of its measurement. */
  private static final long MIN_LEAD_MILLIS = 10_000;

  private final Clock clock;
  private volatile long leadMillis;

  AgreedClock(Clock clock) {
    this.clock = clock;
  }

  @Override
  public long getEpochMillis() {
    return clock.getEpochMillis() - leadMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return clock.getMonotonicNanos();
  }

  /** Returns this depot's time minus the agreed time. */
  long getLeadMillis() {
    return leadMillis;
  }

  /** A depot beyond the limit cannot tell which time is right, and keeps its own. */
  void setLeadMillis(long millis) {
    long sizeMillis = Math.abs(millis);
    leadMillis = sizeMillis < MIN_LEAD_MILLIS || sizeMillis > MAX_SKEW_MILLIS ? 0 : millis;
  }

  /**
   * Adopts the median of this depot's time and its peers', or the earlier of the two middle times.
   *
   * @param peerLeadMillis each peer's time minus this depot's
   */
  void adoptMedian(Collection<Long> peerLeadMillis) {
    setLeadMillis(
        -Stream.concat(Stream.of(0L), peerLeadMillis.stream())
            .sorted()
            .toList()
            .get(peerLeadMillis.size() / 2));
  }
}
