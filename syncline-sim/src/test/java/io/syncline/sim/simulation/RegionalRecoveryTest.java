package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.storage.conflict.CompletenessWatermark;
import io.syncline.sync.protocol.SyncSettings;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Retention and restores in a fleet whose depots hold only some partitions. */
@Tag("full")
class RegionalRecoveryTest extends RegionalFleetTestBase {
  private static final long RETENTION_MILLIS = 120_000;
  private static final String COUNTS_SQL =
      "SELECT (SELECT count(*) FROM marker) || '/' || (SELECT count(*) FROM shared_marker)";

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setRetentionMillis(RETENTION_MILLIS)
        .setStatusIntervalMillis(20_000)
        .setDeviceHistoryMillis(60_000)
        .build();
  }

  @Test
  void restoredHeadquartersRegainsRecentEditsFromTheLogs() {
    Path image = writeHeadquartersImage();
    commitMarkers(laptop, NORTH, 1);
    syncDevice(laptop, north);
    commitMarkers(south, SOUTH, 2);
    fleet.stopSite(laptop);

    restoreHeadquarters(image);

    fleet.waitUntil(
        "headquarters has both transactions",
        () -> queryStrings(headquarters, COUNTS_SQL).contains("2/2"));
  }

  @Test
  void headquartersRestoredFromBeforeRetentionShowsOnlyWholeTransactions() {
    Path image = writeHeadquartersImage();
    commitMarkers(north, NORTH, 1);
    commitMarkers(south, SOUTH, 2);
    publishMigration("ALTER TABLE job ADD c TEXT");
    passRetention();
    assertThat(getStats(north).logByteCount() + getStats(south).logByteCount()).isZero();
    Set<String> shownCounts = new HashSet<>();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            shownCounts.addAll(
                site.equals(headquarters) ? queryStrings(site, COUNTS_SQL) : List.of());
          }
        });
    fleet.stopSite(south);

    restoreHeadquarters(image);
    fleet.getScheduler().runFor(60_000);
    assertThat(getStats(headquarters).problem()).contains("start the unreachable depots");
    commitSql(headquarters, "UPDATE job SET a = 'edited' WHERE region = 'eastland'");
    fleet.startSite(south);

    settleFleet();
    assertThat(shownCounts).containsExactlyInAnyOrder("0/0", "2/2");
    assertThat(getStats(headquarters).problem()).isNull();
    assertThat(readRegions(headquarters))
        .containsExactly("eastland=edited", "northland=new", "southland=new");
  }

  @Test
  void depotBehindRetentionAwaitsASnapshotWithAllItsPartitions() {
    SimulatedSite both = addRegionalDepot("both", NORTH, SOUTH);
    fleet.stopSite(both);
    commitMarkers(headquarters, NORTH, 1);
    passRetention();
    fleet.stopSite(headquarters);

    fleet.startSite(both);
    assertThat(getStats(both).problem()).contains("not every partition of this depot");
    assertThat(readRegions(both)).hasSize(2);

    fleet.startSite(headquarters);
    settleFleet();
    assertThat(queryStrings(both, COUNTS_SQL)).containsExactly("1/1");
  }

  @Test
  void keepsARangeUntilEnoughHoldersOfItsPartitionHaveIt() {
    SimulatedSite standby = addRegionalDepot("standby", NORTH);
    passRetention();
    fleet.stopSite(north);
    fleet.stopSite(standby);
    commitSql(headquarters, "UPDATE job SET a = 'edited' WHERE region = 'northland'");

    passRetention();
    assertThat(getStats(headquarters).logByteCount()).isPositive();

    fleet.startSite(standby);
    passRetention();
    assertThat(getStats(headquarters).logByteCount()).isZero();
  }

  /**
   * From eight closed streams on, a site record has only their digest. The shared partition has all
   * depots as peers.
   */
  @Test
  void truncatesAndAdvancesCompletenessAfterManyRestarts() {
    IntStream.range(0, 9)
        .forEach(index -> addRegionalDepot("depot" + index, REGIONS.get(index % 3)));
    SimulatedSite both = addRegionalDepot("both", NORTH, SOUTH);
    for (int index = 0; index < 10; index++) {
      for (SimulatedSite depot : List.of(headquarters, both)) {
        fleet.stopSite(depot);
        fleet.startSite(depot);
        commitSql(depot, "UPDATE job SET a = '" + depot + index + "'");
      }
    }
    long endMillis = fleet.getScheduler().getEpochMillis();

    passRetention();
    passRetention();

    for (SimulatedSite depot : fleet.getDepots()) {
      assertThat(getStats(depot).logByteCount()).as(depot.getName()).isZero();
      assertThat(new CompletenessWatermark(depot.getDatabase()).getCompleteMillis())
          .as(depot.getName())
          .isGreaterThan(endMillis);
    }
  }

  private void commitMarkers(SimulatedSite site, String region, int id) {
    commitSql(
        site,
        Text.format(
            "INSERT INTO marker VALUES ('%s', %d); INSERT INTO shared_marker VALUES (%2$d)",
            region, id));
  }

  private Path writeHeadquartersImage() {
    Path image = directory.resolve("backup");
    headquarters.writeImage(image);
    return image;
  }

  private void restoreHeadquarters(Path image) {
    fleet.stopSite(headquarters);
    headquarters.restoreImage(image);
    fleet.startSite(headquarters);
  }

  private void passRetention() {
    fleet.getScheduler().runFor(2 * RETENTION_MILLIS);
  }
}
