package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionSizerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 30})
  void transactionsConvergeToTargetLockTime(int millisPerBatch, @TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
      Batch batch =
          fleet.commitBatch(
              fleet.createReplica(),
              "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 100) INSERT INTO job SELECT i FROM n");
      List<Batch> backlog = Collections.nCopies(10_000, batch);
      TransactionSizer sizer = new TransactionSizer();

      for (int index = 0; index < 4; index++) {
        int batchCount = sizer.countFittingBatches(backlog);
        sizer.recordTransaction(backlog.subList(0, batchCount), (long) batchCount * millisPerBatch);
        assertThat(sizer.countFittingBatches(backlog) * millisPerBatch).isBetween(35, 70);
      }
    }
  }
}
