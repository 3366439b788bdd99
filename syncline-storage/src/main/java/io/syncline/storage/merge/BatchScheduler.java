package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.AwaitedWrites.Wait;
import io.syncline.storage.batch.CorrectionDependencies;
import io.syncline.storage.batch.Dependency;
import io.syncline.storage.batch.Dependency.Kind;
import io.syncline.storage.batch.HeldForkBatches;
import io.syncline.storage.batch.PendingShadows;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.RevivingInserts;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which batches can apply, and which of them must commit together. It only reads. Use an
 * instance for one plan, on one snapshot.
 *
 * <p>Invariant (P6): each {@link Dependency} of a batch is satisfied by an earlier commit or by the
 * batch's own unit. Batches that depend on each other form one unit, so a batch waits only for
 * something that the site lacks: a batch, a schema version or collected row clocks (P3, P7).
 */
final class BatchScheduler {
  private static final int MAX_REPLAY_BATCH_COUNT = 50_000;

  /** A live edit waits for one step of a replay. */
  private static final long MAX_REPLAY_EDIT_COUNT = 500_000;

  private static final Comparator<Batch> CLOCK_ORDER =
      Comparator.<Batch>comparingLong(batch -> batch.header().maxClock())
          .thenComparing(Batch::hash);

  private final Database database;
  private final int siteId;
  private final int schemaVersion;
  private final String changeToken;
  private final GarbageCollectionHorizon horizon;
  private final AppliedBatches applied;
  private final QuarantinedBatchStore held;
  private final AwaitedWrites awaited;
  private final HeldForkBatches forkBatches;
  private final RevivingInserts revivingInserts;
  private final PendingShadows pendingShadows;
  private final CorrectionDependencies corrections;
  private final RowDependencies rows;
  private final boolean hasHeldBatches;
  private final Subscription subscription;
  private @Nullable PartitionDependencies partitions;

  /** Null if every held batch can be selected. */
  private @Nullable List<Batch> scope;

  private final Map<Hash, Batch> scopeByHash = new HashMap<>();
  private Queue<Batch> candidates = new ArrayDeque<>();

  /** The batches whose suppliers are all available, but not all selected. */
  private final Queue<Batch> deferredBatches = new PriorityQueue<>(CLOCK_ORDER);

  private final Map<Hash, List<Batch>> dependentsBySupplier = new HashMap<>();
  private final List<Batch> selectedBatches = new ArrayList<>();
  private final Set<Hash> selectedHashes = new HashSet<>();
  private final Set<Hash> groupedHashes = new HashSet<>();
  private final Map<Hash, Batch> blockedBatches = new LinkedHashMap<>();
  private final Map<Hash, Wait> waits = new HashMap<>();
  private Set<Hash> omittedHashes = Set.of();
  private long editCount;
  private boolean awaitsLateBatches = true;

  BatchScheduler(MergeStores stores, int schemaVersion, RowDependencies rows) {
    MergeConnection connection = stores.connection;
    database = connection.getDatabase();
    siteId = stores.siteId;
    this.schemaVersion = schemaVersion;
    this.rows = rows;
    changeToken = connection.predictChangeToken();
    horizon = GarbageCollectionHorizon.readHorizon(database);
    applied = new AppliedBatches(database);
    held = new QuarantinedBatchStore(database);
    awaited = new AwaitedWrites(database);
    forkBatches = new HeldForkBatches(database);
    revivingInserts = new RevivingInserts(database, schemaVersion);
    pendingShadows = new PendingShadows(database);
    corrections =
        new CorrectionDependencies(database, stores.schema, siteId, stores.clock.getEpochMillis());
    hasHeldBatches = !held.isEmpty();
    subscription = rows.getSubscription();
  }

  /** Plans exactly {@code batches}, which are unapplied, each site's in chain order. */
  MergePlan scheduleBatches(List<Batch> batches, Map<Long, Long> streamOffsets) {
    scope = batches;
    candidates.addAll(batches);
    return buildPlan(Long.MAX_VALUE, streamOffsets);
  }

