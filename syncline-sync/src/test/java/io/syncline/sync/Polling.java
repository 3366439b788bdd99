package io.syncline.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits for a condition that another thread establishes. */
public final class Polling {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private Polling() {}

  /** Fails with {@code description} if {@code condition} does not hold within the timeout. */
  public static void waitUntil(String description, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos).as(description).isLessThan(TIMEOUT_NANOS);
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
  }
}
