package io.syncline.sim.simulation.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulatedDiskTest {
  @TempDir Path directory;

  @Test
  void powerLossKeepsFsyncedCommitsAndAnyPrefixOfTheOthers() throws IOException {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 40; seed++) {
      outcomes.add(crashAfterCommits(seed, true));
    }

    assertThat(outcomes).containsExactly("1,2", "1,2,3", "1,2,3,4");
  }

  @Test
  void killKeepsEveryCommit() throws IOException {
    assertThat(crashAfterCommits(0, false)).isEqualTo("1,2,3,4");
  }

  /** Commits four rows, of which only the second is fsynced, and returns those that survive. */
  private String crashAfterCommits(int seed, boolean losesUnsyncedWrites) throws IOException {
    Path siteDirectory = Files.createDirectory(directory.resolve("site" + seed));
    Path file = siteDirectory.resolve("data.db");
    SimulatedDisk disk = new SimulatedDisk(siteDirectory, new SplittableRandom(seed));
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      database.executeScript("CREATE TABLE item(id)");
      for (int id : List.of(1, 2, 3, 4)) {
        database.execute("INSERT INTO item VALUES (?)", id);
        disk.recordCommit(file, id == 2);
      }
      disk.writeImage(directory.resolve("image"), losesUnsyncedWrites);
    }
    disk.recoverFromImage(directory.resolve("image"));
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      return String.join(",", database.queryList("SELECT id FROM item", row -> row.getString(0)));
    }
  }
}
