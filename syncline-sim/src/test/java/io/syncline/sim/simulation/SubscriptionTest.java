package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.partition.Subscription;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.client.DigestComparison;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Subscribed devices in the situations that {@link GeneratedPartitionTest} does not generate. */
final class SubscriptionTest extends PartitionedFleetTestBase {
  private static final String ROWS_SQL =
      "INSERT INTO job VALUES ('northland', 1, 'n', ''), ('southland', 1, 's', ''), ('eastland', 1, 'e', '');";
  private static final String BACKFILL_SQL =
      "INSERT INTO note SELECT id, region, a, region FROM job;";

  @Test
  void leavesRegionWhoseMigrationRowsItCannotGet() {
    SimulatedSite headquarters = createHeadquarters(ROWS_SQL);
    SimulatedSite laptop = addSubscribedDevice("laptop", SOUTH);
    commitSql(laptop, "UPDATE job SET a = 'unsent'");
    subscribeDevice(laptop, NORTH);
    publishMigration(
        BACKFILL_SQL
            + "CREATE TABLE invoice(region TEXT NOT NULL PRIMARY KEY); INSERT INTO invoice SELECT region FROM job;");

    assertThat(syncDevice(laptop))
        .returns(null, SyncResult::pullProblem)
        .returns(1L, SyncResult::pushedEditCount);

    assertThat(queryStrings(laptop, "SELECT b FROM note")).containsExactly(NORTH);
    settleFleet();
    assertThat(queryStrings(headquarters, "SELECT a FROM note WHERE region = 'southland'"))
        .containsExactly("unsent");
  }

  @Test
  void leavesRegionWhilePinnedAndGainsNone() {
    SimulatedSite headquarters = createHeadquarters(ROWS_SQL);
    SimulatedSite laptop = addSubscribedDevice("laptop", NORTH, SOUTH);
    laptop.getReplica().getSchema().setPin(1);
    publishMigration("ALTER TABLE job ADD COLUMN c TEXT;");
    subscribeDevice(laptop, NORTH, EAST);
    commitSql(headquarters, "UPDATE job SET a = 'new' WHERE region = 'northland'");
    commitSql(headquarters, "UPDATE job SET a = 'withheld' WHERE region = 'southland'");

    assertThat(syncDevice(laptop).pullProblem()).contains("cannot gain partitions");
    assertThat(readValues(laptop)).containsExactly("new");
    laptop.getReplica().getSchema().clearPin();
    settleFleet();
  }

  @Test
  void changesSubscriptionOfAWatchingDeviceWithALargeReplica() {
    SimulatedSite headquarters =
        createHeadquarters(ROWS_SQL + "UPDATE job SET b = hex(zeroblob(1500000));");
    SimulatedSite laptop = addSubscribedDevice("laptop", SOUTH);
    fleet.awaitResult(laptop.watch());
    commitSql(laptop, "UPDATE job SET a = 'sent'");

    subscribeDevice(laptop, NORTH);
    fleet.waitUntil("the laptop has changed", () -> readValues(laptop).equals(List.of("n")));
    commitSql(headquarters, "UPDATE job SET a = a || ' live'");

    assertThat(readValues(laptop)).containsExactly("n live");
    assertThatThrownBy(() -> commitSql(laptop, "INSERT INTO job VALUES ('southland', 2, '', '')"))
        .isInstanceOf(StorageException.class);
    assertThat(queryStrings(laptop, "SELECT kind FROM syncline_conflicts")).isEmpty();
    assertThat(queryStrings(laptop, "SELECT table_id FROM _syncline_difference")).isEmpty();
    settleFleet();
  }

