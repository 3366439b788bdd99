package io.syncline.core.time;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Asks systemd whether the kernel's clock is synchronized with a time server. Thread-safe. */
final class TimeService {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private CompletableFuture<Void> query = CompletableFuture.completedFuture(null);
  private long queryNanos = System.nanoTime() - QUERY_INTERVAL_NANOS;
  private volatile boolean isSynchronized;

  /** Returns the latest answer without blocking, and asks again if that is old. */
  synchronized boolean isSynchronized() {
    if (query.isDone() && System.nanoTime() - queryNanos >= QUERY_INTERVAL_NANOS) {
      queryNanos = System.nanoTime();
      isSynchronized = false;
      query = CompletableFuture.runAsync(this::queryState);
    }
    return isSynchronized;
  }

  private void queryState() {
    isSynchronized =
        SystemCommand.readOutput("timedatectl", "show", "--property=NTPSynchronized", "--value")
            .equals("yes");
  }
}
