package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.DropArchive;
import io.syncline.storage.migration.ShadowFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The late edits that a correction cannot carry are listed exactly, and raise a warning. */
class CorrectionExceptionTest {
  private static final String TRIGGER_SQL =
      "CREATE TRIGGER touch AFTER UPDATE ON job BEGIN UPDATE job SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id; END";
  private static final String LOOKUP_SQL =
      """
      CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT); INSERT INTO state(code) VALUES ('new'), ('done');
      ALTER TABLE job ADD state_id INTEGER REFERENCES state;
      UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state); ALTER TABLE job DROP state""";

  @TempDir Path directory;
  private CorrectionFleet fleet;
  private Replica laptop;
  private Replica otherLaptop;

  @BeforeEach
  void createFleet() {
    fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            """
        CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, tags TEXT, price INT, updated_at TEXT);
        CREATE TABLE note(id INTEGER PRIMARY KEY, text TEXT);
        INSERT INTO job(state, tags, price) VALUES ('new', '[]', 1), ('new', '[]', 2), ('done', '[]', 3)""");
    laptop = fleet.getReplicas().get(1);
    otherLaptop = fleet.getReplicas().get(2);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void countsEditsOfUsedTablesUntilTheyAreCorrected() {
    fleet.publishMigration(LOOKUP_SQL);
    fleet.editRows(laptop, "UPDATE job SET state = 'done'; INSERT INTO note VALUES (1, '')");
    fleet.exchangeBatches();
    String query = "SELECT uncorrected_edit_count FROM syncline_status";
    assertThat(fleet.getHeadquarters().getDatabase().queryLong(query)).isEqualTo(2);

    fleet.syncAll();

    fleet.assertRows(query, "0");
    fleet.assertListedWrites();
  }

  @Test
  void listsOnlyTheEditsOnWhichTheFileFails() {
    fleet.publishMigration(
        "CREATE TABLE tag(id INTEGER PRIMARY KEY, job_id INT, name TEXT); INSERT INTO tag(job_id, name) SELECT job.id, value FROM job, json_each(tags); ALTER TABLE job DROP tags");
    fleet.editRows(laptop, "UPDATE job SET tags = iif(id = 2, '[', '[7, 7]')");
    fleet.syncAll();
    fleet.assertRows("SELECT job_id FROM tag", "1", "1", "3", "3");
    fleet.assertListedWrites("[2] {tags='['}");
  }

  @Test
  void listsValueThatTheLookupTableLacks() {
    fleet.publishMigration(LOOKUP_SQL);
    fleet.editRows(laptop, "UPDATE job SET state = iif(id = 1, 'paused', 'done')");
    fleet.syncAll();
    fleet.assertRows("SELECT id, state_id FROM job", "1|NULL", "2|2", "3|2");
    fleet.assertListedWrites("[1] {state='paused'}");
    try (Database archive =
        Database.openReadOnly(
            new DropArchive(fleet.getHeadquarters().getSchema())
                .getFile(laptop.getSchema().findMigration(2).orElseThrow()))) {
      assertThat(CorrectionFleet.queryRows(archive, "SELECT value FROM syncline_late_value"))
          .containsExactly("'done'", "'paused'");
    }
  }

  @Test
  void listsWriteOfRowThatTheFileDeletesAndNoConflict() {
    fleet.publishMigration(
        "DELETE FROM job WHERE id = 3; UPDATE job SET tags = (SELECT count(*) FROM note)");
    fleet.editRows(laptop, "UPDATE job SET price = 50 WHERE id = 3; DELETE FROM job WHERE id = 1");
    fleet.syncAll();
    fleet.assertListedWrites("[3] {price=50}");
    fleet.assertRows("SELECT * FROM syncline_conflicts");
  }

  @Test
  void usesLookupRowThatMigratedSiteHasAdded() {
    fleet.publishMigration(
        LOOKUP_SQL
            .replace("code TEXT", "code TEXT UNIQUE")
            .replace("VALUES ('new'), ('done')", "SELECT DISTINCT state FROM job"));
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO state VALUES (7, 'paused')");
    fleet.editRows(laptop, "UPDATE job SET state = 'paused' WHERE id = 1");
    fleet.syncAll();
    fleet.assertRows(
        "SELECT state.id, job.id FROM state LEFT JOIN job ON state.id = state_id WHERE code = 'paused'",
        "7|1");
    fleet.assertListedWrites();
  }

