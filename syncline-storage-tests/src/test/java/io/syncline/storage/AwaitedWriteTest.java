package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Envelope;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @EnumSource(WriterMode.class)
  void holdsTransactionUntilInsertArrives(WriterMode mode) {
    reader.setWriterMode(mode);
    Batch insert = insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void holdsTransactionWhoseInsertFailsInSameMerge() {
    fleet.injectMergeFailure(reader, "id = 2");
    mergeBatches(reader, insertSecondJob(), updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");
    assertThat(reader.getQuarantine().listMissingPredecessors()).isEmpty();

    fleet.executeSql(reader, "DROP INDEX local_veto");
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesTransactionAfterAwaitedBatchIsSkipped(boolean isRegained) {
    Batch insert = isRegained ? regainSecondJob() : insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    Quarantine.MissingPredecessor missing = reader.getQuarantine().listMissingPredecessors().get(0);

    reader.skipPredecessor(missing.siteId(), missing.hash());
    assertThat(replayAndReadStates()).containsExactly("'done'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appliesTransactionAfterItsAuthorReportsAwaitedBatchAsUnverified(boolean isRegained) {
    Batch insert = isRegained ? regainSecondJob() : insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");
    new UnverifiedBatches(updater.getDatabase())
        .reportBatch(
            insert, new UnverifiedBatches.Sender(updater.getSiteId(), updater.getSchema(), fleet));

    mergeBatches(reader, updater.getSealedBatches().listBatches(1, 1).get(0));

    assertThat(replayAndReadStates()).containsExactly("'done'");
    assertThat(reader.getQuarantine().listGroups())
        .extracting(Quarantine.Group::reason)
        .containsOnly("revoked_depot", "lost_row");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresClocksOfLateInsertThatAnUpdateAwaits(boolean isRegained) {
    Batch insert = isRegained ? regainSecondJob() : insertSecondJob();
    fleet.advanceClock(10_000);
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 1)
        .storeHorizon(reader.getDatabase());
    fleet.advanceClock(10_000);
    mergeBatches(reader, insert, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    restoreReaderClocks();
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void hidesLateEditWhileLaterWriteAwaitsRegainedBatch() {
    Batch late = commitStaleEdit(updater);
    Batch regained = regainSecondJob();
    mergeBatches(reader, late, updateAllJobs());

    restoreReaderClocks();
    assertThat(replayAndReadStates()).containsExactly("'paid'");

    mergeBatches(reader, regained);
    restoreReaderClocks();
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void holdsLateTransactionOfRestoredSiteUntilRegainedOneApplies() {
    regainSecondJob();
    Batch late = updateAllJobs();
    fleet.advanceClock(10_000);
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 1)
        .storeHorizon(reader.getDatabase());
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
  void holdsUpdateOfDefaultWhileInsertIsInTransit() {
    insertSecondJob();
    fleet.publishMigration("ALTER TABLE job ADD note TEXT");
    List.of(updater, reader).forEach(fleet::applyMigrations);

    mergeBatches(reader, fleet.commitBatch(updater, "UPDATE job SET note = 'urgent'"));

    assertThat(queryRows(reader, "SELECT count(note) FROM job")).containsExactly("0");
  }

  @Test
  void omitsUpdateOfCollectedRowWhileEarlierBatchIsHeld() {
    mergeBatches(reader, fleet.commitBatch(inserter, "DELETE FROM job"));
    collectClocks(reader);
    fleet.commitBatch(inserter, "INSERT INTO job VALUES (2, 'in transit')");
    mergeBatches(
        reader, fleet.commitBatch(inserter, "INSERT INTO job VALUES (3, 'held')"), updateAllJobs());
    restoreReaderClocks(inserter);
    reader.replayBatches();

    assertThat(queryRows(reader, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("'predecessor'");
  }

  @ParameterizedTest
  @EnumSource(WriterMode.class)
  void appliesTransactionOnceRowExistsAlthoughReplacedWriteIsMissing(WriterMode mode) {
    reader.setWriterMode(mode);
    Batch insert = insertSecondJob();
    mergeBatches(updater, fleet.commitBatch(inserter, "UPDATE job SET state = 'in transit'"));
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    try (Replica secondProcess = Replica.open(reader.getDatabase().getFile(), fleet)) {
      mergeBatches(secondProcess, insert);
    }
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void holdsUpdateOfCollectedValueWhileInsertIsHeld() {
    Batch predecessor = fleet.commitBatch(inserter, "UPDATE job SET state = 'open'");
    mergeBatches(updater, predecessor);
    Batch insert = insertSecondJob();
    collectClocks(updater);
    mergeBatches(reader, insert);
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, predecessor);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void holdsUpdateOfCollectedValueWhileInsertIsInTransit() {
    Batch insert = insertSecondJob();
    collectClocks(updater);
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @ParameterizedTest
  @CsvSource({"false, new", "true, done"})
  void distinguishesCollectedDeleteFromInsertInTransit(boolean isDeleted, String expectedState) {
    Batch insert = insertSecondJob();
    Replica depot = fleet.joinFrom(reader);
    if (isDeleted) {
      Batch delete = fleet.commitBatch(inserter, "DELETE FROM job WHERE id = 2");
      List.of(depot, reader).forEach(replica -> mergeBatches(replica, insert, delete));
    }
    List.of(updater, reader).forEach(this::collectClocks);
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    restoreReaderClocks(depot);
    assertThat(replayAndReadStates()).containsExactly("'" + expectedState + "'");
  }

  @Test
  void appliesUpdateOfRowWhoseCollectedDeleteALaterOneHides() {
    Batch insert = insertSecondJob();
    mergeBatches(reader, insert);
    Replica depot = fleet.joinFrom(reader);
    Batch delete = fleet.commitBatch(inserter, "DELETE FROM job WHERE id = 2");
    mergeBatches(reader, delete);
    List.of(updater, reader).forEach(this::collectClocks);
    Batch laterDelete = fleet.commitBatch(depot, "DELETE FROM job WHERE id = 2");
    mergeBatches(depot, delete);
    mergeBatches(reader, updateAllJobs());

    restoreReaderClocks(depot);
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, laterDelete);

    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @Test
  void holdsUpdateWhileInsertOfRestoredSiteIsInTransit() {
    Path file = directory.resolve("restored.db");
    DatabaseFiles.copyPages(inserter.getDatabase(), file);
    Batch insert = insertSecondJob();
    mergeBatches(reader, commitForkBatch(file));
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsUpdateOfHeadquartersThatANoticeOrAReleaseFollows(boolean isNotice) {
    Batch released = fleet.commitBatch(fleet.joinFrom(reader), "INSERT INTO job VALUES (3, 'new')");
    mergeBatches(inserter, fleet.commitBatch(updater, "INSERT INTO job VALUES (2, 'new')"));
    Batch update = fleet.commitBatch(inserter, "UPDATE job SET state = 'done'");
    long schemaHash = inserter.getSchema().getSchemaHash(1);
    mergeBatches(
        reader,
        update,
        isNotice
            ? new MissedWriteNotice(List.of()).encode(update.toChainHead(), 1, schemaHash)
            : new Envelope(true, released)
                .encode(inserter.getSiteId(), update.toChainHead(), 1, schemaHash));

    assertThat(replayAndReadStates()).containsExactly("'new'");
  }

  @Test
  void stopsAwaitingCollectedInsertThatNoDepotHas() {
    insertSecondJob();
    collectClocks(updater);
    long completeMillis = fleet.getEpochMillis() + 12 * 3_600_000;
    fleet.advanceClock(24 * 3_600_000);
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    new AwaitedWrites(reader.getDatabase()).skipLostWrites(completeMillis);
    assertThat(replayAndReadStates()).containsExactly("'new'");
    new AwaitedWrites(reader.getDatabase()).skipLostWrites(fleet.getEpochMillis() + 11 * 60_000);
    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @Test
  void holdsUpdateWhileInsertThatBeatsConcurrentDeleteIsInTransit() {
    fleet.commitBatch(reader, "INSERT INTO job VALUES (2, 'own'); DELETE FROM job WHERE id = 2");
    Batch insert = insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void listsMergedUpdateOnceItsInsertIsHeld() {
    mergeBatches(updater, fleet.commitBatch(inserter, "UPDATE job SET state = 'open'"));
    Batch insert = insertSecondJob();
    collectClocks(updater);
    mergeBatches(reader, fleet.commitBatch(updater, "UPDATE job SET state = 'done' WHERE id = 2"));
    mergeBatches(reader, insert);
    reader.replayBatches();

    assertThat(queryRows(reader, "SELECT reason FROM syncline_quarantine"))
        .containsExactlyInAnyOrder("'predecessor'", "'missing_row'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesLateEditWhileLaterWriteAwaitsRow(boolean isSameAuthor) {
    Batch late = commitStaleEdit(isSameAuthor ? updater : fleet.joinFrom(reader));
    Batch insert = insertSecondJob();
    mergeBatches(reader, late, updateAllJobs());
    for (int attempt = 0; attempt < 2; attempt++) {
      restoreReaderClocks();
      assertThat(replayAndReadStates()).containsExactly("'paid'");
    }

    mergeBatches(reader, insert);
    reader.replayBatches();
    restoreReaderClocks();
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
    assertThat(reader.getStatus().quarantinedEditCount()).isZero();
  }

  @Test
  void hidesLateEditWhileLaterWriteFails() {
    Batch late = commitStaleEdit(updater);
    fleet.injectMergeFailure(reader, "state = 'done'");
    mergeBatches(reader, late, updateAllJobs());
    restoreReaderClocks();
    assertThat(replayAndReadStates()).containsExactly("'paid'");
    assertThat(reader.getQuarantine().findApplyError()).isPresent();

    fleet.executeSql(reader, "DROP INDEX local_veto");
    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hidesLateEditAlthoughForkOfLaterWriterHasLaterClock(boolean isForkBeforeRestoration) {
    Path file = directory.resolve("restored.db");
    DatabaseFiles.copyPages(updater.getDatabase(), file);
    Batch late = commitStaleEdit(fleet.joinFrom(reader));
    fleet.injectMergeFailure(reader, "state = 'done'");
    Batch update = updateAllJobs();
    fleet.advanceClock(10_000);
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 1)
        .storeHorizon(reader.getDatabase());
    mergeBatches(reader, late, update);
    if (!isForkBeforeRestoration) {
      restoreReaderClocks();
    }
    mergeBatches(reader, commitForkBatch(file));
    if (isForkBeforeRestoration) {
      restoreReaderClocks();
    }
    assertThat(replayAndReadStates()).containsExactly("'paid'");

    fleet.executeSql(reader, "DROP INDEX local_veto");
    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @ParameterizedTest
  @CsvSource({"SQL, 100000, false", "PAGE, 500000, true"})
  @Tag("full")
  void hidesLateEditWhoseLaterWriteFollowsFullStep(
      WriterMode mode, int rowCount, boolean isSameAuthor) {
    assertLateEditIsHiddenInEveryStep(mode, rowCount, isSameAuthor);
  }

  @Test
  void hidesLateEditOfGroupThatExceedsOneCommit() {
    assertLateEditIsHiddenInEveryStep(WriterMode.SQL, 100_000, true);
  }

  @Test
  @Tag("full")
  void replaysGroupThatExceedsThePageWriterInACopy() {
    assertLateEditIsHiddenInEveryStep(WriterMode.AUTO, 1_100_000, true);
    assertThat(queryRows(reader, "SELECT count(*) FROM job")).containsExactly("1100001");
    assertThat(queryRows(reader, "PRAGMA integrity_check")).containsExactly("'ok'");
  }

  private void assertLateEditIsHiddenInEveryStep(
      WriterMode mode, int rowCount, boolean isSameAuthor) {
    reader.setWriterMode(mode);
    Batch late = commitStaleEdit(isSameAuthor ? updater : fleet.joinFrom(reader));
    Batch bulk =
        fleet.commitBatch(
            updater,
            "WITH RECURSIVE series(i) AS (SELECT 2 UNION ALL SELECT i + 1 FROM series WHERE i <= "
                + rowCount
                + ") INSERT INTO job SELECT i, '' FROM series");
    Batch last = fleet.commitBatch(updater, "UPDATE job SET state = 'done' WHERE id = 1");
    fleet.advanceClock(10_000);
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 1)
        .storeHorizon(reader.getDatabase());
    mergeBatches(reader, late, bulk, last);
    restoreReaderClocks();

    while (reader.replayBatches().hasProgress()) {
      assertThat(queryRows(reader, STATE_SQL + " LIMIT 1"))
          .singleElement()
          .isIn("'paid'", "'done'");
    }
    assertThat(reader.getStatus().quarantinedEditCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void holdsTransactionOfRestoredSiteThatHasPrunedItsBranch(int ownBatchCount) {
    Path file = directory.resolve("restored.db");
    DatabaseFiles.copyPages(inserter.getDatabase(), file);
    Batch regained = fleet.commitBatch(inserter, "INSERT INTO job VALUES (2, 'regained')");
    try (Replica restored = Replica.open(file, fleet)) {
      for (int index = 0; index < ownBatchCount; index++) {
        fleet.advanceClock(1_000);
        mergeBatches(reader, fleet.commitBatch(restored, "UPDATE job SET state = " + index));
      }
      mergeBatches(restored, regained);
      restored.getSealedBatches().recordReceipt(1, Long.MAX_VALUE, 1, 1);
      restored.getSealedBatches().deleteReplicated(Map.of(1L, 1L), Long.MAX_VALUE);
      mergeBatches(reader, fleet.commitBatch(restored, "INSERT INTO job VALUES (3, 'last')"));
    }
    assertThat(replayAndReadStates()).hasSize(1);

    mergeBatches(reader, regained);
    assertThat(replayAndReadStates()).endsWith("'regained'", "'last'");
  }

  @ParameterizedTest
  @CsvSource({"SQL, false", "SQL, true", "PAGE, false", "PAGE, true"})
  void holdsTransactionAlthoughForkOfInserterHasLaterClock(WriterMode mode, boolean isOneMerge) {
    reader.setWriterMode(mode);
    Path file = directory.resolve("restored.db");
    DatabaseFiles.copyPages(inserter.getDatabase(), file);
    Batch predecessor = fleet.commitBatch(inserter, "UPDATE job SET state = 'open'");
    mergeBatches(updater, predecessor);
    Batch insert = insertSecondJob();
    Batch update = updateAllJobs();
    Batch fork = commitForkBatch(file);
    if (isOneMerge) {
      mergeBatches(reader, insert, fork, update);
    } else {
      List.of(insert, fork, update).forEach(batch -> mergeBatches(reader, batch));
    }
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, predecessor);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  /** Bit i of {@code splitMask} ends a merge after the batch at index i + 1. */
  @ParameterizedTest
  @CsvSource({"SQL, 0", "SQL, 1", "SQL, 2", "SQL, 3", "PAGE, 0", "PAGE, 1", "PAGE, 2", "PAGE, 3"})
  void holdsTransactionUntilInsertsOfBothBranchesApply(WriterMode mode, int splitMask) {
    reader.setWriterMode(mode);
    List<Batch> batches = updateJobsOfBothBranches();
    int startIndex = 1;
    for (int index = 1; index <= 3; index++) {
      if (index == 3 || (splitMask & (1 << (index - 1))) != 0) {
        mergeBatches(reader, batches.subList(startIndex, index + 1).toArray(Batch[]::new));
        startIndex = index + 1;
      }
    }
    assertThat(replayAndReadStates()).containsExactly("'new'", "'forked'");
    mergeBatches(reader, batches.get(0));
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'", "'done'");
  }

  @Test
  void appliesUpdateOfDeletedRowAlthoughReplacedUpdateIsMissing() {
    mergeBatches(reader, insertSecondJob());
    fleet.commitBatch(reader, "DELETE FROM job WHERE id = 2");
    fleet.advanceClock(1_000);
    mergeBatches(updater, fleet.commitBatch(inserter, "UPDATE job SET state = 'in transit'"));

    mergeBatches(reader, updateAllJobs());

    assertThat(replayAndReadStates()).containsExactly("'done'");
  }

  @Test
  void holdsUpdateOfDeletedRowWhileSecondInsertIsInTransit() {
    mergeBatches(reader, insertSecondJob());
    Batch delete = fleet.commitBatch(inserter, "DELETE FROM job WHERE id = 2");
    List.of(updater, reader).forEach(replica -> mergeBatches(replica, delete));
    Batch insert = insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    assertThat(replayAndReadStates()).containsExactly("'new'");

    mergeBatches(reader, insert);
    assertThat(replayAndReadStates()).containsExactly("'done'", "'done'");
  }

  @Test
  void listsAndSkipsLostInsertOnceForAllUpdaters() {
    insertSecondJob();
    Replica secondUpdater = fleet.joinFrom(inserter);
    mergeBatches(
        reader, updateAllJobs(), fleet.commitBatch(secondUpdater, "UPDATE job SET state = 'done'"));
    List<Quarantine.MissingPredecessor> missing = reader.getQuarantine().listMissingPredecessors();
    assertThat(missing)
        .extracting(Quarantine.MissingPredecessor::siteId)
        .containsExactly(inserter.getSiteId());

    reader.skipPredecessor(missing.get(0).siteId(), missing.get(0).hash());

    assertThat(replayAndReadStates()).containsExactly("'done'");
    assertThat(reader.getStatus().quarantinedEditCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, 9, new", "false, 11, done", "true, 11, new"})
  void stopsAwaitingInsertThatNoDepotHas(
      boolean isInsertHeld, int elapsedMinutes, String expectedState) {
    mergeBatches(updater, fleet.commitBatch(inserter, "UPDATE job SET state = 'open'"));
    Batch insert = insertSecondJob();
    mergeBatches(reader, updateAllJobs());
    if (isInsertHeld) {
      mergeBatches(reader, insert);
    }

    new AwaitedWrites(reader.getDatabase())
        .skipLostWrites(fleet.getEpochMillis() + elapsedMinutes * 60_000L);

    assertThat(replayAndReadStates()).containsExactly("'" + expectedState + "'");
  }

  /** Returns an INSERT's predecessor, that INSERT, a fork's INSERT, and an UPDATE of all rows. */
  private List<Batch> updateJobsOfBothBranches() {
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(inserter.getDatabase(), backupFile);
    Batch predecessor = fleet.commitBatch(inserter, "UPDATE job SET state = 'open'");
    mergeBatches(updater, predecessor);
    Batch insert = insertSecondJob();
    fleet.advanceClock(1_000);
    try (Replica restored = Replica.open(backupFile, fleet)) {
      Batch fork = fleet.commitBatch(restored, "INSERT INTO job VALUES (3, 'forked')");
      mergeBatches(updater, fork);
      return List.of(predecessor, insert, fork, updateAllJobs());
    }
  }

  /** Returns a batch without visible changes that the copy in {@code file} seals a second later. */
  private Batch commitForkBatch(Path file) {
    fleet.advanceClock(1_000);
    try (Replica restored = Replica.open(file, fleet)) {
      return fleet.commitBatch(
          restored, "INSERT INTO job VALUES (3, ''); DELETE FROM job WHERE id = 3");
    }
  }

  /** Returns an undelivered edit that loses to a value whose clock {@code reader} has collected. */
  private Batch commitStaleEdit(Replica author) {
    Batch late = fleet.commitBatch(author, "UPDATE job SET state = 'stale'");
    fleet.advanceClock(1_000);
    Batch collected = fleet.commitBatch(inserter, "UPDATE job SET state = 'paid'");
    List.of(updater, reader).forEach(replica -> mergeBatches(replica, collected));
    collectClocks(reader);
    return late;
  }

  private void collectClocks(Replica replica) {
    fleet.advanceClock(1_000);
    new Collector(replica.getDatabase(), replica.getSchema(), replica.getOutbox(), fleet)
        .advanceIfDue(fleet.getEpochMillis(), 0, true);
    replica.compactRowClocks();
  }

  private void restoreReaderClocks() {
    restoreReaderClocks(updater);
  }

  private void restoreReaderClocks(Replica source) {
    HistoryRestoration restoration =
        new HistoryRestoration(reader.getDatabase(), reader.getSchema(), reader.getOutbox());
    HistoryRestoration.Outcome outcome;
    do {
      outcome =
          restoration.acceptReply(
              HistoryQuery.answerQuery(
                  restoration.createQuery(),
                  source.getDatabase(),
                  source.getSchema(),
                  source.getOutbox()));
    } while (outcome == HistoryRestoration.Outcome.INCOMPLETE);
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
