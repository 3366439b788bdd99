package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged, missing and unwritable files. */
class LogRepairTest extends SimulatedFleetTestBase {
  private static final String DAMAGE_SECOND_RECORD =
      "UPDATE stream_range SET record = zeroblob(200) WHERE start_offset = 1";

  private SimulatedSite headquarters;
  private SimulatedSite depot;
  private SimulatedSite writer;
  private SimulatedSite reader;

  @BeforeEach
  void addSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    depot = fleet.addSite("depot", Role.DEPOT);
    writer = addDevice("writer");
    reader = addDevice("reader");
  }

  @Test
  void fetchesADamagedRecordAgainFromAPeer() {
    pushThreeBatches();
    executeOnLog(headquarters, DAMAGE_SECOND_RECORD);

    SyncResult result = syncDevice(reader, headquarters);

    assertThat(result.isSnapshotLoaded()).isFalse();
    assertThat(readJobs(reader)).hasSize(3);
    assertThat(executeOnLog(headquarters, "SELECT count(*) FROM damaged_range")).isEqualTo(1);
  }

  @Test
  void recoversTheOnlyCopyOfADamagedRecordFromTheTables() {
    fleet.stopSite(depot);
    pushThreeBatches();
    fleet.stopSite(writer);
    executeOnLog(headquarters, DAMAGE_SECOND_RECORD);

    fleet.startSite(depot);
    fleet.getScheduler().runFor(30_000);
    syncDevice(reader, depot);

    assertThat(readJobs(reader)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log.db", "data.db"})
  void depotReplacesALostFile(String fileName) throws IOException {
    pushThreeBatches();
    deleteDatabase(depot, fileName);

    depot.start();
    fleet.waitUntil("the depot listens", () -> depot.findDepot().isPresent());

    assertThat(syncDevice(reader, depot).isSnapshotLoaded()).isFalse();
    assertThat(readJobs(reader)).hasSize(3);
    settleFleet();
  }

  @ParameterizedTest
  @ValueSource(strings = {"log.db", "data.db"})
  void deviceReplacesALostFile(String fileName) throws IOException {
    pushThreeBatches();
    deleteDatabase(writer, fileName);
    fleet.startSite(writer);

    syncDevice(writer);
    commitSql(writer, "INSERT INTO job VALUES ('j3', 'new')");

    settleFleet();
    assertThat(readJobs(reader)).hasSize(4);
  }

  @Test
  void confirmsNothingThatItCannotWrite() {
    executeOnLog(
        headquarters,
        "CREATE TRIGGER fail_write BEFORE INSERT ON stream_range BEGIN SELECT RAISE(ROLLBACK, 'disk is full'); END");
    commitSql(writer, "INSERT INTO job VALUES ('j1', 'new')");

    assertThatThrownBy(() -> syncDevice(writer, headquarters)).hasMessageContaining("disk is full");
    assertThat(writer.getReplica().getStatus().pendingEditCount()).isEqualTo(1);
    assertThat(syncDevice(writer, headquarters, depot).depotName()).isEqualTo("depot");
    assertThat(headquarters.findDepot().orElseThrow().getStats().problem())
        .contains("disk is full");

    executeOnLog(headquarters, "DROP TRIGGER fail_write");
    settleFleet();
  }

  private void pushThreeBatches() {
    for (int index = 0; index < 3; index++) {
      commitSql(writer, Text.format("INSERT INTO job VALUES ('j%d', 'new')", index));
      syncDevice(writer, headquarters);
    }
    fleet.getScheduler().runFor(2_000);
  }

  private void deleteDatabase(SimulatedSite site, String fileName) throws IOException {
    fleet.stopSite(site);
    Files.delete(site.getDirectory().resolve(fileName));
    site.clearUnsyncedWrites();
  }

  private static long executeOnLog(SimulatedSite site, String sql) {
    try (Database log = Database.open(site.getDirectory().resolve("log.db"), site.getHost())) {
      return log.queryLong(sql);
    }
  }
}
