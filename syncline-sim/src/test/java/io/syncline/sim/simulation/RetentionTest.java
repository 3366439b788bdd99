package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Truncation of the logs, and the sites that fall behind it. */
class RetentionTest extends SimulatedFleetTestBase {
  private static final long RETENTION_MILLIS = 60_000;

  private SimulatedSite headquarters;
  private SimulatedSite depot;
  private SimulatedSite device;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setRetentionMillis(RETENTION_MILLIS)
        .setOwnBatchRetentionMillis(RETENTION_MILLIS)
        .setMinSnapshotBacklogBytes(100_000)
        .build();
  }

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    depot = fleet.addSite("depot", Role.DEPOT);
    device = addDevice("device");
  }

  @Test
  void keepsAndReportsARangeUntilHeadquartersHoldsIt() {
    fleet.stopSite(headquarters);
    commitSql(depot, "INSERT INTO job VALUES ('j1', 'new')");
    fleet.skipTime(Duration.ofDays(2));
    passRetention();
    assertThat(countLogBytes(depot)).isPositive();
    assertThat(depot.findDepot().orElseThrow().getStats().problem())
        .contains("outgrown its retention");

    fleet.startSite(headquarters);
    passRetention();

    assertThat(countLogBytes(headquarters)).isZero();
    assertThat(countLogBytes(depot)).isZero();
    assertThat(depot.findDepot().orElseThrow().getStats().problem()).isNull();
  }

  /** Each absent depot leaves with an edit that no other site has. */
  @ParameterizedTest
  @CsvSource({"2, 1, true", "3, 2, false"})
  void truncatesBesideAbsentDepotsAndLosesNoEdit(
      int depotCount, int absentCount, boolean hasEnoughCopies) {
    IntStream.range(2, depotCount).forEach(index -> fleet.addSite("depot" + index, Role.DEPOT));
    List<SimulatedSite> presentDepots = new ArrayList<>(fleet.getDepots());
    Random random = new Random(depotCount * 8L + absentCount);
    for (int index = 0; index < absentCount; index++) {
      SimulatedSite absent = presentDepots.remove(1 + random.nextInt(presentDepots.size() - 1));
      presentDepots.forEach(peer -> fleet.getNetwork().blockLink(absent.getName(), peer.getName()));
      commitSql(absent, "INSERT INTO job VALUES ('" + absent + "', 'single copy')");
      fleet.stopSite(absent);
    }
    presentDepots.forEach(
        site -> commitSql(site, "INSERT INTO job VALUES ('" + site + "', 'new')"));
    passRetention();

    assertThat(presentDepots).allMatch(site -> (countLogBytes(site) == 0) == hasEnoughCopies);

    fleet.getNetwork().unblockAllLinks();
    fleet.getDepots().stream().filter(SimulatedSite::isDown).forEach(fleet::startSite);
    settleFleet();

    assertThat(readJobs(device)).hasSize(depotCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 1, true", "4, 1, true", "4, 2, false", "5, 2, true", "5, 3, false", "8, 5, true"})
  @Tag("full")
  void truncatesBesideAbsentDepotsInOtherFleets(
      int depotCount, int absentCount, boolean hasEnoughCopies) {
    truncatesBesideAbsentDepotsAndLosesNoEdit(depotCount, absentCount, hasEnoughCopies);
  }

  @Test
  void deviceBehindRetentionLoadsASnapshotAndKeepsItsEdits() {
    commitSql(device, "INSERT INTO job VALUES ('j2', 'unsent')");
    commitSql(headquarters, "INSERT INTO job VALUES ('j1', 'new')");
    passRetention();

    assertThat(syncDevice(device).isSnapshotLoaded()).isTrue();

    assertThat(readJobs(device)).containsExactly("j1=new", "j2=unsent");
    settleFleet();
  }

  @Test
  void pinnedDeviceBehindRetentionPushesAndSaysWhyItCannotPull() {
    device.getReplica().getSchema().setPin(1);
    commitSql(device, "INSERT INTO job VALUES ('j2', 'unsent')");
    commitSql(headquarters, "INSERT INTO job VALUES ('j1', 'new')");
    fleet.awaitResult(
        fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note TEXT"));
    passRetention();

    SyncResult result = syncDevice(device);

    assertThat(result.pushedEditCount()).isEqualTo(1);
    assertThat(result.pullProblem()).contains("retention", "schema version 2", "pin");
    assertThat(
            queryStrings(device, "SELECT is_pin_holding_data || sync_problem FROM syncline_status"))
        .containsExactly("1" + result.pullProblem());
    device.getReplica().getSchema().clearPin();
    settleFleet();
  }

  @Test
  void depotRestoredFromBeforeRetentionLoadsASnapshot() {
    Path image = directory.resolve("image");
    depot.writeImage(image);
    commitSql(headquarters, "INSERT INTO job VALUES ('j1', 'new')");
    passRetention();
    fleet.stopSite(depot);
    depot.restoreImage(image);

    depot.start();
    fleet.waitUntil("the depot listens", () -> depot.findDepot().isPresent());

    assertThat(syncDevice(device, depot).isIsolated()).isFalse();
    assertThat(readJobs(device)).containsExactly("j1=new");
  }

  @Test
  void choosesASnapshotWhenTheLogIsMuchLargerThanTheDatabase() {
    commitSql(headquarters, "INSERT INTO job VALUES ('j1', 'new')");
    assertThat(syncDevice(device).isSnapshotLoaded()).isFalse();
    for (int index = 0; index < 8; index++) {
      commitSql(headquarters, "UPDATE job SET state = hex(randomblob(50000))");
    }

    assertThat(syncDevice(device).isSnapshotLoaded()).isTrue();

    assertThat(readJobs(device)).isEqualTo(readJobs(headquarters));
  }

  @Test
  void deviceDeletesItsOwnBatchesOnlyOnceEnoughDepotsHoldThem() {
    fleet.stopSite(depot);
    commitSql(device, "INSERT INTO job VALUES ('j1', 'new')");
    syncDevice(device);
    passRetention();
    syncDevice(device);
    assertThat(queryStrings(device, "SELECT sequence FROM _syncline_sealed")).hasSize(1);

    fleet.startSite(depot);
    settleFleet();

    assertThat(queryStrings(device, "SELECT sequence FROM _syncline_sealed")).isEmpty();
  }

  private void passRetention() {
    fleet.getScheduler().runFor(2 * RETENTION_MILLIS);
  }

  private static long countLogBytes(SimulatedSite site) {
    return site.findDepot().orElseThrow().getStats().logByteCount();
  }
}
