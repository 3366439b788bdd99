package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.time.Clock;
import io.syncline.storage.conflict.LostWritePage;
import io.syncline.storage.conflict.LostWriteSearch;
import io.syncline.storage.conflict.UnexaminedPeriod;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An author lists its late value of a dropped column even without the batch that it sealed. */
class RegainedDroppedValueTest {
  enum Delivery {
    LOG_BEFORE_DROP,
    LOG_AFTER_DROP,
    SNAPSHOT_BEFORE_DROP,
    SNAPSHOT_AFTER_DROP
  }

  static Stream<Arguments> listCases() {
    return Stream.of("ALTER TABLE customer DROP fax", "DROP TABLE customer")
        .flatMap(
            sql ->
                Stream.concat(
                    Stream.of(Delivery.values()).map(delivery -> Arguments.of(sql, delivery, 0)),
                    Stream.of(Arguments.of(sql, Delivery.LOG_BEFORE_DROP, 70))));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void restoredAuthorListsItsLateValue(
      String dropSql, Delivery delivery, int laterBatchCount, @TempDir Path directory) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE customer(id INTEGER PRIMARY KEY, fax TEXT); CREATE TABLE visit(id INTEGER PRIMARY KEY)");
      Replica depot = fleet.createReplica();
      Replica author = fleet.createReplica();
      Path backupFile = directory.resolve("backup.db");
      author.writeSnapshot(backupFile);
      Batch earlyBatch = fleet.commitBatch(author, "INSERT INTO customer VALUES (2, 'early')");
      mergeBatches(depot, earlyBatch);
      fleet.publishMigration(dropSql, depot);
      Batch lateBatch = fleet.commitBatch(author, "INSERT INTO customer VALUES (1, 'late')");
      mergeBatches(depot, lateBatch);

      try (Replica restored = Replica.createFromSnapshot(backupFile, author.getSiteId(), fleet)) {
        if (delivery == Delivery.LOG_AFTER_DROP || delivery == Delivery.SNAPSHOT_AFTER_DROP) {
          List.of(depot, restored).forEach(fleet::applyMigrations);
        }
        if (delivery == Delivery.LOG_BEFORE_DROP || delivery == Delivery.LOG_AFTER_DROP) {
          mergeBatches(restored, earlyBatch, lateBatch);
        } else {
          depot.writeSnapshot(directory.resolve("snapshot.db"));
          restored.mergeSnapshot(directory.resolve("snapshot.db"));
        }
        for (int index = 0; index < laterBatchCount; index++) {
          fleet.commitBatch(restored, "INSERT INTO visit VALUES (" + index + ")");
        }
        List.of(depot, restored).forEach(fleet::applyMigrations);
        searchLog(depot, restored, List.of(earlyBatch, lateBatch), fleet);

        // An edit that the author merges after the drop can be one of another copy, with a reused
        // clock.
        assertThat(
                restored
                    .getDatabase()
                    .queryList(
                        "SELECT value FROM _syncline_dropped ORDER BY clock",
                        row -> row.getString(0)))
            .isEqualTo(
                delivery == Delivery.LOG_AFTER_DROP ? List.of("early", "late") : List.of("late"));
      }
    }
  }

  private static void searchLog(Replica depot, Replica author, List<Batch> log, Clock clock) {
    UnexaminedPeriod.findPeriod(author.getDatabase(), clock.getEpochMillis())
        .ifPresent(
            period -> {
              LostWritePage page =
                  new LostWritePage(
                      new LostWriteSearch(
                              depot.getDatabase(), depot.getSchema(), author.getSiteId(), period)
                          .findPage(new byte[0], log::forEach));
              author
                  .getDatabase()
                  .runInTransaction(
                      () ->
                          page.storeLostWrites(
                              author.getDatabase(), author.getSchema(), author.getSiteId(), clock));
            });
  }
}
