package io.syncline.jdbc;

import io.syncline.jdbc.CheckedSql.Access;
import io.syncline.storage.capture.Outbox;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.core.DB;

/**
 * The transaction state of one connection. With auto-commit off, a transaction begins at its first
 * statement, so an idle connection holds no lock. It begins IMMEDIATE, because SQLite fails a
 * deferred transaction that writes after a merge has committed, whatever the busy timeout.
 */
final class TransactionControl {
  private enum State {
    IDLE,
    ACTIVE,
    /** SQLite rolled the transaction back after an error, and the application has yet to. */
    ABORTED
  }

  private final DB database;
  private final SharedSite site;
  private final OpenQueries openQueries;
  private State state = State.IDLE;
  private boolean isAutoCommit = true;
  private boolean isReadOnly;
  private boolean isSerializable = true;
  private long reportedChangeCount;

  TransactionControl(DB database, SharedSite site, OpenQueries openQueries) {
    this.database = database;
    this.site = site;
    this.openQueries = openQueries;
  }

  boolean isAutoCommit() {
    return isAutoCommit;
  }

  void setAutoCommit(boolean isEnabled) throws SQLException {
    if (isEnabled && !isAutoCommit) {
      commitTransaction();
    }
    isAutoCommit = isEnabled;
  }

  boolean isReadOnly() {
    return isReadOnly;
  }

  void setReadOnly(boolean isEnabled) {
    isReadOnly = isEnabled;
  }

  boolean isSerializable() {
    return isSerializable;
  }

  /** Without serializability, the queries before a transaction's first write take no lock. */
  void setSerializable(boolean isEnabled) {
    isSerializable = isEnabled;
  }

  /** Runs one statement inside the transaction that it needs. */
  <T> T runStatement(Access access, SqlCall<T> statement) throws SQLException {
    if (access == Access.NONE || (access == Access.READ && isAutoCommit)) {
      return statement.call();
    }
    T result;
    try {
      result = callWithRetry(access, statement);
      if (access == Access.BEGIN) {
        startWriteTransaction();
      }
    } catch (SQLException e) {
      throw handleFailure(e);
    }
    if (access == Access.BEGIN_DEFERRED || access == Access.END) {
      state = access == Access.END ? State.IDLE : State.ACTIVE;
    }
    if (state == State.IDLE && access != Access.READ) {
      reportCommit();
    }
    return result;
  }

  void commitTransaction() throws SQLException {
    if (state != State.IDLE) {
      runStatement(Access.END, () -> database._exec("COMMIT"));
    }
  }

  void rollbackTransaction() throws SQLException {
    if (state == State.ACTIVE && isInTransaction()) {
      database._exec("ROLLBACK");
    }
    state = State.IDLE;
  }

  /** Outside a transaction a busy statement has had no effect, so it can run again. */
  private <T> T callWithRetry(Access access, SqlCall<T> statement) throws SQLException {
    while (true) {
      try {
        prepareTransaction(access);
        return statement.call();
      } catch (SQLException e) {
        if (!isBusy(e) || state != State.IDLE || !openQueries.detachQueries()) {
          throw e;
        }
      }
    }
  }

  private static boolean isBusy(SQLException failure) {
    return failure.getErrorCode() == SQLiteErrorCode.SQLITE_BUSY.code;
  }

  private void prepareTransaction(Access access) throws SQLException {
    if (state == State.ABORTED) {
      throw new SQLTransactionRollbackException(
          "an earlier error rolled this transaction back; call rollback() and run it again");
    } else if (access == Access.WRITE && isReadOnly) {
      throw new SQLException("the connection is read-only; call setReadOnly(false) to write");
    } else if (state == State.ACTIVE || (access == Access.READ && !isSerializable)) {
      return;
    } else if (isReadOnly) {
      if (!isAutoCommit) {
        database._exec("BEGIN");
        state = State.ACTIVE;
      }
      return;
    }
    site.signalWriter();
    if (!isAutoCommit) {
      database._exec("BEGIN IMMEDIATE");
      startWriteTransaction();
    } else if (access == Access.WRITE && site.claimCommitPoint() && !isInTransaction()) {
      database._exec(Outbox.RECORD_COMMIT_POINT_SQL);
    }
  }

  /** A transaction's start is a commit point, and recording it there costs no extra fsync. */
  private void startWriteTransaction() throws SQLException {
    state = State.ACTIVE;
    if (site.claimCommitPoint()) {
      database._exec(Outbox.RECORD_COMMIT_POINT_SQL);
    }
  }

  private void reportCommit() throws SQLException {
    long changeCount = database.total_changes();
    if (changeCount != reportedChangeCount) {
      site.recordCommit(changeCount - reportedChangeCount);
      reportedChangeCount = changeCount;
    }
  }

  private SQLException handleFailure(SQLException failure) throws SQLException {
    if (state == State.ACTIVE && !isInTransaction()) {
      state = isAutoCommit ? State.IDLE : State.ABORTED;
    }
    if (failure instanceof SQLiteException sqliteFailure && isBusy(failure)) {
      return new SQLiteException(
          failure.getMessage()
              + "; either another connection held a write transaction beyond busyTimeout, or this"
              + " one wrote in a deferred transaction after reading. Use BEGIN IMMEDIATE",
          sqliteFailure.getResultCode());
    }
    return failure;
  }

  /** sqlite-jdbc does not expose sqlite3_get_autocommit, but BEGIN fails inside a transaction. */
  private boolean isInTransaction() throws SQLException {
    try {
      database._exec("BEGIN");
    } catch (SQLiteException e) {
      return true;
    }
    database._exec("ROLLBACK");
    return false;
  }
}
