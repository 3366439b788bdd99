package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Leaves the write lock to applications between two transactions. SQLite has no queue for the lock:
 * a waiting client sleeps and retries, so it needs a pause as long as its sleep.
 *
 * <p>The pauses depend on the time for which the lock was held, so a simulated clock, under which
 * transactions take no time, causes none. See journal/merge-pacing.md.
 */
public final class WriterHandoff {
  /** Without a sign of a writer, the lock is held this long before a pause looks for one. */
  private static final long MAX_UNPAUSED_MILLIS = 2_000;

  /** The longest sleep of SQLite's busy handler, and a margin for the wake-up. */
  private static final long MAX_RETRY_MILLIS = 103;

  /** The same within the first 128 ms of a wait. */
  private static final long SHORT_RETRY_MILLIS = 28;

  /** A contended transaction holds the lock longer only if one batch exceeds its budget. */
  private static final long MAX_SHORT_LOCK_MILLIS = 128;

  /** Commits that were queued behind the lock follow each other within this time. */
  private static final long MAX_QUEUED_GAP_MILLIS = 10;

  private static final long MAX_QUEUE_MILLIS = 250;
  private static final long MAX_NEXT_COMMIT_MILLIS = 110;
  private static final long POLL_NANOS = 1_000_000;

  private final Database database;
  private final Clock clock;
  private final WriterActivity activity;

  /** For how long the lock was held since a waiting writer certainly had its turn. */
  private long lockMillis;

  private long lastTransactionMillis;
  private long releaseMillis;
  private long dataVersion;

  /** {@code database} is outside a transaction during every call. */
  public WriterHandoff(Database database, Clock clock, WriterActivity activity) {
    this.database = database;
    this.clock = clock;
    this.activity = activity;
  }

  WriterActivity getActivity() {
    return activity;
  }

  /** Lets waiting writers commit, and then runs {@code transaction} on any connection. */
  public <T> T callAfterWriters(Supplier<T> transaction) {
    awaitWriters();
    long startNanos = clock.getMonotonicNanos();
    try {
      return transaction.get();
    } finally {
      lastTransactionMillis = TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - startNanos);
      lockMillis += lastTransactionMillis;
      releaseMillis = getNowMillis();
      dataVersion = readDataVersion();
    }
  }

  /** Waits briefly for an active writer's next commit. See {@link #awaitUnqueuedCommit}. */
  void awaitNextCommit() {
    if (lastTransactionMillis > MAX_SHORT_LOCK_MILLIS && activity.isActive()) {
      dataVersion = readDataVersion();
      awaitCommit(getNowMillis() + MAX_NEXT_COMMIT_MILLIS);
    }
  }

  void awaitWriters() {
    boolean isWriterActive = activity.isActive();
    long gapMillis = getNowMillis() - releaseMillis;
    if (gapMillis > lastTransactionMillis) {
      lockMillis = 0;
    } else if (isWriterActive && lockMillis <= MAX_SHORT_LOCK_MILLIS) {
      long pauseMillis = Math.min(lockMillis / 2, SHORT_RETRY_MILLIS) - gapMillis;
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
      lockMillis = pollCommit() ? 0 : lockMillis;
    } else if (isWriterActive || lockMillis >= MAX_UNPAUSED_MILLIS) {
      // The site's bookkeeping may have held the lock during the gap.
      long deadlineMillis = (isWriterActive ? getNowMillis() : releaseMillis) + MAX_RETRY_MILLIS;
      if (awaitCommit(deadlineMillis) || awaitRunningTransaction()) {
        awaitUnqueuedCommit();
      }
      lockMillis = 0;
    }
  }

  /**
   * The next transaction starts right after a commit that did not wait, when a periodic writer
   * needs the lock latest. That takes the writer's period off its longest wait.
   */
  private void awaitUnqueuedCommit() {
    long deadlineMillis = getNowMillis() + Math.min(lockMillis, MAX_QUEUE_MILLIS);
    long previousMillis;
    do {
      previousMillis = getNowMillis();
    } while (awaitCommit(Math.min(deadlineMillis, previousMillis + MAX_NEXT_COMMIT_MILLIS))
        && getNowMillis() - previousMillis <= MAX_QUEUED_GAP_MILLIS);
  }

  /** Returns whether another connection committed before {@code deadlineMillis}. */
  private boolean awaitCommit(long deadlineMillis) {
    for (long pollCount = deadlineMillis - getNowMillis();
        pollCount > 0 && getNowMillis() < deadlineMillis;
        pollCount--) {
      if (pollCommit()) {
        return true;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return false;
  }

  /** A writer that has the lock may still be in its fsync. Returns whether one committed. */
  private boolean awaitRunningTransaction() {
    database.executeScript("BEGIN IMMEDIATE; ROLLBACK");
    return pollCommit();
  }

  private boolean pollCommit() {
    long previousVersion = dataVersion;
    dataVersion = readDataVersion();
    return dataVersion != previousVersion;
  }

  private long readDataVersion() {
    return database.queryLong("PRAGMA data_version");
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
