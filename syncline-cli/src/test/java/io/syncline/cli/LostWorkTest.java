package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that show or recover writes which the tables do not have. */
@Tag("full")
class LostWorkTest {
  @TempDir Path root;
  private TestFleet fleet;

  @BeforeEach
  void startFleet() throws IOException {
    fleet =
        new TestFleet(
            root,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, hours REAL); INSERT INTO job VALUES (1, 'new', 0);");
    fleet.addDevices("ana", "ben");
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void laptopListsTheJobThatADeleteDiscarded() {
    fleet.runCommand("sql", "ana", "UPDATE job SET state = 'done'");
    fleet.runCommand("sql", "ben", "DELETE FROM job");
    fleet.syncDevices("ben", "ana");

    assertThat(fleet.readReport("conflicts", "ana").toString())
        .contains("\"done\"", "\"deleted\"", "\"winner_site\":\"ben\"");
    for (String command : List.of("sync", "status")) {
      assertThat(fleet.readReport(command, "ana").required("conflict_count").asInt()).isOne();
    }
    assertThat(fleet.readReport("fleet", HEADQUARTERS).findValuesAsText("conflict_count"))
        .contains("1");
    assertThat(fleet.queryValue("ana", "SELECT conflict_count FROM syncline_status"))
        .isEqualTo("1");
  }

  @Test
  void exportsEditsOfRevokedLaptop() throws IOException {
    fleet.runCommand(
        "sql", "ana", "UPDATE job SET state = 'done'; INSERT INTO job(hours) VALUES (0.1)");
    fleet.runCommand("revoke", HEADQUARTERS, "ana");
    assertThat(fleet.tryCommand("sync", "ana").standardError()).contains("syncline export");
    Path file = root.resolve("unsent.sql");

    assertThat(fleet.readReport("export", "ana", file.toString()).required("edit_count").asInt())
        .isEqualTo(2);
    fleet.runCommand("sql", "ben", "--", Files.readString(file));

    assertThat(fleet.readDigest("ben")).isEqualTo(fleet.readDigest("ana"));
  }

  @Test
  void replaysExportWithoutTriggersOfMigrations() throws IOException {
    fleet.publishMigration(
        """
     CREATE TABLE audit(id INTEGER PRIMARY KEY, state TEXT);
     CREATE UNIQUE INDEX job_state ON job(state);
     CREATE TRIGGER job_delete AFTER DELETE ON job BEGIN DELETE FROM audit; END;
     CREATE TRIGGER job_insert AFTER INSERT ON job BEGIN INSERT INTO audit(state) VALUES (new.state); END""");
    fleet.syncDevices("ana", "ben");
    fleet.runCommand(
        "sql",
        "ben",
        "CREATE TABLE local_seen(id); CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_seen VALUES (new.id); END");
    fleet.runCommand("sql", "ana", "REPLACE INTO job VALUES (2, 'new', 1); UPDATE job SET id = 3");
    Path file = root.resolve("unsent.sql");
    fleet.runCommand("export", "ana", file.toString());

    fleet.runCommand(
        "sql", "ben", "--", Files.readString(file) + "INSERT INTO job VALUES (4, 'later', 0)");

    assertThat(fleet.queryValue("ben", "SELECT group_concat(state ORDER BY state) FROM audit"))
        .isEqualTo("later,new");
    assertThat(fleet.queryValue("ben", "SELECT group_concat(id) FROM local_seen"))
        .isEqualTo("2,3,4");
    fleet.syncDevices("ben");
    TestFleet.waitUntil(
        "headquarters has the rows",
        () -> fleet.readDigest(HEADQUARTERS).equals(fleet.readDigest("ben")));
  }

  @Test
  void exportsEditsOfTheDirectoryThatARestoreReplaced() throws IOException {
    String backupFile = root.resolve("ana.backup").toString();
    fleet.runCommand("sql", "ana", "CREATE TABLE local_note AS SELECT 'saved' AS body");
    fleet.runCommand("backup", "ana", backupFile);
    fleet.runCommand("sql", "ana", "DELETE FROM local_note");
    fleet.runCommand("sql", "ana", "DELETE FROM job; INSERT INTO job(hours) VALUES (0.1)");
    String expectedDigest = fleet.readDigest("ana");
    assertThat(fleet.runCommand("restore", "ana", backupFile).standardError())
        .contains(root.resolve("ana/replaced-1").toString());
    assertThat(fleet.runCommand("sql", "ana", "SELECT body FROM local_note").standardOutput())
        .contains("saved");
    Path file = root.resolve("unsent.sql");

    fleet.runCommand("export", "ana/replaced-1", file.toString());

    assertThat(fleet.readDigest("ben")).isNotEqualTo(expectedDigest);
    fleet.runCommand("sql", "ben", "--", Files.readString(file));
    assertThat(fleet.readDigest("ben")).isEqualTo(expectedDigest);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sync", "export", "repair"})
  void deliversEditsAsRestoreAdvisesIfBackupHasDrift(String remedy) throws IOException {
    String backupFile = root.resolve("ana.backup").toString();
    try (Database database = Database.open(root.resolve("ana/data.db"), Clock.SYSTEM)) {
      database.executeScript("ALTER TABLE job ADD extra");
    }
    fleet.runCommand("backup", "ana", backupFile);
    fleet.runCommand("repair", "ana");
    fleet.runCommand("sql", "ana", "UPDATE job SET state = 'done'");

    Path replacedDirectory = root.resolve("ana/replaced-1");
    assertThat(fleet.runCommand("restore", "ana", backupFile).standardError())
        .contains(
            "the site takes over their edits by itself",
            "'syncline repair'",
            "'syncline sync " + replacedDirectory,
            "'syncline export " + replacedDirectory);
    switch (remedy) {
      case "sync" -> fleet.runCommand("sync", "ana/replaced-1");
      case "export" -> {
        Path file = root.resolve("unsent.sql");
        fleet.runCommand("export", "ana/replaced-1", file.toString());
        fleet.runCommand("sql", "ben", "--", Files.readString(file));
      }
      default -> {
        fleet.runCommand("repair", "ana");
        fleet.syncDevices("ana");
        assertThat(replacedDirectory.resolve("unsent-edits")).doesNotExist();
      }
    }
    fleet.syncDevices("ben");
    assertThat(fleet.queryValue("ben", "SELECT state FROM job")).isEqualTo("done");
  }

  @Test
  void refusesToOverwriteAnotherFileWithAnExport() throws IOException {
    Path file = Files.writeString(root.resolve("notes.sql"), "SELECT 1");

    assertThat(fleet.tryCommand("export", "ana", file.toString()).standardError())
        .contains("exists");
    assertThat(file).hasContent("SELECT 1");
  }
}
