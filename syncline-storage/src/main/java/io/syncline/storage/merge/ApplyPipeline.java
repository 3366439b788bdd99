package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.pages.PageWriter;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.RemovedBodyException;
import io.syncline.storage.conflict.FoldedEdits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies received and held batches: {@link BatchScheduler} makes a {@link MergePlan}, and {@link
 * PlanExecutor} commits it. Not thread-safe.
 */
public final class ApplyPipeline implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApplyPipeline.class);

  private final MergeStores stores;
  private final PlanExecutor.Writers writers;

  /** The sites whose newest batch waits behind their own backlog; replay takes them first. */
  private final Set<Integer> liveSiteIds = new HashSet<>();

  private int liveSchemaVersion;

  private final HeldRowIndex heldIndex = new HeldRowIndex();

  /** Applies a unit that no short transaction can commit. */
  public interface StagedReplayer {
    /** Returns empty, changing nothing, if the caller must use one SQL transaction. */
    Optional<MergeResult> tryReplay(MergeStores stores, Supplier<List<Batch>> selector);
  }

  public ApplyPipeline(MergeStores stores, StagedReplayer stagedReplayer) {
    this.stores = stores;

    writers =
        new PlanExecutor.Writers(
            new WriterSelector(stores, stores.writerMode),
            new PageWriter(stores.database.getFile(), stores.clock, stores.executors.compute()),
            new TransactionSizer(),
            new PageCommitSizer(stores.scheduler.getWalManager().getBound()),
            stagedReplayer);
  }

  public long getMaxEditCount() {
    return writers.selector().isUnlimited()
        ? Long.MAX_VALUE
        : Math.min(writers.selector().getMaxEditCount(), writers.pageSizer().getMaxEditCount());
  }

  /** Runs an {@link EarlyMerge}. */
  public MergeResult mergeEarly(List<Batch> batches, MergeStart start) {
    RowDependencies rows = new RowDependencies(stores, heldIndex, List.of(), Map.of());
    return new EarlyMerge(stores, writers.sizer(), start, rows)
        .mergeBatches(sortUnapplied(batches));
  }

  /** A batch is later than those that its author had merged. */
  private List<Batch> sortUnapplied(List<Batch> batches) {
    return sortChains(
        stores.applied.selectUnapplied(sortChains(batches)).stream()
            .sorted(Comparator.comparingLong(batch -> batch.header().maxClock()))
            .toList());
  }

  public MergeResult mergeBatches(
      List<Batch> batches, MergeStart start, Map<Long, Long> streamOffsets, PhaseRunner phases) {
    FoldedEdits.recordBranches(stores.database, stores.siteId, batches);
    List<Batch> ordered = sortUnapplied(batches);
    RowDependencies rows = new RowDependencies(stores, heldIndex, ordered, streamOffsets);
    PlanExecutor executor =
        new PlanExecutor(
            stores,
            writers,
            start,
            rows,
            part ->
                part.changeToken().equals(stores.connection.readChangeToken())
                    ? part
                    : scheduleReceived(part.batches(), part.streamOffsets(), rows),
            phases);
    runOptimistically(
        rows,
        () ->
            executor.executePlan(
                stores.database.callInSnapshot(
                    () ->
                        scheduleReceived(
                            ordered.stream()
                                .filter(batch -> !rows.isCommitted(batch.hash()))
                                .toList(),
                            streamOffsets,
                            rows))));
    return executor.getResult();
  }

  private MergePlan scheduleReceived(
      List<Batch> batches, Map<Long, Long> streamOffsets, RowDependencies rows) {
    MergePlan plan =
        createScheduler(rows)
            .scheduleBatches(stores.applied.selectUnapplied(batches), streamOffsets);
    for (Batch batch : plan.listBlockedBatches()) {
      BatchHeader header = batch.header();
      if (header.requiredVersion() <= liveSchemaVersion
          && !liveSiteIds.contains(header.siteId())
          && !stores.held.contains(batch.hash())) {
        liveSiteIds.add(header.siteId());
      }
    }
    return plan;
  }

  /** Applies one bounded step of the quarantine, and stores why other batches cannot apply. */
  public MergeResult replayBatches() {
    RowDependencies rows = new RowDependencies(stores, heldIndex, List.of(), Map.of());
    PlanExecutor executor =
        new PlanExecutor(
            stores,
            writers,
            MergeStart.readState(stores.database),
            rows,
            part -> scheduleStillHeld(part, rows),
            PhaseRunner.DIRECT);
    runOptimistically(rows, () -> replayStep(rows, executor));
    if (stores.held.isEmpty()) {
      heldIndex.clearIndex();
    }
    return executor.getResult();
  }

  private void replayStep(RowDependencies rows, PlanExecutor executor) {
    MergePlan plan =
        stores.database.callInSnapshot(
            () -> createScheduler(rows).scheduleReplay(liveSiteIds, getMaxEditCount()));
    storeWaits(plan);
    MergePlan step = plan.selectApplicablePart();
    try {
      if (!step.batches().isEmpty() && !tryReplayInCopy(step, rows, executor.getResult())) {
        executor.executePlan(step);
      }
    } catch (RemovedBodyException e) {
      if (step.batches().stream().allMatch(batch -> stores.held.contains(batch.hash()))) {
        throw e;
      }
      if (!executor.getResult().hasProgress()) {
        replayStep(rows, executor); // Another process has replayed some of them.
      }
    }
  }

  /**
   * Returns false, changing nothing, unless {@code step} is a unit that no short transaction can
   * commit.
   */
  private boolean tryReplayInCopy(MergePlan step, RowDependencies rows, MergeResult result) {
    List<Batch> batches = step.batches();
    if (!BatchScheduler.exceedsReplayStep(
            batches.size(), Batch.countEdits(batches), getMaxEditCount())
        || (writers.selector().findSqlWriterReason(batches).isEmpty()
            && writers.selector().countFittingBatches(batches) == batches.size())) {
      return false;
    } else if (rows.needsRowCheck(batches)) {
      throw new MissingRowException(); // The copy's writer checks no rows.
    }
    Optional<MergeResult> staged =
        writers.stagedReplayer().tryReplay(stores, () -> scheduleStillHeld(step, rows).batches());
    staged.ifPresent(result::addResult);
    return staged.isPresent();
  }

  /** The change token does not cover the quarantine, so a held part is always planned again. */
  private MergePlan scheduleStillHeld(MergePlan part, RowDependencies rows) {
    return createScheduler(rows)
        .scheduleBatches(
            part.batches().stream()
                .filter(batch -> stores.held.isHeldWithHistory(batch.hash()))
                .toList(),
            Map.of())
        .selectApplicablePart();
  }

  private void storeWaits(MergePlan plan) {
    List<Runnable> writes = new ArrayList<>();
    for (Batch batch : plan.listBlockedBatches()) {
      AwaitedWrites.Wait wait = plan.waits().get(batch.hash());
      if (wait == null && stores.held.isBlocked(batch.hash())) {
        writes.add(() -> stores.held.unblockBatch(batch.hash())); // It lacks only row clocks.
      } else if (wait != null && !stores.awaited.isWaitStored(batch.hash(), wait)) {
        writes.add(() -> stores.awaited.storeWait(batch, wait));
      }
    }
    if (!writes.isEmpty()) {
      stores.connection.runInTransaction(Durability.DEFERRED, () -> writes.forEach(Runnable::run));
    }
  }

  /** Runs {@code merge}, and again with row lookups if it meets a row that may not have arrived. */
  private static void runOptimistically(RowDependencies rows, Runnable merge) {
    try {
      try {
        merge.run();
      } catch (MissingRowException e) {
        LOGGER.debug("planning a merge again: {}", e.getMessage());
        rows.enableRowLookups();
        merge.run();
      }
    } catch (MergeStart.OutdatedException e) {
      LOGGER.debug("the replica was replaced or restored during a merge", e);
    }
  }

  private BatchScheduler createScheduler(RowDependencies rows) {
    int schemaVersion = stores.schema.getVersion();
    if (schemaVersion != liveSchemaVersion) { // What arrived before a migration is backlog.
      liveSchemaVersion = schemaVersion;
      liveSiteIds.clear();
    }
    return new BatchScheduler(stores, schemaVersion, rows);
  }

  /** Puts each site's batches in chain order, and keeps the order in which the sites alternate. */
  private static List<Batch> sortChains(List<Batch> batches) {
    Map<Integer, List<Batch>> chains = new HashMap<>();
    for (Batch batch : batches) {
      chains.computeIfAbsent(batch.header().siteId(), siteId -> new ArrayList<>()).add(batch);
    }
    Map<Integer, Iterator<Batch>> cursors = new HashMap<>();
    chains.forEach(
        (siteId, chain) -> {
          chain.sort(Comparator.comparingLong(batch -> batch.header().sequence()));
          cursors.put(siteId, chain.iterator());
        });
    return batches.stream()
        .map(batch -> Objects.requireNonNull(cursors.get(batch.header().siteId())).next())
        .toList();
  }

  @Override
  public void close() {
    try (stores.connection) {
      writers.pageWriter().close();
    }
  }
}
