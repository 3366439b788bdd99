package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.StorageException;
import io.syncline.storage.wal.WriteScheduler;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/** Runs a replica's seals, merges and replays on the merge connection. Not thread-safe. */
public final class Merger implements AutoCloseable {
  private static final int MAX_REPLAY_BATCH_COUNT = 50_000;

  /** The edits of one call, after which the site can seal and push again. */
  private static final long MAX_SQL_EDIT_COUNT = 100_000;

  private static final int EDITS_PER_FRAME = 2;

  private final MergeStores stores;
  private final WriteScheduler scheduler;
  private final TransactionSizer sizer = new TransactionSizer();

  /** The sites whose newest batch waits behind their own backlog; replay takes them first. */
  private final Set<Integer> liveSiteIds = new HashSet<>();

  private int liveSchemaVersion;

  public Merger(Path file, int siteId, Clock clock, WriteScheduler scheduler) {
    stores = new MergeStores(new MergeConnection(file, clock, scheduler), siteId, clock);
    this.scheduler = scheduler;
  }

  public static void createTables(Database database) {
    TriggerFilter.createProbe(database);
    TableMerger.createTables(database);
    RowClockStore.createTables(database);
  }

  /** Returns the greatest clock that the replica in {@code database} has merged or sealed. */
  public static long readMaxClock(Database database) {
    return new Metadata(database).getLong(MergeStores.MAX_CLOCK);
  }

  /** Loads a changed schema faster than the next query would. */
  public void refreshSchema() {
    stores.connection.refreshSchema();
  }

  public long getMaxEditCount() {
    return MAX_SQL_EDIT_COUNT;
  }

  public List<BatchHeader> sealEdits(SealPreparer preparer, Runnable clockCheck) {
    return new Sealer(stores, clockCheck).sealEdits(preparer);
  }

  public MergeResult mergeBatches(List<Batch> batches, Map<Long, Long> streamOffsets) {
    return mergeInOrder(sortChains(batches), streamOffsets, false);
  }

  public MergeResult replayBatches() {
    List<Batch> batches = stores.database.callInSnapshot(this::selectReplayBatches);
    return batches.isEmpty() ? new MergeResult() : mergeInOrder(batches, Map.of(), true);
  }

  public boolean compactRowClocks() {
    return stores.connection.callInTransaction(
        false,
        () -> new RowClockStore(stores.database).runCompactionStep(stores.schema.getCatalog()));
  }

  public MergeResult mergeSnapshot(Path snapshotFile) {
    return new SnapshotMerger(stores).mergeSnapshot(snapshotFile);
  }

  public MergeResult rebuildFromSnapshot(Path snapshotFile, Runnable sealEdits) {
    return new ReplicaRebuilder(stores).rebuildReplica(snapshotFile, sealEdits);
  }

  /** Puts each site's batches in chain order, and keeps the order in which the sites alternate. */
  private static List<Batch> sortChains(List<Batch> batches) {
    Map<Integer, Deque<Batch>> chains = new HashMap<>();
    batches.stream()
        .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
        .forEachOrdered(
            batch ->
                chains
                    .computeIfAbsent(batch.header().siteId(), siteId -> new ArrayDeque<>())
                    .add(batch));
    return batches.stream()
        .map(batch -> Objects.requireNonNull(chains.get(batch.header().siteId())).remove())
        .toList();
  }

  /** Uses short transactions. The offsets are stored with the last one. */
  private MergeResult mergeInOrder(
      List<Batch> batches, Map<Long, Long> streamOffsets, boolean isReplay) {
    MergeResult result = new MergeResult();
    int start = 0;
    do {
      int end = start + sizer.countFittingBatches(batches.subList(start, batches.size()));
      mergeOrSplit(
          batches.subList(start, end),
          end == batches.size() ? streamOffsets : Map.of(),
          isReplay,
          result);
      start = end;
    } while (start < batches.size());
    return result;
  }

