package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.storage.page.file.LockMonitor;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientConnectionException;

/**
 * Closes a connection whose files were replaced, or whose transaction lost its locks. A rollback
 * would not do, because SQLite would keep cached pages that another process has changed since.
 */
final class ConnectionLocks {
  private static final String CONNECTION_FAILURE_STATE = "08006";

  private final Connection connection;
  private final LockMonitor monitor;
  private long initialLossCount;

  ConnectionLocks(Connection connection, LockMonitor monitor) {
    this.connection = connection;
    this.monitor = monitor;
  }

  /** Call before a transaction takes its first lock. */
  void prepareTransaction() throws SQLException {
    runCheck(
        "nothing was written",
        () -> {
          initialLossCount = monitor.readLossCount();
          monitor.checkFiles();
        });
  }

  /** Call before a write inside a transaction, which can spill pages to the WAL. */
  void checkWrite() throws SQLException {
    runCheck("the transaction was rolled back", this::checkNoLoss);
  }

  void checkQuery() throws SQLException {
    runCheck("nothing was read", monitor::checkFiles);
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
