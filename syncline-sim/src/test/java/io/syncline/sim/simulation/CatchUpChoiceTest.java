package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The same backlog is loaded as a snapshot on a fast link, and from the log on a slow one. */
class CatchUpChoiceTest extends SimulatedFleetTestBase {
  private static final String INSERT_JOBS =
      """
      WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 5000)
      INSERT INTO job SELECT '%s' || i, hex(randomblob(%d)) FROM n""";

  /** The snapshot is then faster from about 70 kB/s. */
  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setMinSnapshotBacklogBytes(100_000)
        .setMergeNanosPerEdit(8_000_000)
        .build();
  }

  @ParameterizedTest
  @CsvSource({"12500000, true", "20000, false"})
  void choosesBySpeedOfLink(long bytesPerSecond, boolean isSnapshotExpected) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(headquarters, Text.format(INSERT_JOBS, "base", 500));
    headquarters.getReplica().getDatabase().checkpointWal();
    SimulatedSite device = addDevice("device");
    syncDevice(device);
    commitSql(device, "INSERT INTO job VALUES ('own', 'unsent')");
    commitSql(headquarters, Text.format(INSERT_JOBS, "backlog", 40));
    fleet.getScheduler().runFor(5_000);
    fleet.getNetwork().limitBandwidth(device.getName(), bytesPerSecond);

    SyncResult result = syncDevice(device);

    assertThat(result.isSnapshotLoaded()).isEqualTo(isSnapshotExpected);
    assertThat(readJobs(device)).hasSize(10_001).contains("own=unsent");
    settleFleet();
  }
}
