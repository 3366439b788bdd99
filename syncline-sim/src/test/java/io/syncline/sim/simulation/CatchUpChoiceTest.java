package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A long backlog is loaded as a snapshot on a fast link, and as its changed rows on a slow one. */
@Tag("full")
class CatchUpChoiceTest extends SimulatedFleetTestBase {
  private static final String INSERT_JOBS =
      """
      WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < %d)
      INSERT INTO job SELECT '%s' || i, hex(randomblob(%d)) FROM n""";

  private static final int CHANGE_FRAME_KIBIBYTES = 256;

  private SimulatedSite headquarters;
  private SimulatedSite device;
  private long receivedByteCount;

  /** Ranges in transit still arrive after the choice, so the minimum is far below each backlog. */
  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setMinSnapshotBacklogBytes(10_000)
        .setMergeNanosPerEdit(1_000_000)
        .build();
  }

  @BeforeEach
  void createSites() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(headquarters, Text.format(INSERT_JOBS, 5_000, "base", 500));
    headquarters.getReplica().getDatabase().checkpointWal();
    device = addDevice("device");
    syncDevice(device);
    commitSql(device, "INSERT INTO job VALUES ('own', 'unsent')");
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                receivedByteCount += destination.equals("device") ? frame.length : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "5000, 12500000, true, false",
    "5000, 200000, true, true",
    "10, 200000, false, false"
  })
  void choosesByBacklogAndSpeedOfLink(
      int editCount,
      long bytesPerSecond,
      boolean isSnapshotExpected,
      boolean areChangedRowsExpected) {
    commitSql(headquarters, Text.format(INSERT_JOBS, editCount, "backlog", 200_000 / editCount));
    fleet.getNetwork().limitBandwidth(device.getName(), bytesPerSecond);

    SyncResult result = syncDevice(device);

    assertThat(result.isSnapshotLoaded()).isEqualTo(isSnapshotExpected);
    assertThat(hasChangeFile()).isEqualTo(areChangedRowsExpected);
    assertThat(readJobs(device)).hasSize(5_001 + editCount).contains("own=unsent");
    settleFleet();
  }

  @Test
  void pushesBeforeSnapshotAndResumesChangedRowsWithLateEdit() {
    SimulatedSite late = addDevice("late");
    commitSql(late, "UPDATE job SET state = 'late' WHERE id = 'base1'");
    commitSql(headquarters, "UPDATE job SET state = 'seen' WHERE id = 'base2'");
    syncDevice(device);
    syncDevice(late);
    commitSql(device, "INSERT INTO job VALUES ('urgent', 'unsent')");
    commitSql(headquarters, Text.format(INSERT_JOBS, 5_000, "backlog", 40));
    fleet.getNetwork().limitBandwidth(device.getName(), 200_000);
    receivedByteCount = 0;
    // A varying number of chunks of the cancelled snapshot precede the changed rows.
    long[] changeFrameCount = {0};
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                changeFrameCount[0] += frame.length >> 10 == CHANGE_FRAME_KIBIBYTES ? 1 : 0);

    CompletableFuture<SyncResult> round = device.sync();
    fleet.waitUntil("the changed rows are written", this::hasChangeFile);
    assertThat(readJobs(headquarters)).contains("urgent=unsent");
    fleet.waitUntil("most changed rows have arrived", () -> changeFrameCount[0] >= 8);
    device.getDatabase().execute("UPDATE job SET state = 'saved' WHERE id = 'base3'");
    fleet.getNetwork().resetConnections(device.getName());

    assertThat(fleet.awaitResult(round).isSnapshotLoaded()).isTrue();
    assertThat(receivedByteCount).isLessThan(10_000_000);
    assertThat(changeFrameCount[0]).as("full frames for 2.9 MB").isBetween(11L, 12L);
    assertThat(readJobs(device)).contains("base1=late", "base2=seen", "base3=saved");
    settleFleet();
  }

  @Test
  void restoredDevicePullsTheLogAndListsItsLostWrite() {
    Path image = directory.resolve("image");
    device.writeImage(image);
    commitSql(device, "UPDATE job SET state = 'lost' WHERE id = 'base1'");
    commitSql(headquarters, "DELETE FROM job WHERE id = 'base1'");
    commitSql(headquarters, Text.format(INSERT_JOBS, 5_000, "backlog", 40));
    syncDevice(device);
    fleet.stopSite(device);
    device.restoreImage(image);
    fleet.startSite(device);
    fleet.getScheduler().runFor(10_000);

    assertThat(syncDevice(device).isSnapshotLoaded()).isFalse();

    assertThat(queryStrings(device, "SELECT lost_value FROM syncline_conflicts"))
        .containsExactly("lost");
    settleFleet();
  }

  private boolean hasChangeFile() {
    return Stream.of(headquarters.getDirectory().resolve("snapshots").toFile().list())
        .anyMatch(name -> name.contains(".changes-"));
  }
}
