package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.conflict.UnexaminedPeriod;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The contents of {@code syncline_conflicts}. The sites have the ids 1, 2 and 3. */
class ConflictTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT);
      CREATE TABLE split(id INTEGER PRIMARY KEY, job_id INTEGER, cents INTEGER);
      CREATE TABLE stock(van TEXT COLLATE NOCASE NOT NULL, part BLOB NOT NULL, quantity INTEGER,
        PRIMARY KEY(van, part));
      CREATE TABLE topic(id INTEGER PRIMARY KEY, reply_count INTEGER);
      CREATE TABLE reply(id INTEGER PRIMARY KEY, topic_id INTEGER);
      CREATE TRIGGER count_reply AFTER INSERT ON reply BEGIN
        UPDATE topic SET reply_count = reply_count + 1 WHERE id = NEW.topic_id; END""";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica office;
  private Replica ana;
  private Replica ben;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(SCHEMA);
    office = fleet.createReplica();
    fleet.executeSql(
        office,
        """
        INSERT INTO job VALUES (1, 'new', NULL), (2, 'new', NULL), (3, 'new', NULL);
        INSERT INTO split VALUES (1, 1, 10), (2, 1, 20); INSERT INTO topic VALUES (1, 2)""");
    ana = fleet.joinFrom(office);
    ben = fleet.joinFrom(office);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void listsConcurrentOverwriteOnlyForItsAuthor() {
    runConcurrently(
        "UPDATE job SET state = 'done', note = 'kept' WHERE id = 1",
        "UPDATE job SET state = 'open' WHERE id = 1");

    assertThat(queryRows(ana, "SELECT * FROM syncline_conflicts"))
        .containsExactly(
            "'job',1,'state','done','overwritten','2027-01-15 08:00:02.000',3,'2027-01-15 08:00:03.000','2027-01-15 08:00:03.000'");
    assertThat(listConflicts(ben)).isEmpty();
    assertThat(listConflicts(office)).isEmpty();
    assertThat(listConflicts(fleet.joinFrom(ana))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CURRENT_TIMESTAMP | UPDATE job SET note = upper(note)
          CURRENT_TIMESTAMP | DROP TRIGGER stamp_job; ALTER TABLE job DROP note
          (SELECT datetime('now')) | ALTER TABLE job ADD owner
          strftime('%s') | ALTER TABLE job ADD owner
          """)
  void listsNoModificationTimeAfterAMigration(String timeSql, String migrationSql) {
    fleet.publishMigration(
        "CREATE TRIGGER stamp_job AFTER UPDATE OF id ON job BEGIN UPDATE job SET note = "
            + timeSql
            + "; END");
    List.of(office, ana, ben).forEach(fleet::applyMigrations);
    runConcurrently(
        "UPDATE job SET note = 'first' WHERE id = 1",
        "UPDATE job SET note = 'second' WHERE id = 1");

    fleet.publishMigration(migrationSql);
    fleet.applyMigrations(ana);

    assertThat(queryRows(ana, "SELECT value FROM _syncline_conflict")).containsExactly("'first'");
    assertThat(listConflicts(ana)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN UPDATE job SET note = date('now', '+30 days')",
        "BEGIN UPDATE job SET note = date('now', 'start of month')",
        "BEGIN UPDATE job SET note = CURRENT_DATE WHERE state = 'done'",
        "WHEN new.state = 'done' BEGIN UPDATE job SET note = CURRENT_DATE",
        "BEGIN UPDATE job SET note = unixepoch() + 86400",
        "WHEN old.state IS NULL AND new.state NOT NULL BEGIN UPDATE job SET note = CURRENT_DATE",
        "WHEN new.state NOT NULL BEGIN UPDATE job SET note = CURRENT_DATE"
      })
  void listsValueOfColumnThatTriggerSetsToTimeOfEvent(String triggerSql) {
    fleet.publishMigration(
        "CREATE TRIGGER date_job AFTER UPDATE OF state ON job " + triggerSql + "; END");
    List.of(office, ana, ben).forEach(fleet::applyMigrations);
    runConcurrently(
        "UPDATE job SET note = 'first' WHERE id = 1",
        "UPDATE job SET note = 'second' WHERE id = 1");

    assertThat(listConflicts(ana)).singleElement().asString().contains("'first'");
  }

  @Test
  void listsUpdatesBeforeAndAfterConcurrentDelete() {
    runConcurrently(
        "UPDATE job SET state = 'done' WHERE id = 1; DELETE FROM job WHERE id = 2",
        "DELETE FROM job WHERE id = 1; UPDATE job SET state = 'late' WHERE id = 2");

    assertThat(listConflicts(ana)).containsExactly("1,'state','done','deleted',3");
    assertThat(listConflicts(ben)).containsExactly("2,'state','late','deleted',2");
    assertThat(listConflicts(office)).isEmpty();
  }

  @Test
  void listsDeleteThatAnUnawareReplaceUndid() {
    runConcurrently("DELETE FROM job WHERE id < 3", "REPLACE INTO job VALUES (1, 'back', NULL)");
    mergeBatches(ana, fleet.commitBatch(ben, "INSERT INTO job VALUES (2, 'again', NULL)"));

    assertThat(listConflicts(ana)).containsExactly("1,NULL,NULL,'overwritten',3");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void classifiesDeleteByTheEarliestInsertInAnyOrder(boolean isInformed, boolean isReversed) {
    Batch deletion = fleet.commitBatch(ana, "DELETE FROM topic");
    if (isInformed) {
      mergeBatches(ben, deletion);
    }
    Batch first = fleet.commitBatch(ben, "REPLACE INTO topic VALUES (1, 5)");
    mergeBatches(office, first);
    Batch second = fleet.commitBatch(office, "REPLACE INTO topic VALUES (1, 6)");
    if (isReversed) {
      mergeBatches(ana, second);
      assertThat(listConflicts(ana)).containsExactly("1,NULL,NULL,'undetermined',1");
    }

    mergeBatches(ana, first, second);

    assertThat(listConflicts(ana))
        .isEqualTo(isInformed ? List.of() : List.of("1,NULL,NULL,'overwritten',3"));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void listsNoWriteThatWasReplacedKnowinglyBeforeASnapshotsUnawareWinner(
      boolean isDelete, boolean isWinnerFirst) {
    Replica depot = fleet.joinFrom(office);
    Batch write = fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
    mergeBatches(office, write);
    Batch informed = fleet.commitBatch(office, "UPDATE topic SET reply_count = 6");
    Batch winner =
        fleet.commitBatch(ben, isDelete ? "DELETE FROM topic" : "UPDATE topic SET reply_count = 7");
    for (Batch batch :
        isWinnerFirst ? List.of(winner, informed, write) : List.of(write, informed, winner)) {
      mergeBatches(depot, batch);
    }
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(listConflicts(ana)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsNoKnowinglyDeletedInsertAfterSnapshotWithLaterDelete(boolean isWinnerFirst) {
    Batch insert = fleet.commitBatch(ana, "REPLACE INTO topic VALUES (1, 5)");
    mergeBatches(office, insert);
    Batch informedDelete = fleet.commitBatch(office, "DELETE FROM topic");
    mergeBatches(office, fleet.commitBatch(ben, "DELETE FROM topic"));
    mergeBatches(ben, insert, informedDelete);
    Path snapshotFile = directory.resolve("snapshot.db");
    (isWinnerFirst ? ben : office).writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(listConflicts(ana)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void listsNoKnowinglyReplacedInsertAsDeletedAfterSnapshot(
      boolean isWinnerFirst, boolean isReplacementDeleted) {
    Batch insert = fleet.commitBatch(ana, "REPLACE INTO topic VALUES (1, 5)");
    mergeBatches(office, insert);
    Batch replacement = fleet.commitBatch(office, "REPLACE INTO topic VALUES (1, 6)");
    Batch lastBatch =
        isReplacementDeleted ? fleet.commitBatch(office, "DELETE FROM topic") : replacement;
    mergeBatches(office, fleet.commitBatch(ben, "DELETE FROM topic"));
    mergeBatches(ben, insert, replacement);
    mergeBatches(ben, lastBatch);
    Path snapshotFile = directory.resolve("replaced.db");
    (isWinnerFirst ? ben : office).writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(queryRows(ana, "SELECT DISTINCT kind FROM syncline_conflicts"))
        .isEqualTo(isReplacementDeleted ? List.of("'undetermined'") : List.of());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void removesDeletedConflictAfterSnapshotOnlyIfTheWriteWasReplacedKnowingly(
      boolean isInformed, boolean isInsertFirst) {
    Batch delete = fleet.commitBatch(ben, "DELETE FROM topic");
    Batch write = fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
    if (isInformed) {
      mergeBatches(office, write);
    }
    Batch successor = fleet.commitBatch(office, "UPDATE topic SET reply_count = 6");
    mergeBatches(ben, write);
    Batch insert = fleet.commitBatch(ben, "INSERT INTO topic VALUES (1, 7)");
    mergeBatches(ben, successor);
    mergeBatches(office, write, delete);
    mergeBatches(office, insert);
    mergeBatches(ana, delete);
    Path snapshotFile = directory.resolve("snapshot.db");
    (isInsertFirst ? ben : office).writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(listConflicts(ana))
        .isEqualTo(isInformed ? List.of() : List.of("1,'reply_count',5,'deleted',3"));
  }

  @Test
  void listsTwoRowsThatGotOneKey() {
    String sql = "INSERT INTO job SELECT max(id) + 1, 'new', 'invoice' FROM job";
    runConcurrently(sql, sql);

    assertThat(listConflicts(ana))
        .containsExactly(
            "4,NULL,NULL,'duplicate_key',3",
            "4,'state','new','duplicate_key',3",
            "4,'note','invoice','duplicate_key',3");
  }

  @Test
  void listsKeyThatARestoredCopyUsedAgain() {
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(ana.getDatabase(), backupFile);
    Batch original = fleet.commitBatch(ana, "INSERT INTO topic VALUES (7, 1)");
    try (Replica restored = Replica.open(backupFile, fleet)) {
      fleet.commitBatch(restored, "INSERT INTO topic VALUES (7, 2)");
      mergeBatches(restored, original);

      assertThat(listConflicts(restored))
          .containsExactly("7,NULL,NULL,'duplicate_key',2", "7,'reply_count',1,'duplicate_key',2");
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void omitsWriteThatAnotherCopyFolded(boolean isCopyUnsealed, boolean isOriginalUnsealed) {
    fleet.executeSql(
        ana, "UPDATE job SET note = 'first' WHERE id < 3; INSERT INTO topic VALUES (7, 1), (8, 1)");
    try (Replica copy = openCopy(ana)) {
      fleet.executeSql(
          ana,
          """
          UPDATE job SET note = 'second'; DELETE FROM job WHERE id = 2;
          UPDATE topic SET reply_count = 9; DELETE FROM topic WHERE id = 8""");
      Replica first = isOriginalUnsealed ? copy : ana;
      Replica second = isOriginalUnsealed ? ana : copy;
      Batch firstBatch = sealBatch(first);
      if (isCopyUnsealed || isOriginalUnsealed) {
        mergeBatches(second, firstBatch);
      }
      mergeBatches(first, sealBatch(second));
      mergeBatches(second, firstBatch);

      assertThat(listConflicts(copy)).isEmpty();
      assertThat(listConflicts(ana)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM topic WHERE id = 7, 2",
    "UPDATE topic SET reply_count = 9 WHERE id = 7, 1"
  })
  void listsWriteAsUndeterminedThatACopyFoldedBeforeASnapshot(String sql, int expectedCount) {
    fleet.executeSql(ana, "INSERT INTO topic VALUES (7, 1)");
    try (Replica copy = openCopy(ana)) {
      mergeBatches(office, sealBatch(ana), fleet.commitBatch(copy, sql));
    }
    Path snapshotFile = directory.resolve("folded.db");
    office.writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(queryRows(ana, "SELECT kind FROM syncline_conflicts"))
        .isEqualTo(Collections.nCopies(expectedCount, "'undetermined'"));
  }

  @Test
  void listsWriteOfACopyBetweenTwoFoldedWritesOfTheOriginal() {
    fleet.executeSql(ana, "UPDATE topic SET reply_count = 3");
    try (Replica copy = openCopy(ana)) {
      fleet.executeSql(copy, "UPDATE topic SET reply_count = 4");
      fleet.executeSql(ana, "UPDATE topic SET reply_count = 5");
      new RestoredEdits(copy.getDatabase())
          .recordEdits(copy.getOutbox(), fleet.getEpochMillis() + 1);
      sealBatch(copy);

      mergeBatches(copy, sealBatch(ana));

      assertThat(queryRows(copy, "SELECT lost_value FROM syncline_conflicts")).containsExactly("4");
    }
  }

  @Test
  void listsPartlyFoldedInsertThatACopyOverwrote() {
    try (Replica copy = openCopy(ana)) {
      fleet.executeSql(ana, "INSERT INTO job VALUES (9, 'new', 'lost')");
      Batch winner = fleet.commitBatch(copy, "INSERT INTO job VALUES (9, 'new', 'winner')");
      fleet.commitBatch(ana, "UPDATE job SET state = 'done' WHERE id = 9");

      mergeBatches(ana, winner);

      assertThat(listConflicts(ana)).contains("9,'note','lost','duplicate_key',2");
    }
  }

  /** Both histories leave the same rows and row clocks, and only one of them has a lost write. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void namesPeriodOfWritesThatARestoredSiteRegainsInASnapshot(boolean isLost, boolean isRebuild) {
    mergeBatches(office, fleet.commitBatch(ana, "INSERT INTO job(id) VALUES (9)"));
    long backupMillis = fleet.getEpochMillis();
    try (Replica restored = openCopy(ana)) {
      Batch write = fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
      long writeMillis = fleet.getEpochMillis();
      if (!isLost) {
        mergeBatches(office, write);
      }
      fleet.commitBatch(office, "UPDATE topic SET reply_count = 6");
      mergeBatches(office, write);
      fleet.commitBatch(office, "UPDATE topic SET reply_count = 7");
      mergeBatches(office, fleet.commitBatch(restored, "INSERT INTO job(id) VALUES (10)"));
      Path snapshotFile = directory.resolve("snapshot.db");

      for (Replica replica : List.of(restored, ana)) {
        office.writeSnapshot(snapshotFile);
        mergeBatches(replica, restored.getSealedBatches().listBatches(0, 9).toArray(Batch[]::new));
        if (isRebuild) {
          replica.rebuildFromSnapshot(snapshotFile, () -> {});
        } else {
          replica.mergeSnapshot(snapshotFile);
        }
      }

      assertThat(findPeriod(restored)).hasValue(new UnexaminedPeriod(backupMillis, writeMillis));
      assertThat(findPeriod(ana)).isEmpty();
      assertThat(findPeriod(fleet.joinFrom(restored))).isEmpty();
      fleet.advanceClock(Conflicts.RETENTION_MILLIS);
      assertThat(findPeriod(restored)).isEmpty();
    }
  }

  private Optional<UnexaminedPeriod> findPeriod(Replica replica) {
    return UnexaminedPeriod.findPeriod(replica.getDatabase(), fleet.getEpochMillis());
  }

  private Replica openCopy(Replica original) {
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(original.getDatabase(), copyFile);
    return Replica.open(copyFile, fleet);
  }

  @Test
  void listsColumnThatAKeyOnlyInsertErased() {
    runConcurrently(
        "INSERT OR IGNORE INTO job(id) VALUES (9); UPDATE job SET note = 'phone' WHERE id = 9",
        "INSERT OR IGNORE INTO job(id) VALUES (9); UPDATE job SET state = 'city' WHERE id = 9");

    assertThat(listConflicts(ana)).contains("9,'note','phone','duplicate_key',3");
  }

  @ParameterizedTest
  @CsvSource({"0, true, 2", "0, false, 2", "120000, true, 0", "120000, false, 0"})
  void listsRowsReplacedInSeparateBatches(
      long delayMillis, boolean isDeleteFirst, int expectedCount) {
    String insertSql = "INSERT INTO split(job_id, cents) VALUES (1, 30)";
    Batch[] deletes = {
      fleet.commitBatch(ana, "DELETE FROM split"), fleet.commitBatch(ben, "DELETE FROM split")
    };
    if (isDeleteFirst) {
      List.of(ana, ben).forEach(replica -> mergeBatches(replica, deletes));
    }
    Batch firstInsert = fleet.commitBatch(ana, insertSql);
    fleet.advanceClock(delayMillis);
    Batch secondInsert = fleet.commitBatch(ben, insertSql);

    for (Replica replica : List.of(ana, ben)) {
      mergeBatches(replica, deletes[0], deletes[1], firstInsert, secondInsert);

      assertThat(queryRows(replica, "SELECT table_name, kind, value FROM _syncline_conflict"))
          .hasSize(expectedCount)
          .allMatch("'split','duplicate_rows',NULL"::equals);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void listsDuplicateRowsOnlyForSitesThatInserted(int otherSiteCount) {
    String insertSql = "INSERT INTO split(job_id, cents) VALUES (1, 30)";
    for (int index = 0; index < otherSiteCount; index++) {
      mergeBatches(
          ben,
          fleet.commitBatch(
              ana, "INSERT INTO split(id, job_id, cents) VALUES (" + (20 + index) + ", 1, 0)"));
    }
    List<Batch> batches = new ArrayList<>();
    for (int index = 0; index < otherSiteCount; index++) {
      Replica other = fleet.joinFrom(ben);
      batches.add(fleet.commitBatch(other, "DELETE FROM split WHERE id = " + (20 + index)));
      if (index % 2 == 0) {
        batches.add(fleet.commitBatch(other, insertSql));
      }
    }
    fleet.commitBatch(ana, "DELETE FROM split WHERE id >= 20");
    fleet.commitBatch(ana, insertSql);

    mergeBatches(ana, batches.toArray(Batch[]::new));

    assertThat(queryRows(ana, "SELECT 1 FROM _syncline_conflict WHERE kind = 'duplicate_rows'"))
        .hasSize(otherSiteCount / 2);
  }

  @Test
  void listsDuplicateRowsWhoseFirstReplacementIsDeleted() {
    String insertSql = "INSERT INTO split(job_id, cents) VALUES (1, 5)";
    fleet.commitBatch(ana, "DELETE FROM split; " + insertSql);
    List<Batch> batches = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      fleet.advanceClock(600_000);
      batches.add(fleet.commitBatch(ben, "DELETE FROM split"));
      batches.add(fleet.commitBatch(ben, insertSql));
    }

    mergeBatches(ana, batches.toArray(Batch[]::new));

    assertThat(listHints(ana)).hasSize(2).allMatch(entry -> entry.contains("duplicate_rows"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsNoDuplicateRowsForInsertsOfExistingKeys(boolean isDeleteSealed) {
    mergeBatches(
        ben,
        fleet.commitBatch(
            ana, "INSERT INTO split(id, job_id, cents) VALUES (12, 1, 0), (13, 1, 0)"));
    List<Batch> batches = new ArrayList<>();
    for (Replica replica : List.of(ana, ben)) {
      fleet.executeSql(replica, "DELETE FROM split WHERE id = 1");
      if (isDeleteSealed) {
        batches.add(sealBatch(replica));
      }
      batches.add(
          fleet.commitBatch(
              replica,
              "REPLACE INTO split(id, job_id, cents) VALUES (10 + "
                  + replica.getSiteId()
                  + ", 1, 5)"));
    }

    mergeBatches(ana, batches.toArray(Batch[]::new));

    assertThat(listConflicts(ana)).isEmpty();
    assertThat(listHints(ana)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ALTER TABLE job DROP note|ALTER TABLE job ADD note|job.note (dropped)",
        "DROP TABLE split; DROP TABLE job|ALTER TABLE stock RENAME TO Job|job (dropped).note"
      })
  void marksDroppedNameThatIsReused(String dropSql, String reuseSql, String expectedName) {
    runConcurrently("UPDATE job SET note = 'a'", "UPDATE job SET note = 'b' WHERE id = 1");
    fleet.publishMigration(dropSql);
    fleet.publishMigration(reuseSql);
    fleet.applyMigrations(ana);

    assertThat(queryRows(ana, "SELECT table_name || '.' || column_name FROM syncline_conflicts"))
        .containsExactly("'" + expectedName + "'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsDuplicateRowsWhoseReplacementReusesADeletedKey(boolean isDeleteSealed) {
    String insertSql = "INSERT INTO split(id, job_id, cents) VALUES (12, 1, 5)";
    mergeBatches(ben, fleet.commitBatch(ana, insertSql));
    Batch replacement =
        fleet.commitBatch(
            ana, "DELETE FROM split; INSERT INTO split(id, job_id, cents) VALUES (13, 1, 5)");
    List<Batch> batches = new ArrayList<>();
    fleet.executeSql(ben, "DELETE FROM split WHERE id = 1");
    if (isDeleteSealed) {
      batches.add(sealBatch(ben));
    }
    batches.add(fleet.commitBatch(ben, "DELETE FROM split WHERE id = 12; " + insertSql));

    mergeBatches(ana, batches.toArray(Batch[]::new));
    mergeBatches(ben, replacement);

    for (Replica replica : List.of(ana, ben)) {
      assertThat(listHints(replica)).anyMatch(entry -> entry.contains("duplicate_rows"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hintHidesNoLostDelete(boolean isHintFirst) {
    Replica third = fleet.joinFrom(ben);
    String insertSql = "INSERT INTO split(job_id, cents) VALUES (1, 5)";
    Batch otherDelete = fleet.commitBatch(ben, "DELETE FROM split WHERE id = 1");
    Batch otherInsert = fleet.commitBatch(ben, insertSql);
    fleet.commitBatch(ana, "DELETE FROM split WHERE id = 1; " + insertSql);
    Batch winner =
        fleet.commitBatch(third, "REPLACE INTO split(id, job_id, cents) VALUES (1, 1, 9)");

    mergeBatches(ana, otherDelete);
    (isHintFirst ? List.of(otherInsert, winner) : List.of(winner, otherInsert))
        .forEach(batch -> mergeBatches(ana, batch));

    assertThat(listConflicts(ana))
        .containsExactly("1,NULL,NULL,'overwritten'," + third.getSiteId());
  }

  @Test
  void listsChildrenThatTwoSitesReplaced() {
    String sql =
        "DELETE FROM job WHERE id = 3; DELETE FROM split; INSERT INTO split(job_id, cents) VALUES (1, 5), (1, 25)";
    runConcurrently(sql, sql);

    assertThat(queryRows(ana, "SELECT count(*) FROM split")).containsExactly("4");
    assertThat(listHints(ana))
        .containsExactly("1,NULL,NULL,'duplicate_rows',3", "2,NULL,NULL,'duplicate_rows',3");
    assertThat(listHints(ben)).hasSize(2);
    assertThat(listConflicts(ana)).isEmpty();
  }

  @Test
  void listsLostIncrementAlthoughBothWroteTheSameValue() {
    runConcurrently(
        "INSERT INTO reply(topic_id) VALUES (1)", "INSERT INTO reply(topic_id) VALUES (1)");

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',3,'overwritten',3");
  }

  @Test
  void showsCompositeKeyAsJsonInItsStoredSpelling() {
    runConcurrently(
        "INSERT INTO stock VALUES ('North', x'01', 1)",
        "INSERT INTO stock VALUES ('North', x'01', 2)");

    assertThat(listConflicts(ana)).contains("'[\"North\",\"01\"]','quantity',1,'duplicate_key',3");
  }

  @Test
  void retractsUndeterminedWriteWhenTheMissingOneArrives() {
    Batch first = fleet.commitBatch(ana, "UPDATE job SET state = 'a' WHERE id = 1");
    mergeBatches(ben, first);
    mergeBatches(office, fleet.commitBatch(ben, "UPDATE job SET state = 'b' WHERE id = 1"));
    assertThat(listConflicts(office)).containsExactly("1,'state','new','undetermined',3");

    mergeBatches(office, first);
    assertThat(listConflicts(office)).isEmpty();
  }

  @Test
  void distinguishesEditsBeforeAndAfterAMergeOfTheirRow() {
    Batch batch =
        fleet.commitBatch(ana, "UPDATE job SET state = 'hidden', note = 'seen' WHERE id = 1");
    fleet.executeSql(ben, "UPDATE job SET state = 'first' WHERE id = 1");
    mergeBatches(ben, batch);
    mergeBatches(
        ana, fleet.commitBatch(ben, "UPDATE job SET state = 'second', note = 'next' WHERE id = 1"));

    assertThat(listConflicts(ana)).containsExactly("1,'state','hidden','overwritten',3");
    assertThat(queryRows(ben, "SELECT 1 FROM _syncline_seen")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE job SET state = 'open'", "REPLACE INTO job VALUES (1, 'open', 1)"})
  void listsWriteThatLostToAnEditRestampedAfterTheMerge(String sql) {
    Batch batch = fleet.commitBatch(ana, "UPDATE job SET state = 'done' WHERE id = 1");
    ben.getOutbox().recordClockAccepted(0);
    fleet.advanceClock(-3_600_000);
    fleet.executeSql(ben, sql);
    mergeBatches(ben, batch);
    assertThat(queryRows(ben, "SELECT state FROM job WHERE id = 1")).containsExactly("'done'");
    ben.getOutbox().recordClockRefusal(-3_600_000, true);
    fleet.advanceClock(3_600_000);
    ben.getOutbox().recordClockAccepted(0);
    mergeBatches(ana, sealBatch(ben));

    assertThat(queryRows(ana, "SELECT state FROM job WHERE id = 1")).containsExactly("'open'");
    assertThat(listConflicts(ana)).containsExactly("1,'state','done','overwritten',3");
  }

  @Test
  void listsLostEditWhoseRowALaterBatchOfTheSameSealInserts() {
    fleet.executeSql(ana, "UPDATE job SET state = 'done' WHERE id = 1");
    mergeBatches(ana, fleet.commitBatch(ben, "DELETE FROM job WHERE id = 1"));
    fleet.publishMigration("ALTER TABLE job ADD COLUMN extra TEXT");
    fleet.applyMigrations(ana);
    fleet.executeSql(ana, "INSERT INTO job(id, state) VALUES (1, 'again')");

    assertThat(ana.sealEdits()).hasSize(2);
    assertThat(listConflicts(ana)).containsExactly("1,'state','done','deleted',3");
  }

  @Test
  void keepsConflictWhenItsAuthorInsertsAndDeletesTheRowAgain() {
    fleet.commitBatch(ana, "UPDATE job SET state = 'done' WHERE id = 1");
    fleet.executeSql(ana, "UPDATE job SET note = 'unsealed' WHERE id = 1");
    mergeBatches(ana, fleet.commitBatch(ben, "DELETE FROM job WHERE id = 1"));
    fleet.commitBatch(ana, "INSERT INTO job(id) VALUES (1); DELETE FROM job WHERE id = 1");

    assertThat(listConflicts(ana))
        .containsExactly("1,'state','done','deleted',3", "1,'note','unsealed','deleted',3");
  }

  @Test
  void keepsConflictThatWasDetectedUnderASlowClock() {
    fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
    long writeMillis = fleet.getEpochMillis();
    Batch batch = fleet.commitBatch(ben, "UPDATE topic SET reply_count = 6");
    fleet.advanceClock(-writeMillis);
    mergeBatches(ana, batch);

    new Conflicts(ana.getDatabase()).purgeConflicts(writeMillis);
    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'overwritten',3");
  }

  @Test
  void listsUnsealedEditThatLostWhenItIsSealed() {
    fleet.executeSql(ana, "UPDATE job SET state = 'done' WHERE id = 1");
    mergeBatches(ana, fleet.commitBatch(ben, "UPDATE job SET state = 'open' WHERE id = 1"));
    sealBatch(ana);

    assertThat(listConflicts(ana)).containsExactly("1,'state','done','overwritten',3");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAndFindsConflictsInASnapshotLoad(boolean isRebuild) {
    runConcurrently("UPDATE topic SET reply_count = 5", "UPDATE topic SET reply_count = 6");
    Batch batch = fleet.commitBatch(ana, "UPDATE job SET state = 'done'");
    fleet.commitBatch(office, "UPDATE job SET state = 'unaware' WHERE id = 1");
    mergeBatches(office, batch);
    fleet.commitBatch(office, "UPDATE job SET state = 'billed' WHERE id > 1");
    fleet.commitBatch(office, "UPDATE job SET state = 'paid' WHERE id = 3");
    Path snapshotFile = directory.resolve("snapshot.db");
    office.writeSnapshot(snapshotFile);

    if (isRebuild) {
      ana.rebuildFromSnapshot(snapshotFile, () -> {});
    } else {
      ana.mergeSnapshot(snapshotFile);
    }

    assertThat(listConflicts(ana))
        .containsExactlyInAnyOrder(
            "1,'state','done','overwritten',1",
            "3,'state','done','undetermined',1",
            "1,'reply_count',5,'overwritten',3");
  }

  @Test
  void keepsConflictAcrossATransformWhenTheWinnerIsDeleted() {
    fleet.publishMigration("UPDATE job SET state = upper(state)");
    List.of(office, ana).forEach(fleet::applyMigrations);
    Batch[] batches = {
      fleet.commitBatch(ana, "UPDATE job SET state = 'DONE' WHERE id = 1"),
      fleet.commitBatch(ben, "UPDATE job SET state = 'open' WHERE id = 1")
    };
    List.of(office, ana).forEach(replica -> mergeBatches(replica, batches));
    mergeBatches(ana, fleet.commitBatch(office, "DELETE FROM job"));

    assertThat(listConflicts(ana)).containsExactly("1,'state','DONE','overwritten',3");
  }

  @Test
  void reportsNoDeletionWhenASnapshotSkipsAnInformedDelete() {
    mergeBatches(office, fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5"));
    fleet.commitBatch(office, "DELETE FROM topic");
    fleet.commitBatch(office, "INSERT INTO topic VALUES (1, 0); DELETE FROM topic");
    Path snapshotFile = directory.resolve("snapshot.db");
    office.writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'undetermined',1");
  }

  @Test
  void keepsConflictOfAWriteThatAnotherSiteShowedOnlyBetweenItsUnsealedEdits() {
    fleet.executeSql(ben, "UPDATE topic SET reply_count = 4");
    Batch deletion = fleet.commitBatch(office, "DELETE FROM topic");
    mergeBatches(ben, fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5"));
    mergeBatches(ben, deletion);
    fleet.executeSql(ben, "INSERT INTO topic VALUES (1, 0)");
    Batch insertion = fleet.commitBatch(office, "INSERT INTO topic VALUES (1, 1)");
    fleet.executeSql(ben, "UPDATE topic SET reply_count = 6");
    mergeBatches(ben, insertion);

    mergeBatches(ana, deletion, insertion, sealBatch(ben));

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'deleted',1");
  }

  @Test
  void keepsConflictOfAValueThatADeleteAndAnInsertOfAnOlderVersionRemoved() {
    fleet.publishMigration("ALTER TABLE topic ADD COLUMN title TEXT");
    fleet.applyMigrations(ana);
    fleet.commitBatch(ana, "UPDATE topic SET title = 'lost'");
    fleet.executeSql(ana, "UPDATE topic SET reply_count = 5");
    mergeBatches(ana, fleet.commitBatch(ben, "DELETE FROM topic; INSERT INTO topic VALUES (1, 0)"));

    fleet.commitBatch(ana, "UPDATE topic SET title = 'next'");

    assertThat(listConflicts(ana)).contains("1,'title','lost','deleted',3");
  }

  @Test
  void listsNoWriteThatAnUpdateAfterAnUnsealedInsertReplaced() {
    Batch insertion = fleet.commitBatch(office, "INSERT INTO topic VALUES (7, 0)");
    mergeBatches(ana, insertion);
    fleet.executeSql(ben, "INSERT INTO topic VALUES (7, 1)");
    mergeBatches(
        ben, insertion, fleet.commitBatch(ana, "UPDATE topic SET reply_count = 2 WHERE id = 7"));

    mergeBatches(ana, fleet.commitBatch(ben, "UPDATE topic SET reply_count = 3 WHERE id = 7"));

    assertThat(listConflicts(ana)).isEmpty();
  }

  @Test
  void reportsNoDuplicateKeyForAnInsertThatArrivesBeforeTheDeleteThatItsAuthorSaw() {
    Batch update = fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
    mergeBatches(office, update);
    mergeBatches(ben, update, fleet.commitBatch(office, "DELETE FROM topic"));

    mergeBatches(ana, fleet.commitBatch(ben, "INSERT INTO topic VALUES (1, 0)"));

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'undetermined',3");
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, deleted",
    "false, true, deleted",
    "true, false, undetermined",
    "true, true, undetermined"
  })
  void classifiesUpdateOfADeletedRowThatASnapshotShowsInsertedAgain(
      boolean isReplacedKnowingly, boolean isDeletedAgain, String expectedKind) {
    fleet.commitBatch(office, "DELETE FROM topic");
    Batch[] updates = {
      fleet.commitBatch(ana, "UPDATE topic SET reply_count = 4"),
      fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5")
    };
    List.of(office, ben).forEach(replica -> mergeBatches(replica, updates));
    if (isReplacedKnowingly) {
      mergeBatches(office, fleet.commitBatch(ben, "UPDATE topic SET reply_count = 6"));
    }
    fleet.commitBatch(
        office, "INSERT INTO topic VALUES (1, 0); DELETE FROM topic WHERE " + isDeletedAgain);
    Path snapshotFile = directory.resolve("snapshot.db");
    office.writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'" + expectedKind + "',1");
  }

  @Test
  void keepsKindDeletedWhileOthersEditTheRowThatWasInsertedAgain() {
    Batch deletion = fleet.commitBatch(ben, "DELETE FROM topic");
    fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
    mergeBatches(ana, deletion, fleet.commitBatch(ben, "INSERT INTO topic VALUES (1, 0)"));

    mergeBatches(ana, fleet.commitBatch(ben, "UPDATE topic SET reply_count = 1"));
    mergeBatches(ana, fleet.commitBatch(ben, "UPDATE topic SET reply_count = 2"));

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'deleted',3");
  }

  @Test
  void listsWriteThatLostByValueToOneOfACopyWithTheSameTimestamp() {
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(ana.getDatabase(), copyFile);
    Batch lost = fleet.commitBatch(ana, "UPDATE topic SET reply_count = 5");
    try (Replica copy = Replica.open(copyFile, fleet)) {
      copy.getDatabase().execute("UPDATE topic SET reply_count = 6");
      mergeBatches(ana, sealBatch(copy));
      mergeBatches(copy, lost);

      mergeBatches(ana, fleet.commitBatch(copy, "UPDATE topic SET reply_count = 7"));

      assertThat(listConflicts(ana))
          .containsExactly("1,'reply_count',5,'overwritten',2")
          .isEqualTo(listConflicts(copy));
    }
  }

  @Test
  void keepsTheLostValueWhenASnapshotShowsItSupersededAcrossATransform() {
    fleet.publishMigration("UPDATE job SET state = upper(state)");
    List.of(office, ana).forEach(fleet::applyMigrations);
    mergeBatches(
        office,
        fleet.commitBatch(ana, "UPDATE job SET state = 'PAID' WHERE id = 1"),
        fleet.commitBatch(ben, "UPDATE job SET state = 'open' WHERE id = 1"));
    Path snapshotFile = directory.resolve("snapshot.db");
    office.writeSnapshot(snapshotFile);

    ana.mergeSnapshot(snapshotFile);

    assertThat(listConflicts(ana)).containsExactly("1,'state','PAID','overwritten',3");
  }

  @Test
  void listsDuplicateKeyForARowThatBothSitesDeletedAndInsertedAgain() {
    Batch deletion = fleet.commitBatch(ben, "DELETE FROM topic");
    fleet.commitBatch(ana, "DELETE FROM topic; INSERT INTO topic VALUES (1, 5)");

    mergeBatches(ana, deletion, fleet.commitBatch(ben, "INSERT INTO topic VALUES (1, 6)"));

    assertThat(listConflicts(ana)).contains("1,'reply_count',5,'duplicate_key',3");
  }

  @Test
  void keepsConflictOfAnInsertAcrossATransformWhenASiteWithUnsealedEditsDeletesTheRow() {
    fleet.publishMigration("UPDATE job SET state = upper(state)");
    List.of(office, ben).forEach(fleet::applyMigrations);
    fleet.executeSql(office, "UPDATE job SET note = 'unsealed' WHERE id = 1");
    Batch[] batches = {
      fleet.commitBatch(ana, "REPLACE INTO job VALUES (1, 'done', NULL)"),
      fleet.commitBatch(ben, "UPDATE job SET state = 'OPEN' WHERE id = 1")
    };
    fleet.applyMigrations(ana);
    List.of(office, ana).forEach(replica -> mergeBatches(replica, batches));

    mergeBatches(ana, fleet.commitBatch(office, "DELETE FROM job"));

    assertThat(listConflicts(ana)).containsExactly("1,'state','done','overwritten',3");
  }

  @Test
  void listsColumnOfAnInsertThatAnUpdateHidFromTheDeleteFoldedWithIt() {
    Batch insertion = fleet.commitBatch(ana, "DELETE FROM topic; INSERT INTO topic VALUES (1, 5)");
    fleet.executeSql(ben, "UPDATE topic SET reply_count = 6");
    mergeBatches(ben, insertion);

    mergeBatches(ana, fleet.commitBatch(ben, "DELETE FROM topic"));

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'deleted',3");
  }

  @Test
  void followsAKeyChange() {
    runConcurrently("UPDATE job SET note = 'a' WHERE id = 1", "UPDATE job SET note = 'b'");
    fleet.publishMigration(
        """
        CREATE TABLE new_job(id TEXT NOT NULL PRIMARY KEY, state TEXT, note TEXT);
        INSERT INTO new_job SELECT 'J' || id, state, note FROM job;
        DROP TABLE job; ALTER TABLE new_job RENAME TO job""");

    fleet.applyMigrations(ana);

    assertThat(listConflicts(ana)).containsExactly("'J1','note','a','overwritten',3");
    assertThat(
            new Conflicts(ana.getDatabase())
                .listConflicts(ana.getSchema().getCatalog(), 2, 1)
                .get(0)
                .key())
        .hasToString("['J1']");
  }

  @Test
  void sealsARowWhoseSeenRecordHasNoVersions() {
    fleet.executeSql(ana, "UPDATE topic SET reply_count = 5");
    mergeBatches(ana, fleet.commitBatch(ben, "UPDATE topic SET reply_count = 6"));
    ana.getDatabase().execute("UPDATE _syncline_seen SET record = x'80'");

    sealBatch(ana);

    assertThat(listConflicts(ana)).containsExactly("1,'reply_count',5,'overwritten',3");
  }

  @Test
  void followsRenameOfTransformedColumnWhoseNameIsReused() {
    runConcurrently("UPDATE job SET note = 'a'", "UPDATE job SET note = 'b' WHERE id = 1");
    fleet.publishMigration("UPDATE job SET note = trim(note)");
    fleet.publishMigration("ALTER TABLE job RENAME note TO remark; ALTER TABLE job ADD note");
    fleet.applyMigrations(ana);
    new Conflicts(ana.getDatabase()).purgeConflicts(fleet.getEpochMillis());
    assertThat(queryRows(ana, "SELECT column_name FROM syncline_conflicts"))
        .containsExactly("'remark'");
  }

  @Test
  void followsRenamesAndIsPurged() {
    runConcurrently(
        "UPDATE topic SET reply_count = 5; UPDATE job SET note = 'a'",
        "UPDATE job SET note = 'b' WHERE id = 1");
    fleet.publishMigration("ALTER TABLE job RENAME note TO remark; ALTER TABLE job RENAME TO task");
    fleet.applyMigrations(ana);

    new Conflicts(ana.getDatabase()).purgeConflicts(fleet.getEpochMillis());
    assertThat(queryRows(ana, "SELECT table_name, column_name FROM syncline_conflicts"))
        .containsExactly("'task','remark'");
    new Conflicts(ana.getDatabase()).purgeConflicts(fleet.getEpochMillis() + 1);
    assertThat(listConflicts(ana)).isEmpty();
  }

  /** Runs {@code benSql} a second after {@code anaSql}, and then delivers both everywhere. */
  private void runConcurrently(String anaSql, String benSql) {
    Batch[] batches = {fleet.commitBatch(ana, anaSql), fleet.commitBatch(ben, benSql)};
    List.of(office, ana, ben).forEach(replica -> mergeBatches(replica, batches));
  }

  private static List<String> listHints(Replica replica) {
    return queryRows(
        replica,
        "SELECT row_key, column_name, lost_value, kind, winner_site_id FROM syncline_conflict_hints");
  }

  private static List<String> listConflicts(Replica replica) {
    return queryRows(
        replica,
        "SELECT row_key, column_name, lost_value, kind, winner_site_id FROM syncline_conflicts");
  }
}
