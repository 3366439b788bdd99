package io.syncline.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowState;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaFixture;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoldPassTest {
  private final List<Batch> batches = new ArrayList<>();

  @BeforeEach
  void createBatches(@TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
          CREATE TABLE part(id INTEGER PRIMARY KEY, name TEXT);
          CREATE TABLE tag(id INTEGER PRIMARY KEY)""");
      Replica author = fleet.createReplica();
      for (int index = 1; index <= 4; index++) {
        batches.add(
            fleet.commitBatch(
                author,
                Text.format(
                    """
                WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 400)
                INSERT INTO job SELECT i * 4 + %1$d, 'new', i FROM n;
                INSERT INTO part SELECT id, note FROM job WHERE id %% 4 = %1$d %% 4;
                UPDATE job SET state = 'state %1$d' WHERE id %% 7 = 0;
                DELETE FROM part WHERE id %% 5 = 0;
                INSERT INTO tag VALUES (%1$d)""",
                    index)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 12_000, 30_000, 60_000, Long.MAX_VALUE})
  void yieldsEveryRowOnceWithItsTimestamps(long maxPassBytes) {
    Map<Integer, List<RowState>> expectedRows = new TreeMap<>();
    batches.forEach(
        batch -> batch.forEachRow((tableId, row) -> addRow(expectedRows, tableId, row)));

    Map<Integer, List<RowState>> actualRows = new TreeMap<>();
    for (FoldPass pass : FoldPass.planPasses(batches, maxPassBytes)) {
      pass.decodeSections(
          Runnable::run,
          section -> section.forEachRow(row -> addRow(actualRows, section.getTableId(), row)));
    }

    assertThat(actualRows).hasSize(3).isEqualTo(expectedRows);
  }

  @Test
  void keepsTableInOnePassIfItFits() {
    List<FoldPass> passes = FoldPass.planPasses(batches, 60_000);

    assertThat(passes).hasSizeGreaterThan(1);
    assertThat(passes.stream().flatMap(pass -> listTableIds(pass).stream().distinct()))
        .doesNotHaveDuplicates();
  }

  private static List<Integer> listTableIds(FoldPass pass) {
    List<Integer> tableIds = new ArrayList<>();
    pass.decodeSections(Runnable::run, section -> tableIds.add(section.getTableId()));
    return tableIds;
  }

  private static void addRow(Map<Integer, List<RowState>> rows, int tableId, RowState row) {
    rows.computeIfAbsent(tableId, unused -> new ArrayList<>()).add(row);
  }
}
