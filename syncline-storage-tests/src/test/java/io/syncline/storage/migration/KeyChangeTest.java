package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that give a table a key which its old key determines. */
class KeyChangeTest {
  private static final String SCHEMA =
      "CREATE TABLE job(id INTEGER PRIMARY KEY, hours INT, note TEXT UNIQUE); INSERT INTO job VALUES (1, 1, 'a'), (2, 2, 'b'), (10, 3, 'c'), (-7, 4, 'd')";
  private static final String PREFIX_KEY =
      rebuildTable("id TEXT PRIMARY KEY, hours INT, note TEXT", "'J' || id, hours, note");
  private static final String EXTEND_KEY =
      rebuildTable(
          "id INTEGER, hours INT, note TEXT, depot TEXT DEFAULT 'north', PRIMARY KEY(depot, id)",
          "*, 'north'");

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate(SCHEMA);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static Stream<String> streamKeyChanges() {
    return Stream.of(
        PREFIX_KEY,
        EXTEND_KEY,
        rebuildTable(
            "code TEXT PRIMARY KEY, hours TEXT, note TEXT",
            "printf('J-%04d', id) || '%', hours + id, note || hours"),
        rebuildTable(
            "year INT, id TEXT, depot TEXT, hours TEXT, PRIMARY KEY(year, id, depot)",
            "2027, '1' || CAST(id AS TEXT), '', json(hours * id)"));
  }

  @ParameterizedTest
  @MethodSource("streamKeyChanges")
  void carriesSealedAndUnsealedEdits(String sql) {
    fleet.editRows(
        fleet.laptop, "UPDATE job SET hours = 9 WHERE id < 2; INSERT INTO job VALUES (5, 5, 'e')");
    fleet.laptop.sealEdits();
    fleet.editRows(
        fleet.laptop, "DELETE FROM job WHERE id = 2; UPDATE job SET id = 123456 WHERE id = 10");

    assertThat(fleet.migrate(sql)).doesNotContain("missed_migration", "as edits");

    assertConverged();
  }

  @ParameterizedTest
  @MethodSource("streamKeyChanges")
  void carriesGeneratedEditsThroughTheChangeAndLaterOnes(String sql) {
    MigrationHistoryCheck check = new MigrationHistoryCheck(fleet);
    String key = sql.contains("code") ? "code" : sql.contains("depot") ? "id || depot" : "id";
    for (String file :
        List.of(
            sql,
            "ALTER TABLE job ADD a; ALTER TABLE job ADD b TEXT; UPDATE job SET a = hours, b = "
                + key,
            "UPDATE job SET b = hex(a) || hours || " + key)) {
      assertThat(check.checkFile(file, file.length()))
          .as(file)
          .isEqualTo(MigrationHistoryCheck.Outcome.EXACT);
    }
  }

  @Test
  void carriesManyEditsOfPinnedLaptopThroughTwoChanges() {
    fleet.laptop.getSchema().setPin(1);
    fleet.editRows(
        fleet.laptop,
        "WITH n(i) AS (SELECT 11 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) INSERT INTO job SELECT i, i, i FROM n; UPDATE job SET hours = 0 WHERE id = 1");
    fleet.migrate(PREFIX_KEY);
    fleet.migrate(EXTEND_KEY.replace("id INTEGER", "id TEXT"));
    fleet.migrate("ALTER TABLE job ADD label; UPDATE job SET label = depot || id");
    fleet
        .laptop
        .getDatabase()
        .executeScript(
            "UPDATE job SET hours = -hours WHERE id > 1; DELETE FROM job WHERE id % 7 = 3; INSERT INTO job(id) VALUES (4)");
    fleet.plain.executeScript(
        "UPDATE job SET hours = -hours WHERE substr(id, 2) + 0 > 1; DELETE FROM job WHERE substr(id, 2) % 7 = 3; INSERT INTO job(id, label) VALUES ('J4', 'northJ4')");
    fleet.editRows(
        fleet.headquarters,
        "UPDATE job SET note = 'seen' WHERE id = 'J1'; DELETE FROM job WHERE id = 'J-7'");
    fleet.syncAll();
    assertThat(
            TestSite.queryRows(
                fleet.laptop.getDatabase(), "SELECT note FROM job WHERE id IN (1, -7)"))
        .containsExactly("'seen'");

    fleet.editRows(
        fleet.headquarters,
        "INSERT INTO job(id, hours, note, depot) VALUES ('J1', 0, 'x', 'south'), ('1', 0, 'y', 'north'), ('J01', 0, 'z', 'north')");
    fleet.syncAll();
    assertThat(
            TestSite.queryRows(
                fleet.laptop.getDatabase(), "SELECT quarantined_edit_count FROM syncline_status"))
        .containsExactly("3");

    fleet.laptop.getSchema().clearPin();
    fleet.laptop.getSchema().applyPendingMigrations();
    fleet.laptop.replayBatches();
    assertConverged();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'J' || abs(id)", "printf('%.3s', id)", "hours || id", "'J' || id + 1 || id"})
  void listsLateEditsIfTheKeyHasAnotherExpression(String expression) {
    assertThat(fleet.migrate(rebuildTable("id TEXT PRIMARY KEY", expression)))
        .contains("has another key");
  }

  private void assertConverged() {
    fleet.joinFromSnapshot();
    fleet.assertEqualsPlainSqlite();
    assertThat(MigrationFleet.listMissedEdits(fleet.headquarters)).isEmpty();
  }

  private static String rebuildTable(String columns, String values) {
    return "CREATE TABLE t("
        + columns
        + "); INSERT INTO t SELECT "
        + values
        + " FROM job; DROP TABLE job; ALTER TABLE t RENAME TO job";
  }
}
