package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.depot.SiteStatus;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.ClockSkewException;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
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
                new Headquarters(environment, site).revokeDestroyedSite("depot")));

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
