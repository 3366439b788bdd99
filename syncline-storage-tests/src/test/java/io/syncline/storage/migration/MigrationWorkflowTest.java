package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.publish.MigrationDryRun;
import io.syncline.storage.batch.ShadowInputs;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationWorkflowTest extends TwoSiteTest {
  private static final String JOB = "CREATE TABLE job(id TEXT PRIMARY KEY, fax DEFAULT 'a\nb');\n";

  private void writeFile(String name, String sql) throws IOException {
    Files.writeString(directory.resolve(name), sql);
  }

  private List<MigrationPlan> planFiles() {
    return headquarters.workflow.planDirectory(directory, List.of());
  }

  @Test
  void ordersFilesNumericallyAndSkipsPublishedOnes() throws IOException {
    writeFile("v01__Initial.SQL", JOB);
    for (int version = 2; version <= 10; version++) {
      writeFile("V" + version + "__add.sql", "ALTER TABLE job ADD c" + version);
    }
    writeFile("README.md", "notes");
    writeFile("._V1__metadata.sql", "not SQL");
    planFiles().subList(0, 8).forEach(headquarters::publishPlan);
    assertThat(planFiles().stream().map(plan -> plan.migration().toString()))
        .containsExactly("V9__add", "V10__add");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void treatsByteOrderMarkLineEndingsAndCommentsAsUnedited(String charset) throws IOException {
    writeFile("V1__initial.sql", JOB);
    planFiles().forEach(headquarters::publishPlan);
    String resaved = (char) 0xFEFF + ("-- it's; new\n/* ; */ " + JOB + ";").replace("\n", "\r\n");
    Files.writeString(directory.resolve("V1__initial.sql"), resaved, Charset.forName(charset));
    assertThat(planFiles()).isEmpty();
  }

  @Test
  void refusesCarriageReturnInStringLiteral() throws IOException {
    writeFile(
        "V1__initial.sql",
        "CREATE TABLE note(body TEXT PRIMARY KEY);\r\nINSERT INTO note VALUES ('a\r\nb')");
    assertThatThrownBy(this::planFiles).hasMessageContainingAll("line 2", "carriage return");
  }

  @Test
  void keepsResidualEditsOfEveryFile() throws IOException {
    writeFile("V1__initial.sql", JOB + "INSERT INTO job VALUES ('j1', 'first')");
    writeFile("V2__copy.sql", "INSERT INTO job SELECT 'j2', fax FROM job");
    writeFile("V3__add.sql", "ALTER TABLE job ADD mail");

    headquarters.applyMigrations(headquarters.workflow.prepareToPublish(planFiles(), directory));

    assertThat(headquarters.queryRows("SELECT id, fax FROM job"))
        .containsExactly("'j1','first'", "'j2','first'");
  }

  @Test
  void refusesEditedPublishedFile() throws IOException {
    writeFile("V1__initial.sql", JOB);
    planFiles().forEach(headquarters::publishPlan);
    writeFile("V1__initial.sql", JOB.replace("fax", "mail"));
    assertThatThrownBy(this::planFiles).hasMessageContaining("edited").hasMessageContaining("V2");
  }

  @Test
  void refusesGapsDuplicatesMisnamedAndUndecodableFiles() throws IOException {
    writeFile("V2__job.sql", JOB);
    assertThatThrownBy(this::planFiles).hasMessageContaining("version 1 is missing");

    Files.write(directory.resolve("V1__empty.sql"), new byte[] {'-', '-', (byte) 0xE9, '\n'});
    assertThatThrownBy(this::planFiles).hasMessageContaining("save it as UTF-8");
    writeFile("V02__again.sql", JOB);
    assertThatThrownBy(this::planFiles).hasMessageContaining("same version");
    writeFile("V3_typo.sql", JOB);
    assertThatThrownBy(this::planFiles).hasMessageContaining("V3_typo.sql is not named");
  }

  @Test
  void describesAndArchivesDroppedData() {
    headquarters.publishSql(JOB + "CREATE TABLE van(id INTEGER PRIMARY KEY, plate TEXT)");
    headquarters.executeSql(
        "INSERT INTO job VALUES ('j1', x'00ff'), ('j2', NULL); INSERT INTO van VALUES (7, 'X1')");
    MigrationPlan plan =
        headquarters.planSql(
            "drop", "ALTER TABLE job RENAME fax TO old; ALTER TABLE job DROP old; DROP TABLE van");

    try (MigrationDryRun dryRun = headquarters.workflow.runOnCopy(List.of(plan), directory)) {
      assertThat(dryRun.getResults().get(0).describePlan())
          .contains(
              "  drop table van",
              "  removes 1 values (2 bytes) of column job.fax",
              "  removes 1 rows of table van");
    }
    Path file = headquarters.workflow.findArchive(headquarters.publishPlan(plan)).orElseThrow();
    try (Database archive = Database.openReadOnly(file)) {
      assertThat(TestSite.queryRows(archive, "SELECT id, fax FROM job"))
          .containsExactly("'j1',x'00ff'", "'j2',NULL");
      assertThat(TestSite.queryRows(archive, "SELECT * FROM van")).containsExactly("7,'X1'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE local_pay",
        "ALTER TABLE local_pay DROP cents",
        "ALTER TABLE local_pay RENAME TO local_old; DROP TABLE local_old",
        "DELETE FROM local_pay WHERE cents > 1",
        "REPLACE INTO local_pay VALUES (1, 0)",
        "PRAGMA foreign_keys = ON; DELETE FROM local_person",
        "CREATE TRIGGER local_clear AFTER INSERT ON local_person BEGIN DELETE FROM local_pay; END; INSERT INTO local_person VALUES (2)"
      })
  void describesAndArchivesRemovalsFromLocalTable(String sql) {
    headquarters.publishSql(
        JOB
            + "CREATE TABLE local_person(id INTEGER PRIMARY KEY);"
            + "CREATE TABLE local_pay(id INTEGER PRIMARY KEY REFERENCES local_person ON DELETE CASCADE, cents)");
    headquarters.executeSql(
        "INSERT INTO local_person VALUES (1); INSERT INTO local_pay VALUES (1, 500)");
    assertThat(
            headquarters.workflow.findArchive(
                headquarters.publishSql("INSERT INTO local_person VALUES (3)")))
        .isEmpty();
    MigrationPlan plan = headquarters.planSql("drop", sql);

    try (MigrationDryRun dryRun = headquarters.workflow.runOnCopy(List.of(plan), directory)) {
      assertThat(dryRun.getResults().get(0).describePlan())
          .anyMatch(line -> line.endsWith("1 rows of table local_pay"));
    }
    Path file = headquarters.workflow.findArchive(headquarters.publishPlan(plan)).orElseThrow();
    try (Database archive = Database.openReadOnly(file)) {
      assertThat(TestSite.queryRows(archive, "SELECT * FROM local_pay")).containsExactly("1,500");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM job WHERE id = 'j1'; INSERT", "REPLACE"})
  void archivesRowWhoseKeyIsInsertedAgain(String sqlPrefix) {
    headquarters.publishSql(JOB + "INSERT INTO job VALUES ('j1', 'old'), ('j2', 'kept')");
    Migration migration =
        headquarters.publishSql(sqlPrefix + " INTO job VALUES ('j1', 'new'), ('j3', 'added')");

    try (Database archive =
        Database.openReadOnly(headquarters.workflow.findArchive(migration).orElseThrow())) {
      assertThat(TestSite.queryRows(archive, "SELECT id, fax FROM job"))
          .containsExactly("'j1','old'");
    }
  }

  @Test
  void archivesValuesThatArriveBetweenPreparingAndApplying() {
    headquarters.publishSql(JOB + "INSERT INTO job VALUES ('j1', 'old')");
    MigrationPlan plan = headquarters.planSql("drop", "ALTER TABLE job DROP fax");
    Migration migration = headquarters.preparePlan(plan);
    Path file = new DropArchive(headquarters.schema).getFile(migration);
    headquarters.executeSql("UPDATE job SET fax = 'new'; INSERT INTO job VALUES ('j2', 'late')");

    try (TestSite otherProcess = new TestSite(headquarters.database.getFile(), 1)) {
      otherProcess.applyMigrations(List.of(migration));
    }

    try (Database archive = Database.openReadOnly(file)) {
      assertThat(TestSite.queryRows(archive, "SELECT id, fax FROM job"))
          .containsExactly("'j1','new'", "'j2','late'");
    }
  }

  @Test
  void archivesAgainWhenRestoredHeadquartersRepeatsDrop() {
    headquarters.publishSql(JOB + "INSERT INTO job VALUES ('j1', 'in backup'), ('j2', 'in both')");
    Path backup = directory.resolve("backup.db");
    headquarters.database.execute("VACUUM INTO ?", backup.toString());
    headquarters.executeSql("UPDATE job SET fax = 'after backup' WHERE id = 'j1'");
    Migration drop = headquarters.publishSql("ALTER TABLE job DROP fax");

    try (TestSite restored = new TestSite(backup, 1)) {
      new ShadowInputs(restored.database).recordRestore(drop.getHeader().createdAtMillis() + 1);
      restored.applyMigrations(List.of(drop));
      try (Database archive =
          Database.openReadOnly(restored.workflow.findArchive(drop).orElseThrow())) {
        assertThat(TestSite.queryRows(archive, "SELECT fax FROM job"))
            .containsExactlyInAnyOrder("'in both'", "'after backup'");
        assertThat(TestSite.queryRows(archive, "SELECT fax FROM syncline_stale_job"))
            .containsExactly("'in backup'");
      }
    }
  }

  @Test
  void archivesLatestRowsWhenAttemptIsRepeated() {
    headquarters.publishSql(JOB + "INSERT INTO job VALUES ('j1', 'first'), ('j2', 'in both')");
    Migration drop =
        headquarters.preparePlan(headquarters.planSql("drop", "ALTER TABLE job DROP fax"));
    headquarters.schema.addMigration(drop);
    new DropArchive(headquarters.schema).writeArchive(drop);
    headquarters.executeSql("UPDATE job SET fax = 'second' WHERE id = 'j1'");

    headquarters.schema.applyPendingMigrations();

    try (Database archive =
        Database.openReadOnly(headquarters.workflow.findArchive(drop).orElseThrow())) {
      assertThat(TestSite.queryRows(archive, "SELECT fax FROM job"))
          .containsExactlyInAnyOrder("'second'", "'in both'");
      assertThat(TestSite.queryRows(archive, "SELECT fax FROM syncline_stale_job"))
          .containsExactly("'first'");
    }
  }

  @Test
  void refusesAllFilesIfLaterDropBreaksLocalTrigger() throws IOException {
    headquarters.publishSql(JOB);
    headquarters.executeSql(
        "CREATE TABLE local_log(fax); CREATE TRIGGER local_fax AFTER INSERT ON job BEGIN INSERT INTO local_log VALUES (new.fax); END");
    writeFile("V2__add.sql", "ALTER TABLE job ADD mail");
    writeFile("V3__drop.sql", "ALTER TABLE job DROP fax");

    assertThatThrownBy(() -> headquarters.workflow.prepareToPublish(planFiles(), directory))
        .hasMessageContainingAll("V3__drop", "local_fax", "nothing was published");
    assertThat(headquarters.schema.getLatestVersion()).isOne();
  }

  @Test
  void postponesDropWhileArchiveCannotBeWritten() throws IOException {
    headquarters.publishSql(JOB + "INSERT INTO job VALUES ('j1', 'old')");
    MigrationPlan plan = headquarters.planSql("drop", "ALTER TABLE job DROP fax");
    Migration migration = headquarters.preparePlan(plan);
    Path file = new DropArchive(headquarters.schema).getFile(migration);
    Files.createDirectory(file);

    headquarters.schema.addMigration(migration);
    headquarters.schema.applyPendingMigrations();

    assertThat(headquarters.schema.getMigrationFailure().orElseThrow())
        .contains(file.getFileName().toString());
    assertThat(headquarters.queryRows("SELECT fax FROM job")).containsExactly("'old'");
  }

  @Test
  void runsOnCopyWithoutChangingTheSite() throws IOException {
    writeFile("V1__initial.sql", JOB);
    writeFile("V2__seed.sql", "INSERT INTO job(id) VALUES ('j1')");
    Path scratchDirectory = Files.createDirectory(directory.resolve("scratch"));
    headquarters.workflow.runOnCopy(planFiles(), scratchDirectory).close();

    writeFile("V3__duplicate.sql", "INSERT INTO job(id) VALUES ('j1')");
    assertThatThrownBy(() -> headquarters.workflow.runOnCopy(planFiles(), scratchDirectory))
        .hasMessageContaining("V3__duplicate")
        .hasMessageContaining("UNIQUE");
    assertThat(headquarters.schema.getLatestVersion()).isZero();
    assertThat(scratchDirectory).isEmptyDirectory();
  }
}
