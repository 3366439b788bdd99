package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static io.syncline.jdbc.TestFleet.readColumn;
import static java.sql.Statement.RETURN_GENERATED_KEYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTest extends FleetTestBase {
  private Connection connection;
  private Statement statement;

  @BeforeEach
  void openConnection() throws SQLException {
    connection = DriverManager.getConnection(url);
    statement = connection.createStatement();
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void hasSafeDefaults() throws SQLException {
    assertThat(queryColumn(connection, "PRAGMA synchronous")).containsExactly("2");
    assertThat(queryColumn(connection, "PRAGMA busy_timeout")).containsExactly("600000");
    assertThatThrownBy(() -> statement.execute("INSERT INTO part VALUES('p', 1)"))
        .hasMessageContaining("FOREIGN KEY");
  }

  @Test
  void countsWrittenRowsBeyondMaxRows() throws SQLException {
    statement.setMaxRows(1);
    assertThat(statement.executeUpdate(INSERT + ", ('fan'), ('valve') RETURNING id")).isEqualTo(3);
    assertThat(statement.executeUpdate("DELETE FROM work_order WHERE title <> 'fan' RETURNING id"))
        .isEqualTo(2);
    assertThat(statement.getMaxRows()).isEqualTo(1);
  }

  @Test
  void keepsPreparedInsertAcrossKeyRenames() throws SQLException {
    fleet.publishMigration("CREATE TABLE tool(code0 TEXT PRIMARY KEY)");
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO tool VALUES (?)")) {
      for (int index = 1; index <= 3; index++) {
        fleet.publishMigration("ALTER TABLE tool RENAME code" + (index - 1) + " TO code" + index);
        connection.setAutoCommit(index != 2);
        insert.setString(1, "t" + index);
        if (index == 3) {
          insert.addBatch();
          assertThat(insert.executeBatch()).containsExactly(1);
        } else {
          assertThat(insert.executeUpdate()).isEqualTo(1);
        }
        ResultSet keys = insert.getGeneratedKeys();
        assertThat(keys.next()).isTrue();
        assertThat(keys.getString("code" + index)).isEqualTo("t" + index);
        connection.setAutoCommit(true);
      }
    }
    assertThat(queryColumn(connection, "SELECT * FROM tool")).containsExactly("t1", "t2", "t3");
  }

  @Test
  void firesTemporaryDeleteTriggerInReplaceOnlyWithRecursion() throws SQLException {
    statement.execute(
        "CREATE TEMP TABLE log(title); CREATE TEMP TRIGGER audit AFTER DELETE ON work_order BEGIN INSERT INTO log VALUES (old.title); END;"
            + INSERT);
    String replaceSql = "REPLACE INTO work_order(title) VALUES ('pump')";
    statement.execute(replaceSql);
    assertThat(queryColumn(connection, "SELECT * FROM log")).isEmpty();
    statement.execute("PRAGMA recursive_triggers = ON;" + replaceSql + "; DELETE FROM work_order");
    assertThat(queryColumn(connection, "SELECT * FROM log")).containsExactly("pump", "pump");
  }

  @Test
  void countsOnlyRowsOfStatementItself() throws SQLException {
    assertThat(statement.executeUpdate(INSERT + ", ('fan')")).isEqualTo(2);
    assertThat(statement.executeUpdate("UPDATE work_order SET hours = 1; DELETE FROM part"))
        .isEqualTo(2);
    assertThat(statement.executeLargeUpdate("UPDATE work_order SET hours = 2 RETURNING id"))
        .isEqualTo(2);
    assertThat(statement.executeUpdate("CREATE TABLE local_note(text)")).isZero();
    statement.addBatch("INSERT OR IGNORE INTO work_order(title) VALUES('pump')");
    statement.addBatch("DELETE FROM work_order WHERE title = 'fan'");
    assertThat(statement.executeBatch()).containsExactly(0, 1);
    try (PreparedStatement update =
        connection.prepareStatement("UPDATE work_order SET hours = ?")) {
      update.setInt(1, 3);
      assertThat(update.executeUpdate()).isOne();
    }
  }

  @Test
  void refusesToTruncateAssignedKey() throws SQLException {
    statement.execute(INSERT);
    String query = "SELECT id, hours - 7, NULL FROM work_order";
    try (PreparedStatement prepared = connection.prepareStatement(query)) {
      assertThat(prepared.getMetaData().getColumnName(1)).isEqualTo("id");
      for (ResultSet row : List.of(statement.executeQuery(query), prepared.executeQuery())) {
        assertThat(row.next()).isTrue();
        assertThatThrownBy(() -> row.getInt("id")).hasMessageContaining("use getLong");
        assertThatThrownBy(() -> row.getObject(1, Integer.class)).isInstanceOf(SQLException.class);
        assertThat(row.getInt(2)).isEqualTo(-7);
        assertThat(row.getInt(3)).isZero();
        assertThat(row.wasNull()).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRIGGER local_log", "TEMP TRIGGER log"})
  void hidesKeyMarkerFromNewTrigger(String declaration) throws SQLException {
    statement.execute(
        Text.format(
            """
        CREATE TABLE local_audit(title);
        CREATE %s BEFORE INSERT ON work_order
        BEGIN INSERT INTO local_audit VALUES(NEW.title); END""",
            declaration));
    statement.execute(INSERT);

    assertThat(queryColumn(connection, "SELECT title FROM local_audit")).containsExactly("pump");
  }

  @Test
  void dropsIndexAndTriggerOfLocalTable() throws SQLException {
    statement.execute(
        """
        CREATE TABLE local_note(text); CREATE INDEX note_text ON local_note(text);
        CREATE TRIGGER note_insert AFTER INSERT ON local_note BEGIN SELECT 1; END""");
    statement.execute("DROP INDEX note_text; DROP TRIGGER note_insert");

    assertThat(
            queryColumn(connection, "SELECT name FROM sqlite_schema WHERE tbl_name = 'local_note'"))
        .containsExactly("local_note");
  }

  @Test
  void returnsKeyOfEveryInsertedRow() throws SQLException {
    assertThat(statement.executeUpdate(INSERT + ", ('fan'); -- two rows", RETURN_GENERATED_KEYS))
        .isEqualTo(2);
    assertThat(readColumn(statement.getGeneratedKeys()))
        .isEqualTo(queryColumn(connection, SELECT_IDS));

    assertThat(statement.execute("INSERT INTO part(code) VALUES('p1')", RETURN_GENERATED_KEYS))
        .isFalse();
    assertThat(statement.getUpdateCount()).isOne();
    assertThat(readColumn(statement.getGeneratedKeys())).containsExactly("p1");

    statement.executeUpdate("INSERT INTO work_order(title) VALUES('coil')", new int[] {3});
    assertThat(readColumn(statement.getGeneratedKeys())).containsExactly("open");
  }

  @Test
  void returnsKeyThatWasNotRequested() throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(INSERT.replace("INSERT", "INSERT OR IGNORE"))) {
      insert.executeUpdate();
      assertThat(readColumn(insert.getGeneratedKeys()))
          .isEqualTo(queryColumn(connection, SELECT_IDS));
      insert.executeUpdate();
      assertThat(readColumn(insert.getGeneratedKeys())).isEmpty();
    }
    statement.executeUpdate("DELETE FROM work_order;" + INSERT);
    assertThat(readColumn(statement.getGeneratedKeys()))
        .isEqualTo(queryColumn(connection, SELECT_IDS));
  }

  @Test
  void returnsKeysOfBatchWithoutIgnoredRows() throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT OR IGNORE INTO work_order(title) VALUES(?)", RETURN_GENERATED_KEYS)) {
      for (String title : List.of("pump", "pump", "fan", "coil")) {
        insert.setString(1, title);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 0, 1, 1);
      assertThat(readColumn(insert.getGeneratedKeys()))
          .isEqualTo(queryColumn(connection, SELECT_IDS));

      ResultSet keys = insert.getGeneratedKeys();
      assertThat(keys.next()).isTrue();
      assertThat(keys.getLong("id")).isGreaterThan(Integer.MAX_VALUE);
      assertThatThrownBy(() -> keys.getInt(1)).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void reportsCompletedPartOfFailedBatch() throws SQLException {
    statement.addBatch(INSERT);
    statement.addBatch(INSERT);
    assertThatThrownBy(statement::executeBatch)
        .isInstanceOfSatisfying(
            BatchUpdateException.class, e -> assertThat(e.getUpdateCounts()).containsExactly(1));
  }

  @Test
  void refusesStatementsThatWouldDamageReplica() throws SQLException {
    List<String> schema = queryColumn(connection, "SELECT sql FROM sqlite_schema");
    for (String sql :
        List.of(
            "ALTER TABLE work_order ADD COLUMN x",
            "/* comment */ drop table \"part\"",
            INSERT + "; CREATE TABLE van(id INTEGER PRIMARY KEY)",
            "CREATE INDEX by_state ON work_order(state)",
            "CREATE UNIQUE INDEX local_by_state ON work_order(state)",
            "DROP TRIGGER _syncline_capture_1_insert_end",
            "DELETE FROM _syncline_outbox",
            "PRAGMA journal_mode = DELETE",
            "PRAGMA main.writable_schema(1)",
            "restore from other.db",
            "SELECT 'unterminated;")) {
      assertThatThrownBy(() -> statement.executeUpdate(sql), sql).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> connection.prepareStatement(sql).execute(), sql)
          .isInstanceOf(SQLException.class);
    }
    assertThatThrownBy(() -> statement.execute("DROP TABLE part"))
        .hasMessageContaining("syncline migrate");
    assertThat(queryColumn(connection, "SELECT sql FROM sqlite_schema")).isEqualTo(schema);
    assertThat(queryColumn(connection, SELECT_IDS)).isEmpty();
  }

  @Test
  void permitsLocalAndTemporaryObjects() throws SQLException {
    executeSql(
        connection,
        """
        CREATE TABLE local_audit(title); CREATE INDEX local_by_state ON work_order(state);
        CREATE TRIGGER local_log AFTER INSERT ON work_order BEGIN
          INSERT INTO local_audit VALUES(NEW.title);
        END;
        CREATE TEMP TABLE scratch(x);
        PRAGMA journal_mode = WAL;"""
            + INSERT);
    executeSql(connection, "CREATE INDEX scratch_x ON scratch(x); DROP TABLE scratch");
    assertThat(queryColumn(connection, "SELECT * FROM local_audit")).containsExactly("pump");
  }

  @Test
  void refusesInvalidUrl() {
    for (String suffix : List.of("?schemaversion=1", "?schemaVersion=x", "?sync=yes", "?sync")) {
      assertThatThrownBy(() -> DriverManager.getConnection(url + suffix))
          .hasMessageContaining("invalid");
    }
    assertThatThrownBy(() -> DriverManager.getConnection(url + "?schemaVersion=0"))
        .hasMessageContaining("cannot pin");
    assertThatThrownBy(
            () -> DriverManager.getConnection("jdbc:syncline:" + root.resolve("missing")))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("not a Syncline site");
    assertThat(root.resolve("missing")).doesNotExist();
  }

  @Test
  void reusesProgramOfClosedWriteWithoutItsState() throws SQLException {
    String sql = "INSERT INTO work_order(title) VALUES(?) RETURNING title";
    PreparedStatement first = connection.prepareStatement(sql);
    first.setString(1, "pump");
    ResultSet unreadRows = first.executeQuery();
    first.close();
    fleet.publishMigration("ALTER TABLE work_order ADD note DEFAULT 'none'");

    try (PreparedStatement second = connection.prepareStatement(sql)) {
      first.close();
      assertThat(first.isClosed() && unreadRows.isClosed()).isTrue();
      assertThatThrownBy(first::execute).isInstanceOf(SQLException.class);
      second.setString(1, "valve");
      assertThat(TestFleet.readColumn(second.executeQuery())).containsExactly("valve");
    }
    try (PreparedStatement third = connection.prepareStatement(sql)) {
      assertThatThrownBy(third::execute).hasMessageContaining("NOT NULL");
    }
    assertThat(queryColumn(connection, "SELECT note FROM work_order"))
        .containsExactly("none", "none");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO work_order(id, title) VALUES (1, 'x') ON CONFLICT(id) DO UPDATE SET hours = 1 | [1]",
        "REPLACE INTO main.part(code) VALUES ('p') /* unterminated | [p]",
        "REPLACE INTO work_order(id, title) VALUES (5, 'c'), (3, 'd') | [5, 3]",
        "REPLACE INTO part(code) SELECT title FROM work_order | []",
        "INSERT INTO local_note VALUES (1), (2) | []",
        "INSERT INTO local_view VALUES (1) | []",
        "REPLACE INTO local_clustered VALUES (7) | [7]"
      })
  void returnsNoUnrequestedKeyOfOtherRow(String sql, String expectedKeys) throws SQLException {
    statement.execute(
        """
        CREATE TABLE local_note(text); CREATE VIEW local_view AS SELECT 1;
        CREATE TRIGGER local_insert INSTEAD OF INSERT ON local_view BEGIN SELECT 1; END;
        CREATE TABLE local_clustered(id INTEGER PRIMARY KEY) WITHOUT ROWID;
        INSERT INTO work_order(id, title) VALUES (1, 'a'), (2, 'b')""");
    statement.executeUpdate(sql);
    assertThat(readColumn(statement.getGeneratedKeys())).hasToString(expectedKeys);
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      insert.executeUpdate();
      assertThat(readColumn(insert.getGeneratedKeys())).hasToString(expectedKeys);
      insert.addBatch();
      insert.executeBatch();
      assertThat(readColumn(insert.getGeneratedKeys())).hasToString(expectedKeys);
    }
  }

  @Test
  void returnsEveryKeyOfStatementBatch() throws SQLException {
    statement.addBatch(INSERT);
    statement.addBatch("UPDATE work_order SET state = 'put into service'");
    statement.addBatch(
        "INSERT INTO main.work_order(title) VALUES ('fan') ON CONFLICT(id) DO UPDATE SET hours = 1");
    statement.executeBatch();
    assertThat(readColumn(statement.getGeneratedKeys()))
        .isEqualTo(queryColumn(connection, SELECT_IDS));
  }

  @Test
  void hidesKeyColumnsFromReturningClause() throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO work_order(title) VALUES(?) RETURNING title", RETURN_GENERATED_KEYS)) {
      for (String title : new String[] {"pump", "fan"}) {
        insert.setString(1, title);
        ResultSet rows = insert.executeQuery();
        assertThat(rows.getMetaData().getColumnCount()).isEqualTo(1);
        assertThat(readColumn(rows)).hasToString("[" + title + "]");
      }
      assertThat(insert.getMetaData().getColumnCount()).isEqualTo(1);
      insert.setString(1, "valve");
      insert.executeUpdate();
      assertThat(readColumn(insert.getGeneratedKeys()))
          .isEqualTo(queryColumn(connection, "SELECT max(id) FROM work_order"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returnsKeysOfReturningQuery(boolean isAutoCommit) throws SQLException {
    fleet.publishMigration(
        "CREATE TABLE tool(code TEXT, size INT, price, PRIMARY KEY(code, size))");
    connection.setAutoCommit(isAutoCommit);
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT OR IGNORE INTO tool VALUES ('b', ?1, 7), ('a', ?1, 8) RETURNING price",
            RETURN_GENERATED_KEYS)) {
      for (long size = 1; size <= 2; size++) {
        insert.setLong(1, size);
        insert.setLargeMaxRows(size);
        ResultSet rows = insert.executeQuery();
        assertThat(GeneratedKeys.readRows(insert.getGeneratedKeys()))
            .containsExactly(new Object[] {"b", size}, new Object[] {"a", size});
        assertThat(readColumn(rows)).hasToString(size == 1 ? "[7]" : "[7, 8]");
      }
      assertThat(readColumn(insert.executeQuery())).isEmpty();
      assertThat(readColumn(insert.getGeneratedKeys())).isEmpty();
    }
  }

  @Test
  void closesOnCompletionOnlyWithApplicationResultSet() throws SQLException {
    fleet.publishMigration("CREATE TABLE tool(code TEXT PRIMARY KEY)");
    try (PreparedStatement insert = connection.prepareStatement("INSERT INTO tool VALUES (?)")) {
      insert.closeOnCompletion();
      for (String code : List.of("a", "b")) {
        insert.setString(1, code);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 1);
      assertThatThrownBy(insert::executeUpdate).hasMessageContaining("UNIQUE");
      insert.setString(1, "c");
      assertThat(insert.executeUpdate()).isOne();
      assertThat(readColumn(insert.getGeneratedKeys())).containsExactly("c");
    }
    statement.closeOnCompletion();
    assertThat(statement.executeUpdate("DELETE FROM tool RETURNING code")).isEqualTo(3);
    assertThat(statement.isClosed()).isFalse();
    statement.executeQuery("SELECT 1").close();
    assertThat(statement.isClosed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {Statement.NO_GENERATED_KEYS, RETURN_GENERATED_KEYS})
  void returnsKeyOfTheSchemaOnWhichTheInsertRan(int keyOption) throws SQLException {
    fleet.publishMigration("CREATE TABLE tool(id INTEGER PRIMARY KEY, code TEXT)");
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO tool VALUES (?1, 'c' || ?1)", keyOption)) {
      int nextId = 200;
      String keyPrefix = "";
      for (String definition :
          List.of(
              "(id BIGINT PRIMARY KEY, code TEXT)",
              "(id INT, code TEXT PRIMARY KEY) WITHOUT ROWID",
              "(id INTEGER PRIMARY KEY, code TEXT)",
              "(id TEXT PRIMARY KEY, code TEXT)")) {
        insert.setInt(1, ++nextId);
        assertThat(insert.execute()).isFalse();
        assertThat(insert.getUpdateCount()).isOne();
        fleet.publishMigration(
            "CREATE TABLE t"
                + definition
                + "; INSERT INTO t SELECT * FROM tool; DROP TABLE tool; ALTER TABLE t RENAME TO tool");
        assertThat(readColumn(insert.getGeneratedKeys())).containsExactly(keyPrefix + nextId);

        keyPrefix = definition.contains("code TEXT PRIMARY") ? "c" : "";
        for (int index = 0; index < 2; index++) {
          insert.setInt(1, ++nextId);
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).containsExactly(1, 1);
        assertThat(readColumn(insert.getGeneratedKeys()))
            .containsExactly(keyPrefix + (nextId - 1), keyPrefix + nextId);
        insert.setInt(1, ++nextId);
        assertThat(insert.executeUpdate()).isOne();
        assertThat(readColumn(insert.getGeneratedKeys())).containsExactly(keyPrefix + nextId);
      }
    }
  }

  @Test
  void returnsKeyOfInsertWithReturningClause() throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            INSERT + " RETURNING ?, title -- comment", RETURN_GENERATED_KEYS)) {
      insert.setInt(1, 5);
      insert.executeUpdate();
      assertThat(readColumn(insert.getGeneratedKeys()))
          .isEqualTo(queryColumn(connection, SELECT_IDS));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 700})
  void preservesChangesAcrossCommitPoint(int rowCount) throws SQLException {
    connection.setAutoCommit(false);
    statement.execute(
        """
        WITH RECURSIVE series(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM series LIMIT 1000)
        INSERT INTO work_order(id, title) SELECT id, id FROM series""");
    statement.execute("UPDATE work_order SET hours = 1 WHERE id <= " + rowCount);
    connection.commit();
    assertThat(
            queryColumn(
                connection, "SELECT changes() FROM _syncline_commit_point WHERE sequence > 1000"))
        .containsExactly(Integer.toString(rowCount));
  }

  @Test
  void checksPreparedDropAtEachExecution() throws SQLException {
    statement.execute("CREATE TEMP TABLE part(code)");
    try (PreparedStatement drop = connection.prepareStatement("DROP TABLE IF EXISTS part")) {
      drop.execute();
      assertThatThrownBy(drop::execute).hasMessageContaining("syncline migrate");
    }
  }

  @Test
  void refusesTriggerThatCompletesWriteToReplicatedTable() throws SQLException {
    statement.execute(
        """
        CREATE TABLE local_note(text);
        CREATE TRIGGER local_log AFTER DELETE ON part BEGIN INSERT INTO local_note VALUES (1); END""");
    assertThatThrownBy(
            () ->
                statement.execute(
                    "CREATE TRIGGER purge AFTER INSERT ON local_note BEGIN DELETE FROM work_order; END"))
        .hasMessageContaining("would stop all merges");
  }

  @Test
  void beginsTransactionAtPreparedPragma() throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement pragma = connection.prepareStatement("PRAGMA defer_foreign_keys = ON")) {
      pragma.execute();
    }
    statement.execute(
        "INSERT INTO part VALUES ('p', 1); INSERT INTO work_order(id, title) VALUES (1, 'a')");
    connection.commit();
    assertThat(queryColumn(connection, "SELECT code FROM part")).containsExactly("p");
  }

  @Test
  void returnsUnrequestedKeysOfPreparedBatch() throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT OR IGNORE INTO work_order(title) VALUES (?)")) {
      for (String title : List.of("pump", "pump", "fan")) {
        insert.setString(1, title);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 0, 1);
      assertThat(readColumn(insert.getGeneratedKeys()))
          .isEqualTo(queryColumn(connection, SELECT_IDS));
    }
  }
}
