package io.syncline.sync.transport;

import io.syncline.core.time.Clock;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs rejected handshakes at a bounded rate, since anyone who reaches the port can cause them. */
final class RejectionLog {
  private static final int MAX_COUNT_PER_INTERVAL = 20;
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(RejectionLog.class);

  private static long intervalStartNanos = Clock.SYSTEM.getMonotonicNanos();
  private static int rejectionCount;

  private RejectionLog() {}

  static synchronized void logRejection(RuntimeException failure) {
    long nowNanos = Clock.SYSTEM.getMonotonicNanos();
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      rejectionCount = 0;
    }
    if (++rejectionCount <= MAX_COUNT_PER_INTERVAL) {
      LOGGER.warn(
          "rejected a connection: {}{}",
          failure.getMessage(),
          rejectionCount == MAX_COUNT_PER_INTERVAL ? " (no more are logged this minute)" : "");
    }
  }
}
