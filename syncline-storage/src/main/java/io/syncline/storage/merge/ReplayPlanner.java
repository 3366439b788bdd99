package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.storage.batch.RequiredWrite;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the held batches of one replay step: each after the batches that it needs, and otherwise
 * by timestamp. The step ends between two {@link BatchGroup}s. Use an instance for one step.
 */
final class ReplayPlanner {
  private static final int MAX_BATCH_COUNT = 50_000;

  /** A live edit waits for one step of a replay. */
  private static final long MAX_EDIT_COUNT = 500_000;

  /** For a step that is one group, and that the page writer commits. */
  private static final int MAX_GROUP_BATCH_COUNT = 250_000;

  private final MergeStores stores;
  private final WriterSelector selector;
  private final int schemaVersion;
  private final Set<Hash> queuedHashes = new HashSet<>();
  private final Set<Hash> selectedHashes = new HashSet<>();
  private final RowDependencies rowDependencies;
  private final WriteDependencies dependencies;
  private final BatchGroup group;
  private final Queue<Batch> candidates;

  /** By author: batches that would start a group, or enlarge it without being required. */
  private final Map<Integer, Queue<Batch>> deferredBatches = new LinkedHashMap<>();

  /** By the author of the awaited write. */
  private final Map<Integer, Queue<BlockedBatch>> blockedBatches = new TreeMap<>();

  private final List<Batch> orphanedBatches = new ArrayList<>();
  private final List<Batch> undecidedBatches = new ArrayList<>();
  private final List<Batch> batches = new ArrayList<>();
  private final Set<Hash> groupedHashes = new HashSet<>();
  private long editCount;
  private boolean isGroupSplit;

  private record BlockedBatch(Batch batch, RequiredWrite write) {}

  /** Batches of {@code liveSiteIds} go first. */
  ReplayPlanner(
      MergeStores stores,
      WriterSelector selector,
      RowEventIndex heldIndex,
      Set<Integer> liveSiteIds) {
    this.stores = stores;
    this.selector = selector;
    schemaVersion = stores.schema.getVersion();
    rowDependencies = new RowDependencies(stores, heldIndex, selectedHashes::contains);
    dependencies = new WriteDependencies(stores);
    group = new BatchGroup(dependencies);
    candidates =
        new PriorityQueue<>(
            Comparator.<Batch, Boolean>comparing(
                    batch -> !liveSiteIds.contains(batch.header().siteId()))
                .thenComparingLong(batch -> batch.header().maxClock())
                .thenComparing(Batch::hash));
  }

  /** Call it once, on the read snapshot on which the planner was created. */
  void planStep() {
    addCandidates(stores.held.listReadyBatches(schemaVersion));
    boolean isFull = false;
    try (MissingRowReader rows = new MissingRowReader(stores.database)) {
      while (!isFull && !(candidates.isEmpty() && deferredBatches.isEmpty())) {
        if (candidates.isEmpty()) {
          isFull = !trySelectBatch(takeDeferredBatch());
        } else {
          Batch batch = candidates.remove();
          isFull = !tryPostponeBatch(batch, rows) && !trySelectBatch(batch);
        }
      }
    }
    if (batches.isEmpty() && !group.getBatches().isEmpty()) {
      findUndecidedBatches(
          isFull ? stores.held.getMaxReplayableClocks(schemaVersion, List.of()) : Map.of());
      if (undecidedBatches.isEmpty()) {
        batches.addAll(group.getBatches());
        splitGroup();
      }
    } else if (exceedsStep(batches.size(), Merger.countEdits(batches))
        && (selector.findSqlWriterReason(batches).isPresent()
            || PlanMemory.countFittingBatches(batches) < batches.size())) {
      splitGroup();
    }
  }

  List<Batch> getBatches() {
    return batches;
  }

  /** Returns the batches that must commit together with the next one. */
  Set<Hash> getGroupedHashes() {
    return groupedHashes;
  }

  /** Returns whether the step is the start of a group that no short transaction can commit. */
  boolean isGroupSplit() {
    return isGroupSplit;
  }

  RowDependencies getRowDependencies() {
    return rowDependencies;
  }

  boolean hasObstacles() {
    return !orphanedBatches.isEmpty()
        || !undecidedBatches.isEmpty()
        || blockedBatches.values().stream().anyMatch(blocked -> !blocked.isEmpty());
  }

  /** Stores why batches cannot apply, in the caller's transaction, if that is still true. */
  void recordObstacles() {
    WriteDependencies current = new WriteDependencies(stores);
    for (Queue<BlockedBatch> queue : blockedBatches.values()) {
      for (BlockedBatch blocked : queue) {
        RequiredWrite write = current.findAwaitedWrite(blocked.batch, List.of(blocked.write));
        if (write != null) {
          stores.awaited.awaitWrite(blocked.batch.hash(), write);
        }
      }
    }
    orphanedBatches.stream()
        .filter(batch -> !stores.applied.isPredecessorApplied(batch.header()))
        .forEach(stores.awaited::awaitPredecessor);
    undecidedBatches.forEach(batch -> stores.held.clearRestoration(batch.hash()));
  }

