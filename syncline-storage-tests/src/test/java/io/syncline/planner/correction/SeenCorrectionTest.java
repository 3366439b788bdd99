package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A DELETE without a cascade leaves the corrected references that its author has seen. */
@Tag("full")
class SeenCorrectionTest {
  private static final String SCHEMA =
      """
      CREATE TABLE site(id INTEGER PRIMARY KEY, code TEXT UNIQUE); INSERT INTO site VALUES (1, 'a'), (2, 'b');
      CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT, site_id INT, note TEXT); INSERT INTO job VALUES (1, 'a', 1, NULL)""";
  private static final String LINK_SQL =
      """
      CREATE TABLE link(job_id INT NOT NULL, site_id INT NOT NULL REFERENCES site {action}, PRIMARY KEY(job_id, site_id));
      INSERT INTO link SELECT id, site_id FROM job; ALTER TABLE job DROP site_id""";
  private static final String LOOKUP_SQL =
      """
      ALTER TABLE job ADD owner_id INT REFERENCES site {action};
      UPDATE job SET owner_id = (SELECT id FROM site WHERE site.code = job.code); ALTER TABLE job DROP code""";
  private static final String DELETE_SQL = "DELETE FROM site WHERE id = 2";

  private CorrectionFleet fleet;
  private Replica author;
  private Replica other;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new CorrectionFleet(directory, 3, WriterMode.SQL, SCHEMA);
    fleet.setAwaitsCorrections(true);
    author = fleet.getReplicas().get(1);
    other = fleet.getReplicas().get(2);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({"0, ''", "1, ''", "0, ON DELETE CASCADE", "1, ON DELETE CASCADE"})
  void insertedRowStays(int deleterIndex, String action) {
    correctLateEdit(
        LINK_SQL.replace("{action}", action), "INSERT INTO job VALUES (2, 'b', 2, NULL)");
    deleteParent(fleet.getReplicas().get(deleterIndex));
    fleet.assertRows("SELECT * FROM link", "1|1", "2|2");
    fleet.assertListedWrites();
    fleet.editRows(other, "UPDATE job SET note = 'x' WHERE id = 1");
    fleet.syncAll();
    fleet.assertRows("SELECT * FROM link", "1|1", "2|2");
  }

  @ParameterizedTest
  @CsvSource({"0, ''", "1, ''", "1, ON DELETE SET NULL"})
  void updatedReferenceStays(int deleterIndex, String action) {
    correctLateEdit(LOOKUP_SQL.replace("{action}", action), "UPDATE job SET code = 'b'");
    deleteParent(fleet.getReplicas().get(deleterIndex));
    fleet.assertRows("SELECT id, owner_id FROM job", "1|2");
    fleet.assertListedWrites();
  }

  @Test
  void laterCorrectionStillYields() {
    fleet.editRows(other, "INSERT INTO job VALUES (3, 'b', 2, NULL)");
    fleet.publishMigration(LINK_SQL.replace("{action}", ""));
    fleet.editRows(author, "INSERT INTO job VALUES (2, 'b', 2, NULL)");
    correctEditsOf(author);
    fleet.migrateSite(author);
    fleet.pullBatches(author, batch -> true);
    correctEditsOf(other);
    deleteParent(author);
    fleet.assertRows("SELECT * FROM link", "1|1", "2|2");
  }

  /** Such an edit does not postpone its author's migration. */
  @Test
  void unusedLateEditIsNoEvidence() {
    fleet.publishMigration(LINK_SQL.replace("{action}", ""));
    fleet.editRows(other, "UPDATE job SET note = 'unused'");
    fleet.pushBatches(other);
    fleet.migrateSite(other);
    fleet.editRows(author, "INSERT INTO job VALUES (2, 'b', 2, NULL)");
    correctEditsOf(author);
    deleteParent(other);
    fleet.assertRows("SELECT * FROM link", "1|1");
  }

  private void correctLateEdit(String fileSql, String lateSql) {
    fleet.publishMigration(fileSql);
    fleet.editRows(author, lateSql);
    fleet.syncAll();
  }

  private void correctEditsOf(Replica site) {
    fleet.pushBatches(site);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
    fleet.pushBatches(fleet.getHeadquarters());
  }

  private void deleteParent(Replica site) {
    assertThat(site.getSchema().getVersion()).isEqualTo(2);
    site.getDatabase().executeScript("PRAGMA foreign_keys = OFF");
    fleet.editRows(site, DELETE_SQL);
    fleet.syncAll();
  }
}
