package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowState;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.row.RowClocks;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.SnapshotFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The collection of row clocks with the default ages, over simulated months. */
@Tag("full")
class CollectionTest extends SimulatedFleetTestBase {
  private static final String TOTAL_MIGRATION =
      "ALTER TABLE job ADD total INTEGER; UPDATE job SET total = hours * rate; ALTER TABLE job DROP hours; ALTER TABLE job DROP rate";

  private SimulatedSite headquarters;
  private SimulatedSite laptop;
  private SimulatedSite absentLaptop;

  @BeforeEach
  void addSites() {
    headquarters =
        fleet.createHeadquarters(
            "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT, hours INTEGER, rate INTEGER)");
    laptop = addDevice("laptop");
    absentLaptop = addDevice("absent");
    commitSql(
        headquarters,
        "INSERT INTO job VALUES ('a', 'new', 1, 10), ('b', 'new', 2, 20), ('c', 'new', 3, 30)");
    settleFleet();
  }

  @ParameterizedTest
  @ValueSource(ints = {21, 120, 500})
  void mergesEditsOfAnyAgeByTheirOriginalTimestamps(int dayCount) {
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    commitConflictingEdits();
    skipDays(dayCount);
    assertThat(countClocks(laptop)).isZero();
    assertThat(countClocks(depot)).isEqualTo(dayCount > 400 ? 0 : 4);
    assertThat(countClocks(headquarters)).isEqualTo(4);

    syncDevice(absentLaptop, depot);
    assertThat(readJobs(absentLaptop)).containsExactly("a=done", "c=stale");
    fleet.getScheduler().runFor(5_000);

    assertThat(syncDevice(laptop, depot).pullProblem()).isNull();
    assertThat(readJobs(laptop)).containsExactly("a=done", "c=stale");
    assertNoDifferences();
  }

  @Test
  void watchingLaptopMergesLateEdits() {
    commitConflictingEdits();
    skipDays(21);
    fleet.awaitResult(laptop.watch());

    syncDevice(absentLaptop);
    fleet.getScheduler().runFor(5_000);

    assertThat(readJobs(laptop)).containsExactly("a=done", "c=stale");
  }

  @Test
  void roundPullsAgainForWriteThatHidesCollectedTimestamp() {
    commitConflictingEdits();
    skipDays(21);
    syncDevice(absentLaptop);
    CompletableFuture<SyncResult> round = laptop.sync();
    fleet.waitUntil(
        "the late batch is held", () -> laptop.getReplica().getStatus().quarantinedEditCount() > 0);

    commitSql(headquarters, "UPDATE job SET state = 'paid' WHERE id = 'a'");

    assertThat(fleet.awaitResult(round).pullProblem()).isNull();
    assertThat(readJobs(laptop)).containsExactly("a=paid", "c=stale");
  }

  @Test
  void restoredBackupRevivesNoDeletedRow() {
    commitSql(absentLaptop, "INSERT INTO job(id, state) VALUES ('d', 'new')");
    fleet.stopSite(absentLaptop);
    absentLaptop.writeImage(directory.resolve("image"));
    fleet.startSite(absentLaptop);
    commitSql(absentLaptop, "UPDATE job SET state = 'open' WHERE id = 'a'");
    settleFleet();
    commitSql(headquarters, "DELETE FROM job WHERE id > 'a'");
    skipDays(60);
    assertThat(countClocks(laptop)).isZero();

    fleet.stopSite(absentLaptop);
    absentLaptop.restoreImage(directory.resolve("image"));
    fleet.startSite(absentLaptop);

    assertNoDifferences();
    assertThat(readJobs(laptop)).containsExactly("a=open");
  }

  @Test
  void pinnedLaptopWritesThroughCollectedHiddenColumns() {
    absentLaptop.getReplica().getSchema().setPin(1);
    publishMigration(TOTAL_MIGRATION);
    skipDays(21);
    assertThat(countClocks(laptop)).isZero();

    commitSql(absentLaptop, "UPDATE job SET hours = 5 WHERE id = 'b'");
    syncDevice(absentLaptop);
    syncDevice(laptop);

    assertThat(queryStrings(laptop, "SELECT total FROM job ORDER BY id"))
        .containsExactly("10", "100", "90");
    assertThat(queryStrings(absentLaptop, "SELECT collection_obstacle FROM syncline_status"))
        .singleElement()
        .asString()
        .contains("schema version 1", "unpin");
  }

