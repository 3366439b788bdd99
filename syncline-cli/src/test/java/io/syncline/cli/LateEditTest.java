package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.command.InProcessCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Migrations from the command line while a laptop edits offline. */
class LateEditTest {
  private static final String SCHEMA =
      "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, euros REAL);"
          + "INSERT INTO job VALUES (1, 'new', 10.5), (2, 'new', 20)";

  @TempDir Path root;

  @Test
  @Tag("full")
  void carriesOfflineEditsThroughRecodingBackfillAndRebuild() throws IOException {
    try (TestFleet fleet = new TestFleet(root, SCHEMA)) {
      fleet.addDevices("ana");
      fleet.executeDirectly(
          "ana",
          "UPDATE job SET state = 'done', euros = 99.99 WHERE id = 1; INSERT INTO job VALUES (3, 'new', 5.25)");

      fleet.publishMigration("UPDATE job SET state = 'open' WHERE state = 'new'");
      fleet.publishMigration(
          "ALTER TABLE job ADD cents INTEGER NOT NULL DEFAULT 0; UPDATE job SET cents = round(euros * 100)");
      fleet.publishMigration("ALTER TABLE job DROP euros");
      fleet.publishMigration(
          """
          ALTER TABLE job RENAME TO job_backup;
          CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT NOT NULL, cents INTEGER);
          INSERT INTO job SELECT * FROM job_backup;
          CREATE VIRTUAL TABLE local_search USING fts5(state);
          CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN INSERT INTO local_search(rowid, state) VALUES (new.id, new.state); END;
          CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN UPDATE local_search SET state = new.state WHERE rowid = new.id; END;
          INSERT INTO local_search(rowid, state) SELECT id, state FROM job;
          PRAGMA user_version = 8;
          """);
      fleet.syncDevices("ana");
      TestFleet.waitUntil(
          "headquarters merges the late edits",
          () -> fleet.queryValue(HEADQUARTERS, "SELECT count(*) FROM job").equals("3"));
      fleet.addDevices("ben");

      for (String site : List.of(HEADQUARTERS, "ana", "ben")) {
        assertThat(
                fleet.queryValue(
                    site, "SELECT group_concat(state || ' ' || cents ORDER BY id) FROM job"))
            .as(site)
            .isEqualTo("done 9999,open 2000,open 525");
        assertThat(fleet.queryValue(site, "SELECT group_concat(rowid) FROM local_search('open')"))
            .as(site)
            .isEqualTo("2,3");
        assertThat(fleet.queryValue(site, "PRAGMA user_version")).as(site).isEqualTo("8");
      }
      TestFleet.waitUntil(
          "headquarters corrects the second copy",
          () ->
              fleet
                  .queryValue(
                      HEADQUARTERS, "SELECT group_concat(cents ORDER BY id) FROM job_backup")
                  .equals("9999,2000,525"));
    }
  }

  @Test
  void publishesNoFileIfOneFailsOnTheRows() throws IOException {
    String site = root.resolve(HEADQUARTERS).toString();
    Path files = Files.createDirectory(root.resolve("migrations"));
    InProcessCommand.runCommand("init", site).checkExitCode(0);
    Files.writeString(files.resolve("V1__job.sql"), SCHEMA);
    InProcessCommand.runCommand("migrate", site, files.toString(), "--yes").checkExitCode(0);
    Files.writeString(files.resolve("V2__drop.sql"), "ALTER TABLE job DROP euros");
    Files.writeString(files.resolve("V3__duplicate.sql"), "INSERT INTO job(id) VALUES (1)");

    assertThat(
            InProcessCommand.runCommand("migrate", site, files.toString(), "--yes")
                .checkExitCode(1)
                .standardError())
        .contains("V3__duplicate", "UNIQUE constraint failed");
    assertThat(
            InProcessCommand.runCommand("status", site, "--json")
                .parseJson()
                .required("schema_version")
                .asInt())
        .isOne();
    assertThat(Path.of(site, "archive")).isEmptyDirectory();
  }
}
