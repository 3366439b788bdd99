package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two copies of one site both write, and their batches arrive in a chosen order. */
class ClonedSiteMergeTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica original;
  private Replica clone;
  private Replica reader;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    original = fleet.createReplica();
    fleet.commitBatch(original, "INSERT INTO job VALUES (1, 'new')");
    reader = fleet.joinFrom(original);
    Path cloneFile = directory.resolve("clone.db");
    DatabaseFiles.copyPages(original.getDatabase(), cloneFile);
    clone = Replica.open(cloneFile, fleet);
  }

  @AfterEach
  void closeFleet() {
    clone.close();
    fleet.close();
  }

  @Test
  void holdsSecondBatchOfCloneThatIs80BatchesBehind() {
    assertSecondBatchIsHeld(80);
  }

  @Test
  void holdsSecondBatchOfCloneThatIs60BatchesBehind() {
    assertSecondBatchIsHeld(60);
  }

  @Test
  void holdsBatchOfCloneWhosePredecessorIsHeldBelowFloor() {
    fleet.injectMergeFailure(reader, "id = 2");
    mergeBatches(reader, fleet.commitBatch(clone, "INSERT INTO job VALUES (2, 'first')"));
    Batch second = fleet.commitBatch(clone, "INSERT INTO job VALUES (3, 'second')");
    IntStream.range(0, 80)
        .forEach(index -> mergeBatches(reader, writeState(original, "state " + index)));

    mergeBatches(reader, second);

    assertThat(queryRows(reader, "SELECT state FROM job WHERE id > 1")).isEmpty();
  }

  private void assertSecondBatchIsHeld(int originalBatchCount) {
    fleet.commitBatch(clone, "INSERT INTO job VALUES (2, 'first')");
    Batch second = fleet.commitBatch(clone, "INSERT INTO job VALUES (3, 'second')");
    for (int index = 0; index < originalBatchCount; index++) {
      mergeBatches(reader, writeState(original, "state " + index));
    }

    mergeBatches(reader, second);

    assertThat(queryRows(reader, "SELECT state FROM job WHERE id > 1")).isEmpty();
  }

  @Test
  void hidesLateEditWhileWriteOfCloneIsInTransit() {
    assertLateEditIsHidden(clone);
  }

  @Test
  void hidesLateEditWhileWriteOfOtherSiteIsInTransit() {
    assertLateEditIsHidden(fleet.joinFrom(reader));
  }

  private void assertLateEditIsHidden(Replica delayedAuthor) {
    Replica depot = fleet.joinFrom(reader);
    Batch late = writeState(fleet.joinFrom(reader), "late");
    mergeBatches(reader, writeState(depot, "collected"));
    Batch inTransit = writeState(delayedAuthor, "in transit");
    Batch unrelated = fleet.commitBatch(original, "INSERT INTO job VALUES (2, 'new')");
    depot.mergeBatches(List.of(inTransit, unrelated, late), Map.of(1L, 1L));
    mergeBatches(reader, unrelated);
    fleet.advanceClock(Duration.ofDays(1).toMillis());
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 1)
        .storeHorizon(reader.getDatabase());
    fleet.advanceClock(Duration.ofDays(10).toMillis());
    while (reader.compactRowClocks()) {
      // Each call is one bounded step.
    }
    mergeBatches(reader, late);

    HistoryRestoration restoration =
        new HistoryRestoration(reader.getDatabase(), reader.getSchema(), reader.getOutbox());
    byte[] reply;
    do {
      reply =
          HistoryQuery.answerQuery(
              restoration.createQuery(), depot.getDatabase(), depot.getSchema(), depot.getOutbox());
    } while (restoration.acceptReply(reply) == HistoryRestoration.Outcome.INCOMPLETE);
    reader.replayBatches();

    assertThat(queryRows(reader, "SELECT state FROM job WHERE id = 1"))
        .containsExactly("'collected'");
  }

  @Test
  void listsLoserOfTieIfThirdWriteArrivesFirst() {
    assertTieLoserIsListed(true);
  }

  @Test
  void listsLoserOfTieIfThirdWriteArrivesLast() {
    assertTieLoserIsListed(false);
  }

  private void assertTieLoserIsListed(boolean isThirdWriteFirst) {
    Batch loser = writeState(clone, "x");
    fleet.advanceClock(-1_000); // The next write gets the same timestamp.
    Batch winner = writeState(original, "y");
    mergeBatches(reader, winner);
    Batch third = writeState(reader, "replaces y");

    if (isThirdWriteFirst) {
      Stream.of(clone, original).forEach(copy -> mergeBatches(copy, third));
    }
    mergeBatches(clone, winner);
    mergeBatches(original, loser);
    Stream.of(clone, original).forEach(copy -> mergeBatches(copy, third));

    assertThat(
            Stream.of(clone, original)
                .flatMap(
                    copy -> queryRows(copy, "SELECT lost_value FROM syncline_conflicts").stream()))
        .contains("'x'");
  }

  /**
   * The clone's write is unsent in a second copy, which merges its winner and then folds the write
   * into a later one. The original's DELETE is a second winner.
   */
  @ParameterizedTest
  @ValueSource(strings = {"012", "021", "102", "120", "201", "210"})
  void listsWriteThatACopyFoldedAfterItHadLost(String order) {
    fleet.executeSql(clone, "UPDATE job SET state = 'lost'");
    Path copyFile = directory.resolve("copy.db");
    DatabaseFiles.copyPages(clone.getDatabase(), copyFile);
    clone.sealEdits();
    Batch reinsertion =
        fleet.commitBatch(original, "DELETE FROM job; INSERT INTO job VALUES (1, 'inserted')");
    Batch winner = writeState(reader, "winner");
    try (Replica copy = Replica.open(copyFile, fleet)) {
      mergeBatches(copy, winner);
      List<Batch> batches = List.of(winner, writeState(copy, "replaces winner"), reinsertion);
      order.chars().forEach(digit -> mergeBatches(clone, batches.get(digit - '0')));
    }
    writeState(clone, "last");

    assertThat(queryRows(clone, "SELECT lost_value FROM syncline_conflicts")).contains("'lost'");
  }

  private Batch writeState(Replica replica, String state) {
    return fleet.commitBatch(replica, "UPDATE job SET state = '" + state + "' WHERE id = 1");
  }
}
