package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.AppliedBatches;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Chains that are longer than the number of hashes that a replica keeps per site. */
class AppliedBatchesTest {
  private static final String SELECT_SIZE = "SELECT sum(length(record)) FROM _syncline_chain";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica author;
  private Replica reader;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, hours INTEGER)");
    author = fleet.createReplica();
    reader = fleet.createReplica();
    mergeBatches(reader, fleet.commitBatch(author, "INSERT INTO job VALUES (1, 0)"));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void keepsConstantSizeAndIgnoresOldDuplicates() {
    Batch[] older = commitBatches();
    mergeBatches(reader, older);
    long byteCount = reader.getDatabase().queryLong(SELECT_SIZE);
    Batch[] newer = commitBatches();
    mergeBatches(reader, newer);

    assertThat(reader.getDatabase().queryLong(SELECT_SIZE)).isLessThan(byteCount * 11 / 10);
    assertThat(mergeBatches(reader, newer).getAppliedEditCount()).isZero();
    assertThat(mergeBatches(reader, older[5]).getHeldEditCount()).isZero();
    assertThat(queryRows(reader, "SELECT hours FROM job")).containsExactly("160");
  }

  @Test
  void appliesForkOfForgottenBatchInOrder() {
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(author.getDatabase(), backupFile);
    mergeBatches(reader, commitBatches());
    try (Replica restored = Replica.open(backupFile, fleet)) {
      Batch first = fleet.commitBatch(restored, "INSERT INTO job VALUES (2, 0)");
      Batch second = fleet.commitBatch(restored, "INSERT INTO job VALUES (3, 0)");

      assertThat(mergeBatches(reader, second).getHeldEditCount()).isEqualTo(1);
      assertThat(mergeBatches(reader, first).getAppliedEditCount()).isEqualTo(1);
      assertThat(reader.replayBatches().getAppliedEditCount()).isEqualTo(1);
    }
  }

  @Test
  void appliesAForkedPredecessorThatArrivesWithADuplicate() {
    Path cloneFile = directory.resolve("clone.db");
    DatabaseFiles.copyPages(author.getDatabase(), cloneFile);
    try (Replica clone = Replica.open(cloneFile, fleet)) {
      Batch first = fleet.commitBatch(clone, "INSERT INTO job VALUES (2, 0)");
      Batch second = fleet.commitBatch(clone, "INSERT INTO job VALUES (3, 0)");
      mergeBatches(reader, commitBatches());
      mergeBatches(reader, second);

      mergeBatches(reader, first, second);

      assertThat(queryRows(reader, "SELECT id FROM job")).containsExactly("1", "2", "3");
    }
  }

  @Test
  void keepsOneBatchOfAnIdleSite() {
    Batch[] batches = commitBatches();
    mergeBatches(reader, batches);
    AppliedBatches applied = new AppliedBatches(reader.getDatabase());
    Map<Integer, Long> maxClocks = applied.getMaxClocks();

    applied.trimIdleChains(
        reader.getSiteId(), fleet.getEpochMillis() + Duration.ofDays(36).toMillis());

    // One entry, and the three segments of one process.
    assertThat(reader.getDatabase().queryLong(SELECT_SIZE)).isLessThan(50 + 3 * 9);
    assertThat(applied.getMaxClocks()).isEqualTo(maxClocks);
    assertThat(mergeBatches(reader, batches).getAppliedEditCount()).isZero();
    assertThat(
            mergeBatches(reader, fleet.commitBatch(author, "DELETE FROM job"))
                .getAppliedEditCount())
        .isEqualTo(1);
  }

  @Test
  void deletesAnOwnBatchThatExceedsOneTransaction() {
    fleet.commitBatch(author, "INSERT INTO job VALUES (2, randomblob(20000000))");
    author.getSealedBatches().recordReceipt(1, 2, 7, 2);

    author.getSealedBatches().deleteReplicated(Map.of(7L, 2L), Long.MAX_VALUE);

    assertThat(author.getDatabase().queryLong("SELECT count(*) FROM _syncline_body")).isZero();
  }

  private Batch[] commitBatches() {
    return Stream.generate(() -> fleet.commitBatch(author, "UPDATE job SET hours = hours + 1"))
        .limit(80)
        .toArray(Batch[]::new);
  }
}
