package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecodedBatchesTest {
  @TempDir Path directory;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Batch> decodedAhead = new ArrayList<>();
  private Catalog catalog;

  @BeforeEach
  void createBatches() {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note BLOB);
          CREATE TABLE tag(name TEXT PRIMARY KEY NOT NULL)""");
      List<Replica> authors = List.of(fleet.createReplica(), fleet.createReplica());
      catalog = authors.get(0).getSchema().getCatalog();
      for (int index = 0; index < 12; index++) {
        batches.add(
            fleet.commitBatch(
                authors.get(index % 2),
                Text.format(
                    """
                    WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT %2$d)
                    REPLACE INTO job SELECT i * 4 - %1$d, 'new', zeroblob(500) FROM n;
                    INSERT INTO tag VALUES ('tag %1$d');
                    UPDATE job SET state = 'state %1$d' WHERE id %% 2000 < 4;
                    DELETE FROM tag WHERE name = 'tag ' || (%1$d - 4)""",
                    index, index % 3 == 0 ? 2_500 : 1)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 2 << 20, Long.MAX_VALUE})
  void yieldsEveryRowOnceWithItsTimestamps(long maxHeapBytes) {
    List<Map.Entry<Integer, RowState>> expectedRows = new ArrayList<>();
    batches.forEach(
        batch ->
            RowEventIndex.forEachReadableRow(
                batch, (tableId, row) -> expectedRows.add(Map.entry(tableId, row))));

    List<Map.Entry<Integer, RowState>> actualRows = new ArrayList<>();
    for (TableChanges changes : foldRows(maxHeapBytes)) {
      changes
          .unfoldedRows()
          .forEach(row -> actualRows.add(Map.entry(changes.table().getId(), row)));
    }

    assertThat(actualRows).hasSameSizeAs(expectedRows);
    assertThat(new HashSet<>(actualRows)).isEqualTo(new HashSet<>(expectedRows));
  }

  @Test
  void foldsOnlySelectedBatchesInKeyOrder() {
    decodedAhead.addAll(List.of(batches.remove(0), batches.get(2), batches.remove(0)));
    Map<Integer, List<RowState>> expectedRows = new TreeMap<>();
    batches.forEach(
        batch ->
            batch.forEachRow(
                (tableId, row) ->
                    expectedRows.computeIfAbsent(tableId, unused -> new ArrayList<>()).add(row)));
    expectedRows.values().forEach(RowState::sortAndFold);

    assertThat(
            foldRows(Long.MAX_VALUE).stream().flatMap(changes -> changes.rows().stream()).toList())
        .isEqualTo(expectedRows.values().stream().flatMap(List::stream).toList());
  }

  private List<TableChanges> foldRows(long maxHeapBytes) {
    List<TableChanges> blocks = new ArrayList<>();
    try (DecodedBatches decoded =
        new DecodedBatches(StorageExecutors.PARALLEL.compute(), directory, maxHeapBytes)) {
      decodedAhead.forEach(decoded::addBatch);
      decoded.selectBatches(batches);
      decoded.foldRows(catalog, blocks::add);
    }
    return blocks;
  }
}
