package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

/** Threads that share a connection lock its monitors in one order. */
class SharedConnectionTest extends FleetTestBase {
  @Test
  void closesStatementOnCompletionBesideWrite() throws Exception {
    SynclineConnection connection = (SynclineConnection) DriverManager.getConnection(url);
    Statement query = connection.createStatement();
    query.closeOnCompletion();
    ResultSet rows = query.executeQuery(SELECT_IDS);
    FutureTask<Boolean> close =
        new FutureTask<>(
            () -> {
              rows.close();
              return query.isClosed();
            });
    Thread closer = SharedSite.createDaemon(close, "closer");
    FutureTask<Boolean> write = new FutureTask<>(() -> insertWhileBlocking(connection, closer));
    SharedSite.createDaemon(write, "writer").start();
    while (!write.isDone()) {
      assertThat(ManagementFactory.getThreadMXBean().findDeadlockedThreads()).isNull();
      Thread.sleep(10);
    }
    assertThat(write.get()).isTrue();
    assertThat(close.get()).isTrue();
    connection.close();
  }

  /** Holds the monitors of a write that detaches queries, until {@code thread} waits for one. */
  private static boolean insertWhileBlocking(SynclineConnection connection, Thread thread)
      throws SQLException {
    synchronized (connection) {
      synchronized (connection.getOpenQueries()) {
        thread.start();
        while (thread.getState() != Thread.State.BLOCKED) {
          Thread.onSpinWait();
        }
        executeSql(connection, INSERT);
        return true;
      }
    }
  }
}
