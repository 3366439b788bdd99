package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalTriggerGuardTest extends FleetTestBase {
  private static final String LOCAL_SCHEMA_SQL =
      """
      CREATE TABLE local_log(id); CREATE VIEW local_one AS SELECT 1;
      CREATE UNIQUE INDEX local_log_id ON local_log(id); CREATE TABLE local_state(is_dirty);
      CREATE TRIGGER local_audit AFTER INSERT ON work_order
      BEGIN INSERT INTO local_log SELECT NEW.id FROM local_one WHERE true ON CONFLICT(id) DO NOTHING;
      UPDATE local_state SET is_dirty = 1; END""";

  @Test
  void refusesCommitThatBreaksTrigger() throws SQLException {
    try (Connection observer = DriverManager.getConnection(url)) {
      executeSql(observer, LOCAL_SCHEMA_SQL);
      for (String sql :
          List.of(
              "DROP TABLE LOCAL_LOG",
              "DROP VIEW local_one",
              "BEGIN; DROP TABLE local_state; CREATE TABLE local_state(a, is_dirty AS (a)); COMMIT",
              "CREATE TEMP TRIGGER broken AFTER INSERT ON work_order BEGIN DELETE FROM absent; END; DROP TABLE local_log",
              "DROP INDEX local_log_id",
              "BEGIN; DROP TABLE local_state; CREATE TABLE local_state(is_stale); COMMIT",
              "ALTER TABLE local_log ADD note",
              "CREATE TEMP TABLE scratch(a); DROP TABLE local_log",
              "BEGIN; DROP TABLE local_log; COMMIT",
              "SAVEPOINT s; DROP TABLE local_log; RELEASE s")) {
        try (Connection connection = DriverManager.getConnection(url)) {
          assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
              .hasMessageContaining("a trigger on work_order");
        }
      }
      executeSql(observer, INSERT);
      assertThat(queryColumn(observer, "SELECT id FROM local_log")).hasSize(1);
    }
  }

  @Test
  void acceptsUnrelatedChangeIfTriggerIsAlreadyBroken() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(
          connection,
          LOCAL_SCHEMA_SQL
              + """
              ; CREATE TABLE local_unused(a); CREATE UNIQUE INDEX local_unused_a ON local_unused(a);
              CREATE VIEW local_two AS SELECT 2; CREATE INDEX local_dirty ON local_state(is_dirty);
              CREATE TRIGGER local_broken AFTER INSERT ON work_order BEGIN SELECT absent; END;
              DROP INDEX local_unused_a; DROP INDEX local_dirty; ALTER TABLE local_unused ADD b;
              BEGIN; DROP TABLE local_unused; DROP VIEW local_two; COMMIT""");

      // SQLite reports only the error of local_broken, which masks that of local_audit.
      for (String object : List.of("TABLE LOCAL_STATE", "VIEW local_one", "INDEX local_log_id")) {
        assertThatThrownBy(() -> executeSql(connection, "DROP " + object), "%s", object)
            .hasMessageContaining("a trigger on work_order");
      }
      executeSql(connection, "DROP TRIGGER local_broken;" + INSERT);
    }
  }

  @Test
  void acceptsTransactionThatLeavesTriggersValid() throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(connection, LOCAL_SCHEMA_SQL);
      executeSql(
          connection, "BEGIN; DROP TABLE local_log; CREATE TABLE local_log(id UNIQUE); COMMIT");
      executeSql(
          connection,
          "CREATE TABLE local_unused(a); CREATE TEMP TRIGGER broken AFTER INSERT ON work_order BEGIN SELECT absent; END; DROP TABLE local_unused; DROP TRIGGER temp.broken");
      connection.setAutoCommit(false);
      executeSql(connection, "DROP TABLE local_log");
      assertThatThrownBy(connection::commit).hasMessageContaining("a trigger on work_order");
      executeSql(connection, "DROP TRIGGER local_audit;" + INSERT);
      connection.commit();
      assertThat(queryColumn(connection, SELECT_IDS)).hasSize(1);
    }
  }
}
