package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LongReaderTest {
  private static final int MERGE_COUNT = 150;

  /** Exceeds the timeout if each merge waits 500 ms for the reader to release the WAL. */
  @Test
  @Timeout(60)
  void mergesDoNotWaitForReaderOfWalAboveItsLimit(@TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
      Replica author = fleet.createReplica();
      Replica laptop = fleet.createReplica();
      try (Database reader = Database.open(laptop.getDatabase().getFile(), fleet)) {
        reader.executeScript("BEGIN; SELECT count(*) FROM job");
        fleet.executeSql(
            laptop,
            """
            CREATE TABLE local_photo AS
            WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 270)
            SELECT zeroblob(1000000) FROM n""");

        for (int id = 0; id < MERGE_COUNT; id++) {
          ReplicaFixture.mergeBatches(
              laptop, fleet.commitBatch(author, "INSERT INTO job VALUES (" + id + ")"));
        }
      }

      assertThat(laptop.getDatabase().queryLong("SELECT count(*) FROM job")).isEqualTo(MERGE_COUNT);
    }
  }
}
