package io.syncline.core.time;

import java.util.OptionalLong;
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

  /** Returns whether the operating system has synchronized the wall time. Never blocks. */
  default boolean isSynchronized() {
    return false;
  }

  /** Returns a monotonic time that processes on one machine can compare. */
  default Uptime getUptime() {
    return new Uptime(0, TimeUnit.NANOSECONDS.toMillis(getMonotonicNanos()));
  }

  /**
   * Returns a counter that grows at least by each sleep that the uptime includes. The hardware
   * clock measures a sleep, so its errors enter the uptime and the wall time equally.
   */
  default long getSleepMillis() {
    return 0;
  }

  /**
   * Returns how far slewing has moved the wall time and the uptime since the boot, if the system
   * tells. The first call loads a native library.
   */
  default OptionalLong measureSlewMillis() {
    return OptionalLong.empty();
  }

  /**
   * Returns an upper bound on the time, without sleep, since a time service confirmed the wall
   * time. Empty if none has since the last step or boot. Unlike {@link #isSynchronized}, the result
   * is never cached. The first call loads a native library.
   */
  default OptionalLong measureConfirmationAgeMillis() {
    return OptionalLong.empty();
  }

  /**
   * Returns whether the operating system reports that it runs in no virtual machine, so that the
   * uptime never pauses. The first call runs a program.
   */
  default boolean isPhysicalMachine() {
    return false;
  }
}