  /** Returns those of {@code batches} that can apply without the ones in {@code hashes}. */
  List<Batch> selectBatchesWithout(List<Batch> batches, Set<Hash> hashes) {
    omittedHashes = hashes;
    return scheduleBatches(batches, Map.of()).listApplicableBatches();
  }

  /**
   * Like {@link #scheduleBatches}, for the transaction of a migration. Its corrections await no
   * late batch, because the site's own rows need them.
   */
  MergePlan scheduleMigrationBatches(List<Batch> batches) {
    awaitsLateBatches = false;
    return scheduleBatches(batches, Map.of());
  }

  /**
   * Plans one bounded step of the quarantine: the batches of {@code liveSiteIds}, then the oldest.
   */
  MergePlan scheduleReplay(Set<Integer> liveSiteIds, long maxEditCount) {
    candidates =
        new PriorityQueue<>(
            Comparator.<Batch, Boolean>comparing(
                    batch -> !liveSiteIds.contains(batch.header().siteId()))
                .thenComparing(CLOCK_ORDER));
    candidates.addAll(held.listReadyBatches(schemaVersion));
    candidates.addAll(awaited.listAwaitingBatches(schemaVersion));
    candidates.addAll(corrections.listUnblockedBatches());
    return buildPlan(maxEditCount, Map.of());
  }

  /** Returns whether these counts are too large for a step of a replay, unless it is one unit. */
  static boolean exceedsReplayStep(int batchCount, long editCount, long maxEditCount) {
    return batchCount > MAX_REPLAY_BATCH_COUNT
        || (batchCount > 1 && editCount > Math.min(MAX_REPLAY_EDIT_COUNT, maxEditCount));
  }

  private MergePlan buildPlan(long maxEditCount, Map<Long, Long> streamOffsets) {
    try {
      while (!candidates.isEmpty() || !deferredBatches.isEmpty()) {
        boolean isDeferred = candidates.isEmpty();
        Batch batch = isDeferred ? deferredBatches.remove() : candidates.remove();
        if (selectedHashes.contains(batch.hash()) || blockedBatches.containsKey(batch.hash())) {
          continue;
        }
        List<Batch> unit = isDeferred ? collectUnit(batch) : examineCandidate(batch);
        if (!unit.isEmpty() && !trySelectUnit(unit, maxEditCount)) {
          break;
        }
      }
    } finally {
      rows.releaseSnapshot();
    }
    selectedBatches.addAll(0, blockedBatches.values());
    return new MergePlan(
        changeToken, selectedBatches, blockedBatches.keySet(), waits, groupedHashes, streamOffsets);
  }

  /** Returns {@code batch} if it needs no further batch. Otherwise blocks or defers it. */
  private List<Batch> examineCandidate(Batch batch) {
    if (scope != null && !isUsable(batch)) {
      blockedBatches.put(batch.hash(), batch);
      return List.of();
    }
    List<Dependency> dependencies = listDependencies(batch);
    if (dependencies.isEmpty() && (scope != null || held.isHeldWithHistory(batch.hash()))) {
      return List.of(batch);
    } else if (!tryBlockBatch(batch, dependencies)) {
      deferredBatches.add(batch);
      dependencies.stream()
          .limit(1)
          .flatMap(dependency -> dependency.supplierHashes().stream())
          .forEach(
              hash ->
                  dependentsBySupplier
                      .computeIfAbsent(hash, unused -> new ArrayList<>())
                      .add(batch));
    }
    return List.of();
  }

