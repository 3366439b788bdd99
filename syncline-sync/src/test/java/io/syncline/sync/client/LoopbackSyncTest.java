package io.syncline.sync.client;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.depot.FleetStatus;
import io.syncline.sync.depot.SiteStatus;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rounds over real sockets, threads and files. */
class LoopbackSyncTest {
  private static final String COUNT_JOBS = "SELECT count(*) FROM job";

  @TempDir Path directory;
  private LoopbackFleet fleet;

  @BeforeEach
  void startFleet() {
    fleet = new LoopbackFleet(directory, SyncSettings.DEFAULT);
  }

  @AfterEach
  void stopFleet() throws Exception {
    fleet.close();
  }

  @Test
  void carriesEditsBetweenDevices() {
    Site first = fleet.joinSite("first", Role.DEVICE);
    Site second = fleet.joinSite("second", Role.DEVICE);
    insertJobs(fleet.openDatabase(first), 30_000);

    SyncResult push = Futures.awaitResult(fleet.createDevice(first).syncOnce());
    SyncResult pull = Futures.awaitResult(fleet.createDevice(second).syncOnce());

    assertThat(push.pushedEditCount()).isEqualTo(30_000);
    assertThat(pull.pulledEditCount()).isEqualTo(30_000);
    assertThat(pull.isIsolated()).isFalse();
    assertThat(fleet.openDatabase(second).queryLong(COUNT_JOBS)).isEqualTo(30_000);
    assertThat(FleetStatus.readSites(fleet.getHeadquarters()))
        .extracting(SiteStatus::siteId)
        .contains(first.getIdentity().siteId(), second.getIdentity().siteId());
  }

  @Test
  void recordsOnlyACompleteRoundAsTheLastSync() {
    Site site = fleet.joinSite("laptop", Role.DEVICE);
    DeviceNode device = fleet.createDevice(site);
    Database database = fleet.openDatabase(site);
    try (Replica replica = site.openReplica()) {
      database.executeScript("ALTER TABLE job ADD COLUMN extra");
      assertThat(Futures.awaitResult(device.syncOnce()).pullProblem()).isNotNull();
      assertThat(LastSync.findLastSync(replica)).isEmpty();

      database.executeScript("ALTER TABLE job DROP COLUMN extra");
      assertThat(Futures.awaitResult(device.syncOnce()).pullProblem()).isNull();
      assertThat(LastSync.findLastSync(replica)).isPresent();
    }
  }

  @Test
  void carriesLiveEditsThroughTwoDepots() {
    DepotNode depot = fleet.startDepot(fleet.joinSite("depot", Role.DEPOT));
    Site first = fleet.joinSite("first", Role.DEVICE);
    Site second = fleet.joinSite("second", Role.DEVICE);
    fleet.createDevice(first).watchDepots(List.of(fleet.getHeadquartersNode().getAddress()));
    fleet.createDevice(second).watchDepots(List.of(depot.getAddress()));
    Database writer = fleet.openDatabase(first);
    Database reader = fleet.openDatabase(second);

    for (int jobCount = 1; jobCount <= 20; jobCount++) {
      insertJobs(writer, 1);
      int expectedCount = jobCount;
      waitUntil("the edit arrives", () -> reader.queryLong(COUNT_JOBS) == expectedCount);
    }

    assertThat(reader.queryLong(COUNT_JOBS)).isEqualTo(20);
  }

  @Test
  void keepsCommitOrderAroundABatchThatExceedsThePushWindow() {
    Site first = fleet.joinSite("first", Role.DEVICE);
    Site second = fleet.joinSite("second", Role.DEVICE);
    try (Replica replica = first.openReplica()) {
      replica.getDatabase().execute("INSERT INTO job VALUES ('large', randomblob(20000000))");
      replica.sealEdits();
      insertJobs(replica.getDatabase(), 1);
    }

    assertThat(Futures.awaitResult(fleet.createDevice(first).syncOnce()).pushedEditCount())
        .isEqualTo(2);
    Futures.awaitResult(fleet.createDevice(second).syncOnce());

    assertThat(fleet.openDatabase(second).queryLong("SELECT max(length(state)) FROM job"))
        .isEqualTo(20_000_000);
    assertThat(fleet.openDatabase(second).queryLong(COUNT_JOBS)).isEqualTo(2);
  }

  @Test
  void includesTheDepotsOwnEditsInARound() {
    Site device = fleet.joinSite("device", Role.DEVICE);
    insertJobs(fleet.openDatabase(fleet.getHeadquarters()), 5_000);

    Futures.awaitResult(fleet.createDevice(device).syncOnce());

    assertThat(fleet.openDatabase(device).queryLong(COUNT_JOBS)).isEqualTo(5_000);
  }

  @Test
  @Tag("full")
  void runsRoundsWhileAnotherNodeWatchesOrServesTheSameSite() {
    Site device = fleet.joinSite("device", Role.DEVICE);
    Database deviceDatabase = fleet.openDatabase(device);
    Database depotDatabase = fleet.openDatabase(fleet.getHeadquarters());
    DeviceNode watcher = fleet.createDevice(device);
    watcher.watchDepots(List.of());
    List<DeviceNode> nodes =
        List.of(
            watcher,
            fleet.createDevice(device),
            fleet.createDevice(device),
            fleet.createDevice(fleet.getHeadquarters()));
    List<Address> depots = List.of(fleet.getHeadquartersNode().getAddress());

    for (int roundIndex = 0; roundIndex < 5; roundIndex++) {
      insertJobs(deviceDatabase, 1_000);
      insertJobs(depotDatabase, 1_000);
      nodes.stream().map(node -> node.syncOnce(depots)).toList().forEach(Futures::awaitResult);
    }

    assertThat(deviceDatabase.queryLong(COUNT_JOBS)).isEqualTo(10_000);
    waitUntil(
        "the digests are equal",
        () ->
            Futures.awaitResult(watcher.compareDigest(depots)).verdict()
                == DigestComparison.Verdict.EQUAL);
  }

  @Test
  void failsWhenNoDepotListens() {
    DeviceNode device = fleet.createDevice(fleet.joinSite("device", Role.DEVICE));
    fleet.getHeadquartersNode().close();

    assertThatThrownBy(() -> Futures.awaitResult(device.syncOnce()))
        .isInstanceOf(DepotUnreachableException.class)
        .hasMessageContaining("local edits are saved");
  }

  private static void insertJobs(Database database, int count) {
    database.execute(
        """
        WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < ?)
        INSERT INTO job SELECT hex(randomblob(16)), n FROM counter""",
        count);
  }
}
