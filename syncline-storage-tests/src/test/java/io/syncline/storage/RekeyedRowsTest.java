package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * After the repair of keys that release 0.2.0 sent as numbers, each row has the values that offline
 * edits would have given it under the number, however those edits arrive.
 */
class RekeyedRowsTest {
  private static final int ROW_COUNT = 12;
  private static final String ROWS_SQL = "SELECT number + 0, shelf, %s FROM part ORDER BY 1";

  enum Source {
    LOG,
    MERGED_SNAPSHOT,
    REBUILD
  }

  @ParameterizedTest
  @CsvSource({
    "1, LOG, SQL",
    "2, LOG, PAGE",
    "3, MERGED_SNAPSHOT, PAGE",
    "4, MERGED_SNAPSHOT, SQL",
    "5, REBUILD, SQL",
    "6, REBUILD, PAGE"
  })
  void forwardsOfflineEdits(int seed, Source source, WriterMode mode, @TempDir Path directory) {
    Random random = new Random(seed);
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE part(number PRIMARY KEY NOT NULL, price INTEGER, shelf TEXT); CREATE TABLE line(id INTEGER PRIMARY KEY, number INTEGER REFERENCES part)");
      Replica author = fleet.createReplica().setWriterMode(mode);
      for (int number = 0; number < ROW_COUNT; number++) {
        fleet.executeSql(author, "INSERT INTO part VALUES (" + number + ", 1, 'top')");
      }
      List<Replica> writers = List.of(fleet.joinFrom(author), fleet.joinFrom(author));
      Replica depot = fleet.joinFrom(author);
      Replica reference = fleet.joinFrom(author);
      Batch[] edits = new Batch[2 * ROW_COUNT];
      Arrays.setAll(
          edits,
          index -> fleet.commitBatch(writers.get(random.nextInt(2)), generateEdit(random, index)));

      repairKeys(author);
      depot.mergeBatches(author.getSealedBatches().listBatches(0, Integer.MAX_VALUE), Map.of());
      boolean transforms = seed % 2 == 0;
      if (transforms) {
        fleet.publishMigration(
            "ALTER TABLE part ADD cents INTEGER; UPDATE part SET cents = price * 100; ALTER TABLE part DROP price");
        List.of(author, depot, reference).forEach(fleet::applyMigrations);
      }
      ReplicaFixture.mergeBatches(depot, edits);
      ReplicaFixture.mergeBatches(reference, edits);
      Path snapshotFile = directory.resolve("depot.snapshot");
      depot.writeSnapshot(snapshotFile);
      switch (source) {
        case LOG -> ReplicaFixture.mergeBatches(author, edits);
        case MERGED_SNAPSHOT -> author.mergeSnapshot(snapshotFile);
        case REBUILD -> author.rebuildFromSnapshot(snapshotFile, () -> {});
      }
      author.replayBatches();
      ReplicaFixture.mergeBatches(depot, ReplicaFixture.sealBatch(author));

      String sql = Text.format(ROWS_SQL, transforms ? "cents" : "price");
      assertThat(ReplicaFixture.queryRows(depot, sql))
          .isEqualTo(ReplicaFixture.queryRows(reference, sql));
      assertThat(
              ReplicaFixture.queryRows(depot, "SELECT * FROM part WHERE typeof(number) != 'text'"))
          .isEmpty();
      assertThat(author.computeDigest()).isEqualTo(depot.computeDigest());
    }
  }

  private static String generateEdit(Random random, int index) {
    String statement =
        switch (random.nextInt(7)) {
          case 0 -> "DELETE FROM part";
          case 1, 2, 3 -> "UPDATE part SET price = " + (index + 2);
          default -> "UPDATE part SET shelf = 's" + index + "'";
        };
    return statement
        + " WHERE number = "
        + random.nextInt(ROW_COUNT)
        + "; INSERT INTO line DEFAULT VALUES";
  }

  /** Creates the state that 0.2.0 and a first comparison leave, and then reports each text key. */
  private static void repairKeys(Replica author) {
    Table table = author.getSchema().getCatalog().findLiveTable("part").orElseThrow();
    List<RowRepair> repairs = new ArrayList<>();
    for (int number = 0; number < ROW_COUNT; number++) {
      RowVersion numberRow =
          RowVersion.readVersion(
              author.getDatabase(), table, RowKey.of(table, List.of(Value.ofInteger(number))));
      Value text = Value.ofText(Integer.toString(number));
      List<Value> values = new ArrayList<>(numberRow.values());
      values.set(0, text);
      RowVersion textRow = new RowVersion(table, RowKey.of(table, List.of(text)), null, values);
      replaceRow(author, numberRow, toAbsentRow(numberRow));
      replaceRow(author, toAbsentRow(textRow), textRow);
      replaceRow(author, toAbsentRow(numberRow), numberRow);
      repairs.add(new RowRepair(RowRepair.Action.LIST, textRow, toAbsentRow(textRow), "depot"));
    }
    author.applyRepairs(repairs);
  }

  private static void replaceRow(Replica replica, RowVersion row, RowVersion replacement) {
    replica.applyRepairs(
        List.of(new RowRepair(RowRepair.Action.REPLACE, row, replacement, "depot")));
  }

  private static RowVersion toAbsentRow(RowVersion row) {
    return new RowVersion(row.table(), row.key(), null, null);
  }
}
