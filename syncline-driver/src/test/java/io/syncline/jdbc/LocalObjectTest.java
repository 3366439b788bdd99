package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static io.syncline.jdbc.TestFleet.readColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Statements on TEMP, attached and {@code local_*} objects have plain SQLite's results. */
class LocalObjectTest extends FleetTestBase {
  @Test
  void runsDefinitionsOfObjectsThatDoNotExistYet() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, "DROP TABLE IF EXISTS selection; DROP INDEX IF EXISTS by_id");
      executeSql(
          connection,
          """
          CREATE TEMP TABLE selection(id); CREATE UNIQUE INDEX by_id ON selection(id);
          CREATE TRIGGER on_insert AFTER INSERT ON selection BEGIN SELECT 1; END;
          ALTER TABLE selection RENAME TO picked; DROP TABLE picked;
          CREATE TABLE local_note(id); CREATE INDEX by_id ON local_note(id); DROP INDEX by_id""");
      assertThat(
              queryColumn(
                  connection, "SELECT name FROM sqlite_schema WHERE tbl_name = 'local_note'"))
          .containsExactly("local_note");
      assertThatThrownBy(() -> executeSql(connection, "DROP TABLE picked"))
          .hasMessageContaining("no such table");
    }
  }

  @Test
  void refusesPreparedDropOnceTableIsReplicated() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        PreparedStatement drop = connection.prepareStatement("DROP TABLE IF EXISTS selection")) {
      drop.execute();
      fleet.publishMigration("CREATE TABLE selection(id INTEGER PRIMARY KEY)");
      assertThatThrownBy(drop::execute).hasMessageContaining("changes only by migration");
    }
  }

  @Test
  void returnsNamedKeysOfVirtualTablesAndViews() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(
          connection,
          """
          CREATE VIRTUAL TABLE local_note USING fts5(title);
          CREATE VIRTUAL TABLE temp.part USING fts5(title);
          CREATE TEMP VIEW titles AS SELECT id, title FROM work_order;
          CREATE TEMP TRIGGER on_insert INSTEAD OF INSERT ON titles
          BEGIN INSERT INTO work_order(title) VALUES (NEW.title); END""");
      assertThat(insertRow(connection, "local_note(title)", "rowid", 1)).containsExactly("1");
      assertThat(insertRow(connection, "part(title)", "rowid", 1)).containsExactly("1");
      assertThat(insertRow(connection, "main.part(code)", "code", 1)).containsExactly("pump");
      assertThat(insertRow(connection, "titles(title)", "title", 1)).containsExactly("pump");
    }
  }

  @Test
  void createsAttachedFileButNoReplica() throws SQLException {
    Path file = root.resolve("report.db");
    String uri = ConnectionOptions.createDefault(root).formatUri(file);
    assertThatThrownBy(() -> DriverManager.getConnection("jdbc:sqlite:" + uri))
        .hasMessageContaining("SQLITE_CANTOPEN");
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, "ATTACH '" + file + "' AS report; CREATE TABLE report.line(id)");
    }
    assertThat(file).isNotEmptyFile();
  }

  private static List<String> insertRow(
      Connection connection, String target, String keyName, int expectedCount) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement(
            "INSERT INTO " + target + " VALUES ('pump')", new String[] {keyName})) {
      assertThat(insert.executeUpdate()).isEqualTo(expectedCount);
      return readColumn(insert.getGeneratedKeys());
    }
  }
}
