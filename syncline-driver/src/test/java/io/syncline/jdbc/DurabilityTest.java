package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static io.syncline.jdbc.TestFleet.readColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.BusyHandler;

/** A write that the driver has acknowledged is committed, so another connection sees it. */
class DurabilityTest extends FleetTestBase {
  private static final String SELECT_CODES = "SELECT code FROM part ORDER BY code";

  private Connection connection;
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
  @ValueSource(booleans = {true, false})
  void doesNotRestartTheWalDuringAnotherConnectionsCheckpoint(boolean isAutoCommit)
      throws SQLException {
    other.setAutoCommit(isAutoCommit);

    assertThat(runDuringCheckpoint(createInsert("b")))
        .hasMessageContaining("checkpoint has not ended");

    executeSql(other, createInsert("c"));
    other.setAutoCommit(true);
    assertThat(queryColumn(connection, SELECT_CODES)).containsExactly("a", "c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN DEFERRED; DELETE FROM part",
        "BEGIN DEFERRED; SELECT * FROM part; DELETE FROM part",
        "SAVEPOINT s; DELETE FROM part",
        "CREATE TEMP TABLE draft(code); DELETE FROM part",
        "CREATE TEMP TABLE draft(code); CREATE TEMP TRIGGER g AFTER INSERT ON draft BEGIN DELETE FROM part; END; INSERT INTO draft VALUES (1)",
        "ATTACH ':memory:' AS other; DELETE FROM part",
        "VACUUM",
        "ANALYZE",
        "REINDEX",
        "PRAGMA user_version = 5"
      })
  void doesNotRestartTheWalWithoutAnImmediateTransaction(String sql) throws SQLException {
    assertThat(runDuringCheckpoint(sql)).hasMessageContaining("checkpoint has not ended");
    assertThat(queryColumn(connection, SELECT_CODES)).containsExactly("a");
  }

