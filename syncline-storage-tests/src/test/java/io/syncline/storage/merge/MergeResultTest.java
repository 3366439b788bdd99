package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeResultTest {
  @Test
  void omitsAllKeysOfTableThatExceedsByteLimit(@TempDir Path directory) {
    try (ReplicaFixture fixture = new ReplicaFixture(directory)) {
      fixture.publishMigration(
          "CREATE TABLE page(url TEXT PRIMARY KEY); CREATE TABLE link(url TEXT PRIMARY KEY)");
      Replica author = fixture.createReplica();
      Replica receiver = fixture.createReplica();
      MergeResult combined = new MergeResult();
      for (String tableName : List.of("page", "link")) {
        Batch batch =
            fixture.commitBatch(
                author,
                "INSERT INTO "
                    + tableName
                    + " WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100) SELECT i || hex(zeroblob(5e4)) FROM n");
        combined.addResult(receiver.mergeBatches(List.of(batch), Map.of()));
      }

      assertThat(combined.getChangedTables()).containsExactly("link", "page");
      assertThat(combined.findChangedKeys("page").map(List::size)).contains(100);
      assertThat(combined.findChangedKeys("link").map(List::size)).isEmpty();
    }
  }

  @Test
  void combinedResultNamesNoKeysOfTableThatSnapshotReplaced() {
    MergeResult snapshot = new MergeResult();
    snapshot.addReplacedTable("job");
    MergeResult combined = new MergeResult();

    combined.addResult(snapshot);

    assertThat(combined.getChangedTables()).containsExactly("job");
    assertThat(combined.findChangedKeys("job")).isEmpty();
  }
}
