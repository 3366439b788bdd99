package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Writes on a connection whose open result set holds a snapshot that another commit outdated. */
class OpenResultSetTest extends FleetTestBase {
  private static final String SELECT_ITEMS =
      "SELECT id, x AS \"a\"\"b\", price, id + 1, id FROM local_item ORDER BY id DESC";
  private static final String INSERT_LOG = "INSERT INTO local_log VALUES(1)";

  private enum WriteMode {
    STATEMENT,
    PREPARED,
    BATCH,
    TRANSACTION
  }

  private Connection connection;
  private Connection other;

  @BeforeEach
  void openConnections() throws SQLException {
    connection = DriverManager.getConnection(url);
    other = DriverManager.getConnection(url);
    executeSql(
        connection,
        """
        CREATE TABLE local_log(x);
        CREATE TABLE local_item(id INTEGER PRIMARY KEY, x, price DECIMAL(4,2) NOT NULL DEFAULT 1.5);
        INSERT INTO local_item(x) VALUES
          (NULL), (''), (x''), ('7'), (1.0), (9223372036854775807), (CAST(x'ff0041' AS TEXT))""");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    connection.close();
    other.close();
  }

  @ParameterizedTest
  @EnumSource
  @Tag("full")
  void writesWhileIteratingAndKeepsRows(WriteMode mode) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(SELECT_ITEMS)) {
      List<String> expectedRows = describeRows(query.executeQuery());
      List<String> actualRows = new ArrayList<>();
      ResultSet rows = query.executeQuery();
      while (rows.next()) {
        executeSql(other, INSERT_LOG);
        insertLogRow(mode);
        actualRows.add(describeRow(rows));
      }

      assertThat(actualRows).hasSize(7).isEqualTo(expectedRows);
      assertThat(queryColumn(other, "SELECT x FROM local_log")).hasSize(14);
      executeSql(other, "DELETE FROM local_item WHERE id > 1");
      assertThat(describeRows(query.executeQuery())).hasSize(1);
    }
  }

  @Test
  void keepsResultThatWasNotReadYet() throws SQLException {
    try (Statement query = connection.createStatement()) {
      List<String> expectedRows = describeRows(query.executeQuery(SELECT_ITEMS));
      query.execute(SELECT_ITEMS);
      executeSql(other, "DELETE FROM local_item");
      executeSql(connection, INSERT_LOG);

      assertThat(describeRows(query.getResultSet())).isEqualTo(expectedRows);
      assertThat(describeRows(query.executeQuery(SELECT_ITEMS))).isEmpty();
    }
  }

  @Test
  void failsWriteAndClosesQueryIfRemainingRowFails() throws SQLException {
    try (Statement query = connection.createStatement()) {
      ResultSet rows = query.executeQuery("SELECT iif(id = 3, json('{' || id), 0) FROM local_item");
      executeSql(other, INSERT_LOG);

      assertThatThrownBy(() -> executeSql(connection, INSERT_LOG)).hasMessageContaining("JSON");
      assertThatThrownBy(() -> TestFleet.readColumn(rows)).hasMessageContaining("closed");
    }
  }

  private void insertLogRow(WriteMode mode) throws SQLException {
    connection.setAutoCommit(mode != WriteMode.TRANSACTION);
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO local_log VALUES(?)")) {
      insert.setInt(1, 1);
      switch (mode) {
        case STATEMENT -> executeSql(connection, INSERT_LOG);
        case PREPARED, TRANSACTION -> insert.executeUpdate();
        case BATCH -> {
          insert.addBatch();
          insert.executeBatch();
        }
      }
    }
    connection.setAutoCommit(true);
  }

  private static List<String> describeRows(ResultSet rows) throws SQLException {
    List<String> descriptions = new ArrayList<>();
    while (rows.next()) {
      descriptions.add(describeRow(rows));
    }
    return descriptions;
  }

  private static String describeRow(ResultSet row) throws SQLException {
    ResultSetMetaData metadata = row.getMetaData();
    List<Object> fields = new ArrayList<>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      Object value = row.getObject(column);
      fields.add(metadata.getColumnName(column));
      fields.add(metadata.getColumnTypeName(column));
      fields.add(metadata.getScale(column));
      fields.add(value == null ? "NULL" : value.getClass());
      fields.add(Arrays.toString(row.getBytes(column)));
    }
    return fields.toString();
  }
}
