package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.util.Text;
import io.syncline.storage.merge.StorageExecutors;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Bounds the costs of a large merge that do not depend on timing. */
class MergeCostTest {
  private static final int AUTHOR_COUNT = 5;

  /** A tenth above the count without escape analysis, which only lowers it. */
  private static final long MAX_ALLOCATED_BYTES_PER_EDIT = 2_700;

  private static final long MAX_FRAME_COUNT = 1_350;

  private static final String INSERT_SQL =
      """
      WITH RECURSIVE series(id) AS (SELECT %d UNION ALL SELECT id + 1 FROM series LIMIT %d)
      INSERT INTO job SELECT id, id * 7919 %% 1000, 'new', printf('%%0100d', id) FROM series;""";

  @TempDir Path directory;

  @Test
  void boundsAllocationsFramesAndDecodes() {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INTEGER, state TEXT, note TEXT);
          CREATE INDEX job_customer ON job(customer_id)""");
      Replica origin = fleet.createReplica().setExecutors(StorageExecutors.DIRECT);
      fleet.commitBatch(origin, Text.format(INSERT_SQL, 0, 10_000));
      Replica reader = fleet.joinFrom(origin).setExecutors(StorageExecutors.DIRECT);
      Batch[] batches =
          IntStream.rangeClosed(1, AUTHOR_COUNT)
              .mapToObj(index -> fleet.commitBatch(fleet.joinFrom(origin), formatEdits(index)))
              .toArray(Batch[]::new);
      mergeBatches(origin, batches); // Loads the classes.
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      reader.getDatabase().executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
      long initialDecodeCount = Chunk.getDecodeCount();
      long initialByteCount = threads.getCurrentThreadAllocatedBytes();

      mergeBatches(reader, batches);

      long byteCount = threads.getCurrentThreadAllocatedBytes() - initialByteCount;
      long frameCount =
          reader
              .getDatabase()
              .queryFirst("PRAGMA wal_checkpoint", row -> row.getLong(1))
              .orElseThrow();
      assertThat(byteCount / Batch.countEdits(List.of(batches)))
          .as("allocated bytes per edit")
          .isBetween(1L, MAX_ALLOCATED_BYTES_PER_EDIT);
      assertThat(frameCount).as("WAL frames").isBetween(1L, MAX_FRAME_COUNT);
      assertThat(Chunk.getDecodeCount() - initialDecodeCount).isEqualTo(AUTHOR_COUNT);
      assertThat(reader.getDatabase().queryLong("SELECT count(*) FROM job WHERE state = 'done'"))
          .isEqualTo(10_000);
    }
  }

  private static String formatEdits(int authorIndex) {
    return Text.format(
        "UPDATE job SET state = 'done' WHERE id %% %d = %d;" + INSERT_SQL,
        AUTHOR_COUNT,
        authorIndex - 1,
        authorIndex * 100_000,
        2_000);
  }
}
