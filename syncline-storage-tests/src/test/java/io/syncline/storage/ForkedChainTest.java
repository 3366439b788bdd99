package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.ForgottenPredecessors;
import io.syncline.storage.batch.SealedBatches;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch applies only after its predecessor, on each branch of a site's chain. */
class ForkedChainTest {
  private static final long STREAM_ID = 7;
  private static final String ORPHAN_COUNT_SQL =
      "SELECT count(*) FROM link WHERE parent_id != 0 AND parent_id NOT IN (SELECT id FROM link)";

  @TempDir Path directory;
  private final List<SiteCopy> copies = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();
  private ReplicaFixture fleet;
  private Replica reader;
  private SiteCopy original;
  private boolean isLevel3;
  private final Map<Hash, ChainHead> level3HeadsByHash = new HashMap<>();

  /** Each of its batches inserts one row, which names the row of the batch's predecessor. */
  private final class SiteCopy {
    Replica replica;
    int lastRowId;

    SiteCopy(Replica source, int lastRowId) {
      Path file = directory.resolve("copy-" + copies.size() + ".db");
      DatabaseFiles.copyPages(source.getDatabase(), file);
      replica = Replica.open(file, fleet);
      this.lastRowId = lastRowId;
      copies.add(this);
    }

    Batch commitBatch() {
      int rowId = batches.size() + 1;
      Batch batch =
          fleet.commitBatch(replica, "INSERT INTO link VALUES (" + rowId + ", " + lastRowId + ")");
      batches.add(isLevel3 ? encodeAtLevel3(batch) : batch);
      lastRowId = rowId;
      return batches.get(rowId - 1);
    }

    SiteCopy createCopy() {
      return new SiteCopy(replica, lastRowId);
    }

