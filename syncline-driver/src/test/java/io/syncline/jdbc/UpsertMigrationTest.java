package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static io.syncline.jdbc.TestFleet.readColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An upsert that names no changed column is the first statement after a change of the key. */
class UpsertMigrationTest {
  private static final String SCHEMA =
      "CREATE TABLE part(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, stock INT DEFAULT 1)";
  private static final String REBUILD =
      """
      CREATE TABLE new_part(serial TEXT PRIMARY KEY NOT NULL, stock INT DEFAULT 1);
      INSERT INTO new_part SELECT serial, stock FROM part;
      DROP TABLE part;
      ALTER TABLE new_part RENAME TO part""";
  private static final String CLAUSE = " ON CONFLICT(serial) DO UPDATE SET stock = stock + 1";
  private static final String VALUES_SQL = "INSERT INTO part(serial) VALUES ('x')" + CLAUSE;
  private static final String SELECT_SQL = "INSERT INTO part(serial) SELECT 'x' WHERE 1" + CLAUSE;

  @TempDir Path directory;

  private record Upsert(Connection connection, String name, SqlCall<?> call) {}

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "BEGIN", "BEGIN DEFERRED", "DROP TABLE IF EXISTS temp.x"})
  void upsertsAfterKeyChange(String prefixSql) throws SQLException {
    List<Upsert> upserts = new ArrayList<>();
    try (TestFleet fleet = new TestFleet(directory, SCHEMA)) {
      String url = "jdbc:syncline:" + fleet.getHeadquartersDirectory();
      for (String sql : List.of(VALUES_SQL, SELECT_SQL)) {
        for (String method : List.of("text", "new", "update", "batch", "query")) {
          Connection connection = DriverManager.getConnection(url);
          upserts.add(
              new Upsert(connection, method + ": " + sql, createCall(connection, method, sql)));
        }
      }
      for (Upsert upsert : upserts) {
        upsert.call.call();
      }
      try (Connection connection = DriverManager.getConnection(url)) {
        executeSql(connection, "DELETE FROM part"); // TestFleet publishes a file without its rows.
      }
      fleet.publishMigration(REBUILD);
      SoftAssertions assertions = new SoftAssertions();
      for (Upsert upsert : upserts) {
        executeSql(upsert.connection, prefixSql);
        assertions.assertThatCode(upsert.call::call).as(upsert.name).doesNotThrowAnyException();
        if (prefixSql.startsWith("BEGIN")) {
          executeSql(upsert.connection, "COMMIT");
        }
      }
      assertions.assertAll();
      assertThat(queryColumn(upserts.get(0).connection, "SELECT stock FROM part"))
          .containsExactly(Integer.toString(upserts.size()));
    } finally {
      for (Upsert upsert : upserts) {
        upsert.connection.close();
      }
    }
  }

  private static SqlCall<?> createCall(Connection connection, String method, String sql)
      throws SQLException {
    PreparedStatement statement =
        switch (method) {
          case "query" ->
              connection.prepareStatement(sql + " RETURNING *", Statement.RETURN_GENERATED_KEYS);
          default -> connection.prepareStatement(sql);
        };
    return () ->
        switch (method) {
          case "text" -> connection.createStatement().executeUpdate(sql);
          case "new" -> connection.prepareStatement(sql).executeUpdate();
          case "update" -> statement.executeUpdate();
          case "batch" -> {
            statement.addBatch();
            yield statement.executeBatch();
          }
          default -> {
            ResultSet rows = statement.executeQuery();
            assertThat(rows.next()).isTrue();
            assertThat(rows.getString("serial")).isEqualTo("x");
            yield assertThat(readColumn(statement.getGeneratedKeys()))
                .containsExactly(rows.getString(1));
          }
        };
  }
}
