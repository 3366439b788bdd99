package io.syncline.cli.cluster;

import io.syncline.core.time.Clock;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for the state of other processes. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(20);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long startNanos = Clock.SYSTEM.getMonotonicNanos();
    while (!condition.getAsBoolean()) {
      if (Clock.SYSTEM.getMonotonicNanos() - startNanos > timeout.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(INTERVAL.toNanos());
    }
    return true;
  }
}
