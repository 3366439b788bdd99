package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Tracks the site's <em>cut</em>: an applied vector that covers every applied batch that its {@link
 * GarbageCollectionHorizon} excludes. Only a replica that has applied the cut can supply what the
 * site has collected.
 *
 * <p>The applied vector itself would do, but few snapshots cover it. So each advance of the horizon
 * also starts to track the cut of the present, which a later horizon takes over.
 */
public final class CollectionCuts {
  private static final int MAX_CHECKPOINT_COUNT = 24;
  private static final String CHECKPOINTS = "collection_checkpoints";
  private static final String MIN_APPLIED_CLOCK = "min_applied_clock";
  private static final String MIN_APPLIED_VERSION = "min_applied_version";
  private static final String GENERATION = "collection_generation";

  private final Database database;
  private final Metadata metadata;

  private record Checkpoint(GarbageCollectionHorizon horizon, VersionVector cut) {}

  public CollectionCuts(Database database) {
    this.database = database;
    metadata = new Metadata(database);
  }

  /** Call in the transaction that merges {@code batches}. It seldom writes. */
  public void recordApplied(List<Batch> batches) {
    recordApplied(GarbageCollectionHorizon.ofBatches(batches));
  }

  /** Records that edits as old as {@code oldest} were merged. */
  void recordApplied(GarbageCollectionHorizon oldest) {
    GarbageCollectionHorizon minApplied = readMinApplied();
    if (minApplied.exceedsHorizon(oldest)) {
      storeMinApplied(minApplied.limitTo(oldest));
    }
  }

  /** Returns a number that changes whenever restored clocks may be collected or replaced. */
  long readGeneration() {
    return metadata.getLong(GENERATION);
  }

  /** Returns whether {@code site} has merged every edit of this file that its horizon excludes. */
  public boolean isCutMergedBy(Database site) {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(site);
    return new CollectionCuts(site).readAppliedVector().covers(readCut(horizon))
        && new QuarantinedBatchStore(site)
            .listFirstBatches().stream()
                .noneMatch(batch -> batch.header().minClock() < horizon.clock());
  }

  public VersionVector readCut() {
    return readCut(GarbageCollectionHorizon.readHorizon(database));
  }

  private VersionVector readCut(GarbageCollectionHorizon horizon) {
    return horizon.clock() == 0
        ? new VersionVector()
        : readCheckpoints().stream()
            .filter(checkpoint -> !horizon.exceedsHorizon(checkpoint.horizon))
            .map(Checkpoint::cut)
            .findFirst()
            .orElseGet(this::readAppliedVector);
  }

  /** Fixes the cut after a merge of excluded batches. Until then it follows the applied vector. */
  void settleCut() {
    if (GarbageCollectionHorizon.readHorizon(database).exceedsHorizon(readMinApplied())) {
      database.runInTransaction(() -> storeCheckpoints(readCheckpoints()));
    }
  }

  /**
   * Stores {@code horizon}, inside the caller's transaction.
   *
   * @param limit at least {@code horizon}; the applied vector covers the local edits that it
   *     excludes
   */
  void moveHorizon(GarbageCollectionHorizon horizon, GarbageCollectionHorizon limit) {
    List<Checkpoint> checkpoints = readCheckpoints();
    checkpoints.removeIf(
        checkpoint ->
            horizon.exceedsHorizon(checkpoint.horizon) || checkpoint.horizon.exceedsHorizon(limit));
    if (checkpoints.stream().allMatch(checkpoint -> limit.exceedsHorizon(checkpoint.horizon))) {
      checkpoints.add(new Checkpoint(limit, readAppliedVector()));
    }
    if (checkpoints.size() > MAX_CHECKPOINT_COUNT) {
      removeDensestCheckpoint(checkpoints);
    }
    storeCheckpoints(checkpoints);
    if (!horizon.equals(GarbageCollectionHorizon.readHorizon(database))) {
      horizon.storeHorizon(database);
    }
    metadata.addToCounter(GENERATION, 1);
    new QuarantinedBatchStore(database).clearRestorations();
  }

  /** Removes the streams outside {@code subscription} from the stored cuts of a snapshot. */
  public void retainPartitions(Subscription subscription) {
    List<Checkpoint> checkpoints = readCheckpoints();
    checkpoints.replaceAll(
        stored -> new Checkpoint(stored.horizon, stored.cut.restrictTo(subscription)));
    storeCheckpoints(checkpoints);
  }

