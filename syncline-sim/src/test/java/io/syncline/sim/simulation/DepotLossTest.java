package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.site.SnapshotFile;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A laptop has the only copy of an edit, and is behind the retention of the restored depot. */
@Tag("full")
class DepotLossTest extends SimulatedFleetTestBase {
  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder().setRetentionMillis(60_000).build();
  }

  @Test
  void refusesARequiredSnapshotUntilTheDepotHasRecovered() {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite laptop = addDevice("laptop");
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'lost')");
    syncDevice(laptop);
    fleet.skipTime(Duration.ofDays(21));
    fleet.getScheduler().runFor(130_000);
    syncDevice(laptop);
    fleet.stopSite(laptop);
    DatabaseFiles.deleteDatabase(laptop.getDirectory().resolve("log.db"));
    fleet.startSite(laptop);
    fleet.stopSite(headquarters);
    headquarters.restoreImage(image);
    fleet.startSite(headquarters);
    commitSql(headquarters, "INSERT INTO job VALUES ('b', 'new')");
    syncDevice(addDevice("tablet"));
    fleet.getScheduler().runFor(600_000);

    assertThatThrownBy(() -> syncDevice(laptop)).hasMessageContaining("syncline recover");
    assertThat(readJobs(laptop)).containsExactly("a=lost");

    Path file = directory.resolve("laptop.snapshot");
    SnapshotFile.exportSnapshot(laptop.findSite().orElseThrow(), file);
    SnapshotFile.importSnapshot(headquarters.findSite().orElseThrow(), file);
    settleFleet();
    assertThat(readJobs(laptop)).containsExactly("a=lost", "b=new");
  }
}
