package io.syncline.storage.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.Adoption;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.TestSite;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaRepairTest {
  private static final String ROWS = "SELECT id, state, hours FROM job ORDER BY id";

  @TempDir Path directory;
  private Replica depot;
  private Replica device;

  /** Rows 1 to 4 are adopted, and both sites have the depot's edits to rows 4 and 5. */
  @BeforeEach
  void createFleet() {
    Path source = directory.resolve("source.db");
    try (Database database = Database.create(source, Clock.SYSTEM)) {
      database.executeScript(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT NOT NULL, hours UNIQUE);
          CREATE TABLE line(id TEXT PRIMARY KEY COLLATE NOCASE, job REFERENCES job);
          CREATE INDEX by_state ON job(state);
          CREATE VIEW open_job AS SELECT id FROM job WHERE state = 'new';
          CREATE TRIGGER check_state BEFORE INSERT ON job WHEN NEW.state = 'bad'
            BEGIN SELECT RAISE(ABORT, 'bad state'); END;
          INSERT INTO job VALUES (1, 'new', 1), (2, 'new', 2), (3, 'new', 3), (4, 'new', 4);
          INSERT INTO line VALUES ('a', 1);
          """);
    }
    Path depotFile = directory.resolve("depot.db");
    List<Migration> migrations = Adoption.adoptDatabase(source, depotFile, 1, Clock.SYSTEM);
    depot = Replica.create(depotFile, 1, Clock.SYSTEM);
    migrations.forEach(depot.getSchema()::addMigration);
    depot.getSchema().applyPendingMigrations();
    executeSql(
        depot, "UPDATE job SET state = 'open' WHERE id = 4; INSERT INTO job VALUES (5, 'new', 5)");
    depot.writeSnapshot(directory.resolve("device.db"));
    device = Replica.createFromSnapshot(directory.resolve("device.db"), 2, Clock.SYSTEM);
  }

  @AfterEach
  void closeReplicas() {
    depot.close();
    device.close();
  }

  private static void executeSql(Replica replica, String sql) {
    replica.getDatabase().executeScript(sql);
  }

  private static List<String> queryRows(Replica replica, String sql) {
    return TestSite.queryRows(replica.getDatabase(), sql);
  }

  static void dropCaptureTriggers(Replica device) {
    SchemaObject.readAll(device.getDatabase()).stream()
        .filter(object -> object.isTrigger() && SchemaBaseline.isCaptureObject(object.getKey()))
        .forEach(trigger -> trigger.drop(device.getDatabase()));
  }

  private Path writeReference() {
    Path file = directory.resolve("reference.db");
    depot.writeSnapshot(file);
    return file;
  }

  private List<String> repairDevice(Path reference) {
    List<String> report = new SchemaRepair(device.getSchema()).repairSchema(reference);
    assertThat(device.getSchema().findDrift()).isEmpty();
    assertThat(queryRows(device, "PRAGMA integrity_check")).containsExactly("'ok'");
    return report;
  }

  static void sendEdits(Replica source, Replica target) {
    source.sealEdits();
    target.mergeBatches(source.getSealedBatches().listBatches(0, 100), Map.of());
    target.replayBatches();
  }

  private void assertConvergedOn(String... expectedRows) {
    sendEdits(device, depot);
    sendEdits(depot, device);
    assertThat(queryRows(device, ROWS)).containsExactly(expectedRows);
    assertThat(device.computeDigest().tables()).isEqualTo(depot.computeDigest().tables());
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          ALTER TABLE job ADD extra => table job
          ALTER TABLE job RENAME hours TO days => table job
          ALTER TABLE job RENAME hours TO x; ALTER TABLE job RENAME state TO hours; ALTER TABLE job RENAME x TO state => table job
          ALTER TABLE line RENAME TO item => table line
          ALTER TABLE line RENAME TO x; ALTER TABLE job RENAME TO line; ALTER TABLE x RENAME TO job => table job
          DROP INDEX by_state => index by_state
          DROP INDEX by_state; CREATE UNIQUE INDEX by_state ON job(id) => index by_state
          DROP VIEW open_job; DROP TRIGGER check_state => trigger check_state
          CREATE UNIQUE INDEX extra ON job(hours) => index extra
          CREATE TRIGGER local_t AFTER INSERT ON _syncline_meta BEGIN SELECT 1; END => trigger local_t
          CREATE TRIGGER extra AFTER DELETE ON job BEGIN SELECT 1; END => trigger extra
          CREATE UNIQUE INDEX local_one ON job(hours) => index local_one
          CREATE TRIGGER local_t BEFORE UPDATE ON job BEGIN SELECT RAISE(IGNORE); END => trigger local_t
          CREATE TRIGGER local_t AFTER UPDATE ON job BEGIN DELETE FROM line; END => trigger local_t
          CREATE TABLE local_x(a); CREATE TRIGGER local_a AFTER INSERT ON local_x BEGIN UPDATE OR IGNORE line SET job = 1; END; CREATE TRIGGER local_b AFTER DELETE ON job BEGIN REPLACE INTO local_x VALUES (1); END => trigger local_b
          """)
  void detectsDriftHoldsMergesAndRepairsWithoutReference(String ddl, String expectedObject) {
    executeSql(device, "UPDATE job SET state = 'mine' WHERE id = 1;" + ddl);
    assertThat(device.getSchema().findDrift())
        .extracting(ValidationError::object)
        .contains(expectedObject);
    executeSql(depot, "UPDATE job SET state = 'theirs' WHERE id = 2");
    sendEdits(depot, device);
    assertThat(device.getStatus().quarantinedEditCount()).isOne();

    repairDevice(null);
    assertConvergedOn("1,'mine',1", "2,'theirs',2", "3,'new',3", "4,'open',4", "5,'new',5");
    assertThatThrownBy(() -> executeSql(device, "INSERT INTO job VALUES (6, 'bad', 6)"))
        .hasMessageContaining("bad state");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VACUUM; ANALYZE",
        "CREATE INDEX extra ON job(hours); CREATE VIEW other AS SELECT 1",
        "CREATE TABLE notes(a); CREATE INDEX notes_a ON notes(a)",
        "CREATE TABLE local_x(a UNIQUE); CREATE INDEX x_a ON local_x(a)",
        "CREATE VIRTUAL TABLE local_search USING fts5(a); CREATE INDEX local_i ON job(hours)",
        "CREATE TABLE local_x(a); CREATE TRIGGER local_t AFTER INSERT ON local_x BEGIN DELETE FROM job; END"
      })
  void reportsNoDriftForHarmlessChanges(String sql) {
    executeSql(device, sql);
    assertThat(device.getSchema().findDrift()).isEmpty();
  }

  @Test
  void movesCaptureAheadOfNewLocalTrigger() {
    executeSql(device, "CREATE TRIGGER local_t AFTER INSERT ON job BEGIN SELECT 1; END");
    assertThat(device.getSchema().inspectSchema().hasTriggerAheadOfCapture()).isTrue();
    device.getSchema().applyPendingMigrations();
    assertThat(device.getSchema().inspectSchema().hasTriggerAheadOfCapture()).isFalse();
    assertThat(device.getSchema().findDrift()).isEmpty();
  }

  @Test
  void keepsValuesOfAddedColumnInLocalTable() {
    executeSql(
        device, "ALTER TABLE job ADD extra; UPDATE job SET extra = 'x', hours = 9 WHERE id = 1");
    repairDevice(null);
    assertThat(queryRows(device, "SELECT id FROM local_recovered_job WHERE extra = 'x'"))
        .containsExactly("1");
    assertConvergedOn("1,'new',9", "2,'new',2", "3,'new',3", "4,'open',4", "5,'new',5");
  }

  @Test
  void recoversExactlyTheWritesMadeWithoutCapture() {
    executeSql(
        device,
        "UPDATE job SET state = 'captured' WHERE id = 3; INSERT INTO job VALUES (7, 'new', 7)");
    dropCaptureTriggers(device);
    executeSql(
        device,
        """
        UPDATE job SET state = 'missed' WHERE id IN (1, 4); UPDATE job SET state = 'new' WHERE id = 3;
        DELETE FROM job WHERE id IN (2, 7); INSERT INTO job VALUES (6, 'missed', 6); UPDATE line SET id = 'A'
        """);
    executeSql(
        depot,
        "UPDATE job SET hours = 10 WHERE id = 1; UPDATE job SET state = 'later' WHERE id = 4; DELETE FROM job WHERE id = 5; INSERT INTO job VALUES (8, 'new', 8)");
    assertThatThrownBy(() -> repairDevice(null)).hasMessageContaining("--reference");

    assertThat(repairDevice(writeReference())).contains("recorded 5 missed edits to job");
    assertThat(queryRows(device, "SELECT state FROM local_superseded_job WHERE id = 4"))
        .containsExactly("'missed'");
    assertConvergedOn("1,'missed',10", "3,'new',3", "4,'later',4", "6,'missed',6", "8,'new',8");
    assertThat(queryRows(depot, "SELECT id FROM line")).containsExactly("'A'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE j(hours, id INTEGER PRIMARY KEY); INSERT INTO j SELECT hours, id FROM job;"
            + " DROP VIEW open_job; DROP TABLE job; ALTER TABLE j RENAME TO job",
        "ALTER TABLE job RENAME TO old; CREATE TABLE job(id INTEGER PRIMARY KEY, state, hours);"
            + " INSERT INTO job SELECT * FROM old"
      })
  void recoversTableRebuiltByAnotherTool(String rebuildSql) {
    executeSql(
        device,
        "PRAGMA legacy_alter_table = ON;" + rebuildSql + "; PRAGMA legacy_alter_table = OFF");
    executeSql(device, "UPDATE job SET hours = 9 WHERE id = 1");
    assertThat(repairDevice(writeReference())).contains("recorded 1 missed edits to job");
    assertConvergedOn("1,'new',9", "2,'new',2", "3,'new',3", "4,'open',4", "5,'new',5");
  }

  @Test
  void restoresDroppedTableWithoutDeletingItsRowsElsewhere() {
    executeSql(
        device,
        "INSERT INTO job VALUES (6, 'unsent', 6); DELETE FROM job WHERE id = 2; DROP TABLE job");
    assertThat(repairDevice(writeReference())).contains("recorded 0 missed edits to job");
    assertConvergedOn("1,'new',1", "3,'new',3", "4,'open',4", "5,'new',5", "6,'unsent',6");
  }

  @Test
  void restoresDroppedTableWhoseRowsAnotherSiteHasChanged() {
    executeSql(device, "DROP TABLE job");
    executeSql(
        depot,
        "DELETE FROM job WHERE id IN (1, 4, 5); UPDATE job SET hours = 9 WHERE id = 2; INSERT INTO job VALUES (6, 'new', 6)");
    repairDevice(writeReference());
    assertConvergedOn("2,'new',9", "3,'new',3", "6,'new',6");
  }

  @Test
  void changesNothingWhenReferenceCannotRestoreDroppedData() {
    Path oldReference = writeReference();
    executeSql(device, "UPDATE job SET state = 'sealed' WHERE id = 1");
    device.sealEdits();
    executeSql(device, "DROP TABLE job");
    List<ValidationError> drift = device.getSchema().findDrift();
    assertThatThrownBy(() -> repairDevice(oldReference)).hasMessageContaining("newer reference");
    assertThat(device.getSchema().findDrift()).isEqualTo(drift);
  }

  @Test
  void recordsEveryRowWhenNoReferenceExists() {
    dropCaptureTriggers(device);
    executeSql(
        device, "UPDATE job SET state = 'missed' WHERE id = 1; DELETE FROM job WHERE id = 5");
    new SchemaRepair(device.getSchema()).repairFromLocalRows();
    assertConvergedOn("1,'missed',1", "2,'new',2", "3,'new',3", "4,'open',4");
  }
}