  @Test
  void keepsHiddenColumnsOfRecentMigration() {
    skipDays(21);
    publishMigration(TOTAL_MIGRATION);
    skipDays(3);
    commitSql(headquarters, "DELETE FROM job WHERE id = 'c'");
    skipDays(3);

    commitSql(absentLaptop, "UPDATE job SET hours = 5 WHERE id = 'b'");

    assertNoDifferences();
    assertThat(queryStrings(laptop, "SELECT total FROM job ORDER BY id"))
        .containsExactly("10", "100");
  }

  @Test
  void pinnedLaptopDecidesLateEditsFromTheBaseOfItsVersion() {
    commitConflictingEdits();
    skipDays(21);
    laptop.getReplica().getSchema().setPin(1);
    publishMigration("ALTER TABLE job DROP state");
    syncDevice(absentLaptop);

    assertThat(syncDevice(laptop).quarantinedEditCount()).isZero();
    assertThat(readJobs(laptop)).containsExactly("a=done", "c=stale");
  }

  @Test
  void pinnedLaptopHoldsLateEditsWhoseClocksTheFleetHasDropped() {
    commitConflictingEdits();
    skipDays(21);
    laptop.getReplica().getSchema().setPin(1);
    publishMigration("ALTER TABLE job DROP state");
    DurableFiles.deleteRecursively(headquarters.getDirectory().resolve("bases"));
    syncDevice(absentLaptop);

    assertThat(syncDevice(laptop).pullProblem()).isNull();

    assertThat(readJobs(laptop)).containsExactly("a=done", "c=new");
    assertThat(queryStrings(laptop, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("schema_version");
    laptop.getReplica().getSchema().clearPin();
    assertNoDifferences();
  }

  @Test
  void reportsLateEditsUntilHeadquartersIsReachable() {
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    fleet.addSite("second-depot", Role.DEPOT);
    commitConflictingEdits();
    skipDays(500);
    syncDevice(absentLaptop, headquarters);
    fleet.getScheduler().runFor(5_000);
    fleet.stopSite(headquarters);

    assertThat(syncDevice(laptop, depot).pullProblem()).contains("headquarters is reachable");
    assertThat(queryStrings(laptop, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("history");
    assertThat(readJobs(laptop)).containsExactly("a=done", "c=new");

    fleet.startSite(headquarters);
    assertNoDifferences();
    assertThat(readJobs(laptop)).containsExactly("a=done", "c=stale");
  }

  @Test
  void restoredHeadquartersRegainsItsHistoryFromDepot() {
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    writeHeadquartersImage();
    commitConflictingEdits();
    skipDays(120);
    restoreHeadquarters();
    fleet.stopSite(depot);

    syncDevice(absentLaptop, headquarters);
    syncDevice(laptop, headquarters);

    assertThat(readJobs(laptop))
        .isEqualTo(readJobs(headquarters))
        .containsExactly("a=done", "c=stale");
  }

  @Test
  void recoversOnlyDepotFromCollectedLaptop() {
    writeHeadquartersImage();
    commitSql(
        headquarters,
        "UPDATE job SET state = 'done' WHERE id = 'a'; DELETE FROM job WHERE id = 'b'; INSERT INTO job(id, state) VALUES ('d', 'new')");
    skipDays(21);
    assertThat(countClocks(laptop)).isZero();
    Path file = directory.resolve("laptop.snapshot");
    SnapshotFile.exportSnapshot(laptop.findSite().orElseThrow(), file);
    restoreHeadquarters();
    commitSql(
        headquarters,
        "UPDATE job SET state = 'open' WHERE id = 'c'; INSERT INTO job(id, state) VALUES ('e', 'new')");

    SnapshotFile.importSnapshot(headquarters.findSite().orElseThrow(), file);

    assertThat(readJobs(headquarters)).containsExactly("a=done", "c=open", "d=new", "e=new");
    assertNoDifferences();
  }

  @Test
  void authorsSnapshotDecidesEditsWhoseClocksNoDepotHas() {
    commitConflictingEdits();
    skipDays(21);
    Path file = directory.resolve("laptop.snapshot");
    SnapshotFile.exportSnapshot(laptop.findSite().orElseThrow(), file);
    fleet.stopSite(headquarters);
    DatabaseFiles.deleteDatabase(
        headquarters.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME));
    headquarters.startWithoutServing();
    fleet.awaitResult(headquarters.getStartup());
    SnapshotFile.importSnapshot(headquarters.findSite().orElseThrow(), file);
    fleet.stopSite(headquarters);
    fleet.startSite(headquarters);
    syncDevice(absentLaptop);
    assertThat(syncDevice(laptop).pullProblem()).contains("syncline recover");

    SnapshotFile.exportSnapshot(absentLaptop.findSite().orElseThrow(), file);
    SnapshotFile.importSnapshot(headquarters.findSite().orElseThrow(), file);
    fleet.getScheduler().runFor(5_000);

    assertThat(syncDevice(laptop).pullProblem()).isNull();
    assertThat(readJobs(laptop))
        .isEqualTo(readJobs(headquarters))
        .containsExactly("a=done", "c=stale");
    assertNoDifferences();
  }

  @Test
  void repairRecordsMissedEditsOfCollectedRows() {
    commitSql(headquarters, "DELETE FROM job WHERE id = 'c'");
    skipDays(21);
    Database database = laptop.getReplica().getDatabase();
    queryStrings(
            laptop, "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = 'job'")
        .forEach(name -> database.executeScript("DROP TRIGGER " + SqlText.quoteIdentifier(name)));
    commitSql(
        laptop,
        "UPDATE job SET state = 'done' WHERE id = 'a'; DELETE FROM job WHERE id = 'b'; INSERT INTO job(id, state) VALUES ('c', 'again')");
    Path referenceFile = directory.resolve("reference.db");
    headquarters.getReplica().writeSnapshot(referenceFile);

    assertThat(new ReplicaRepair(laptop.getReplica()).repairReplica(referenceFile).problems())
        .isEmpty();

    assertNoDifferences();
    assertThat(readJobs(headquarters)).containsExactly("a=done", "c=again");
  }

  @Test
  void joinedLaptopLeavesOutTheDepotsOldTombstones() {
    commitSql(
        headquarters,
        "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 5000) INSERT INTO job(id) SELECT printf('x%-100d', i) FROM n; DELETE FROM job WHERE id > 'x'");
    commitConflictingEdits();
    skipDays(21);
    commitSql(headquarters, "UPDATE job SET hours = 9 WHERE id = 'c'");

    SimulatedSite tablet = addDevice("tablet");

    assertThat(countClocks(tablet)).isOne();
    assertThat(tablet.getReplica().getDatabase().queryLong("PRAGMA page_count")).isLessThan(100);
    assertNoDifferences();
    assertThat(readJobs(tablet)).containsExactly("a=done", "c=stale");
  }

  @Test
  void restoresHiddenValueThatExceedsFrame() {
    commitSql(absentLaptop, "UPDATE job SET hours = 2 WHERE id = 'a'");
    commitSql(headquarters, "UPDATE job SET state = zeroblob(9000000) WHERE id = 'a'");
    publishMigration("UPDATE job SET rate = hours * length(state); ALTER TABLE job DROP state");
    skipDays(21);
    assertThat(countClocks(laptop)).isZero();

    syncDevice(absentLaptop);
    syncDevice(laptop);

    assertThat(queryStrings(laptop, "SELECT rate FROM job WHERE id = 'a'"))
        .containsExactly("18000000");
  }

  /** Of the absent laptop's four edits, only that of job c is the latest. */
  private void commitConflictingEdits() {
    commitSql(
        absentLaptop,
        "UPDATE job SET state = 'stale'; REPLACE INTO job(id, state) VALUES ('b', 'stale'), ('d', 'stale')");
    commitSql(
        headquarters,
        "UPDATE job SET state = 'done' WHERE id = 'a'; INSERT INTO job(id) VALUES ('d'); DELETE FROM job WHERE id IN ('b', 'd')");
  }

  private void publishMigration(String sql) {
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> sql));
  }

  /** Lets the days pass between two syncs of the laptop. */
  private void skipDays(int dayCount) {
    syncDevice(laptop);
    fleet.skipTime(Duration.ofDays(dayCount));
    fleet.getScheduler().runFor(130_000);
    syncDevice(laptop);
    fleet.awaitResult(laptop.callDevice(DeviceNode::awaitComparison));
  }

  private void writeHeadquartersImage() {
    fleet.stopSite(headquarters);
    headquarters.writeImage(directory.resolve("image"));
    fleet.startSite(headquarters);
  }

  private void restoreHeadquarters() {
    fleet.stopSite(headquarters);
    headquarters.restoreImage(directory.resolve("image"));
    fleet.startSite(headquarters);
    fleet.getScheduler().runFor(30_000);
  }

  private void assertNoDifferences() {
    settleFleet();
    for (SimulatedSite site : fleet.getSites()) {
      assertThat(queryStrings(site, "SELECT row_key FROM syncline_differences"))
          .as(site.getName())
          .isEmpty();
    }
  }

  private static int countClocks(SimulatedSite site) {
    List<RowState> clocks = new ArrayList<>();
    new RowClocks(site.getReplica().getDatabase())
        .forEachClock(
            site.getReplica().getSchema().getCatalog().getLiveTables().get(0), clocks::add);
    return clocks.size();
  }
}