  @Test
  void readsAndWritesOtherDatabasesDuringCheckpoint() throws SQLException {
    assertThat(
            runDuringCheckpoint(
                "BEGIN DEFERRED; CREATE TEMP TABLE draft AS SELECT * FROM part; COMMIT"))
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN DEFERRED",
        "BEGIN IMMEDIATE",
        "BEGIN EXCLUSIVE",
        "SAVEPOINT s",
        "BEGIN DEFERRED; DELETE FROM part WHERE 0"
      })
  void writesAfterCheckpointCompletesDuringTransaction(String beginSql) throws SQLException {
    executeSql(connection, createInsert("a") + "; PRAGMA wal_checkpoint(PASSIVE)");
    executeSql(other, beginSql + ";" + SELECT_CODES);
    executeSql(connection, "PRAGMA wal_checkpoint(PASSIVE)");
    executeSql(other, createInsert("b") + "; COMMIT");

    assertThat(queryColumn(connection, SELECT_CODES)).containsExactly("a", "b");
    assertThat(queryColumn(connection, "PRAGMA wal_checkpoint(TRUNCATE)")).containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN DEFERRED; %s; COMMIT"})
  void commitAfterInvalidChecksumSurvivesRecovery(String script) throws Exception {
    Path directory = fleet.getHeadquartersDirectory();
    try (Connection oldClient =
            DriverManager.getConnection("jdbc:sqlite:" + directory.resolve("data.db"));
        RandomAccessFile wal =
            new RandomAccessFile(directory.resolve("data.db-wal").toFile(), "rw")) {
      executeSql(oldClient, createInsert("a"));
      wal.seek(
          wal.length()
              - Long.parseLong(queryColumn(oldClient, "PRAGMA page_size").get(0))
              - Long.BYTES);
      wal.writeLong(0);
    }

    executeSql(connection, script.replace("%s", createInsert("b")));

    Files.copy(directory.resolve("data.db-wal"), root.resolve("crashed.db-wal"));
    Files.copy(directory.resolve("data.db"), root.resolve("crashed.db"));
    try (Connection recovered =
        DriverManager.getConnection("jdbc:sqlite:" + root.resolve("crashed.db"))) {
      assertThat(queryColumn(recovered, SELECT_CODES)).containsExactly("a", "b");
    }
  }

  @Test
  void boundsTheWalOfConnectionWithTemporaryTable() throws SQLException {
    executeSql(other, "CREATE TEMP TABLE draft(code); CREATE TABLE local_file(content)");
    executeSql(
        other,
        "INSERT INTO local_file VALUES (zeroblob(500 * (SELECT * FROM pragma_page_size)));"
            .repeat(8));

    long pageSize = Long.parseLong(queryColumn(other, "PRAGMA page_size").get(0));
    assertThat(fleet.getHeadquartersDirectory().resolve("data.db-wal").toFile().length())
        .isLessThan(2_000 * pageSize);
  }

  /** Returns the failure of {@code sql} while a restart is due and a checkpoint runs, or null. */
  private Throwable runDuringCheckpoint(String sql) throws SQLException {
    executeSql(connection, createInsert("a"));
    String file = queryColumn(connection, "SELECT file FROM pragma_database_list").get(0);
    List<Throwable> failures = new ArrayList<>();
    executeSql(connection, "PRAGMA wal_checkpoint(PASSIVE)");
    try (Database writer = Database.open(Path.of(file), Clock.SYSTEM);
        Database checkpointer = Database.open(Path.of(file), Clock.SYSTEM)) {
      writer.executeScript("BEGIN IMMEDIATE");
      // A FULL checkpoint calls the busy handler while it holds the checkpoint lock.
      BusyHandler.setHandler(
          checkpointer.getConnection(),
          new BusyHandler() {
            @Override
            protected int callback(int previousCallCount) {
              writer.executeScript("ROLLBACK");
              failures.add(catchThrowable(() -> executeSql(other, sql)));
              return 0;
            }
          });
      checkpointer.executeScript("PRAGMA wal_checkpoint(FULL)");
    }
    return failures.get(0);
  }

  @Test
  void writesTemporaryTableWhileAnotherConnectionHoldsTheLock() throws SQLException {
    executeSql(connection, "BEGIN IMMEDIATE");

    executeSql(other, "CREATE TEMP TABLE draft(code); INSERT INTO draft VALUES ('a')");

    assertThat(queryColumn(other, "SELECT code FROM draft")).containsExactly("a");
  }

  @Test
  void commitsEveryWriteWhileQueryAndReturningResultAreOpen() throws SQLException {
    ResultSet query = connection.createStatement().executeQuery("SELECT name FROM sqlite_schema");
    ResultSet returned =
        connection.createStatement().executeQuery(createInsert("a") + " RETURNING code");
    executeSql(connection, createInsert("b"));
    assertThat(returned.next()).isTrue();
    assertThat(returned.getString("code")).isEqualTo("a");
    returned.close();
    query.close();
    executeSql(connection, createInsert("c") + ";" + createInsert("d") + ";" + createInsert("e"));
    connection.close();

    assertThat(queryColumn(other, SELECT_CODES)).containsExactly("a", "b", "c", "d", "e");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + " RETURNING id",
        "WITH t(x) AS (VALUES('a'), ('b')) INSERT INTO work_order(title) SELECT x FROM t RETURNING *",
        "EXPLAIN " + INSERT,
        "PRAGMA journal_mode",
        "PRAGMA wal_checkpoint"
      })
  void commitsWriteWhileResultIsUnread(String sql) throws SQLException {
    try (PreparedStatement unread = connection.prepareStatement(sql)) {
      unread.execute();
      executeSql(connection, createInsert("a"));
      connection.setAutoCommit(false);
      executeSql(connection, createInsert("b"));
      connection.commit();

      assertThat(queryColumn(other, SELECT_CODES)).containsExactly("a", "b");
      assertThat(readColumn(unread.getResultSet())).isNotEmpty();
    }
  }

  @Test
  void reportsFailedCommitOfReturningStatementBeforeItsRows() throws SQLException {
    executeSql(
        connection,
        "CREATE TABLE local_note(id REFERENCES work_order DEFERRABLE INITIALLY DEFERRED)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO local_note VALUES(?) RETURNING 7")) {
      insert.setInt(1, 1);
      assertThatThrownBy(insert::executeQuery).hasMessageContaining("FOREIGN KEY");
      insert.setObject(1, null);
      assertThat(readColumn(insert.executeQuery())).containsExactly("7");
      assertThat(readColumn(insert.executeQuery())).containsExactly("7");
    }
    assertThat(queryColumn(other, "SELECT id FROM local_note")).containsExactly(null, null);
  }

  @Test
  void commitsTransactionThatSavepointStarted() throws SQLException {
    executeSql(connection, "SAVEPOINT s;" + createInsert("a"));
    connection.setAutoCommit(false);
    connection.commit();

    assertThat(queryColumn(other, SELECT_CODES)).containsExactly("a");
  }

  @Test
  void refusesPragmasThatBreakDurabilityOrSync() throws SQLException {
    for (String sql :
        new String[] {
          "PRAGMA synchronous=OFF",
          "pragma main.\"Synchronous\"(1)",
          "PRAGMA 'synchronous' = 'normal'",
          "PRAGMA synchronous = -2",
          "EXPLAIN QUERY PLAN PRAGMA synchronous = 0",
          "PRAGMA temp.fullfsync = 0",
          "PRAGMA locking_mode = EXCLUSIVE",
          "PRAGMA [journal_mode] = MEMORY"
        }) {
      assertThatThrownBy(() -> connection.prepareStatement(sql), sql)
          .hasMessageContaining("cannot be set");
    }
    assertThat(queryColumn(connection, "PRAGMA synchronous")).containsExactly("2");
    executeSql(
        connection,
        "PRAGMA synchronous = EXTRA; ATTACH '' AS scratch; PRAGMA scratch.synchronous = OFF");
    assertThat(queryColumn(connection, "PRAGMA synchronous")).containsExactly("3");
  }

  @Test
  void overridesPropertiesThatBreakDurabilityOrSync() throws SQLException {
    Properties properties = new Properties();
    properties.put("synchronous", "OFF");
    properties.put("locking_mode", "EXCLUSIVE");
    properties.put("busyTimeout", "0");
    try (Connection configured = DriverManager.getConnection(url, properties)) {
      assertThat(queryColumn(configured, "PRAGMA synchronous")).containsExactly("2");
      assertThat(queryColumn(configured, "PRAGMA fullfsync")).containsExactly("1");
      assertThat(queryColumn(configured, "PRAGMA locking_mode")).containsExactly("normal");
    }
  }

  @Test
  void appliesQueryTimeoutToStartOfTransaction() throws SQLException {
    executeSql(other, "PRAGMA busy_timeout = 60000; BEGIN");
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.executeUpdate(INSERT, Statement.RETURN_GENERATED_KEYS))
          .hasMessageContaining("query timeout");
      executeSql(other, "ROLLBACK");

      statement.executeUpdate(INSERT, Statement.RETURN_GENERATED_KEYS);
      ResultSet keys = statement.getGeneratedKeys();
      assertThat(keys.next()).isTrue();
      assertThat(queryColumn(connection, SELECT_IDS))
          .containsExactly(keys.getObject(1, Long.class).toString())
          .containsExactly(keys.getObject("id", String.class));
    }
    assertThat(queryColumn(connection, "PRAGMA busy_timeout")).containsExactly("600000");
  }

  private static String createInsert(String code) {
    return "INSERT INTO part(code) VALUES('" + code + "')";
  }
}
