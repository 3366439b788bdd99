package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.integrity.ContentScanner;
import io.syncline.storage.integrity.ScanPosition;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentScannerTest {
  @Test
  void boundsThePartsOfBothFiles(@TempDir Path directory) {
    try (ReplicaFixture fixture = new ReplicaFixture(directory)) {
      fixture.publishMigration("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB)");
      Replica sparse = fixture.createReplica();
      Replica dense = fixture.createReplica();
      fixture.executeSql(
          sparse, "INSERT INTO photo VALUES (15, zeroblob(1 << 20)), (25, NULL), (99, NULL)");
      for (int id = 1; id <= 30; id++) {
        fixture.executeSql(dense, "INSERT INTO photo VALUES (" + id + ", zeroblob(1 << 20))");
      }
      List<String> expectedKeys =
          IntStream.concat(IntStream.rangeClosed(1, 30).filter(id -> id != 15), IntStream.of(99))
              .mapToObj(id -> "[" + id + "]")
              .toList();
      for (List<Replica> pair : List.of(List.of(sparse, dense), List.of(dense, sparse))) {
        List<String> keys = new ArrayList<>();
        ContentScanner.forEachDifferingPart(
            pair.get(0).getDatabase(),
            pair.get(1).getDatabase(),
            dense.getSchema().getCatalog(),
            ScanPosition.START,
            Long.MAX_VALUE,
            rows -> {
              assertThat(rows).hasSizeLessThanOrEqualTo(10);
              rows.forEach(row -> keys.add(row.key().toString()));
            });
        assertThat(keys).isEqualTo(expectedKeys);
      }
    }
  }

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
