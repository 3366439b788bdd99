package io.syncline.storage.conflict;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.value.Value;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergedInsertsTest {
  private static final int BATCH_COUNT = 5;

  /** Tries every subset of an author's batches with every period between their INSERTs. */
  @Test
  void findsKeysExactlyIfBatchesCoverThePeriod(@TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
      Replica author = fleet.createReplica();
      int tableId = author.getSchema().getCatalog().findLiveTable("job").orElseThrow().getId();
      List<Batch> chain =
          IntStream.range(0, BATCH_COUNT)
              .mapToObj(id -> fleet.commitBatch(author, "INSERT INTO job VALUES (" + id + ")"))
              .toList();
      for (int subset = 0; subset < 1 << BATCH_COUNT; subset++) {
        BitSet indexes = BitSet.valueOf(new long[] {subset});
        MergedInserts inserts = new MergedInserts(indexes.stream().mapToObj(chain::get).toList());
        for (int after = 0; after < BATCH_COUNT; after++) {
          for (int last = after; last < BATCH_COUNT; last++) {
            List<RowKey> expectedKeys =
                IntStream.rangeClosed(after + 1, last)
                    .mapToObj(id -> RowKey.ofFirstComponent(Value.ofInteger(id)))
                    .toList();
            assertThat(
                    inserts
                        .findKeys(
                            tableId,
                            author.getSiteId(),
                            chain.get(after).header().maxClock(),
                            chain.get(last).header().maxClock())
                        .map(List::copyOf))
                .isEqualTo(
                    indexes.nextClearBit(after + 1) > last
                        ? Optional.of(expectedKeys)
                        : Optional.empty());
          }
        }
      }
    }
  }
}
