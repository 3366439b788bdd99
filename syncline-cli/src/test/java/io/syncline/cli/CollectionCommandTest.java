package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.process.SynclineLauncher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Collection with real processes, on a laptop that keeps no history. */
@Tag("full")
class CollectionCommandTest {
  private static final String JOBS_SQL = "SELECT group_concat(id || state) FROM job";

  @TempDir Path root;

  @Test
  void syncCollectsTombstonesAndLateEditsReviveNoRow() throws IOException {
    try (TestFleet fleet =
        new TestFleet(root, "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)")) {
      fleet.addDevices("ana", "ben", "cara");
      fleet.runCommand(
          "sql", "ben", "INSERT INTO job VALUES (1, 'stale'), (2, 'stale'), (0, 'late')");
      fleet.runCommand(
          "sql",
          "cara",
          "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 1000) INSERT INTO job SELECT i, 'new' FROM n; DELETE FROM job WHERE id > 1");
      fleet.syncDevices("cara");

      SynclineLauncher.runCommand(
              List.of("-XX:TieredStopAtLevel=1", "-Dsyncline.history.deviceMillis=0"),
              List.of("sync", root.resolve("ana").toString()))
          .checkExitCode(0);

      assertThat(fleet.queryValue("ana", "SELECT count(*) FROM _syncline_clock_block"))
          .isEqualTo("0");
      assertThat(fleet.readReport("status", "ana").hasNonNull("collected_before_time")).isTrue();

      fleet.syncDevices("ben", "ana");

      assertThat(fleet.queryValue("ana", JOBS_SQL))
          .isEqualTo(fleet.queryValue("ben", JOBS_SQL))
          .isEqualTo("0late,1new");
      fleet.runCommand("compare", "ana");
      assertThat(fleet.queryValue("ana", "SELECT count(*) FROM syncline_differences"))
          .isEqualTo("0");
    }
  }
}