  /** Takes each site's batches in chain order, and the sites by timestamp. */
  private List<Batch> selectReplayBatches() {
    int schemaVersion = trackSchemaVersion();
    long acceptableClock = stores.getAcceptableClock();
    PriorityQueue<Batch> heads =
        new PriorityQueue<>(
            Comparator.<Batch, Boolean>comparing(
                    batch -> !liveSiteIds.contains(batch.header().siteId()))
                .thenComparingLong(batch -> batch.header().maxClock())
                .thenComparing(Batch::hash));
    heads.addAll(stores.held.listReadyBatches(schemaVersion, acceptableClock));
    List<Batch> batches = new ArrayList<>();
    long remainingEditCount = getMaxEditCount();
    while (!heads.isEmpty() && batches.size() < MAX_REPLAY_BATCH_COUNT) {
      Batch batch = heads.remove();
      remainingEditCount -= batch.header().editCount();
      if (remainingEditCount < 0 && !batches.isEmpty()) {
        break;
      }
      batches.add(batch);
      heads.addAll(stores.held.listSuccessors(batch, schemaVersion, acceptableClock));
    }
    return batches;
  }

  /** What arrived before the last migration is backlog, not live. */
  private int trackSchemaVersion() {
    int schemaVersion = stores.schema.getVersion();
    if (schemaVersion != liveSchemaVersion) {
      liveSchemaVersion = schemaVersion;
      liveSiteIds.clear();
    }
    return schemaVersion;
  }

  /**
   * Merges {@code batches} in one transaction if it can. After a failure it bisects down to the
   * failing batch; a savepoint per batch would copy every page that the merge touches. The offsets
   * are stored with the last part.
   */
  private void mergeOrSplit(
      List<Batch> batches, Map<Long, Long> streamOffsets, boolean isReplay, MergeResult result) {
    try {
      result.addResult(mergeInOneTransaction(batches, streamOffsets, isReplay));
    } catch (SynclineException e) {
      if (!isCausedByBatch(e) || batches.isEmpty()) {
        throw e;
      } else if (batches.size() == 1) {
        result.addResult(
            runTransaction(
                streamOffsets,
                transaction ->
                    transaction.holdFailedBatch(batches.get(0), String.valueOf(e.getMessage()))));
      } else {
        mergeOrSplit(batches.subList(0, batches.size() / 2), Map.of(), isReplay, result);
        mergeOrSplit(
            batches.subList(batches.size() / 2, batches.size()), streamOffsets, isReplay, result);
      }
    }
  }

  private MergeResult mergeInOneTransaction(
      List<Batch> batches, Map<Long, Long> streamOffsets, boolean isReplay) {
    long editCount = batches.stream().mapToLong(batch -> batch.header().editCount()).sum();
    if (editCount > 0 && !stores.outbox.isEmpty()) {
      stores.unsealedRows.updateIndex(stores.schema.getCatalog()); // Before the write lock.
    }
    scheduler.getWalManager().limitSize(editCount / EDITS_PER_FRAME);
    MergeResult result =
        runTransaction(
            streamOffsets,
            transaction -> {
              trackSchemaVersion();
              transaction.applyBatches(
                  isReplay
                      ? selectStillHeld(batches)
                      : transaction.selectApplicableBatches(batches, liveSiteIds::add),
                  () -> false);
            });
    if (result.getAppliedEditCount() == editCount) {
      sizer.recordTransaction(batches, scheduler.getLastLockMillis());
    }
    return result;
  }

  /** Another process may have replayed a batch, and a predecessor may have failed since. */
  private List<Batch> selectStillHeld(List<Batch> batches) {
    Set<Hash> selectedHashes = new HashSet<>();
    List<Batch> selected = new ArrayList<>();
    for (Batch batch : batches) {
      if (stores.held.contains(batch.hash())
          && (selectedHashes.contains(batch.header().predecessor())
              || stores.applied.isPredecessorApplied(batch.header()))) {
        selected.add(batch);
        selectedHashes.add(batch.hash());
      }
    }
    return selected;
  }

  private MergeResult runTransaction(
      Map<Long, Long> streamOffsets, Consumer<MergeTransaction> work) {
    return stores.connection.callInTransaction(
        false,
        () -> {
          MergeTransaction transaction = new MergeTransaction(stores);
          work.accept(transaction);
          stores.applied.advanceVector(streamOffsets);
          return transaction.getResult();
        });
  }

  static boolean isCausedByBatch(SynclineException error) {
    return error instanceof ApplyException
        || error instanceof MalformedDataException
        || (error instanceof StorageException storageError && storageError.isStatementError());
  }

  @Override
  public void close() {
    stores.connection.close();
  }
}
