package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Sites that await the corrections of late edits, with and without headquarters. */
@Tag("full")
class CorrectionWaitTest extends SimulatedFleetTestBase {
  private static final long RETENTION_MILLIS = 300_000;

  private SimulatedSite headquarters;
  private SimulatedSite depot;
  private SimulatedSite laptop;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder().setRetentionMillis(RETENTION_MILLIS).build();
  }

  @BeforeEach
  void addSites() {
    headquarters =
        fleet.createHeadquarters(
            JOB_SCHEMA + "; CREATE TABLE memo(text TEXT PRIMARY KEY NOT NULL)");
    depot = fleet.addSite("depot", Role.DEPOT);
    fleet.addSite("south", Role.DEPOT);
    laptop = addDevice("laptop");
    commitSql(laptop, "INSERT INTO job VALUES ('a', 'new')");
    settleFleet();
  }

  @Test
  void oneRoundPushesAndMigratesWithTheCorrection() {
    commitSql(laptop, "INSERT INTO job VALUES ('b', 'done')");
    publishKeyChange();
    commitSql(headquarters, "INSERT INTO job(id, state) VALUES ('c', 'new')");
    Set<Boolean> visibilities = observeOwnRow();

    SyncResult result = syncDevice(laptop, depot);

    assertThat(result.schemaVersion()).isEqualTo(2);
    assertThat(result.pushedEditCount()).isOne();
    assertThat(readJobs(laptop)).containsExactly("a=new", "b=done", "c=new");
    assertThat(visibilities).containsExactly(true);
    settleFleet();
  }

  @Test
  void fleetWithoutHeadquartersSyncsAllThatFits() {
    SimulatedSite colleague = addDevice("colleague");
    SimulatedSite memoAuthor = addDevice("memo-author");
    settleFleet();
    commitSql(laptop, "INSERT INTO job VALUES ('b', 'done')");
    commitSql(colleague, "UPDATE job SET state = 'open'");
    commitSql(memoAuthor, "INSERT INTO memo VALUES ('late')");
    publishKeyChange();
    fleet.stopSite(headquarters);

    syncDevice(laptop, depot);
    syncDevice(memoAuthor, depot);
    syncDevice(colleague, depot);

    assertThat(readJobs(colleague)).containsExactly("a=open", "b=done");
    assertThat(colleague.getReplica().findCorrectionWait()).isPresent();
    assertThat(memoAuthor.getReplica().getSchema().getVersion()).isEqualTo(2);
    assertThat(queryStrings(colleague, "SELECT * FROM memo")).containsExactly("late");
    assertThat(queryStrings(depot, "SELECT * FROM memo")).containsExactly("late");
    assertThat(queryStrings(depot, "SELECT DISTINCT reason FROM syncline_quarantine"))
        .containsExactly("correction");
    assertThat(depot.getReplica().getQuarantine().listMissingPredecessors()).isEmpty();
    fleet.startSite(headquarters);
    settleFleet();
    assertThat(readJobs(depot)).containsExactly("a=open", "b=done");
  }

  @Test
  void depotKeepsShowingItsOwnLateEdit() {
    fleet.stopSite(depot);
    publishKeyChange();
    fleet.stopSite(headquarters);
    commitSql(depot, "INSERT INTO job VALUES ('b', 'done')");
    fleet.startSite(depot);
    fleet.waitUntil("the depot waits", () -> depot.getReplica().findCorrectionWait().isPresent());

    assertThat(readJobs(depot)).containsExactly("a=new", "b=done");
    fleet.startSite(headquarters);
    settleFleet();
    assertThat(readJobs(depot)).containsExactly("a=new", "b=done");
  }

  @Test
  void deviceBehindRetentionLoadsOnlySnapshotWithItsCorrection() {
    commitSql(laptop, "INSERT INTO job VALUES ('b', 'done')");
    publishKeyChange();
    commitSql(headquarters, "INSERT INTO job(id, state) VALUES ('c', 'new')");
    fleet.getScheduler().runFor(2 * RETENTION_MILLIS);
    fleet.stopSite(headquarters);
    Set<Boolean> visibilities = observeOwnRow();

    assertThatThrownBy(() -> syncDevice(laptop, depot)).hasMessageContaining("late edits");
    assertThat(
            depot
                .getDirectory()
                .resolve("snapshots")
                .toFile()
                .list((parent, name) -> name.startsWith("served-")))
        .isNullOrEmpty();
    fleet.startSite(headquarters);
    fleet.getScheduler().runFor(40_000);

    assertThat(syncDevice(laptop, depot).isSnapshotLoaded()).isTrue();
    assertThat(readJobs(laptop)).containsExactly("a=new", "b=done", "c=new");
    assertThat(visibilities).containsExactly(true);
    settleFleet();
  }

  @Test
  void waitsEndWithTheCorrectionPeriod() {
    commitSql(laptop, "INSERT INTO job VALUES ('b', 'done')");
    publishKeyChange();
    fleet.stopSite(headquarters);
    assertThat(syncDevice(laptop, depot).schemaVersion()).isOne();

    fleet.skipTime(Duration.ofDays(91));
    fleet.getScheduler().runFor(40_000);

    assertThat(syncDevice(laptop, depot).schemaVersion()).isEqualTo(2);
    assertThat(depot.getReplica().getStatus().quarantinedEditCount()).isZero();
    assertThat(laptop.getReplica().getStatus().droppedValueCount()).isPositive();
  }

  /** Its chain has a batch of the new version before the late one. */
  @Test
  void restoredDeviceWaitsAndIsConfirmed() {
    Path image = directory.resolve("image");
    laptop.writeImage(image);
    publishKeyChange();
    syncDevice(laptop, depot);
    commitSql(laptop, "INSERT INTO memo VALUES ('migrated')");
    settleFleet();
    fleet.stopSite(laptop);
    laptop.restoreImage(image);
    fleet.startSite(laptop);
    commitSql(laptop, "INSERT INTO job VALUES ('b', 'done')");
    Set<Boolean> visibilities = observeOwnRow();

    settleFleet();

    assertThat(readJobs(depot)).containsExactly("a=new", "b=done");
    assertThat(visibilities).containsExactly(true);
  }

  private void publishKeyChange() {
    fleet.awaitResult(
        fleet.publishMigration(
            headquarters,
            replica ->
                """
                CREATE TABLE new_job(number INTEGER PRIMARY KEY, id TEXT, state TEXT);
                INSERT INTO new_job(id, state) SELECT id, state FROM job;
                DROP TABLE job;
                ALTER TABLE new_job RENAME TO job"""));
    fleet.getScheduler().runFor(10_000);
  }

  /** Returns a set to which each commit of the laptop adds whether it shows its late row. */
  private Set<Boolean> observeOwnRow() {
    Set<Boolean> visibilities = new HashSet<>();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            if (site.equals(laptop)) {
              try (Database reader =
                  Database.openReadOnly(site.getDirectory().resolve("data.db"))) {
                visibilities.add(reader.queryLong("SELECT 1 FROM job WHERE id = 'b'") != 0);
              }
            }
          }
        });
    return visibilities;
  }
}
