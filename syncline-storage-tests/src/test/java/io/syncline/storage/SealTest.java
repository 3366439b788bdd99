package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.BodyStore;
import io.syncline.storage.batch.StagingLock;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.Restamping;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seals and merges with an outbox that is read before the write lock is taken. */
class SealTest {
  private static final long TWO_HOURS_MILLIS = 7_200_000;

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica author;
  private Replica peer;

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state, note)");
    author = fleet.createReplica();
    peer = fleet.createReplica();
    author.getOutbox().recordClockAccepted(0);
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @Test
  void sealsEditsAndMigrationThatFollowPreparation() {
    insertRows(1, 3_000, "'new'");
    author.prepareSeal();
    fleet.executeSql(author, "UPDATE job SET state = 'edited', note = 1 WHERE id < 3");
    fleet.publishMigration("ALTER TABLE job DROP COLUMN note");
    fleet.applyMigrations(author);
    fleet.applyMigrations(peer);
    fleet.executeSql(author, "DELETE FROM job WHERE id = 1");

    assertThat(author.sealEdits())
        .extracting(BatchHeader::editCount)
        .containsExactly(3_000L, 2L, 1L);
    assertPeerConverges();
  }

  @Test
  void sealsLargeTransactionInItsOwnBatch() {
    insertRows(1, 2, "'done'");
    fleet.executeSql(author, Outbox.RECORD_COMMIT_POINT_SQL);
    insertRows(3, 3, "zeroblob(600000)");
    fleet.executeSql(author, Outbox.RECORD_COMMIT_POINT_SQL);
    insertRows(6, 1, "'done'");

    assertThat(author.sealEdits()).extracting(BatchHeader::editCount).containsExactly(2L, 3L, 1L);
    assertPeerConverges();
  }

  @Test
  void commitsLargeBodyBeforeSealTransaction() {
    insertRows(1, 12, "randomblob(3000000)");

    author.sealEdits(() -> assertThat(countBodyBytes()).isGreaterThan(36_000_000));
    assertPeerConverges();
  }

  @Test
  void deletesStagedBodyOfCancelledSeal() {
    insertRows(1, 12, "randomblob(3000000)");
    assertSealIsCancelled();
    assertThat(countBodyBytes()).isZero();

    author.sealEdits();
    assertPeerConverges();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "DELETE FROM _syncline_body WHERE start > 9000000"})
  @Tag("full")
  void deletesStagedBodyAfterCrash(String truncationSql) {
    insertRows(1, 12, "randomblob(3000000)");
    List<Path> crashFiles = List.of(directory.resolve("same.db"), directory.resolve("edited.db"));
    author.sealEdits(
        () -> crashFiles.forEach(file -> DatabaseFiles.copyPages(author.getDatabase(), file)));

    for (Path file : crashFiles) {
      try (Replica restarted = Replica.open(file, fleet)) {
        restarted.getDatabase().executeScript(truncationSql);
        if (file.endsWith("edited.db")) {
          restarted.getDatabase().execute("INSERT INTO job(id) VALUES (13)");
        }
        assertThat(restarted.sealEdits()).hasSize(1);
        assertThat(queryRows(restarted, "SELECT count(DISTINCT body_id) FROM _syncline_body"))
            .containsExactly("1");
        assertThat(BodyStore.findDefect(restarted.getDatabase())).isEmpty();
      }
    }
  }

  @Test
  void keepsStagedBodyInUseAndOmitsItFromSnapshot() {
    insertRows(1, 12, "randomblob(3000000)");
    Path snapshotFile = directory.resolve("snapshot.db");
    StagingLock.callShared(
        author.getDatabase(),
        () -> {
          assertSealIsCancelled();
          insertRows(13, 1, "1");
          author.writeSnapshot(snapshotFile);
          return true;
        });

    assertThat(countBodyBytes()).isGreaterThan(72_000_000);
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      assertThat(snapshot.queryLong("SELECT count(*) FROM _syncline_body")).isZero();
    }
    insertRows(14, 1, "1");
    author.sealEdits();
    assertThat(countBodyBytes()).isLessThan(72_000_000);
    assertPeerConverges();
  }

  @Test
  void sealsRepairsWithTheirTransaction() {
    fleet.executeSql(
        author,
        "CREATE TEMP TRIGGER skip AFTER INSERT ON job WHEN NEW.id = 5 BEGIN SELECT RAISE(IGNORE); END");
    insertRows(1, 3_000, "'new'");
    author.prepareSeal();

    assertThat(author.sealEdits()).extracting(BatchHeader::editCount).containsExactly(3_000L);
    assertPeerConverges();
  }

  @Test
  void restampsEditsWhenClockIsCorrectedAfterPreparation() {
    fleet.advanceClock(TWO_HOURS_MILLIS);
    insertRows(1, 30_000, "'new'");
    author.getOutbox().checkpointEditCount();
    author.prepareSeal();
    assertSealIsCancelled();
    author.prepareSeal();
    author.getOutbox().recordClockRefusal(TWO_HOURS_MILLIS, true);
    fleet.advanceClock(60_000 - TWO_HOURS_MILLIS);
    author.getOutbox().recordClockAccepted(0);

    assertThat(Timestamp.toEpochMillis(author.sealEdits().get(0).maxClock()))
        .isEqualTo(fleet.getEpochMillis() - 60_000);
    assertThat(author.getOutbox().listRestampings())
        .extracting(Restamping::editCount)
        .containsExactly(30_000L);
    assertPeerConverges();
  }

  @Test
  void discardsPreparationThatAnotherProcessSealed() {
    insertRows(1, 3_000, "'new'");
    author.prepareSeal();
    try (Replica other = Replica.open(author.getDatabase().getFile(), fleet)) {
      assertThat(other.sealEdits()).hasSize(1);
    }
    fleet.executeSql(author, "DELETE FROM job WHERE id = 1");

    assertThat(author.sealEdits()).extracting(BatchHeader::editCount).containsExactly(1L);
    assertPeerConverges();
  }

  @Test
  void sealsBodiesLargerThanTheHeapBufferInSeveralTransactions() {
    for (int index = 0; index < 5; index++) {
      insertRows(1 + index * 25_000, 25_000, "randomblob(60)");
      author.getDatabase().execute(Outbox.RECORD_COMMIT_POINT_SQL);
    }

    assertThat(author.sealEdits()).hasSize(5);
    assertThat(directory).isDirectoryNotContaining("glob:**.tmp");
    assertPeerConverges();
  }

  @Test
  void mergesAroundUnsealedEditsAfterRolledBackMerge() {
    mergeBatches(author, fleet.commitBatch(peer, "INSERT INTO job VALUES (1, 0, 0), (2, 0, 0)"));
    Batch first = fleet.commitBatch(peer, "UPDATE job SET state = 'peer' WHERE id = 1");
    Batch second = fleet.commitBatch(peer, "UPDATE job SET state = 'peer', note = 'peer'");
    fleet.executeSql(author, "UPDATE job SET state = 'own' WHERE id = 1");
    mergeBatches(author, first);
    // The merge repairs and indexes the skipped edit, then fails and rolls both back.
    fleet.executeSql(
        author,
        """
        CREATE TEMP TRIGGER skip AFTER UPDATE ON job BEGIN SELECT RAISE(IGNORE); END;
        UPDATE job SET state = 'own' WHERE id = 2""");
    fleet.injectMergeFailure(author, "note = 'peer'");
    mergeBatches(author, second);
    assertThat(author.getStatus().quarantinedEditCount()).isEqualTo(2);
    fleet.executeSql(author, "DROP INDEX local_veto");
    author.replayBatches();

    assertThat(queryRows(author, "SELECT * FROM job"))
        .containsExactly("1,'own','peer'", "2,'own','peer'");
  }

  @Test
  void sealsAlthoughRefreshFails() {
    mergeUpdateOneHourOlderThanOwnEdit();
    fleet.injectMergeFailure(author, "state = 'peer'");
    fleet.advanceClock(-TWO_HOURS_MILLIS); // The own edit now loses, so its row needs a refresh.

    assertThat(author.sealEdits()).hasSize(1);
    assertThat(queryRows(author, "SELECT state FROM job")).containsExactly("'own'");
    fleet.executeSql(author, "DROP INDEX local_veto");
    mergeBatches(author, fleet.commitBatch(peer, "INSERT INTO job(id) VALUES (2)"));
    assertPeerConverges();
  }

  /** A merge converts RAISE(ROLLBACK) to ABORT, whereas OR ROLLBACK ends its transaction. */
  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT RAISE(ROLLBACK, 'no')", "INSERT OR ROLLBACK INTO local_log VALUES (NULL)"})
  void sealsAlthoughLocalTriggerRollsBackTheRefresh(String rollbackSql) {
    mergeUpdateOneHourOlderThanOwnEdit();
    fleet.executeSql(author, "CREATE TABLE local_log(id NOT NULL)");
    fleet.executeSql(
        author, "CREATE TRIGGER local_reject BEFORE UPDATE ON job BEGIN " + rollbackSql + "; END");
    fleet.advanceClock(-TWO_HOURS_MILLIS); // The own edit now loses, so its row needs a refresh.

    assertThat(author.sealEdits()).hasSize(1);
    assertThat(queryRows(author, "SELECT state FROM job")).containsExactly("'peer'");
    assertThat(queryRows(author, "SELECT count(*) FROM local_trigger_failure"))
        .containsExactly("1");
    fleet.executeSql(author, "DROP TRIGGER local_reject");
    mergeBatches(author, fleet.commitBatch(peer, "INSERT INTO job(id) VALUES (2)"));
    assertPeerConverges();
  }

  private void mergeUpdateOneHourOlderThanOwnEdit() {
    mergeBatches(author, fleet.commitBatch(peer, "INSERT INTO job VALUES (1, 0, 0)"));
    fleet.advanceClock(TWO_HOURS_MILLIS / 2);
    Batch remote = fleet.commitBatch(peer, "UPDATE job SET state = 'peer'");
    fleet.advanceClock(TWO_HOURS_MILLIS / 2);
    fleet.executeSql(author, "UPDATE job SET state = 'own'");
    mergeBatches(author, remote);
  }

  private void insertRows(int firstId, int rowCount, String stateSql) {
    fleet.executeSql(
        author,
        Text.format(
            "WITH n(i) AS (SELECT %d UNION ALL SELECT i + 1 FROM n LIMIT %d) INSERT INTO job(id, state) SELECT i, %s FROM n",
            firstId, rowCount, stateSql));
  }

  private long countBodyBytes() {
    return author.getDatabase().queryLong("SELECT sum(length(bytes)) FROM _syncline_body");
  }

  private void assertSealIsCancelled() {
    Runnable failingCheck =
        () -> {
          throw new IllegalStateException("the clock stepped");
        };
    assertThatThrownBy(() -> author.sealEdits(failingCheck)).hasMessage("the clock stepped");
    assertThat(author.getSealedBatches().listBatches(0, 1)).isEmpty();
  }

  private void assertPeerConverges() {
    assertThat(author.getOutbox().isEmpty()).isTrue();
    List<Batch> batches =
        author.getSealedBatches().listBatches(0, 100).stream()
            .map(batch -> Batch.decode(batch.getEncoded().readAll()))
            .toList();
    peer.mergeBatches(batches, Map.of());
    assertThat(peer.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
  }
}
