package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.pages.file.LockMonitor;
import io.syncline.pages.file.WriteLockKeeper;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;
import org.sqlite.core.DB;

/**
 * Closes a connection whose files were replaced, or whose transaction or query lost its locks. A
 * rollback would not do, because SQLite would keep cached pages that another process has changed
 * since.
 */
final class ConnectionLocks {
  private static final String CONNECTION_FAILURE_STATE = "08006";
  private static final int SPILL_KIBIBYTES = 64 << 10;
  private static final String INVALID_QUERY_OUTCOME = "the open query can have inconsistent rows";

  private final SynclineConnection connection;
  private final SharedSite site;
  private final LockMonitor monitor;
  private final OpenQueries openQueries;
  private final WriteLockKeeper keeper;
  private long initialLossCount;
  private boolean canSpill;

  ConnectionLocks(
      SynclineConnection connection,
      SharedSite site,
      LockMonitor monitor,
      OpenQueries openQueries) {
    this.site = site;
    this.connection = connection;
    this.monitor = monitor;
    this.openQueries = openQueries;
    keeper = new WriteLockKeeper(monitor);
  }

  /**
   * Call before a write or commit, if the connection certainly holds the write lock unless another
   * thread has closed it. sqlite-jdbc closes it under the monitor of its {@link DB}.
   */
  void keepWriteLock() throws SQLException {
    DB database = connection.getDatabase();
    synchronized (database) {
      if (database.isClosed()) {
        throw new SQLException("database connection closed");
      } else if (keeper.isKept()) {
        return;
      }
      keeper.keepLock();
    }
    checkWrite();
    setSpilling(keeper.isKept());
  }

  /** Call before a write of a transaction that may not hold the write lock yet. */
  void prepareDeferredWrite() throws SQLException {
    setSpilling(keeper.isKept());
  }

  boolean isWriteLockKept() {
    return keeper.isKept();
  }

  /** Call once the transaction has ended or the connection has closed, from any thread. */
  void releaseWriteLock() {
    synchronized (connection.getDatabase()) {
      keeper.releaseLock();
    }
  }

  /** No lock check precedes a spill of changed pages to the WAL, so it needs a kept write lock. */
  private void setSpilling(boolean isEnabled) throws SQLException {
    if (isEnabled != canSpill && monitor.canDetectLoss()) {
      connection
          .getDatabase()
          ._exec("PRAGMA main.cache_spill = " + (isEnabled ? -SPILL_KIBIBYTES : Integer.MAX_VALUE));
      canSpill = isEnabled;
    }
  }

  /** Call before a transaction takes its first lock. */
  void prepareTransaction() throws SQLException {
    if (openQueries.hasSnapshot()) {
      checkRows();
    }
    runCheck(
        "nothing was written",
        () -> {
          initialLossCount = monitor.readLossCount();
          monitor.checkFiles();
        });
  }

  /** Call before a statement inside a transaction. */
  void checkWrite() throws SQLException {
    runCheck("the transaction was rolled back", this::checkNoLoss);
  }

  /** Call before a query. It shares the snapshot of an open transaction or an unfinished query. */
  void checkQuery(boolean isInTransaction) throws SQLException {
    boolean hasSnapshot = isInTransaction || openQueries.hasSnapshot();
    runCheck(
        isInTransaction ? "the transaction was rolled back" : "nothing was read",
        () -> {
          monitor.checkFiles();
          if (hasSnapshot) {
            checkNoLoss();
          } else {
            initialLossCount = monitor.readIndexLossCount();
          }
        });
  }

  /** Throws unless the snapshot was locked while the preceding rows were read. */
  void checkRows() throws SQLException {
    runCheck(INVALID_QUERY_OUTCOME, this::checkNoLoss);
  }

  /** Returns whether an earlier check of any connection has detected a loss for this one. */
  boolean hasKnownLoss() {
    return monitor.getKnownLossCount() != initialLossCount;
  }

  void checkCommit() throws SQLException {
    runCheck(
        "the transaction was rolled back",
        () -> {
          monitor.readLossCount();
          checkNoLoss();
          monitor.checkFiles();
        });
  }

  /** Call after a commit of changes, whose pages reach the WAL later than {@link #checkCommit}. */
  void confirmCommit() throws SQLException {
    runCheck(
        "the commit may or may not be stored",
        () -> {
          if (monitor.readIndexLossCount() != initialLossCount && !keeper.isKept()) {
            LockMonitor.recordUnlockedWrite(
                site.getDatabaseFile(), site.getClock().getEpochMillis());
            throw new SynclineException(LockMonitor.LOCK_LOSS_PROBLEM);
          }
        });
  }

  private void checkNoLoss() {
    if (monitor.readIndexLossCount() != initialLossCount) {
      throw new SynclineException(LockMonitor.LOCK_LOSS_PROBLEM);
    }
  }

  private void runCheck(String outcome, Runnable check) throws SQLException {
    try {
      check.run();
    } catch (SynclineException e) {
      try (connection) {
        throw new SQLNonTransientConnectionException(
            outcome + " and the connection is closed: " + e.getMessage(),
            CONNECTION_FAILURE_STATE,
            e);
      }
    }
  }
}
