package io.syncline.pages.wal;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.file.LockMonitor;
import io.syncline.pages.file.WriteLockKeeper;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.LockWait;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.pages.sqlite.TransactionScheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * Begins every write transaction of a replica, and leaves the write lock to applications between
 * them. Confined to the replica's thread.
 *
 * <p>SQLite has no queue for the lock, and a waiting client leaves no trace: it sleeps and retries.
 * So after holding the lock, the scheduler always pauses for as long as such a client can sleep.
 * Under a simulated clock, transactions take no time and cause no pause.
 */
public final class WriteScheduler implements TransactionScheduler {
  /** The sleeps of SQLite's default busy handler, in order. The last one repeats. */
  private static final int[] BUSY_SLEEP_MILLIS = {1, 2, 5, 10, 15, 20, 25, 25, 25, 50, 50, 100};

  private static final long WAKE_UP_MARGIN_MILLIS = 2;

  /** Transactions follow each other without a pause until they have held the lock this long. */
  private static final long MAX_UNPAUSED_MILLIS = 25;

  private static final long MIN_IDLE_MILLIS = 500;

  private final WalManager walManager;
  private final Clock clock;
  private final LongConsumer sleeper;

  /** The earliest time since which a client can have been waiting. */
  private long waitStartMillis;

  private boolean isCacheStale;
  private long acquireMillis;
  private long releaseMillis;
  private BooleanSupplier hasLostLocks = () -> false;
  private @Nullable WriteLockKeeper keeper;

  /** Whether no other process can have written since the transaction began. */
  private boolean isExclusive;

  /** {@code sleeper} blocks the calling thread for the given nanoseconds. */
  public WriteScheduler(WalManager walManager, Clock clock, LongConsumer sleeper) {
    this.walManager = walManager;
    this.clock = clock;
    this.sleeper = sleeper;
    releaseMillis = getNowMillis() - MIN_IDLE_MILLIS;
    acquireMillis = releaseMillis;
    waitStartMillis = releaseMillis;
  }

  /** Takes over the write transactions, checkpoints and WAL truncation of {@code database}. */
  public void registerConnection(Database database) {
    database.executeScript("PRAGMA wal_autocheckpoint = 0; PRAGMA journal_size_limit = -1");
    database.setScheduler(this);
  }

  public WalManager getWalManager() {
    return walManager;
  }

  /** Returns for how long the last transaction held the write lock. */
  public long getLastLockMillis() {
    return releaseMillis - acquireMillis;
  }

  @Override
  public void beginTransaction(Database database) {
    awaitWaitingWriters();
    hasLostLocks = LockMonitor.watchLocks(database.getFile());
    try (LockWait unused = LockWait.startWait(database.getFile(), clock)) {
      walManager.beginTransaction(database);
    }
    keeper = WriteLockKeeper.createKeeper(database.getFile());
    keeper.keepLock();
    isExclusive = keeper.isKept() && !checkLoss();
    acquireMillis = getNowMillis();
    if (getRemainingPauseMillis() <= 0) {
      waitStartMillis = acquireMillis;
    }
  }

  /** {@link #checkCommit} repeats a failed check, when it can roll the transaction back. */
  private boolean checkLoss() {
    try {
      return hasLostLocks.getAsBoolean();
    } catch (SynclineException e) {
      return true;
    }
  }

  @Override
  public void checkCommit(Database database) {
    if (hasLostLocks.getAsBoolean()) {
      isCacheStale = true;
      throw new StorageException(
          database.getFile(),
          new SQLiteException(LockMonitor.LOCK_LOSS_PROBLEM, SQLiteErrorCode.SQLITE_BUSY));
    }
  }

  @Override
  public void endTransaction(Database database) {
    if (keeper != null) {
      keeper.releaseLock();
    }
    releaseMillis = getNowMillis();
    walManager.endTransaction(database);
    if (hasLostLocks.getAsBoolean() && !isExclusive) {
      LockMonitor.recordUnlockedWrite(database.getFile(), clock.getEpochMillis());
    }
    if (isCacheStale) {
      // ROLLBACK adopts other processes' commits without invalidating the page cache.
      database.executeScript("PRAGMA shrink_memory");
      isCacheStale = false;
    }
  }

  /** Returns when each client that earlier transactions have blocked for long has retried. */
  public void awaitWaitingWriters() {
    long pauseMillis = getRemainingPauseMillis();
    if (releaseMillis - waitStartMillis >= MAX_UNPAUSED_MILLIS
        && pauseMillis > 0
        && !walManager.getWritePause().isActive()) {
      sleeper.accept(TimeUnit.MILLISECONDS.toNanos(pauseMillis));
    }
  }

  /** Shrinks a large WAL file through {@code database}, unless a transaction has just ended. */
  public void trimIdleWal(Database database) {
    if (getNowMillis() - releaseMillis >= MIN_IDLE_MILLIS) {
      walManager.trimFile(database);
    }
  }

  private long getRemainingPauseMillis() {
    long sleepMillis = getBusySleepMillis(releaseMillis - waitStartMillis);
    return releaseMillis + sleepMillis + WAKE_UP_MARGIN_MILLIS - getNowMillis();
  }

  /** Returns the length of the sleep that a client is in after {@code waitedMillis}. */
  private static int getBusySleepMillis(long waitedMillis) {
    long totalMillis = 0;
    for (int sleepMillis : BUSY_SLEEP_MILLIS) {
      totalMillis += sleepMillis;
      if (totalMillis > waitedMillis) {
        return sleepMillis;
      }
    }
    return BUSY_SLEEP_MILLIS[BUSY_SLEEP_MILLIS.length - 1];
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
