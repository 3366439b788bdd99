package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A snapshot that cannot be joined lacks a row that the laptop has received from another depot. */
@Tag("full")
class ReplacingSnapshotTest extends SimulatedFleetTestBase {
  private List<SimulatedSite> depots;
  private SimulatedSite laptop;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setDepotHistoryMillis(Duration.ofDays(15).toMillis())
        .setMinSnapshotBacklogBytes(100_000)
        .build();
  }

  @BeforeEach
  void addSites() {
    fleet.createHeadquarters(JOB_SCHEMA);
    depots = List.of(fleet.addSite("depot", Role.DEPOT), fleet.addSite("second-depot", Role.DEPOT));
    laptop = addDevice("laptop");
    commitSql(
        laptop,
        """
        CREATE TABLE local_deleted(id);
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN INSERT INTO local_deleted VALUES (old.id); END""");
    settleFleet();
    fleet.stopSite(fleet.getHeadquarters());
  }

  @Test
  void requestsNewerSnapshotInsteadOfRemovingRows() {
    createBacklog(/* isSnapshotRequired= */ true);
    pullRowsFromHeadquarters(/* largeRowCount= */ 12);
    // The laptop is still relaying these rows when the depot writes its first snapshot.
    fleet.getNetwork().limitBandwidth(depots.get(0).getName(), 3_000_000);

    assertThat(syncAndListDeletedIds()).isEmpty();
  }

  @Test
  void pullsLogIfSnapshotHoldsAppliedBatch() {
    pullRowsFromHeadquarters(/* largeRowCount= */ 0);
    createBacklog(/* isSnapshotRequired= */ false);

    assertThat(syncAndListDeletedIds()).isEmpty();
  }

  @Test
  void keepsRowIfRequiredSnapshotHoldsAppliedBatch() {
    pullRowsFromHeadquarters(/* largeRowCount= */ 0);
    createBacklog(/* isSnapshotRequired= */ true);

    assertThatThrownBy(() -> syncDevice(laptop, depots.get(0)))
        .hasMessageContainingAll("would hide 1 edits", "headquarters");
    assertThat(queryStrings(laptop, "SELECT id FROM job")).contains("b");

    fleet.startSite(fleet.getHeadquarters());
    fleet.getScheduler().runFor(130_000);
    assertThat(syncAndListDeletedIds()).isEmpty();
  }

  private List<String> syncAndListDeletedIds() {
    syncDevice(laptop, depots.get(0));
    assertThat(queryStrings(laptop, "SELECT id FROM job")).contains("a");
    return queryStrings(laptop, "SELECT id FROM local_deleted");
  }

  /**
   * Gives the laptop job b and {@code largeRowCount} others, which the other depots do not receive.
   */
  private void pullRowsFromHeadquarters(int largeRowCount) {
    SimulatedSite headquarters = fleet.getHeadquarters();
    depots.forEach(fleet::stopSite);
    fleet.startSite(headquarters);
    commitSql(headquarters, "INSERT INTO job VALUES ('b', 'new')");
    for (int index = 0; index < largeRowCount; index++) {
      commitSql(headquarters, "REPLACE INTO job VALUES ('c" + index + "', randomblob(1000000))");
    }
    syncDevice(laptop, headquarters);
    assertThat(queryStrings(laptop, "SELECT id FROM job")).contains("b").doesNotContain("a");
    fleet.stopSite(headquarters);
    depots.forEach(fleet::startSite);
    fleet.getScheduler().runFor(30_000);
  }

  /** Writes job a, and lets 30 days pass, so that the depots collect its clock. */
  private void createBacklog(boolean isSnapshotRequired) {
    for (int index = 0; index < 8; index++) {
      commitSql(depots.get(0), "REPLACE INTO job VALUES ('a', hex(randomblob(50000)))");
    }
    fleet.skipTime(Duration.ofDays(30));
    fleet.getScheduler().runFor(130_000);
    if (isSnapshotRequired) {
      depots.forEach(fleet::stopSite);
      depots.forEach(depot -> DatabaseFiles.deleteDatabase(depot.getDirectory().resolve("log.db")));
      depots.forEach(fleet::startSite);
      fleet.getScheduler().runFor(30_000);
    }
  }
}
