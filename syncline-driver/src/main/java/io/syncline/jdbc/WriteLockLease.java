package io.syncline.jdbc;

import io.syncline.core.sql.SqlText;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;
import org.sqlite.ProgressHandler;
import org.sqlite.core.Codes;
import org.sqlite.core.DB;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * Limits how long a transaction that has only read holds the write lock. When the lease expires,
 * the transaction continues on its snapshot without the lock. Its first write then takes the lock
 * again, and succeeds if its queries still have the same results, so it stays serializable.
 *
 * <p>Guarded by the connection's monitor.
 */
final class WriteLockLease {
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int INSTRUCTIONS_PER_CHECK = 10_000;
  static final String SERIALIZATION_FAILURE_STATE = "40001";

  private enum State {
    /** There is no transaction, or it keeps its locks until it ends. */
    INACTIVE,
    HELD,
    EXPIRED
  }

  private final SynclineConnection connection;
  private final ApplicationVersion applicationVersion;
  private final ConnectionLocks locks;
  private final ReadSet readSet = new ReadSet();
  private State state = State.INACTIVE;
  private long startNanos;
  private long initialChangeCount;
  private boolean isTimerPending;
  private boolean canStopQuery;
  private boolean hasStoppedQuery;

  WriteLockLease(
      SynclineConnection connection, ApplicationVersion applicationVersion, ConnectionLocks locks)
      throws SQLException {
    this.connection = connection;
    this.applicationVersion = applicationVersion;
    this.locks = locks;
    ProgressHandler.setHandler(
        connection,
        INSTRUCTIONS_PER_CHECK,
        new ProgressHandler() {
          @Override
          protected int progress() {
            hasStoppedQuery =
                canStopQuery
                    && state == State.HELD
                    && System.nanoTime() - startNanos >= DURATION_NANOS;
            return hasStoppedQuery ? 1 : 0;
          }
        });
  }

  /** Call after taking a write lock that the application has not requested. */
  void startLease() throws SQLException {
    state = State.HELD;
    startNanos = System.nanoTime();
    initialChangeCount = connection.getDatabase().total_changes();
    if (!isTimerPending) {
      scheduleTimer(DURATION_NANOS);
    }
  }

  void endLease() {
    if (state != State.INACTIVE) {
      state = State.INACTIVE;
      readSet.clearQueries();
    }
  }

  boolean isExpired() {
    return state == State.EXPIRED;
  }

  void recordQuery(String sql, OpenQueries.Query query) {
    if (state != State.INACTIVE) {
      readSet.addQuery(sql, query.copyParameters());
    }
  }

  /**
   * Calls {@code execution}, which runs {@code query} up to its first row. The timer cannot end the
   * lease meanwhile, so the query stops when it is due, and runs again without the lock.
   */
  <T> T callQuery(OpenQueries.Query query, SqlCall<T> execution) throws SQLException {
    canStopQuery = state == State.HELD;
    try {
      return execution.call();
    } catch (SQLException e) {
      if (!hasStoppedQuery || e.getErrorCode() != Codes.SQLITE_INTERRUPT) {
        throw e;
      }
    } finally {
      canStopQuery = false;
      hasStoppedQuery = false;
    }
    query.recompileIfClosed();
    connection.checkNotCancelled();
    releaseLock();
    return execution.call();
  }

  /** Holds the write lock until the transaction ends. A failure can roll the transaction back. */
  void retainLock() throws SQLException {
    if (state == State.EXPIRED) {
      List<String> dataVersions = readDataVersions();
      Optional<String> expectedHash = readSet.hashResults(connection);
      connection.getOpenQueries().detachQueries();
      connection.getDatabase()._exec("ROLLBACK");
      applicationVersion.beginWriteTransaction(/* locksAttached= */ true);
      try {
        if (!readDataVersions().equals(dataVersions)
            && (expectedHash.isEmpty() || !expectedHash.equals(readSet.hashResults(connection)))) {
          throw new SQLTransactionRollbackException(
              "this transaction released the write lock after 2 seconds without a write, and a later commit can have changed"
                  + " the results of its queries; roll it back and run it again, or begin it with a write",
              SERIALIZATION_FAILURE_STATE);
        }
      } catch (SQLException | RuntimeException | Error e) {
        connection.getDatabase()._exec("ROLLBACK");
        throw e;
      }
    }
    endLease();
  }

  private List<String> readDataVersions() throws SQLException {
    List<String> versions = new ArrayList<>();
    for (String name : listDatabaseNames()) {
      versions.addAll(connection.queryTexts("PRAGMA " + name + ".data_version"));
    }
    return versions;
  }

  /** Returns the quoted names of the main and the attached databases. */
  private List<String> listDatabaseNames() throws SQLException {
    return connection
        .queryTexts("SELECT name FROM pragma_database_list WHERE name <> 'temp'")
        .stream()
        .map(SqlText::quoteIdentifier)
        .toList();
  }

  /** The task gets its own thread, because it waits for the connection's running statement. */
  private void scheduleTimer(long delayNanos) {
    isTimerPending = true;
    Executor threadStarter =
        task -> {
          Thread thread = new Thread(task, "syncline-lock-lease");
          thread.setDaemon(true);
          thread.start();
        };
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, threadStarter)
        .execute(this::handleTimer);
  }

  private void handleTimer() {
    synchronized (connection) {
      isTimerPending = false;
      long remainingNanos = startNanos + DURATION_NANOS - System.nanoTime();
      if (state == State.HELD && remainingNanos > 0) {
        scheduleTimer(remainingNanos);
      } else if (state == State.HELD && !connection.getDatabase().isClosed()) {
        try {
          releaseLock();
        } catch (SQLException e) {
          LoggerFactory.getLogger(WriteLockLease.class).debug("cannot release the write lock", e);
          scheduleTimer(DURATION_NANOS);
        }
      }
    }
  }

  /** An unfinished query keeps the snapshot from one SQLite transaction to the next. */
  private void releaseLock() throws SQLException {
    DB database = connection.getDatabase();
    if (database.total_changes() != initialChangeCount) {
      endLease(); // A function in a query has written.
      return;
    }
    String sql =
        listDatabaseNames().stream()
            .map(name -> "(SELECT 1 FROM " + name + ".sqlite_schema)")
            .collect(Collectors.joining(", ", "SELECT ", ""));
    try (PreparedStatement query = new JDBC4PreparedStatement(connection, sql);
        ResultSet unused = query.executeQuery()) {
      database._exec("ROLLBACK; BEGIN");
      locks.releaseWriteLock();
      state = State.EXPIRED;
    }
  }
}
