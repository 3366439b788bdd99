package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.partition.Subscription;
import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.connection.AuthorityOperations;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import io.syncline.sync.security.CertificateAuthority;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Devices and gossip in a fleet whose depots hold only some partitions. */
class RegionalDepotTest extends RegionalFleetTestBase {
  @Test
  void joinAtAForeignDepotLoadsTheSnapshotOfAHolder() {
    SimulatedSite van =
        fleet.addSubscribedSite("van", Role.DEVICE, Subscription.of(List.of(NORTH)));

    assertThat(van.getCredentials().depotAddresses()).first().isEqualTo(south.getAddress());
    assertThat(readRegions(van)).containsExactly("northland=new");
    assertThat(syncDevice(van).depotName()).isEqualTo("north");
  }

  @Test
  void foreignDepotRefusesEveryRequestAndStoresNothing() {
    commitSql(laptop, "UPDATE job SET a = 'northland edit'");

    assertThatThrownBy(() -> syncDevice(laptop, south))
        .hasMessageContaining("south does not hold every partition of laptop");
    assertThatThrownBy(
            () ->
                fleet.awaitResult(
                    laptop.callDevice(device -> device.compareDigest(List.of(south.getAddress())))))
        .hasMessageContaining("does not hold");
    assertThatThrownBy(
            () -> fleet.awaitResult(headquarters.compareContents(Resolution.KEEP_DEPOT, south)))
        .hasMessageContaining("does not hold");

    assertThat(laptop.getReplica().getStatus().pendingEditCount()).isEqualTo(1);
    assertThat(readRegions(headquarters)).hasSize(3);
    settleFleet();
  }

  @Test
  void laptopFailsOverToAnotherHolderAndThenToHeadquarters() {
    SimulatedSite standby = addRegionalDepot("standby", NORTH, SOUTH);
    SimulatedSite van =
        fleet.addSubscribedSite("van", Role.DEVICE, Subscription.of(List.of(NORTH)));
    assertThat(syncDevice(van).depotName()).isEqualTo("standby");

    fleet.stopSite(standby);
    assertThat(syncDevice(van).depotName()).isEqualTo("north");
    fleet.stopSite(north);
    assertThat(syncDevice(van).depotName()).isEqualTo("headquarters");
  }

  @Test
  void isolationIsJudgedAmongTheHoldersOfTheLaptopsPartitions() {
    SimulatedSite both = addRegionalDepot("both", SOUTH, EAST);
    SimulatedSite southVan = addSubscribedDevice("south-van", SOUTH);
    SimulatedSite eastVan = addSubscribedDevice("east-van", EAST);
    fleet.stopSite(headquarters);
    fleet.getScheduler().runFor(20_000);

    assertThat(syncDevice(southVan, both).isIsolated()).isFalse();
    assertThat(syncDevice(eastVan, both).isIsolated()).isTrue();
    assertThat(getStats(north).isIsolated()).isTrue();
    assertThat(getStats(north).depotConnectionCount()).isEqualTo(2);
    assertThat(getStats(south).isIsolated()).isFalse();
  }

  @Test
  void unsentEditsOfAFormerRegionAwaitHeadquarters() {
    commitSql(laptop, "UPDATE job SET a = 'northland edit'");
    subscribeDevice(laptop, SOUTH);
    fleet.stopSite(headquarters);

    assertThatThrownBy(() -> syncDevice(laptop))
        .hasMessageContainingAll(
            "stay saved", "a partition that south does not hold", "need headquarters");
    assertThat(readRegions(laptop)).containsExactly("southland=new");

    fleet.startSite(headquarters);
    settleFleet();
    assertThat(readRegions(north)).containsExactly("northland=northland edit");
    SyncResult result = syncDevice(laptop, south);
    assertThat(result.pushedEditCount()).isZero();
    assertThat(result.pullProblem()).isNull();
  }

  @Test
  @Tag("full")
  void watchingLaptopRepeatsTheEditsThatItsFormerDepotHasLost() {
    SimulatedSite van =
        fleet.addSubscribedSite("van", Role.DEVICE, Subscription.of(List.of(NORTH)));
    blockLinks(north, headquarters);
    commitSql(van, "UPDATE job SET a = 'northland edit'");
    syncDevice(van, north);
    fleet.stopSite(north);
    fleet.awaitResult(fleet.subscribeDevice("van", Subscription.of(List.of(SOUTH))));
    fleet.stopSite(headquarters);
    fleet.awaitResult(van.watch());
    fleet.waitUntil(
        "the van has changed its region", () -> readRegions(van).equals(List.of("southland=new")));
    fleet.getScheduler().runFor(10_000);

    fleet.startSite(headquarters);

    fleet.waitUntil(
        "headquarters has the edit",
        () -> readRegions(headquarters).contains("northland=northland edit"));
  }

