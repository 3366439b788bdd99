package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeletedKeyConflictTest {
  @Test
  void mergesLosingWriteOfCloneIntoDeletedRowWithCollatedKey(@TempDir Path directory) {
    try (ReplicaFixture fixture = new ReplicaFixture(directory);
        Replica clone = Replica.create(directory.resolve("clone.db"), 1, fixture)) {
      fixture.publishMigration("CREATE TABLE tag(name TEXT PRIMARY KEY COLLATE NOCASE, note)");
      fixture.applyMigrations(clone);
      Replica replica = fixture.createReplica();
      Batch batch = fixture.commitBatch(clone, "INSERT INTO tag VALUES ('a', 1), ('b', 1)");
      fixture.commitBatch(replica, "INSERT INTO tag VALUES ('A', 2)");
      fixture.executeSql(replica, "DELETE FROM tag");
      ReplicaFixture.mergeBatches(replica, batch);
      assertThat(ReplicaFixture.queryRows(replica, "SELECT name FROM tag")).containsExactly("'b'");
    }
  }
}
