package io.syncline.pages;

import io.syncline.core.time.Clock;
import java.util.concurrent.atomic.AtomicLong;

/** Advances with each call, so that a rebase times out at a reproducible point. */
final class CountingClock implements Clock {
  private final AtomicLong nanos = new AtomicLong();

  @Override
  public long getEpochMillis() {
    return 0;
  }

  @Override
  public long getMonotonicNanos() {
    return nanos.incrementAndGet();
  }
}