  @Test
  void replacesTheOnlyDepotOfARegion() {
    blockLinks(north, headquarters);
    commitSql(laptop, "UPDATE job SET a = 'northland edit'; INSERT INTO part(id) VALUES (1)");
    syncDevice(laptop, north);
    destroyDepot(north);

    SimulatedSite replacement = addRegionalDepot("north-2", NORTH);
    syncDevice(laptop, replacement);

    settleFleet();
    assertThat(readRegions(replacement)).containsExactly("northland=northland edit");
  }

  /** The confirmation travels in the shared stream, which reaches the north through the south. */
  @Test
  void confirmationThatOvertakesItsCorrectionShowsNoUncorrectedRow() {
    SimulatedSite southVan = addSubscribedDevice("south-van", SOUTH);
    publishMigration("UPDATE job SET b = a || (SELECT count(*) FROM job)");
    fleet.getScheduler().runFor(10_000);
    commitSql(laptop, "UPDATE job SET a = 'late'");
    blockLinks(north, headquarters);

    syncDevice(laptop, headquarters);
    fleet.waitUntil(
        "headquarters has corrected the edit",
        () -> queryStrings(headquarters, "SELECT b FROM job").contains("late3"));
    fleet.getScheduler().runFor(30_000);
    syncDevice(southVan, south);
    assertThat(queryStrings(north, "SELECT a || ',' || b FROM job")).containsExactly("new,new3");

    fleet.getNetwork().unblockAllLinks();
    settleFleet();
    assertThat(queryStrings(north, "SELECT a || ',' || b FROM job")).containsExactly("late,late3");
  }

  @Test
  @Tag("full")
  void lateEditTakesRowClocksOnlyFromAHolder() {
    SimulatedSite absent = addSubscribedDevice("absent", NORTH);
    commitSql(absent, "UPDATE job SET a = 'northland old'");
    commitSql(laptop, "UPDATE job SET a = 'northland new'");
    for (int week = 0; week < 3; week++) {
      syncDevice(laptop, north);
      fleet.awaitResult(laptop.callDevice(DeviceNode::awaitComparison));
      fleet.skipTime(Duration.ofDays(7));
      fleet.getScheduler().runFor(130_000);
    }
    syncDevice(laptop, north);
    assertThat(queryStrings(laptop, "SELECT collected_before_time NOT NULL FROM syncline_status"))
        .containsExactly("1");
    fleet.stopSite(headquarters);

    syncDevice(absent, north);
    assertThat(syncDevice(laptop, north).quarantinedEditCount()).isZero();

    assertThat(readRegions(laptop)).containsExactly("northland=northland new");
  }

  @Test
  void renewedCertificateKeepsThePartitions() {
    fleet.skipTime(Duration.ofMillis(CertificateAuthority.LIFETIME_MILLIS * 3 / 4));
    callAuthority(AuthorityOperations::exchangeRecords);
    fleet.getScheduler().runFor(10_000);

    SimulatedSite van = addSubscribedDevice("van", SOUTH);

    assertThat(north.findSite().orElseThrow().getCredentials().certificate())
        .isNotEqualTo(north.getCredentials().credentials().certificate());
    assertThat(
            van.findSite()
                .orElseThrow()
                .getControlStore()
                .getView()
                .getDepotPartitions(north.getCredentials().getIdentity().siteId()))
        .isEqualTo(PartitionIdSet.of(Subscription.of(List.of(NORTH))));
  }

  @Test
  @Tag("full")
  void trafficOfADepotDoesNotFollowTheEditsOfOtherRegions() {
    long fewEditsByteCount = measureNorthTraffic(10);
    long manyEditsByteCount = measureNorthTraffic(100);

    assertThat(manyEditsByteCount).isLessThanOrEqualTo(fewEditsByteCount * 11 / 10);
  }

  /**
   * Returns the bytes that the north receives in the ten minutes that contain {@code editCount}
   * edits of the south.
   */
  private long measureNorthTraffic(int editCount) {
    AtomicLong byteCount = new AtomicLong();
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                byteCount.addAndGet(destination.equals("north") ? frame.length : 0));
    for (int index = 0; index < editCount; index++) {
      south.getDatabase().execute("UPDATE job SET a = hex(randomblob(500))");
      fleet.getScheduler().runFor(600_000 / editCount);
    }
    return byteCount.get();
  }

  @Test
  @Tag("full")
  void headquartersExchangesSiteRecordsOnlyOnItsRings() {
    IntStream.range(0, 22)
        .forEach(index -> addRegionalDepot("depot" + index, REGIONS.get(index % 3)));
    // Each new depot has displaced a neighbor on the rings, and only a new link drops the exchange.
    fleet.stopSite(headquarters);
    fleet.startSite(headquarters);
    fleet.getScheduler().runFor(30_000);
    Set<String> receiverNames = new HashSet<>();
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) -> {
              if (source.equals("headquarters") && Frames.getKind(frame) == BodyCase.SITE_RECORDS) {
                receiverNames.add(destination);
              }
            });

    syncDevice(laptop, headquarters);
    fleet.getScheduler().runFor(10_000);

    assertThat(getStats(headquarters).depotConnectionCount()).isEqualTo(24);
    assertThat(receiverNames).hasSizeBetween(1, 6);
  }
}
