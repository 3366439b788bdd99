package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.outbox.EditCursor;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.Function;
import org.sqlite.SQLiteConnection;

class TransactionTest extends FleetTestBase {
  private Connection connection;

  /** Fails at once if the write lock is taken. */
  private Connection other;

  @BeforeEach
  void openConnections() throws SQLException {
    connection = DriverManager.getConnection(url);
    other = DriverManager.getConnection(url + "?busyTimeout=0");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    connection.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CHECK (n > 0 AND serial > '')"})
  void refusedDuplicateChangesNothingDespiteTemporaryTriggers(String check) throws SQLException {
    fleet.publishMigration(
        "CREATE TABLE badge(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, n INT " + check + ")");
    try (Connection device =
        DriverManager.getConnection("jdbc:syncline:" + fleet.joinDevice("badge") + "?sync=false")) {
      executeSql(device, "INSERT INTO badge VALUES (1, 'a', 1), (2, 'b', 1)");
      for (String event : List.of("INSERT", "UPDATE")) {
        executeSql(
            device,
            "CREATE TEMP TRIGGER stop_"
                + event
                + " AFTER "
                + event
                + " ON badge BEGIN SELECT RAISE(FAIL, 'stopped'); END");
      }
      device.setAutoCommit(false);
      executeSql(device, "PRAGMA defer_foreign_keys = ON");
      for (String sql :
          List.of(
              "INSERT INTO badge VALUES (3, 'a', 1)",
              "UPDATE badge SET serial = 'a' WHERE id = 2")) {
        assertThatThrownBy(() -> executeSql(device, sql))
            .hasMessageContaining("UNIQUE constraint failed: badge.serial");
      }
      assertThatThrownBy(() -> executeSql(device, "UPDATE badge SET n = 1"))
          .hasMessageContaining("stopped");
      executeSql(device, "PRAGMA defer_foreign_keys = OFF");
      device.commit();
      assertThat(queryColumn(device, "SELECT serial || n FROM badge ORDER BY id"))
          .containsExactly("a1", "b1");
    }
  }

  @Test
  void holdsWriteLockOnlyFromFirstStatementToCommit() throws SQLException {
    connection.setAutoCommit(false);
    assertThat(connection.isValid(1)).isTrue();
    assertThat(isWriteLockFree()).isTrue();
    queryColumn(connection, SELECT_IDS);
    assertThat(isWriteLockFree()).isFalse();
    executeSql(connection, INSERT);
    connection.commit();
    assertThat(isWriteLockFree()).isTrue();
    assertThat(queryColumn(other, SELECT_IDS)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idleReaderReleasesLockKeepsSnapshotAndWritesAfterUnrelatedCommit(boolean usesSql)
      throws SQLException {
    connection.setAutoCommit(usesSql);
    executeSql(connection, (usesSql ? "BEGIN;" : "") + SELECT_IDS);
    executeAfterLockRelease("INSERT INTO part(code) VALUES('p1')");
    executeSql(connection, INSERT);
    assertThat(isWriteLockFree()).isFalse();
    executeSql(connection, "COMMIT");
    assertThat(queryColumn(other, SELECT_IDS)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE work_order SET hours = 2",
        "DELETE FROM work_order",
        "INSERT INTO work_order(title, hours) VALUES ('valve', 3)"
      })
  void idleReaderCannotWriteAfterItsResultsChanged(String concurrentSql) throws SQLException {
    executeSql(connection, INSERT + "; UPDATE work_order SET hours = 1");
    connection.setAutoCommit(false);
    try (var query = connection.prepareStatement("SELECT hours FROM work_order WHERE hours > ?")) {
      query.setInt(1, 0);
      assertThat(query.executeQuery().next()).isTrue();
    }
    executeAfterLockRelease(concurrentSql);
    assertThatThrownBy(() -> executeSql(connection, "UPDATE work_order SET hours = 9"))
        .isInstanceOfSatisfying(
            SQLTransactionRollbackException.class,
            e -> assertThat(e.getSQLState()).isEqualTo("40001"));
    assertThat(isWriteLockFree()).isTrue();
    assertThatThrownBy(connection::commit).isInstanceOf(SQLTransactionRollbackException.class);
    connection.rollback();
    assertThat(queryColumn(connection, "SELECT id FROM work_order WHERE hours = 9")).isEmpty();
  }

  @Test
  void idleReaderKeepsItsSnapshot() throws SQLException {
    connection.setAutoCommit(false);
    queryColumn(connection, SELECT_IDS);
    executeAfterLockRelease(INSERT);
    assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    connection.commit();
    assertThat(queryColumn(connection, SELECT_IDS)).hasSize(1);
  }

  @Test
  void slowPreparedQueryReleasesLockAndKeepsItsSnapshot() throws Exception {
    CountDownLatch queryStart = new CountDownLatch(1);
    CompletableFuture<Void> commit = new CompletableFuture<>();
    Function.create(
        connection.unwrap(SQLiteConnection.class),
        "is_committed",
        new Function() {
          @Override
          protected void xFunc() throws SQLException {
            queryStart.countDown();
            result(commit.isDone() ? 1 : 0);
          }
        });
    commit.completeAsync(
        () -> {
          assertThatNoException()
              .isThrownBy(
                  () -> {
                    queryStart.await();
                    executeAfterLockRelease(INSERT);
                  });
          return null;
        });
    connection.setAutoCommit(false);
    try (var query =
        connection.prepareStatement(
            "WITH RECURSIVE delay(value) AS (SELECT ? UNION ALL SELECT value FROM delay WHERE NOT is_committed())"
                + " SELECT max(value) + (SELECT count(*) FROM work_order) FROM delay")) {
      query.setInt(1, 7);
      var rows = query.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt(1)).isEqualTo(7);
    }
    commit.get();
    assertThatThrownBy(() -> executeSql(connection, "DELETE FROM work_order"))
        .isInstanceOf(SQLTransactionRollbackException.class);
  }

  private void executeAfterLockRelease(String sql) throws SQLException {
    try (Connection waiting = DriverManager.getConnection(url + "?busyTimeout=60000")) {
      executeSql(waiting, sql);
    }
  }

  @Test
  void readsSnapshotWithoutLockWhenReadOnly() throws SQLException {
    connection.setReadOnly(true);
    connection.setAutoCommit(false);
    queryColumn(connection, SELECT_IDS);
    executeSql(other, INSERT);
    assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    assertThatThrownBy(() -> executeSql(connection, INSERT)).hasMessageContaining("read-only");
  }

  @Test
  void locksAtFirstWriteUnderReadCommitted() throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    connection.setAutoCommit(false);
    queryColumn(connection, SELECT_IDS);
    executeSql(other, INSERT);
    executeSql(connection, "DELETE FROM work_order");
    assertThat(isWriteLockFree()).isFalse();
    connection.setAutoCommit(true);
    assertThat(queryColumn(other, SELECT_IDS)).isEmpty();
  }

  @Test
  void acceptsTransactionStatementsInAutoCommitMode() throws SQLException {
    executeSql(connection, "BEGIN");
    assertThat(isWriteLockFree()).isFalse();
    executeSql(connection, INSERT + "; SAVEPOINT s; DELETE FROM work_order; ROLLBACK TO s; COMMIT");
    assertThat(queryColumn(other, SELECT_IDS)).hasSize(1);
  }

  @Test
  void rollsBackToSavepointAndToStart() throws SQLException {
    connection.setAutoCommit(false);
    Savepoint savepoint = connection.setSavepoint();
    executeSql(connection, INSERT);
    connection.rollback(savepoint);
    executeSql(connection, INSERT);
    connection.releaseSavepoint(savepoint);
    connection.rollback();
    assertThat(queryColumn(other, "SELECT pending_edit_count FROM syncline_status"))
        .containsExactly("0");
  }

  @Test
  void refusesToContinueTransactionThatSqliteRolledBack() throws SQLException {
    connection.setAutoCommit(false);
    executeSql(connection, INSERT);
    assertThatThrownBy(() -> executeSql(connection, INSERT.replace("INSERT", "INSERT OR ROLLBACK")))
        .hasMessageContaining("UNIQUE");
    assertThatThrownBy(() -> executeSql(connection, INSERT))
        .isInstanceOf(SQLTransactionRollbackException.class);
    assertThatThrownBy(connection::commit).isInstanceOf(SQLTransactionRollbackException.class);
    connection.rollback();
    assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
  }

  @Test
  void refusesToContinueSqlTransactionThatSqliteRolledBack() throws SQLException {
    for (String beginSql : List.of("BEGIN IMMEDIATE", "BEGIN DEFERRED", "SAVEPOINT s")) {
      executeSql(connection, beginSql + ";" + INSERT);
      assertThatThrownBy(
              () -> executeSql(connection, INSERT.replace("INSERT", "INSERT OR ROLLBACK")))
          .hasMessageContaining("UNIQUE");
      for (String sql : List.of(INSERT, "SAVEPOINT t", "COMMIT")) {
        assertThatThrownBy(() -> executeSql(connection, sql))
            .isInstanceOf(SQLTransactionRollbackException.class);
      }
      if (beginSql.startsWith("BEGIN")) {
        executeSql(connection, "ROLLBACK");
      } else {
        assertThatThrownBy(() -> executeSql(connection, "ROLLBACK TO s"))
            .hasMessageContaining("no such savepoint");
      }
      assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    }
  }

  @Test
  void readOnlyTransactionSeesCommitsDespiteEarlierOpenResult() throws SQLException {
    executeSql(other, INSERT);
    connection.setReadOnly(true);
    connection.setAutoCommit(false);
    try (var statement = connection.createStatement()) {
      assertThat(statement.executeQuery(SELECT_IDS).next()).isTrue();
      connection.commit();
      executeSql(other, "DELETE FROM work_order");
      assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    }
  }

  @Test
  void waitsWhileAnotherWriterHoldsLock() throws Exception {
    FutureTask<List<String>> write =
        new FutureTask<>(() -> queryColumn(connection, INSERT + " RETURNING id"));
    try (Database merger = Database.open(getDatabaseFile(), Clock.SYSTEM)) {
      merger.execute("BEGIN IMMEDIATE");
      merger.execute("INSERT INTO part(code) VALUES('p1')");
      new Thread(write).start();
      // Outlasts sqlite-jdbc's default busy timeout of three seconds.
      assertThatThrownBy(() -> write.get(3_500, TimeUnit.MILLISECONDS))
          .isInstanceOf(java.util.concurrent.TimeoutException.class);
      merger.execute("COMMIT");
    }
    assertThat(write.get(1, TimeUnit.MINUTES)).hasSize(1);
  }

  @Test
  void recordsCommitPointsOnlyBetweenTransactions() throws SQLException {
    int rowsPerTransaction = 700;
    for (int index = 0; index < 4 * rowsPerTransaction; index++) {
      if (index % rowsPerTransaction == 0) {
        executeSql(connection, "SAVEPOINT outer_transaction");
      }
      executeSql(connection, "INSERT INTO part(code) VALUES('" + index + "')");
      if ((index + 1) % rowsPerTransaction == 0) {
        executeSql(connection, "RELEASE outer_transaction");
      }
    }
    connection.setAutoCommit(false);
    for (int index = 0; index < 3; index++) {
      executeSql(
          connection,
          "UPDATE part SET code = code || 'x' WHERE rowid <= " + rowsPerTransaction / 2);
      connection.commit();
    }

    List<Integer> commitCounts = new ArrayList<>();
    try (Replica replica = Replica.open(getDatabaseFile(), Clock.SYSTEM);
        EditCursor edits = replica.getOutbox().readEdits(replica.getSchema().getCatalog())) {
      for (int count = 1; edits.hasNext(); count++) {
        if (edits.next().isCommitPoint()) {
          commitCounts.add(count);
        }
      }
    }
    assertThat(commitCounts)
        .hasSizeGreaterThan(2)
        .allMatch(count -> count % rowsPerTransaction == 0);
  }

  @Test
  @Timeout(60)
  void recordsClockStepThatHappensWhileOpen() throws SQLException, InterruptedException {
    AtomicLong errorMillis = new AtomicLong();
    Clock clock =
        new Clock() {
          @Override
          public long getEpochMillis() {
            return Clock.SYSTEM.getEpochMillis() + errorMillis.get();
          }

          @Override
          public long getMonotonicNanos() {
            return Clock.SYSTEM.getMonotonicNanos();
          }
        };
    closeConnections(); // Their sampler reads the system clock.
    long startMillis = Clock.SYSTEM.getEpochMillis();
    try (Connection fastConnection =
        SynclineDriver.openConnection(fleet.getHeadquartersDirectory(), clock)) {
      errorMillis.set(TimeUnit.HOURS.toMillis(2));
      executeSql(fastConnection, INSERT);
      while (queryColumn(fastConnection, "SELECT 1 FROM _syncline_clock_event").isEmpty()) {
        Thread.sleep(20); // The sampler records the forward step within a second.
      }
      errorMillis.set(0);
    }

    try (Replica replica = Replica.open(getDatabaseFile(), Clock.SYSTEM);
        EditCursor edits = replica.getOutbox().readEdits(replica.getSchema().getCatalog())) {
      assertThat(edits.next().change().insertTime().getEpochMillis())
          .isBetween(startMillis - 1_000, Clock.SYSTEM.getEpochMillis() + 1_000);
    }
  }

  private Path getDatabaseFile() {
    return fleet.getHeadquartersDirectory().resolve("data.db");
  }

  private boolean isWriteLockFree() {
    try {
      executeSql(other, "BEGIN; ROLLBACK");
      return true;
    } catch (SQLException e) {
      assertThat(e.getMessage()).contains("busyTimeout");
      return false;
    }
  }
}
