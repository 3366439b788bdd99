package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A late laptop sees its backlog before it loads the later edits as a snapshot. A snapshot of its 2
 * MB file takes the time of about 1,000 edits, so the prefix from the log has about 500.
 */
@Tag("full")
class BacklogBeforeSnapshotTest extends SimulatedFleetTestBase {
  private static final int BATCH_EDIT_COUNT = 100;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setFirstPartEditCount(150)
        .setMaxRangeBytes(500)
        .setMinSnapshotBacklogBytes(0)
        .setMergeNanosPerEdit(20_000)
        .build();
  }

  @ParameterizedTest
  @CsvSource({"100, 5000, true", "400, 5000, true", "400, 700, false"})
  void showsBacklogFirstAndSucceedsWithEverything(
      int backlogEditCount, int laterEditCount, boolean isSnapshotExpected) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(
        headquarters,
        ScenarioSize.defineSeries(10)
            + "INSERT INTO job SELECT 'base' || value, hex(zeroblob(50000)) FROM series");
    headquarters.getReplica().getDatabase().checkpointWal();
    SimulatedSite laptop = addDevice("laptop");
    syncDevice(laptop);
    commitBatches(headquarters, "backlog", backlogEditCount / BATCH_EDIT_COUNT, BATCH_EDIT_COUNT);
    commitBatches(headquarters, "later", 5, laterEditCount / 5);
    List<Long> countsWithBacklog = new ArrayList<>();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            if (countJobs(laptop, "backlog") == backlogEditCount) {
              countsWithBacklog.add(countJobs(laptop, "later"));
            }
          }
        });

    SyncResult result = fleet.awaitResult(laptop.sync());

    fleet.setListener(SiteListener.NONE);
    assertThat(countsWithBacklog.get(0))
        .as("later edits merged with the backlog")
        .isLessThan(laterEditCount);
    assertThat(result.isSnapshotLoaded()).isEqualTo(isSnapshotExpected);
    assertThat(countJobs(laptop, "later")).isEqualTo(laterEditCount);
  }

  private void commitBatches(
      SimulatedSite depot, String prefix, int batchCount, int batchEditCount) {
    for (int index = 0; index < batchCount; index++) {
      commitSql(
          depot,
          ScenarioSize.defineSeries(batchEditCount)
              + Text.format(
                  "INSERT INTO job SELECT '%s-%d-' || (value * value * 7919), iif(%b, printf('%%x%%x%%x', value * value * value * 2654435761, value * value * 40503123457, value * 97531864201357), 'open') FROM series",
                  prefix, index, prefix.equals("backlog")));
    }
  }

  private long countJobs(SimulatedSite site, String prefix) {
    return Long.parseLong(
        queryStrings(site, "SELECT count(*) || '' FROM job WHERE id GLOB '" + prefix + "*'")
            .get(0));
  }
}
