package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A simulated fleet for each test, and the steps from which the scenarios are written. */
abstract class SimulatedFleetTestBase {
  static final String JOB_SCHEMA = "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT)";
  static final Duration TWO_HOURS = Duration.ofHours(2);

  @TempDir Path directory;
  private NodeLog log;
  SimulatedFleet fleet;

  @BeforeEach
  void createFleet() {
    log = new NodeLog(record -> fleet.getScheduler().getTrace().recordNote(record.getMessage()));
    fleet = new SimulatedFleet(directory, 1, createSettings());
  }

  SyncSettings createSettings() {
    return SyncSettings.DEFAULT.toBuilder().setLocalPollMillis(200).build();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
    log.close();
  }

  SimulatedSite addDevice(String name) {
    return fleet.addSite(name, Role.DEVICE);
  }

  /** Commits {@code sql}, then lets ten seconds pass, so that the next edit is clearly later. */
  void commitSql(SimulatedSite site, String sql) {
    Database database = site.getReplica().getDatabase();
    database.runInTransaction(() -> database.executeScript(sql));
    fleet.getScheduler().runFor(10_000);
  }

  SyncResult syncDevice(SimulatedSite device, SimulatedSite... depots) {
    return fleet.awaitResult(device.sync(depots));
  }

  static void setClockOffset(SimulatedSite site, Duration offset) {
    site.getHost().setWallOffsetMillis(offset.toMillis());
  }

  static List<String> queryStrings(SimulatedSite site, String sql) {
    return site.getReplica().getDatabase().queryList(sql, row -> row.getString(0));
  }

  static List<String> readJobs(SimulatedSite site) {
    return queryStrings(site, "SELECT id || '=' || state FROM job ORDER BY id");
  }

  /** Syncs every device twice, and checks that all replicas are then identical and drained. */
  void settleFleet() {
    for (int passIndex = 0; passIndex < 2; passIndex++) {
      fleet.getScheduler().runFor(40_000);
      fleet.getSites().stream().filter(site -> !site.isDepot()).forEach(this::syncDevice);
    }
    fleet.getScheduler().runFor(10_000);
    for (SimulatedSite site : fleet.getSites()) {
      assertThat(site.getReplica().computeDigest())
          .as(site.getName())
          .isEqualTo(fleet.getHeadquarters().getReplica().computeDigest());
      assertThat(site.getReplica().getStatus().pendingEditCount()).as(site.getName()).isZero();
      assertThat(site.getReplica().getStatus().quarantinedEditCount())
          .as("%s lists only edits that await an operator", site.getName())
          .isEqualTo(
              site.getReplica()
                  .getDatabase()
                  .queryLong(
                      "SELECT sum(edit_count) FROM syncline_quarantine WHERE reason = 'revoked_depot'"));
    }
  }
}
