package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.pages.wal.RestartBarrier;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;
import org.sqlite.BusyHandler;

/**
 * Waits for the write lock behind a {@link RestartBarrier}. A blocking checkpoint holds that lock
 * while it waits for the barrier, so the handler suspends the barrier until the checkpoint ends.
 */
final class BarrierBusyHandler extends BusyHandler {
  private static final long POLL_NANOS = 2_000_000;
  private static final int POLLS_PER_PROBE = 25;

  private final RestartBarrier barrier;
  private final long timeoutNanos;
  private long startNanos;

  BarrierBusyHandler(RestartBarrier barrier, int timeoutMillis) {
    this.barrier = barrier;
    timeoutNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
  }

  @Override
  protected int callback(int previousCallCount) {
    if (previousCallCount == 0) {
      startNanos = System.nanoTime();
    }
    try {
      boolean isProbeDue = previousCallCount % POLLS_PER_PROBE == POLLS_PER_PROBE - 1;
      boolean canRetry =
          (isProbeDue && barrier.isCheckpointRunning()) ? awaitCheckpoint() : pauseBeforeRetry();
      return canRetry ? 1 : 0;
    } catch (SynclineException e) {
      LoggerFactory.getLogger(BarrierBusyHandler.class).warn("cannot wait for the write lock", e);
      return 0;
    }
  }

  /** Returns false after the timeout. */
  private boolean awaitCheckpoint() {
    do {
      barrier.suspendBarrier();
      if (!pauseBeforeRetry()) {
        return false;
      }
    } while (barrier.isCheckpointRunning() || !barrier.trySetBarrier());
    return true;
  }

  /** Returns false after the timeout. */
  private boolean pauseBeforeRetry() {
    if (System.nanoTime() - startNanos >= timeoutNanos) {
      return false;
    }
    LockSupport.parkNanos(POLL_NANOS);
    return true;
  }
}
