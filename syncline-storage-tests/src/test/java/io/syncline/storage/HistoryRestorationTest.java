package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.collection.HistoryRestoration.Outcome;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A laptop has collected a write, and holds an older one of the same value. */
class HistoryRestorationTest {
  private static final String STATE_SQL = "SELECT state FROM job";

  private ReplicaFixture fixture;
  private Replica depot;
  private Replica laptop;
  private Replica author;
  private Batch insert;
  private Batch update;
  private Batch delete;
  private Batch secondLateBatch;
  private HistoryRestoration restoration;

  @BeforeEach
  void holdLateBatch(@TempDir Path directory) {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    depot = fixture.createReplica();
    laptop = fixture.createReplica();
    author = fixture.createReplica();
    insert =
        fixture.commitBatch(depot, "INSERT INTO job VALUES (1, 'new'), (2, 'new'), (3, 'new')");
    deliverBatch(insert, depot, laptop, author);
    Batch lateBatch = fixture.commitBatch(author, "UPDATE job SET state = 'late'");
    update = fixture.commitBatch(depot, "UPDATE job SET state = 'done' WHERE id = 1");
    deliverBatch(update, depot, laptop);
    secondLateBatch = fixture.commitBatch(author, "UPDATE job SET state = 'paid' WHERE id = 1");
    delete = fixture.commitBatch(depot, "DELETE FROM job WHERE id = 3");
    deliverBatch(delete, depot, laptop);
    fixture.advanceClock(1_000);
    new Collector(laptop.getDatabase(), laptop.getSchema(), laptop.getOutbox(), fixture)
        .advanceIfDue(fixture.getEpochMillis(), 0, true);
    laptop.compactRowClocks();
    assertThat(queryRows(laptop, "SELECT * FROM _syncline_clock_run")).isEmpty();
    deliverBatch(lateBatch, depot, laptop);
    restoration =
        new HistoryRestoration(laptop.getDatabase(), laptop.getSchema(), laptop.getOutbox());
  }

  @AfterEach
  void closeSites() {
    fixture.close();
  }

