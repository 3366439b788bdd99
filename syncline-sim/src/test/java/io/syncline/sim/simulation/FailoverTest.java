package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.depot.SiteStatus;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.wire.ClockSkewException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's round when depots are silent, lost, busy or cut off. */
class FailoverTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite depot;
  private SimulatedSite device;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder().setMaxDeviceCount(1).build();
  }

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    depot = fleet.addSite("depot", Role.DEPOT);
    device = addDevice("device");
    commitSql(device, "INSERT INTO job VALUES ('j1', 'new')");
  }

  @Test
  void passesOverASilentDepot() {
    depot.getHost().pause();

    SyncResult result = syncDevice(device, depot, headquarters);

    assertThat(result.depotName()).isEqualTo(headquarters.getName());
    assertThat(result.pushedEditCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120, 150, 180, 210})
  void finishesElsewhereWhenItsDepotLosesPower(int delayMillis) {
    CompletableFuture<SyncResult> round = device.sync(depot, headquarters);
    fleet.getScheduler().runFor(delayMillis);
    depot.crash(CrashKind.POWER_LOSS);

    assertThat(fleet.awaitResult(round).durationMillis()).as("virtual time").isLessThan(6_000);
    syncDevice(device, headquarters);
    fleet.waitUntil("the edit is applied", () -> !readJobs(headquarters).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 120, 180})
  void losesAtMostTwoSecondsToDepotThatGoesSilent(int delayMillis) {
    long usualMillis = syncDevice(device, depot, headquarters).durationMillis();
    commitSql(device, "INSERT INTO job VALUES ('j2', 'new')");
    CompletableFuture<SyncResult> round = device.sync(depot, headquarters);
    fleet.getScheduler().runFor(delayMillis);

    depot.getHost().pause();

    assertThat(fleet.awaitResult(round).durationMillis())
        .as("virtual time")
        .isLessThan(usualMillis + 2_000);
  }

  @Test
  @Tag("full")
  void reachesAHealthyDepotAfterTenSilentOnes() {
    List<SimulatedSite> depots = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      depots.add(fleet.addSite("silent" + index, Role.DEPOT));
    }
    fleet.getScheduler().runFor(10_000);
    depots.forEach(silent -> fleet.getNetwork().blockLink(silent.getName(), device.getName()));
    depots.add(headquarters);

    SyncResult result = syncDevice(device, depots.toArray(SimulatedSite[]::new));

    assertThat(result.pushedEditCount()).isOne();
    assertThat(result.durationMillis()).as("virtual time").isLessThan(2_500);
  }

  @Test
  void leavesASilentDepotWhileWatching() {
    watchDepots();
    fleet.getScheduler().runFor(10_000);
    depot.getHost().pause();
    device
        .getReplica()
        .getDatabase()
        .runInTransaction(
            () ->
                device.getReplica().getDatabase().execute("INSERT INTO job VALUES ('j2', 'new')"));

    fleet.getScheduler().runFor(3_500);

    assertThat(readJobs(headquarters)).contains("j2=new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void triesAnotherDepotIfItsOwnIsIsolated(boolean isWatching) {
    fleet.addSite("third", Role.DEPOT);
    List.of(headquarters.getName(), "third")
        .forEach(peer -> fleet.getNetwork().blockLink(peer, depot.getName()));
    fleet.getScheduler().runFor(30_000);

    if (isWatching) {
      watchDepots();
    } else {
      SyncResult result = syncDevice(device, depot, headquarters);
      assertThat(result.isIsolated()).isFalse();
      assertThat(result.pushedEditCount()).as("one edit to each depot").isEqualTo(2);
    }

    fleet.getScheduler().runFor(10_000);
    assertThat(readJobs(headquarters)).containsExactly("j1=new");
  }

  @Test
  void stopsDialingWhenItLearnsOfItsRevocation() {
    revokeSite("device");
    depot.getHost().pause();
    CompletableFuture<SyncResult> round = device.sync(headquarters, depot);

    fleet.getScheduler().runFor(1_000);

    assertThat(round).isDone();
    assertThatThrownBy(() -> fleet.awaitResult(round))
        .hasMessageContainingAll("has been revoked", "unsent edits", "syncline export");
  }

  @Test
  void leavesADepotThatWasRevokedWhileItRuns() {
    revokeSite("depot");

    assertThat(syncDevice(device, depot, headquarters).depotName())
        .isEqualTo(headquarters.getName());
    assertThat(readJobs(depot)).isEmpty();
  }

  @Test
  void publishesWhileTheFirstDepotsAreDown() {
    List<SimulatedSite> depots = new ArrayList<>(List.of(depot));
    for (int index = 1; index < 7; index++) {
      depots.add(fleet.addSite("depot" + index, Role.DEPOT));
    }
    fleet.getScheduler().runFor(30_000);
    depots.subList(0, 3).forEach(fleet::stopSite);

    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));

    assertThat(syncDevice(device, headquarters).schemaVersion()).isEqualTo(2);
  }

  private void watchDepots() {
    fleet.awaitResult(
        device.callDevice(
            node -> {
              node.watchDepots(List.of(depot.getAddress(), headquarters.getAddress()));
              return CompletableFuture.completedFuture(true);
            }));
  }

  private void revokeSite(String name) {
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> new Headquarters(environment, site).revokeSite(name)));
    fleet.getScheduler().runFor(5_000);
  }

  @Test
  void reportsAnIsolatedDepotAndStillExchangesEdits() {
    SimulatedSite other = addDevice("other");
    fleet.stopSite(headquarters);
    fleet.stopSite(depot);
    fleet.startSite(depot);

    assertThat(syncDevice(device, depot).isIsolated()).isTrue();
    assertThat(syncDevice(other, depot).pulledEditCount()).isEqualTo(1);

    fleet.startSite(headquarters);
    fleet.getScheduler().runFor(1_000);
    assertThat(syncDevice(device, depot).isIsolated()).isFalse();
    settleFleet();
  }

  @Test
  void relaysWhatADestroyedDepotHadNotPassedOn() {
    SimulatedSite reader = addDevice("reader");
    fleet.getNetwork().blockLink(depot.getName(), headquarters.getName());
    syncDevice(device, depot);
    syncDevice(reader, depot);
    depot.crash(CrashKind.POWER_LOSS);
    fleet.getScheduler().runFor(30_000);
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) ->
                new Headquarters(environment, site)
                    .revokeSite("depot", OptionalInt.empty(), true)));

    assertThat(syncDevice(reader, headquarters).pushedEditCount()).isZero();

    fleet.waitUntil("the edit is applied", () -> !readJobs(headquarters).isEmpty());
  }

  @Test
  void relaysRangesThatCameWithItsSnapshot() {
    fleet.stopSite(depot);
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    commitSql(headquarters, "INSERT INTO job VALUES ('j2', 'lost')");
    SimulatedSite joined = addDevice("joined");
    fleet.stopSite(headquarters);
    headquarters.restoreImage(image);
    fleet.startSite(headquarters);
    fleet.startSite(depot);

    settleFleet();

    assertThat(readJobs(depot)).isEqualTo(readJobs(joined)).contains("j2=lost");
  }

  @Test
  void servesEveryDeviceOfAnOverloadInTurn() {
    fleet.awaitResult(device.watch());
    List<SimulatedSite> devices =
        IntStream.range(0, 4).mapToObj(index -> addDevice("device" + index)).toList();

    devices.stream().map(site -> site.sync(headquarters)).toList().forEach(fleet::awaitResult);

    fleet.getScheduler().runFor(1_000);
    assertThat(headquarters.findDepot().orElseThrow().getStats().counters().overloadRefusalCount())
        .isPositive();
    assertThat(devices).allMatch(site -> readJobs(site).size() == 1);
  }

  @Test
  void showsEverySiteOnEveryDepot() {
    SimulatedSite fast = addDevice("fast");
    setClockOffset(fast, TWO_HOURS);
    device.getReplica().getSchema().setPin(1);
    syncDevice(device, depot);
    assertThatThrownBy(() -> syncDevice(fast, depot)).isInstanceOf(ClockSkewException.class);
    fleet.getScheduler().runFor(2_000);

    List<SiteStatus> sites = FleetStatus.readSites(headquarters.findSite().orElseThrow());

    assertThat(sites).hasSize(4);
    assertThat(sites.get(2).lastSync().pinnedVersion()).isEqualTo(1);
    assertThat(sites.get(2).lastSync().depotId()).isEqualTo(sites.get(1).siteId());
    assertThat(sites.get(3).lastRefusal().offsetMillis())
        .isBetween(TWO_HOURS.toMillis() - 1_000, TWO_HOURS.toMillis());
  }
}
