package io.syncline.pages.wal;

import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.LockWait;
import io.syncline.pages.sqlite.LockWaitLimit;
import io.syncline.pages.sqlite.StorageException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Takes SQLite's write lock by polling, because its busy handler sleeps for up to 100 ms. */
public final class WriteLockPoller {
  private static final long CHECKPOINT_PROBE_MILLIS = 50;
  private static final long BLOCKING_PROBE_MILLIS = 2_000;
  private static final long MIN_POLL_NANOS = 50_000;
  private static final long MAX_POLL_NANOS = 10_000_000;

  private WriteLockPoller() {}

  /** Names the write lock if another connection holds it throughout a probe of two seconds. */
  public static Optional<String> findBlockingLock(Database database) {
    if (!tryBeginTransaction(database, BLOCKING_PROBE_MILLIS)) {
      return Optional.of(LockWait.describeLock(database.getFile()));
    }
    database.executeScript("ROLLBACK");
    return Optional.empty();
  }

  /** Runs BEGIN IMMEDIATE, and returns false if the lock stays held for {@code timeoutMillis}. */
  static boolean tryBeginTransaction(Database database, long timeoutMillis) {
    try {
      beginTransaction(database, timeoutMillis);
      return true;
    } catch (StorageException e) {
      if (e.isBusy()) {
        return false;
      }
      throw e;
    }
  }

  /** Runs BEGIN IMMEDIATE, and throws SQLite's busy error after {@code timeoutMillis}. */
  static void beginTransaction(Database database, long timeoutMillis) {
    long previousTimeoutMillis = readBusyTimeoutMillis(database);
    database.executeScript("PRAGMA busy_timeout = 0");
    try {
      for (long waitedNanos = 0; ; waitedNanos += pauseBeforeRetry(waitedNanos)) {
        try {
          database.execute("BEGIN IMMEDIATE");
          return;
        } catch (StorageException e) {
          if (!e.isBusy()
              || TimeUnit.NANOSECONDS.toMillis(waitedNanos) >= applyWaitLimit(timeoutMillis)) {
            throw e;
          }
        }
      }
    } finally {
      database.executeScript("PRAGMA busy_timeout = " + previousTimeoutMillis);
    }
  }

  /**
   * Runs BEGIN IMMEDIATE for a caller that holds a snapshot.
   *
   * @throws PageWriteAbortedException if a blocking checkpoint holds the lock, since it waits for
   *     that snapshot
   */
  public static void beginWithPinnedSnapshot(Database database) {
    long timeoutMillis = readBusyTimeoutMillis(database);
    boolean wasCheckpointRunning = false;
    for (long waitedMillis = 0;
        waitedMillis < applyWaitLimit(timeoutMillis);
        waitedMillis += CHECKPOINT_PROBE_MILLIS) {
      if (tryBeginTransaction(database, CHECKPOINT_PROBE_MILLIS)) {
        return;
      }
      boolean isCheckpointRunning = CheckpointConnection.isCheckpointRunning(database.getFile());
      if (isCheckpointRunning && wasCheckpointRunning) {
        throw new PageWriteAbortedException("a client's checkpoint holds the write lock");
      }
      wasCheckpointRunning = isCheckpointRunning;
    }
    beginTransaction(database, 0);
  }

  static long applyWaitLimit(long timeoutMillis) {
    return Math.min(timeoutMillis, LockWaitLimit.getLimitMillis().getAsLong());
  }

  static long readBusyTimeoutMillis(Database database) {
    return database.queryLong("PRAGMA busy_timeout");
  }

  /** Sleeps for a time that grows with {@code waitedNanos}, and returns that time. */
  static long pauseBeforeRetry(long waitedNanos) {
    long pauseNanos = Math.min(MAX_POLL_NANOS, MIN_POLL_NANOS + waitedNanos / 128);
    LockSupport.parkNanos(pauseNanos);
    return pauseNanos;
  }
}
