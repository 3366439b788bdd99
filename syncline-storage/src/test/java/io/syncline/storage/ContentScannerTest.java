package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.ScanPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentScannerTest {
  @Test
  void scansReorderedKeyInIndexOrder(@TempDir Path directory) {
    try (ReplicaFixture fixture = new ReplicaFixture(directory)) {
      fixture.publishMigration(
          "CREATE TABLE stock(van INT NOT NULL, part INT NOT NULL, PRIMARY KEY(van, part))");
      fixture.publishMigration(
          "CREATE TABLE rebuilt(van INT NOT NULL, part INT NOT NULL, PRIMARY KEY(part, van)); INSERT INTO rebuilt SELECT * FROM stock; DROP TABLE stock; ALTER TABLE rebuilt RENAME TO stock");
      Replica replica = fixture.createReplica();
      fixture.executeSql(replica, "INSERT INTO stock VALUES (1, 9), (2, 7), (3, 8)");
      List<String> keys = new ArrayList<>();

      for (ScanPosition position = ScanPosition.START; !position.equals(ScanPosition.END); ) {
        position =
            new ContentScanner(
                    replica.getDatabase(), 0, entry -> keys.add(entry.row().key().toString()))
                .scanRange(replica.getSchema().getCatalog(), position, ScanPosition.END, 1);
      }

      assertThat(keys).containsExactly("[2, 7]", "[3, 8]", "[1, 9]");
    }
  }
}
