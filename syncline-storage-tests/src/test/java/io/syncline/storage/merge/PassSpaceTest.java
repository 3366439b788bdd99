package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PassSpaceTest {
  private static final int PAGE_SIZE = 4096;

  @Test
  void limitsBatchesToAvailableSpace(@TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
      Replica author = fleet.createReplica();
      List<Batch> batches =
          IntStream.range(0, 5)
              .mapToObj(id -> fleet.commitBatch(author, "INSERT INTO job VALUES (" + id + ")"))
              .toList();

      assertThat(new PassSpace(0, PAGE_SIZE, 100).countFittingBatches(batches))
          .as("the first batch is always attempted")
          .isEqualTo(1);
      assertThat(new PassSpace(4 * PAGE_SIZE, PAGE_SIZE, 100).countFittingBatches(batches))
          .as("each edit rewrites a page, and its decoded bytes need space too")
          .isEqualTo(3);
      assertThat(new PassSpace(4 * PAGE_SIZE, PAGE_SIZE, 2).countFittingBatches(batches))
          .as("no page is rewritten twice")
          .isEqualTo(5);
    }
  }
}
