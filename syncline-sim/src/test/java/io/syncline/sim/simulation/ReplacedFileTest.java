package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that a user restores, replaces or copies, also beneath a running process. */
@Tag("full")
class ReplacedFileTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite laptop;

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    laptop = addDevice("laptop");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushesEditsAfterSqliteRestoreBeneathRunningProcess(boolean isDepotRestored)
      throws SQLException {
    fleet.awaitResult(laptop.watch());
    SimulatedSite author = isDepotRestored ? headquarters : laptop;
    insertJob(author, "a");
    Path copy = directory.resolve("copy.db");
    DatabaseFiles.copyPages(author.getReplica().getDatabase(), copy);
    insertJob(author, "b");

    author
        .getReplica()
        .getDatabase()
        .getConnection()
        .getDatabase()
        .restore("main", copy.toString(), null);
    insertJob(author, "c");
    insertJob(author, "d");

    assertThat(readJobIds(laptop)).containsExactly("a", "b", "c", "d");
    assertThat(readJobIds(headquarters)).containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pushesEditsOfCopyThatReplacesOpenDatabase(boolean isOverwrittenInPlace) throws IOException {
    fleet.awaitResult(laptop.watch());
    insertJob(laptop, "a");
    Path copy = directory.resolve("copy.db");
    DatabaseFiles.copyPages(laptop.getReplica().getDatabase(), copy);
    try (Database database = Database.open(copy, laptop.getHost())) {
      database.execute("INSERT INTO job VALUES ('b', 'new')");
    }
    laptop.getReplica().getDatabase().executeScript("PRAGMA wal_checkpoint(PASSIVE)");
    laptop.closeReplica();

    if (isOverwrittenInPlace) {
      Files.write(getDatabaseFile(laptop), Files.readAllBytes(copy));
    } else {
      Files.move(copy, getDatabaseFile(laptop), StandardCopyOption.REPLACE_EXISTING);
    }
    fleet.getScheduler().runFor(10_000);
    insertJob(headquarters, "c");
    insertJob(laptop, "d");

    assertThat(readJobIds(laptop)).containsExactly("a", "b", "c", "d");
    assertThat(readJobIds(headquarters)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void publishesAgainWhatOnlyTheReplicaOfHeadquartersHas() throws IOException {
    publishMigrationAndRestoreControlFile();
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'new', 'noted')");

    settleFleet();

    assertThat(queryStrings(laptop, "SELECT note FROM job")).containsExactly("noted");
  }

  @Test
  void roundIsIncompleteUntilLostMigrationIsRepublished() throws IOException {
    SimulatedSite tablet = addDevice("tablet");
    publishMigrationAndRestoreControlFile();

    assertThat(fleet.awaitResult(laptop.sync()).pullProblem())
        .contains("signed migrations only up to version 1");

    fleet.awaitResult(tablet.sync());
    fleet.getScheduler().runFor(60_000);
    SyncResult result = fleet.awaitResult(laptop.sync());
    assertThat(result.pullProblem()).isNull();
    assertThat(result.schemaVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data.db", "log.db"})
  void refusesFileOfAnotherFleet(String fileName) throws IOException {
    installForeignFile(fileName, "");

    assertThatThrownBy(() -> syncDevice(laptop))
        .hasMessageContaining(fileName + " belongs to another fleet");
  }

  @Test
  void refusesUnmarkedDatabaseWithUnsignedMigration() throws IOException {
    installForeignFile("data.db", "DELETE FROM _syncline_meta WHERE name = 'fleet_id'");

    assertThatThrownBy(() -> syncDevice(laptop)).hasMessageContaining("headquarters never signed");
  }

  @Test
  void refusesMigrationBeyondSignedChain() {
    Migration migration =
        SimulatedFleet.planMigration(
            laptop.findSite().orElseThrow(), replica -> "ALTER TABLE job ADD COLUMN note TEXT");
    laptop.getReplica().getSchema().addMigration(migration);

    assertThatThrownBy(() -> syncDevice(laptop))
        .hasMessageContaining("signed migrations only up to version 1");
  }

  @Test
  void restoredOnlyDepotRegainsRowAfterOwnBatchRetention() {
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    insertJob(laptop, "a");
    syncDevice(laptop);
    syncDevice(laptop);
    fleet.skipTime(Duration.ofDays(32));
    syncDevice(laptop);

    restoreImage(headquarters, image);
    insertJob(laptop, "b");
    settleFleet();

    assertThat(readJobIds(addDevice("tablet"))).containsExactly("a", "b");
  }

  @Test
  void restoredOnlyDepotRegainsEditsOfDevicesWithoutLogs() {
    SimulatedSite tablet = addDevice("tablet");
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    insertJob(laptop, "a");
    insertJob(tablet, "b");
    List.of(laptop, tablet, laptop).forEach(this::syncDevice);
    List.of(laptop, tablet).forEach(this::deleteLog);
    restoreImage(headquarters, image);
    insertJob(headquarters, "c");
    List.of(laptop, tablet).forEach(this::syncDevice);
    insertJob(laptop, "d");

    assertThat(syncDevice(laptop).pullProblem()).isNull();
    assertThat(syncDevice(tablet).pullProblem()).isNull();
    settleFleet();
    assertThat(readJobIds(headquarters)).containsExactly("a", "b", "c", "d");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deviceKeepsCollectedEditThatRestoredOnlyDepotLacks(boolean isOwnEdit) {
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    insertJob(isOwnEdit ? laptop : headquarters, "a");
    for (String jobId : List.of("b", "c", "d")) {
      syncDevice(laptop);
      syncDevice(laptop);
      fleet.skipTime(Duration.ofDays(12));
      insertJob(laptop, jobId);
    }
    syncDevice(laptop);
    deleteLog(laptop);
    restoreImage(headquarters, image);
    insertJob(headquarters, "e");

    for (int roundIndex = 0; roundIndex < 3; roundIndex++) {
      assertThat(syncDevice(laptop).pullProblem()).contains("syncline recover");
    }
    assertThat(readJobIds(laptop)).contains("a");
  }

  private void deleteLog(SimulatedSite device) {
    fleet.stopSite(device);
    DatabaseFiles.deleteDatabase(device.getDirectory().resolve("log.db"));
    fleet.startSite(device);
  }

  @Test
  void syncNamesLossOfRestoredDepotUntilItMergesSnapshotOfDevice() {
    SimulatedSite tablet = addDevice("tablet");
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    insertJob(headquarters, "a");
    syncDevice(laptop);
    deleteLog(laptop);
    restoreImage(headquarters, image);
    insertJob(laptop, "b");

    assertThat(syncDevice(laptop).pullProblem())
        .contains("headquarters has lost edits", "syncline recover");
    Path file = directory.resolve("laptop.snapshot");
    SnapshotFile.exportSnapshot(laptop.findSite().orElseThrow(), file);
    SnapshotFile.importSnapshot(headquarters.findSite().orElseThrow(), file);
    settleFleet();

    assertThat(syncDevice(laptop).pullProblem()).isNull();
    assertThat(readJobIds(tablet)).containsExactly("a", "b");
  }

  @Test
  void secondCopyOfHeadquartersDoesNotStart() {
    insertJob(headquarters, "a");
    SimulatedSite staging = createStagingCopy();

    assertThatThrownBy(() -> fleet.startSite(staging))
        .hasMessageContaining("another copy of this site is running");
  }

  @Test
  void secondCopyOfHeadquartersDoesNotPublish() {
    SimulatedSite staging = createStagingCopy();

    staging.startWithoutServing();

    assertThatThrownBy(
            () -> fleet.awaitResult(fleet.publishMigration(staging, replica -> "DROP TABLE job")))
        .hasMessageContaining("is a copy of headquarters, which is running");
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    assertThat(fleet.awaitResult(laptop.sync()).schemaVersion()).isEqualTo(2);
  }

  @Test
  void secondCopyOfHeadquartersDoesNotSync() {
    insertJob(headquarters, "a");
    SimulatedSite staging = createStagingCopy();
    staging.startWithoutServing();

    assertThatThrownBy(() -> syncDepotDirectory(staging))
        .hasMessageContaining("is a copy of headquarters, which is running");
    syncDepotDirectory(headquarters);
    assertThat(readJobIds(headquarters)).containsExactly("a");
  }

  @Test
  void neighborStopsSecondCopyThatCannotReachFirst() {
    SimulatedSite north = fleet.addSite("north", Role.DEPOT);
    insertJob(headquarters, "a");
    SimulatedSite staging = createStagingCopy();
    fleet.getNetwork().blockLink("staging", headquarters.getName());

    staging.start();
    fleet.awaitResult(staging.getStartup());
    RuntimeException failure =
        fleet.awaitResult(staging.findDepot().orElseThrow().getFatalFailure());
    fleet.getScheduler().runFor(30_000);

    assertThat(failure).hasMessageContaining("connected to north");
    assertThat(readJobIds(north)).containsExactly("a");
    assertThat(north.findSite().orElseThrow().getDepotAddresses())
        .containsExactly(headquarters.getAddress());
  }

  private void publishMigrationAndRestoreControlFile() throws IOException {
    Path file = headquarters.getDirectory().resolve("control.db");
    fleet.stopSite(headquarters);
    Path copy = Files.copy(file, directory.resolve("control.copy"));
    fleet.startSite(headquarters);
    syncDevice(laptop);
    fleet.getScheduler().runFor(30_000);
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    fleet.getScheduler().runFor(5_000);
    fleet.stopSite(headquarters);
    DatabaseFiles.deleteDatabase(file);
    Files.copy(copy, file);
    fleet.startSite(headquarters);
  }

  private void syncDepotDirectory(SimulatedSite depot) {
    fleet.awaitResult(
        depot.callSite(
            (environment, site) -> {
              DeviceNode device =
                  new DeviceNode(environment, site, createSettings(), SyncListener.NONE);
              return device
                  .syncOnce(List.of(headquarters.getAddress()))
                  .thenCompose(result -> device.stop());
            }));
  }

  private SimulatedSite createStagingCopy() {
    Path image = directory.resolve("image");
    headquarters.writeImage(image);
    SimulatedSite staging = fleet.addClone("staging", image);
    commitSql(staging, "DELETE FROM job");
    return staging;
  }

  /**
   * Replaces a file of the laptop by that of another fleet's laptop, on which {@code sql} has run.
   */
  private void installForeignFile(String fileName, String sql) throws IOException {
    Path otherRoot = directory.resolve("other");
    try (SimulatedFleet otherFleet = new SimulatedFleet(otherRoot, 2, createSettings())) {
      otherFleet.createHeadquarters("CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, owner TEXT)");
      otherFleet.addSite("laptop", Role.DEVICE).getReplica().getDatabase().executeScript(sql);
    }
    fleet.stopSite(laptop);
    Files.copy(
        otherRoot.resolve("laptop").resolve(fileName),
        laptop.getDirectory().resolve(fileName),
        StandardCopyOption.REPLACE_EXISTING);
    fleet.startSite(laptop);
  }

  private void restoreImage(SimulatedSite site, Path image) {
    fleet.stopSite(site);
    site.restoreImage(image);
    fleet.startSite(site);
  }

  private void insertJob(SimulatedSite site, String id) {
    commitSql(site, "INSERT INTO job VALUES ('" + id + "', 'new')");
  }

  private static List<String> readJobIds(SimulatedSite site) {
    return queryStrings(site, "SELECT id FROM job ORDER BY id");
  }

  private static Path getDatabaseFile(SimulatedSite site) {
    return site.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME);
  }
}
