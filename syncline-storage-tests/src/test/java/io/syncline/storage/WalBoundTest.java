package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("full")
class WalBoundTest {
  private static final long MAX_WAL_BYTES = 16_000_000;
  private static final int ROW_BYTES = 3_000;

  /** Each row takes one page. */
  private static final int ROW_COUNT = 16_000;

  private ReplicaFixture fleet;
  private Replica author;
  private Replica depot;

  @BeforeEach
  void createReplicas(@TempDir Path directory) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB)");
    author = fleet.createReplica();
    depot = Replica.open(fleet.createReplica().getDatabase().getFile(), fleet);
    // Checkpoints run only when a merge waits for one, as under a sustained load.
    depot.setExecutors(new StorageExecutors(Runnable::run, 1, checkpoint -> {}));
    depot.limitWalSize(MAX_WAL_BYTES);
  }

  @AfterEach
  void closeReplicas() {
    depot.close();
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({"PAGE, 100", "PAGE, 2000", "SQL, 100"})
  void mergesFourTimesTheBoundWithinIt(WriterMode mode, int batchRowCount) {
    depot.setWriterMode(mode);
    List<Batch> batches = commitBatches(ROW_COUNT, batchRowCount);
    int callBatchCount = mode == WriterMode.SQL ? 4 : batches.size();

    for (int index = 0; index < batches.size(); index += callBatchCount) {
      depot.mergeBatches(batches.subList(index, index + callBatchCount), Map.of());
    }

    assertThat(depot.getDatabase().getWalFile().toFile().length()).isLessThan(MAX_WAL_BYTES);
    assertThat(depot.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
  }

  @Test
  void waitsForReaderInsteadOfExceedingTheBound() throws Exception {
    depot.setWriterMode(WriterMode.PAGE);
    List<Batch> batches = commitBatches(ROW_COUNT / 2, 500);
    FutureTask<MergeResult> merge = new FutureTask<>(() -> depot.mergeBatches(batches, Map.of()));
    Thread thread = new Thread(merge);
    try (Database reader = Database.open(depot.getDatabase().getFile(), fleet)) {
      reader.executeScript("BEGIN; SELECT count(*) FROM photo");
      thread.start();
      while (!merge.isDone() && !isAwaitingRestart(thread)) {
        Thread.sleep(5);
      }
    }

    assertThat(merge.get().getAppliedEditCount()).isEqualTo(ROW_COUNT / 2);
    assertThat(depot.getDatabase().getWalFile().toFile().length()).isLessThan(MAX_WAL_BYTES);
  }

  @Test
  void commitsTransactionAboveTheBoundWhole() {
    MergeResult result = depot.mergeBatches(commitBatches(5_000, 5_000), Map.of());

    assertThat(result.getAppliedEditCount()).isEqualTo(5_000);
  }

  private static boolean isAwaitingRestart(Thread thread) {
    List<String> methodNames =
        Stream.of(thread.getStackTrace()).map(StackTraceElement::getMethodName).toList();
    return Collections.indexOfSubList(methodNames, List.of("parkNanos", "awaitRestart")) >= 0;
  }

  private List<Batch> commitBatches(int rowCount, int batchRowCount) {
    List<Batch> batches = new ArrayList<>();
    for (int firstId = 1; firstId <= rowCount; firstId += batchRowCount) {
      batches.add(
          fleet.commitBatch(
              author,
              Text.format(
                  "WITH n(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM n LIMIT %d) INSERT INTO photo SELECT i, zeroblob(%d) FROM n",
                  firstId, batchRowCount, ROW_BYTES)));
    }
    return batches;
  }
}
