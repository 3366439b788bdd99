package io.syncline.jdbc;

import io.syncline.core.util.Text;
import io.syncline.jdbc.CheckedSql.Access;
import io.syncline.storage.outbox.Outbox;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.ArrayList;
import java.util.List;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.core.Codes;
import org.sqlite.core.DB;
import org.sqlite.core.SafeStmtPtr;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * The transactions of one connection. With auto-commit off, a transaction begins at its first
 * statement, so an idle connection holds no lock. It begins IMMEDIATE, because SQLite fails a
 * deferred transaction that writes after a merge has committed, whatever the busy timeout. A {@link
 * WriteLockLease} releases that lock if no write follows.
 *
 * <p>Errors and savepoints also start and end transactions, so the state is read from SQLite and
 * compared with what the application expects before each statement.
 */
final class TransactionControl {
  /** An open result of DatabaseMetaData keeps a cancellation in force. */
  private static final int MAX_ATTEMPT_COUNT = 1_000;

  /** SQLite has no setter for {@code changes()}, so this rewrites one row that many times. */
  private static final String RESTORE_CHANGES_SQL =
      """
      WITH RECURSIVE repetition(value) AS (SELECT 1 UNION ALL SELECT 1 FROM repetition LIMIT %d)
      INSERT INTO _syncline_commit_point(sequence, clock, schema_version)
      SELECT (SELECT max(sequence) FROM _syncline_commit_point), 0, 0 FROM repetition WHERE true
      ON CONFLICT DO UPDATE SET clock = clock""";

  /** Returns no row if only the main database has tables in which a statement can change rows. */
  private static final String SELECT_OTHER_TARGETS_SQL =
      """
      SELECT name FROM sqlite_temp_schema WHERE type = 'table'
      UNION ALL SELECT name FROM pragma_database_list WHERE name NOT IN ('main', 'temp')""";

  private final SynclineConnection connection;
  private final DB database;
  private final SafeStmtPtr beginStatement;
  private final SafeStmtPtr commitStatement;
  private final SafeStmtPtr rollbackStatement;
  private final SharedSite site;
  private final SharedDatabase sharedDatabase;
  private final OpenQueries openQueries;
  private final WriteTargets writeTargets;
  private final WalRestartControl restarts;
  private final ApplicationVersion applicationVersion;
  private final ConnectionLocks locks;
  private final LocalTriggerGuard triggerGuard;
  private final WriteLockLease lease;

  /** Whether the application has started a transaction and has not ended it. */
  private boolean isTransactionExpected;

  /** Whether that transaction began with the write lock. */
  private boolean isImmediate;

  /**
   * Its savepoints, outermost first, if one began it. The application then ends it without
   * ROLLBACK.
   */
  private final List<String> savepointNames = new ArrayList<>();

  /** Whether that transaction can have changed the schema. */
  private boolean hasDefinition;

  /** Whether the running statement had a transaction of its own, whose commit was checked. */
  private boolean hasConfirmedCommit;

  private boolean isRollbackPending;
  private boolean isAutoCommit = true;
  private boolean isReadOnly;
  private boolean hasOtherDatabase;
  private boolean isSerializable = true;
  private long reportedChangeCount;

  TransactionControl(
      SynclineConnection connection,
      SharedSite site,
      SharedDatabase sharedDatabase,
      OpenQueries openQueries,
      int schemaVersion)
      throws SQLException {
    this.connection = connection;
    database = connection.getDatabase();
    beginStatement = new JDBC4PreparedStatement(connection, "BEGIN").pointer;
    commitStatement = new JDBC4PreparedStatement(connection, "COMMIT").pointer;
    rollbackStatement = new JDBC4PreparedStatement(connection, "ROLLBACK").pointer;
    this.site = site;
    this.sharedDatabase = sharedDatabase;
    this.openQueries = openQueries;
    writeTargets = new WriteTargets(connection, site);
    restarts =
        new WalRestartControl(
            connection,
            site.getDatabaseFile(),
            openQueries,
            sharedDatabase.getWalVerifier(),
            writeTargets);
    locks = new ConnectionLocks(connection, site, sharedDatabase.getLockMonitor(), openQueries);
    triggerGuard = new LocalTriggerGuard(connection, site.getDatabaseFile());
    applicationVersion = new ApplicationVersion(connection, site, restarts, schemaVersion);
    lease = new WriteLockLease(connection, applicationVersion, locks);
  }

