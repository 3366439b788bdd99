package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.rebuild.load.ReplacementNeededException;
import io.syncline.storage.report.WriteHistory;
import io.syncline.storage.row.SnapshotFilter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedValueEraserTest {
  private static final String ROWS_SQL = "SELECT * FROM customer ORDER BY id";
  private static final List<String> OLD_TEMPLATES =
      List.of(
          "REPLACE INTO customer VALUES (?1, 'k?2', 'SECRET-?2', 'n?2')",
          "UPDATE customer SET kind = 'k?2' WHERE id = ?1",
          "UPDATE customer SET account = 'SECRET-?2' WHERE id = ?1",
          "UPDATE customer SET note = 'n?2' WHERE id = ?1",
          "DELETE FROM customer WHERE id = ?1");
  private static final List<String> NEW_TEMPLATES =
      List.of(
          "REPLACE INTO customer VALUES (?1, 'k?2', 'n?2', 'l?2')",
          "UPDATE customer SET kind = 'k?2' WHERE id = ?1",
          "UPDATE customer SET label = 'l?2' WHERE id = ?1",
          "UPDATE customer SET note = 'n?2' WHERE id = ?1",
          "DELETE FROM customer WHERE id = ?1");

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void joinedDeviceLacksDroppedValuesAndConverges(int seed, @TempDir Path directory)
      throws IOException {
    Random random = new Random(seed);
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE customer(id INTEGER PRIMARY KEY, kind TEXT, account TEXT, note TEXT)");
      Replica depot = fleet.createReplica();
      List<Replica> authors =
          List.of(fleet.createReplica(), fleet.createReplica(), fleet.createReplica());
      Batch rows =
          fleet.commitBatch(
              depot,
              "INSERT INTO customer VALUES (0, 'a', 'SECRET-0', ''), (1, 'b', 'SECRET-1', ''), (2, 'c', 'SECRET-2', ''), (3, 'd', 'SECRET-3', '')");
      authors.forEach(author -> mergeBatches(author, rows));
      fleet.publishMigration(
          "ALTER TABLE customer ADD label TEXT; UPDATE customer SET label = kind || substr(account, 8);"
              + (seed % 2 == 0 ? "ALTER TABLE customer DROP account" : ""));
      if (seed % 2 != 0) {
        fleet.publishMigration("ALTER TABLE customer DROP account");
      }
      List.of(depot, authors.get(0)).forEach(fleet::applyMigrations);
      List<Batch> batches = generateBatches(fleet, authors, random);
      int joinIndex = random.nextInt(batches.size());
      batches.subList(0, joinIndex).forEach(batch -> mergeAndReplay(depot, depot, batch));

      Path file = directory.resolve("device.db");
      fleet.advanceClock(1_000); // A horizon never passes the present.
      SnapshotFilter filter = writeJoinSnapshot(depot, file, fleet);

      if (depot.getStatus().quarantinedEditCount() == 0) {
        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).indexOf("SECRET"))
            .isEqualTo(-1);
      }
      try (Replica device = Replica.createFromSnapshot(file, 9, fleet)) {
        if (random.nextBoolean()) {
          fleet.publishMigration(
              "UPDATE customer SET "
                  + (random.nextBoolean() ? "label = label || note" : "note = kind || note"));
          List.of(depot, device).forEach(fleet::applyMigrations);
        }
        for (Batch batch : batches.subList(joinIndex, batches.size())) {
          mergeAndReplay(depot, depot, batch);
          if (random.nextInt(8) == 0) {
            depot.writeSnapshot(directory.resolve("later.db"), filter);
            try {
              device.mergeSnapshot(directory.resolve("later.db"));
            } catch (ReplacementNeededException e) {
              device.rebuildFromSnapshot(directory.resolve("later.db"), () -> {});
            }
          } else {
            mergeAndReplay(device, depot, batch);
          }
          assertThat(queryRows(device, ROWS_SQL)).isEqualTo(queryRows(depot, ROWS_SQL));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void laterSnapshotRestoresNoDroppedValue(
      boolean replacesContents, boolean mergesEachRow, @TempDir Path directory) throws IOException {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE customer(id INTEGER PRIMARY KEY, kind TEXT, account TEXT, fax TEXT)");
      Replica depot = fleet.createReplica();
      Replica author = fleet.createReplica();
      mergeBatches(
          depot,
          fleet.commitBatch(
              author,
              "INSERT INTO customer VALUES (1, 'a', 'SECRET-1', NULL), (2, 'b', 'SECRET-2', NULL)"));
      Batch lateBatch =
          fleet.commitBatch(author, "UPDATE customer SET fax = 'SECRET-3' WHERE id = 2");
      fleet.publishMigration(
          "ALTER TABLE customer ADD label TEXT; UPDATE customer SET label = kind || substr(account, 8); ALTER TABLE customer DROP account; ALTER TABLE customer DROP fax");
      fleet.applyMigrations(depot);
      mergeBatches(depot, lateBatch);
      Path file = directory.resolve("joined.db");
      fleet.advanceClock(1_000);
      SnapshotFilter filter = writeJoinSnapshot(depot, file, fleet);
      fleet.commitBatch(depot, "UPDATE customer SET kind = 'c' WHERE id = 1");
      Path laterFile = directory.resolve("later.db");
      depot.writeSnapshot(laterFile, filter);
      assertThat(hasSecret(laterFile)).isFalse();

      try (Replica joined = Replica.createFromSnapshot(file, 9, fleet)) {
        if (mergesEachRow) {
          fleet.executeSql(
              joined, "CREATE TRIGGER local_observer AFTER UPDATE ON customer BEGIN SELECT 1; END");
        }
        if (replacesContents) {
          joined.rebuildFromSnapshot(laterFile, () -> {});
        } else {
          joined.mergeSnapshot(laterFile);
        }
        assertThat(queryRows(joined, ROWS_SQL)).isEqualTo(queryRows(depot, ROWS_SQL));
      }

      assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).indexOf("SECRET"))
          .isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE customer DROP account",
        "DROP TABLE customer",
        "UPDATE customer SET account = account || kind | ALTER TABLE customer DROP account",
        "UPDATE customer SET kind = length(account); ALTER TABLE customer DROP account | ALTER TABLE customer DROP kind",
        "UPDATE customer SET kind = length(account); ALTER TABLE customer DROP account | UPDATE customer SET kind = kind || note"
      })
  void joinSnapshotLacksDroppedValues(String migrations, @TempDir Path directory)
      throws IOException {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE customer(id INTEGER PRIMARY KEY, kind TEXT, account TEXT, note TEXT)");
      Replica depot = fleet.createReplica();
      Replica author = fleet.createReplica();
      mergeBatches(
          depot,
          fleet.commitBatch(
              author,
              "INSERT INTO customer VALUES (1, 'a', 'SECRET-1', ''), (2, 'b', 'SECRET-2', '')"));
      fleet.commitBatch(depot, "DELETE FROM customer WHERE id = 2");
      mergeBatches(depot, fleet.commitBatch(author, "UPDATE customer SET account = 'SECRET-3'"));
      List.of(migrations.split(" \\| ", -1)).forEach(fleet::publishMigration);
      fleet.applyMigrations(depot);
      fleet.advanceClock(1_000);
      Path exportedFile = directory.resolve("exported.db");
      depot.writeSnapshot(exportedFile);
      assertThat(hasSecret(exportedFile)).isTrue();

      DroppedValueEraser.completeErasure(exportedFile, fleet);
      depot.writeSnapshot(
          directory.resolve("served.db"), SnapshotFilter.ALL.normalizeFilter(depot.getSchema()));

      assertThat(hasSecret(exportedFile)).isFalse();
      assertThat(hasSecret(directory.resolve("served.db"))).isFalse();
    }
  }

  @Test
  void lateEditOfAnotherColumnFetchesNoInput(@TempDir Path directory) throws IOException {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE customer(id INTEGER PRIMARY KEY, kind TEXT, account TEXT, note TEXT)");
      Replica depot = fleet.createReplica();
      Replica author = fleet.createReplica();
      Batch insertBatch =
          fleet.commitBatch(author, "INSERT INTO customer VALUES (1, 'a', 'SECRET-1', '')");
      mergeBatches(depot, insertBatch);
      Batch lateBatch = fleet.commitBatch(author, "UPDATE customer SET note = 'late'");
      fleet.commitBatch(depot, "UPDATE customer SET account = 'SECRET-22'");
      fleet.publishMigration(
          "UPDATE customer SET kind = kind || length(account); ALTER TABLE customer DROP account");
      fleet.applyMigrations(depot);
      fleet.advanceClock(1_000);
      Path file = directory.resolve("joined.db");
      writeJoinSnapshot(depot, file, fleet);

      try (Replica joined = Replica.createFromSnapshot(file, 9, fleet)) {
        assertThat(listOutcomes(joined, insertBatch))
            .contains(WriteHistory.Outcome.APPLIED)
            .doesNotContain(WriteHistory.Outcome.PENDING);
        assertThat(listOutcomes(joined, lateBatch)).containsExactly(WriteHistory.Outcome.PENDING);
        List.of(depot, joined).forEach(replica -> mergeAndReplay(replica, depot, lateBatch));
        assertThat(listOutcomes(joined, lateBatch)).containsExactly(WriteHistory.Outcome.CURRENT);
        assertThat(queryRows(joined, ROWS_SQL)).isEqualTo(queryRows(depot, ROWS_SQL));
      }
      assertThat(hasSecret(file)).isFalse();
    }
  }

  private static SnapshotFilter writeJoinSnapshot(Replica depot, Path file, Clock clock) {
    depot.writeSnapshot(file, SnapshotFilter.ALL.normalizeFilter(depot.getSchema()));
    return DroppedValueEraser.completeErasure(file, clock);
  }

  private static List<WriteHistory.Outcome> listOutcomes(Replica replica, Batch batch) {
    Table table = replica.getSchema().getCatalog().getTable(1);
    return replica
        .getWriteHistory()
        .listRowWrites(
            table, RowKey.of(table, List.of(Value.ofInteger(1))), List.of(batch)::forEach)
        .stream()
        .map(WriteHistory.Write::outcome)
        .toList();
  }

  private static boolean hasSecret(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).contains("SECRET");
  }

  /**
   * Returns the batches in a random order that keeps each author's. The first author has migrated.
   */
  private static List<Batch> generateBatches(
      ReplicaFixture fleet, List<Replica> authors, Random random) {
    Map<Replica, Deque<Batch>> batchesByAuthor = new HashMap<>();
    List<Replica> deliveryOrder = new ArrayList<>();
    for (int index = 10; index < 45; index++) {
      Replica author = authors.get(random.nextInt(authors.size()));
      List<String> templates = author.equals(authors.get(0)) ? NEW_TEMPLATES : OLD_TEMPLATES;
      fleet.executeSql(
          author,
          templates
              .get(random.nextInt(templates.size()))
              .replace("?1", Integer.toString(random.nextInt(5)))
              .replace("?2", Integer.toString(index)));
      if (author.getStatus().pendingEditCount()
          > author.getSealedBatches().getUnacknowledgedEditCount()) {
        batchesByAuthor
            .computeIfAbsent(author, unused -> new ArrayDeque<>())
            .add(sealBatch(author));
        deliveryOrder.add(author);
      }
    }
    Collections.shuffle(deliveryOrder, random);
    return deliveryOrder.stream()
        .map(author -> Objects.requireNonNull(batchesByAuthor.get(author)).remove())
        .toList();
  }

  private static void mergeAndReplay(Replica replica, Replica depot, Batch batch) {
    // The offset lets a snapshot tell which edits it has collected.
    long offset =
        new VersionVector(depot.getAppliedVector()).getOffset(1) + (replica.equals(depot) ? 1 : 0);
    replica.mergeBatches(List.of(batch), Map.of(1L, offset));
    do {
      HistoryRestoration restoration =
          new HistoryRestoration(replica.getDatabase(), replica.getSchema(), replica.getOutbox());
      boolean isIncomplete = restoration.isNeeded();
      while (isIncomplete) {
        byte[] reply =
            HistoryQuery.answerQuery(
                restoration.createQuery(),
                depot.getDatabase(),
                depot.getSchema(),
                depot.getOutbox());
        isIncomplete = restoration.acceptReply(reply) == HistoryRestoration.Outcome.INCOMPLETE;
      }
    } while (replica.replayBatches().hasProgress());
  }
}
