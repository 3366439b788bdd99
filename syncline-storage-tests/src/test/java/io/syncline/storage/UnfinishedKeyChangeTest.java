package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedKeyChangeTest {
  /** RAISE(FAIL) suppresses both end records, and only the cascade records a write under key 2. */
  @Test
  void deletesIntermediateKeyThatCascadeUpdated(@TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          """
          CREATE TABLE part(id INT PRIMARY KEY NOT NULL, parent INT REFERENCES part ON UPDATE CASCADE);
          CREATE TRIGGER reject AFTER UPDATE ON part BEGIN SELECT RAISE(FAIL, 'rejected'); END""");
      Replica author = fleet.createReplica();
      Replica other = fleet.createReplica();
      mergeBatches(other, fleet.commitBatch(author, "INSERT INTO part VALUES (1, 1)"));
      fleet.executeSql(author, "PRAGMA foreign_keys = ON");
      for (int id : List.of(2, 3)) {
        assertThatThrownBy(() -> fleet.executeSql(author, "UPDATE part SET id = " + id))
            .hasMessageContaining("rejected");
      }
      Batch keyChanges = fleet.commitBatch(author, "SELECT 1");
      Batch insert = fleet.commitBatch(other, "INSERT INTO part VALUES (2, NULL)");

      mergeBatches(author, insert);
      mergeBatches(other, keyChanges);

      for (Replica replica : List.of(author, other)) {
        assertThat(queryRows(replica, "SELECT id FROM part ORDER BY id")).containsExactly("2", "3");
      }
    }
  }
}
