package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static io.syncline.jdbc.TestFleet.readColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ON CONFLICT} with the columns of a UNIQUE constraint as its target. */
class UpsertTest {
  private static final String SCHEMA =
      """
      CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, name TEXT, bin INT, stock INT);
      CREATE UNIQUE INDEX part_name ON part(lower(name), bin) WHERE stock > 0 OR bin = 1;
      CREATE TABLE tag(code TEXT, name TEXT UNIQUE, PRIMARY KEY(code))""";
  private static final String INSERT_PARTS =
      "INSERT INTO part VALUES (1, 'x', 'Pipe', 1, 1), (2, 'y', 'Valve', 2, 1)";

  @TempDir Path directory;

  @Test
  void matchesPlainSqlite() throws SQLException {
    try (TestFleet fleet = new TestFleet(directory, SCHEMA);
        Connection replica =
            DriverManager.getConnection("jdbc:syncline:" + fleet.getHeadquartersDirectory());
        Connection plain = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement script = plain.createStatement()) {
      script.executeUpdate(SCHEMA + ";" + INSERT_PARTS);
      executeSql(replica, INSERT_PARTS);
      for (String clauses :
          List.of(
              "(serial) DO NOTHING",
              " /* target */ (\"SERIAL\" COLLATE BINARY) -- comment\n DO UPDATE SET stock = stock + 1",
              "(bin, LOWER(name)) WHERE stock > 0 OR bin = 1 DO UPDATE SET stock = excluded.stock",
              "(id) DO NOTHING ON CONFLICT(serial) DO UPDATE SET stock = 7 ON CONFLICT DO NOTHING",
              "(serial) DO UPDATE SET stock = 0 WHERE stock > 100")) {
        for (Connection connection : List.of(replica, plain)) {
          executeSql(
              connection, "INSERT INTO part VALUES (3, 'x', 'VALVE', 2, 5) ON CONFLICT" + clauses);
        }
        String query = "SELECT id || ' ' || stock FROM part ORDER BY id";
        assertThat(queryColumn(replica, query)).as(clauses).isEqualTo(queryColumn(plain, query));
      }

      String insert = "INSERT INTO tag VALUES ('a', 'red'), ('b', 'red') ON CONFLICT";
      executeSql(replica, insert + "(name) DO NOTHING");
      assertThatThrownBy(() -> executeSql(replica, "INSERT INTO tag VALUES ('a', 'blue')"))
          .hasMessageStartingWith("[SQLITE_CONSTRAINT_PRIMARYKEY]");
      assertThat(queryColumn(replica, "SELECT code FROM tag")).containsExactly("a");

      executeSql(replica, insert + " DO UPDATE SET code = 'c' WHERE code < 'c'");
      assertThat(queryColumn(replica, "SELECT code FROM tag")).containsExactly("c");
    }
  }

  @Test
  void keepsPreparedUpsertWorkingWhileDuplicatesChange() throws Exception {
    String sql =
        "INSERT INTO part(serial) VALUES (?) ON CONFLICT(serial) DO UPDATE SET stock = stock + 1";
    try (TestFleet fleet = new TestFleet(directory, SCHEMA);
        Syncline site = Syncline.open(fleet.joinDevice("a"));
        Syncline otherSite = Syncline.open(fleet.joinDevice("b"));
        Connection connection = site.openConnection();
        Connection otherConnection = otherSite.openConnection();
        PreparedStatement upsert = connection.prepareStatement(sql);
        PreparedStatement keyedUpsert =
            connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
      executeSql(connection, "INSERT INTO part(id, serial, stock) VALUES (9, 'z', 0)");
      executeSql(otherConnection, "INSERT INTO part(id, serial, stock) VALUES (8, 'z', 0)");
      otherSite.syncOnce().get();
      site.syncOnce().get();

      upsert.setString(1, "z");
      upsert.addBatch();
      assertThat(upsert.executeBatch()).containsExactly(1);
      keyedUpsert.setString(1, "z");
      keyedUpsert.executeUpdate();
      assertThat(readColumn(keyedUpsert.getGeneratedKeys())).containsExactly("8");
      String query = "SELECT id || ' ' || stock FROM part WHERE serial = 'z' ORDER BY id";
      assertThat(queryColumn(connection, query)).containsExactly("8 2", "9 0");

      executeSql(connection, "DELETE FROM part WHERE id = 8");
      site.syncOnce().get();
      upsert.setString(1, "z");
      upsert.executeUpdate();
      assertThat(queryColumn(connection, query)).containsExactly("9 1");
    }
  }

  /** Row 2 stays exempt after its duplicate is deleted, so plain SQLite can hold the same rows. */
  @ParameterizedTest
  @ValueSource(strings = {"INSERT OR REPLACE", "INSERT OR IGNORE", "WITH c AS (SELECT 1) REPLACE"})
  void upsertWithOrClauseMatchesPlainSqliteOrFailsOnExemptRow(String verb) throws Exception {
    String schema = "CREATE TABLE meter(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE, note)";
    String insertRows = "INSERT INTO meter VALUES (2, 2, 2, 'old'), (3, 3, 3, 'old')";
    try (TestFleet fleet = new TestFleet(directory, schema);
        Syncline site = Syncline.open(fleet.joinDevice("a"));
        Connection replica = site.openConnection();
        Syncline otherSite = Syncline.open(fleet.joinDevice("b"));
        Connection otherReplica = otherSite.openConnection();
        Connection plain = DriverManager.getConnection("jdbc:sqlite::memory:");
        Statement script = plain.createStatement()) {
      script.executeUpdate(schema + ";" + insertRows);
      executeSql(otherReplica, insertRows);
      otherSite.syncOnce().get();
      executeSql(replica, "INSERT INTO meter VALUES (1, 2, 1, 'old')");
      site.syncOnce().get();
      executeSql(replica, "DELETE FROM meter WHERE id = 1");
      replica.setAutoCommit(false);
      plain.setAutoCommit(false);
      List<String> initialRows = runAndRollBack(plain, "SELECT 1");
      for (String clause :
          List.of(
              "DO NOTHING",
              "DO UPDATE SET note = 'updated'",
              "DO UPDATE SET note = 'updated' WHERE id = 2",
              "(a) DO UPDATE SET note = 'updated'",
              "(b) DO UPDATE SET note = 'updated'",
              "(id) DO UPDATE SET note = 'updated'")) {
        for (int digits = 0; digits < 27; digits++) {
          List<Integer> values = List.of(2 + digits / 9, 2 + digits / 3 % 3, 2 + digits % 3);
          String sql =
              Text.format(
                  "%s INTO meter VALUES (%d, %d, %d, 'new') ON CONFLICT %s",
                  verb, values.get(0), values.get(1), values.get(2), clause);
          List<List<String>> allowedOutcomes = new ArrayList<>();
          allowedOutcomes.add(runAndRollBack(plain, sql));
          if (values.contains(2) || clause.startsWith("(a)")) {
            allowedOutcomes.add(Stream.concat(Stream.of("error"), initialRows.stream()).toList());
          }
          assertThat(allowedOutcomes).as(sql).contains(runAndRollBack(replica, sql));
        }
      }
    }
  }

  /** Returns "error" if {@code sql} fails, and then the rows of table meter. */
  private static List<String> runAndRollBack(Connection connection, String sql)
      throws SQLException {
    List<String> outcome = new ArrayList<>();
    try {
      executeSql(connection, sql);
    } catch (SQLException e) {
      outcome.add("error");
    }
    outcome.addAll(queryColumn(connection, "SELECT id || a || b || note FROM meter ORDER BY id"));
    connection.rollback();
    return outcome;
  }
}