  private void addCandidates(List<Batch> newBatches) {
    for (Batch batch : newBatches) {
      if (queuedHashes.add(batch.hash())) {
        candidates.add(batch);
      }
    }
  }

  private boolean tryPostponeBatch(Batch batch, MissingRowReader rows) {
    BatchHeader header = batch.header();
    if (!selectedHashes.contains(header.predecessor())
        && !stores.applied.isPredecessorApplied(header)) {
      orphanedBatches.add(batch); // An awaited write had taken the place of its predecessor.
      return true;
    }
    RequiredWrite write =
        dependencies.findAwaitedWrite(batch, rowDependencies.listRequiredWrites(batch, rows));
    if (write != null) {
      blockedBatches
          .computeIfAbsent(
              write.time().siteId(),
              siteId -> new PriorityQueue<>(Comparator.comparing(item -> item.write.time())))
          .add(new BlockedBatch(batch, write));
      return true;
    }
    boolean isDeferred =
        group.getBatches().isEmpty()
            ? startsGroup(batch)
            : !group.getMissingClocks().containsKey(header.siteId());
    if (isDeferred) {
      deferredBatches.computeIfAbsent(header.siteId(), siteId -> new ArrayDeque<>()).add(batch);
    }
    return isDeferred;
  }

  private boolean startsGroup(Batch batch) {
    BatchHeader header = batch.header();
    return stores.held.getRequiredClocks(batch.hash()).entrySet().stream()
        .anyMatch(
            item ->
                (item.getKey() != header.siteId() || item.getValue() > header.maxClock())
                    && !dependencies.isClockReached(item.getKey(), item.getValue()));
  }

  private Batch takeDeferredBatch() {
    int siteId =
        group.getMissingClocks().keySet().stream()
            .filter(deferredBatches::containsKey)
            .findFirst()
            .orElseGet(() -> deferredBatches.keySet().iterator().next());
    Queue<Batch> queue = Objects.requireNonNull(deferredBatches.get(siteId));
    if (queue.size() == 1) {
      deferredBatches.remove(siteId);
    }
    return queue.remove();
  }

  /** Returns false if the step is full. */
  private boolean trySelectBatch(Batch batch) {
    BatchHeader header = batch.header();
    editCount += header.editCount();
    int batchCount = selectedHashes.size() + 1;
    if (batches.isEmpty()
        ? batchCount > MAX_GROUP_BATCH_COUNT
            || (batchCount > 1 && editCount > selector.getMaxEditCount())
        : exceedsStep(batchCount, editCount)) {
      return false;
    }
    selectedHashes.add(batch.hash());
    long previousClock = Math.min(header.minClock(), dependencies.getMaxClock(header.siteId()));
    if (!batches.addAll(group.addBatch(batch, stores.held.getRequiredClocks(batch.hash())))) {
      groupedHashes.add(batch.hash());
    }
    addCandidates(stores.held.listSuccessors(batch, schemaVersion));
    addCandidates(stores.awaited.listDependents(batch, previousClock, schemaVersion));
    Queue<BlockedBatch> blocked = blockedBatches.get(header.siteId());
    while (blocked != null
        && !blocked.isEmpty()
        && blocked.element().write.time().clock() <= header.maxClock()) {
      candidates.add(blocked.remove().batch);
    }
    return true;
  }

  private boolean exceedsStep(int batchCount, long stepEditCount) {
    return batchCount > MAX_BATCH_COUNT
        || (batchCount > 1 && stepEditCount > Math.min(MAX_EDIT_COUNT, selector.getMaxEditCount()));
  }

  /** One transaction for the whole group would block applications and live edits for seconds. */
  private void splitGroup() {
    for (long count = Merger.countEdits(batches); exceedsStep(batches.size(), count); ) {
      count -= batches.remove(batches.size() - 1).header().editCount();
    }
    groupedHashes.clear();
    isGroupSplit = true;
  }

  /**
   * Finds the late batches of the incomplete group that require a write which cannot apply, because
   * it has been blocked since their clocks were restored.
   */
  private void findUndecidedBatches(Map<Integer, Long> replayableClocks) {
    Map<Integer, Long> minUndecidedClocks = new HashMap<>();
    for (int index = group.getBatches().size() - 1; index >= 0; index--) {
      Batch batch = group.getBatches().get(index);
      for (Map.Entry<Integer, Long> item : stores.held.getRequiredClocks(batch.hash()).entrySet()) {
        int siteId = item.getKey();
        long clock = item.getValue();
        if (clock >= minUndecidedClocks.getOrDefault(siteId, Long.MAX_VALUE)
            || (!dependencies.isClockReached(siteId, clock)
                && clock > replayableClocks.getOrDefault(siteId, 0L))) {
          undecidedBatches.add(batch);
          minUndecidedClocks.merge(batch.header().siteId(), batch.header().minClock(), Math::min);
          break;
        }
      }
    }
  }
}
