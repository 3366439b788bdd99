package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.syncline.core.time.Clock;
import io.syncline.pages.file.LockMonitor;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.row.SqlChangeRecorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.SQLiteCommitListener;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.DB;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class LockTest extends FleetTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"BEGIN IMMEDIATE", "BEGIN DEFERRED", "SAVEPOINT s"})
  void rollsBackTransactionThatLostItsLocks(String beginSql) throws Exception {
    try (Connection idle = DriverManager.getConnection(url)) {
      for (int round = 0; round < 2; round++) {
        try (Connection connection = DriverManager.getConnection(url)) {
          executeSql(connection, beginSql);
          executeSql(connection, INSERT);
          readSiteFile("data.db-shm");
          assertThatThrownBy(() -> executeSql(connection, "COMMIT"))
              .hasMessageContaining("outside SQLite");
          assertThat(connection.isClosed()).isTrue();
        }
      }
      executeSql(idle, INSERT);
      assertThat(queryColumn(idle, SELECT_IDS)).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"next", "close", "query", "write"})
  void failsOpenQueryThatLostItsLocks(String nextCall) throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, INSERT + ", ('fan')");
      readSiteFile("data.db-shm"); // An idle connection holds no snapshot.
      ResultSet rows = connection.createStatement().executeQuery(SELECT_IDS);
      assertThat(rows.next()).isTrue();
      assertThat(rows.next()).isTrue();
      readSiteFile("data.db-shm");
      assertThatThrownBy(
              () -> {
                switch (nextCall) {
                  case "next" -> rows.next();
                  case "close" -> rows.close();
                  case "query" -> queryColumn(connection, SELECT_IDS);
                  default -> executeSql(connection, "DELETE FROM work_order");
                }
              })
          .hasMessageContaining("outside SQLite");
      assertThat(connection.isClosed()).isTrue();
    }
  }

  @Test
  void failsReadOnlyTransactionThatLostItsLocks() throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
      assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
      readSiteFile("data.db-shm");
      assertThatThrownBy(() -> queryColumn(connection, SELECT_IDS))
          .hasMessageContaining("outside SQLite");
    }
  }

  @Test
  void failsManualCommitThatLostItsLocks() throws Exception {
    try (Connection idle = DriverManager.getConnection(url);
        Connection connection = DriverManager.getConnection(url)) {
      connection.setAutoCommit(false);
      executeSql(connection, INSERT);
      readSiteFile("data.db-shm");
      assertThatThrownBy(connection::commit).hasMessageContaining("outside SQLite");
      assertThat(connection.isClosed()).isTrue();
      assertThat(queryColumn(idle, SELECT_IDS)).isEmpty();
    }
  }

  @Test
  void restoresDatabaseLockOnInterruptedThread() throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setAutoCommit(false);
      executeSql(connection, INSERT);
      readSiteFile("data.db");
      Thread.currentThread().interrupt();
      try {
        connection.commit();
      } finally {
        Thread.interrupted();
      }
      Path file = fleet.getHeadquartersDirectory().resolve("data.db");
      String expectedLock = ":" + Files.getAttribute(file, "unix:ino") + " 1073741826 ";
      assertThat(Path.of("/proc/self/fdinfo").toFile().listFiles(java.io.File::exists))
          .anySatisfy(info -> assertThat(info).content().contains(expectedLock));
    }
  }

  @Test
  void rollsBackReplicaTransactionThatLostItsLocks() throws Exception {
    try (Connection connection = DriverManager.getConnection(url);
        Replica replica =
            Replica.open(fleet.getHeadquartersDirectory().resolve("data.db"), Clock.SYSTEM)) {
      Runnable work =
          () -> {
            replica.getDatabase().execute(INSERT);
            readSiteFile("data.db-shm");
            assertThat(canOtherProcessWrite()).isFalse();
          };
      assertThatThrownBy(() -> replica.getDatabase().runInTransaction(work))
          .hasMessageContaining("outside SQLite");
      assertThat(LockMonitor.listWarnings(replica.getDatabase().getFile())).isEmpty();
      assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "BEGIN; %s; COMMIT",
        "BEGIN DEFERRED; %s; COMMIT",
        "SAVEPOINT s; %s; RELEASE s"
      })
  void keepsWriteLockDuringCommit(String template) throws Exception {
    checkWriteLockDuringCommit(
        connection -> executeSql(connection, template.replace("%s", INSERT)));
  }

  @Test
  void keepsWriteLockDuringManualCommit() throws Exception {
    checkWriteLockDuringCommit(
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, INSERT);
          connection.commit();
        });
  }

  @Test
  void keepsWriteLockWhileEnablingAutoCommit() throws Exception {
    checkWriteLockDuringCommit(
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, INSERT);
          connection.setAutoCommit(true);
        });
  }

  private void checkWriteLockDuringCommit(ThrowingConsumer<Connection> transaction)
      throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, "INSERT INTO work_order(title) VALUES ('first')");
      List<Boolean> otherWrites = new ArrayList<>();
      runDuringCommits(
          connection,
          () -> {
            readSiteFile("data.db");
            readSiteFile("data.db-shm");
            otherWrites.add(canOtherProcessWrite());
          });
      transaction.accept(connection);
      assertThat(otherWrites).containsOnly(false);
      assertThat(canOtherProcessWrite()).isTrue();
      assertThat(queryColumn(connection, SELECT_IDS)).hasSize(2);
    }
    assertThat(LockMonitor.listWarnings(getDatabaseFile())).isEmpty();
  }

  /** The driver cannot tell which database such a transaction has locked. */
  @Test
  void reportsLossOfLocksDuringDeferredCommitBesideTempTable() throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, "CREATE TEMP TABLE draft(body); BEGIN DEFERRED;" + INSERT);
      runDuringCommits(connection, () -> readSiteFile("data.db-shm"));
      assertThatThrownBy(() -> executeSql(connection, "COMMIT"))
          .hasMessageContainingAll("may or may not be stored", "outside SQLite");
    }
    assertThat(LockMonitor.listWarnings(getDatabaseFile()))
        .singleElement()
        .asString()
        .contains("can be lost");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE \"temp\".draft(body); BEGIN DEFERRED; INSERT INTO draft VALUES (1)",
        "CREATE TABLE [TEMP].draft(body); BEGIN DEFERRED; INSERT INTO draft VALUES (1)",
        "BEGIN DEFERRED; CREATE VIRTUAL TABLE 'temp'.draft USING fts5(body)",
        "ANALYZE temp; BEGIN DEFERRED; INSERT INTO sqlite_stat1 VALUES ('draft', NULL, '1')"
      })
  void takesNoWriteLockForDeferredTempWrite(String sql) throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, sql + "; COMMIT");
      assertThat(canOtherProcessWrite()).isTrue();
    }
  }

  /** Every way to end a transaction, also by an error, releases the lock that the driver keeps. */
  @Test
  void holdsWriteLockOnlyInsideTransaction() throws Exception {
    List<String> statements =
        List.of(
            INSERT,
            INSERT,
            "BEGIN",
            "BEGIN IMMEDIATE",
            "BEGIN DEFERRED",
            "COMMIT",
            "ROLLBACK",
            "SAVEPOINT s",
            "RELEASE s",
            "ROLLBACK TO s",
            SELECT_IDS,
            "INSERT INTO local_tag VALUES (NULL)",
            "INSERT OR ROLLBACK INTO local_tag VALUES (NULL)",
            "INSERT OR FAIL INTO local_tag VALUES (1), (NULL)",
            "PRAGMA user_version = 1");
    Random random = new Random(1);
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, "CREATE TABLE local_tag(name NOT NULL)");
      DB database = connection.unwrap(SQLiteConnection.class).getDatabase();
      int idleCount = 0;
      for (int index = 0; index < 300; index++) {
        String sql = statements.get(random.nextInt(statements.size()));
        var unused = catchThrowable(() -> executeSql(connection, sql));
        if (catchThrowable(() -> database._exec("BEGIN; COMMIT")) == null) {
          idleCount++;
          try (Database other = Database.open(getDatabaseFile(), Clock.SYSTEM)) {
            other.executeScript("PRAGMA busy_timeout = 30000; BEGIN IMMEDIATE; ROLLBACK");
          }
        }
      }
      assertThat(idleCount).isGreaterThan(30);
    }
  }

  @Test
  void refusesWriteToDeletedWal() throws Exception {
    try (Connection connection = DriverManager.getConnection(url)) {
      Files.delete(fleet.getHeadquartersDirectory().resolve("data.db-shm"));
      Files.delete(fleet.getHeadquartersDirectory().resolve("data.db-wal"));
      assertThatThrownBy(() -> executeSql(connection, INSERT)).hasMessageContaining("was deleted");
    }
  }

  @Test
  void releasesSnapshotForBlockingCheckpoint() throws Exception {
    Path file = fleet.getHeadquartersDirectory().resolve("data.db");
    try (Database checkpointer = Database.open(file, Clock.SYSTEM);
        Database merger = Database.open(file, Clock.SYSTEM);
        Connection connection = DriverManager.getConnection(url + "?busyTimeout=60000")) {
      executeSql(connection, INSERT + "; SAVEPOINT s");
      CompletableFuture<Void> checkpoint =
          CompletableFuture.runAsync(
              () -> {
                while (checkpointer.queryLong("PRAGMA wal_checkpoint(TRUNCATE)") != 0) {
                  Thread.onSpinWait();
                }
              });
      while (merger.checkpointWal()) {
        Thread.sleep(10);
      }

      merger.executeScript("PRAGMA busy_timeout = 30000");
      try (SqlChangeRecorder recorder = new SqlChangeRecorder(merger, List.of())) {
        assertThatThrownBy(
                () -> {
                  while (!checkpoint.isDone()) {
                    recorder.recordChanges(() -> {});
                    Thread.sleep(10);
                  }
                })
            .isInstanceOf(PageWriteAbortedException.class);
      }
      executeSql(connection, "DELETE FROM work_order; RELEASE s");
      checkpoint.get();
      assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
    }
  }

  private static void runDuringCommits(Connection connection, Runnable action) throws SQLException {
    connection
        .unwrap(SQLiteConnection.class)
        .addCommitListener(
            new SQLiteCommitListener() {
              @Override
              public void onCommit() {
                action.run();
              }

              @Override
              public void onRollback() {}
            });
  }

  private Path getDatabaseFile() {
    return fleet.getHeadquartersDirectory().resolve("data.db");
  }

  private boolean canOtherProcessWrite() {
    try {
      return new ProcessBuilder(
                  "sqlite3",
                  getDatabaseFile().toString(),
                  ".timeout 1000",
                  "BEGIN IMMEDIATE; ROLLBACK")
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void readSiteFile(String name) {
    try {
      Files.readAllBytes(fleet.getHeadquartersDirectory().resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