  @Test
  void awaitsUnsealedEditOfRowThatSourceHasMergedSince() {
    Replica source = fixture.createReplica();
    List.of(insert, update, delete).forEach(batch -> deliverBatch(batch, source));
    fixture.executeSql(source, "UPDATE job SET state = 'unsealed' WHERE id = 1");
    deliverBatch(author.getSealedBatches().listBatches(0, 1).get(0), source);

    Outcome outcome = restoreAndReplay(source);

    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'done'", "'new'");
    assertThat(outcome).isEqualTo(Outcome.AWAITING_EDITS);

    deliverBatch(fixture.commitBatch(source, "INSERT INTO job VALUES (4, 'new')"), source, laptop);

    assertThat(restoreAndReplay(source)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'unsealed'", "'late'", "'new'");
  }

  @Test
  void readsLongKeysOfLateBatchIncrementally() {
    deliverBatch(secondLateBatch, depot, laptop);
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    fixture.publishMigration("CREATE TABLE page(url TEXT PRIMARY KEY, state TEXT) WITHOUT ROWID");
    List.of(depot, laptop, author).forEach(fixture::applyMigrations);
    String insertSql =
        "WITH RECURSIVE number(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM number LIMIT 1000)"
            + " INSERT INTO page SELECT id || '-' || hex(zeroblob(20000)), ";
    Batch lateBatch = fixture.commitBatch(author, insertSql + "'late' FROM number");
    deliverBatch(
        fixture.commitBatch(depot, insertSql + "'done' FROM number WHERE id % 100 = 0"),
        depot,
        laptop);
    collectLaptopClocks();
    deliverBatch(lateBatch, laptop);

    restoration.acceptReply(answerNextQuery(depot));
    restoration.acceptReply(answerNextQuery(depot));

    assertThat(restoration)
        .extracting("remainingRows")
        .extracting(rows -> ((Map<?, ?>) rows).size(), InstanceOfAssertFactories.INTEGER)
        .isBetween(1, 900);
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, "SELECT count(*) FROM page GROUP BY state ORDER BY state"))
        .containsExactly("10", "990");
  }

  @Test
  void failedQueryRestartsTheRestoration() {
    deliverBatch(secondLateBatch, depot, laptop);
    restoreAndReplay(depot);
    Batch lateDelete = fixture.commitBatch(author, "DELETE FROM job");
    fixture.advanceClock(10);
    deliverBatch(
        fixture.commitBatch(depot, "REPLACE INTO job VALUES (1, 'again'), (2, 'again')"),
        depot,
        laptop);
    collectLaptopClocks();
    deliverBatch(lateDelete, depot, laptop);
    restoration.acceptReply(answerNextQuery(depot));
    laptop
        .getDatabase()
        .executeScript(
            "CREATE TEMP TRIGGER disk_full BEFORE INSERT ON _syncline_held_delete"
                + " BEGIN SELECT raise(ABORT, 'disk is full'); END");
    assertThatThrownBy(restoration::createQuery).hasMessageContaining("disk is full");
    laptop.getDatabase().executeScript("DROP TRIGGER disk_full");

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);

    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'again'", "'again'");
    assertThat(laptop.getStatus().quarantinedEditCount()).isZero();
  }

  @Test
  void refusesSourceThatLacksCollectedEdit() {
    Replica source = fixture.createReplica();
    deliverBatch(insert, source);
    assertThat(restoreAndReplay(source)).isEqualTo(Outcome.NOT_SYNCHRONIZED);

    deliverBatch(update, source);
    deliverBatch(delete, source);

    assertThat(restoreAndReplay(source)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'done'", "'late'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET state = 'paid' WHERE id = 1",
        "DELETE FROM job WHERE id = 1",
        "REPLACE INTO job VALUES (1, 'paid')"
      })
  void awaitsEditThatHidesCollectedTimestamp(String sql) {
    Batch pendingBatch = fixture.commitBatch(depot, sql);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.AWAITING_EDITS);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'done'", "'new'");

    deliverBatch(pendingBatch, laptop);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL))
        .isEqualTo(queryRows(depot, STATE_SQL))
        .endsWith("'late'");
  }

  @Test
  void appliesLateBatchTogetherWithLateOneThatHidesCollectedTimestamp() {
    deliverBatch(secondLateBatch, depot);
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.AWAITING_EDITS);

    deliverBatch(secondLateBatch, laptop);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'paid'", "'late'");
  }

  @Test
  void finishesAlthoughSourceKeepsWritingAndHorizonIsDue() {
    Batch pendingBatch = fixture.commitBatch(depot, "DELETE FROM job WHERE id = 1");
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.AWAITING_EDITS);
    deliverBatch(pendingBatch, laptop);

    fixture.commitBatch(depot, "UPDATE job SET state = 'paid'");
    new Collector(laptop.getDatabase(), laptop.getSchema(), laptop.getOutbox(), fixture)
        .advanceIfDue(fixture.getEpochMillis(), 0, true);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'late'");
  }

  @Test
  void finishesAlthoughSourceAlwaysHasANewerLateWrite() {
    deliverBatch(secondLateBatch, depot);
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.AWAITING_EDITS);

    deliverBatch(secondLateBatch, laptop);
    deliverBatch(commitLateBatch("UPDATE job SET state = 'third' WHERE id = 1"), depot, laptop);
    deliverBatch(commitLateBatch("UPDATE job SET state = 'fourth' WHERE id = 1"), depot);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'third'", "'late'");
  }

  @Test
  void holdsOnlyTheBatchesThatDependOnAMissingWrite() {
    deliverBatch(secondLateBatch, depot, laptop);
    deliverBatch(commitLateBatch("INSERT INTO job VALUES (4, 'a')"), depot, laptop);
    deliverBatch(
        commitLateBatch("UPDATE job SET state = 'b' WHERE id = 4; INSERT INTO job VALUES (5, 'b')"),
        depot,
        laptop);
    Batch missing = commitLateBatch("UPDATE job SET state = 'c' WHERE id = 5");
    deliverBatch(missing, depot);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.AWAITING_EDITS);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'paid'", "'late'");

    deliverBatch(missing, laptop);
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'paid'", "'late'", "'b'", "'c'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
"""
UPDATE contact SET note = 'late'                 | 1 late b,2 again c,4 late a        | 0
INSERT INTO contact VALUES (5, 'late', 'x')      | 1 new b,2 again c,4 new a,5 late x | 0
DELETE FROM contact WHERE id = 1                 | 2 again c,4 new a                  | 0
UPDATE contact SET fax = 'x' WHERE id = 3        | 1 new b,2 again c,4 new a          | 0
UPDATE contact SET fax = 'x' WHERE id = 1        | 1 new b,2 again c,4 new a          | 1
DELETE FROM contact WHERE id = 2                 | 1 new b,2 again c,4 new a          | 1
""")
  void pinnedSiteHoldsOnlyEditsThatDependOnDroppedClocks(
      String sql, String expectedRows, int expectedHeldCount) {
    deliverBatch(secondLateBatch, depot, laptop);
    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);
    deliverBatch(update, author);
    deliverBatch(delete, author);
    fixture.publishMigration("CREATE TABLE contact(id INTEGER PRIMARY KEY, note TEXT, fax TEXT)");
    List.of(depot, laptop, author).forEach(fixture::applyMigrations);
    deliverBatch(
        fixture.commitBatch(
            depot, "INSERT INTO contact SELECT value, 'new', 'a' FROM json_each('[1,2,3,4]')"),
        depot,
        laptop,
        author);
    Batch lateBatch = fixture.commitBatch(author, sql);
    deliverBatch(
        fixture.commitBatch(
            depot,
"""
UPDATE contact SET fax = 'b' WHERE id = 1; DELETE FROM contact WHERE id IN (2, 3);
INSERT INTO contact VALUES (2, 'again', 'c')"""),
        depot,
        laptop);
    collectLaptopClocks();
    laptop.getSchema().setPin(2);
    fixture.publishMigration("ALTER TABLE contact DROP fax");
    List.of(depot, laptop).forEach(fixture::applyMigrations);
    deliverBatch(lateBatch, depot, laptop);

    assertThat(restoreAndReplay(depot)).isEqualTo(Outcome.COMPLETE);

    assertThat(queryRows(laptop, "SELECT group_concat(concat_ws(' ', id, note, fax)) FROM contact"))
        .containsExactly("'" + expectedRows + "'");
    assertThat(laptop.getQuarantine().listHeldEdits(0, 10)).hasSize(expectedHeldCount);
  }

  /** Commits before the laptop's horizon. */
  @Test
  void pinnedSiteAppliesLateEditDespiteDroppedColumnThatFollowsItsHorizon() {
    deliverBatch(secondLateBatch, depot, laptop);
    fixture.advanceClock(1_000);
    fixture.publishMigration("ALTER TABLE job ADD fax TEXT");
    fixture.applyMigrations(laptop);
    laptop.getSchema().setPin(2);
    fixture.publishMigration("ALTER TABLE job DROP fax");
    List.of(depot, laptop).forEach(fixture::applyMigrations);
    fixture.advanceClock(-1_000);
    Batch lateDelete = commitLateBatch("DELETE FROM job WHERE id = 2");
    deliverBatch(fixture.commitBatch(depot, "REPLACE INTO job VALUES (2, 'again')"), depot, laptop);
    deliverBatch(lateDelete, depot, laptop);

    restoreAndReplay(depot);

    assertThat(laptop.getStatus().quarantinedEditCount()).isZero();
    assertThat(queryRows(laptop, STATE_SQL)).containsExactly("'paid'", "'again'");
  }

  @Test
  void listsNoDuplicateKeyForUnsealedUpdateOfRestoredRow() {
    deliverBatch(secondLateBatch, depot, laptop);
    restoreAndReplay(depot);
    deliverBatch(fixture.commitBatch(depot, "INSERT INTO job VALUES (3, 'again')"), depot, laptop);
    collectLaptopClocks();
    fixture.advanceClock(-250);
    Batch lateBatch = commitLateBatch("UPDATE job SET state = 'stale' WHERE id = 3");
    fixture.executeSql(laptop, "UPDATE job SET state = 'seen' WHERE id = 3");
    deliverBatch(lateBatch, depot, laptop);
    restoreAndReplay(depot);

    deliverBatch(ReplicaFixture.sealBatch(laptop), depot);

    assertThat(queryRows(depot, STATE_SQL + " WHERE id = 3")).containsExactly("'seen'");
    assertThat(queryRows(depot, "SELECT kind FROM syncline_conflicts WHERE lost_value = 'again'"))
        .isSubsetOf("'undetermined'");
  }

  private Batch commitLateBatch(String sql) {
    fixture.advanceClock(-2_500);
    Batch batch = fixture.commitBatch(author, sql);
    fixture.advanceClock(1_500);
    assertThat(GarbageCollectionHorizon.readHorizon(laptop.getDatabase()).excludesBatch(batch))
        .isTrue();
    return batch;
  }

  private void collectLaptopClocks() {
    fixture.advanceClock(1_000);
    new Collector(laptop.getDatabase(), laptop.getSchema(), laptop.getOutbox(), fixture)
        .advanceIfDue(fixture.getEpochMillis(), 0, true);
    while (laptop.compactRowClocks()) {}
    assertThat(queryRows(laptop, "SELECT * FROM _syncline_clock_run")).isEmpty();
  }

  private byte[] answerNextQuery(Replica source) {
    return HistoryQuery.answerQuery(
        restoration.createQuery(), source.getDatabase(), source.getSchema(), source.getOutbox());
  }

  private Outcome restoreAndReplay(Replica source) {
    Outcome outcome;
    do {
      outcome = restoration.acceptReply(answerNextQuery(source));
      laptop.compactRowClocks();
      laptop.replayBatches();
    } while (outcome == Outcome.INCOMPLETE);
    return outcome;
  }

  /** Each author's batches form one stream. */
  private static void deliverBatch(Batch batch, Replica... replicas) {
    for (Replica replica : replicas) {
      replica.mergeBatches(
          List.of(batch), Map.of((long) batch.header().siteId(), batch.header().sequence()));
    }
  }
}
