package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.pages.wal.RestartBarrier;
import io.syncline.pages.wal.WalGuard;
import io.syncline.pages.wal.WalVerifier;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import org.sqlite.BusyHandler;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * Keeps one application connection from restarting the WAL, which can race with an older client's
 * checkpoint. {@link WalGuard} makes the restart for it, under the checkpoint lock.
 */
final class WalRestartControl implements AutoCloseable {
  private static final String UNSAFE_WRITE_PROBLEM =
      "nothing was written, because a crash could undo it";

  /** Takes the write lock of one database. It changes no row, and keeps {@code changes()}. */
  private static final String LOCK_MAIN_SQL = "PRAGMA main.incremental_vacuum(1)";

  private final SynclineConnection connection;
  private final OpenQueries openQueries;
  private final WalGuard guard;
  private final RestartBarrier barrier;
  private final WalVerifier verifier;
  private final WriteTargets writeTargets;
  private boolean hasBusyHandler;

  WalRestartControl(
      SynclineConnection connection,
      Path file,
      OpenQueries openQueries,
      WalVerifier verifier,
      WriteTargets writeTargets) {
    this.writeTargets = writeTargets;
    this.verifier = verifier;
    this.connection = connection;
    this.openQueries = openQueries;
    guard = new WalGuard(file);
    barrier = new RestartBarrier(file, guard);
  }

  /**
   * Begins a transaction with the write lock, once no restart is due and recovery would keep a
   * commit. If it throws, no transaction is open.
   *
   * @param locksAttached whether it also locks the attached databases, like BEGIN IMMEDIATE
   */
  void beginWriteTransaction(boolean locksAttached) throws SQLException {
    waitUntil(
        () -> {
          awaitValidChecksums(UNSAFE_WRITE_PROBLEM);
          executeLockingSql(locksAttached ? "BEGIN IMMEDIATE" : "BEGIN");
          boolean isSafe = false;
          try {
            if (!locksAttached) {
              executeLockingSql(LOCK_MAIN_SQL);
            }
            connection.checkNotCancelled();
            isSafe = !guard.isRestartDue() && verifier.verifyChecksums();
          } finally {
            if (!isSafe) {
              connection.getDatabase()._exec("ROLLBACK");
            }
          }
          if (!isSafe) {
            guard.tryRestartWal();
          }
          return isSafe;
        });
  }

  /** Runs {@code call}, which executes {@code statement} without holding the write lock first. */
  <T> T callProtected(CheckedSql statement, SqlCall<T> call) throws SQLException {
    return switch (statement.access()) {
      // A later restart would make the transaction's snapshot stale, and so fail its first write.
      case BEGIN_DEFERRED, SAVEPOINT, WRITE, MAINTENANCE, TRANSACTIONAL_MAINTENANCE -> {
        waitUntil(() -> trySetBarrier() || !writesMainDatabase(statement));
        yield callWithBusyHandler(call, /* hasBarrier= */ true);
      }
      default -> call.call();
    };
  }

  boolean hasBusyHandler() {
    return hasBusyHandler;
  }

  private void executeLockingSql(String sql) throws SQLException {
    SqlCall<Integer> call = () -> connection.getDatabase()._exec(sql);
    if (VirtualThreadWait.isVirtualThread()) {
      callWithBusyHandler(call, /* hasBarrier= */ false);
    } else {
      call.call();
    }
  }

  private <T> T callWithBusyHandler(SqlCall<T> call, boolean hasBarrier) throws SQLException {
    int timeoutMillis = Integer.parseInt(connection.queryTexts("PRAGMA busy_timeout").get(0));
    hasBusyHandler = true;
    try {
      if (VirtualThreadWait.isVirtualThread()) {
        return VirtualThreadWait.callWithWait(
            connection, timeoutMillis, call, () -> !hasBarrier || tryYieldToCheckpoint());
      }
      BusyHandler.setHandler(connection, new BarrierBusyHandler(barrier, timeoutMillis));
      return call.call();
    } finally {
      hasBusyHandler = false;
      BusyHandler.clearHandler(connection);
      connection.getDatabase().busy_timeout(timeoutMillis);
    }
  }

  /**
   * Call after the commit of a transaction that began without the write lock, which another client
   * can have taken first. Returns once recovery would keep the commit.
   */
  void awaitRecoverableCommit() throws SQLException {
    awaitValidChecksums("the transaction is committed, but a crash could undo it");
  }

  private void awaitValidChecksums(String problem) throws SQLException {
    waitUntil(
        () -> {
          if (verifier.verifyChecksums()) {
            return true;
          }
          openQueries.detachQueries();
          verifier.tryEmptyWal();
          return false;
        },
        () ->
            new SQLException(
                problem
                    + ": an older SQLite client wrote an invalid WAL checksum, and an open transaction prevents the repair"));
  }

  boolean isProtecting() {
    return barrier.isSet();
  }

  /** Call after the transaction of a protected statement. Its commit stands if this fails. */
  void endProtection() {
    try {
      barrier.clearBarrier();
    } catch (SynclineException e) {
      LoggerFactory.getLogger(WalRestartControl.class).warn("the automatic checkpoint failed", e);
    }
  }

  @Override
  public void close() {
    try (guard) {
      barrier.close();
    }
  }

  /** Like {@link BarrierBusyHandler}. Returns whether the barrier is set again. */
  private boolean tryYieldToCheckpoint() {
    if (barrier.isCheckpointRunning()) {
      barrier.suspendBarrier();
      return false;
    }
    return barrier.trySetBarrier();
  }

  private boolean trySetBarrier() throws SQLException {
    if (!barrier.isSet() && guard.isRestartDue()) {
      openQueries.detachQueries();
    }
    return barrier.trySetBarrier();
  }

  private boolean writesMainDatabase(CheckedSql statement) throws SQLException {
    if (statement.access() != CheckedSql.Access.WRITE) {
      return statement.access().isMaintenance();
    } else if (statement.definition() == null) {
      return writeTargets.canWriteMainDatabase(statement);
    }
    try (PreparedStatement query =
            new JDBC4PreparedStatement(connection, "EXPLAIN " + statement.text());
        ResultSet program = query.executeQuery()) {
      while (program.next()) {
        if (program.getString("opcode").equals("Transaction")
            && program.getInt("p1") == 0
            && program.getInt("p2") != 0) {
          return true;
        }
      }
      return false;
    }
  }

  private void waitUntil(SqlCall<Boolean> condition) throws SQLException {
    waitUntil(
        condition,
        () ->
            new SQLiteException(
                "another connection's checkpoint has not ended", SQLiteErrorCode.SQLITE_BUSY));
  }

  private void waitUntil(SqlCall<Boolean> condition, Supplier<SQLException> timeoutError)
      throws SQLException {
    long startNanos = System.nanoTime();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(connection.getBusyTimeout());
    try {
      for (int attemptCount = 0; !condition.call(); attemptCount++) {
        if (attemptCount > 0 && System.nanoTime() - startNanos > timeoutNanos) {
          throw timeoutError.get();
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(attemptCount));
      }
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }
}
