package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs generated transactions with savepoints, batches and failing statements on the driver and on
 * plain sqlite-jdbc. Each call must give the same outcome, uncommitted rows and committed rows.
 */
@Tag("full")
class TransactionSequenceTest {
  private static final String SCHEMA =
      "CREATE TABLE part(id INTEGER PRIMARY KEY, quantity INTEGER CHECK (quantity < 8))";
  private static final String ROWS_SQL = "SELECT id || '=' || quantity FROM part ORDER BY id";
  private static final int TRANSACTION_COUNT = 40;

  private interface JdbcCall {
    Object getResult() throws SQLException;
  }

  @ParameterizedTest
  @MethodSource("io.syncline.jdbc.DifferentialTest#listSeeds")
  void matchesPlainDriver(long seed, @TempDir Path directory) throws SQLException {
    String plainUrl =
        "jdbc:sqlite:" + directory.resolve("plain.db") + "?journal_mode=WAL&synchronous=off";
    try (Connection connection = DriverManager.getConnection(plainUrl)) {
      executeSql(connection, SCHEMA);
    }
    List<String> expectedOutcomes = runSequence(plainUrl, seed);
    assertThat(expectedOutcomes).anyMatch(outcome -> outcome.contains("errorCode=19"));
    try (TestFleet fleet = new TestFleet(directory, SCHEMA)) {
      assertThat(runSequence("jdbc:syncline:" + fleet.getHeadquartersDirectory(), seed))
          .containsExactlyElementsOf(expectedOutcomes);
    }
  }

  private static List<String> runSequence(String url, long seed) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Connection reader = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        PreparedStatement insert = connection.prepareStatement("INSERT INTO part VALUES (?, ?)")) {
      Sequence sequence =
          new Sequence(new Random(seed), connection, reader, statement, insert, new ArrayList<>());
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        sequence.runTransaction();
      }
      return sequence.outcomes;
    }
  }

  private record Sequence(
      Random random,
      Connection connection,
      Connection reader,
      Statement statement,
      PreparedStatement insert,
      List<String> outcomes) {

    void runTransaction() throws SQLException {
      switch (random.nextInt(3)) {
        case 0 -> runWrite();
        case 1 -> runSqlTransaction();
        default -> runJdbcTransactions();
      }
    }

    /** A savepoint name can be unknown or reused, and a RELEASE can end the transaction. */
    private void runSqlTransaction() throws SQLException {
      runSql(chooseText("BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s0"));
      for (int callCount = random.nextInt(12); callCount > 0; callCount--) {
        if (random.nextInt(3) == 0) {
          runSql(chooseText("SAVEPOINT s", "RELEASE s", "ROLLBACK TO s") + random.nextInt(2));
        } else {
          runWrite();
        }
      }
      runSql(chooseText("COMMIT", "END", "ROLLBACK"));
    }

    private void runJdbcTransactions() throws SQLException {
      connection.setAutoCommit(false);
      List<Savepoint> savepoints = new ArrayList<>();
      for (int callCount = random.nextInt(20); callCount > 0; callCount--) {
        int choice = random.nextInt(10);
        if (choice == 0) {
          connection.commit();
          savepoints.clear();
        } else if (choice == 1) {
          connection.rollback();
          savepoints.clear();
        } else if (choice < 4) {
          savepoints.add(choice == 2 ? connection.setSavepoint() : connection.setSavepoint("s"));
        } else if (choice < 6 && !savepoints.isEmpty()) {
          int index = random.nextInt(savepoints.size());
          if (choice == 4) {
            connection.rollback(savepoints.get(index));
          }
          connection.releaseSavepoint(savepoints.get(index));
          savepoints.subList(index, savepoints.size()).clear();
        } else {
          runWrite();
        }
        recordOutcome("choice=" + choice, connection::getAutoCommit);
      }
      connection.setAutoCommit(true);
      recordOutcome("setAutoCommit(true)", connection::getAutoCommit);
    }

    private void runWrite() throws SQLException {
      String clause = chooseText("", " OR FAIL", " OR IGNORE", " OR REPLACE");
      String rows = generateRow() + ", " + generateRow();
      switch (random.nextInt(5)) {
        case 0 -> runSql("INSERT" + clause + " INTO part VALUES " + rows);
        case 1 -> runSql("UPDATE" + clause + " part SET quantity = quantity + 1");
        case 2 -> runSql("DELETE FROM part WHERE id % 3 = " + random.nextInt(3));
        case 3 -> {
          String sql = "INSERT" + clause + " INTO part VALUES " + rows + " RETURNING id";
          recordOutcome(sql, () -> queryColumn(connection, sql));
        }
        default -> {
          for (int rowCount = random.nextInt(1, 4); rowCount > 0; rowCount--) {
            insert.setInt(1, random.nextInt(20));
            insert.setInt(2, random.nextInt(10));
            insert.addBatch();
          }
          recordOutcome("executeBatch", () -> Arrays.toString(insert.executeBatch()));
        }
      }
    }

    private String generateRow() {
      return "(" + random.nextInt(20) + ", " + random.nextInt(10) + ")";
    }

    private String chooseText(String... texts) {
      return texts[random.nextInt(texts.length)];
    }

    private void runSql(String sql) throws SQLException {
      recordOutcome(sql, () -> statement.executeUpdate(sql));
    }

    private void recordOutcome(String description, JdbcCall call) throws SQLException {
      String outcome;
      try {
        outcome = " result=" + call.getResult();
      } catch (SQLException e) {
        outcome = " errorCode=" + e.getErrorCode();
      }
      outcomes.add(
          description
              + outcome
              + queryColumn(connection, ROWS_SQL)
              + queryColumn(reader, ROWS_SQL));
    }
  }
}