  /**
   * Returns {@code root} with all unselected batches that it needs, or blocks it and returns none.
   */
  private List<Batch> collectUnit(Batch root) {
    Map<Hash, Batch> unit = new LinkedHashMap<>(Map.of(root.hash(), root));
    Map<Hash, Batch> dependents = new HashMap<>();
    Queue<Batch> unvisited = new ArrayDeque<>(List.of(root));
    while (!unvisited.isEmpty()) {
      Batch batch = unvisited.remove();
      for (Dependency dependency : listDependencies(batch)) {
        if (dependency.supplierHashes().stream().anyMatch(unit::containsKey)) {
          continue;
        }
        Batch supplier = findSupplier(dependency);
        if (supplier == null) {
          Batch blocked = batch;
          while (blocked != null && tryBlockBatch(blocked, listDependencies(blocked))) {
            blocked = dependents.get(blocked.hash());
          }
          deferredBatches.add(root); // Unless it is blocked now, a dependency has another supplier.
          return List.of();
        }
        unit.put(supplier.hash(), supplier);
        dependents.put(supplier.hash(), batch);
        unvisited.add(supplier);
      }
    }
    if (scope == null && !unit.keySet().stream().allMatch(held::isHeldWithHistory)) {
      blockedBatches.put(root.hash(), root);
      listDependencies(root).stream()
          .filter(dependency -> dependency.kind() == Kind.CHAIN || dependency.kind() == Kind.ROW)
          .findFirst()
          .ifPresent(dependency -> waits.put(root.hash(), new Wait(dependency, true)));
      return List.of();
    }
    return unit.values().stream()
        .sorted(Comparator.comparingLong(batch -> batch.header().sequence()))
        .toList();
  }

  /** Blocks {@code batch} if one of {@code dependencies} has no available supplier. */
  private boolean tryBlockBatch(Batch batch, List<Dependency> dependencies) {
    for (Dependency dependency : dependencies) {
      if (findSupplier(dependency) == null) {
        blockedBatches.put(batch.hash(), batch);
        waits.put(batch.hash(), new Wait(dependency, false));
        return true;
      }
    }
    return false;
  }

  /** Returns false, selecting nothing, if the step of a replay is full. */
  private boolean trySelectUnit(List<Batch> unit, long maxEditCount) {
    for (Batch batch : unit) {
      editCount += batch.header().editCount();
    }
    if (scope == null
        && !selectedBatches.isEmpty()
        && exceedsReplayStep(selectedBatches.size() + unit.size(), editCount, maxEditCount)) {
      return false;
    }
    for (int index = 0; index < unit.size(); index++) {
      Batch batch = unit.get(index);
      selectedBatches.add(batch);
      selectedHashes.add(batch.hash());
      if (index < unit.size() - 1) {
        groupedHashes.add(batch.hash());
      }
      candidates.addAll(dependentsBySupplier.getOrDefault(batch.hash(), List.of()));
      if (scope == null) {
        blockedBatches.remove(batch.hash()); // With another supplier, its unit lacked row clocks.
        candidates.addAll(held.listSuccessors(batch, schemaVersion));
      }
    }
    return true;
  }

  /** Returns the dependencies that no applied or selected batch satisfies. */
  private List<Dependency> listDependencies(Batch batch) {
    BatchHeader header = batch.header();
    List<Dependency> dependencies = new ArrayList<>();
    if (!selectedHashes.contains(header.predecessor())
        && ((scope != null && blockedBatches.containsKey(header.predecessor()))
            || !applied.isPredecessorApplied(header))) {
      dependencies.add(Dependency.ofBatch(Kind.CHAIN, header.predecessor()));
      if (findSupplier(dependencies.get(0)) == null) {
        return dependencies; // The rows of a blocked chain are not read.
      }
    }
    long forkClock = header.getPredecessorHead().getForkClock();
    // The fork can end in any partition. A subscribed site awaits its heads instead.
    if (forkClock != 0 && subscription.isAll() && isForkAwaited(batch, forkClock)) {
      dependencies.add(
          Dependency.ofBatch(
              Kind.CHAIN, findHash(header.siteId(), forkClock, forkClock + Timestamp.MAX_COUNTER)));
    }
    if (header.group() != null) {
      if (partitions == null) {
        partitions = new PartitionDependencies(database, siteId, scope == null ? List.of() : scope);
      }
      dependencies.addAll(partitions.listDependencies(batch));
    }
    if (hasHeldBatches && !corrections.isDetachedCorrection(batch)) {
      held.findCarrierHash(batch.hash())
          .ifPresent(hash -> dependencies.add(Dependency.ofBatch(Kind.CHAIN, hash)));
    }
    dependencies.addAll(corrections.listDependencies(batch));
    if (awaitsLateBatches) {
      dependencies.addAll(corrections.listLateBatches(batch));
    }
    dependencies.addAll(rows.listDependencies(batch, hasHeldBatches, selectedHashes));
    if (hasHeldBatches) {
      held.getRequiredClocks(batch.hash())
          .forEach(
              (writerId, clock) -> findHidingWrite(writerId, clock).ifPresent(dependencies::add));
    }
    dependencies.removeIf(
        dependency -> dependency.supplierHashes().stream().anyMatch(selectedHashes::contains));
    return dependencies;
  }

