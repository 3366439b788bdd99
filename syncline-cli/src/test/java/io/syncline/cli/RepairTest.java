package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.process.CommandResult;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.Collation;

/** What {@code sync}, {@code status} and {@code repair} do after another client's DDL. */
@Tag("full")
class RepairTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, zip TEXT, title TEXT);
      CREATE TABLE line(id INTEGER PRIMARY KEY, job TEXT REFERENCES job ON DELETE CASCADE, note);
      CREATE TABLE part(id INTEGER PRIMARY KEY, line INTEGER REFERENCES line ON DELETE CASCADE);
      CREATE TABLE visit(id INTEGER PRIMARY KEY, job TEXT REFERENCES job ON DELETE SET NULL);
      INSERT INTO job VALUES ('a', '01067', 'pump'), ('b', '10115', 'valve'), ('c', '04109', 'vent');
      INSERT INTO line VALUES (1, 'a', 'x'), (2, 'a', 'x'), (3, 'b', 'x'), (4, NULL, 'x');
      INSERT INTO part VALUES (1, 1), (3, 3);
      INSERT INTO visit VALUES (1, 'a');""";
  private static final String JOBS =
      "SELECT group_concat(concat_ws(' ', id, zip, title) ORDER BY id) FROM job";
  private static final String CREATE_SEARCH =
      "CREATE VIRTUAL TABLE local_search USING fts5(title, content = 'job');"
          + "INSERT INTO local_search(local_search) VALUES ('rebuild')";
  private static final String SEARCH = "SELECT title FROM local_search('valve')";

  private TestFleet fleet;

  @BeforeEach
  void startFleet(@TempDir Path root) throws IOException {
    fleet = new TestFleet(root, SCHEMA);
    fleet.addDevices("ana", "ben");
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void syncFailsWhileDriftStopsMerges() {
    fleet.executeDirectly("ana", "ALTER TABLE job ADD extra");

    assertThat(fleet.tryCommand("sync", "ana").checkExitCode(1).standardOutput())
        .doesNotContain("Synced");
    assertThat(fleet.queryValue("ana", "SELECT sync_problem FROM syncline_status"))
        .contains("table job");

    fleet.runCommand("repair", "ana");
    fleet.syncDevices("ana");
    assertThat(fleet.queryValue("ana", "SELECT sync_problem ISNULL FROM syncline_status"))
        .isEqualTo("1");
  }

  @Test
  void plainIndexesAndDroppedGuardsStopNothing() throws IOException {
    String guards =
        "SELECT group_concat('DROP INDEX ' || name, ';' ORDER BY name) FROM sqlite_schema WHERE name GLOB '_syncline_*_guard_*'";
    String dropSql = fleet.queryValue("ana", guards);
    fleet.executeDirectly(
        "ana", dropSql + "; CREATE INDEX by_zip ON job(zip); CREATE INDEX mine ON job(title)");
    fleet.publishMigration("CREATE INDEX by_zip ON job(zip, title)");
    fleet.runCommand("sql", "ben", "DELETE FROM job WHERE id = 'c'");
    fleet.syncDevices("ben", "ana");

    assertThat(fleet.queryValue("ana", JOBS)).isEqualTo("a 01067 pump,b 10115 valve");
    assertThat(fleet.queryValue("ana", guards)).isEqualTo(dropSql);
    assertThat(
            fleet.queryValue(
                "ana",
                "SELECT count(*) FROM pragma_index_info('by_zip'), pragma_index_info('mine')"))
        .isEqualTo("2");
  }

  @Test
  void triggerOfLocalTableFiresForMergedRowsAndViolationsListsLocalOrphans() {
    fleet.executeDirectly(
        "ana",
        """
        CREATE TABLE local_log(id); CREATE TABLE local_total(n); INSERT INTO local_total VALUES (0);
        CREATE TRIGGER local_audit AFTER DELETE ON job BEGIN INSERT INTO local_log VALUES (OLD.id); END;
        CREATE TRIGGER count_log AFTER INSERT ON local_log BEGIN UPDATE local_total SET n = n + 1; END;
        CREATE TABLE local_draft(job REFERENCES job ON DELETE CASCADE);
        INSERT INTO local_draft VALUES ('b'), ('c')""");
    fleet.runCommand("sql", "ben", "DELETE FROM job WHERE id = 'c'");
    fleet.syncDevices("ben", "ana");

    assertThat(fleet.queryValue("ana", "SELECT n FROM local_total")).isEqualTo("1");
    assertThat(
            fleet.tryCommand("violations", "ana", "--json").parseJson().findValuesAsText("table"))
        .containsExactly("local_draft");
  }

  @Test
  void indexWithCollationOfApplicationIsNamedAndDropped() throws SQLException {
    try (Database database = Database.open(getFile("ana"), Clock.SYSTEM)) {
      Collation.create(
          database.getConnection(),
          "reversed",
          new Collation() {
            @Override
            protected int xCompare(String first, String second) {
              return second.compareTo(first);
            }
          });
      database.executeScript("CREATE INDEX local_sorted ON job(title COLLATE reversed)");
    }
    fleet.runCommand("sql", "ben", "UPDATE job SET title = 'new'");
    fleet.syncDevices("ben");

    assertThat(fleet.tryCommand("sync", "ana").checkExitCode(1).standardError())
        .contains("local_sorted");
    assertThat(listObstacles()).containsExactly("index local_sorted");
    assertThat(fleet.runCommand("repair", "ana").standardOutput()).contains("local_sorted");
    assertConverged("a 01067 new,b 10115 new,c 04109 new");
  }

  @Test
  void failingLocalTriggerIsNamedAndBlocksNoMerge() {
    fleet.executeDirectly(
        "ana",
        "CREATE TRIGGER local_veto BEFORE UPDATE ON job BEGIN SELECT RAISE(ABORT, 'no'); END");
    fleet.runCommand("sql", "ben", "UPDATE job SET title = 'new'");
    fleet.syncDevices("ben");

    assertThat(fleet.runCommand("sync", "ana").standardError()).contains("local_veto");
    assertThat(fleet.runCommand("status", "ana").standardOutput()).contains("local_veto");
    assertConverged("a 01067 new,b 10115 new,c 04109 new");
  }

  @Test
  void statusNamesBrokenSearchTableAndDroppedView() throws IOException {
    fleet.executeDirectly("ana", CREATE_SEARCH + "; DROP VIEW syncline_restamping");
    fleet.publishMigration("ALTER TABLE job RENAME title TO name");
    fleet.syncDevices("ana");

    assertThat(listObstacles()).containsExactly("view syncline_restamping", "table local_search");
    assertThat(fleet.tryCommand("repair", "ana").checkExitCode(1).standardOutput())
        .contains("restored view", "local_search", "title");
    assertThat(listObstacles()).containsExactly("table local_search");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void rebuildOfParentTableDeletesNoChildRowsElsewhere(boolean hasSameText, boolean runsVacuum) {
    String children =
        """
        SELECT (SELECT group_concat(id || note) FROM line) || ' ' || (SELECT group_concat(id) FROM part)
          || ' ' || (SELECT quote(job) FROM visit)""";
    fleet.executeDirectly(
        "ana",
        "DELETE FROM line WHERE id = 2; INSERT INTO line VALUES (5, 'c', 'y'); UPDATE line SET note = 'z' WHERE id = 1");
    rebuildJobTable(
        "ON",
        "id TEXT PRIMARY KEY" + (hasSameText ? " NOT NULL" : "") + ", zip TEXT, title TEXT",
        "id, zip, title");
    if (runsVacuum) {
      fleet.executeDirectly("ana", "VACUUM");
      fleet.executeDirectly("ben", "VACUUM");
    }
    fleet.executeDirectly(
        "ana", "DELETE FROM line WHERE id = 4; INSERT INTO line VALUES (6, 'a', 'y')");

    assertThat(fleet.tryCommand("sync", "ana").checkExitCode(1).standardError())
        .contains("deleted 3 rows of line");
    fleet.syncDevices("ben");
    assertThat(fleet.queryValue("ben", children)).isEqualTo("1x,2x,3x,4x 1,3 'a'");

    assertThat(fleet.tryCommand("repair", "ana").checkExitCode(1).standardOutput())
        .contains("local_absent_line lists 3 restored rows");
    assertConverged("a 01067 pump,b 10115 valve,c 04109 vent");
    assertThat(fleet.queryValue("ben", children)).isEqualTo("1z,3x,5y,6y 1,3 'a'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id TEXT PRIMARY KEY NOT NULL, zip INTEGER, title TEXT => id, zip, title",
        "id TEXT PRIMARY KEY NOT NULL, title TEXT, zip REAL => id, title, zip"
      })
  void repairRestoresExactValuesAfterRebuild(String change) {
    fleet.executeDirectly("ana", "DELETE FROM job WHERE id = 'a';" + CREATE_SEARCH);
    rebuildJobTable("OFF", change.split(" => ", 2)[0], change.split(" => ", 2)[1]);
    fleet.executeDirectly("ana", "UPDATE job SET title = 'fan' WHERE id = 'c'");

    fleet.runCommand("repair", "ana");

    assertThat(fleet.queryValue("ana", SEARCH)).isEqualTo("valve");
    assertConverged("b 10115 valve,c 04109 fan");
  }

  @Test
  void repairDoesNotMatchReorderedColumnsByPosition() {
    rebuildJobTable("OFF", "id TEXT PRIMARY KEY NOT NULL, title TEXT, zip TEXT", "id, title, zip");
    fleet.executeDirectly(
        "ana", "ALTER TABLE job RENAME title TO name; UPDATE job SET name = 'fan' WHERE id = 'c'");

    fleet.runCommand("repair", "ana");

    assertConverged("a 01067 pump,b 10115 valve,c 04109 fan");
  }

  @Test
  void repairRecordsWhatRebuildWithSameTextChanged() {
    rebuildJobTable(
        "OFF", "id TEXT PRIMARY KEY NOT NULL, zip TEXT, title TEXT", "id, zip, upper(title)");

    assertThat(fleet.tryCommand("sync", "ana").checkExitCode(1).standardError())
        .contains("table job", "rebuilt");
    fleet.runCommand("repair", "ana");

    assertConverged("a 01067 PUMP,b 10115 VALVE,c 04109 VENT");
  }

  @Test
  void repairKeepsRowids() {
    String rowids = "SELECT group_concat(rowid || id) FROM job";
    fleet.executeDirectly("ana", "DELETE FROM job WHERE id = 'a'; ALTER TABLE job ADD extra");
    String expectedRowids = fleet.queryValue("ana", rowids);

    fleet.runCommand("repair", "ana");

    assertThat(fleet.queryValue("ana", rowids)).isEqualTo(expectedRowids);
  }

  @Test
  void editCapturedUnderAnotherColumnTypeSyncsAfterRepair() {
    rebuildJobTable(
        "OFF", "id TEXT PRIMARY KEY NOT NULL, zip INTEGER, title TEXT", "id, zip, title");
    fleet.executeDirectly(
        "ana",
        "UPDATE job SET zip = '80331' WHERE id = 'c'; INSERT INTO job VALUES ('d', 5, 'fan')");
    fleet.tryCommand("sync", "ana").checkExitCode(1);

    fleet.runCommand("repair", "ana");

    assertConverged("a 01067 pump,b 10115 valve,c 80331 vent,d 5 fan");
  }

  @Test
  void repairWithReferenceFindsWritesThatLeftNoDrift() {
    executeWithoutTriggers(
        "INSERT INTO job VALUES ('d', '1', 'fan'), ('e', '2', 'fan'); UPDATE job SET zip = '3' WHERE id = 'b'; DELETE FROM job WHERE id = 'c'");
    fleet.executeDirectly("ana", "UPDATE job SET title = 'duct' WHERE id = 'e'");

    fleet.runCommand("repair", "ana", "--reference", getFile("ben").toString());

    assertConverged("a 01067 pump,b 3 valve,d 1 fan,e 2 duct");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repairNamesOversizedRowAndLaterEditsSync(boolean wasRecordedByEarlierRelease) {
    String title = "x".repeat(45_000_000);
    executeWithoutTriggers("INSERT INTO job VALUES ('huge', '1', printf('%.45000000c', 'x'))");
    if (wasRecordedByEarlierRelease) {
      recordInsert("huge", "1", title);
    }

    CommandResult result =
        fleet.tryCommand("repair", "ana", "--reference", getFile("ben").toString());

    assertThat(result.checkExitCode(1).standardOutput()).contains("huge", "32 MiB");
    assertThat(fleet.queryValue("ana", "SELECT length(title) FROM local_oversized_job"))
        .isEqualTo("45000000");
    fleet.runCommand("sql", "ana", "DELETE FROM job WHERE id = 'c'");
    assertConverged("a 01067 pump,b 10115 valve");
  }

  @Test
  void repairHandlesMoreUnsealedEditsThanTheHeapHolds() {
    fleet.executeDirectly(
        "ana",
        """
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 8000)
        INSERT INTO job SELECT i, i, printf('%.10000c', 'x') FROM n; DROP TABLE job""");

    fleet
        .getCluster()
        .tryCommand(List.of("-Xmx48m"), "repair", "ana", "--reference", getFile("ben").toString())
        .checkExitCode(0);

    assertThat(fleet.queryValue("ana", "SELECT count(*) FROM job")).isEqualTo("8003");
  }

  private Path getFile(String siteName) {
    return fleet.getCluster().getDirectory(siteName).resolve("data.db");
  }

  private List<String> listObstacles() {
    return fleet.readReport("status", "ana").required("schema_drift").findValuesAsText("object");
  }

  private void assertConverged(String expectedJobs) {
    fleet.syncDevices("ana", "ben");
    assertThat(fleet.queryValue("ben", JOBS)).isEqualTo(expectedJobs);
    assertThat(fleet.readDigest("ana")).isEqualTo(fleet.readDigest("ben"));
  }

  private void recordInsert(String id, String zip, String title) {
    try (Replica replica = Replica.open(getFile("ana"), Clock.SYSTEM)) {
      Table table = replica.getSchema().getCatalog().findLiveTable("job").orElseThrow();
      List<Cell> cells =
          List.of(
              new Cell(table.getCellColumns().get(0).id(), Timestamp.ZERO, Value.ofText(zip)),
              new Cell(table.getCellColumns().get(1).id(), Timestamp.ZERO, Value.ofText(title)));
      replica
          .getOutbox()
          .recordEdit(
              table,
              RowState.ofInsert(
                  RowKey.of(table, List.of(Value.ofText(id))), Timestamp.ZERO, cells));
    }
  }

  /** Changes the table as a database browser does, which also creates its triggers again. */
  private void rebuildJobTable(String foreignKeys, String columns, String copiedValues) {
    executeWithoutTriggers(
        "PRAGMA legacy_alter_table = ON; PRAGMA foreign_keys = "
            + foreignKeys
            + "; CREATE TABLE copy("
            + columns
            + "); INSERT INTO copy SELECT "
            + copiedValues
            + " FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job");
  }

  private void executeWithoutTriggers(String sql) {
    try (Database database = Database.open(getFile("ana"), Clock.SYSTEM)) {
      String triggers =
          " FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = 'job' ORDER BY rowid";
      List<String> creations = database.queryList("SELECT sql" + triggers, row -> row.getString(0));
      database
          .queryList("SELECT 'DROP TRIGGER ' || name" + triggers, row -> row.getString(0))
          .forEach(database::executeScript);
      database.executeScript(sql);
      creations.forEach(database::executeScript);
    }
  }
}
