package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.changes.ChangedRowsMerger;
import io.syncline.storage.changes.ChangedRowsWriter;
import io.syncline.storage.changes.EditBounds;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Loading the changed rows must equal joining the whole snapshot, across late edits and a
 * transform.
 */
class ChangedRowsTest {
  private static final String MIGRATION =
      """
      CREATE TABLE rebuilt(id TEXT PRIMARY KEY, state TEXT, amount INTEGER, extra TEXT DEFAULT 'x');
      INSERT INTO rebuilt(id, state, amount) SELECT id, state, amount * 100 FROM job;
      DROP TABLE job;
      ALTER TABLE rebuilt RENAME TO job""";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Random random;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("snapshots.seedCount", 6));
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsJoinOfWholeSnapshot(int seed) throws IOException {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        "CREATE TABLE job(id TEXT PRIMARY KEY, state TEXT, amount INTEGER, note TEXT)");
    Replica depot = fleet.createReplica();
    Replica laptop = fleet.createReplica();
    Replica late = fleet.createReplica();
    for (int index = 0; index < 4; index++) {
      Batch batch = commitEdits(random.nextBoolean() ? depot : late, "note");
      Stream.of(depot, laptop, late)
          .forEach(replica -> ReplicaFixture.mergeBatches(replica, batch));
    }
    List<Batch> missedBatches =
        new ArrayList<>(List.of(commitEdits(late, "note"), commitEdits(late, "note")));
    fleet.publishMigration(MIGRATION);
    Stream.of(depot, laptop).forEach(fleet::applyMigrations);
    ReplicaFixture.mergeBatches(laptop, commitEdits(depot, "extra"));
    if (random.nextBoolean()) {
      collectClocks(laptop);
    }
    missedBatches.add(commitEdits(depot, "extra"));
    commitEdits(laptop, "extra");
    depot.mergeBatches(missedBatches, Map.of());
    if (random.nextBoolean()) {
      ReplicaFixture.mergeBatches(laptop, missedBatches.remove(1));
    }
    EditBounds bounds = EditBounds.ofHeldBatches(laptop.getDatabase());
    missedBatches.forEach(batch -> bounds.addBatch(batch.getEncoded()));
    Path snapshot = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshot);
    DatabaseFiles.copyPages(laptop.getDatabase(), directory.resolve("oracle.db"));

    laptop.mergeSnapshot(transferChangedRows(snapshot, bounds, laptop));

    try (Replica oracle = Replica.open(directory.resolve("oracle.db"), fleet)) {
      oracle.mergeSnapshot(snapshot);
      for (String sql :
          List.of(
              "SELECT * FROM job ORDER BY id",
              "SELECT * FROM _syncline_chain",
              "SELECT * FROM _syncline_dropped",
              "SELECT hash FROM _syncline_held")) {
        assertThat(ReplicaFixture.queryRows(laptop, sql))
            .as(sql)
            .isEqualTo(ReplicaFixture.queryRows(oracle, sql));
      }
    }
  }

  private void collectClocks(Replica replica) {
    replica.runWithoutFsync(
        () ->
            new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 2)
                .storeHorizon(replica.getDatabase()));
    assertThat(replica.compactRowClocks()).isTrue();
  }

  /** Passes the records in pieces of random sizes, and returns the resulting snapshot. */
  private Path transferChangedRows(Path snapshot, EditBounds bounds, Replica receiver)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    ChangedRowsWriter writer = new ChangedRowsWriter(snapshot, bounds, fleet, bytes::writeBytes);
    writer.writeInternalTables(directory.resolve("internal.db"));
    writer.writeRows();
    Path copy = directory.resolve("copy.db");
    receiver.writeSnapshot(copy);
    try (FileChannel records =
            FileChannel.open(Files.write(directory.resolve("records"), bytes.toByteArray()));
        ChangedRowsMerger merger =
            new ChangedRowsMerger(
                records,
                Replica.open(copy, fleet)
                    .setWriterMode(random.nextBoolean() ? WriterMode.PAGE : WriterMode.SQL),
                directory.resolve("internal.db"))) {
      for (int limit = 0; limit < bytes.size(); limit += random.nextInt(500)) {
        merger.mergeRecords(limit);
      }
      merger.mergeRecords(bytes.size());
      merger.finishSnapshot(bytes.size());
    }
    return copy;
  }

  private Batch commitEdits(Replica author, String lastColumn) {
    List<String> statements =
        new ArrayList<>(List.of("INSERT INTO job(id) VALUES (" + random.nextLong() + ")"));
    for (int index = 0; index < 20; index++) {
      String template =
          switch (random.nextInt(4)) {
            case 0 -> "DELETE FROM job WHERE id = '%1$d'";
            case 1 -> "INSERT OR IGNORE INTO job VALUES (%1$d, %2$d, %2$d, %2$d)";
            default -> "UPDATE job SET %3$s = %2$d WHERE id = '%1$d'";
          };
      statements.add(
          Text.format(
              template,
              random.nextInt(15),
              random.nextInt(1000),
              List.of("state", "amount", lastColumn).get(random.nextInt(3))));
    }
    return fleet.commitBatch(author, String.join("; ", statements));
  }
}