  @Test
  void collectsClocksAndDeletesOwnBatchesAfterLeavingARegion() {
    SimulatedSite headquarters = createHeadquarters(ROWS_SQL);
    SimulatedSite laptop = addSubscribedDevice("laptop", NORTH, SOUTH);
    SimulatedSite absent = addSubscribedDevice("absent", NORTH, EAST);
    commitSql(absent, "UPDATE job SET a = 'late', b = 'late'");
    commitSql(laptop, "UPDATE job SET a = 'newer'");
    subscribeDevice(laptop, NORTH);
    for (int weekIndex = 0; weekIndex < 7; weekIndex++) {
      commitSql(
          headquarters,
          "INSERT INTO marker SELECT name, " + weekIndex + " FROM syncline_subscription");
      syncDevice(laptop);
      syncDevice(laptop);
      assertThat(GarbageCollectionHorizon.readHorizon(laptop.getDatabase()).clock() > 0)
          .isEqualTo(weekIndex >= 2);
      fleet.skipTime(Duration.ofDays(7));
      fleet.getScheduler().runFor(70_000);
    }
    assertThat(laptop.getReplica().getSealedBatches().listBatches(0, 1)).isEmpty();

    assertThat(syncDevice(absent).isSnapshotLoaded()).isTrue();
    settleFleet();

    assertThat(queryStrings(laptop, "SELECT a || ' ' || b FROM job")).containsExactly("newer late");
    subscribeDevice(laptop, NORTH, SOUTH);
    settleFleet();
  }

  @Test
  void comparesAndRepairsOnlyItsRegions() {
    SimulatedSite headquarters = createHeadquarters(ROWS_SQL);
    SimulatedSite laptop = addSubscribedDevice("laptop", NORTH);
    commitSql(headquarters, "UPDATE job SET a = 'logged';" + BACKFILL_SQL);
    syncDevice(laptop);
    commitSql(headquarters, "DELETE FROM job WHERE region = 'southland'");
    assertThat(compareDigest(laptop)).isEqualTo(DigestComparison.Verdict.EQUAL);
    Database database = laptop.getDatabase();
    long sequence = laptop.getReplica().getOutbox().getLastSequence();
    database.runInTransaction(
        () ->
            database.executeScript(
                "UPDATE job SET a = 'loggee'; DELETE FROM _syncline_outbox WHERE sequence > "
                    + sequence));
    assertThat(compareDigest(laptop)).isEqualTo(DigestComparison.Verdict.DIVERGED);

    ComparisonResult result = fleet.awaitResult(laptop.compareContents(Resolution.AUTOMATIC));

    assertThat(readValues(laptop)).as("%s", result).containsExactly("logged");
    settleFleet();
  }

  @Test
  void rejectsPushToARegionThatTheDeviceNeverHad() {
    SimulatedSite headquarters = createHeadquarters("");
    SimulatedSite laptop = addSubscribedDevice("laptop", NORTH);
    new PartitionStore(laptop.getDatabase()).setSubscription(Subscription.of(REGIONS));
    commitSql(laptop, ROWS_SQL);
    commitSql(headquarters, "INSERT INTO job VALUES ('southland', 2, 'withheld', '')");

    assertThatThrownBy(() -> syncDevice(laptop)).hasMessageContaining("never subscribed");

    assertThat(readValues(headquarters)).containsExactly("withheld");
    assertThat(headquarters.getReplica().getStatus().quarantinedEditCount()).isZero();
    assertThat(readValues(laptop)).doesNotContain("withheld");
  }

  @Test
  void appendsAGroupOfLargeBatchesInOneTransaction() {
    SimulatedSite headquarters = createHeadquarters("");
    List<String> regions = IntStream.range(0, 7).mapToObj(index -> "region" + index).toList();
    callAuthority(operations -> operations.addPartitions(regions));
    SimulatedSite laptop = addSubscribedDevice("laptop");
    RandomGenerator random = new SplittableRandom(1);
    laptop
        .getDatabase()
        .runInTransaction(
            () -> {
              for (String region : regions) {
                byte[] value = new byte[region.equals("region3") ? 10 : 40_000];
                random.nextBytes(value);
                laptop
                    .getDatabase()
                    .execute("INSERT INTO job VALUES (?, 1, '', hex(?))", region, value);
              }
            });
    fleet.getNetwork().limitBandwidth(headquarters.getName(), 50_000);

    CompletableFuture<SyncResult> round = laptop.sync();
    fleet.getScheduler().runFor(3_000);
    assertThat(round).isNotDone();
    assertThat(headquarters.getReplica().getAppliedVector().computeDigest().offsetSum()).isZero();
    fleet.getNetwork().resetConnections(laptop.getName());
    fleet.waitUntil("the round ends", round::isDone);

    settleFleet();
    assertThat(readValues(headquarters)).hasSameSizeAs(regions);
  }

