package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each row equals the file's result unless a write on the new schema explains the difference, also
 * if that write is dated before the late edit and reaches headquarters after the correction.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
@Tag("full")
class CorrectedRowTest {
  private static final String DELETE_SQL =
      "ALTER TABLE job ADD note TEXT; DELETE FROM job WHERE state = 'cancelled'";
  private static final String CANCEL_SQL = "UPDATE job SET state = 'cancelled' WHERE id = 11";

  @Parameter boolean isCorrectionFirst;
  private CorrectionFleet fleet;
  private Replica lateLaptop;
  private Replica migratedLaptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            3,
            isCorrectionFirst ? WriterMode.PAGE : WriterMode.SQL,
            """
            CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours INT);
            CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT REFERENCES job ON DELETE CASCADE, price INT);
            CREATE TABLE photo(id INTEGER PRIMARY KEY, job_id INT REFERENCES job ON DELETE SET NULL);
            CREATE TABLE part(code TEXT PRIMARY KEY COLLATE NOCASE, stock INT);
            INSERT INTO job VALUES (11, 'open', 1), (12, 'done', 2); INSERT INTO part VALUES ('p1', 1);
            INSERT INTO line VALUES (21, 11, 70), (22, 12, 5); INSERT INTO photo VALUES (31, 11)""");
    lateLaptop = fleet.getReplicas().get(1);
    migratedLaptop = fleet.getReplicas().get(2);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"open", "done"})
  void revivedRowGetsComputedValues(String state) {
    runHistory(
        "ALTER TABLE job ADD peer_count INT; UPDATE job SET peer_count = (SELECT count(*) FROM job AS peer WHERE peer.state = job.state)",
        "DELETE FROM job WHERE id = 11",
        "REPLACE INTO job VALUES (11, '" + state + "', 8)");
    fleet.assertRows(
        "SELECT hours, peer_count FROM job WHERE id = 11", state.equals("open") ? "8|1" : "8|2");
    fleet.assertListedWrites();
  }

  @Test
  void restoresWritesThatSentDeleteHasErased() {
    fleet.publishMigration(DELETE_SQL + "; ALTER TABLE job ADD fee INT");
    fleet.migrateSite(migratedLaptop);
    fleet.editRows(migratedLaptop, "UPDATE job SET note = 'pump', hours = 5 WHERE id = 11");
    fleet.pushBatches(migratedLaptop);
    fleet.editRows(migratedLaptop, "UPDATE job SET fee = 9 WHERE id = 11");
    fleet.editRows(lateLaptop, "REPLACE INTO job VALUES (11, 'cancelled', 8)");
    fleet.pushBatches(lateLaptop);
    if (isCorrectionFirst) {
      fleet.pullBatches(fleet.getHeadquarters(), batch -> batch.header().siteId() == 2);
      fleet.correctLateEdits(() -> {});
      correctPushedEdits();
    }
    fleet.syncAll();
    fleet.assertRows("SELECT * FROM job WHERE id = 11", "11|'cancelled'|8|'pump'|9");
    fleet.assertRows("SELECT * FROM syncline_conflicts WHERE column_name != 'hours'");
  }

  @Test
  void insertsNoRowThatBothVersionsHaveDeleted() {
    runHistory(
        "INSERT OR IGNORE INTO line VALUES (21, 11, 50)",
        "DELETE FROM line WHERE id = 21",
        "DELETE FROM line WHERE id = 21");
    fleet.assertRows("SELECT id FROM line", "22");
  }

  @Test
  void keptRowKeepsItsChildrenAndTheirReferences() {
    runHistory(DELETE_SQL, "UPDATE job SET note = 'pump' WHERE id = 11", CANCEL_SQL);
    fleet.assertRows(
        "SELECT job.id, price, photo.id FROM job JOIN line ON line.job_id = job.id JOIN photo ON photo.job_id = job.id",
        "11|70|31");
    fleet.assertListedWrites("[11] {state='cancelled'}");
  }

  @Test
  void keepsParentThatIsReferencedInAnotherSpelling() {
    runHistory(
        "CREATE TABLE usage(id INTEGER PRIMARY KEY, code TEXT REFERENCES part); DELETE FROM part WHERE stock = 0",
        "INSERT INTO usage VALUES (1, 'P1')",
        "UPDATE part SET stock = 0");
    fleet.assertRows("SELECT * FROM part", "'p1'|0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      UPDATE job SET note = 'pump' WHERE id = 11 | INSERT INTO moved SELECT id, note FROM job WHERE note NOT NULL; ALTER TABLE job DROP note
      INSERT INTO photo VALUES (32, 11) | INSERT INTO moved SELECT job_id, id FROM photo WHERE id = 32; DROP TABLE photo
      """)
  void keepsRowWhoseWriteLaterFileHasMoved(String newSchemaSql, String laterSql) {
    fleet.publishMigration(DELETE_SQL);
    fleet.migrateSite(migratedLaptop);
    fleet.editRows(migratedLaptop, newSchemaSql);
    if (!isCorrectionFirst) {
      fleet.pushBatches(migratedLaptop);
      correctPushedEdits();
    }
    fleet.publishMigration(
        "CREATE TABLE moved(job_id INTEGER PRIMARY KEY REFERENCES job, detail); " + laterSql);
    finishHistory(CANCEL_SQL);
    fleet.assertRows("SELECT id FROM job JOIN moved ON job_id = id", "11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE invoice SET total = 9 WHERE id = 11",
        "INSERT INTO payment VALUES (1, 11)"
      })
  void keepsParentOfUsedRowThatLaterFileHasCreated(String newSchemaSql) {
    fleet.publishMigration(DELETE_SQL);
    runHistory(
        """
        CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id INT REFERENCES job, total INT);
        CREATE TABLE payment(id INTEGER PRIMARY KEY, invoice_id INT REFERENCES invoice);
        INSERT INTO invoice SELECT id, id, hours FROM job""",
        newSchemaSql,
        CANCEL_SQL);
    fleet.assertRows(
        "SELECT invoice.id, job.id FROM invoice FULL JOIN job ON job.id = job_id",
        "11|11",
        "12|12");
  }

  @Test
  void usesAddedLookupRowAfterBackfillOfItsTable() {
    fleet.publishMigration(
        """
        CREATE TABLE state(id INTEGER PRIMARY KEY, code TEXT UNIQUE); INSERT INTO state(code) SELECT DISTINCT state FROM job;
        ALTER TABLE job ADD state_id INT REFERENCES state;
        UPDATE job SET state_id = (SELECT id FROM state WHERE code = job.state); ALTER TABLE job DROP state""");
    runHistory(
        "ALTER TABLE state ADD label TEXT; UPDATE state SET label = upper(code)",
        "INSERT INTO state VALUES (7, 'cancelled', 'C')",
        CANCEL_SQL);
    fleet.assertRows("SELECT state_id FROM job WHERE id = 11", "7");
    fleet.assertRows("SELECT id FROM state WHERE code = 'cancelled'", "7");
  }

  @Test
  void listsLateLineThatEqualTotalLacks() {
    runHistory(
        "ALTER TABLE job ADD line_count INT; UPDATE job SET line_count = (SELECT count(*) FROM line WHERE job_id = job.id)",
        "INSERT INTO line VALUES (23, 11, 1); UPDATE job SET line_count = line_count + 1 WHERE id = 11",
        "INSERT INTO line VALUES (24, 11, 3)");
    fleet.assertListedWrites("[24] {job_id=11}", "[24] {price=3}");
  }

  /** Here {@code isCorrectionFirst} decides which of the two writes headquarters gets first. */
  @ParameterizedTest
  @CsvSource({
    "UPDATE job SET hours = 6 WHERE id = 11, false",
    "UPDATE job SET hours = 6 WHERE id = 11, true",
    "DELETE FROM job WHERE id = 11, false",
    "DELETE FROM job WHERE id = 11, true"
  })
  void authorListsMovedValueThatAnotherLateEditReplacesUnseen(String winningSql, boolean isSeen) {
    fleet.publishMigration(
        "CREATE TABLE booking(id INTEGER PRIMARY KEY, job_id INT, hours INT); INSERT INTO booking(job_id, hours) SELECT id, hours FROM job; ALTER TABLE job DROP hours");
    fleet.editRows(lateLaptop, "UPDATE job SET hours = 5 WHERE id = 11");
    if (isSeen || isCorrectionFirst) {
      fleet.pushBatches(lateLaptop);
      correctPushedEdits();
    }
    fleet.pullBatches(migratedLaptop, batch -> isSeen);
    fleet.editRows(migratedLaptop, winningSql);
    fleet.pushBatches(migratedLaptop);
    correctPushedEdits();
    fleet.syncAll();
    for (Replica site : fleet.getReplicas()) {
      assertThat(site.getQuarantine().listDroppedValues(0, 9))
          .as("siteId=%d", site.getSiteId())
          .map(entry -> entry.edit().key() + " " + entry.edit().values())
          .isEqualTo(site.equals(lateLaptop) && !isSeen ? List.of("[11] {hours=5}") : List.of());
    }
  }

  /** Job 11 is the only one in the state 'open'. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      true | INSERT INTO kind(code, detail) SELECT DISTINCT state, upper(state) FROM job
      true | INSERT OR IGNORE INTO kind(code, detail) SELECT state, 'imported' FROM job
      false | INSERT INTO kind(code, detail) SELECT state, sum(hours) FROM job GROUP BY state
      true | INSERT OR IGNORE INTO kind(code, detail) SELECT state, upper(state) FROM job
      false | INSERT OR IGNORE INTO kind(code, detail) SELECT state, state + hours FROM job
      false | INSERT OR IGNORE INTO kind(code, detail) SELECT state, hours FROM job
      false | INSERT INTO kind(code) SELECT DISTINCT state FROM job; UPDATE kind SET detail = (SELECT count(*) FROM job WHERE state = code)
      """)
  void retainsUnusedLookupRowOnlyIfNoValueCanBeStale(boolean isRetained, String fillSql) {
    runHistory(
        "CREATE TABLE kind(id INTEGER PRIMARY KEY, code TEXT UNIQUE, detail); "
            + fillSql
            + "; ALTER TABLE job ADD kind_id REFERENCES kind; UPDATE job SET kind_id = (SELECT id FROM kind WHERE code = state)",
        "UPDATE part SET stock = 2",
        "UPDATE job SET state = 'done'");
    fleet.assertRows("SELECT count(*) FROM kind WHERE code = 'open'", isRetained ? "1" : "0");
    fleet.assertListedWrites();
  }

  private void runHistory(String fileSql, String newSchemaSql, String lateSql) {
    fleet.publishMigration(fileSql);
    fleet.migrateSite(migratedLaptop);
    fleet.editRows(migratedLaptop, newSchemaSql);
    finishHistory(lateSql);
  }

  private void finishHistory(String lateSql) {
    if (!isCorrectionFirst) {
      fleet.pushBatches(migratedLaptop);
      correctPushedEdits();
    }
    fleet.editRows(lateLaptop, lateSql);
    fleet.pushBatches(lateLaptop);
    correctPushedEdits();
    fleet.syncAll();
  }

  private void correctPushedEdits() {
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
  }
}
