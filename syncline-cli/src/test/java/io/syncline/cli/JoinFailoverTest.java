package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class JoinFailoverTest {
  @Test
  void joinsAtSecondDepotWhileFirstHasOpenWriteTransaction(@TempDir Path root) throws IOException {
    try (TestFleet fleet = new TestFleet(root, "CREATE TABLE job(id TEXT PRIMARY KEY)");
        Database application =
            Database.open(root.resolve(HEADQUARTERS).resolve("data.db"), Clock.SYSTEM)) {
      application.execute("INSERT INTO job VALUES ('a')");
      fleet.addDepot("north");
      String credentials = fleet.enrollSite("ana", "device");
      application.executeScript("INSERT INTO job VALUES ('b'); BEGIN IMMEDIATE");

      fleet.runCommand("join", "ana", credentials);

      application.executeScript("ROLLBACK");
      assertThat(fleet.queryValue("ana", "SELECT min(id) FROM job")).isEqualTo("a");
    }
  }
}
