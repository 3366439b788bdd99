package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.salvage.ReplicaSalvage;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the conflict lists after a backup has taken over the edits of the file it replaces. */
class RestoredConflictTest {
  private static final String CONFLICT_SQL = "SELECT lost_value, kind FROM syncline_conflicts";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica laptop;
  private Replica other;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state, note, owner)");
    other = fleet.createReplica();
    fleet.commitBatch(other, "INSERT INTO job(id) VALUES (1)");
    laptop = fleet.joinFrom(other);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsConflictOfARowThatTheSiteDeletedLater(boolean isSealed) {
    writeBackup();
    fleet.commitBatch(laptop, "UPDATE job SET note = 'lost'");
    Batch winner = fleet.commitBatch(other, "UPDATE job SET note = 'winner'");
    mergeBatches(laptop, winner);
    fleet.executeSql(laptop, "DELETE FROM job");
    if (isSealed) {
      laptop.sealEdits();
    }

    try (Replica restored = restoreBackup()) {
      restored.sealEdits();
      mergeBatches(restored, winner);

      assertThat(queryRows(restored, CONFLICT_SQL)).containsExactly("'lost','overwritten'");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE job SET note = 'winner' | UPDATE job SET note = 'new' | overwritten
          UPDATE job SET note = 'winner' | UPDATE job SET state = 1; UPDATE job SET note = 'new' | overwritten
          UPDATE job SET note = 'winner' | DELETE FROM job | overwritten
          DELETE FROM job | INSERT INTO job(id, note) VALUES (1, 'new') | deleted
          DELETE FROM job | INSERT INTO job(id) VALUES (1); UPDATE job SET note = 'new' | deleted
          """)
  void listsUnsentWriteThatWasHiddenWhenTheSiteWroteItsRowAgain(
      String winnerSql, String laterSql, String expectedKind) {
    fleet.executeSql(laptop, "UPDATE job SET note = 'replaced'; UPDATE job SET note = 'lost'");
    mergeBatches(laptop, fleet.commitBatch(other, winnerSql));

    mergeBatches(other, fleet.commitBatch(laptop, laterSql));

    assertThat(queryRows(laptop, CONFLICT_SQL)).containsExactly("'lost','" + expectedKind + "'");
    assertThat(queryRows(other, CONFLICT_SQL)).isEmpty();
    assertThat(laptop.computeDigest().hash()).isEqualTo(other.computeDigest().hash());
  }

  @Test
  void listsNoBackedUpEditThatWasReplacedKnowinglyBeforeItsSecondSeal() {
    fleet.executeSql(laptop, "UPDATE job SET note = 'backed up'");
    writeBackup();
    mergeBatches(other, ReplicaFixture.sealBatch(laptop));
    Batch first = fleet.commitBatch(other, "UPDATE job SET note = 'first'");
    Batch second = fleet.commitBatch(other, "UPDATE job SET note = 'second'");

    try (Replica restored = restoreBackup()) {
      new RestoredEdits(restored.getDatabase())
          .recordEdits(restored.getOutbox(), fleet.getEpochMillis());
      mergeBatches(restored, first, second);
      restored.sealEdits();

      assertThat(queryRows(restored, CONFLICT_SQL)).isEmpty();
    }
  }

  @Test
  void listsUpdateAsDeletedWhoseRowArrivesAfterTheRestore() {
    writeBackup();
    Batch insert = fleet.commitBatch(other, "INSERT INTO job(id) VALUES (2)");
    mergeBatches(laptop, insert);
    Batch delete = fleet.commitBatch(other, "DELETE FROM job WHERE id = 2");
    fleet.commitBatch(laptop, "UPDATE job SET note = 'lost' WHERE id = 2");

    try (Replica restored = restoreBackup()) {
      mergeBatches(restored, insert, delete);
      restored.replayBatches();

      assertThat(queryRows(restored, CONFLICT_SQL)).containsExactly("'lost','deleted'");
      assertThat(restored.getStatus().quarantinedEditCount()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesOnlyTheWritesThatEachEditSaw(boolean hasAppendedEdit) {
    Batch batch =
        fleet.commitBatch(other, "UPDATE job SET state = 'first', note = 'second', owner = 'seen'");
    fleet.executeSql(laptop, "UPDATE job SET state = 'in backup'");
    writeBackup();
    Batch original = sealBatch(laptop);
    mergeBatches(laptop, batch);
    fleet.executeSql(laptop, "UPDATE job SET owner = 'appended' WHERE " + hasAppendedEdit);

    try (Replica restored = restoreBackup()) {
      fleet.executeSql(restored, "UPDATE job SET note = 'after restore'");
      mergeBatches(other, original, sealBatch(restored));
    }

    assertThat(queryRows(other, CONFLICT_SQL))
        .containsExactlyInAnyOrder("'first','overwritten'", "'second','overwritten'");
  }

  @Test
  void keepsConflictOfABackupEditThatTheSiteWroteAgain() {
    fleet.executeSql(laptop, "UPDATE job SET note = 'lost'");
    writeBackup();
    laptop.sealEdits();
    Batch winner = fleet.commitBatch(other, "UPDATE job SET note = 'winner'");
    mergeBatches(laptop, winner);
    fleet.executeSql(laptop, "UPDATE job SET note = 'winner, done'");

    try (Replica restored = restoreBackup()) {
      restored.sealEdits();
      mergeBatches(restored, winner);

      assertThat(queryRows(restored, CONFLICT_SQL)).containsExactly("'lost','overwritten'");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET note = 'replaced', state = 'lost state'",
        "UPDATE job SET note = 'replaced'; UPDATE job SET state = 'lost state'"
      })
  void omitsBackupEditThatACopiedBatchHasFolded(String backupSql) {
    fleet.executeSql(laptop, backupSql);
    writeBackup();
    fleet.commitBatch(laptop, "UPDATE job SET note = 'lost'");
    Batch winner = fleet.commitBatch(other, "UPDATE job SET note = 'winner', state = 'winner'");
    mergeBatches(laptop, winner);
    fleet.commitBatch(laptop, "UPDATE job SET note = 'done'");

    try (Replica restored = restoreBackup()) {
      restored
          .getDatabase()
          .runInTransaction(
              () ->
                  new RestoredEdits(restored.getDatabase())
                      .recordEdits(restored.getOutbox(), fleet.getEpochMillis()));
      restored.sealEdits();
      mergeBatches(restored, winner);

      assertThat(queryRows(restored, CONFLICT_SQL))
          .containsExactlyInAnyOrder("'lost','overwritten'", "'lost state','overwritten'");
    }
  }

  /**
   * The restored file's first batch spans the lost write, from the backup's edit to a later one.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 70})
  void listsWriteThatARestoredSiteRegainsAfterItsWinnerWasReplaced(int laterBatchCount) {
    fleet.executeSql(laptop, "UPDATE job SET state = 'in backup'");
    writeBackup();
    Batch lost = fleet.commitBatch(laptop, "UPDATE job SET note = 'lost'");
    Batch winner = fleet.commitBatch(other, "UPDATE job SET note = 'winner'");
    Batch successor = fleet.commitBatch(other, "UPDATE job SET note = 'successor'");

    try (Replica restored = Replica.open(directory.resolve("backup.db"), fleet)) {
      for (int index = 0; index < laterBatchCount; index++) {
        fleet.commitBatch(restored, "UPDATE job SET owner = " + index);
      }
      mergeBatches(restored, winner, successor);
      mergeBatches(restored, lost);

      assertThat(queryRows(restored, CONFLICT_SQL)).containsExactly("'lost','undetermined'");
    }
  }

  /**
   * The first restore puts the row's INSERT on another branch of the chain, so the second one
   * applies the updates without it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesUpdatesOfADeletedRowAfterTwoRestores(boolean hasHeldBatch) {
    writeBackup();
    Path firstRestoreFile = directory.resolve("first-restore.db");
    DatabaseFiles.copyPages(laptop.getDatabase(), firstRestoreFile);
    Batch insert = fleet.commitBatch(laptop, "INSERT INTO job(id) VALUES (2)");
    mergeBatches(other, insert);
    Batch delete = fleet.commitBatch(other, "DELETE FROM job WHERE id = 2");
    Batch delayed = fleet.commitBatch(other, "UPDATE job SET note = 'delayed'");
    Batch successor = fleet.commitBatch(other, "UPDATE job SET note = 'successor'");
    try (Replica firstRestore = Replica.open(firstRestoreFile, fleet)) {
      laptop = firstRestore;
      mergeBatches(laptop, insert);
      fleet.commitBatch(laptop, "UPDATE job SET note = 'first' WHERE id = 2");
      fleet.commitBatch(laptop, "UPDATE job SET note = 'lost' WHERE id = 2");

      try (Replica restored = restoreBackup()) {
        if (hasHeldBatch) {
          mergeBatches(restored, successor);
        }
        mergeBatches(restored, delete);
        mergeBatches(restored, insert, delayed, successor);
        restored.replayBatches();

        assertThat(restored.getStatus().quarantinedEditCount()).isZero();
        assertThat(queryRows(restored, CONFLICT_SQL)).containsExactly("'lost','deleted'");
      }
    }
  }

  private void writeBackup() {
    DatabaseFiles.copyPages(laptop.getDatabase(), directory.resolve("backup.db"));
  }

  private Replica restoreBackup() {
    Replica restored = Replica.open(directory.resolve("backup.db"), fleet);
    assertThat(
            ReplicaSalvage.copyIntoBackup(
                laptop.getDatabase().getFile(),
                restored,
                directory,
                hash -> Optional.empty(),
                target -> {}))
        .isEmpty();
    return restored;
  }
}
