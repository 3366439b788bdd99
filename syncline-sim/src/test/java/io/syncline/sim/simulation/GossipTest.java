package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A fleet that is too large for a full mesh. */
@Tag("full")
class GossipTest extends SimulatedFleetTestBase {
  private static final int DEPOT_COUNT = 10;

  private List<SimulatedSite> depots;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder().setRingCount(2).build();
  }

  @BeforeEach
  void addDepots() {
    fleet.createHeadquarters(JOB_SCHEMA);
    IntStream.range(1, DEPOT_COUNT).forEach(index -> fleet.addSite("depot" + index, Role.DEPOT));
    depots = fleet.getDepots();
    fleet.getScheduler().runFor(5_000);
  }

  @Test
  void fetchesEachEntryOnceOverABoundedNumberOfLinks() {
    insertOnEachDepot(depots, "first");
    insertOnEachDepot(depots, "second");

    for (SimulatedSite depot : depots) {
      DepotStats stats = depot.findDepot().orElseThrow().getStats();
      assertThat(readJobs(depot)).hasSize(2 * DEPOT_COUNT);
      assertThat(stats.depotConnectionCount()).isBetween(1, 4);
      assertThat(stats.counters().duplicateEntryCount()).isZero();
    }
  }

  @Test
  void keepsEachSideOfAPartitionConnectedAndHeals() {
    List<SimulatedSite> region = depots.subList(7, DEPOT_COUNT);
    for (SimulatedSite inside : region) {
      for (SimulatedSite outside : depots.subList(0, 7)) {
        fleet.getNetwork().blockLink(inside.getName(), outside.getName());
        fleet.getNetwork().blockLink(outside.getName(), inside.getName());
      }
    }
    fleet.getScheduler().runFor(30_000);

    insertOnEachDepot(depots, "apart");
    assertThat(depots)
        .allMatch(depot -> readJobs(depot).size() == (region.contains(depot) ? 3 : 7));

    fleet.getNetwork().unblockAllLinks();
    settleFleet();
    assertThat(depots)
        .allMatch(depot -> depot.findDepot().orElseThrow().getStats().depotConnectionCount() <= 4);
  }

  @Test
  void costOfAnIdleRoundDoesNotGrowWithRestarts() {
    SimulatedSite device = addDevice("device");
    List<Long> sentByteCounts = new ArrayList<>();
    for (int restartIndex = 0; restartIndex < 16; restartIndex++) {
      fleet.stopSite(depots.get(1));
      fleet.startSite(depots.get(1));
      insertOnEachDepot(depots.subList(1, 2), "restart" + restartIndex);
      syncDevice(device);
      sentByteCounts.add(syncDevice(device).sentByteCount());
    }

    assertThat(sentByteCounts.get(15)).isLessThan(sentByteCounts.get(0) + 30);
  }

  private void insertOnEachDepot(List<SimulatedSite> writers, String state) {
    writers.forEach(
        depot ->
            depot
                .getReplica()
                .getDatabase()
                .execute("INSERT INTO job VALUES (?1 || ?2, ?2)", depot.getName(), state));
    fleet.getScheduler().runFor(3_000);
  }
}