  @Test
  void omitsOtherRegionsDuplicatesAndHeldEditsFromASnapshot() {
    SimulatedSite headquarters = createHeadquarters("CREATE UNIQUE INDEX job_b ON job(b);");
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    SimulatedSite author = addSubscribedDevice("author");
    commitSql(author, "INSERT INTO job SELECT name, 1, name, name FROM syncline_subscription");
    commitSql(
        headquarters, "INSERT INTO job SELECT name, 2, name, name FROM syncline_subscription");
    syncDevice(author);
    SimulatedSite laptop = addSubscribedDevice("laptop", SOUTH);
    assertThat(
            queryStrings(
                laptop, "SELECT name FROM sqlite_schema WHERE instr(sql, hex('eastland'))"))
        .isEmpty();
    subscribeDevice(laptop, NORTH);
    fleet.getNetwork().blockLink(headquarters.getName(), depot.getName());
    commitSql(author, "UPDATE job SET a = 'first' WHERE region = 'eastland'");
    syncDevice(author, headquarters);
    // Without this batch, the depot holds the next group.
    author.getDatabase().execute("DELETE FROM _syncline_sealed");
    commitSql(author, "UPDATE job SET a = 'held ' || region");
    syncDevice(author, depot);
    fleet.waitUntil(
        "the depot holds the group",
        () -> depot.getReplica().getStatus().quarantinedEditCount() == 6);

    syncDevice(laptop, depot);

    assertThat(readValues(laptop)).containsExactly("held northland", "held northland");
    fleet.getNetwork().unblockAllLinks();
    settleFleet();
  }

  @Test
  void rebuildsOnlyItsRegionsAfterADepotIsRevoked() {
    createHeadquarters(ROWS_SQL);
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    SimulatedSite laptop = addSubscribedDevice("laptop", NORTH, SOUTH);
    fleet.getNetwork().blockLink(depot.getName(), SimulatedFleet.HEADQUARTERS_NAME);
    commitSql(laptop, "UPDATE job SET a = 'kept'");
    syncDevice(laptop, depot);
    fleet.stopSite(depot);
    fleet.removeSite(depot);
    callAuthority(operations -> operations.revokeSite("depot", OptionalInt.empty(), false));
    subscribeDevice(laptop, NORTH);

    settleFleet();

    assertThat(readValues(fleet.getHeadquarters())).containsExactly("e", "kept", "kept");
  }

  @Test
  void copiesEachInternalTableThatANewReplicaNeeds() {
    createHeadquarters(ROWS_SQL);

    assertThat(listFilledTables(addSubscribedDevice("subscribed", NORTH)))
        .isEqualTo(listFilledTables(addSubscribedDevice("full")));
  }

  @Test
  void selectsIntegerPartitionsByTheirExactNames() {
    SimulatedSite headquarters =
        createHeadquarters(
            """
        CREATE TABLE zone(region INTEGER NOT NULL PRIMARY KEY, a TEXT) WITHOUT ROWID;
        INSERT INTO zone(region) VALUES (-257), (-256), (-1), (0), (5), (255), (256), (257);""");
    commitSql(headquarters, "UPDATE zone SET a = 'edited'");
    callAuthority(operations -> operations.addPartitions(List.of("05")));

    SimulatedSite laptop = addSubscribedDevice("laptop", "-256", "0", "05", "256", "257");

    assertThat(queryStrings(laptop, "SELECT region FROM zone"))
        .containsExactly("-256", "0", "256", "257");
    List<String> clockKeys = new ArrayList<>();
    new RowClocks(laptop.getDatabase())
        .forEachClock(
            laptop.getReplica().getSchema().getCatalog().findLiveTable("zone").orElseThrow(),
            clock -> clockKeys.add(String.valueOf(clock.key().getValues().get(0).toObject())));
    assertThat(clockKeys).containsExactly("-256", "0", "256", "257");
  }

  private DigestComparison.Verdict compareDigest(SimulatedSite device) {
    return fleet.awaitResult(device.callDevice(node -> node.compareDigest(List.of()))).verdict();
  }

  private static List<String> readValues(SimulatedSite site) {
    return queryStrings(site, "SELECT a FROM job ORDER BY region, id");
  }

  private static List<String> listFilledTables(SimulatedSite site) {
    return queryStrings(site, "SELECT name FROM sqlite_schema WHERE type = 'table' ORDER BY 1")
        .stream()
        .filter(
            name ->
                site.getDatabase().queryLong("SELECT 1 FROM " + SqlText.quoteIdentifier(name)) != 0)
        .toList();
  }
}
