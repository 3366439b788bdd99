package io.syncline.pages.wal;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the write lock between the transactions of one replica, so that other writers wait.
 *
 * <p>SQLite cannot pass the lock between connections, so another writer can take it at the start or
 * the end of a transaction. No invariant may depend on a pause. The page writer must not run during
 * one, because it would wait for the lock.
 *
 * <p>Confined to the replica's thread, apart from the timeout. That runs on a thread of the JDK, so
 * it ends the pause even if the replica's thread is blocked.
 */
public final class WritePause {
  private static final Logger LOGGER = LoggerFactory.getLogger(WritePause.class);

  private final Path file;

  /** Null unless the pause is active. It never writes. Guarded by {@code this}. */
  private @Nullable Database connection;

  private boolean isLockHeld;

  WritePause(Path file) {
    this.file = file;
  }

  /**
   * Returns when the lock is held, or when {@code timeoutMillis} of {@code clock} have ended the
   * pause.
   */
  public void startPause(long timeoutMillis, Clock clock) {
    stopPause();
    Database opened = Database.openWithoutSchema(file, Clock.SYSTEM);
    synchronized (this) {
      connection = opened;
      opened.executeScript("PRAGMA busy_timeout = 0");
    }
    stopAtDeadline(
        opened, clock, clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
    acquireLock();
  }

  public synchronized boolean isActive() {
    return connection != null;
  }

  /** Idempotent. */
  public synchronized void stopPause() {
    Database opened = connection;
    connection = null;
    isLockHeld = false;
    if (opened != null) {
      opened.close();
    }
  }

  private synchronized void stopAtDeadline(Database opened, Clock clock, long deadlineNanos) {
    if (opened.equals(connection)) {
      long remainingNanos = deadlineNanos - clock.getMonotonicNanos();
      if (remainingNanos <= 0) {
        stopPause();
      } else {
        CompletableFuture.delayedExecutor(remainingNanos, TimeUnit.NANOSECONDS, Runnable::run)
            .execute(() -> stopAtDeadline(opened, clock, deadlineNanos));
      }
    }
  }

  /** Call it directly before the replica begins a transaction. */
  synchronized void releaseLock() {
    if (connection != null && isLockHeld) {
      isLockHeld = false;
      connection.execute("ROLLBACK");
    }
  }

  /** Call it directly after a transaction of the replica. Does nothing without an active pause. */
  void acquireLock() {
    long waitedNanos = 0;
    while (!tryAcquireLock()) {
      waitedNanos += WriteLockPoller.pauseBeforeRetry(waitedNanos);
    }
  }

  /** Returns false if the pause is active and another connection holds the lock. */
  private synchronized boolean tryAcquireLock() {
    if (connection != null && !isLockHeld) {
      try {
        connection.execute("BEGIN IMMEDIATE");
        isLockHeld = true;
      } catch (StorageException e) {
        if (e.isBusy()) {
          return false;
        }
        LOGGER.warn("cannot hold the write lock of {}: {}", file, e.getMessage());
        stopPause();
      }
    }
    return true;
  }
}
