package io.syncline.cli.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class WritebackTest {
  /** Another process deletes the WAL when it closes, unless this one still holds its lock. */
  @Test
  @DisabledOnOs(value = OS.WINDOWS, disabledReason = "closing a file releases only POSIX locks")
  void keepsTheLocksOfOpenConnections(@TempDir Path site) {
    runCommand("init", site);
    Path file = site.resolve("data.db");
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      try (Writeback writeback = Writeback.start(file)) {
        database.executeScript("PRAGMA wal_autocheckpoint = 0");
        database.executeScript("CREATE TABLE local_large AS SELECT zeroblob(40000000) AS content");
        writeback.switchToDatabase();
        database.checkpointWal();
      }
      System.gc();

      runCommand("status", site);

      assertThat(database.getWalFile()).exists();
      assertThat(database.queryLong("SELECT length(content) FROM local_large"))
          .isEqualTo(40_000_000);
    }
  }

  private static void runCommand(String command, Path site) {
    SynclineLauncher.runCommand(
            SynclineLauncher.SHORT_RUN_OPTIONS, List.of(command, site.toString()))
        .checkExitCode(0);
  }
}
