package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.merge.MergeTransaction.YieldException;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;

/** Runs a replica's seals, merges and replays on the merge connection. Not thread-safe. */
public final class Merger implements AutoCloseable {
  private static final int MAX_REPLAY_BATCH_COUNT = 50_000;
  private static final Comparator<Batch> CHAIN_ORDER =
      Comparator.<Batch>comparingInt(batch -> batch.header().siteId())
          .thenComparingLong(batch -> batch.header().sequence());

  private enum Mode {
    MERGE,
    YIELDING_MERGE,
    REPLAY
  }

  private final MergeStores stores;
  private final Checkpointer checkpointer;
  private final MergePacer pacer;
  private final WriterHandoff handoff;

  /** The sites whose newest batch waits behind their own backlog; replay takes them first. */
  private final Set<Integer> liveSiteIds = new HashSet<>();

  private int liveSchemaVersion;

  public Merger(
      Path file,
      int siteId,
      Clock clock,
      Checkpointer checkpointer,
      WriterHandoff handoff,
      boolean isServer) {
    stores = new MergeStores(new MergeConnection(file, clock, checkpointer), siteId, clock);
    this.checkpointer = checkpointer;
    this.handoff = handoff;
    pacer = new MergePacer(handoff.getActivity(), clock, isServer);
  }

  public static void createTables(Database database) {
    TriggerFilter.createProbe(database);
    TableMerger.createTables(database);
    RowClocks.createTables(database);
  }

  /** Returns the greatest clock that the replica in {@code database} has merged or sealed. */
  public static long readMaxClock(Database database) {
    return new Metadata(database).getLong(MergeStores.MAX_CLOCK);
  }

  /** Loads a changed schema faster than the next query would. */
  public void refreshSchema() {
    stores.connection.refreshSchema();
  }

  public MergeBudget getBudget() {
    return pacer.getBudget(false);
  }

  public List<BatchHeader> sealEdits(SealPreparer preparer, Runnable clockCheck) {
    return handoff.callAfterWriters(() -> new Sealer(stores, clockCheck).sealEdits(preparer));
  }

  public MergeResult mergeBatches(List<Batch> batches, Map<Long, Long> streamOffsets) {
    return mergeBatches(batches, streamOffsets, Mode.MERGE);
  }

  public Optional<MergeResult> tryMergeBatches(List<Batch> batches, Map<Long, Long> streamOffsets) {
    try {
      return Optional.of(mergeBatches(batches, streamOffsets, Mode.YIELDING_MERGE));
    } catch (YieldException e) {
      return Optional.empty();
    }
  }

  public MergeResult replayBatches() {
    MergeResult result = new MergeResult();
    List<Batch> batches =
        stores.held.isEmpty()
            ? List.of()
            : stores.database.callInSnapshot(this::selectReplayBatches);
    try {
      if (!batches.isEmpty()) {
        mergeOrSplit(batches, Map.of(), Mode.REPLAY, result);
      }
      return result;
    } catch (YieldException e) {
      return replayBatches(); // The writer's signal now limits the selection.
    }
  }

  public MergeResult mergeSnapshot(Path snapshotFile) {
    return new SnapshotMerger(stores).mergeSnapshot(snapshotFile);
  }

  public MergeResult rebuildFromSnapshot(Path snapshotFile, Runnable sealEdits) {
    return new ReplicaRebuilder(stores).rebuildReplica(snapshotFile, sealEdits);
  }

  private MergeResult mergeBatches(List<Batch> batches, Map<Long, Long> streamOffsets, Mode mode) {
    MergeResult result = new MergeResult();
    mergeOrSplit(batches.stream().sorted(CHAIN_ORDER).toList(), streamOffsets, mode, result);
    pacer.recordMerge(result.getAppliedEditCount() + result.getHeldEditCount());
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
    long remainingEditCount = pacer.getBudget(true).maxEditCount();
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
   *
   * @throws YieldException only while nothing is committed
   */
  private void mergeOrSplit(
      List<Batch> batches, Map<Long, Long> streamOffsets, Mode mode, MergeResult result) {
    try {
      boolean canYield = mode != Mode.MERGE && batches.size() > 1 && !result.hasProgress();
      result.addResult(
          mergeInOneTransaction(batches, streamOffsets, mode == Mode.REPLAY, canYield));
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
        mergeOrSplit(batches.subList(0, batches.size() / 2), Map.of(), mode, result);
        mergeOrSplit(
            batches.subList(batches.size() / 2, batches.size()), streamOffsets, mode, result);
      }
    }
  }

  private MergeResult mergeInOneTransaction(
      List<Batch> batches, Map<Long, Long> streamOffsets, boolean isReplay, boolean canYield) {
    MergeBudget budget = pacer.getBudget(isReplay);
    long editCount = batches.stream().mapToLong(batch -> batch.header().editCount()).sum();
    boolean isYielding = canYield && editCount > 2 * pacer.getContendedBudget().maxEditCount();
    if (editCount > 0 && !stores.outbox.isEmpty()) {
      stores.unsealedRows.updateIndex(stores.schema.getCatalog()); // Before the write lock.
    }
    long[] startNanos = new long[1];
    Consumer<MergeTransaction> work =
        transaction -> {
          startNanos[0] = stores.clock.getMonotonicNanos();
          trackSchemaVersion();
          transaction.applyBatches(
              isReplay
                  ? selectStillHeld(batches)
                  : transaction.selectApplicableBatches(batches, liveSiteIds::add),
              () -> isYielding && handoff.getActivity().isActive());
        };
    stores.connection.setMapped(!budget.isContended());
    MergeResult result =
        checkpointer.callMerge(editCount, () -> runTransaction(streamOffsets, work));
    pacer.recordTransaction(
        result.getAppliedEditCount(), stores.clock.getMonotonicNanos() - startNanos[0], budget);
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