    void restartProcess() {
      Path file = replica.getDatabase().getFile();
      replica.close();
      replica = Replica.open(file, fleet);
    }
  }

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE link(id INTEGER PRIMARY KEY, parent_id INTEGER)");
    reader = fleet.createReplica();
    original = new SiteCopy(fleet.createReplica(), 0);
  }

  @AfterEach
  void closeFleet() {
    copies.forEach(copy -> copy.replica.close());
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void appliesEachBranchInOrder(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 160; step++) {
      SiteCopy copy = random.nextInt(3) > 0 ? original : copies.get(random.nextInt(copies.size()));
      Batch batch = copy.commitBatch();
      if (copy.equals(original)) {
        mergeBatches(reader, batch);
      }
      if (random.nextInt(20) == 0) {
        copy.createCopy();
      } else if (random.nextInt(6) == 0) {
        copy.restartProcess();
      }
    }
    List<Batch> deliveries = new ArrayList<>(batches); // Those of the original are duplicates.
    Collections.shuffle(deliveries, random);
    for (Batch batch : deliveries) {
      deliverBatch(batch);
      if (random.nextInt(50) == 0) {
        replaceReaderThroughSnapshot();
      }
      assertThat(reader.getDatabase().queryLong(ORPHAN_COUNT_SQL)).isZero();
    }
    assertAllBatchesAreApplied();
  }

  /** After 257 segments the reader has no record of the fork's origin. It keeps one while idle. */
  @ParameterizedTest
  @CsvSource({"255, 0, false", "257, 0, true", "257, 0, false", "3, 36, true", "3, 36, false"})
  void holdsSuccessorOfABatchInTransit(int restartCount, int idleDayCount, boolean hasReceipt) {
    reader.mergeBatches(List.of(original.commitBatch()), Map.of(STREAM_ID, 1L));
    if (hasReceipt) {
      SealedBatches sealed = original.replica.getSealedBatches();
      sealed.recordReceipt(1, 1, STREAM_ID, 1);
      sealed.deleteReplicated(Map.of(STREAM_ID, 1L), idleDayCount > 0 ? Long.MAX_VALUE : 0);
    }
    SiteCopy clone = original.createCopy();
    Batch first = clone.commitBatch();
    if (hasReceipt) {
      clone.replica.getSealedBatches().recordReceipt(2, 2, STREAM_ID, 2);
    }
    clone.restartProcess();
    Batch second = clone.commitBatch();
    forgetEarlierBatches(restartCount, idleDayCount);

    deliverBatch(second);
    long partitionMillis = fleet.getEpochMillis();
    awaitCompleteness(() -> partitionMillis);
    assertThat(reader.getStatus().quarantinedEditCount()).isOne();

    deliverBatch(first);
    if (!hasReceipt && restartCount == 257) {
      assertThat(reader.getStatus().quarantinedEditCount()).isEqualTo(2);
      awaitCompleteness(fleet::getEpochMillis);
    }
    assertAllBatchesAreApplied();
  }

  /** Below feature level 4, headers have neither segments nor receipts. */
  @ParameterizedTest
  @ValueSource(ints = {60, 70})
  void holdsSuccessorOfABatchInTransitAtLevel3(int batchCount) {
    isLevel3 = true;
    deliverBatch(original.commitBatch());
    SiteCopy clone = original.createCopy();
    Batch first = clone.commitBatch();
    Batch second = clone.commitBatch();
    forgetEarlierBatches(batchCount, 0);

    deliverBatch(second);
    assertThat(reader.getStatus().quarantinedEditCount()).isOne();

    deliverBatch(first);
    assertThat(reader.getDatabase().queryLong(ORPHAN_COUNT_SQL)).isZero();
    awaitCompleteness(fleet::getEpochMillis);
    assertAllBatchesAreApplied();
  }

  /** A restore defers an unsent batch of a schema version that the backup lacks. */
  @ParameterizedTest
  @CsvSource({"2, true", "2, false", "70, true", "70, false"})
  void followsOwnBranchAfterDeferredBatchBecomesHead(int batchCount, boolean regainsFirst) {
    original.commitBatch();
    SiteCopy restored = original.createCopy();
    List<Batch> regained = Stream.generate(original::commitBatch).limit(batchCount).toList();
    Batch deferred = original.commitBatch();
    reader.mergeBatches(batches, Map.of());
    fleet.advanceClock(1_000);
    restored.replica.mergeBatches(regainsFirst ? regained : List.of(), Map.of());
    Batch first = restored.commitBatch();
    restored.replica.mergeBatches(regainsFirst ? List.of() : regained, Map.of());
    restored.replica.runWithoutFsync(
        () -> restored.replica.getSealedBatches().appendBatch(deferred, fleet.getEpochMillis()));
    mergeBatches(restored.replica, deferred);

    deliverBatch(restored.commitBatch());
    assertThat(reader.getDatabase().queryLong(ORPHAN_COUNT_SQL)).isZero();

    deliverBatch(first);
    assertAllBatchesAreApplied();
  }

  private void forgetEarlierBatches(int restartCount, int idleDayCount) {
    List<Batch> laterBatches = new ArrayList<>();
    for (int index = 0; index < restartCount; index++) {
      original.restartProcess();
      laterBatches.add(original.commitBatch());
    }
    reader.mergeBatches(laterBatches, Map.of());
    fleet.advanceClock(Duration.ofDays(idleDayCount).toMillis());
    new AppliedBatches(reader.getDatabase())
        .trimIdleChains(reader.getSiteId(), fleet.getEpochMillis());
  }

  private void awaitCompleteness(LongSupplier completeMillis) {
    for (int index = 0; index < 2; index++) {
      fleet.advanceClock(ForgottenPredecessors.MARGIN_MILLIS + 1);
      new ForgottenPredecessors(reader.getDatabase())
          .releaseSuccessors(fleet.getEpochMillis(), completeMillis.getAsLong());
    }
    replayBatches();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 70})
  void separatesCopiesThatSealTheSameOutbox(int batchCount) {
    fleet.executeSql(original.replica, "INSERT INTO link VALUES (-1, 0)");
    SiteCopy clone = original.createCopy();
    deliverBatch(ReplicaFixture.sealBatch(clone.replica));
    deliverBatch(ReplicaFixture.sealBatch(original.replica));
    clone.commitBatch();
    Batch second = clone.commitBatch();
    for (int index = 0; index < batchCount; index++) {
      mergeBatches(reader, original.commitBatch());
    }

    assertThat(mergeBatches(reader, second).getHeldEditCount()).isOne();
  }

  private Batch encodeAtLevel3(Batch batch) {
    ChainHead predecessor =
        level3HeadsByHash.getOrDefault(batch.header().predecessor(), ChainHead.EMPTY);
    Batch encoded =
        ReplicaFixture.encodeAtLevel3(batch, predecessor, reader.getSchema().getCatalog());
    level3HeadsByHash.put(batch.hash(), encoded.toChainHead());
    return encoded;
  }

  private void deliverBatch(Batch batch) {
    mergeBatches(reader, batch);
    replayBatches();
  }

  private void replayBatches() {
    while (reader.replayBatches().hasProgress()) {
      // Each call is one bounded step.
    }
  }

  private void replaceReaderThroughSnapshot() {
    Path file = directory.resolve("snapshot.db");
    reader.writeSnapshot(file);
    reader = fleet.createReplica();
    reader.mergeSnapshot(file);
  }

  private void assertAllBatchesAreApplied() {
    assertThat(reader.getDatabase().queryLong("SELECT count(*) FROM link"))
        .isEqualTo(batches.size());
    assertThat(reader.getStatus().quarantinedEditCount()).isZero();
  }
}
