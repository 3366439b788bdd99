package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.OldApplication;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each REPLACE is treated by the version of its own connection, whichever opened the site last. */
class ApplicationVersionTest extends FleetTestBase {
  private static final int ROW_COUNT = 3;
  private static final String SELECT_NOTES = "SELECT note FROM work_order ORDER BY id";
  private static final String OLD_REPLACE = "REPLACE INTO work_order(id, title) VALUES (0, 0)";

  @BeforeEach
  void addColumn() throws SQLException {
    fleet.publishMigration(
        "PRAGMA syncline_compatible_from = 1; ALTER TABLE work_order ADD note TEXT");
    try (Connection connection = DriverManager.getConnection(url)) {
      executeSql(
          connection,
          "INSERT INTO work_order(id, title, note) VALUES (0, 0, 'a'), (1, 1, 'a'), (2, 2, 'a')");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOnlyColumnsThatWriterDoesNotKnow(boolean hasTemporaryTable) throws SQLException {
    Random random = new Random(hasTemporaryTable ? 1 : 2);
    String[] expectedNotes = {"a", "a", "a"};
    try (Syncline handle = Syncline.open(fleet.getHeadquartersDirectory(), 1);
        Connection oldConnection = handle.openConnection();
        Connection newConnection = openConnection(2)) {
      if (hasTemporaryTable) {
        executeSql(oldConnection, "CREATE TEMP TABLE selection(id)");
        executeSql(newConnection, "CREATE TEMP TABLE selection(id)");
      }
      for (int step = 0; step < 40; step++) {
        int id = random.nextInt(ROW_COUNT);
        boolean isOld = random.nextBoolean();
        String values = id + ", " + id;
        if (!isOld) {
          expectedNotes[id] = random.nextInt(3) == 0 ? null : Integer.toString(step);
        }
        runWrite(
            isOld ? oldConnection : newConnection,
            isOld
                ? "REPLACE INTO work_order(id, title) VALUES (" + values + ")"
                : "REPLACE INTO work_order(id, title, note) VALUES ("
                    + values
                    + ", "
                    + expectedNotes[id]
                    + ")",
            random);
        if (random.nextBoolean()) {
          restoreColumns();
          assertThat(queryColumn(newConnection, SELECT_NOTES))
              .as("step=%d", step)
              .isEqualTo(Arrays.asList(expectedNotes));
        }
      }
    }
  }

  @Test
  void failsDeferredEditAfterOtherVersionOpens() throws SQLException {
    try (Connection connection = openConnection(1)) {
      executeSql(connection, "BEGIN DEFERRED");
      openConnection(2).close();
      executeSql(connection, OLD_REPLACE);
      assertThatThrownBy(() -> executeSql(connection, "COMMIT"))
          .isInstanceOf(SQLTransactionRollbackException.class);
      executeSql(connection, "ROLLBACK");
      executeSql(connection, "BEGIN DEFERRED;" + OLD_REPLACE + "; COMMIT");

      executeSql(connection, "BEGIN DEFERRED");
      openConnection(2).close();
      executeSql(connection, "CREATE TEMP TABLE selection AS SELECT id FROM work_order; COMMIT");
      assertThat(queryColumn(connection, SELECT_NOTES)).containsOnly("a");
    }
  }

  @Test
  void savesWhileAttachedDatabaseIsLocked() throws SQLException {
    String reportFile = root.resolve("report.db").toString();
    try (Connection report = DriverManager.getConnection("jdbc:sqlite:" + reportFile);
        Connection connection =
            DriverManager.getConnection(url + "?schemaVersion=2&busyTimeout=5000")) {
      executeSql(report, "CREATE TABLE line(id)");
      executeSql(connection, "ATTACH '" + reportFile + "' AS report");
      executeSql(report, "BEGIN IMMEDIATE");
      executeSql(connection, "UPDATE work_order SET hours = 1");
      executeSql(connection, "UPDATE work_order SET note = changes()");
      assertThat(queryColumn(connection, SELECT_NOTES)).containsOnly("3");
    }
  }

  @Test
  void doesNotPinSiteAgain() throws SQLException {
    try (Connection connection = openConnection(1);
        Replica replica = openReplica()) {
      replica.getSchema().clearPin();
      executeSql(connection, OLD_REPLACE);
      assertThat(replica.getSchema().getApplicationVersion()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "BEGIN; %s; COMMIT",
        "BEGIN DEFERRED; %s; COMMIT",
        "SAVEPOINT edit; %s; RELEASE edit",
        "INSERT OR FAIL INTO work_order(id, title) VALUES (7, 7), (0, 0)"
      })
  void refusesEditsAfterSiteHasPassedVersion(String template) throws SQLException {
    try (Connection connection = openConnection(2);
        Replica replica = openReplica()) {
      replica.getSchema().clearPin();
      fleet.publishMigration("UPDATE work_order SET hours = hours * 60");
      long editCount = replica.getStatus().pendingEditCount();

      executeSql(connection, "BEGIN; CREATE TABLE local_draft(text); COMMIT");
      assertThatThrownBy(() -> executeSql(connection, template.replace("%s", OLD_REPLACE)))
          .hasMessageContaining("schemaVersion=2");

      assertThat(replica.getStatus().pendingEditCount()).isEqualTo(editCount);
    }
    try (Connection connection = openConnection(3)) {
      assertThat(queryColumn(connection, SELECT_NOTES)).containsExactly("a", "a", "a");
    }
  }

  /** Runs {@code sql} in a random kind of transaction, and sometimes beside an open query. */
  private static void runWrite(Connection connection, String sql, Random random)
      throws SQLException {
    try (Statement query = connection.createStatement();
        ResultSet unused = query.executeQuery(random.nextBoolean() ? SELECT_NOTES : "SELECT 1")) {
      switch (random.nextInt(5)) {
        case 0 -> executeSql(connection, sql);
        case 1 -> executeSql(connection, "BEGIN;" + sql + "; COMMIT");
        case 2 -> executeSql(connection, "BEGIN DEFERRED;" + sql + "; COMMIT");
        case 3 -> executeSql(connection, "SAVEPOINT edit;" + sql + "; RELEASE edit");
        default -> {
          connection.setAutoCommit(false);
          executeSql(connection, sql);
          connection.setAutoCommit(true);
        }
      }
    }
  }

  private void restoreColumns() {
    try (Replica replica = openReplica()) {
      new OldApplication(replica.getDatabase()).restoreColumns(replica.getSchema().getCatalog());
    }
  }

  private Replica openReplica() {
    return Replica.open(fleet.getHeadquartersDirectory().resolve("data.db"), Clock.SYSTEM);
  }

  private Connection openConnection(int schemaVersion) throws SQLException {
    return DriverManager.getConnection(url + "?schemaVersion=" + schemaVersion);
  }
}
