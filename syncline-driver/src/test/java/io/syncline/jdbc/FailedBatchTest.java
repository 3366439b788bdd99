package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A generated auto-commit batch must store the rows, and report the counts, that plain SQLite gives
 * for its entries up to the first failure.
 */
class FailedBatchTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY);
      CREATE TABLE payment(id %s PRIMARY KEY, amount INTEGER CHECK (amount <> 3),
        job_id INTEGER REFERENCES job DEFERRABLE INITIALLY DEFERRED);
      CREATE TRIGGER payment_insert BEFORE INSERT ON payment WHEN new.amount = 4
      BEGIN SELECT RAISE(ROLLBACK, 'rejected'); END;
      CREATE TRIGGER payment_update AFTER UPDATE ON payment WHEN new.amount = 4
      BEGIN SELECT RAISE(FAIL, 'rejected'); END""";
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO payment VALUES (?, abs(?), ?)",
          "INSERT OR ROLLBACK INTO payment VALUES (?, abs(?), ?)",
          "INSERT OR IGNORE INTO payment VALUES (?, abs(?), ?)",
          "INSERT INTO payment VALUES (?1, abs(?2), ?3) ON CONFLICT DO UPDATE SET amount = ?2",
          "UPDATE payment SET amount = abs(?2), job_id = ?3 WHERE id = ?1",
          "DELETE FROM payment WHERE id = ? AND abs(?) + ?");
  private static final long[] AMOUNTS = {1, 1, 1, 1, 2, 2, 2, 2, 3, 4, Long.MIN_VALUE};
  private static final String SELECT_ROWS_SQL =
      "SELECT id || ' ' || amount || ' ' || job_id FROM payment ORDER BY id";

  @ParameterizedTest
  @CsvSource({"1, TEXT, false", "2, INTEGER, false", "3, TEXT, true", "4, INTEGER, true"})
  void matchesPlainSqlite(long seed, String keyType, boolean usesTemp, @TempDir Path directory)
      throws SQLException {
    Random random = new Random(seed);
    String schema = SCHEMA.replace("%s", keyType);
    try (TestFleet fleet = new TestFleet(directory, schema);
        Connection replica =
            DriverManager.getConnection("jdbc:syncline:" + fleet.getHeadquartersDirectory());
        Connection plain = DriverManager.getConnection("jdbc:sqlite::memory:?foreign_keys=true");
        Statement script = plain.createStatement()) {
      script.executeUpdate(schema + "; INSERT INTO job VALUES (1)");
      executeSql(replica, "INSERT INTO job VALUES (1)");
      if (usesTemp) {
        executeSql(replica, "CREATE TEMP TABLE selection(id)");
      }
      for (int step = 0; step < 60; step++) {
        String sql = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
        List<long[]> entries = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
          entries.add(
              new long[] {
                random.nextInt(30),
                AMOUNTS[random.nextInt(AMOUNTS.length)],
                random.nextInt(8) == 0 ? 2 : 1
              });
        }
        String description = sql + Arrays.deepToString(entries.toArray());
        assertThat(executeBatch(replica, sql, entries, random.nextBoolean()))
            .as(description)
            .containsExactly(executeSeparately(plain, sql, entries));
        assertThat(queryColumn(replica, SELECT_ROWS_SQL))
            .as(description)
            .isEqualTo(queryColumn(plain, SELECT_ROWS_SQL));
      }
    }
  }

  private static int[] executeBatch(
      Connection connection, String sql, List<long[]> entries, boolean requestsKeys)
      throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement(
            sql, requestsKeys ? Statement.RETURN_GENERATED_KEYS : Statement.NO_GENERATED_KEYS)) {
      for (long[] entry : entries) {
        bindEntry(statement, entry);
        statement.addBatch();
      }
      return statement.executeBatch();
    } catch (BatchUpdateException e) {
      return e.getUpdateCounts();
    }
  }

  private static int[] executeSeparately(Connection connection, String sql, List<long[]> entries) {
    int[] counts = new int[entries.size()];
    for (int index = 0; index < counts.length; index++) {
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        bindEntry(statement, entries.get(index));
        counts[index] = statement.executeUpdate();
      } catch (SQLException e) {
        return Arrays.copyOf(counts, index);
      }
    }
    return counts;
  }

  private static void bindEntry(PreparedStatement statement, long[] entry) throws SQLException {
    for (int index = 0; index < entry.length; index++) {
      statement.setLong(index + 1, entry[index]);
    }
  }
}
