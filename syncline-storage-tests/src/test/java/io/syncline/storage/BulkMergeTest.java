package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges with enough rows for grouped inserts, clock read-ahead and the prefetcher. */
class BulkMergeTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica first;
  private Replica second;

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT)");
    first = fleet.createReplica();
    second = fleet.createReplica();
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @Test
  void overwritesRowsWithoutClocksInsideGroups() {
    mergeBatches(second, insertJobs(fleet.createReplica(), 1_000, "old"));
    // Adopted rows have no clock either.
    fleet.executeSql(second, "DELETE FROM _syncline_clock_run");
    mergeBatches(second, insertJobs(first, 2_000, "new"));

    assertThat(queryRows(second, "SELECT state, count(*) FROM job GROUP BY state"))
        .containsExactly("'new',2000");
  }

  @Test
  void firesLocalTriggerOncePerRowWithItsOwnConflictPolicy() {
    fleet.executeSql(
        second,
        """
        CREATE TABLE local_last(slot PRIMARY KEY, id, count);
        CREATE TRIGGER local_audit AFTER INSERT ON JOB BEGIN
          INSERT OR REPLACE INTO local_last
          VALUES (0, NEW.id, 1 + coalesce((SELECT count FROM local_last), 0));
        END""");
    mergeBatches(second, insertJobs(first, 1_000, "new"));

    assertThat(queryRows(second, "SELECT id, count FROM local_last")).containsExactly("1000,1000");
  }

  @Test
  void holdsBatchWhoseGroupIsRejectedByLocalIndex() {
    fleet.executeSql(second, "CREATE UNIQUE INDEX local_state ON job(state) WHERE id IN (40, 41)");
    mergeBatches(second, insertJobs(first, 1_000, "new"));

    assertThat(queryRows(second, "SELECT count(*) FROM job")).containsExactly("0");
    assertThat(second.getStatus().quarantinedEditCount()).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 97, 1_009, 20_011})
  @Tag("full")
  void findsEachClockAtAnyDistanceBetweenKeys(int stride) {
    mergeBatches(second, insertJobs(first, 60_000, "new"));
    String condition = " WHERE id % " + stride + " = 0";
    Batch earlier = fleet.commitBatch(first, "UPDATE job SET state = 'a', note = 'a'" + condition);
    fleet.advanceClock(10_000);
    Batch later = fleet.commitBatch(second, "UPDATE job SET state = 'b'" + condition);
    mergeBatches(first, later);
    mergeBatches(second, earlier);

    assertThat(
            queryRows(
                second, "SELECT state, note, count(*) FROM job" + condition + " GROUP BY 1, 2"))
        .containsExactly("'b','a'," + 60_000 / stride);
    assertThat(second.computeDigest().hash()).isEqualTo(first.computeDigest().hash());
  }

  private Batch insertJobs(Replica author, int rowCount, String state) {
    return fleet.commitBatch(
        author,
        Text.format(
            """
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < %d)
        INSERT INTO job SELECT id, '%s', NULL FROM ids""",
            rowCount, state));
  }
}
