package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A device has the only copy of edits from an isolated depot, which dies and is revoked. */
class RemovedEditQueueTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite depot;
  private SimulatedSite device;
  private SimulatedSite author;

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'new'), ('b', 'new'), ('c', 'new')");
    depot = fleet.addSite("north", Role.DEPOT);
    device = addDevice("device");
    author = addDevice("author");
    settleFleet();
    fleet.getNetwork().blockLink(depot.getName(), headquarters.getName());
  }

  @Test
  void listsAnOwnEditThatARestoredDeviceHasRegained() {
    Path image = directory.resolve("image");
    device.writeImage(image);
    commitSql(device, "DELETE FROM job WHERE id > 'a'");
    syncDevice(device, depot);
    fleet.stopSite(device);
    device.restoreImage(image);
    fleet.startSite(device);
    syncDevice(device, depot);
    revokeDepot();

    rebuildDevice();

    assertThat(releaseEdits()).isEqualTo(2);
    assertThat(readJobs(device)).containsExactly("a=new");
  }

  @Test
  void listsEveryKindOfEditWithoutTheLog() {
    commitSql(
        depot,
        """
        UPDATE job SET state = 'updated' WHERE id = 'a'; DELETE FROM job WHERE id > 'a';
        INSERT INTO job VALUES ('c', 'replaced'), ('d', 'inserted')""");
    syncDevice(device, depot);
    commitSql(device, "UPDATE job SET state = 'own' WHERE id = 'd'");
    deleteDeviceLog();
    revokeDepot();
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));

    rebuildDevice();

    assertThat(releaseEdits()).isEqualTo(4);
    assertThat(readJobs(device)).containsExactly("a=updated", "c=replaced", "d=own");
  }

  @Test
  void listsAReconstructedEditUntilItsAuthorSendsIt() {
    commitSql(author, "UPDATE job SET state = 'done' WHERE id = 'a'");
    syncDevice(author, depot);
    syncDevice(device, depot);
    deleteDeviceLog();
    revokeDepot();

    rebuildDevice();

    assertThat(headquarters.getReplica().getStatus().quarantinedEditCount()).isOne();
    settleFleet();
    assertThat(releaseEdits()).isZero();
    assertThat(readJobs(device)).contains("a=done");
  }

  @Test
  void releasesNoValueOfAnotherAuthor() {
    commitSql(author, "INSERT INTO job VALUES ('d', 'inserted')");
    syncDevice(author, depot);
    commitSql(depot, "UPDATE job SET state = 'unverified' WHERE id = 'd'");
    syncDevice(device, depot);
    deleteDeviceLog();
    revokeDepot();
    rebuildDevice();

    assertThat(releaseEdits(siteId -> siteId == author.getReplica().getSiteId())).isOne();

    assertThat(queryStrings(headquarters, "SELECT id FROM job WHERE state IS NOT 'unverified'"))
        .contains("d");
    syncDevice(author, headquarters);
    syncDevice(device, headquarters);
    for (SimulatedSite site : List.of(headquarters, author, device)) {
      assertThat(readJobs(site)).contains("d=inserted");
    }
  }

  @Test
  void listsWritesOfATransformedColumnWithoutTheLog() {
    commitSql(
        depot,
        "UPDATE job SET state = 'updated' WHERE id = 'a'; INSERT INTO job VALUES ('d', 'inserted')");
    syncDevice(device, depot);
    deleteDeviceLog();
    revokeDepot();
    for (String expression : List.of("replace(state, 'ed', 'ing')", "replace(state, 't', 'T')")) {
      fleet.awaitResult(
          fleet.publishMigration(headquarters, replica -> "UPDATE job SET state = " + expression));
    }

    rebuildDevice();

    assertThat(releaseEdits()).isEqualTo(2);
    assertThat(readJobs(device)).containsExactly("a=updaTing", "b=new", "c=new", "d=inserTing");
  }

  @ParameterizedTest
  @CsvSource({"false, 70", "true, 1"})
  @Tag("full")
  void listsAnEditWhoseRestoredAuthorHasWrittenAgain(boolean isLogLost, int batchCount) {
    Path image = directory.resolve("image");
    author.writeImage(image);
    commitSql(author, "INSERT INTO job VALUES ('d', 'inserted')");
    syncDevice(author, depot);
    syncDevice(device, depot);
    if (isLogLost) {
      deleteDeviceLog();
    }
    revokeDepot();
    fleet.stopSite(author);
    author.restoreImage(image);
    fleet.startSite(author);
    for (int index = 0; index < batchCount; index++) {
      commitSql(
          author,
          "REPLACE INTO job VALUES ('a', 'old'); UPDATE job SET state = 'new' WHERE id = 'a'");
      syncDevice(author, headquarters);
    }

    rebuildDevice();
    commitSql(author, "UPDATE job SET state = 'later' WHERE id = 'a'");
    syncDevice(author, headquarters);

    assertThat(releaseEdits()).isOne();
    assertThat(readJobs(device)).contains("a=later", "d=inserted");
  }

  @Test
  void appliesUpdateOfALostRowTogetherWithItsDelete() {
    SimulatedSite reader = addDevice("reader");
    updateRowOfIsolatedDepot();
    commitSql(device, "DELETE FROM job WHERE id = 'd'");
    deleteDeviceLog();
    revokeDepot();

    syncDevice(device, headquarters);
    syncDevice(reader, headquarters);

    for (SimulatedSite site : List.of(headquarters, reader, device)) {
      assertThat(readJobs(site)).containsExactly("a=done", "b=new", "c=new");
    }
  }

  @Test
  void appliesEditsThatAwaitAnInsertWhichNoDepotHas() {
    SimulatedSite reader = addDevice("reader");
    updateRowOfIsolatedDepot();
    deleteDeviceLog();
    syncDevice(device, headquarters);
    revokeDepot();
    syncDevice(reader, headquarters);
    assertThat(readJobs(reader)).contains("a=new");

    fleet.getScheduler().runFor(11 * 60_000);
    syncDevice(reader, headquarters); // The end of this round proves that no depot has the INSERT.
    syncDevice(reader, headquarters);

    for (SimulatedSite site : List.of(headquarters, reader)) {
      assertThat(readJobs(site)).containsExactly("a=done", "b=new", "c=new");
    }
  }

  private void updateRowOfIsolatedDepot() {
    commitSql(author, "INSERT INTO job VALUES ('d', 'lost')");
    syncDevice(author, depot);
    syncDevice(device, depot);
    commitSql(device, "UPDATE job SET state = 'done' WHERE id IN ('a', 'd')");
    syncDevice(device, depot);
  }

  private void deleteDeviceLog() {
    fleet.stopSite(device);
    DatabaseFiles.deleteDatabase(device.getDirectory().resolve("log.db"));
    fleet.startSite(device);
  }

  private void revokeDepot() {
    fleet.stopSite(depot);
    fleet.removeSite(depot);
    fleet.getScheduler().runFor(30_000);
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) -> new Headquarters(environment, site).revokeSite("north")));
  }

  private void rebuildDevice() {
    assertThat(syncDevice(device, headquarters).pullProblem()).isNull();
    assertThat(readJobs(device)).containsExactly("a=new", "b=new", "c=new");
    fleet.getScheduler().runFor(5_000);
  }

  private long releaseEdits() {
    long editCount = releaseEdits(siteId -> true);
    settleFleet();
    return editCount;
  }

  private long releaseEdits(IntPredicate isReleasedAuthor) {
    Replica replica = headquarters.getReplica();
    long editCount =
        new UnverifiedBatches(replica.getDatabase())
            .releaseBatches(
                isReleasedAuthor,
                new UnverifiedBatches.Sender(
                    replica.getSiteId(), replica.getSchema(), headquarters.getHost()));
    fleet.getScheduler().runFor(10_000);
    return editCount;
  }
}
