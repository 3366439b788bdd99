package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.Headquarters;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A depot goes on serving and writing after its revocation, as it would with a stolen key. */
@Tag("full")
class RevokedDepotTest extends SimulatedFleetTestBase {
  private static final String FORGED_SQL =
      """
      INSERT INTO job VALUES ('forged', 'x'); UPDATE job SET state = 'forged' WHERE id = 'j1';
      DELETE FROM job WHERE id = 'j2'""";
  private static final List<String> INITIAL_JOBS = List.of("j1=new", "j2=new");

  private SimulatedSite headquarters;
  private SimulatedSite stolen;
  private SimulatedSite device;

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    stolen = fleet.addSite("stolen", Role.DEPOT);
    fleet.getNetwork().hideRevocation("stolen");
    commitSql(stolen, "INSERT INTO job VALUES ('j1', 'new'), ('j2', 'new')");
    device = addDevice("device");
  }

  @Test
  void removesForgedEditsAndKeepsOwnEdits() {
    revokeStolenDepot();
    commitSql(device, "INSERT INTO job VALUES ('acknowledged', 'own')");
    receiveForgedEdits();
    commitSql(device, "INSERT INTO job VALUES ('unsealed', 'own')");

    assertThat(syncDevice(device, headquarters).pullProblem()).isNull();

    assertConverged("acknowledged=own", "j1=new", "j2=new", "unsealed=own");
    assertThat(syncDevice(device, headquarters).isSnapshotLoaded()).isFalse();
  }

  @Test
  void listsRemovedEditsAtHeadquartersAndReleasesThem() {
    isolateStolenDepot();
    commitSql(stolen, "INSERT INTO job VALUES ('j3', 'new')");
    syncDevice(device, stolen);
    commitSql(device, "UPDATE job SET state = 'done' WHERE id = 'j3'");
    stolen.crash(CrashKind.POWER_LOSS);
    fleet.getScheduler().runFor(30_000);
    revokeStolenDepot();

    syncDevice(device, headquarters);
    fleet.getScheduler().runFor(5_000);

    for (SimulatedSite site : List.of(device, headquarters)) {
      assertThat(readJobs(site)).isEqualTo(INITIAL_JOBS);
      assertThat(site.getReplica().getQuarantine().listHeldEdits(0, 10))
          .asString()
          .contains("revoked_depot", "'j3'");
    }
    Replica replica = headquarters.getReplica();
    assertThat(
            new UnverifiedBatches(replica.getDatabase())
                .releaseBatches(
                    siteId -> true,
                    new UnverifiedBatches.Sender(
                        replica.getSiteId(), replica.getSchema(), headquarters.getHost())))
        .isOne();
    assertConverged("j1=new", "j2=new", "j3=done");
    assertThat(queryStrings(device, "SELECT reason FROM syncline_quarantine")).isEmpty();
  }

  @Test
  void keepsRemovedEditsInABackup() {
    revokeStolenDepot();
    receiveForgedEdits();
    List<String> earlierJobs = readJobs(device);

    syncDevice(device, headquarters);

    Path copyDirectory = directory.resolve("copy");
    Backup.restoreBackup(copyDirectory, listBackups().get(0), device.getHost());
    assertThat(readJobs(fleet.addClone("clone", copyDirectory))).isEqualTo(earlierJobs);
  }

  @Test
  void firesLocalTriggersForRemovedEdits() {
    commitSql(
        device,
        """
        CREATE TABLE local_deleted(id);
        CREATE TRIGGER local_on_delete AFTER DELETE ON job
        BEGIN INSERT INTO local_deleted VALUES (old.id); END""");
    revokeStolenDepot();
    receiveForgedEdits();

    syncDevice(device, headquarters);

    assertThat(queryStrings(device, "SELECT id FROM local_deleted")).contains("forged");
  }

  @Test
  void getsHonestEditsFromTheirAuthor() {
    SimulatedSite author = addDevice("author");
    revokeStolenDepot();
    commitSql(author, "INSERT INTO job VALUES ('j3', 'honest')");
    syncDevice(author, stolen);
    receiveForgedEdits();

    syncDevice(device, headquarters);
    syncDevice(author, headquarters);

    assertConverged("j1=new", "j2=new", "j3=honest");
  }

  @Test
  void restoresRowsThatOnlyAForgedSnapshotChanged() {
    SimulatedSite joined =
        fleet.addHost("joined", fleet.awaitResult(fleet.enrollSite("joined", Role.DEVICE)));
    revokeStolenDepot();
    fleet.stopSite(headquarters);
    commitSql(stolen, FORGED_SQL);
    fleet.startSite(joined);
    assertThat(readJobs(joined)).contains("forged=x");
    // The vector of a forged snapshot need not show the forged entries.
    Database database = joined.getReplica().getDatabase();
    database.execute("UPDATE _syncline_vector SET end_offset = 1");
    fleet.stopSite(joined);
    DatabaseFiles.deleteDatabase(joined.getDirectory().resolve("log.db"));
    fleet.startSite(joined);
    fleet.startSite(headquarters);

    syncDevice(joined, headquarters);

    assertThat(readJobs(joined)).isEqualTo(INITIAL_JOBS);
  }

  @Test
  void replacesAForkOfEqualLength() {
    commitSql(stolen, "INSERT INTO job VALUES ('j3', 'honest')");
    long streamId = Collections.max(stolen.getReplica().getAppliedVector().keySet());
    long endOffset = stolen.getReplica().getAppliedVector().get(streamId);
    syncDevice(device, stolen);
    revokeStolenDepot();
    // Produces the state of a device that got another entry at the same offset.
    receiveForgedEdits();
    fleet.stopSite(device);
    device
        .getReplica()
        .getDatabase()
        .execute(
            "UPDATE _syncline_vector SET end_offset = ? WHERE stream_id = ?", endOffset, streamId);
    device.closeReplica();
    DatabaseFiles.deleteDatabase(device.getDirectory().resolve("log.db"));
    fleet.startSite(device);

    assertConverged("j1=new", "j2=new", "j3=honest");
  }

  @Test
  void rebuildsAWatchingDeviceThatLearnsOfTheRevocation() {
    isolateStolenDepot();
    receiveForgedEdits();
    fleet.stopSite(stolen);
    fleet.getScheduler().runFor(30_000);
    revokeStolenDepot();

    fleet.awaitResult(device.watch());

    fleet.waitUntil("the forged edits are removed", () -> readJobs(device).equals(INITIAL_JOBS));
    assertConverged("j1=new", "j2=new");
  }

  @Test
  void keepsWhatACutOffDepotAcceptedBeforeItKnew() {
    SimulatedSite cutOff = fleet.addSite("cut-off", Role.DEPOT);
    fleet.getScheduler().runFor(10_000);
    fleet.stopSite(cutOff);
    revokeStolenDepot();
    fleet.stopSite(headquarters);
    fleet.startSite(cutOff);
    commitSql(stolen, "INSERT INTO job VALUES ('j3', 'accepted')");
    fleet.waitUntil("the depot has the edit", () -> readJobs(cutOff).size() == 3);

    fleet.startSite(headquarters);
    fleet.getScheduler().runFor(30_000);
    receiveForgedEdits();
    syncDevice(device, cutOff);

    assertConverged("j1=new", "j2=new", "j3=accepted");
  }

  @Test
  void pinnedDeviceRebuildsAtItsOwnVersion() {
    device.getReplica().getSchema().setPin(1);
    revokeStolenDepot();
    receiveForgedEdits();
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    commitSql(device, "INSERT INTO job VALUES ('j3', 'own')");

    SyncResult result = syncDevice(device, headquarters);

    assertThat(result.pushedEditCount()).isOne();
    assertThat(result.pullProblem()).isNull();
    assertThat(result.schemaVersion()).isOne();
    assertThat(readJobs(device)).containsExactly("j1=new", "j2=new", "j3=own");
    device.getReplica().getDatabase().runInTransaction(device.getReplica().getSchema()::clearPin);
    assertConverged("j1=new", "j2=new", "j3=own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job RENAME state TO phase",
        "ALTER TABLE job RENAME TO task",
        "DROP TABLE job",
        "UPDATE job SET state = upper(state)"
      })
  void pinnedDeviceRemovesForgedWritesAndKeepsOwnOnes(String migration) {
    device.getReplica().getSchema().setPin(1);
    revokeStolenDepot();
    commitSql(device, "UPDATE job SET state = 'own' WHERE id = 'j1'");
    fleet.getScheduler().runFor(1_000);
    receiveForgedEdits();
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> migration));

    for (int round = 0; round < 2; round++) {
      syncDevice(device, headquarters);
      assertThat(readJobs(device)).containsExactly("j1=own", "j2=new");
    }
  }

  @Test
  void pinnedDeviceRemovesForgedWritesOfDroppedColumn() {
    device.getReplica().getSchema().setPin(1);
    revokeStolenDepot();
    receiveForgedEdits();
    fleet.awaitResult(
        fleet.publishMigration(headquarters, replica -> "ALTER TABLE job DROP state"));

    assertThat(syncDevice(device, headquarters).pullProblem()).isNull();
    assertThat(readJobs(device)).isEqualTo(INITIAL_JOBS);
  }

  @Test
  void pinnedDeviceWithoutABaseRebuildsAtTheLatestVersionAndRejectsWrites() {
    device.getReplica().getSchema().setPin(1);
    revokeStolenDepot();
    receiveForgedEdits();
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    DurableFiles.deleteRecursively(headquarters.getDirectory().resolve("bases"));
    commitSql(device, "INSERT INTO job VALUES ('j3', 'own')");

    SyncResult result = syncDevice(device, headquarters);

    assertThat(result.pushedEditCount()).isOne();
    assertThat(result.pullProblem()).isNull();
    assertThat(readJobs(device)).containsExactly("j1=new", "j2=new", "j3=own");
    assertThat(device.getReplica().getSchema().getPin()).hasValue(2);
    assertThatThrownBy(() -> commitSql(device, "DELETE FROM job"))
        .hasMessageContaining("syncline unpin");
    assertConverged("j1=new", "j2=new", "j3=own");
  }

  /** Without headquarters, the device cannot know whether it will return with a base. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pinnedDeviceReportsForgedRowsWhileHeadquartersIsUnreachable(boolean doesHeadquartersReturn) {
    SimulatedSite depot = fleet.addSite("honest", Role.DEPOT);
    fleet.addSite("second", Role.DEPOT);
    device.getReplica().getSchema().setPin(1);
    revokeStolenDepot();
    receiveForgedEdits();
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    commitSql(device, "INSERT INTO job VALUES ('j3', 'own')");
    fleet.stopSite(headquarters);

    SyncResult result = syncDevice(device, depot);

    assertThat(result.pushedEditCount()).isOne();
    assertThat(result.pullProblem()).contains("revoked depot forged", "raise or remove the pin");
    if (doesHeadquartersReturn) {
      fleet.startSite(headquarters);
    } else {
      device.getReplica().getSchema().setPin(2);
    }
    fleet.getScheduler().runFor(40_000);
    assertThat(syncDevice(device, depot).pullProblem()).isNull();
    assertThat(readJobs(device)).containsExactly("j1=new", "j2=new", "j3=own");
    assertThat(device.getReplica().getSchema().getVersion())
        .isEqualTo(doesHeadquartersReturn ? 1 : 2);
  }

  @Test
  void pinnedDeviceRebuildsFromAnEarlierBaseThroughAnotherDepot() {
    SimulatedSite depot = fleet.addSite("honest", Role.DEPOT);
    device.getReplica().getSchema().setPin(2);
    fleet.awaitResult(
        fleet.publishMigration(headquarters, replica -> "INSERT INTO job VALUES ('j3', 'seed')"));
    commitSql(depot, "INSERT INTO job VALUES ('j4', 'logged')");
    revokeStolenDepot();
    receiveForgedEdits();
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "DROP TABLE job"));
    for (File base : headquarters.getDirectory().resolve("bases").toFile().listFiles()) {
      assertThat(base.getName().startsWith("V1-") || base.delete()).isTrue();
    }

    assertThat(syncDevice(device, depot).pullProblem()).isNull();
    assertThat(readJobs(device)).containsExactly("j1=new", "j2=new", "j3=seed", "j4=logged");
  }

  @Test
  void deletesABaseThatTheLogNoLongerContinues() {
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    commitSql(headquarters, "UPDATE job SET note = 'later'");
    Path baseDirectory = headquarters.getDirectory().resolve("bases");
    assertThat(baseDirectory).isNotEmptyDirectory();

    for (int week = 0; week < 7; week++) {
      fleet.skipTime(Duration.ofDays(7));
      fleet.getScheduler().runFor(400_000);
    }

    assertThat(baseDirectory).isEmptyDirectory();
  }

  @Test
  void removesForgedWritesAlthoughAnOwnBatchIsDeleted() {
    revokeStolenDepot();
    receiveForgedEdits();
    commitSql(device, "INSERT INTO job VALUES ('j3', 'own')");
    syncDevice(device, stolen);
    device.getReplica().getDatabase().execute("DELETE FROM _syncline_sealed");

    assertThat(syncDevice(device, headquarters).pullProblem()).contains("syncline skip");
    assertThat(readJobs(device)).containsExactly("j1=new", "j2=new", "j3=own");
  }

  @Test
  void doesNotRebuildAtTheCostOfADeletedOwnBatch() {
    revokeStolenDepot();
    commitSql(device, "INSERT INTO job VALUES ('j3', 'own')");
    syncDevice(device, stolen);
    device.getReplica().getDatabase().execute("DELETE FROM _syncline_sealed");

    for (int round = 0; round < 2; round++) {
      assertThat(syncDevice(device, headquarters).pullProblem()).contains("syncline skip");
      assertThat(readJobs(device)).contains("j3=own");
    }
  }

  @Test
  void rebuildsAfterKeyDestroyedIsWithdrawn() {
    syncDevice(device, stolen);
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) ->
                new Headquarters(environment, site)
                    .revokeSite("stolen", OptionalInt.empty(), true)));
    assertThat(syncDevice(device, headquarters).isSnapshotLoaded()).isFalse();

    revokeStolenDepot();

    assertThat(syncDevice(device, headquarters).isSnapshotLoaded()).isTrue();
  }

  @Test
  void doesNotJoinAtADepotThatWasRevokedBeforeTheEnrollment() {
    revokeStolenDepot();
    SimulatedSite replacement =
        fleet.addHost(
            "replacement", fleet.awaitResult(fleet.enrollSite("replacement", Role.DEPOT)));
    fleet.stopSite(headquarters);

    assertThatThrownBy(() -> fleet.startSite(replacement)).hasMessageContaining("has been revoked");
  }

  @Test
  void doesNotRebuildADeviceThatNeverContactedTheDepot() {
    revokeStolenDepot();
    assertThat(syncDevice(device, headquarters).isSnapshotLoaded()).isFalse();
    assertConverged("j1=new", "j2=new");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14})
  void finishesAfterAPowerLossAndAlwaysShowsOwnEdits(int commitCount) {
    revokeStolenDepot();
    commitSql(device, "INSERT INTO job VALUES ('j3', 'own')");
    receiveForgedEdits();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            assertThat(readJobs(device)).contains("j3=own");
          }
        });

    device.armCrash(CrashKind.POWER_LOSS, commitCount);
    fleet.awaitResult(device.sync(headquarters).handle((result, failure) -> true));
    fleet.setListener(SiteListener.NONE);
    fleet.stopSite(device);
    fleet.startSite(device);

    assertThat(readJobs(device)).contains("j3=own");
    boolean isInterrupted = readJobs(device).contains("forged=x");
    assertConverged("j1=new", "j2=new", "j3=own");
    assertThat(listBackups()).hasSizeBetween(1, isInterrupted ? 1 : 2);
  }

  private List<Path> listBackups() {
    return Stream.of(device.getDirectory().toFile().listFiles())
        .map(File::toPath)
        .filter(file -> file.toString().endsWith(".backup"))
        .toList();
  }

  private void isolateStolenDepot() {
    fleet.getNetwork().blockLink(stolen.getName(), headquarters.getName());
  }

  private void revokeStolenDepot() {
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> new Headquarters(environment, site).revokeSite("stolen")));
    fleet.getScheduler().runFor(5_000);
  }

  private void receiveForgedEdits() {
    commitSql(stolen, FORGED_SQL);
    syncDevice(device, stolen);
    assertThat(readJobs(device)).contains("forged=x", "j1=forged").doesNotContain("j2=new");
  }

  private void assertConverged(String... expectedJobs) {
    fleet.stopSite(stolen);
    fleet.removeSite(stolen);
    settleFleet();
    assertThat(readJobs(headquarters)).containsExactly(expectedJobs);
  }
}