  /** Stores the {@code horizon} of combined snapshots, with the applied vector as its cut. */
  public void resetHorizon(GarbageCollectionHorizon horizon) {
    clearCheckpoints();
    moveHorizon(horizon, horizon);
  }

  /** Makes every other replica count as having what this one has collected. */
  void clearCut() {
    storeCheckpoints(
        List.of(new Checkpoint(GarbageCollectionHorizon.MAXIMUM, new VersionVector())));
  }

  /** Returns whether {@link #clearCut} was the last change of the checkpoints. */
  boolean isCutCleared() {
    return readCheckpoints().stream()
        .anyMatch(checkpoint -> checkpoint.horizon.equals(GarbageCollectionHorizon.MAXIMUM));
  }

  /** Call before the applied vector is lowered. */
  void clearCheckpoints() {
    storeCheckpoints(List.of());
  }

  /**
   * Keeps the distance between checkpoints proportional to their age. The next one stands in for
   * it.
   */
  private static void removeDensestCheckpoint(List<Checkpoint> checkpoints) {
    long[] clocks =
        checkpoints.stream().mapToLong(checkpoint -> checkpoint.horizon.clock()).toArray();
    int lastIndex = clocks.length - 1;
    int removedIndex =
        IntStream.range(1, lastIndex)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    index ->
                        (clocks[index + 1] - clocks[index - 1])
                            / (clocks[lastIndex] - clocks[index] + 1.0)))
            .orElseThrow();
    checkpoints.remove(removedIndex);
  }

  private List<Checkpoint> readCheckpoints() {
    ByteReader reader =
        new ByteReader(
            database
                .queryFirst(
                    "SELECT value FROM _syncline_meta WHERE name = ?",
                    row -> row.getBytes(0),
                    CHECKPOINTS)
                .orElseGet(() -> new byte[0]));
    GarbageCollectionHorizon minApplied = readMinApplied();
    VersionVector applied = readAppliedVector();
    List<Checkpoint> checkpoints = new ArrayList<>();
    while (reader.hasRemaining()) {
      Checkpoint checkpoint =
          new Checkpoint(
              HistoryCodec.readHorizon(reader),
              addClosedStreams(HistoryCodec.readVector(reader), applied));
      if (checkpoint.horizon.exceedsHorizon(minApplied)) {
        checkpoint.cut.advanceTo(applied);
      }
      checkpoints.add(checkpoint);
    }
    return checkpoints;
  }

  /** A higher cut is valid too, so the closed streams that it omits get their applied offsets. */
  private static VersionVector addClosedStreams(VersionVector stored, VersionVector applied) {
    VersionVector cut = applied.selectOlderStreams(stored);
    stored.listHeads().forEach(cut::setHead);
    return cut;
  }

  /** Keeps the closed streams whose offset differs from the applied one. */
  private static VersionVector omitClosedStreams(VersionVector cut, VersionVector applied) {
    VersionVector stored = cut.selectNewestStreams();
    applied.listChanges(cut).forEach(stored::setHead);
    return stored;
  }

  private void storeCheckpoints(List<Checkpoint> checkpoints) {
    VersionVector applied = readAppliedVector();
    ByteWriter writer = new ByteWriter();
    for (Checkpoint checkpoint : checkpoints) {
      HistoryCodec.writeHorizon(checkpoint.horizon, writer);
      HistoryCodec.writeVector(omitClosedStreams(checkpoint.cut, applied), writer);
    }
    metadata.setValue(CHECKPOINTS, writer.toByteArray());
    storeMinApplied(GarbageCollectionHorizon.MAXIMUM);
  }

  /**
   * Returns the greatest horizon that excludes nothing merged since the checkpoints were stored.
   */
  private GarbageCollectionHorizon readMinApplied() {
    return new GarbageCollectionHorizon(
        metadata.getLong(MIN_APPLIED_CLOCK), (int) metadata.getLong(MIN_APPLIED_VERSION));
  }

  private void storeMinApplied(GarbageCollectionHorizon minApplied) {
    metadata.setValue(MIN_APPLIED_CLOCK, minApplied.clock());
    metadata.setValue(MIN_APPLIED_VERSION, minApplied.schemaVersion());
  }

  private VersionVector readAppliedVector() {
    return new VersionVector(new AppliedBatches(database).getVector());
  }
}
