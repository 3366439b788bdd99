package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.pages.file.LockMonitor;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;

/**
 * Closes a connection whose files were replaced, or whose transaction or query lost its locks. A
 * rollback would not do, because SQLite would keep cached pages that another process has changed
 * since.
 */
final class ConnectionLocks {
  private static final String CONNECTION_FAILURE_STATE = "08006";
  private static final String INVALID_QUERY_OUTCOME = "the open query can have inconsistent rows";

  private final Connection connection;
  private final SharedSite site;
  private final LockMonitor monitor;
  private final OpenQueries openQueries;
  private long initialLossCount;

  ConnectionLocks(
      Connection connection, SharedSite site, LockMonitor monitor, OpenQueries openQueries) {
    this.site = site;
    this.connection = connection;
    this.monitor = monitor;
    this.openQueries = openQueries;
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

  /** Call before a statement inside a transaction. A write can spill pages to the WAL. */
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
          if (monitor.readIndexLossCount() != initialLossCount) {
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
