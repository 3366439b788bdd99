package io.syncline.sync.client;

import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.wire.Welcome;
import java.util.concurrent.TimeUnit;

/** Measures the link during the start of a pull, and decides whether a snapshot would be faster. */
final class LinkSpeedProbe {
  /** A smaller sample could come from buffers. */
  private static final long MIN_SAMPLE_BYTES = 2 << 20;

  private static final int MAX_SAMPLE_DIVISOR = 8;

  /** TCP's slow start is over by then, and a switch would discard more and more merging. */
  private static final long MAX_PROBE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Clock clock;
  private final long breakEvenBytesPerSecond;
  private final long sampleByteCount;
  private final long startNanos;
  private boolean isFinished;

  LinkSpeedProbe(Clock clock, Welcome welcome) {
    this.clock = clock;
    breakEvenBytesPerSecond = welcome.getSnapshotBreakEvenBytesPerSecond();
    sampleByteCount =
        Math.min(MIN_SAMPLE_BYTES, welcome.getBacklogByteCount() / MAX_SAMPLE_DIVISOR);
    startNanos = clock.getMonotonicNanos();
    isFinished = breakEvenBytesPerSecond <= 0;
  }

  /** Call after each range, with the bytes of the backlog that have arrived. */
  boolean isSnapshotFaster(long receivedByteCount) {
    if (isFinished || receivedByteCount < sampleByteCount) {
      return false;
    }
    long elapsedNanos = clock.getMonotonicNanos() - startNanos;
    isFinished = elapsedNanos > MAX_PROBE_NANOS;
    return receivedByteCount >= breakEvenBytesPerSecond * (elapsedNanos / 1e9);
  }
}