  @Test
  void lateRowGetsOnlyItsNewRandomKey() {
    fleet.publishMigration(
        "CREATE TABLE copy(id TEXT PRIMARY KEY, text TEXT); INSERT INTO copy SELECT hex(randomblob(16)), text FROM note; DROP TABLE note; ALTER TABLE copy RENAME TO note");
    fleet.editRows(laptop, "INSERT INTO note VALUES (1, 'late')");
    fleet.syncAll();
    fleet.assertRows("SELECT length(id), text FROM note", "32|'late'");
    fleet.assertListedWrites();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "false | UNIQUE)",
        "true | UNIQUE)",
        "true | ); CREATE UNIQUE INDEX copy_serial ON copy(serial)"
      })
  void rebuildCopiesViolationsThatMergesHaveProduced(boolean isLate, String constraint) {
    fleet.publishMigration(
        "CREATE TABLE meter(id INTEGER PRIMARY KEY, low, high CHECK (low < high), serial UNIQUE); INSERT INTO meter VALUES (1, 0, 9, 'a')");
    fleet.syncAll();
    fleet.editRows(laptop, "UPDATE meter SET low = 6; INSERT INTO meter VALUES (2, 0, 2, 'b')");
    fleet.editRows(
        otherLaptop, "UPDATE meter SET high = 5; INSERT INTO meter VALUES (3, 0, 3, 'b')");
    String sql =
        "CREATE TABLE copy(low, high UNIQUE CHECK (high > low), id TEXT PRIMARY KEY, serial "
            + constraint
            + "; INSERT INTO copy SELECT low, high, hex(randomblob(8)), serial FROM meter; DROP TABLE meter; ALTER TABLE copy RENAME TO meter";
    if (!isLate) {
      fleet.syncAll();
      assertThatThrownBy(() -> fleet.publishMigration(sql.replace("copy(low", "copy(low UNIQUE")))
          .hasMessageContaining("UNIQUE constraint failed for [0]");
      assertThatThrownBy(() -> fleet.publishMigration(sql.replace("high > low", "high > low + 2")))
          .hasMessageContaining("CHECK constraint failed for [0, 2]");
    }

    fleet.publishMigration(sql);
    fleet.syncAll();

    fleet.assertRows(
        "SELECT length(id), low, high, serial FROM meter",
        "16|0|2|'b'",
        "16|0|3|'b'",
        "16|6|5|'a'");
    fleet.assertListedWrites();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      CREATE TABLE copy(id PRIMARY KEY, price CHECK (price != 2)); INSERT INTO copy SELECT id, price FROM job | the row of copy with id=2, price=2
      CREATE UNIQUE INDEX job_price ON job(price); UPDATE job SET price = 1 WHERE id = 3 | the row of job with id=3
      ALTER TABLE job ADD note_id REFERENCES note; UPDATE job SET note_id = 1 WHERE id = 2 | the row of job with rowid 2, which has no parent in note
      """)
  void constraintErrorNamesRow(String sql, String expectedText) {
    assertThatThrownBy(() -> fleet.publishMigration(sql)).hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE job SET state_id = NULL", "DELETE FROM job", "UPDATE job SET price = 9"})
  void listsNoWriteThatItsAuthorReplacesAfterMigrating(String sql) {
    fleet.publishMigration(TRIGGER_SQL);
    fleet.syncAll();
    fleet.publishMigration(LOOKUP_SQL);
    fleet.editRows(laptop, "UPDATE job SET state = 'done' WHERE id = 1");
    fleet.migrateSite(laptop);
    fleet.editRows(laptop, sql + " WHERE id = 1");
    fleet.syncAll();
    fleet.assertListedWrites();
  }

  @Test
  void listsNoTriggerColumnAfterBackfillAndRebuild() {
    fleet.publishMigration(TRIGGER_SQL);
    fleet.syncAll();
    fleet.editRows(laptop, "UPDATE job SET price = 9 WHERE id = 1");
    fleet.publishMigration(
        """
        ALTER TABLE job ADD cents INT; UPDATE job SET cents = price * 100;
        CREATE TABLE copy(id INTEGER PRIMARY KEY, state TEXT, tags TEXT, updated_at TEXT, cents INT);
        INSERT INTO copy SELECT id, state, tags, updated_at, cents FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job""");
    fleet.syncAll();
    fleet.assertRows("SELECT cents FROM job WHERE id = 1", "900");
    fleet.assertListedWrites();
  }

  @Test
  void listsValueThatTheFileOverwrites() {
    fleet.publishMigration("UPDATE job SET price = (SELECT count(*) FROM note) WHERE id = 1");
    fleet.editRows(laptop, "UPDATE job SET price = 50 + id");
    fleet.syncAll();
    fleet.assertRows("SELECT price FROM job", "0", "52", "53");
    fleet.assertListedWrites("[1] {price=51}");
  }

  @Test
  void restoresRowThatTheFileNoLongerDeletesAndListsLaterInsertOnce() {
    fleet.publishMigration("DELETE FROM job WHERE state = 'done'");
    laptop.getSchema().setPin(1);
    fleet.editRows(
        laptop,
        "UPDATE job SET state = 'new' WHERE id = 3; INSERT INTO job VALUES (4, 'done', '[]', 4, 'x')");
    fleet.syncAll();
    fleet.assertListedWrites(
        "[4] {state='done'}", "[4] {tags='[]'}", "[4] {price=4}", "[4] {updated_at='x'}");

    fleet.getReplicas().forEach(site -> site.getQuarantine().purgeDroppedValues(Long.MAX_VALUE));
    fleet.editRows(laptop, "UPDATE job SET price = 9 WHERE id = 1");
    laptop.getSchema().clearPin();
    fleet.syncAll();
    fleet.assertRows("SELECT id, price FROM job", "1|9", "2|2", "3|3");
    fleet.assertRows("SELECT * FROM syncline_conflicts");
    fleet.assertListedWrites();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1"})
  void listsLateWriteThatLosesToEarlierWriteOnNewSchema(String increment) {
    fleet.publishMigration(
        "UPDATE job SET price = price + (SELECT count(*) FROM note) + " + increment);
    fleet.migrateSite(otherLaptop);
    fleet.editRows(otherLaptop, "UPDATE job SET price = 20 WHERE id = 1");
    fleet.editRows(laptop, "UPDATE job SET price = 30 WHERE id = 1");
    fleet.syncAll();
    fleet.assertRows("SELECT price FROM job WHERE id = 1", "20");
    fleet.assertListedWrites("[1] {price=30}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE tag SET name = 'newer schema'", "DELETE FROM tag"})
  void listsCopiedValueWhoseCorrectionLosesAfterwards(String sql) {
    fleet.publishMigration(
        "CREATE TABLE tag(id INTEGER PRIMARY KEY, job_id INT, name TEXT); INSERT INTO tag(job_id, name) SELECT id, tags FROM job; ALTER TABLE job DROP tags");
    fleet.migrateSite(otherLaptop);
    fleet.editRows(otherLaptop, sql + " WHERE job_id = 2");
    fleet.editRows(laptop, "UPDATE job SET tags = 'late'");
    fleet.pushBatches(laptop);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});

    fleet.syncAll();

    fleet.assertListedWrites("[2] {tags='late'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"expired", "missing", "corrupt", "outdated", "snapshot"})
  void listsLateEditsWithoutUsableShadow(String cause) throws IOException {
    fleet.publishMigration(LOOKUP_SQL);
    Path backup = fleet.backUpHeadquarters();
    fleet.correctLateEdits(() -> {});
    Replica headquarters = fleet.getHeadquarters();
    Path file =
        new ShadowFiles(headquarters.getSchema())
            .getFile(headquarters.getSchema().findMigration(2).orElseThrow());
    switch (cause) {
      case "expired" -> fleet.advanceTime(Migration.CORRECTION_PERIOD);
      case "missing" -> Files.delete(file);
      case "corrupt" -> Files.writeString(file, "x".repeat(8192));
      case "outdated" ->
          CorrectionFleet.copyFiles(
              backup.resolve(ShadowFiles.DIRECTORY_NAME), fleet.getShadowDirectory());
      default -> {
        fleet.editRows(otherLaptop, "UPDATE job SET price = 7");
        otherLaptop.writeSnapshot(directory.resolve("snapshot.db"));
        fleet.setLogCoverage(BatchLog.Coverage.TRUNCATED);
        headquarters.mergeSnapshot(directory.resolve("snapshot.db"));
      }
    }
    fleet.editRows(laptop, "UPDATE job SET state = 'done', price = 8 WHERE id = 1");
    fleet.syncAll();

    fleet.assertRows("SELECT state_id, price FROM job WHERE id = 1", "1|8");
    fleet.assertListedWrites("[1] {state='done'}");
    assertThat(file).doesNotExist();
    assertThat(
            fleet.listWarnings(headquarters).stream()
                .filter(text -> text.contains("no longer corrected")))
        .hasSize(cause.equals("expired") ? 0 : 1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      PRAGMA syncline_corrections = OFF | turns syncline_corrections off
      INSERT INTO note SELECT id, row_number() OVER () FROM job | line 1 uses a window function
      CREATE TEMP TABLE rank(n INTEGER PRIMARY KEY, id); INSERT INTO rank(id) SELECT id FROM job | numbers rows
      UPDATE note SET id = id + 1 | line 1 changes keys
      UPDATE note SET text = (SELECT random()) | belongs to no single written row
      INSERT INTO note(text) SELECT tags FROM (SELECT tags FROM job) | does not select the keys
      INSERT INTO note(text) SELECT tags FROM job; UPDATE job SET price = (SELECT max(id) FROM note) | order of the keys
      """)
  void planSaysWhyFileIsNotCorrected(String sql, String reason) {
    assertThat(fleet.publishMigration(sql + ";" + LOOKUP_SQL))
        .contains("listed and not corrected", reason)
        .doesNotContain("again for late edits");
    fleet.editRows(laptop, "UPDATE job SET state = 'done' WHERE id = 1");
    fleet.syncAll();
    assertThat(laptop.getQuarantine().listDroppedValues(0, 10))
        .map(Quarantine.Entry::reason)
        .contains("missed_migration");
  }

  @Test
  void refusesUnknownPragma() {
    assertThatThrownBy(() -> fleet.publishMigration("PRAGMA syncline_correction = OFF"))
        .isInstanceOf(SchemaRefusedException.class)
        .hasMessageContaining("syncline_correction is unknown");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "AFTER UPDATE ON job",
        "AFTER UPDATE OF price ON job FOR EACH ROW",
        "AFTER UPDATE ON job WHEN NEW.updated_at IS OLD.updated_at",
        "AFTER UPDATE ON job WHEN new.price <> old.price"
      })
  void backfillUnderOwnRowTriggerIsTransform(String event) {
    fleet.publishMigration(
        "CREATE TRIGGER touch "
            + event
            + " BEGIN UPDATE job SET updated_at = CURRENT_TIMESTAMP WHERE id = new.id; END");
    fleet.syncAll();
    fleet.editRows(
        laptop,
        "UPDATE job SET price = 9 WHERE id = 1; INSERT INTO job(id, price) VALUES (4, 4), (5, 0)");
    fleet.advanceTime(Duration.ofDays(2));

    assertThat(fleet.publishMigration("UPDATE job SET price = -price WHERE price > 2"))
        .contains("runs on every site")
        .doesNotContain("as edits");
    fleet.exchangeBatches();

    fleet.assertRows(
        "SELECT id, price, updated_at > datetime('now', '+1 day') FROM job",
        "1|-9|1",
        "2|2|NULL",
        "3|-3|1",
        "4|-4|1",
        "5|0|NULL");
    fleet.assertListedWrites();
  }
}
