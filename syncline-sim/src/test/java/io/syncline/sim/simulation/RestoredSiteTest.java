package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Backup;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sites whose identity and sync position were copied with their files. */
class RestoredSiteTest extends SimulatedFleetTestBase {
  private SimulatedSite depot;
  private SimulatedSite laptop;

  @BeforeEach
  void addSites() {
    depot = fleet.createHeadquarters(JOB_SCHEMA);
    laptop = addDevice("laptop");
    insertJob(laptop, "a");
  }

  @Test
  void restoredDeviceAndItsCloneKeepEveryWrite() {
    Path image = directory.resolve("image");
    laptop.writeImage(image);
    insertJob(laptop, "b");
    syncDevice(laptop);

    fleet.stopSite(laptop);
    laptop.restoreImage(image);
    fleet.startSite(laptop);
    SimulatedSite clone = fleet.addClone("clone", image);
    fleet.startSite(clone);
    insertJob(laptop, "c");
    insertJob(clone, "d");
    settleFleet();

    assertThat(queryStrings(laptop, "SELECT id FROM job ORDER BY id"))
        .containsExactly("a", "b", "c", "d");
  }

  @Test
  void restoredSoleDepotGetsLostWritesBackFromTheDevices() {
    SimulatedSite otherLaptop = addDevice("other");
    syncDevice(laptop);
    Path backup = directory.resolve("backup");
    Backup.createBackup(depot.findSite().orElseThrow(), backup);
    insertJob(laptop, "b");
    syncDevice(laptop);

    fleet.stopSite(depot);
    Backup.restoreBackup(depot.getDirectory(), backup, depot.getHost());
    fleet.startSite(depot);
    insertJob(depot, "c");
    insertJob(otherLaptop, "d");
    settleFleet();

    assertThat(queryStrings(depot, "SELECT id FROM job ORDER BY id"))
        .containsExactly("a", "b", "c", "d");
  }

  @Test
  void restoredDepotShowsUnsentEditOnlyAfterItsDeletedPredecessor() {
    SimulatedSite north = fleet.addSite("north", Role.DEPOT);
    Path backup = directory.resolve("backup");
    Backup.createBackup(north.findSite().orElseThrow(), backup);
    insertJob(north, "payment");
    fleet.skipTime(Duration.ofDays(32));
    fleet.waitUntil(
        "north deletes its batch",
        () -> north.getReplica().getSealedBatches().listBatches(0, 1).isEmpty());
    fleet.stopSite(north);
    fleet.stopSite(depot);
    insertJob(north, "receipt");
    north.closeReplica();
    DatabaseFiles.deleteDatabase(north.getDirectory().resolve("log.db"));

    Backup.restoreBackup(north.getDirectory(), backup, north.getHost());
    fleet.startSite(north);
    syncDevice(laptop, north); // It confirms the clock, so that the depot seals its edits.
    fleet.getScheduler().runFor(120_000);

    assertThat(queryStrings(north, "SELECT id FROM job")).doesNotContain("receipt");
    fleet.startSite(depot);
    settleFleet();
    assertThat(queryStrings(depot, "SELECT id FROM job ORDER BY id"))
        .containsExactly("a", "payment", "receipt");
  }

  @Test
  void restoredDepotGetsItsOwnWritesBackFromItsPeer() {
    SimulatedSite secondDepot = fleet.addSite("north", Role.DEPOT);
    Path image = directory.resolve("image");
    secondDepot.writeImage(image);
    insertJob(secondDepot, "b");

    fleet.stopSite(secondDepot);
    secondDepot.restoreImage(image);
    insertJob(secondDepot, "c");
    fleet.startSite(secondDepot);
    settleFleet();

    assertThat(queryStrings(secondDepot, "SELECT id FROM job ORDER BY id"))
        .containsExactly("a", "b", "c");
  }

  private void insertJob(SimulatedSite site, String id) {
    commitSql(site, "INSERT INTO job VALUES ('" + id + "', 'new')");
  }
}
