package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.report.WriteHistory.Outcome;
import io.syncline.storage.report.WriteHistory.Write;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaTest {
  private static final String SELECT_JOBS = "SELECT * FROM job ORDER BY id";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica first;
  private Replica second;

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT)");
    first = fleet.createReplica();
    second = fleet.createReplica();
    mergeBatches(second, fleet.commitBatch(first, "INSERT INTO job VALUES (1, 'new', 'n')"));
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @Test
  void mergesPerColumnWithoutCapturing() {
    Batch earlier = fleet.commitBatch(first, "UPDATE job SET state = 'a', note = 'a'");
    Batch later = fleet.commitBatch(second, "UPDATE job SET state = 'b'");
    mergeBatches(first, later);
    mergeBatches(second, earlier);

    assertThat(queryRows(first, SELECT_JOBS)).containsExactly("1,'b','a'");
    assertThat(second.computeDigest().hash()).isEqualTo(first.computeDigest().hash());
    assertThat(second.getOutbox().getEditCount()).isZero();
  }

  @Test
  void firesLocalTriggersOnly() {
    fleet.publishMigration(
        "CREATE TRIGGER stamp AFTER UPDATE OF state ON job BEGIN UPDATE job SET note = note || '+' WHERE id = NEW.id; END");
    fleet.applyMigrations(first);
    fleet.applyMigrations(second);
    fleet.executeSql(
        second,
        "CREATE TABLE local_log(id); CREATE TRIGGER local_audit AFTER UPDATE ON job BEGIN INSERT INTO local_log VALUES (NEW.id); END");
    mergeBatches(second, fleet.commitBatch(first, "UPDATE job SET state = 'a'"));

    assertThat(queryRows(second, SELECT_JOBS)).containsExactly("1,'a','n+'");
    assertThat(queryRows(second, "SELECT * FROM local_log")).containsExactly("1");
  }

  @Test
  void revealsMergedValueWhenUnsealedEditIsRestamped() {
    fleet.advanceClock(7_200_000);
    fleet.executeSql(second, "UPDATE job SET state = 'fast', note = 'fast'");
    second.getOutbox().recordClockRefusal(7_200_000, true);
    fleet.advanceClock(-7_100_000);
    mergeBatches(second, fleet.commitBatch(first, "UPDATE job SET state = 'right'"));
    second.getOutbox().recordClockAccepted(0);
    mergeBatches(first, sealBatch(second));

    assertThat(queryRows(second, SELECT_JOBS)).containsExactly("1,'right','fast'");
    assertThat(queryRows(first, SELECT_JOBS)).containsExactly("1,'right','fast'");
  }

  @Test
  void holdsBatchesUntilSchemaAndPredecessorArrive() {
    fleet.publishMigration("ALTER TABLE job ADD COLUMN urgency INTEGER");
    fleet.applyMigrations(first);
    Batch newColumn = fleet.commitBatch(first, "UPDATE job SET urgency = 3, state = 'open'");
    Batch successor = fleet.commitBatch(first, "UPDATE job SET note = 'later'");
    mergeBatches(second, successor);
    assertThat(second.getQuarantine().listMissingPredecessors())
        .extracting(Quarantine.MissingPredecessor::hash)
        .containsExactly(newColumn.hash());
    mergeBatches(second, newColumn, successor);

    assertThat(second.getQuarantine().listGroups())
        .extracting(Quarantine.Group::reason)
        .containsExactly("predecessor", "schema_version");
    assertThat(second.getQuarantine().listHeldEdits(1, 5))
        .singleElement()
        .satisfies(
            entry ->
                assertThat(entry.edit().values()).containsEntry("note", Value.ofText("later")));
    assertThat(second.replayBatches().hasProgress()).isFalse();
    fleet.applyMigrations(second);
    assertThat(second.replayBatches().getAppliedEditCount()).isEqualTo(2);
    assertThat(queryRows(second, SELECT_JOBS)).containsExactly("1,'open','later',3");
    assertThat(second.getStatus().quarantinedEditCount()).isZero();
  }

  @Test
  void isolatesFailingBatchAndRetriesItWhenTheCauseIsGone() {
    Replica third = fleet.createReplica();
    fleet.injectMergeFailure(second, "id = 2");
    second.mergeBatches(
        List.of(
            fleet.commitBatch(first, "INSERT INTO job(id) VALUES (2)"),
            fleet.commitBatch(first, "INSERT INTO job(id) VALUES (3)"),
            fleet.commitBatch(third, "INSERT INTO job(id) VALUES (4)")),
        Map.of(5L, 3L));

    assertThat(queryRows(second, "SELECT id FROM job")).containsExactly("1", "4");
    assertThat(second.getAppliedVector()).containsEntry(5L, 3L);
    assertThat(second.getQuarantine().listGroups().get(0).error()).contains("too big");
    assertThat(second.replayBatches().hasProgress()).isFalse();
    fleet.executeSql(second, "DROP INDEX local_veto");
    second.replayBatches();
    assertThat(queryRows(second, "SELECT id FROM job")).containsExactly("1", "2", "3", "4");
  }

  @Test
  void followsFutureTimestampOnlyInItsOwnRow() {
    fleet.advanceClock(3_600_000);
    Batch early = fleet.commitBatch(first, "UPDATE job SET state = 'early'");
    fleet.advanceClock(-3_600_000);
    mergeBatches(second, early);

    Batch sameRow =
        fleet.commitBatch(second, "UPDATE job SET state = 'a'; UPDATE job SET state = 'b'");
    Batch otherRow = fleet.commitBatch(second, "INSERT INTO job(id) VALUES (2)");
    mergeBatches(first, sameRow, otherRow);

    assertThat(queryRows(first, "SELECT state FROM job WHERE id = 1")).containsExactly("'b'");
    assertThat(otherRow.header().getMaxEpochMillis()).isLessThanOrEqualTo(fleet.getEpochMillis());
  }

  @Test
  void appliesSuccessorOfSkippedBatch() {
    Batch lost = fleet.commitBatch(first, "UPDATE job SET state = 'lost'");
    mergeBatches(second, fleet.commitBatch(first, "UPDATE job SET note = 'kept'"));
    second.skipPredecessor(first.getSiteId(), lost.hash());
    second.replayBatches();
    mergeBatches(second, fleet.commitBatch(first, "INSERT INTO job(id) VALUES (2)"));

    assertThat(queryRows(second, SELECT_JOBS)).containsExactly("1,'new','kept'", "2,NULL,NULL");
  }

  @Test
  void holdsBatchWhoseMissingPredecessorIsOlderThanAppliedBatches() {
    Batch missing = fleet.commitBatch(first, "UPDATE job SET state = 'missing'");
    Batch skipped = fleet.commitBatch(first, "UPDATE job SET note = 'skipped'");
    second.skipPredecessor(first.getSiteId(), skipped.hash());
    mergeBatches(second, fleet.commitBatch(first, "INSERT INTO job(id) VALUES (2)"));

    assertThat(mergeBatches(second, skipped).getHeldEditCount()).isEqualTo(1);
    assertThat(second.getQuarantine().listMissingPredecessors())
        .extracting(Quarantine.MissingPredecessor::hash)
        .containsExactly(missing.hash());
  }

  @Test
  void listsAndPurgesDroppedValues() {
    Batch late = fleet.commitBatch(first, "UPDATE job SET state = 'done', note = 'late'");
    fleet.publishMigration("ALTER TABLE job DROP COLUMN note");
    fleet.applyMigrations(second);
    mergeBatches(second, late, late);

    assertThat(queryRows(second, SELECT_JOBS)).containsExactly("1,'done'");
    assertThat(second.getQuarantine().listDroppedValues(0, 9))
        .singleElement()
        .satisfies(
            entry -> assertThat(entry.edit().values()).containsEntry("note", Value.ofText("late")));
    assertThat(second.getQuarantine().purgeDroppedValues(Long.MAX_VALUE)).isEqualTo(1);
    assertThat(second.getStatus().droppedValueCount()).isZero();
  }

  @Test
  void joinsSnapshotKeepingUnsentEditsAndOmittingLocalTables() {
    fleet.executeSql(
        first,
        "CREATE TABLE local_secret(text); INSERT INTO local_secret VALUES ('private'); UPDATE job SET state = 'a'; INSERT INTO job(id) VALUES (2)");
    fleet.executeSql(second, "UPDATE job SET note = 'unsent'");
    Path snapshot = directory.resolve("snapshot.db");
    first.writeSnapshot(snapshot);
    second.mergeSnapshot(snapshot);
    Replica joined = fleet.joinFrom(first);
    mergeBatches(joined, sealBatch(second));

    assertThat(queryRows(second, SELECT_JOBS)).containsExactly("1,'a','unsent'", "2,NULL,NULL");
    assertThat(joined.computeDigest().hash()).isEqualTo(second.computeDigest().hash());
    assertThat(snapshot).content(StandardCharsets.ISO_8859_1).doesNotContain("private");
  }

  @Test
  void erasesDroppedLocalTableFromSnapshot() {
    fleet.executeSql(
        first,
        "PRAGMA secure_delete = OFF; CREATE TABLE local_secret(text); INSERT INTO local_secret VALUES (replace(hex(zeroblob(50000)), '00', 'private')); DROP TABLE local_secret");
    Path snapshot = directory.resolve("snapshot.db");
    first.writeSnapshot(snapshot);

    assertThat(snapshot).content(StandardCharsets.ISO_8859_1).doesNotContain("private");
  }

  @Test
  void snapshotHoldsNoRemnantOfDroppedTableInReusedPage() {
    fleet.executeSql(
        first,
        """
        PRAGMA secure_delete = OFF; CREATE TABLE local_secret(text);
        INSERT INTO local_secret VALUES (replace(hex(zeroblob(400)), '00', 'private'));
        DROP TABLE local_secret""");
    fleet.publishMigration("CREATE TABLE tag(name TEXT PRIMARY KEY NOT NULL)");
    fleet.applyMigrations(first);
    Path snapshot = directory.resolve("snapshot.db");
    first.writeSnapshot(snapshot);

    assertThat(snapshot).content(StandardCharsets.ISO_8859_1).doesNotContain("private");
  }

  @Test
  void explainsLostWrite() {
    Batch lost = fleet.commitBatch(first, "UPDATE job SET state = 'a', note = 'a'");
    mergeBatches(first, fleet.commitBatch(second, "UPDATE job SET state = 'b'"));
    List<Write> writes =
        first
            .getWriteHistory()
            .listLostWrites(first.getSiteId(), consumer -> consumer.accept(lost));

    assertThat(writes)
        .extracting(Write::column, Write::outcome, Write::winnerValue)
        .containsExactly(
            org.assertj.core.groups.Tuple.tuple("state", Outcome.SUPERSEDED, Value.ofText("b")));
  }

  @Test
  void mergeInSeveralTransactionsAppliesAllAndAdvancesVector() {
    List<Batch> batches = new ArrayList<>();
    for (int index = 1; index <= 3; index++) {
      batches.add(
          fleet.commitBatch(
              first,
              Text.format(
                  "WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n WHERE i < 9999) INSERT INTO job SELECT i * 3 + 10 + %d, 's', i FROM n",
                  index)));
    }

    assertThat(second.mergeBatches(batches, Map.of(1L, 3L)).getAppliedEditCount())
        .isEqualTo(30_000);
    assertThat(second.computeDigest().hash()).isEqualTo(first.computeDigest().hash());
    assertThat(second.getAppliedVector()).containsEntry(1L, 3L);
  }
}
