package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.ResidualEffects.TableUse;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.report.WriteHistory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits that are made on an older schema version and arrive after a migration. */
class LateEditTest {
  private ReplicaFixture fixture;
  private Replica headquarters;
  private Replica laptop;

  @BeforeEach
  void createSites(@TempDir Path directory) {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT NOT NULL DEFAULT 'new', euros REAL, note TEXT)");
    headquarters = fixture.createReplica();
    laptop = fixture.createReplica();
    mergeBatches(
        laptop,
        fixture.commitBatch(
            headquarters, "INSERT INTO job VALUES (1, 'new', 10.5, '1'), (2, 'new', 2, '2')"));
  }

  @AfterEach
  void closeSites() {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recodingKeepsOfflineWrite(boolean isSealedFirst) {
    editAndMigrate(
        isSealedFirst,
        "UPDATE job SET state = 'done' WHERE id = 1; INSERT INTO job(id) VALUES (3)",
        "UPDATE job SET state = 'open' WHERE state = 'new'");
    assertRows("SELECT state FROM job", "'done'", "'open'", "'open'");
    assertListedEdits();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateValuePassesThroughSeveralVersions(boolean isSealedFirst) {
    editAndMigrate(
        isSealedFirst,
        "UPDATE job SET euros = 99.99 WHERE id = 1; INSERT INTO job VALUES (3, 'new', 5.25, '3')",
        "ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = round(euros * 100)",
        "ALTER TABLE job DROP euros",
        "UPDATE job SET note = id || ':' || note || ':' || cents");
    assertRows("SELECT cents, note FROM job", "9999,'1:1:9999'", "200,'2:2:200'", "525,'3:3:525'");
  }

  @Test
  void overriddenValueOfDeletedRowComparesEqualInAnyArrivalOrder() {
    fixture.publishMigration(
        "ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = euros * 100; ALTER TABLE job DROP euros");
    Replica deletingSite = fixture.createReplica();
    Replica updatingSite = fixture.createReplica();
    Batch insert = fixture.commitBatch(laptop, "INSERT INTO job(id) VALUES (3)");
    mergeBatches(updatingSite, insert);
    mergeBatches(deletingSite, insert);
    Batch delete = fixture.commitBatch(deletingSite, "DELETE FROM job WHERE id = 3");
    Batch targetWrite = fixture.commitBatch(updatingSite, "UPDATE job SET cents = 1 WHERE id = 3");
    Batch sourceWrite = fixture.commitBatch(laptop, "UPDATE job SET euros = 7 WHERE id = 3");

    List.of(sourceWrite, delete).forEach(batch -> mergeBatches(updatingSite, batch));
    List.of(targetWrite, sourceWrite).forEach(batch -> mergeBatches(deletingSite, batch));
    assertThat(computeRowHash(updatingSite, 3)).isEqualTo(computeRowHash(deletingSite, 3));
  }

  private static long computeRowHash(Replica replica, long id) {
    Table table = replica.getSchema().getCatalog().getTable(1);
    RowKey key = RowKey.of(table, List.of(Value.ofInteger(id)));
    return RowVersion.readVersion(replica.getDatabase(), table, key).toContents(0).computeHash();
  }

  @Test
  void writeOfKeptSourceOnNewVersionDoesNotReachTarget() {
    fixture.publishMigration(
        "ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = euros * 100");
    fixture.applyMigrations(headquarters);
    fixture.applyMigrations(laptop);
    mergeBatches(headquarters, fixture.commitBatch(laptop, "UPDATE job SET euros = 7"));
    assertRows("SELECT euros, cents FROM job", "7.0,1050", "7.0,200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedExpressionGivesDefaultAndIsListed(boolean isSealedFirst) {
    editAndMigrate(
        isSealedFirst,
        "UPDATE job SET note = '{' WHERE id = 1",
        "ALTER TABLE job ADD size INTEGER DEFAULT 7; UPDATE job SET size = json_extract(note, '$')");
    assertRows("SELECT size FROM job", "7", "2");
    assertListedEdits("missed_migration 2 UPDATE [1] {note='{'}");
  }

  @Test
  void storedValueReadsTimeOfPlanningOnEverySite() {
    editAndMigrate(
        true,
        "UPDATE job SET note = 'subsec' WHERE id = 1",
        "UPDATE job SET note = datetime(note)");
    assertRows("SELECT note FROM job WHERE id = 1", "'2027-01-15 08:00:02.000'");
  }

  @Test
  void tightenedNotNullRejectsLocalWriteAndReportsLateRow() {
    editAndMigrate(
        true,
        "UPDATE job SET note = NULL WHERE id = 1",
        formatRebuild("state TEXT NOT NULL, euros REAL, note TEXT NOT NULL"));
    assertRows("SELECT id FROM job WHERE note IS NULL", "1");
    assertThat(
            new Violations(headquarters.getDatabase(), headquarters.getSchema().getCatalog())
                .listViolations(10))
        .hasSize(1);
    assertThatThrownBy(() -> fixture.executeSql(laptop, "UPDATE job SET note = NULL WHERE id = 2"))
        .hasMessageContaining("NOT NULL constraint failed: job.note");
  }

  @Test
  void olderSiteHoldsOnlyNullOfLoosenedColumn() {
    fixture.publishMigration(formatRebuild("state TEXT, euros REAL, note TEXT"));
    fixture.applyMigrations(headquarters);
    mergeBatches(
        laptop,
        fixture.commitBatch(headquarters, "UPDATE job SET state = 'done' WHERE id = 1"),
        fixture.commitBatch(headquarters, "UPDATE job SET state = NULL WHERE id = 2"));
    assertThat(queryRows(laptop, "SELECT state FROM job")).containsExactly("'done'", "'new'");
    assertThat(queryRows(laptop, "SELECT reason, edit_count FROM syncline_quarantine"))
        .containsExactly("'schema_version',1");
  }

  @Test
  void pinnedSiteAppliesInsertThatLacksDroppedColumn() {
    laptop.getSchema().setPin(1);
    fixture.publishMigration("ALTER TABLE job DROP state");
    fixture.applyMigrations(headquarters);
    fixture.applyMigrations(laptop);
    mergeBatches(laptop, fixture.commitBatch(headquarters, "INSERT INTO job VALUES (3, 1.5, 'x')"));
    assertThat(queryRows(laptop, "SELECT * FROM job WHERE id = 3"))
        .containsExactly("3,'new',1.5,'x'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsLateEditsThatResidualStatementUses(boolean isSealedFirst) {
    Batch early = fixture.commitBatch(laptop, "INSERT INTO job(id) VALUES (3), (4)");
    mergeBatches(headquarters, early);
    Migration empty =
        MigrationPlanner.planNext(
                laptop.getSchema().getMigrations(), "CREATE INDEX job_note ON job(note)", fixture)
            .migration();
    RowKey insertedKey = RowKey.of(empty.getCatalog().getTable(1), List.of(Value.ofInteger(4)));
    ResidualEffects effects =
        new ResidualEffects(
            List.of(new TableUse(1, Set.of(3), Set.of(insertedKey), false)),
            0,
            Map.of(1, early.header().maxClock(), 2, early.header().maxClock()),
            List.of());
    Migration migration =
        new Migration(empty.getHeader(), empty.getSteps(), empty.getCatalog(), effects);
    headquarters.getSchema().addMigration(migration);
    laptop.getSchema().addMigration(migration);
    editAndMigrate(
        isSealedFirst,
        "UPDATE job SET note = 'x'; UPDATE job SET euros = 3 WHERE id = 1; DELETE FROM job WHERE id = 2; INSERT INTO job(id) VALUES (5)");
    assertListedEdits(
        "missed_migration 2 UPDATE [1] {euros=3.0}",
        "missed_migration 2 DELETE [2] {}",
        "missed_migration 2 UPDATE [4] {note='x'}",
        "missed_migration 2 INSERT [5] {state='new'}",
        "missed_migration 2 INSERT [5] {euros=NULL}",
        "missed_migration 2 INSERT [5] {note=NULL}");
  }

  @ParameterizedTest
  @CsvSource({"false,id", "true,CAST(id AS TEXT)"})
  void lateEditsFollowKeyThatBecomesText(boolean isSealedFirst, String keySql) {
    editAndMigrate(
        isSealedFirst,
        "UPDATE job SET note = 'late' WHERE id = 1; DELETE FROM job WHERE id = 2; INSERT INTO job(id, note) VALUES (10, 'a'), (9, 'b')",
        "UPDATE job SET note = note || (id > 5)",
        formatKeyChange("TEXT", keySql),
        "UPDATE job SET note = note || (id > 5)");
    assertRows("SELECT id, note FROM job ORDER BY id", "'1','late00'", "'10','a10'", "'9','b11'");
    assertListedEdits();
  }

  @ParameterizedTest
  @ValueSource(strings = {"TEXT", "BIGINT"})
  void olderSiteHoldsOnlyKeyThatIsNotInteger(String keyType) {
    fixture.publishMigration(formatKeyChange(keyType, "id"));
    fixture.applyMigrations(headquarters);
    mergeBatches(
        laptop,
        fixture.commitBatch(
            headquarters, "DELETE FROM job WHERE id = '1'; INSERT INTO job(id) VALUES ('-3')"),
        fixture.commitBatch(
            headquarters, "INSERT INTO job(id) VALUES ('07'), ('x'), ('9223372036854775808')"),
        fixture.commitBatch(
            headquarters,
            "WITH n(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n LIMIT 6000) INSERT INTO job(id) SELECT i FROM n"));
    assertThat(queryRows(laptop, "SELECT id FROM job")).containsExactly("-3", "2");
    fixture.applyMigrations(laptop);
    mergeBatches(laptop, headquarters.getSealedBatches().listBatches(0, 10).toArray(Batch[]::new));
    assertThat(laptop.computeDigest()).isEqualTo(headquarters.computeDigest());
    assertRows("PRAGMA integrity_check", "'ok'");
  }

  @Test
  void historyFollowsWriteThroughTransform() {
    fixture.publishMigration("UPDATE job SET note = upper(note)");
    fixture.applyMigrations(headquarters);
    Batch newer = fixture.commitBatch(headquarters, "UPDATE job SET note = 'first'");
    Batch late = fixture.commitBatch(laptop, "UPDATE job SET note = 'second'");
    mergeBatches(headquarters, late);
    Catalog catalog = headquarters.getSchema().getCatalog();
    RowKey key = RowKey.of(catalog.getTable(1), List.of(Value.ofInteger(1)));
    assertThat(
            new WriteHistory(headquarters.getDatabase(), catalog)
                .listRowWrites(catalog.getTable(1), key, List.of(newer, late)::forEach))
        .map(WriteHistory.Write::outcome)
        .containsExactly(WriteHistory.Outcome.SUPERSEDED, WriteHistory.Outcome.CURRENT);
  }

  private static String formatKeyChange(String keyType, String keySql) {
    return Text.format(
        "CREATE TABLE new_job(id %s PRIMARY KEY, state TEXT NOT NULL DEFAULT 'new', euros REAL, note TEXT);"
            + " INSERT INTO new_job SELECT %s, state, euros, note FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job",
        keyType, keySql);
  }

  /** The laptop migrates with its edits in place, and headquarters before it receives them. */
  private void editAndMigrate(boolean isSealedFirst, String editSql, String... migrations) {
    fixture.executeSql(laptop, editSql);
    Batch batch = isSealedFirst ? sealBatch(laptop) : null;
    List.of(migrations).forEach(fixture::publishMigration);
    fixture.applyMigrations(headquarters);
    fixture.applyMigrations(laptop);
    assertThat(laptop.getSchema().getMigrationFailure()).isEmpty();
    assertThat(headquarters.sealEdits()).isEmpty();
    mergeBatches(headquarters, isSealedFirst ? batch : sealBatch(laptop));
  }

  private static String formatRebuild(String columns) {
    return "CREATE TABLE new_job(id INTEGER PRIMARY KEY, "
        + columns
        + "); INSERT INTO new_job SELECT * FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job";
  }

  private void assertRows(String query, String... expectedRows) {
    assertThat(queryRows(headquarters, query)).containsExactly(expectedRows);
    assertThat(queryRows(laptop, query)).containsExactly(expectedRows);
  }

  private void assertListedEdits(String... expectedEntries) {
    for (Replica replica : List.of(headquarters, laptop)) {
      assertThat(replica.getQuarantine().listDroppedValues(0, 100))
          .map(
              entry ->
                  Text.format(
                      "%s %d %s %s %s",
                      entry.reason(),
                      entry.schemaVersion(),
                      entry.edit().operation(),
                      entry.edit().key(),
                      entry.edit().values()))
          .containsExactly(expectedEntries);
    }
  }
}
