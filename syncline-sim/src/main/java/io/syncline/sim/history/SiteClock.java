package io.syncline.sim.history;

import io.syncline.core.time.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A site's clock: the simulated true time plus an error. */
final class SiteClock implements Clock {
  /** 2027-01-15T08:00:00Z, the true time at which every history starts. */
  static final long START_EPOCH_MILLIS = 1_800_000_000_000L;

  private final LongSupplier elapsedMillis;
  private volatile long errorMillis;

  SiteClock(LongSupplier elapsedMillis, long errorMillis) {
    this.elapsedMillis = elapsedMillis;
    this.errorMillis = errorMillis;
  }

  @Override
  public long getEpochMillis() {
    return START_EPOCH_MILLIS + elapsedMillis.getAsLong() + errorMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(elapsedMillis.getAsLong());
  }

  long getErrorMillis() {
    return errorMillis;
  }

  void setErrorMillis(long errorMillis) {
    this.errorMillis = errorMillis;
  }

  SiteClock copyClock() {
    return new SiteClock(elapsedMillis, errorMillis);
  }
}
