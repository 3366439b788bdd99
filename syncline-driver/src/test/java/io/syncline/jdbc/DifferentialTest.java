package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.capture.Capture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs generated schemas and statements on a replica and on plain SQLite, and compares results,
 * errors and rows. Even seeds use a plain client, and odd ones the Syncline driver. Set {@code
 * -Ddifferential.seedCount} for a longer run.
 */
class DifferentialTest {
  private static final int STATEMENT_COUNT = 250;
  private static final String KEY_ACTION = "PRIMARY KEY(\\([^)]*\\))? ON CONFLICT ";
  private static final String UNIQUE_ACTION = "UNIQUE(\\([^)]*\\))? ON CONFLICT ";

  /** Where a plain client's UNIQUE error names the probe table before SQLite's own message. */
  private static final Pattern PROBE_ERROR_CASES =
      Pattern.compile(
          "OR (ABORT|FAIL|ROLLBACK)|DO UPDATE|ON CONFLICT (FAIL|ROLLBACK)|index '|"
              + KEY_ACTION
              + "REPLACE");

  private record Outcome(String result, List<String> rows) {}

  private record Queries(String counters, List<String> tables) {}

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("differential.seedCount", 16));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void behavesLikePlainSqlite(long seed, @TempDir Path directory) throws SQLException {
    SqlGenerator generator = new SqlGenerator(seed);
    String schema = generator.generateSchema();
    boolean isPlainClient = seed % 2 == 0;
    boolean isRecursive = seed % 5 == 0;
    Queries queries = createQueries(generator.hasRowidKey(), isRecursive);
    try (TestFleet fleet = new TestFleet(directory, schema);
        Connection replica = openReplica(fleet.getHeadquartersDirectory(), isPlainClient);
        Connection plain = openPlainDatabase(schema)) {
      for (Connection connection : List.of(replica, plain)) {
        executeSql(connection, "PRAGMA recursive_triggers = " + isRecursive);
      }
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String sql = generator.generateStatement();
        Outcome actual = runStatement(replica, sql, queries);
        if (generator.hasRowidKey()) {
          copyAssignedKey(replica, plain);
        }
        Outcome expected = runStatement(plain, sql, queries);
        if (isPlainClient && PROBE_ERROR_CASES.matcher(schema + sql + expected.result).find()) {
          actual = new Outcome(Capture.removeProbeName(actual.result), actual.rows);
        }
        boolean isComparable =
            actual.equals(expected)
                || !(isKeyCheckedLast(schema, sql, expected)
                    || (!generator.hasRowidKey()
                        && isKeyCheckedFirst(schema, sql, actual, expected)));
        if (isComparable) {
          assertThat(actual).as("seed=%d\n%s\n%s\n", seed, schema, sql).isEqualTo(expected);
        }
        endTransaction(replica, isComparable);
        endTransaction(plain, isComparable);
      }
      assertThat(queryColumn(replica, "PRAGMA integrity_check")).containsExactly("ok");
    }
  }

  /**
   * If a row duplicates both a UNIQUE value and a primary key other than the rowid, SQLite acts on
   * the former. A trigger cannot, because the statement might be an upsert.
   */
  private static boolean isKeyCheckedFirst(
      String schema, String sql, Outcome actual, Outcome expected) {
    boolean expectsUniqueError = expected.result.startsWith("[SQLITE_CONSTRAINT_UNIQUE]");
    return actual.result.startsWith("[SQLITE_CONSTRAINT_PRIMARYKEY]")
        ? expectsUniqueError || containsPattern(schema, UNIQUE_ACTION + "IGNORE")
        : expectsUniqueError
            && containsPattern(schema, KEY_ACTION + "IGNORE")
            && !sql.contains(" OR ");
  }

  /**
   * Where the key is declared to replace, a trigger assumes that no upsert or OR clause overrides
   * that.
   */
  private static boolean isKeyCheckedLast(String schema, String sql, Outcome expected) {
    return containsPattern(schema, KEY_ACTION + "REPLACE")
        && containsPattern(schema, UNIQUE_ACTION + "(IGNORE|FAIL)")
        && (sql.contains(" DO ") || expected.result.startsWith("[SQLITE_CONSTRAINT_PRIMARYKEY]"));
  }

  private static boolean containsPattern(String text, String pattern) {
    return Pattern.compile(pattern).matcher(text).find();
  }

  /** A hidden rowid is local, and SQLite defines no order for the deletes of one REPLACE. */
  private static Queries createQueries(boolean hasRowidKey, boolean hasRecursiveTriggers) {
    return new Queries(
        hasRowidKey ? "SELECT changes() || ' ' || last_insert_rowid()" : "SELECT changes()",
        List.of(
            "SELECT * FROM t ORDER BY id",
            "SELECT * FROM child ORDER BY n",
            "SELECT event, quote(a), b FROM log ORDER BY "
                + (hasRecursiveTriggers ? "1, 2, 3" : "n")));
  }

  private static Connection openReplica(Path directory, boolean isPlainClient) throws SQLException {
    return DriverManager.getConnection(
        isPlainClient
            ? "jdbc:sqlite:" + directory.resolve("data.db") + "?foreign_keys=on&synchronous=off"
            : "jdbc:syncline:" + directory);
  }

  private static Connection openPlainDatabase(String schema) throws SQLException {
    Connection connection = DriverManager.getConnection("jdbc:sqlite::memory:?foreign_keys=on");
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(schema);
    }
    return connection;
  }

  /** Makes {@code plain} assign the key that {@code replica} has just assigned, if any. */
  private static void copyAssignedKey(Connection replica, Connection plain) throws SQLException {
    String counter = queryColumn(replica, "SELECT max(ifnull(max(id), 0) - 1, 9) FROM t").get(0);
    executeSql(
        plain, "REPLACE INTO sqlite_sequence(rowid, name, seq) VALUES(1, 't', " + counter + ")");
  }

  /** Leaves a transaction open. Its first write shows whether {@code sql} rolled it back. */
  private static Outcome runStatement(Connection connection, String sql, Queries queries)
      throws SQLException {
    executeSql(connection, "BEGIN");
    executeSql(connection, "INSERT INTO log(n) VALUES(0)");
    String result;
    try (Statement statement = connection.createStatement()) {
      result =
          statement.execute(sql)
              ? formatRows(statement.getResultSet())
              : "updateCount=" + statement.getUpdateCount();
      result += queryColumn(connection, queries.counters);
    } catch (SQLException e) {
      result = e.getMessage();
    }
    List<String> rows = new ArrayList<>();
    for (String query : queries.tables) {
      try (Statement statement = connection.createStatement()) {
        rows.add(formatRows(statement.executeQuery(query)));
      }
    }
    return new Outcome(result, rows);
  }

  private static void endTransaction(Connection connection, boolean isCommit) throws SQLException {
    if (!queryColumn(connection, "SELECT n FROM log").isEmpty()) {
      executeSql(connection, "DELETE FROM log");
      executeSql(connection, isCommit ? "COMMIT" : "ROLLBACK");
    }
  }

  private static String formatRows(ResultSet rows) throws SQLException {
    List<List<Object>> result = new ArrayList<>();
    while (rows.next()) {
      List<Object> values = new ArrayList<>();
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        Object value = rows.getObject(column);
        values.add(value instanceof String ? "'" + value + "'" : value);
      }
      result.add(values);
    }
    return result.toString();
  }
}