  WriteLockLease getLease() {
    return lease;
  }

  ConnectionLocks getLocks() {
    return locks;
  }

  /** Call before the connection closes. */
  void closeWalGuard() {
    restarts.close();
  }

  /**
   * From now on an auto-commit write may not concern {@code data.db}, so it takes no lock early.
   */
  void recordOtherDatabase() {
    hasOtherDatabase = true;
  }

  /** Returns whether a deferred transaction is open that has the committed schema. */
  boolean isDeferredWithoutDefinition() {
    return isTransactionExpected && !isImmediate && !hasDefinition;
  }

  boolean hasBusyHandler() {
    return restarts.hasBusyHandler();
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

  /** Runs one statement inside the transaction that it needs. A write must run to its end. */
  <T> T runStatement(CheckedSql sql, SqlCall<T> statement) throws SQLException {
    Access access = sql.access();
    try {
      if (access == Access.NONE || access == Access.UTILITY) {
        return statement.call();
      } else if (access == Access.READ && isAutoCommit) {
        locks.checkQuery(isTransactionExpected);
        return statement.call();
      }
      return runInTransaction(sql, statement);
    } catch (SQLException | RuntimeException | Error e) {
      if (locks.isWriteLockKept() && !database.isClosed() && !isInTransaction()) {
        locks.releaseWriteLock(); // The error has ended the transaction.
      }
      throw e;
    }
  }

  private <T> T runInTransaction(CheckedSql sql, SqlCall<T> statement) throws SQLException {
    Access access = sql.access();
    T result;
    boolean isDeferred;
    try {
      result = callWithRetry(sql, statement);
      isDeferred = restarts.isProtecting();
    } catch (SQLiteException e) {
      if (isTransactionExpected && isCommit(sql)) {
        locks.confirmCommit();
      }
      throw e;
    } finally {
      endRestartProtection();
    }
    if (access.isMaintenance()) {
      if (!isTransactionExpected) {
        locks.confirmCommit();
      }
      return result;
    }
    if (access == Access.BEGIN) {
      startWriteTransaction();
      if (!sql.requestsWriteLock()) {
        lease.startLease();
      }
    } else if (access != Access.READ && access != Access.WRITE) {
      trackSavepoint(sql);
      isTransactionExpected = isInTransaction();
    }
    if (!isTransactionExpected && access != Access.READ) {
      lease.endLease();
      boolean isConfirmed = locks.isWriteLockKept() || hasConfirmedCommit;
      locks.releaseWriteLock();
      reportCommit(isDeferred);
      if (!isReadOnly && !isConfirmed && access != Access.ROLLBACK) {
        locks.confirmCommit();
      }
    }
    return result;
  }

  void commitTransaction() throws SQLException {
    if (isTransactionExpected) {
      runStatement(new CheckedSql("COMMIT", Access.COMMIT), () -> database._exec("COMMIT"));
    }
  }

  void rollbackTransaction() throws SQLException {
    if (isTransactionExpected) {
      locks.checkWrite();
    }
    lease.endLease();
    isRollbackPending = true;
    tryStatement(rollbackStatement);
    locks.releaseWriteLock();
    isRollbackPending = false;
    isTransactionExpected = false;
    endRestartProtection();
  }

  private boolean isCommit(CheckedSql sql) {
    return sql.access() == Access.COMMIT
        || (sql.access() == Access.END_SAVEPOINT
            && !savepointNames.isEmpty()
            && sql.isRelease()
            && savepointNames.lastIndexOf(sql.getSavepointName()) == 0);
  }

  private void trackSavepoint(CheckedSql sql) {
    if (sql.access() == Access.SAVEPOINT && (!isTransactionExpected || !savepointNames.isEmpty())) {
      savepointNames.add(sql.getSavepointName());
    } else if (sql.access() == Access.END_SAVEPOINT
        && savepointNames.contains(sql.getSavepointName())) {
      int index = savepointNames.lastIndexOf(sql.getSavepointName());
      savepointNames.subList(sql.isRelease() ? index : index + 1, savepointNames.size()).clear();
    }
  }

  private void endRestartProtection() throws SQLException {
    if (restarts.isProtecting() && !database.isClosed() && !isInTransaction()) {
      restarts.endProtection();
    }
  }

  /** Outside a transaction a busy statement has had no effect, so it can run again. */
  private <T> T callWithRetry(CheckedSql sql, SqlCall<T> statement) throws SQLException {
    Access access = sql.access();
    while (true) {
      try {
        prepareTransaction(sql);
        hasConfirmedCommit = false;
        if (access == Access.WRITE && !isTransactionExpected) {
          if (!hasOtherDatabase || triggerGuard.targetsMainDatabase()) {
            return callInOwnTransaction(statement, /* locksAttached= */ true);
          } else if (applicationVersion.isSet()
              && sql.definition() == null
              && writeTargets.canWriteMainDatabase(sql)) {
            return callInOwnTransaction(statement, /* locksAttached= */ false);
          }
        }

        T result =
            !isImmediate && (!isReadOnly || access.isMaintenance())
                ? callDeferred(sql, statement)
                : statement.call();
        if (access == Access.BEGIN) {
          database._exec("ROLLBACK");
          applicationVersion.beginWriteTransaction(/* locksAttached= */ true);
        }
        return result;
      } catch (SQLiteException e) {
        if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code) {
          throw ConstraintErrors.translateError(connection, e);
        } else if (isTransactionExpected || !openQueries.detachQueries()) {
          throw addBusyAdvice(e);
        }
      }
    }
  }

