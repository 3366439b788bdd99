package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.storage.capture.Capture;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.sqlite.SQLiteErrorCode;

/**
 * Runs generated schemas and statements on a replica and on plain SQLite, and compares results,
 * errors and rows. Even seeds use a plain client, and odd ones the Syncline driver. Set {@code
 * -Ddifferential.seedCount} for a longer run.
 */
@Tag("full")
class DifferentialTest {
  private static final int STATEMENT_COUNT = 250;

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
    boolean hasKeyAction =
        !generator.hasRowidKey()
            && Pattern.compile("PRIMARY KEY(\\([^)]*\\))? +ON CONFLICT (IGNORE|FAIL|ROLLBACK)")
                .matcher(schema)
                .find();
    Queries queries = createQueries(generator.hasRowidKey(), isRecursive);
    try (TestFleet fleet = new TestFleet(directory, schema);
        Connection replica = openReplica(fleet.getHeadquartersDirectory(), isPlainClient);
        Connection plain = openPlainDatabase(schema);
        Connection keyLast =
            openPlainDatabase(generator.hasRowidKey() ? schema : moveUniqueToIndexes(schema))) {
      for (Connection connection : List.of(replica, plain, keyLast)) {
        executeSql(connection, "PRAGMA recursive_triggers = " + isRecursive);
      }
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String sql = generator.generateStatement();
        Outcome actual = runStatement(replica, sql, queries);
        if (generator.hasRowidKey()) {
          copyAssignedKey(replica, plain);
        }
        Outcome expected = runStatement(plain, sql, queries);
        if (isPlainClient && actual.result.contains("index '")) {
          actual = new Outcome(Capture.removeProbeName(actual.result), actual.rows);
        }
        Outcome expectedWithKeyLast = runStatement(keyLast, sql, queries);
        boolean isEqual =
            actual.equals(expected)
                || (isPlainClient
                    && !generator.hasRowidKey()
                    && actual.equals(removeKeyErrorCode(expected)));
        if (!isEqual && !(hasKeyAction && isDocumentedError(sql, actual, expectedWithKeyLast))) {
          assertThat(actual).as("seed=%d\n%s\n%s\n", seed, schema, sql).isEqualTo(expected);
        }
        for (Connection connection : List.of(replica, plain, keyLast)) {
          endTransaction(connection, isEqual);
        }
      }
      assertThat(queryColumn(replica, "PRAGMA integrity_check")).containsExactly("ok");
    }
  }

  /**
   * A replica checks UNIQUE before a key that declares an action and is not the rowid. An error can
   * therefore be exactly that of a plain table with this order, including the rows after it, and an
   * INSERT that matches two rows fails. No statement may succeed with another result.
   */
  private static boolean isDocumentedError(
      String sql, Outcome actual, Outcome expectedWithKeyLast) {
    return actual.result.contains("the new row has the key of one row")
        ? sql.startsWith("INSERT") || sql.startsWith("REPLACE")
        : actual.result.startsWith("[SQLITE_CONSTRAINT_UNIQUE]")
            && actual.equals(expectedWithKeyLast);
  }

  private static String moveUniqueToIndexes(String schema) {
    int tableEnd = schema.indexOf(';') + 1;
    String table = schema.substring(0, tableEnd);
    StringBuilder result = new StringBuilder(table.replaceAll(", UNIQUE\\([^)]*\\)|UNIQUE", ""));
    Matcher unique =
        Pattern.compile(",\\s+(?:(\\w) [^,]*UNIQUE|UNIQUE\\(([^)]*)\\))").matcher(table);
    while (unique.find()) {
      result.append(
          Text.format(
              "CREATE UNIQUE INDEX moved%d ON t(%s);",
              unique.start(), Objects.requireNonNullElse(unique.group(1), unique.group(2))));
    }
    return result + schema.substring(tableEnd);
  }

  /** A second index on the key reports a duplicate key with the extended code of UNIQUE. */
  private static Outcome removeKeyErrorCode(Outcome outcome) {
    return new Outcome(
        outcome.result.replace(
            SQLiteErrorCode.SQLITE_CONSTRAINT_PRIMARYKEY.toString(),
            SQLiteErrorCode.SQLITE_CONSTRAINT_UNIQUE.toString()),
        outcome.rows);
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