  /** A site that replaces its corrupt file must go on reading the batches that it has sealed. */
  private boolean isForkAwaited(Batch batch, long forkClock) {
    int authorId = batch.header().siteId();
    return !applied.isForkApplied(authorId, forkClock)
        && !(authorId == siteId && new SealedBatches(database).containsBatch(batch))
        && !awaited.isForkLost(authorId, forkClock);
  }

  private Optional<Dependency> findHidingWrite(int writerId, long clock) {
    Hash hash =
        clock > applied.getMaxClock(writerId)
            ? findHash(writerId, clock, Long.MAX_VALUE)
            : forkBatches.findHash(writerId, clock);
    return Optional.ofNullable(hash).map(found -> Dependency.ofBatch(Kind.HIDING_WRITE, found));
  }

  /**
   * Returns the {@link Dependency#awaitedHash} of the first batch that ends in a range of clocks.
   */
  private Hash findHash(int authorId, long minClock, long maxClock) {
    return held.findFirstHash(authorId, minClock, maxClock)
        .or(
            () ->
                Stream.ofNullable(scope)
                    .flatMap(List::stream)
                    .filter(batch -> batch.header().siteId() == authorId)
                    .filter(
                        batch ->
                            batch.header().maxClock() >= minClock
                                && batch.header().maxClock() <= maxClock)
                    .findFirst()
                    .map(Batch::hash))
        .orElseGet(() -> AwaitedWrites.encodeWriteTime(new Timestamp(minClock, authorId)));
  }

  /** In a replay, the result can still lack collected row clocks. */
  private @Nullable Batch findSupplier(Dependency dependency) {
    if (scope != null && scopeByHash.isEmpty()) {
      scope.forEach(batch -> scopeByHash.put(batch.hash(), batch));
    }
    for (Hash hash : dependency.supplierHashes()) {
      Wait wait = waits.get(hash);
      if (wait == null || wait.lacksOnlyHistory()) {
        Batch batch =
            scope == null
                ? held.findReplayableBatch(hash, schemaVersion).orElse(null)
                : scopeByHash.get(hash);
        if (batch != null && (scope == null || isUsable(batch))) {
          return batch;
        }
      }
    }
    return null;
  }

  /**
   * Returns whether the site has the schema version and the row clocks that {@code batch} needs.
   */
  private boolean isUsable(Batch batch) {
    boolean isFit =
        batch.header().requiredVersion() <= schemaVersion
            && (pendingShadows.findRequiredVersion(batch) <= schemaVersion
                || held.findReplayableBatch(batch.hash(), schemaVersion).isPresent());
    return isFit
        && !omittedHashes.contains(batch.hash())
        && ((!horizon.excludesBatch(batch) && !revivingInserts.needsHistory(batch))
            || held.isHeldWithHistory(batch.hash())
            || !subscription.contains(batch.header().getPartitionId()));
  }
}
