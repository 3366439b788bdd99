package io.syncline.storage.capture;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;

/** A clock with a true time and an adjustable wall-clock error. */
final class SteppableClock implements Clock {
  static final long START_MILLIS = 1_800_000_000_000L;

  private long trueMillis = START_MILLIS;
  private long monotonicMillis;
  private long errorMillis;
  private long bootMillis = START_MILLIS;
  private boolean hasUptime;

  /** Models a platform that has a monotonic time that includes sleep. */
  void enableUptime() {
    hasUptime = true;
  }

  void advanceTime(long millis) {
    trueMillis += millis;
    monotonicMillis += millis;
  }

  /** Passes time while the monotonic clock stands still. */
  void suspendMachine(long millis) {
    trueMillis += millis;
  }

  void rebootMachine() {
    bootMillis = trueMillis;
    monotonicMillis = 0;
  }

  void setError(long millis) {
    errorMillis = millis;
  }

  /** Changes the wall clock and the monotonic time equally. */
  void slewClock(long millis) {
    errorMillis += millis;
    monotonicMillis += millis;
  }

  long getError() {
    return errorMillis;
  }

  long getTrueMillis() {
    return trueMillis;
  }

  @Override
  public long getEpochMillis() {
    return trueMillis + errorMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicMillis * 1_000_000;
  }

  @Override
  public Uptime getUptime() {
    return new Uptime(bootMillis, hasUptime ? trueMillis - bootMillis : monotonicMillis);
  }
}
