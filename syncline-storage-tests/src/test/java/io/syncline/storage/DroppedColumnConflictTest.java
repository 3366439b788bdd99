package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.conflict.LostWritePage;
import io.syncline.storage.conflict.LostWriteSearch;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The invariant: an author lists the same conflicts of a dropped column whether it has applied the
 * drop, is pinned before it, or has lost its file.
 */
class DroppedColumnConflictTest {
  private static final int ROW_COUNT = 40;
  private static final String CONFLICTS_SQL =
      "SELECT row_key, column_name, lost_value, kind FROM syncline_conflicts ORDER BY 1, 2, 3";

  @TempDir Path directory;
  private final List<Batch> log = new ArrayList<>();
  private ReplicaFixture fleet;
  private Replica depot;
  private Replica author;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT, fax TEXT)");
    depot = fleet.createReplica();
    author = fleet.createReplica();
    for (int id = 0; id < ROW_COUNT; id++) {
      commitBatch(depot, "INSERT INTO customer(id) VALUES (" + id + ")");
    }
    exchangeBatches();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void searchListsTheConflictsOfTheLostFile(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<String> templates =
        List.of(
            "UPDATE customer SET fax = ?2 WHERE id % 13 = ?1",
            "UPDATE customer SET name = ?2, fax = ?2 WHERE id % 11 = ?1",
            "UPDATE customer SET fax = ?2 WHERE id % 7 = ?1 % 7",
            "DELETE FROM customer WHERE id = 3 * ?1");
    for (int index = 0; index < 40; index++) {
      Replica site = random.nextBoolean() ? author : depot;
      fleet.executeSql(
          site,
          templates
              .get(random.nextInt(templates.size()))
              .replace("?1", Integer.toString(random.nextInt(11)))
              .replace("?2", Integer.toString(index)));
      if (site.getStatus().pendingEditCount()
          > site.getSealedBatches().getUnacknowledgedEditCount()) {
        log.add(ReplicaFixture.sealBatch(site));
      }
      fleet.advanceClock(1_000);
      if (random.nextInt(8) == 0) {
        exchangeBatches();
      }
    }
    exchangeBatches();
    fleet.publishMigration("ALTER TABLE customer DROP fax", depot);
    List.of(depot, author).forEach(fleet::applyMigrations);
    commitBatch(depot, "DELETE FROM customer WHERE id % 2 = 0");
    exchangeBatches();
    List<String> expectedConflicts = queryRows(author, CONFLICTS_SQL);
    assertThat(expectedConflicts).anyMatch(row -> row.contains("fax"));

    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    try (Replica replacement =
        Replica.createFromSnapshot(snapshotFile, author.getSiteId(), fleet)) {
      searchLog(replacement, log);
      assertThat(queryRows(replacement, CONFLICTS_SQL)).isEqualTo(expectedConflicts);

      // A second depot's log can lack the winners.
      searchLog(
          replacement,
          log.stream().filter(batch -> batch.header().siteId() == author.getSiteId()).toList());
      assertThat(queryRows(replacement, CONFLICTS_SQL))
          .containsAll(expectedConflicts.stream().filter(row -> row.contains("fax")).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateChangesDoNotWinAgainstDroppedValues(boolean isAuthorFirst) {
    Replica offlineSite = fleet.createReplica();
    mergeBatches(offlineSite, log.toArray(Batch[]::new));
    String updateSql = "UPDATE customer SET fax = 'timely' WHERE id < 4";
    if (isAuthorFirst) {
      commitBatch(author, updateSql);
    }
    List<Batch> lateBatches =
        List.of(
            fleet.commitBatch(offlineSite, "UPDATE customer SET fax = 'late' WHERE id = 0"),
            fleet.commitBatch(offlineSite, "DELETE FROM customer WHERE id = 1"));
    fleet.advanceClock(1_000);
    if (!isAuthorFirst) {
      commitBatch(author, updateSql);
    }
    commitBatch(depot, "UPDATE customer SET fax = 'winner' WHERE id = 2");
    exchangeBatches();
    fleet.publishMigration("ALTER TABLE customer DROP fax", depot);
    List.of(depot, author).forEach(fleet::applyMigrations);
    log.addAll(lateBatches);
    exchangeBatches();
    List<String> expectedConflicts = queryRows(author, CONFLICTS_SQL);
    assertThat(expectedConflicts).hasSize(1);

    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    try (Replica replacement =
        Replica.createFromSnapshot(snapshotFile, author.getSiteId(), fleet)) {
      searchLog(replacement, log);
      assertThat(queryRows(replacement, CONFLICTS_SQL)).isEqualTo(expectedConflicts);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"SQL", "PAGE"})
  void pinnedAuthorListsOnlyUnreceivedWrites(WriterMode mode) {
    author.setWriterMode(mode);
    author.getSchema().setPin(1);
    commitBatch(author, "UPDATE customer SET fax = 'received'");
    exchangeBatches();
    fleet.publishMigration("ALTER TABLE customer DROP fax", depot);
    List.of(depot, author).forEach(fleet::applyMigrations);
    commitBatch(author, "UPDATE customer SET fax = 'late' WHERE id = 1");
    commitBatch(author, "UPDATE customer SET name = 'unseen' WHERE id = 2");
    commitBatch(depot, "DELETE FROM customer");
    exchangeBatches();

    assertThat(
            queryRows(
                author, "SELECT row_key || ' ' || lost_value FROM syncline_conflicts ORDER BY 1"))
        .map(row -> row.replace("'", ""))
        .containsExactly("1 late", "2 unseen");
  }

  private void commitBatch(Replica site, String sql) {
    log.add(fleet.commitBatch(site, sql));
    fleet.advanceClock(1_000);
  }

  private void exchangeBatches() {
    List.of(depot, author).forEach(site -> mergeBatches(site, log.toArray(Batch[]::new)));
  }

  private void searchLog(Replica site, List<Batch> batches) {
    UnexaminedPeriod period =
        UnexaminedPeriod.findPeriod(site.getDatabase(), fleet.getEpochMillis()).orElseThrow();
    LostWritePage page =
        new LostWritePage(
            new LostWriteSearch(depot.getDatabase(), depot.getSchema(), site.getSiteId(), period)
                .findPage(new byte[0], batches::forEach));
    site.getDatabase()
        .runInTransaction(
            () ->
                page.storeLostWrites(
                    site.getDatabase(), site.getSchema(), site.getSiteId(), fleet));
  }
}
