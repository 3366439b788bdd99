package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SmallBatchRowsTest {
  private final List<Batch> smallBatches = new ArrayList<>();
  private final SmallBatchRows rows = new SmallBatchRows(Runnable::run);
  private Batch largeBatch;

  @BeforeEach
  void createBatches(@TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note BLOB);
          CREATE TABLE tag(name TEXT PRIMARY KEY NOT NULL)""");
      List<Replica> authors = List.of(fleet.createReplica(), fleet.createReplica());
      for (int index = 0; index < 10; index++) {
        smallBatches.add(
            fleet.commitBatch(
                authors.get(index % 2),
                Text.format(
                    """
                INSERT INTO job VALUES (100 - %1$d, 'new', zeroblob(500));
                INSERT INTO tag VALUES ('tag %1$d');
                UPDATE job SET state = 'state %1$d';
                DELETE FROM tag WHERE name = 'tag ' || (%1$d - 4)""",
                    index)));
      }
      largeBatch = fleet.commitBatch(authors.get(0), "UPDATE job SET note = zeroblob(5000)");
    }
  }

  @Test
  void yieldsEveryRowInKeyOrderWithItsTimestamps() {
    Map<Integer, List<RowState>> expectedRows = listRows(smallBatches);
    List<Batch> batches = new ArrayList<>(smallBatches);
    batches.add(3, largeBatch);

    assertThat(rows.packSmallBatches(batches)).containsExactly(largeBatch);

    assertThat(rows.getTableIds()).hasSize(2).isEqualTo(expectedRows.keySet());
    expectedRows.forEach(
        (tableId, expected) -> {
          expected.sort(Comparator.comparing(RowState::key));
          assertThat(
                  SmallBatchRows.takeSortedRows(tableId, rows.getBlocks(tableId), Long.MAX_VALUE))
              .isEqualTo(expected);
        });
    assertThat(rows.getTableIds()).isEmpty();
  }

  @Test
  void dividesATableThatExceedsTheHeapLimit() {
    List<Batch> batches =
        Collections.nCopies(200, smallBatches).stream().flatMap(List::stream).toList();
    rows.packSmallBatches(batches);
    int tableId = Collections.min(rows.getTableIds());

    List<Integer> rowCounts = new ArrayList<>();
    while (rows.getTableIds().contains(tableId)) {
      rowCounts.add(SmallBatchRows.takeSortedRows(tableId, rows.getBlocks(tableId), 1).size());
    }

    assertThat(rowCounts).hasSizeGreaterThan(1);
    assertThat(rowCounts.stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(listRows(batches).get(tableId).size());
  }

  private static Map<Integer, List<RowState>> listRows(List<Batch> batches) {
    Map<Integer, List<RowState>> rowsByTable = new TreeMap<>();
    for (Batch batch : batches) {
      batch.forEachRow(
          (tableId, row) ->
              rowsByTable.computeIfAbsent(tableId, unused -> new ArrayList<>()).add(row));
    }
    return rowsByTable;
  }
}
