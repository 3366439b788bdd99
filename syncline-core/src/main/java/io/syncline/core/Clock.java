package io.syncline.core;

/** The injected source of time. Implementations are thread-safe. */
public interface Clock {
  /** The largest accepted lead of a peer's wall clock or of a batch's timestamps. */
  long MAX_SKEW_MILLIS = 5 * 60 * 1000;

  /** The operating system's clocks. */
  Clock SYSTEM =
      new Clock() {
        @Override
        public long getEpochMillis() {
          return System.currentTimeMillis();
        }

        @Override
        public long getMonotonicNanos() {
          return System.nanoTime();
        }
      };

  /** Returns the wall time, which can step in either direction. */
  long getEpochMillis();

  /** Returns a non-decreasing time that is comparable only within one process. */
  long getMonotonicNanos();
}
