package io.syncline.jdbc;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;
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
  private static final String SERIALIZATION_FAILURE_STATE = "40001";

  private enum State {
    /** There is no transaction, or it keeps its locks until it ends. */
    INACTIVE,
    HELD,
    EXPIRED
  }

  private final SynclineConnection connection;
  private final WalRestartControl restarts;
  private final ReadSet readSet = new ReadSet();
  private State state = State.INACTIVE;
  private long startNanos;
  private long initialChangeCount;
  private boolean isTimerPending;

  WriteLockLease(SynclineConnection connection, WalRestartControl restarts) {
    this.connection = connection;
    this.restarts = restarts;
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

  void recordQuery(String sql, OpenQueries.Query query) {
    if (state != State.INACTIVE) {
      readSet.addQuery(sql, query.copyParameters());
    }
  }

  /** Holds the write lock until the transaction ends. A failure can roll the transaction back. */
  void retainLock() throws SQLException {
    if (state == State.EXPIRED) {
      long dataVersion = readDataVersion();
      Optional<String> expectedHash = readSet.hashResults(connection);
      connection.getOpenQueries().detachQueries();
      connection.getDatabase()._exec("ROLLBACK");
      restarts.beginImmediateTransaction();
      try {
        if (readDataVersion() != dataVersion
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

  private long readDataVersion() throws SQLException {
    return Long.parseLong(connection.queryTexts("PRAGMA main.data_version").get(0));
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
    try (PreparedStatement query =
            new JDBC4PreparedStatement(connection, "SELECT 1 FROM main.sqlite_schema");
        ResultSet unused = query.executeQuery()) {
      database._exec("ROLLBACK; BEGIN");
      state = State.EXPIRED;
    }
  }
}
