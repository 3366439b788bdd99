package io.syncline.jdbc;

import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.sqlite.BusyHandler;
import org.sqlite.SQLiteErrorCode;

/**
 * Waits for the write lock outside SQLite. A virtual thread keeps its carrier thread during a
 * native call, so waiters inside SQLite can occupy every carrier while the lock's holder needs one.
 */
final class VirtualThreadWait extends BusyHandler {
  private static final int MAX_PAUSE_MILLIS = 10;

  private boolean isWaitRequested;

  private VirtualThreadWait() {}

  /** Release 17 of Java has no {@code Thread.isVirtual}. */
  static boolean isVirtualThread() {
    return Thread.currentThread().getClass().getName().equals("java.lang.VirtualThread");
  }

  /**
   * Repeats {@code call} for as long as SQLite would wait for a lock. Such a call has had no
   * effect.
   *
   * @param retryCondition is polled before each repetition, until it returns true
   */
  static <T> T callWithWait(
      SynclineConnection connection,
      int timeoutMillis,
      SqlCall<T> call,
      SqlCall<Boolean> retryCondition)
      throws SQLException {
    VirtualThreadWait wait = new VirtualThreadWait();
    BusyHandler.setHandler(connection, wait);
    long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    for (int pauseMillis = 1; ; pauseMillis = Math.min(pauseMillis + 1, MAX_PAUSE_MILLIS)) {
      wait.isWaitRequested = false;
      try {
        return call.call();
      } catch (SQLException e) {
        do {
          if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code
              || !wait.isWaitRequested
              || System.nanoTime() - deadlineNanos >= 0) {
            throw e;
          }
          wait.pauseThread(pauseMillis);
          connection.checkNotCancelled();
        } while (!retryCondition.call());
      }
    }
  }

  @Override
  protected int callback(int previousCallCount) {
    isWaitRequested = true;
    return 0;
  }

  /**
   * The caller holds the connection's monitor, which pins it on Java 21. There the scheduler adds a
   * carrier during {@link Object#wait}, but not during a sleep.
   */
  @SuppressWarnings("WaitNotInLoop")
  private synchronized void pauseThread(int pauseMillis) {
    boolean isInterrupted = Thread.interrupted(); // SQLite's own wait ignores an interrupt too.
    try {
      wait(pauseMillis);
    } catch (InterruptedException e) {
      isInterrupted = true;
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }
}