  /** A deferred transaction certainly holds the write lock once it has changed a row of data.db. */
  private <T> T callDeferred(CheckedSql sql, SqlCall<T> statement) throws SQLException {
    if (sql.access() == Access.WRITE || sql.access().isMaintenance()) {
      locks.prepareDeferredWrite();
    }
    long changeCount = database.total_changes();
    T result = restarts.callProtected(sql, statement);
    if (isTransactionExpected
        && sql.access() == Access.WRITE
        && !hasOtherDatabase
        && !locks.isWriteLockKept()
        && database.total_changes() != changeCount
        && connection.queryTexts(SELECT_OTHER_TARGETS_SQL).isEmpty()) {
      locks.keepWriteLock();
    }
    return result;
  }

  private static SQLiteException addBusyAdvice(SQLiteException failure) {
    return new SQLiteException(
        failure.getMessage()
            + "; either another connection held a write transaction beyond busyTimeout or the query"
            + " timeout, or this one wrote in a deferred transaction after reading."
            + " Use BEGIN IMMEDIATE",
        failure.getResultCode());
  }

  private void prepareTransaction(CheckedSql sql) throws SQLException {
    Access access = sql.access();
    reconcileState(sql);
    if (!isTransactionExpected) {
      locks.releaseWriteLock();
      isImmediate = false;
      hasDefinition = false;
      lease.endLease();
      savepointNames.clear();
      triggerGuard.clearChanges();
      locks.prepareTransaction();
    } else if (access == Access.WRITE || access == Access.READ) {
      locks.checkWrite();
    } else {
      if (isCommit(sql)) {
        triggerGuard.checkCommit();
        if (isInTransaction() && !isReadOnly) {
          applicationVersion.checkCommit();
        }
      }
      locks.checkCommit();
      if (isCommit(sql) && !isImmediate && isInTransaction()) {
        applicationVersion.checkDeferredCommit();
      }
    }
    triggerGuard.recordChange(sql.definition());
    hasDefinition |= sql.definition() != null;
    if (access == Access.WRITE && isReadOnly) {
      throw new SQLException("the connection is read-only; call setReadOnly(false) to write");
    } else if (isTransactionExpected) {
      if (access != Access.READ && access != Access.COMMIT && access != Access.ROLLBACK) {
        lease.retainLock();
      }
      if (isImmediate && access != Access.READ && access != Access.ROLLBACK && !lease.isExpired()) {
        locks.keepWriteLock();
      }
      return;
    } else if (access == Access.MAINTENANCE
        || (access == Access.READ && !isSerializable && !isReadOnly)) {
      return;
    } else if (isReadOnly) {
      if (!isAutoCommit) {
        openQueries.detachQueries(); // They hold the snapshot of an earlier transaction.
        database._exec("BEGIN");
        isTransactionExpected = true;
      }
      return;
    }
    sharedDatabase.anchorClock();
    if (!isAutoCommit) {
      applicationVersion.beginWriteTransaction(/* locksAttached= */ true);
      startWriteTransaction();
      if (access == Access.READ) {
        lease.startLease();
      } else if (access == Access.WRITE) {
        locks.keepWriteLock();
      }
    } else if (access == Access.WRITE && site.claimCommitPoint()) {
      callInOwnTransaction(this::recordCommitPoint, /* locksAttached= */ true);
    } else if (access == Access.BEGIN_DEFERRED || access == Access.SAVEPOINT) {
      applicationVersion.prepareDeferredTransaction();
    }
  }

