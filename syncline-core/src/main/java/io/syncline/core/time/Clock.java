package io.syncline.core.time;

import java.util.concurrent.TimeUnit;

/** The injected source of time. Implementations are thread-safe. */
public interface Clock {
  /** The largest accepted lead of a peer's wall clock or of a batch's timestamps. */
  long MAX_SKEW_MILLIS = 5 * 60 * 1000;

  /** The operating system's clocks. */
  // SystemClock is instantiated here only, so no thread initializes it before this interface.
  @SuppressWarnings("ClassInitializationDeadlock")
  Clock SYSTEM = new SystemClock();

  /** Returns the wall time, which can step in either direction. */
  long getEpochMillis();

  /** Returns a non-decreasing time that is comparable only within one process. */
  long getMonotonicNanos();

  /** Returns a monotonic time that processes on one machine can compare. */
  default Uptime getUptime() {
    return new Uptime(0, TimeUnit.NANOSECONDS.toMillis(getMonotonicNanos()));
  }
}
