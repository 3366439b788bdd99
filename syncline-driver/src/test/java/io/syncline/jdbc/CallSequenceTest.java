package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs generated JDBC calls, with reused statements, lock timeouts and interrupts, on the driver
 * and on plain sqlite-jdbc. Outcomes and committed rows must be equal after each step.
 */
@Tag("full")
class CallSequenceTest extends FleetTestBase {
  private static final String COUNT_SQL = "SELECT count(*) FROM part";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void matchesPlainDriver(long seed) throws SQLException {
    String plainUrl =
        "jdbc:sqlite:" + root.resolve("plain.db") + "?journal_mode=WAL&busy_timeout=0";
    try (Connection connection = DriverManager.getConnection(plainUrl)) {
      executeSql(connection, "CREATE TABLE part(code TEXT PRIMARY KEY NOT NULL)");
    }
    List<String> expectedOutcomes = runSequence(plainUrl, seed);
    assertThat(expectedOutcomes).anyMatch(outcome -> outcome.contains("errorCode=5"));
    assertThat(runSequence(url, seed)).containsExactlyElementsOf(expectedOutcomes);
  }

  private static List<String> runSequence(String url, long seed) throws SQLException {
    Random random = new Random(seed);
    List<String> outcomes = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url);
        Connection other = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO part(code) VALUES (?)")) {
      for (int step = 0; step < 150; step++) {
        int operation = random.nextInt(4);
        boolean isAutoCommit = random.nextBoolean();
        boolean isLocked = operation > 0 && random.nextInt(4) == 0;
        boolean isCommitted = random.nextInt(4) > 0;
        if (operation < 2) {
          ResultSet rows = statement.executeQuery(COUNT_SQL);
          rows.next(); // The operation must end this result.
          if (url.startsWith("jdbc:sqlite:")) {
            rows.close(); // Its setAutoCommit(false) would keep the result's snapshot.
          }
        }
        executeSql(other, "INSERT INTO part(code) VALUES ('other " + step + "')");
        if (isLocked) {
          executeSql(other, "BEGIN IMMEDIATE");
        }
        connection.unwrap(org.sqlite.SQLiteConnection.class).setBusyTimeout(isLocked ? 0 : 60_000);
        connection.setAutoCommit(isAutoCommit);
        if (random.nextInt(3) == 0) {
          Thread.currentThread().interrupt();
        }
        String outcome;
        try {
          outcome = "result=" + runOperation(operation, "code " + step, statement, insert);
          if (!isAutoCommit && isCommitted) {
            connection.commit();
          }
        } catch (SQLException e) {
          outcome = "errorCode=" + e.getErrorCode();
        } finally {
          Thread.interrupted();
        }
        if (!isAutoCommit) {
          connection.rollback();
          connection.setAutoCommit(true);
        }
        if (isLocked) {
          executeSql(other, "ROLLBACK");
        }
        outcomes.add(
            step + " operation=" + operation + " " + outcome + queryColumn(other, COUNT_SQL));
      }
      outcomes.addAll(queryColumn(other, "SELECT code FROM part ORDER BY code"));
    }
    return outcomes;
  }

  private static long runOperation(
      int operation, String code, Statement statement, PreparedStatement insert)
      throws SQLException {
    if (operation == 0) {
      try (ResultSet rows = statement.executeQuery(COUNT_SQL)) {
        rows.next();
        return rows.getLong(1);
      }
    } else if (operation == 1) {
      return statement.executeUpdate("INSERT INTO part(code) VALUES ('" + code + "')");
    }
    insert.setString(1, code);
    if (operation == 2) {
      return insert.executeUpdate();
    }
    insert.addBatch();
    return insert.executeBatch().length;
  }
}
