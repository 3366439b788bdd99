package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.DependentValueTracker;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterChoice;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.report.ViolationReview;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.ProgressHandler;

/** Counts SQLite's instructions, in total and under the write lock, in operations on many rows. */
class BoundedWorkTest {
  private static final int STEPS_PER_CALLBACK = 1_000;

  @TempDir Path directory;
  private ReplicaFixture fleet;

  private record StepCounts(long totalCount, long lockedCount) {}

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(lower(serial)) WHERE is_active = 1",
        "(serial) WHERE is_active = 1 AND id > 0",
        "(abs(is_active) || serial)"
      })
  void checksUniqueIndexInLinearTime(String definition) throws SQLException {
    fleet.publishMigration(
        "CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT, is_active INTEGER);"
            + "CREATE UNIQUE INDEX meter_serial ON meter"
            + definition
            + "; CREATE INDEX meter_is_active ON meter(is_active)");
    Replica ana = fleet.createReplica();
    Replica ben = fleet.joinFrom(ana);
    fleet.commitBatch(
        ana, formatSeries(1_000) + "INSERT INTO meter SELECT i, 'S' || i, 1 FROM series");
    mergeBatches(
        ana,
        fleet.commitBatch(
            ben, formatSeries(500) + "INSERT INTO meter SELECT i + 1000, 'S' || i, 1 FROM series"));
    Database database = ana.getDatabase();
    // Only abs() can fail, so only its index gets a mask.
    database.runInTransaction(
        () ->
            DependentValueTracker.maskIndex(
                database,
                ana.getSchema().getCatalog(),
                SchemaObject.find(database, "index", "meter_serial").orElseThrow()));
    assertThat(
            SchemaObject.find(database, "index", "meter_serial")
                .orElseThrow()
                .sql()
                .contains("masked"))
        .isEqualTo(definition.contains("abs"));
    Catalog catalog = ana.getSchema().getCatalog();

    StepCounts counts =
        countSteps(
            ana,
            () -> {
              ViolationReview review =
                  new ViolationReview(ana.getDatabase(), catalog, ana.getSiteId());
              assertThat(review.readOpenEntries(/* includesAllSites= */ false, 0).totalCount())
                  .isEqualTo(500);
              assertThat(new Violations(ana.getDatabase(), catalog).countViolations())
                  .isEqualTo(1_000);
            });

    assertThat(counts.totalCount).isLessThan(500 * 1_500);
  }

  @Test
  void checkOfOwnRowsLetsTheWalRestart() throws SQLException {
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job)");
    Replica ana = fleet.createReplica();
    fleet.commitBatch(
        ana,
        formatSeries(20_000)
            + "INSERT INTO line SELECT i, 1 FROM series; CREATE TABLE local_save(id)");
    ViolationReview review =
        new ViolationReview(ana.getDatabase(), ana.getSchema().getCatalog(), ana.getSiteId());
    List<Boolean> restarts = new ArrayList<>();

    runBesideClient(
        ana,
        review::updateWarning,
        client -> {
          boolean isRestarted = client.queryLong("PRAGMA wal_checkpoint(TRUNCATE)") == 0;
          if (isRestarted || restarts.isEmpty()) {
            client.execute("INSERT INTO local_save VALUES (1)");
          }
          restarts.add(isRestarted);
        });

    assertThat(review.findWarning().orElseThrow()).contains("20,000");
    assertThat(restarts).filteredOn(isRestarted -> isRestarted).hasSizeGreaterThan(10);
  }

  @Test
  void collectionStepReadsOnlyTheConflictsOfItsKeys() throws SQLException {
    fleet.publishMigration("CREATE TABLE job(id TEXT PRIMARY KEY, state TEXT)");
    Replica ana = fleet.createReplica();
    Replica ben = fleet.joinFrom(ana);
    mergeBatches(
        ana,
        fleet.commitBatch(
            ben,
            formatSeries(8_000)
                + "INSERT INTO job SELECT printf('%d%.*c', i, 500, 'k'), '' FROM series"));
    fleet.commitBatch(ana, "UPDATE job SET state = 'done' WHERE CAST(id AS INTEGER) % 4 > 0");
    mergeBatches(ana, fleet.commitBatch(ben, "UPDATE job SET state = 'billed'"));
    fleet.advanceClock(Duration.ofDays(1).toMillis());
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis() - 1_000), 1)
        .storeHorizon(ana.getDatabase());
    Catalog catalog = ana.getSchema().getCatalog();
    RowClockStore store = new RowClockStore(ana.getDatabase());

    StepCounts counts =
        countSteps(
            ana,
            () -> {
              while (store.isCompactionDue(catalog)) {
                ana.getDatabase().runInTransaction(() -> store.runCompactionStep(catalog));
              }
            });

    List<Integer> remainders = new ArrayList<>();
    new RowClocks(ana.getDatabase())
        .forEachClock(
            catalog.getLiveTables().get(0),
            clock ->
                remainders.add(Integer.parseInt(clock.key().toString().replaceAll("\\D", "")) % 4));
    assertThat(remainders).hasSize(6_000).doesNotContain(0);
    assertThat(counts.lockedCount).isLessThan(100 * 8_000);
  }

  @Test
  void mergeDeletesOnlySingleRowStatisticsOfReplicatedTables() {
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE part(id INTEGER PRIMARY KEY)");
    Replica ana = fleet.createReplica();
    Replica ben = fleet.joinFrom(ana);
    fleet.commitBatch(ana, "INSERT INTO job VALUES (1); INSERT INTO part VALUES (1), (2)");
    fleet.executeSql(
        ana, "CREATE TABLE local_note(id); INSERT INTO local_note VALUES (1); ANALYZE");

    mergeBatches(ana, fleet.commitBatch(ben, "INSERT INTO job VALUES (2)"));

    assertThat(queryRows(ana, "SELECT tbl FROM sqlite_stat1 WHERE tbl NOT GLOB '_syncline_*'"))
        .containsExactlyInAnyOrder("'part'", "'local_note'");
    assertThat(
            ana.getDatabase()
                .queryList(
                    "EXPLAIN QUERY PLAN SELECT * FROM part LEFT JOIN job ON job.id = +part.id",
                    row -> row.getString(3)))
        .anyMatch(line -> line.startsWith("SEARCH job"));
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(strings = {"DO UPDATE SET price = excluded.price", "DO NOTHING"})
  void reconcilesBulkUpsertWithoutWriteLock(String action) throws SQLException {
    Replica ana = createParts();
    Replica ben = fleet.joinFrom(ana);
    fleet.executeSql(
        ana,
        formatSeries(60_000)
            + "INSERT INTO part SELECT i, i FROM series WHERE 1 ON CONFLICT(id) "
            + action);

    StepCounts counts = countSteps(ana, ana::prepareSeal);

    assertThat(counts.totalCount).isGreaterThan(60_000);
    assertThat(counts.lockedCount).isLessThan(60_000);
    if (action.equals("DO NOTHING")) {
      assertThat(ana.getOutbox().isEmpty()).isTrue();
    } else {
      mergeBatches(ben, sealBatch(ana));
    }
    assertThat(ben.computeDigest()).isEqualTo(ana.computeDigest());
  }

  @Tag("full")
  @Test
  void repairsWritesAmongMoreInexactRowsThanFitTheHeap() {
    Replica ana = createParts();
    Replica ben = fleet.joinFrom(ana);
    // RAISE(IGNORE) skips the capture trigger that records the end of the write.
    fleet.executeSql(
        ana,
        "CREATE TEMP TRIGGER skip AFTER UPDATE ON part WHEN new.id % 10000 = 0 BEGIN SELECT RAISE(IGNORE); END;"
            + formatSeries(60_000)
            + "INSERT INTO part SELECT i, i FROM series WHERE 1 ON CONFLICT(id) DO UPDATE SET price = excluded.price");
    assertThat(ana.getOutbox().getEditCount()).isEqualTo(59_994);

    Batch batch = sealBatch(ana);
    mergeBatches(ben, batch);

    assertThat(batch.header().editCount()).isEqualTo(60_000);
    assertThat(ben.computeDigest()).isEqualTo(ana.computeDigest());
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesHugeTransactionInACopy(boolean isRowMissing) {
    fleet.publishMigration(
        "CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB); CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    Replica ana = fleet.createReplica();
    fleet.commitBatch(ana, "INSERT INTO job VALUES (1, 'new'), (2, 'new')");
    Replica ben = fleet.joinFrom(ana);
    Batch insert = fleet.commitBatch(fleet.joinFrom(ana), "INSERT INTO job VALUES (3, 'new')");
    mergeBatches(ana, insert);
    fleet.executeSql(ben, "UPDATE job SET state = 'lost' WHERE id = 1");
    Batch photos =
        fleet.commitBatch(
            ana,
            formatSeries(70)
                + "INSERT INTO photo SELECT i, zeroblob(3000000) FROM series; UPDATE job SET state = 'done'");
    fleet.executeSql(ben, "UPDATE job SET state = 'kept' WHERE id = 2");

    if (isRowMissing) {
      assertThat(mergeBatches(ben, photos).getAppliedEditCount()).isZero();
      mergeBatches(ben, insert);
      ben.replayBatches();
    } else {
      mergeBatches(ben, insert);
      assertThat(ben.mergeBatches(List.of(photos), Map.of(7L, 9L)).getAppliedEditCount())
          .isEqualTo(73);
      assertThat(ben.getAppliedVector().getOffset(7)).isEqualTo(9);
    }

    assertThat(WriterChoice.findLatest(ben.getDatabase()).orElseThrow().writer()).isEqualTo("page");
    assertThat(queryRows(ben, "SELECT state FROM job ORDER BY id"))
        .containsExactly("'done'", "'kept'", "'done'");
    ben.sealEdits();
    assertThat(queryRows(ben, "SELECT count(*) FROM syncline_conflicts")).containsExactly("1");
    assertThat(queryRows(ben, "SELECT count(*) FROM photo")).containsExactly("70");
    assertThat(ben.getStatus().quarantinedEditCount()).isZero();
    assertThat(queryRows(ben, "PRAGMA integrity_check")).containsExactly("'ok'");
  }

  @Test
  @ExpectedFailure("jdbc62")
  void saveAfterLongReaderDoesNotCheckpointTheMerges() {
    fleet.publishMigration("CREATE TABLE photo(id INTEGER PRIMARY KEY, content BLOB)");
    Replica ana = fleet.createReplica();
    Replica ben = fleet.joinFrom(ana).setExecutors(StorageExecutors.DIRECT);
    Batch photos =
        fleet.commitBatch(
            ana, formatSeries(80) + "INSERT INTO photo SELECT i, zeroblob(1000000) FROM series");
    Path file = ben.getDatabase().getFile();
    try (Database client = Database.open(file, fleet);
        Database report = Database.open(file, fleet)) {
      report.executeScript("BEGIN; SELECT count(*) FROM photo");
      mergeBatches(ben, photos);
      report.executeScript("COMMIT");
      long initialSize = file.toFile().length();

      client.executeScript("INSERT INTO photo VALUES (0, NULL)");

      assertThat(file.toFile().length() - initialSize)
          .as("bytes that the save has copied")
          .isLessThan(20_000_000);
    }
  }

  @Tag("full")
  @Test
  @ExpectedFailure("jdbc63")
  void headquartersArchivesDroppedColumnWithoutWriteLock() throws SQLException {
    Replica headquarters = createParts().setWriterMode(WriterMode.PAGE);
    Replica laptop = fleet.joinFrom(headquarters).setWriterMode(WriterMode.PAGE);
    fleet.publishMigration("ALTER TABLE part DROP COLUMN price");

    StepCounts laptopCounts = countSteps(laptop, () -> fleet.applyMigrations(laptop));
    StepCounts counts = countSteps(headquarters, () -> fleet.applyMigrations(headquarters));

    assertThat(counts.lockedCount - laptopCounts.lockedCount).isLessThan(60_000);
  }

  /** A live edit merges only between two calls of {@link Replica#replayBatches}. */
  @Tag("full")
  @Test
  @ExpectedFailure("bound11")
  void replayOfHugeTransactionTakesSeveralStepsAndOneCommit() {
    int editCount = 600_000; // Above the 500,000 edits of one step.
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
    Replica ana = fleet.createReplica();
    Replica ben = fleet.joinFrom(ana);
    Batch predecessor = fleet.commitBatch(ana, "INSERT INTO job VALUES (0)");
    mergeBatches(
        ben,
        fleet.commitBatch(ana, formatSeries(editCount) + "INSERT INTO job SELECT i FROM series"));
    if (mergeBatches(ben, predecessor).getAppliedEditCount() != 1) {
      throw new IllegalStateException("the merge has applied the held transaction");
    }

    ben.replayBatches();

    assertThat(queryRows(ben, "SELECT count(*) FROM job"))
        .as("rows after the first step")
        .containsExactly("1");
    for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
      ben.replayBatches();
      assertThat(ben.getDatabase().queryLong("SELECT count(*) FROM job")).isIn(1L, editCount + 1L);
    }
    assertThat(ben.getStatus().quarantinedEditCount()).isZero();
  }

  private Replica createParts() {
    fleet.publishMigration("CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER)");
    Replica replica = fleet.createReplica();
    fleet.commitBatch(replica, formatSeries(60_000) + "INSERT INTO part SELECT i, 0 FROM series");
    return replica;
  }

  private static String formatSeries(int rowCount) {
    return "WITH RECURSIVE series(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series LIMIT "
        + rowCount
        + ") ";
  }

  /**
   * Counts the instructions that {@code work} runs on the ordinary connection of {@code replica}.
   */
  private StepCounts countSteps(Replica replica, Runnable work) throws SQLException {
    long[] counts = {0, 0};
    runBesideClient(
        replica,
        work,
        client -> {
          counts[0] += STEPS_PER_CALLBACK;
          counts[1] += isWriteLocked(client) ? STEPS_PER_CALLBACK : 0;
        });

    return new StepCounts(counts[0], counts[1]);
  }

  /** Calls {@code action} with another connection after every few instructions of {@code work}. */
  private void runBesideClient(Replica replica, Runnable work, Consumer<Database> action)
      throws SQLException {
    try (Database client = Database.open(replica.getDatabase().getFile(), fleet)) {
      client.executeScript("PRAGMA busy_timeout = 0; PRAGMA synchronous = OFF");
      ProgressHandler.setHandler(
          replica.getDatabase().getConnection(),
          STEPS_PER_CALLBACK,
          new ProgressHandler() {
            @Override
            protected int progress() {
              action.accept(client);
              return 0;
            }
          });
      try {
        work.run();
      } finally {
        ProgressHandler.clearHandler(replica.getDatabase().getConnection());
      }
    }
  }

  private static boolean isWriteLocked(Database client) {
    try {
      client.executeScript("BEGIN IMMEDIATE; ROLLBACK");
      return false;
    } catch (StorageException e) {
      return e.isBusy();
    }
  }
}
