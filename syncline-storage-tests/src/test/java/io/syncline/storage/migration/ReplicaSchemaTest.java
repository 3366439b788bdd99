package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.ValidationError;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaSchemaTest extends TwoSiteTest {
  @BeforeEach
  void createJobTable() {
    migrateBothSites(
        "CREATE TABLE job(id TEXT PRIMARY KEY, fax TEXT, n INTEGER CHECK (n > 0), code UNIQUE)");
    device.executeSql("INSERT INTO job VALUES ('j1', 'f', 1, 'c')");
  }

  @Test
  void generatesNoEditsAndCapturesUnderTheNewVersion() {
    migrateBothSites("ALTER TABLE job DROP fax; ALTER TABLE job ADD mail TEXT DEFAULT 'none'");
    assertThat(device.readEditVersions()).containsExactly(1);
    device.executeSql("UPDATE job SET mail = 'm'");
    assertThat(device.readEditVersions()).containsExactly(1, 2);
  }

  @Test
  void enforcesUniqueAndNotNullKeysAfterRenames() {
    migrateBothSites("ALTER TABLE job RENAME code TO serial; ALTER TABLE job RENAME TO task");
    assertThatThrownBy(() -> device.executeSql("INSERT INTO task(id, serial) VALUES ('j2', 'c')"))
        .hasMessageContaining("UNIQUE");
    assertThatThrownBy(() -> device.executeSql("INSERT INTO task(id) VALUES (NULL)"))
        .hasMessageContaining("NULL");
  }

  @Test
  void migratesDespiteRowsThatViolateConstraints() {
    device.executeSql(
        "PRAGMA ignore_check_constraints = ON; INSERT INTO job VALUES ('j2', 'f', -1, 'd');"
            + " PRAGMA ignore_check_constraints = OFF");
    migrateBothSites("ALTER TABLE job ADD m CHECK (m > 0); CREATE UNIQUE INDEX by_fax ON job(fax)");
    assertThat(device.queryRows("SELECT count(*) FROM job WHERE fax = 'f'")).containsExactly("2");
    assertThat(device.queryRows("PRAGMA ignore_check_constraints")).containsExactly("0");
  }

  @Test
  void keepsLocalObjectsAcrossRenames() {
    device.executeSql(
        """
        CREATE TABLE local_log(id); CREATE INDEX local_by_n ON job(n);
        CREATE VIEW local_view AS SELECT n FROM job;
        CREATE TRIGGER local_audit AFTER UPDATE ON job BEGIN INSERT INTO local_log VALUES (NEW.n); END
        """);
    migrateBothSites("ALTER TABLE job RENAME n TO m; ALTER TABLE job RENAME TO task");
    device.executeSql("UPDATE task SET m = 5");
    assertThat(device.queryRows("SELECT * FROM local_log, local_view")).containsExactly("5,5");
  }

  @Test
  void rollsBackFailedMigrationAndAppliesItOnceTheCauseIsRemoved() {
    device.executeSql("CREATE TABLE local_by_fax(fax)");
    device.schema.addMigration(
        headquarters.publishSql(
            "ALTER TABLE job ADD mail TEXT; ALTER TABLE job DROP fax; CREATE TABLE local_by_fax(id)"));

    assertThat(device.schema.applyPendingMigrations()).isZero();
    assertThat(device.schema.getMigrationFailure().orElseThrow()).contains("V2__", "local_by_fax");
    assertThat(device.schema.findDrift()).isEmpty();
    device.executeSql("INSERT INTO job VALUES ('j2', 'g', 2, 'd')");
    assertThat(device.readEditVersions()).containsExactly(1, 1);

    device.executeSql("DROP TABLE local_by_fax");
    assertThat(device.schema.applyPendingMigrations()).isOne();
    assertThat(device.schema.getMigrationFailure()).isEmpty();
  }

  @Test
  void removesAndReportsOnlyTheLocalObjectsThatDropsBreak() {
    device.executeSql(
        """
   CREATE INDEX local_fax ON job("fax"); CREATE VIEW local_view AS SELECT fax FROM job;
   CREATE TRIGGER local_kept AFTER INSERT ON job BEGIN SELECT 1; END""");
    migrateBothSites("CREATE TABLE van(id TEXT PRIMARY KEY)");
    device.executeSql(
        "CREATE TABLE local_log(id); CREATE TRIGGER local_audit AFTER INSERT ON job"
            + " BEGIN INSERT INTO local_log SELECT id FROM van; END");
    device.schema.addMigration(headquarters.publishSql("DROP TABLE van; ALTER TABLE job DROP fax"));
    device.schema.applyPendingMigrations();
    assertThat(device.schema.getVersion()).isEqualTo(3);
    assertThat(device.schema.findBrokenLocalObjects())
        .extracting(ValidationError::object)
        .containsExactlyInAnyOrder("local_audit", "local_fax", "local_view");
    assertThat(SchemaObject.find(device.database, "trigger", "local_kept")).isPresent();
    assertThat(device.schema.findDrift()).isEmpty();
  }

  @Test
  void neverOverwritesOrDropsUnreplicatedTable() {
    device.executeSql("CREATE TABLE notes(text); INSERT INTO notes VALUES ('mine')");
    migrateBothSites("DROP TABLE IF EXISTS notes");
    device.schema.addMigration(
        headquarters.publishSql("CREATE TABLE IF NOT EXISTS notes(id TEXT PRIMARY KEY)"));
    device.schema.applyPendingMigrations();
    assertThat(device.schema.getVersion()).isEqualTo(3);
    assertThat(device.schema.findBrokenLocalObjects())
        .singleElement()
        .asString()
        .contains("local_notes");
    assertThat(device.queryRows("SELECT * FROM local_notes")).containsExactly("'mine'");
  }

  @Test
  void appliesMigrationsBeforeTheFailingOneAndKeepsCapturing() {
    device.executeSql("CREATE TABLE local_by_fax(fax)");
    device.schema.addMigration(headquarters.publishSql("ALTER TABLE job ADD a"));
    device.schema.addMigration(
        headquarters.publishSql("ALTER TABLE job DROP fax; CREATE TABLE local_by_fax(id)"));
    device.schema.addMigration(headquarters.publishSql("ALTER TABLE job ADD b"));
    assertThat(device.schema.applyPendingMigrations()).isOne();
    assertThat(device.schema.getMigrationFailure().orElseThrow()).contains("V3__");
    device.executeSql("UPDATE job SET a = 1");
    assertThat(device.readEditVersions()).containsExactly(1, 2);
  }

  @Test
  void installsSameTriggersInSameOrderAsFullReinstallation() {
    migrateBothSites(
        """
        CREATE TABLE kept(id INTEGER PRIMARY KEY, n); CREATE TABLE readded(id TEXT PRIMARY KEY, n);
        CREATE TABLE keyed(id INTEGER PRIMARY KEY, n); CREATE INDEX by_n ON keyed(n);
        CREATE TRIGGER touch AFTER INSERT ON kept BEGIN UPDATE kept SET n = 1; END
        """);
    migrateBothSites(
        """
        ALTER TABLE readded DROP n; ALTER TABLE readded ADD n;
        DROP INDEX by_n; CREATE UNIQUE INDEX by_n ON keyed(n)
        """);
    String query = "SELECT sql FROM sqlite_schema WHERE type <> 'index' ORDER BY tbl_name, rowid";
    List<String> migratedObjects = device.queryRows(query);
    device.schema.reinstallCapture();
    assertThat(migratedObjects).isEqualTo(device.queryRows(query));
  }

  @Test
  void migratesUpToThePin() {
    device.schema.setPin(2);
    migrateBothSites("ALTER TABLE job ADD a");
    migrateBothSites("ALTER TABLE job ADD b");
    assertThat(device.schema.getVersion()).isEqualTo(2);
    assertThat(device.schema.getLatestVersion()).isEqualTo(3);
    assertThatThrownBy(() -> device.schema.setPin(1)).hasMessageContaining("at version 2");

    device.schema.clearPin();
    assertThat(device.schema.applyPendingMigrations()).isOne();
  }

  @Test
  void refusesMigrationOutsideItsHistory() {
    Migration competing = device.planSql("other", "ALTER TABLE job ADD z").migration();
    migrateBothSites("ALTER TABLE job ADD a");
    headquarters.publishSql("ALTER TABLE job ADD b");
    Migration fourth = headquarters.publishSql("ALTER TABLE job ADD c");

    assertThatThrownBy(() -> device.schema.addMigration(competing))
        .hasMessageContaining("does not continue");
    assertThatThrownBy(() -> device.schema.addMigration(fourth))
        .hasMessageContaining("latestVersion=2");
  }

  @Test
  void seesMigrationAppliedByAnotherConnection() {
    try (TestSite otherProcess = new TestSite(device.database.getFile(), 2)) {
      assertThat(otherProcess.schema.findDrift()).isEmpty();
      migrateBothSites("ALTER TABLE job ADD a");
      assertThat(otherProcess.schema.getCatalog().getVersion()).isEqualTo(2);
      assertThat(otherProcess.schema.findDrift()).isEmpty();
      assertThat(otherProcess.schema.applyPendingMigrations()).isZero();
    }
  }
}
