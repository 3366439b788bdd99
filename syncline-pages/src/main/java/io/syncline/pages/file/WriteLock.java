package io.syncline.pages.file;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.LockWait;
import io.syncline.pages.sqlite.LockWaitLimit;
import io.syncline.pages.sqlite.StorageException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * SQLite's write lock, for one transaction. Thread-safe; a thread that needs the lock to stay held
 * synchronizes on this object.
 *
 * <p>The connection runs only BEGIN IMMEDIATE and COMMIT. Any write on it would commit over the
 * page writer's frames, and ROLLBACK would adopt the new wal-index header with a stale page cache.
 */
final class WriteLock {
  /** SQLite's busy handler sleeps too long to find the gaps between a busy client's commits. */
  private static final long MIN_POLL_NANOS = 20_000;

  private static final long MAX_POLL_NANOS = 2_000_000;
  private static final long CHECKPOINT_PROBE_NANOS = 50_000_000;
  private static final long TIMEOUT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Database.BUSY_TIMEOUT_MILLIS);

  /** Holds follow each other freely for this long, so that a client gets in after 78 ms. */
  private static final long MAX_BURST_NANOS = 50_000_000;

  /** The default busy handler sleeps for up to 25 ms, or half of its wait so far, or 100 ms. */
  private static final long MIN_PAUSE_NANOS = 26_000_000;

  private static final long MAX_PAUSE_NANOS = 101_000_000;

  private final Database connection;
  private final Clock clock;
  private final BooleanSupplier isCheckpointRunning;
  private final LongSupplier waitLimitMillis = LockWaitLimit.getLimitMillis();
  private final BooleanSupplier hasLostLocks;
  private final WriteLockKeeper keeper;
  private boolean isHeld;

  /** Whether the last acquisition passed {@link #checkLocks}, so that writes can have followed. */
  private boolean hadLocks;

  private long burstStartNanos;
  private long acquireNanos;
  private long releaseNanos;
  private volatile long pauseEndNanos;
  private long maxHoldNanos;

  WriteLock(Database connection, Clock clock, BooleanSupplier isCheckpointRunning) {
    this.isCheckpointRunning = isCheckpointRunning;
    this.connection = connection;
    hasLostLocks = LockMonitor.watchLocks(connection.getFile());
    keeper = WriteLockKeeper.createKeeper(connection.getFile());
    this.clock = clock;
    pauseEndNanos = clock.getMonotonicNanos();
    releaseNanos = pauseEndNanos - MIN_PAUSE_NANOS;
  }

  synchronized boolean isHeld() {
    return isHeld;
  }

  synchronized long getMaxHoldNanos() {
    return maxHoldNanos;
  }

  /** Returns the rest of the pause that lets every waiting client retry. */
  long getRemainingPauseNanos() {
    return pauseEndNanos - clock.getMonotonicNanos();
  }

  /** Gives way to a client's blocking checkpoint, which holds the lock and waits for the pin. */
  synchronized void acquireLock() {
    // A permit left by an earlier unpark ends the first call at once.
    LockSupport.parkNanos(getRemainingPauseNanos());
    LockSupport.parkNanos(getRemainingPauseNanos());
    try (LockWait unused = LockWait.startWait(connection.getFile(), clock)) {
      pollLock();
    }
    isHeld = true;
    keeper.keepLock();
    acquireNanos = clock.getMonotonicNanos();
    if (acquireNanos - releaseNanos >= MIN_PAUSE_NANOS) {
      burstStartNanos = acquireNanos;
    }
    hadLocks = false;
    checkLocks();
    hadLocks = true;
  }

  private void pollLock() {
    long waitedNanos = 0;
    long nextProbeNanos = CHECKPOINT_PROBE_NANOS;
    int checkpointProbeCount = 0;
    while (!tryBeginTransaction()) {
      if (waitedNanos > nextProbeNanos) {
        nextProbeNanos += CHECKPOINT_PROBE_NANOS;
        checkpointProbeCount = isCheckpointRunning.getAsBoolean() ? checkpointProbeCount + 1 : 0;
      }
      if (waitedNanos > TIMEOUT_NANOS
          || TimeUnit.NANOSECONDS.toMillis(waitedNanos) > waitLimitMillis.getAsLong()
          || checkpointProbeCount > 1
          || Thread.currentThread().isInterrupted()) {
        throw new PageWriteAbortedException("another connection holds the write lock");
      }
      long pollNanos = Math.min(MAX_POLL_NANOS, MIN_POLL_NANOS + waitedNanos / 256);
      LockSupport.parkNanos(pollNanos);
      waitedNanos += pollNanos;
    }
  }

  /** Aborts if the process has lost its locks since the transaction began. */
  void checkLocks() {
    if (hasLostLocks.getAsBoolean()) {
      throw new PageWriteAbortedException(LockMonitor.LOCK_LOSS_PROBLEM);
    }
  }

  /** Releases the lock if it is held. */
  synchronized void releaseLock() {
    if (isHeld) {
      isHeld = false;
      boolean wasKept = keeper.isKept();
      try {
        connection.execute("COMMIT");
      } finally {
        keeper.releaseLock();
      }
      if (hadLocks && !wasKept && hasLostLocks.getAsBoolean()) {
        LockMonitor.recordUnlockedWrite(connection.getFile(), clock.getEpochMillis());
      }
      long nowNanos = clock.getMonotonicNanos();
      maxHoldNanos = Math.max(maxHoldNanos, nowNanos - acquireNanos);
      releaseNanos = nowNanos;
      long burstNanos = nowNanos - burstStartNanos;
      if (burstNanos >= MAX_BURST_NANOS) {
        pauseEndNanos =
            nowNanos + Math.max(MIN_PAUSE_NANOS, Math.min(MAX_PAUSE_NANOS, burstNanos / 2));
      }
    }
  }

  private boolean tryBeginTransaction() {
    try {
      connection.execute("BEGIN IMMEDIATE");
      return true;
    } catch (StorageException e) {
      if (e.isBusy()) {
        return false;
      }
      throw new PageWriteAbortedException("cannot take the write lock", e);
    }
  }
}
