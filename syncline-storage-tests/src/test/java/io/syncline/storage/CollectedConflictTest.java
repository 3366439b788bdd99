package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.conflict.CompletenessWatermark;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.salvage.ReplicaSalvage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ben, who collects row clocks after ten days, replaces a value that Ana wrote before that. */
class CollectedConflictTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long HISTORY_MILLIS = 10 * DAY_MILLIS;
  private static final String UPDATE_SQL = "UPDATE job SET state = 'billed' WHERE id = 1";
  private static final String REPLACE_SQL = "REPLACE INTO job VALUES (1, 'billed')";
  private static final String DELETE_SQL = "DELETE FROM job WHERE id = 1";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica ana;
  private Replica ben;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    ben = fleet.createReplica();
    fleet.commitBatch(ben, "INSERT INTO job VALUES (2, 'new')");
    ana = fleet.joinFrom(ben);
    mergeBatches(ben, fleet.commitBatch(ana, "INSERT INTO job VALUES (1, 'new')"));
    recordContactAfter(0);
    fleet.executeSql(ana, "UPDATE job SET state = 'done' WHERE id = 1");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, REPLACE_SQL, DELETE_SQL})
  void listsNoWriteThatWasDeliveredBeforeTheCollection(String sql) {
    recordContactAfter(7);
    mergeBatches(ben, sealBatch(ana));
    collectClocksAfter(ben, 4);
    assertClockIsCollected(ben);

    mergeBatches(ana, fleet.commitBatch(ben, sql));

    assertThat(listKinds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, DELETE_SQL})
  void listsWriteThatWasSealedAfterTheWinner(String sql) {
    collectClocksAfter(ben, 20);
    Batch batch = fleet.commitBatch(ben, sql);
    fleet.advanceClock(DAY_MILLIS);
    sealBatch(ana);

    mergeBatches(ana, batch);

    assertThat(listKinds()).containsExactly(sql.equals(UPDATE_SQL) ? "'overwritten'" : "'deleted'");
  }

  @Test
  void listsWriteAsUndeterminedThatOnlyAnIsolatedDepotHadDuringTheCollection() {
    sealBatch(ana);
    collectClocksAfter(ben, 20);
    Batch batch = fleet.commitBatch(ben, UPDATE_SQL);
    recordContactAfter(1);

    mergeBatches(ana, batch);

    assertThat(listKinds()).containsExactly("'undetermined'");
  }

  @Test
  void listsWriteThatIsNewerThanTheHorizon() {
    recordContactAfter(5);
    sealBatch(ana);
    collectClocksAfter(ben, 4);

    mergeBatches(ana, fleet.commitBatch(ben, UPDATE_SQL));

    assertThat(listKinds()).containsExactly("'overwritten'");
  }

  @Test
  void listsWriteThatLosesToAnEditWhoseClocksWereRestored() {
    fleet.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    Replica carl = fleet.joinFrom(ben);
    fleet.applyMigrations(carl);
    fleet.publishMigration("UPDATE job SET note = upper(note)");
    fleet.applyMigrations(ana);
    sealBatch(ana);
    fleet.commitBatch(ana, "UPDATE job SET note = 'LOST' WHERE id = 2");
    mergeBatches(ana, fleet.commitBatch(ben, "REPLACE INTO job VALUES (2, 'old')"));
    Replica depot = fleet.joinFrom(ana);
    new GarbageCollectionHorizon(1, 3).storeHorizon(ana.getDatabase());
    Batch late = fleet.commitBatch(carl, "UPDATE job SET note = 'late' WHERE id = 2");
    List.of(depot, ana).forEach(replica -> mergeBatches(replica, late));
    restoreClocksAndReplay(depot);

    assertThat(queryRows(ana, "SELECT note FROM job WHERE id = 2")).containsExactly("'LATE'");
    assertThat(listKinds()).containsExactly("'overwritten'");
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, DELETE_SQL})
  void listsWriteThatASnapshotReplacesWithoutAClock(String sql) {
    fleet.commitBatch(ben, sql);
    mergeBatches(ben, fleet.commitBatch(ana, "UPDATE job SET state = 'kept' WHERE id = 2"));
    Replica depot = fleet.joinFrom(ben);
    collectClocksAfter(depot, 11);
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);

    ana.rebuildFromSnapshot(snapshotFile, () -> {});

    assertThat(queryRows(ana, "SELECT lost_value, kind FROM syncline_conflicts"))
        .containsExactly("'done','undetermined'");
  }

  @Test
  void listsWriteOfTransformedColumnThatASnapshotReplacesWithoutAClock() {
    fleet.publishMigration("UPDATE job SET state = upper(state)");
    fleet.applyMigrations(ben);
    fleet.commitBatch(ben, UPDATE_SQL);
    mergeBatches(ben, fleet.commitBatch(ana, "UPDATE job SET state = 'kept' WHERE id = 2"));
    Replica depot = fleet.joinFrom(ben);
    fleet.advanceClock(11 * DAY_MILLIS);
    collectClocks(depot, 2);
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    fleet.applyMigrations(ana);

    ana.rebuildFromSnapshot(snapshotFile, () -> {});

    assertThat(queryRows(ana, "SELECT state FROM job ORDER BY id"))
        .containsExactly("'billed'", "'KEPT'");
    assertThat(queryRows(ana, "SELECT lost_value, kind FROM syncline_conflicts"))
        .containsExactly("'done','undetermined'");
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, DELETE_SQL})
  void listsWriteWhoseUnawareSuccessorArrivesAfterACollectedOverwrite(String sql) {
    Replica carl = fleet.joinFrom(ben);
    Batch unaware = fleet.commitBatch(carl, "UPDATE job SET state = 'open' WHERE id = 1");
    mergeBatches(ben, unaware);
    deliverAndCollect();
    mergeBatches(ana, fleet.commitBatch(ben, sql));
    assertThat(queryRows(ana, "SELECT conflict_count FROM syncline_status")).containsExactly("0");

    mergeBatches(ana, unaware);

    assertThat(listLostStates()).containsExactly("'done','overwritten'");
  }

  @Test
  void retractsConflictWhenAnEarlierCollectedOverwriteArrives() {
    Replica carl = fleet.joinFrom(ben);
    deliverAndCollect();
    Batch informed = fleet.commitBatch(ben, UPDATE_SQL);
    mergeBatches(ana, fleet.commitBatch(carl, DELETE_SQL));
    assertThat(listLostStates()).containsExactly("'done','deleted'");

    mergeBatches(ana, informed);

    assertThat(listLostStates()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsCollectedOverwriteInASnapshotAsUndetermined(boolean isRebuild) {
    Replica depot = fleet.joinFrom(ben);
    mergeBatches(depot, deliverAndCollect(), fleet.commitBatch(ben, UPDATE_SQL));
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);

    if (isRebuild) {
      ana.rebuildFromSnapshot(snapshotFile, () -> {});
    } else {
      ana.mergeSnapshot(snapshotFile);
    }

    assertThat(listLostStates()).containsExactly("'done','undetermined'");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void usesCompletenessTimeOfTheEditInsteadOfTheSeal(int advanceCount) {
    recordCompleteness();
    sealBatch(ana);
    recordContactAfter(1);
    collectClocksAfter(ben, 20);
    fleet.executeSql(ben, UPDATE_SQL);
    for (int index = 0; index < advanceCount; index++) {
      fleet.advanceClock(DAY_MILLIS);
      recordCompleteness();
    }

    mergeBatches(ana, sealBatch(ben));

    assertThat(listLostStates()).containsExactly("'done','undetermined'");
  }

  @Test
  void listsNoWriteThatPrecedesALaggingCompletenessTime() {
    deliverAndCollect();
    recordCompleteness();
    collectClocksAfter(ben, 15);

    mergeBatches(ana, fleet.commitBatch(ben, UPDATE_SQL));

    assertThat(listKinds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsWriteThatIsPushedAgainAfterItsDepotLostIt(boolean isWinnerFirst) {
    long sequence = sealBatch(ana).header().sequence();
    ana.getSealedBatches().recordReceipt(1, sequence, 1, 1);
    recordContactAfter(0);
    collectClocksAfter(ben, 20);
    Batch winner = fleet.commitBatch(ben, UPDATE_SQL);
    if (isWinnerFirst) {
      mergeBatches(ana, winner);
    }

    new DeliveryTimes(ana.getDatabase()).recordReceipt(sequence, fleet.getEpochMillis());
    mergeBatches(ana, winner);

    assertThat(listLostStates()).containsExactly("'done','undetermined'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsConflictOfASnapshotWhenAnEarlierCollectedOverwriteArrives(boolean isRebuild) {
    Replica depot = fleet.joinFrom(ben);
    mergeBatches(ben, fleet.commitBatch(depot, "UPDATE job SET state = 'open' WHERE id = 1"));
    mergeBatches(depot, deliverAndCollect());
    Batch late = fleet.commitBatch(ben, UPDATE_SQL);
    fleet.commitBatch(depot, DELETE_SQL);
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    if (isRebuild) {
      ana.rebuildFromSnapshot(snapshotFile, () -> {});
    } else {
      ana.mergeSnapshot(snapshotFile);
    }

    mergeBatches(ana, late);

    assertThat(listLostStates()).containsExactly("'done','undetermined'");
  }

  @Test
  void listsWriteAsUndeterminedThatWasSealedWithinTheClockSkewOfTheWinner() {
    collectClocksAfter(ben, 20);
    Batch batch = fleet.commitBatch(ben, UPDATE_SQL);
    fleet.advanceClock(1_000);
    sealBatch(ana);

    mergeBatches(ana, batch);

    assertThat(listKinds()).containsExactly("'undetermined'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsWriteAsUndeterminedThatARestoredBackupSealsAgain(boolean isWriteAfterBackup) {
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(ana.getDatabase(), backupFile);
    fleet.executeSql(ana, "UPDATE job SET state = 'paid' WHERE id = 1 AND " + isWriteAfterBackup);
    Batch original = deliverAndCollect();
    Batch winner = fleet.commitBatch(ben, UPDATE_SQL);
    fleet.advanceClock(DAY_MILLIS);

    try (Replica restored = Replica.open(backupFile, fleet)) {
      new RestoredEdits(restored.getDatabase())
          .recordEdits(restored.getOutbox(), fleet.getEpochMillis());
      mergeBatches(restored, original);
      fleet.commitBatch(restored, "DELETE FROM job WHERE id = 2");
      mergeBatches(restored, winner);

      assertThat(
              queryRows(
                  restored,
                  "SELECT kind FROM syncline_conflicts WHERE winner_site_id = " + ben.getSiteId()))
          .containsExactly("'undetermined'");
    }
  }

  @Test
  void omitsTrackedWritesFromTheList() {
    deliverAndCollect();
    mergeBatches(ana, fleet.commitBatch(ben, UPDATE_SQL));

    assertThat(queryRows(ana, "SELECT kind FROM _syncline_conflict")).containsExactly("'tracked'");
    assertThat(
            new Conflicts(ana.getDatabase())
                .listConflicts(ana.getSchema().getCatalog(), ana.getSiteId(), 10))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"399, 1", "401, 0"})
  void keepsTrackedWriteForTheDepotHistory(int dayCount, int expectedCount) {
    deliverAndCollect();
    mergeBatches(ana, fleet.commitBatch(ben, UPDATE_SQL));
    long nowMillis = fleet.getEpochMillis() + Duration.ofDays(dayCount).toMillis();

    new Conflicts(ana.getDatabase()).purgeConflicts(nowMillis - Conflicts.RETENTION_MILLIS);

    assertThat(queryRows(ana, "SELECT kind FROM _syncline_conflict")).hasSize(expectedCount);
  }

  @Test
  void listsUpdateOfACopyAsDeletedAfterTheTombstoneIsCollected() {
    mergeBatches(ben, sealBatch(ana));
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(ana.getDatabase(), copyFile);
    mergeBatches(ana, fleet.commitBatch(ben, DELETE_SQL));
    collectClocksAfter(ana, 11);

    try (Replica copy = Replica.open(copyFile, fleet)) {
      mergeBatches(ana, fleet.commitBatch(copy, UPDATE_SQL));
    }
    restoreClocksAndReplay(ben);

    assertThat(ana.getStatus().quarantinedEditCount()).isZero();
    assertThat(listLostStates()).containsExactly("'billed','deleted'");
  }

  @Test
  void collectsOwnTombstoneAfterTheDepotHistory() {
    fleet.commitBatch(ana, DELETE_SQL);

    collectClocksAfter(ana, 411);

    assertClockIsCollected(ana);
  }

  @Test
  @ExpectedFailure("list20")
  void listsDeleteThatLosesAfterTheDepotHistory() {
    fleet.commitBatch(ana, DELETE_SQL);
    collectClocksAfter(ana, 411);

    mergeBatches(ana, fleet.commitBatch(ben, REPLACE_SQL));

    assertThat(queryRows(ana, "SELECT state FROM job WHERE id = 1")).containsExactly("'billed'");
    assertThat(listKinds()).hasSize(1);
  }

  @Test
  @ExpectedFailure("list22")
  void listsWriteThatTiesWithAFoldedWriteOfACopy() {
    sealBatch(ana);
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(ana.getDatabase(), copyFile);
    try (Replica copy = Replica.open(copyFile, fleet)) {
      fleet.commitBatch(ana, "UPDATE job SET state = 'lost' WHERE id = 1");
      copy.getDatabase().executeScript("UPDATE job SET state = 'simultaneous' WHERE id = 1");

      mergeBatches(ana, fleet.commitBatch(copy, UPDATE_SQL));
    }

    assertThat(queryRows(ana, "SELECT lost_value FROM syncline_conflicts")).contains("'lost'");
  }

  @Test
  void listsDeleteThatLosesAfterAYear() {
    fleet.commitBatch(ana, DELETE_SQL);
    collectClocksAfter(ana, 365);

    mergeBatches(ana, fleet.commitBatch(ben, REPLACE_SQL));

    assertThat(listKinds()).containsExactly("'overwritten'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsWriteWhoseClockSnapshotsRemoved(boolean isDelete) {
    fleet.executeSql(ana, DELETE_SQL + " AND " + isDelete);
    loadCollectedSnapshotTwice();

    mergeBatches(ana, fleet.commitBatch(ben, isDelete ? REPLACE_SQL : UPDATE_SQL));

    assertThat(queryRows(ana, "SELECT lost_value, kind FROM syncline_conflicts"))
        .containsExactly(isDelete ? "NULL,'overwritten'" : "'done','overwritten'");
  }

  @Test
  void listsNoOwnOverwriteOfAWriteWhoseClockSnapshotsRemoved() {
    loadCollectedSnapshotTwice();

    fleet.commitBatch(ana, UPDATE_SQL);

    assertThat(queryRows(ana, "SELECT kind FROM _syncline_conflict")).isEmpty();
  }

  @Test
  void listsCollectedInsertThatACloneOverwrote() {
    checkCloneOverwrite(copy -> mergeBatches(ana, sealBatch(copy)));
  }

  @Test
  void listsCollectedInsertThatACloneOverwroteWithinALocalBatch() {
    checkCloneOverwrite(
        () -> fleet.executeSql(ana, "INSERT INTO job VALUES (6, 'before')"),
        copy -> {
          fleet.commitBatch(ana, "INSERT INTO job VALUES (7, 'after')");
          mergeBatches(ana, sealBatch(copy));
        });
  }

  @Test
  void listsConcurrentCloneInsertAfterPruning() {
    mergeCloneInsertAfterPruning(false);

    assertThat(listLostStates()).containsExactly("'lost','duplicate_key'");
  }

  @Test
  void omitsCloneInsertThatAPrunedBatchFolded() {
    mergeCloneInsertAfterPruning(true);

    assertThat(listLostStates()).isEmpty();
  }

  @Test
  void listsCollectedInsertThatACloneOverwroteInASnapshot() {
    Path snapshotFile = directory.resolve("clone-snapshot.db");
    checkCloneOverwrite(
        copy -> {
          mergeBatches(ben, ana.getSealedBatches().listBatches(0, 9).toArray(Batch[]::new));
          mergeBatches(ben, sealBatch(copy));
          collectClocksAfter(ben, 0);
          ben.writeSnapshot(snapshotFile);
          ana.rebuildFromSnapshot(snapshotFile, () -> {});
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsNoDifferenceForUnmergedCloneEditBeforeHorizon(boolean isRebuild) {
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(ana.getDatabase(), copyFile);
    try (Replica copy = Replica.open(copyFile, fleet)) {
      fleet.advanceClock(1_000);
      Batch cloneBatch = fleet.commitBatch(copy, "UPDATE job SET state = 'cloned' WHERE id = 2");
      fleet.advanceClock(1_000);
      mergeBatches(ben, fleet.commitBatch(ana, UPDATE_SQL));
      mergeBatches(ben, cloneBatch);
    }
    ana.getSealedBatches().recordReceipt(1, Long.MAX_VALUE, 1, 1);
    new AppliedBatches(ben.getDatabase()).advanceVector(Map.of(1L, 1L));
    collectClocksAfter(ana, 11);
    Path snapshotFile = directory.resolve("snapshot.db");
    ben.writeSnapshot(snapshotFile);

    if (isRebuild) {
      ana.rebuildFromSnapshot(snapshotFile, () -> {});
    } else {
      ana.mergeSnapshot(snapshotFile);
    }

    assertThat(queryRows(ana, "SELECT state FROM job WHERE id = 2")).containsExactly("'cloned'");
    assertThat(queryRows(ana, "SELECT site_row FROM syncline_differences")).isEmpty();
  }

  private void restoreClocksAndReplay(Replica depot) {
    HistoryRestoration restoration =
        new HistoryRestoration(ana.getDatabase(), ana.getSchema(), ana.getOutbox());
    assertThat(restoration.isNeeded()).isTrue();

    byte[] reply;
    do {
      reply =
          HistoryQuery.answerQuery(
              restoration.createQuery(), depot.getDatabase(), depot.getSchema(), depot.getOutbox());
    } while (restoration.acceptReply(reply) == HistoryRestoration.Outcome.INCOMPLETE);
    ana.replayBatches();
  }

  /**
   * Ana inserts and updates row 5, and prunes that batch before a copy's INSERT of row 5 arrives.
   */
  private void mergeCloneInsertAfterPruning(boolean isSameInsert) {
    Path copyFile = directory.resolve("copy.db");
    String insertSql = "INSERT INTO job VALUES (5, 'inserted')";
    mergeBatches(ben, sealBatch(ana));
    if (isSameInsert) {
      fleet.executeSql(ana, insertSql);
    }
    DatabaseFiles.copyPages(ana.getDatabase(), copyFile);
    try (Replica copy = Replica.open(copyFile, fleet)) {
      if (!isSameInsert) {
        fleet.executeSql(ana, insertSql);
        fleet.executeSql(copy, "INSERT INTO job VALUES (5, 'lost')");
      }
      mergeBatches(ben, fleet.commitBatch(ana, "UPDATE job SET state = 'updated' WHERE id = 5"));
      collectClocksAfter(ana, 36);
      if (!isSameInsert) { // Ana then restores the row's clock from Ben, with the time of the
        // copy's INSERT.
        Path snapshotFile = directory.resolve("collected.db");
        Replica depot = fleet.joinFrom(ben);
        collectClocksAfter(depot, 0);
        depot.writeSnapshot(snapshotFile);
        ana.rebuildFromSnapshot(snapshotFile, () -> {});
      }
      ana.getDatabase().execute("DELETE FROM _syncline_sealed");
      Batch lateBatch = sealBatch(copy);
      List.of(ben, ana).forEach(replica -> mergeBatches(replica, lateBatch));
    }
    restoreClocksAndReplay(ben);
  }

  private void checkCloneOverwrite(Consumer<Replica> delivery) {
    checkCloneOverwrite(() -> {}, delivery);
  }

  private void checkCloneOverwrite(Runnable beforeOverwrite, Consumer<Replica> delivery) {
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(ana.getDatabase(), copyFile);
    fleet.executeSql(ana, "INSERT INTO job VALUES (5, 'lost')");
    loadCollectedSnapshotTwice();

    try (Replica copy = Replica.open(copyFile, fleet)) {
      beforeOverwrite.run();
      copy.getDatabase().execute(UPDATE_SQL);
      fleet.executeSql(copy, "INSERT INTO job VALUES (5, 'winner')");
      delivery.accept(copy);
    }

    assertThat(queryRows(ana, "SELECT state FROM job WHERE id = 5")).containsExactly("'winner'");
    assertThat(queryRows(ana, "SELECT lost_value FROM syncline_conflicts")).contains("'lost'");
  }

  private void loadCollectedSnapshotTwice() {
    Replica depot = fleet.joinFrom(ben);
    mergeBatches(depot, sealBatch(ana));
    collectClocksAfter(depot, 11);
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    for (int index = 0; index < 2; index++) {
      ana.rebuildFromSnapshot(snapshotFile, () -> {});
      new Conflicts(ana.getDatabase()).purgeConflicts(fleet.getEpochMillis() + 1);
      assertThat(listKinds()).isEmpty();
    }
  }

  /** Ben's backup precedes his collection, and Ana's write or also its delivery. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void judgesARestoredEditByTheFileThatMadeIt(boolean isWriteInBackup, boolean isRestoredTwice)
      throws IOException {
    Path backupFile = directory.resolve("backup.db");
    Batch batch = sealBatch(ana);
    ana.getSealedBatches().recordReceipt(1, batch.header().sequence(), 1, 1);
    recordContactAfter(0);
    mergeBatches(ben, isWriteInBackup ? new Batch[] {batch} : new Batch[0]);
    recordCompleteness();
    DatabaseFiles.copyPages(ben.getDatabase(), backupFile);
    mergeBatches(ben, batch);
    collectClocksAfter(ben, 14);
    recordCompleteness();
    fleet.executeSql(ben, UPDATE_SQL);

    try (Replica first = restoreBackup(backupFile, ben, "first");
        Replica second = restoreBackup(backupFile, first, "second")) {
      mergeBatches(ana, sealBatch(isRestoredTwice ? second : first));
    }

    assertThat(queryRows(ana, "SELECT state FROM job WHERE id = 1")).containsExactly("'billed'");
    assertThat(listKinds()).isEmpty();
  }

  private Replica restoreBackup(Path backupFile, Replica previous, String name) throws IOException {
    Path siteDirectory = Files.createDirectory(directory.resolve(name));
    Replica restored =
        Replica.open(Files.copy(backupFile, siteDirectory.resolve("data.db")), fleet);
    ReplicaSalvage.copyIntoBackup(
        previous.getDatabase().getFile(),
        restored,
        siteDirectory,
        hash -> Optional.empty(),
        target -> {});
    return restored;
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "5, 0", "20, 1"})
  void judgesAWriteByItsArrivalInTheDepotsLog(int delayDayCount, int expectedCount) {
    deliverAndCollect();
    fleet.advanceClock(6 * DAY_MILLIS);
    Batch winner = fleet.commitBatch(ben, UPDATE_SQL);
    DeliveryTimes deliveries = new DeliveryTimes(ana.getDatabase());

    for (DeliveryTimes.ReceiptGroup group :
        deliveries.listUnverifiedReceipts(fleet.getEpochMillis())) {
      deliveries.recordArrival(
          group.writeMillis(),
          group.writeMillis() + delayDayCount * DAY_MILLIS,
          fleet.getEpochMillis());
    }
    mergeBatches(ana, winner);

    assertThat(listLostStates()).hasSize(expectedCount);
  }

  private Batch deliverAndCollect() {
    Batch batch = sealBatch(ana);
    ana.getSealedBatches().recordReceipt(1, batch.header().sequence(), 1, 1);
    recordContactAfter(0);
    mergeBatches(ben, batch);
    collectClocksAfter(ben, 14);
    assertClockIsCollected(ben);
    return batch;
  }

  private void recordCompleteness() {
    new CompletenessWatermark(ben.getDatabase())
        .advanceTime(fleet.getEpochMillis(), HISTORY_MILLIS, ben.getOutbox());
    new DeliveryTimes(ben.getDatabase()).recordContact(fleet.getEpochMillis(), HISTORY_MILLIS);
  }

  private List<String> listLostStates() {
    return queryRows(
        ana, "SELECT lost_value, kind FROM syncline_conflicts WHERE column_name = 'state'");
  }

  private void recordContactAfter(int dayCount) {
    fleet.advanceClock(dayCount * DAY_MILLIS);
    new DeliveryTimes(ana.getDatabase()).recordContact(fleet.getEpochMillis(), HISTORY_MILLIS);
  }

  private void collectClocksAfter(Replica replica, int dayCount) {
    fleet.advanceClock(dayCount * DAY_MILLIS);
    collectClocks(replica, 1);
  }

  private void collectClocks(Replica replica, int schemaVersion) {
    new GarbageCollectionHorizon(
            Timestamp.toClock(fleet.getEpochMillis() - HISTORY_MILLIS), schemaVersion)
        .storeHorizon(replica.getDatabase());
    while (replica.compactRowClocks()) {
      // Each call is one bounded step.
    }
  }

  private static void assertClockIsCollected(Replica replica) {
    Table table = replica.getSchema().getCatalog().findLiveTable("job").orElseThrow();
    RowKey key = RowKey.of(table, List.of(Value.ofInteger(1)));
    assertThat(replica.readRowState(table.getId(), key).getMaxClock()).isZero();
  }

  private List<String> listKinds() {
    return queryRows(ana, "SELECT kind FROM syncline_conflicts");
  }
}