  /** Like auto-commit, it also commits what a statement with OR FAIL wrote before it failed. */
  private <T> T callInOwnTransaction(SqlCall<T> statement, boolean locksAttached)
      throws SQLException {
    applicationVersion.beginWriteTransaction(locksAttached);
    try {
      locks.keepWriteLock();
      T result;
      try {
        result = statement.call();
      } catch (SQLException e) {
        if (e.getErrorCode() == Codes.SQLITE_CONSTRAINT) {
          applicationVersion.checkCommit();
          locks.checkCommit();
          tryStatement(commitStatement);
          locks.confirmCommit();
        }
        throw e;
      }
      triggerGuard.checkCommit();
      applicationVersion.checkCommit();
      locks.checkCommit();
      try {
        database._exec("COMMIT");
      } finally {
        locks.confirmCommit();
      }
      locks.releaseWriteLock();
      hasConfirmedCommit = true;
      return result;
    } catch (SQLException | RuntimeException | Error e) {
      if (!database.isClosed()) {
        rollbackTransaction();
      }
      throw e;
    }
  }

  private void reconcileState(CheckedSql sql) throws SQLException {
    Access access = sql.access();
    if (isRollbackPending) {
      rollbackTransaction();
    }
    if (isInTransaction() == isTransactionExpected) {
      return;
    } else if (!isTransactionExpected) {
      // sqlite-jdbc runs BEGIN and COMMIT after an auto-commit statement, and that COMMIT can fail.
      database._exec("COMMIT");
    } else if (access == Access.ROLLBACK) {
      database._exec("BEGIN"); // SQLite fails a ROLLBACK outside a transaction.
    } else if (isAutoCommit
        && (access == Access.BEGIN
            || access == Access.BEGIN_DEFERRED
            || (access == Access.END_SAVEPOINT
                && savepointNames.lastIndexOf(sql.getSavepointName()) == 0))) {
      isTransactionExpected = false;
    } else {
      throw new SQLTransactionRollbackException(
          Text.format(
              "an earlier error rolled this transaction back; %s and run it again",
              isAutoCommit ? "end it with ROLLBACK" : "call rollback()"));
    }
  }

  /** A transaction's start is a commit point, and recording it there costs no extra fsync. */
  private void startWriteTransaction() throws SQLException {
    isTransactionExpected = true;
    isImmediate = true;
    if (site.claimCommitPoint()) {
      recordCommitPoint();
    }
  }

  /** Preserves {@code changes()}, which the application's next statement can read. */
  private boolean recordCommitPoint() throws SQLException {
    long previousCount = database.total_changes();
    database._exec(
        Outbox.RECORD_COMMIT_POINT_SQL
            + ";"
            + Text.format(RESTORE_CHANGES_SQL, database.changes()));
    reportedChangeCount += database.total_changes() - previousCount;
    return true;
  }

  private void reportCommit(boolean isDeferred) throws SQLException {
    long changeCount = database.total_changes();
    if (changeCount != reportedChangeCount) {
      site.recordCommit(changeCount - reportedChangeCount);
      reportedChangeCount = changeCount;
      if (isDeferred) {
        restarts.awaitRecoverableCommit();
      }
    }
  }

  /** sqlite-jdbc does not expose sqlite3_get_autocommit, but BEGIN fails inside a transaction. */
  private boolean isInTransaction() throws SQLException {
    return !tryStatement(beginStatement) || !tryStatement(commitStatement);
  }

  /** Ignores a cancellation, returns false for SQLITE_ERROR, and throws for any other failure. */
  private boolean tryStatement(SafeStmtPtr statement) throws SQLException {
    int resultCode;
    for (int attemptCount = 1; ; attemptCount++) {
      resultCode = statement.safeRunInt(DB::step);
      statement.safeRunInt(DB::reset);
      if (resultCode != Codes.SQLITE_INTERRUPT || attemptCount == MAX_ATTEMPT_COUNT) {
        break;
      }
      openQueries.abortQueries();
    }
    if (resultCode != Codes.SQLITE_DONE && resultCode != Codes.SQLITE_ERROR) {
      database.throwex(resultCode);
    }
    return resultCode == Codes.SQLITE_DONE;
  }
}
