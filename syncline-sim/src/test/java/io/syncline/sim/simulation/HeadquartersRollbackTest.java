package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.consensus.NoQuorumException;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Headquarters loses a migration that another site still has. */
@Tag("full")
class HeadquartersRollbackTest extends SimulatedFleetTestBase {
  private static final String LOST_SQL = "ALTER TABLE job ADD lost TEXT";
  private static final String NEXT_SQL = "ALTER TABLE job ADD next TEXT";

  private SimulatedSite headquarters;

  @BeforeEach
  void createHeadquarters() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
  }

  @Test
  void waitsForEveryDeviceWithoutDepots() {
    SimulatedSite stale = addDevice("stale");
    SimulatedSite informed = addDevice("informed");
    createBackup(headquarters);
    publishMigration(LOST_SQL);
    syncDevice(informed);
    fleet.awaitResult(informed.callDevice(DeviceNode::awaitComparison));
    restoreSites(List.of(headquarters));

    syncDevice(stale);
    addDevice("new");
    fleet.addSite("new-depot", Role.DEPOT);
    fleet.getScheduler().runFor(60_000);

    assertRefused("informed (1 in all)");
    syncDevice(informed, headquarters);
    assertPublishesVersion3();
  }

  @Test
  void stopsWaitingForARevokedDevice() {
    SimulatedSite device = addDevice("device");
    addDevice("lost");
    createBackup(headquarters);
    restoreSites(List.of(headquarters));
    syncDevice(device);

    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> new Headquarters(environment, site).revokeSite("lost")));

    publishMigration(NEXT_SQL);
    assertThat(syncDevice(device).schemaVersion()).isEqualTo(2);
  }

  @Test
  void takesNoConfirmationFromVotersThatAreRestoredToo() {
    addDepots(3);
    SimulatedSite informed = addDevice("informed");
    fleet.getDepots().forEach(this::createBackup);
    publishMigration(LOST_SQL);
    syncDevice(informed);

    restoreSites(fleet.getDepots());

    assertRefused("informed (1 in all)");
    syncDevice(informed, headquarters);
    assertPublishesVersion3();
  }

  @Test
  void appointsNoVoterWhileEveryDepotIsRestored() {
    SimulatedSite informed = addDevice("informed");
    List<SimulatedSite> depots =
        IntStream.range(0, 3)
            .mapToObj(index -> "depot" + index)
            .map(name -> fleet.addHost(name, fleet.awaitResult(fleet.enrollSite(name, Role.DEPOT))))
            .toList();
    for (SimulatedSite depot : depots) {
      depot.startWithoutServing();
      fleet.awaitResult(depot.getStartup());
    }
    fleet.getDepots().forEach(this::createBackup);
    publishMigration(LOST_SQL);
    syncDevice(informed, headquarters);

    restoreSites(fleet.getDepots());

    assertThat(listVoterIds()).isEmpty();
    assertRefused("informed (1 in all)");
    syncDevice(informed, headquarters);
    assertPublishesVersion3();
  }

  @Test
  void appointsVotersAfterAMoveBeforeTheDepotsJoined() {
    addDevice("absent");
    SimulatedSite depot =
        fleet.addHost("depot", fleet.awaitResult(fleet.enrollSite("depot", Role.DEPOT)));
    createBackup(headquarters);
    restoreSites(List.of(headquarters));

    fleet.startSite(depot);

    fleet.waitUntil("the depot is a voter", () -> !listVoterIds().isEmpty());
    restoreSites(List.of(headquarters));
    publishMigration(NEXT_SQL);
    assertThat(depot.findSite().orElseThrow().getControlStore().listMigrations(0)).hasSize(2);
  }

  @Test
  void needsAMajorityOfDepotsAfterADiskImageRollback() throws IOException {
    List<SimulatedSite> depots = addDepots(2);
    fleet.stopSite(depots.get(1));
    publishAndRollBackImage();
    fleet.stopSite(depots.get(0));
    fleet.startSite(headquarters);
    fleet.startSite(depots.get(1));

    assertThatThrownBy(() -> publishMigration(NEXT_SQL)).isInstanceOf(NoQuorumException.class);

    fleet.startSite(depots.get(0));
    assertPublishesVersion3();
  }

  @Test
  void waitsForEveryDeviceAfterADiskImageRollbackWithoutDepots() throws IOException {
    SimulatedSite informed = addDevice("informed");
    publishAndRollBackImage(informed);
    fleet.startSite(headquarters);

    assertRefused("informed (1 in all)");

    syncDevice(informed);
    assertPublishesVersion3();
  }

  @Test
  void exchangesNoEditsAcrossAFork() {
    SimulatedSite informed = addDevice("informed");
    createBackup(headquarters);
    publishMigration(LOST_SQL);
    syncDevice(informed);
    commitSql(informed, "INSERT INTO job VALUES ('j1', 'new', 'lost')");
    restoreSites(List.of(headquarters));
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> NEXT_SQL));
    commitSql(headquarters, "INSERT INTO job(id, state) VALUES ('j2', 'new')");

    for (String sql : List.of("ALTER TABLE job ADD third", "ALTER TABLE job ADD fourth")) {
      assertThatThrownBy(() -> syncDevice(informed)).hasMessageContaining("different publications");
      publishMigration(sql);
    }

    assertThat(readJobs(headquarters)).containsExactly("j2=new");
    assertThat(readJobs(informed)).containsExactly("j1=new");
    assertThat(informed.getReplica().getStatus().pendingEditCount()).isOne();
  }

  private List<SimulatedSite> addDepots(int count) {
    List<SimulatedSite> depots =
        IntStream.range(0, count)
            .mapToObj(index -> fleet.addSite("depot" + index, Role.DEPOT))
            .toList();
    fleet.waitUntil("every depot is a voter", () -> listVoterIds().size() == count);
    fleet.getScheduler().runFor(10_000);
    return depots;
  }

  private List<Integer> listVoterIds() {
    return headquarters.findSite().orElseThrow().getControlStore().getView().getVoterIds();
  }

  private void createBackup(SimulatedSite site) {
    try (Site opened = Site.open(site.getDirectory(), site.getHost())) {
      Backup.createBackup(opened, directory.resolve(site + ".backup"));
    }
  }

  private void restoreSites(List<SimulatedSite> sites) {
    for (SimulatedSite site : sites) {
      fleet.stopSite(site);
      DurableFiles.deleteRecursively(site.getDirectory());
      Backup.restoreBackup(
          site.getDirectory(), directory.resolve(site + ".backup"), site.getHost());
    }
    sites.forEach(SimulatedSite::start);
    sites.forEach(site -> fleet.awaitResult(site.getStartup()));
    fleet.getScheduler().runFor(60_000);
    assertThat(sites)
        .allMatch(site -> site.findDepot().orElseThrow().getStats().isReady(), "serves");
  }

  /**
   * Leaves headquarters stopped, with the files from before {@code LOST_SQL} and a marker that is
   * valid for them, as a block-level rollback does. The machine's monotonic clock starts anew.
   */
  private void publishAndRollBackImage(SimulatedSite... devices) throws IOException {
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    publishMigration(LOST_SQL);
    List.of(devices).forEach(this::syncDevice);
    fleet.getScheduler().runFor(10_000);
    fleet.stopSite(headquarters);
    Path controlFile = headquarters.getDirectory().resolve("control.db");
    String markerSql =
        "SELECT value, checksum FROM local_state WHERE name = 'incarnation_fingerprint'";
    try (Database later = Database.open(controlFile, headquarters.getHost());
        Database earlier = Database.open(image.resolve("control.db"), headquarters.getHost())) {
      earlier.execute(
          "UPDATE local_state SET value = ?, checksum = ? WHERE name = 'incarnation_fingerprint'",
          later.queryFirst(markerSql, row -> row.getBytes(0)).orElseThrow(),
          later.queryFirst(markerSql, row -> row.getLong(1)).orElseThrow());
    }
    for (String name : List.of("data.db", "log.db", "control.db")) {
      DatabaseFiles.deleteDatabase(headquarters.getDirectory().resolve(name));
      DatabaseFiles.moveDatabase(image.resolve(name), headquarters.getDirectory());
    }
    headquarters.getHost().pause();
    fleet.getScheduler().runFor(60_000);
    headquarters.getHost().resumeFromSuspend();
  }

  /** Publishes without {@code --assume-current}. */
  private void publishMigration(String sql) {
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> {
              Headquarters authority = new Headquarters(environment, site);
              return authority
                  .exchangeRecords()
                  .thenCompose(
                      depotCount ->
                          authority.publishMigration(
                              SimulatedFleet.planMigration(site, replica -> sql)));
            }));
  }

  private void assertRefused(String missingSites) {
    assertThatThrownBy(() -> publishMigration(NEXT_SQL))
        .hasMessageContainingAll("lost: " + missingSites, "--assume-current");
  }

  private void assertPublishesVersion3() {
    publishMigration(NEXT_SQL);
    settleFleet();
    assertThat(queryStrings(headquarters, "SELECT name FROM pragma_table_info('job')"))
        .containsExactly("id", "state", "lost", "next");
  }
}
