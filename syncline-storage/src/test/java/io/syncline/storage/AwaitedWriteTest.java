package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.sqlite.DatabaseFiles;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A batch awaits the rows that it updates, and the batches that its restored author has regained.
 */
class AwaitedWriteTest {
  private static final String STATE_SQL = "SELECT state FROM job ORDER BY id";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica inserter;
  private Replica updater;
  private Replica reader;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    inserter = fleet.createReplica();
    fleet.commitBatch(inserter, "INSERT INTO job VALUES (1, 'new')");
    updater = fleet.joinFrom(inserter);
    reader = fleet.joinFrom(inserter);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  @ExpectedFailure("sync13")
  void holdsTransactionUntilInsertArrives() {
    Batch insert = insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  @ExpectedFailure("sync13")
  void holdsTransactionWhoseInsertFailsInSameMerge() {
    fleet.executeSql(
        reader,
        "CREATE TRIGGER local_veto BEFORE INSERT ON job BEGIN SELECT RAISE(ABORT, 'no'); END");
    mergeBatches(reader, insertSecondJob(), updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");
    assertThat(reader.getQuarantine().listMissingPredecessors()).isEmpty();

    fleet.executeSql(reader, "DROP TRIGGER local_veto");
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  @ExpectedFailure("sync13")
  void holdsUpdateOfDefaultWhileInsertIsHeld() {
    Batch predecessor = fleet.commitBatch(inserter, "UPDATE job SET state = 'open'");
    mergeBatches(updater, predecessor);
    Batch insert = insertSecondJob();
    fleet.publishMigration("ALTER TABLE job ADD note TEXT");
    List.of(updater, reader).forEach(fleet::applyMigrations);
    mergeBatches(reader, insert, fleet.commitBatch(updater, "UPDATE job SET note = 'urgent'"));
    assertThat(queryRows(reader, "SELECT count(note) FROM job")).containsExactly("0");

    mergeBatches(reader, predecessor);
    reader.replayBatches();
    assertThat(queryRows(reader, "SELECT count(note) FROM job")).containsExactly("2");
  }

  @Test
  void appliesTransactionAfterRegainedBatchIsSkipped() {
    regainSecondJob();
    mergeBatches(reader, updateAllJobs());
    Quarantine.MissingPredecessor missing = reader.getQuarantine().listMissingPredecessors().get(0);

    reader.skipPredecessor(missing.siteId(), missing.hash());
    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @Test
  void appliesTransactionAfterItsAuthorReportsRegainedBatchAsUnverified() {
    Batch insert = regainSecondJob();
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");
    new UnverifiedBatches(updater.getDatabase())
        .reportBatch(
            insert, new UnverifiedBatches.Sender(updater.getSiteId(), updater.getSchema(), fleet));

    mergeBatches(reader, updater.getSealedBatches().listBatches(1, 1).get(0));
    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @Test
  void restoresClocksOfLateInsertThatAnUpdateAwaits() {
    Batch insert = regainSecondJob();
    fleet.advanceClock(10_000);
    new Horizon(Timestamp.toClock(fleet.getEpochMillis()), 1).storeHorizon(reader.getDatabase());
    fleet.advanceClock(10_000);
    mergeBatches(reader, insert, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    restoreReaderClocks();
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void hidesLateEditWhileLaterWriteAwaitsRegainedBatch() {
    Batch late = fleet.commitBatch(updater, "UPDATE job SET state = 'stale'");
    fleet.advanceClock(1_000);
    Batch collected = fleet.commitBatch(inserter, "UPDATE job SET state = 'paid'");
    List.of(updater, reader).forEach(replica -> mergeBatches(replica, collected));
    collectReaderClocks();
    Batch regained = regainSecondJob();
    mergeBatches(reader, late, updateAllJobs());

    restoreReaderClocks();
    assertThat(replayAndReadStates()).singleElement().isIn("'paid'", "'done'");

    mergeBatches(reader, regained);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  @ExpectedFailure("sync12")
  void holdsLateTransactionOfRestoredSiteUntilRegainedOneApplies() {
    regainSecondJob();
    Batch late = updateAllJobs();
    fleet.advanceClock(10_000);
    new Horizon(Timestamp.toClock(fleet.getEpochMillis()), 1).storeHorizon(reader.getDatabase());
    mergeBatches(reader, late);

    restoreReaderClocks();

    assertThat(replayAndReadStates()).containsExactly("'new'");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "80, false", "80, true"})
  void holdsTransactionOfRestoredSiteUntilRegainedOnesApply(int regainedCount, boolean hasForked) {
    Path file = directory.resolve("restored.db");
    DatabaseFiles.copyPages(inserter.getDatabase(), file);
    Batch[] regained = new Batch[regainedCount];
    Arrays.setAll(
        regained,
        index -> fleet.commitBatch(inserter, "UPDATE job SET state = " + (regainedCount - index)));
    try (Replica restored = Replica.open(file, fleet)) {
      if (hasForked) {
        mergeBatches(
            reader,
            fleet.commitBatch(
                restored, "INSERT INTO job VALUES (3, ''); DELETE FROM job WHERE id = 3"));
      }
      mergeBatches(restored, regained);
      mergeBatches(reader, fleet.commitBatch(restored, "INSERT INTO job VALUES (2, 'last')"));
    }
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, regained);
    assertThat(replayAndReadStates()).containsExactly("'1'", "'last'");
  }

  @Test
  @ExpectedFailure("sync13")
  void holdsUpdateOfDefaultWhileInsertIsInTransit() {
    insertSecondJob();
    fleet.publishMigration("ALTER TABLE job ADD note TEXT");
    List.of(updater, reader).forEach(fleet::applyMigrations);

    mergeBatches(reader, fleet.commitBatch(updater, "UPDATE job SET note = 'urgent'"));

    assertThat(queryRows(reader, "SELECT count(note) FROM job")).containsExactly("0");
  }

  @Test
  @ExpectedFailure("sync29")
  void omitsUpdateOfCollectedRowWhileEarlierBatchIsHeld() {
    mergeBatches(reader, fleet.commitBatch(inserter, "DELETE FROM job"));
    collectReaderClocks();
    fleet.commitBatch(inserter, "INSERT INTO job VALUES (2, 'in transit')");
    mergeBatches(
        reader, fleet.commitBatch(inserter, "INSERT INTO job VALUES (3, 'held')"), updateAllJobs());

    assertThat(queryRows(reader, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("'predecessor'");
  }

  private void collectReaderClocks() {
    fleet.advanceClock(1_000);
    new Collector(reader.getDatabase(), reader.getSchema(), reader.getOutbox(), fleet)
        .advanceIfDue(fleet.getEpochMillis(), 0, true);
    reader.compactRowClocks();
  }

  private void restoreReaderClocks() {
    HistoryRestoration restoration =
        new HistoryRestoration(reader.getDatabase(), reader.getSchema(), reader.getOutbox());
    for (int queryIndex = 0; queryIndex < 2; queryIndex++) {
      restoration.acceptReply(
          HistoryQuery.answerQuery(
              restoration.createQuery(),
              updater.getDatabase(),
              updater.getSchema(),
              updater.getOutbox()));
    }
  }

  /** Merges into {@code updater} an INSERT that another copy of its file has sealed. */
  private Batch regainSecondJob() {
    Path file = directory.resolve("original.db");
    DatabaseFiles.copyPages(updater.getDatabase(), file);
    try (Replica original = Replica.open(file, fleet)) {
      Batch insert = fleet.commitBatch(original, "INSERT INTO job VALUES (2, 'new')");
      mergeBatches(updater, insert);
      fleet.advanceClock(1_000);
      return insert;
    }
  }

  private Batch insertSecondJob() {
    Batch insert = fleet.commitBatch(inserter, "INSERT INTO job VALUES (2, 'new')");
    mergeBatches(updater, insert);
    return insert;
  }

  private Batch updateAllJobs() {
    return fleet.commitBatch(updater, "UPDATE job SET state = 'done'");
  }

  private List<String> replayAndReadStates() {
    reader.replayBatches();
    return queryRows(reader, STATE_SQL);
  }
}
