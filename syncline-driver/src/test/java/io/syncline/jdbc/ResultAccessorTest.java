package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.readColumn;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

/** Results that the driver copies or builds behave like those of sqlite-jdbc. */
class ResultAccessorTest extends FleetTestBase {
  @Test
  void executeReturnsRowsAndKeys() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement();
        PreparedStatement prepared =
            connection.prepareStatement(formatInsert(1), Statement.RETURN_GENERATED_KEYS)) {
      assertThat(prepared.execute()).isTrue();
      checkResult(prepared, 1);
      assertThat(statement.execute(formatInsert(2), Statement.RETURN_GENERATED_KEYS)).isTrue();
      checkResult(statement, 2);

      executeSql(connection, "DELETE FROM work_order");
      assertThat(prepared.executeUpdate()).isEqualTo(1);
      assertThat(prepared.getUpdateCount()).isEqualTo(1);
      executeSql(connection, "DELETE FROM work_order");
      assertThat(prepared.execute()).isTrue();
      checkResult(prepared, 1);
    }
  }

  @Test
  void readsGeneratedKeyWithoutNext() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO work_order(id, title) VALUES (7, 'pump')")) {
      insert.executeUpdate();
      ResultSet keys = insert.getGeneratedKeys();
      assertThat(keys.getLong(1)).isEqualTo(7);
      assertThat(readColumn(keys)).containsExactly("7");
      assertThat(keys.isClosed()).isFalse();
      keys.close();
      assertThat(keys.isClosed()).isTrue();
    }
  }

  @Test
  void readsLongAsBoolean() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement query = connection.createStatement()) {
      assertThat(query.executeQuery("SELECT 1 << 32").getBoolean(1)).isTrue();
    }
  }

  @Test
  void keepsMetadataOfDetachedQuery() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Connection other = DriverManager.getConnection(url);
        Statement query = connection.createStatement()) {
      executeSql(connection, INSERT);
      query.execute("SELECT title, 1 FROM work_order");
      executeSql(other, "UPDATE work_order SET hours = 1");
      executeSql(connection, "UPDATE work_order SET hours = 2");
      ResultSetMetaData metadata = query.getResultSet().getMetaData();
      assertThat(metadata.getTableName(1)).isEqualTo("work_order");
      assertThat(metadata.getTableName(2)).isEmpty();
      assertThat(metadata.isNullable(1)).isEqualTo(ResultSetMetaData.columnNoNulls);
    }
  }

  private static String formatInsert(int id) {
    return "INSERT INTO work_order(id, title) VALUES ("
        + id
        + ", 'pump "
        + id
        + "') RETURNING title";
  }

  private static void checkResult(Statement statement, int id) throws SQLException {
    assertThat(statement.getUpdateCount()).isEqualTo(-1);
    ResultSet rows = statement.getResultSet();
    assertThat(rows.getMetaData().getColumnCount()).isEqualTo(1);
    assertThat(readColumn(rows)).containsExactly("pump " + id);
    assertThat(readColumn(statement.getGeneratedKeys())).containsExactly(Integer.toString(id));
    assertThat(statement.getMoreResults()).isFalse();
    assertThat(statement.getUpdateCount()).isEqualTo(-1);
  }
}
