package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.time.Clock;
import io.syncline.storage.batch.RemovedBodyException;
import io.syncline.storage.conflict.FoldedEdits;
import io.syncline.storage.log.Interval;
import io.syncline.storage.page.PageWriter;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.page.file.PlanTooLargeException;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.row.ShadowedRows;
import io.syncline.storage.schema.definition.MaskedIndexes;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.SchemaTable;
import io.syncline.storage.sqlite.StorageException;
import io.syncline.storage.wal.WalManager;
import io.syncline.storage.wal.WriteScheduler;
import java.nio.file.Path;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a replica's seals, merges and replays on the merge connection. Not thread-safe. */
public final class Merger implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Merger.class);
  private static final int EDITS_PER_FRAME = 3;

  private final MergeStores stores;
  private final WriteScheduler scheduler;

  private final WriterSelector selector;
  private final PageWriter pageWriter;
  private final TransactionSizer sizer = new TransactionSizer();

  /** The sites whose newest batch waits behind their own backlog; replay takes them first. */
  private final Set<Integer> liveSiteIds = new HashSet<>();

  private int liveSchemaVersion;

  private final RowEventIndex heldIndex = new RowEventIndex();

  /**
   * Batches to merge, each site's in chain order.
   *
   * @param streamOffsets the applied vector once all of them are applied or held
   * @param planner null unless they come from the quarantine
   */
  private record Request(
      List<Batch> batches,
      MergeStart mergeStart,
      Map<Long, Long> streamOffsets,
      RowDependencies rows,
      @Nullable ReplayPlanner planner) {
    boolean isReplay() {
      return planner != null;
    }

    /**
     * Passes consecutive parts, whose sizes {@code sizer} chooses as far as no {@link BatchGroup}
     * is split. The last one has the offsets.
     */
    void forEachPart(ToIntFunction<List<Batch>> sizer, Consumer<Request> consumer) {
      int start = 0;
      do {
        int end = alignEnd(start, start + sizer.applyAsInt(batches.subList(start, batches.size())));
        consumer.accept(
            new Request(
                batches.subList(start, end),
                mergeStart,
                end == batches.size() ? streamOffsets : Map.of(),
                rows,
                planner));
        start = end;
      } while (start < batches.size());
    }

    boolean canSplit() {
      return alignEnd(0, (batches.size() + 1) / 2) < batches.size();
    }

    void forEachHalf(Consumer<Request> consumer) {
      forEachPart(remaining -> Math.min(remaining.size(), (batches.size() + 1) / 2), consumer);
    }

    /** Returns the last end of a group after {@code start} up to {@code end}, or else the next. */
    private int alignEnd(int start, int end) {
      if (planner == null) {
        return end;
      }
      Set<Hash> groupedHashes = planner.getGroupedHashes();
      int alignedEnd = batches.size();
      for (int index = start;
          index < batches.size() && (index < end || alignedEnd > index);
          index++) {
        if (!groupedHashes.contains(batches.get(index).hash())) {
          alignedEnd = index + 1;
        }
      }
      return alignedEnd;
    }
  }

  /**
   * The applicable batches, selected without the write lock and valid while the replica has {@code
   * changeToken}.
   */
  private record Preview(String changeToken, List<Batch> batches) {}

  public Merger(
      Path file,
      int siteId,
      Clock clock,
      WriteScheduler scheduler,
      StorageExecutors executors,
      WriterMode mode) {
    stores =
        new MergeStores(file, new MergeStores.Settings(siteId, clock, scheduler, executors, mode));
    this.scheduler = scheduler;

    selector = new WriterSelector(stores, mode);
    pageWriter = new PageWriter(file, clock, executors.compute());
  }

  public static void createTables(Database database) {
    TriggerFilter.createProbe(database);
    ShadowedRows.createTables(database);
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

  public RowRepairer getRepairer() {
    return new RowRepairer(stores);
  }

  public SnapshotLoader getSnapshotLoader() {
    return new SnapshotLoader(stores);
  }

  public long getMaxEditCount() {
    return selector.getMaxEditCount();
  }

  public List<BatchHeader> sealEdits(SealPreparer preparer, Runnable clockCheck) {
    return new Sealer(stores, clockCheck).sealEdits(preparer);
  }

  public MergeResult mergeBatches(
      List<Batch> batches, MergeStart start, Map<Long, Long> streamOffsets) {
    FoldedEdits.recordBranches(stores.database, stores.siteId, batches);
    List<Batch> chains = sortChains(batches);
    RowDependencies rows = new RowDependencies(stores, heldIndex, hash -> false);
    // A batch is later than those that its author had merged.
    List<Batch> ordered =
        stores.database.callInSnapshot(() -> rows.examineBatches(chains))
            ? sortChains(
                batches.stream()
                    .sorted(Comparator.comparingLong(batch -> batch.header().maxClock()))
                    .toList())
            : chains;
    MergeResult result = new MergeResult();
    mergeInOrder(new Request(ordered, start, streamOffsets, rows, null), result);
    return result;
  }

  public MergeResult replayBatches() {
    List<Hash> changedHashes =
        stores.database.callInSnapshot(() -> RowDependencies.listChangedAwaitingHashes(stores));
    if (!changedHashes.isEmpty()) {
      runBookkeeping(() -> changedHashes.forEach(stores.awaited::unblockBatch));
    }
    while (true) {
      MergeStart start = MergeStart.readState(stores.database);
      ReplayPlanner planner = stores.database.callInSnapshot(this::planReplay);
      if (planner.hasObstacles()) {
        runBookkeeping(planner::recordObstacles);
      }
      MergeResult result = new MergeResult();
      boolean isPlanOutdated = planner.hasObstacles();
      try {
        if (!planner.getBatches().isEmpty()) {
          mergeInOrder(
              new Request(
                  planner.getBatches(), start, Map.of(), planner.getRowDependencies(), planner),
              result);
        }
      } catch (RemovedBodyException e) {
        if (planner.getBatches().stream().allMatch(batch -> stores.held.contains(batch.hash()))) {
          throw e;
        }
        isPlanOutdated = true; // Another process has replayed some of them.
      }
      if (result.hasProgress() || !isPlanOutdated) {
        if (stores.held.isEmpty()) {
          heldIndex.clearIndex();
        }
        return result;
      }
    }
  }

  private void runBookkeeping(Runnable work) {
    stores.connection.callInTransaction(
        false,
        () -> {
          work.run();
          return true;
        });
  }

  public boolean compactRowClocks() {
    return stores.connection.callInTransaction(
        false,
        () -> new RowClockStore(stores.database).runCompactionStep(stores.schema.getCatalog()));
  }

  public MergeResult mergeSnapshot(Path snapshotFile) {
    return new SnapshotLoader(stores).joinSnapshot(snapshotFile);
  }

  public MergeResult rebuildFromSnapshot(
      Path snapshotFile, Runnable sealEdits, Consumer<Interval> removalCheck) {
    return new SnapshotLoader(stores, removalCheck).replaceWithSnapshot(snapshotFile, sealEdits);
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

  static long countEdits(List<Batch> batches) {
    return batches.stream().mapToLong(batch -> batch.header().editCount()).sum();
  }

  private void mergeInOrder(Request request, MergeResult result) {
    try {
      request.forEachPart(PlanMemory::countFittingBatches, part -> mergePart(part, result));
    } catch (MergeStart.OutdatedException e) {
      LOGGER.debug("the replica was replaced or restored during a merge", e);
    }
  }

  private void mergePart(Request part, MergeResult result) {
    try {
      selector
          .findSqlWriterReason(part.batches())
          .or(() -> tryPageWriter(part, result))
          .ifPresent(reason -> mergeWithSql(part, reason, result));
    } catch (PlanTooLargeException | PlanMemory.TooManyRowsException e) {
      part.forEachHalf(half -> mergePart(half, result));
    }
  }

  /** Returns why the SQL writer must take over, or empty if the request is done. */
  private Optional<String> tryPageWriter(Request request, MergeResult result) {
    try {
      String changeToken = stores.connection.predictChangeToken();
      List<Batch> inapplicable = new ArrayList<>();
      List<Batch> applicable =
          request.isReplay()
              ? request.batches()
              : stores.database.callInSnapshot(
                  () ->
                      createTransaction(request)
                          .previewSelection(request.batches(), inapplicable::add));
      if (!inapplicable.isEmpty()) {
        mergeWithSql(
            new Request(inapplicable, request.mergeStart(), Map.of(), request.rows(), null),
            "the edits cannot apply yet",
            result);
      }
      applicable.forEach(PlanMemory::checkSectionSizes);
      try (DecodedBatches decoded = stores.createDecodedBatches()) {
        applicable.forEach(decoded::addBatch); // Overlaps the previous merge's checkpoint.
        updateUnsealedIndex();
        WalManager walManager = scheduler.getWalManager();
        walManager.limitSize(countEdits(applicable) / EDITS_PER_FRAME);
        result.addResult(
            walManager.callBeforeCheckpoint(
                () ->
                    mergeWithPages(
                        request, new Preview(changeToken, applicable), decoded, result)));
      }
      return Optional.empty();
    } catch (SynclineException e) {
      boolean canSplit =
          (e instanceof PlanTooLargeException || e instanceof PlanMemory.TooManyRowsException)
              && request.canSplit();
      if (canSplit || (!(e instanceof PageWriteAbortedException) && !isCausedByBatch(e))) {
        throw e;
      }
      return Optional.of("the page writer aborted: " + e.getMessage());
    }
  }

  /** Adds batches that it holds to {@code heldResult}, because they stay held after an abort. */
  private MergeResult mergeWithPages(
      Request request, Preview preview, DecodedBatches decoded, MergeResult heldResult) {
    List<Batch> batches = new ArrayList<>();
    PageMerge.Precondition precondition =
        callInTransaction(
            request,
            () -> {
              MergeTransaction preparation = createTransaction(request);
              boolean isPreviewValid =
                  !request.isReplay()
                      && preview.changeToken().equals(stores.connection.readChangeToken());
              batches.addAll(
                  isPreviewValid ? preview.batches() : selectBatches(request, preparation));
              try (ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog())) {
                writer.prepareMerge();
              }
              heldResult.addResult(preparation.getResult());
              return PageMerge.Precondition.readState(stores);
            });
    if (batches.isEmpty()) {
      return runTransaction(request, transaction -> {});
    }
    MergeTransaction transaction = createTransaction(request);
    transaction.checkSchemaHashes(batches);
    Runnable bookkeeping =
        () -> {
          transaction.recordBatches(batches);
          recordWriter(transaction, WriterChoice.ofPageWriter(selector.getPageWriterReason()));
          stores.applied.advanceVector(request.streamOffsets());
        };
    long maxClock = batches.stream().mapToLong(batch -> batch.header().maxClock()).max().orElse(0);
    decoded.selectBatches(batches);
    new PageMerge(stores, precondition, decoded)
        .mergeBatches(pageWriter, maxClock, bookkeeping, transaction.getResult());
    return transaction.getResult();
  }

  private MergeTransaction createTransaction(Request request) {
    return new MergeTransaction(stores, request.rows()::listRequiredWrites);
  }

  private void mergeWithSql(Request request, String reason, MergeResult result) {
    request.forEachPart(sizer::countFittingBatches, part -> mergeOrSplit(part, reason, result));
  }

  private ReplayPlanner planReplay() {
    trackSchemaVersion();
    ReplayPlanner planner = new ReplayPlanner(stores, selector, heldIndex, liveSiteIds);
    planner.planStep();
    return planner;
  }

  /** What arrived before the last migration is backlog, not live. */
  private void trackSchemaVersion() {
    int schemaVersion = stores.schema.getVersion();
    if (schemaVersion != liveSchemaVersion) {
      liveSchemaVersion = schemaVersion;
      liveSiteIds.clear();
    }
  }

  /**
   * Merges {@code request} in one transaction if it can. After a failure it bisects down to the
   * failing batch; a savepoint per batch would copy every page that the merge touches.
   */
  private void mergeOrSplit(Request request, String reason, MergeResult result) {
    List<Batch> batches = request.batches();
    try {
      result.addResult(mergeInOneTransaction(request, reason));
    } catch (SynclineException e) {
      if (!isCausedByBatch(e) || batches.isEmpty()) {
        throw e;
      } else if (!request.canSplit()) {
        if (tryMergeWithDeferredChecks(request, reason, e, result)) {
          return;
        }
        result.addResult(
            runTransaction(
                request,
                transaction ->
                    transaction.holdFailedBatch(batches.get(0), String.valueOf(e.getMessage()))));
      } else {
        request.forEachHalf(half -> mergeOrSplit(half, reason, result));
      }
    }
  }

  /**
   * Returns false, changing nothing, unless {@code error} comes from an index that need not fail
   * the merge.
   */
  private boolean tryMergeWithDeferredChecks(
      Request request, String reason, SynclineException error, MergeResult result) {
    Optional<Consumer<Runnable>> runner =
        MaskedIndexes.isExpressionError(error)
            ? Optional.of(work -> runMaskingFailures(request.batches(), work))
            : DeferredUniqueCheck.findCheck(stores.connection, error)
                .map(check -> check::runAndCheck);
    if (runner.isEmpty()) {
      return false;
    }
    try {
      result.addResult(
          runTransaction(
              request,
              transaction ->
                  runner.get().accept(() -> applyWithSql(request, reason, transaction))));
      return true;
    } catch (RuntimeException e) {
      stores.schema.discardInspection();
      SchemaTable.reloadSchema(stores.database);
      if (!(e instanceof SynclineException failure && isCausedByBatch(failure))) {
        throw e;
      }
      return false;
    }
  }

  private void runMaskingFailures(List<Batch> batches, Runnable work) {
    try (DecodedBatches decoded = stores.createDecodedBatches()) {
      decoded.selectBatches(batches);
      MaskedIndexes.runMaskingFailures(
          stores.database, decoded.listTables(stores.schema.getCatalog()), work);
    }
  }

  private void applyWithSql(Request request, String reason, MergeTransaction transaction) {
    transaction.applyBatches(selectBatches(request, transaction));
    recordWriter(transaction, WriterChoice.ofSqlWriter(reason));
  }

  private MergeResult mergeInOneTransaction(Request request, String reason) {
    long editCount = countEdits(request.batches());
    if (editCount > 0) {
      updateUnsealedIndex();
    }
    scheduler.getWalManager().limitSize(editCount / EDITS_PER_FRAME);
    MergeResult result =
        runTransaction(request, transaction -> applyWithSql(request, reason, transaction));
    if (result.getAppliedEditCount() == editCount) {
      sizer.recordTransaction(request.batches(), scheduler.getLastLockMillis());
    }
    return result;
  }

  /** Leaves little to index under the write lock. */
  private void updateUnsealedIndex() {
    if (!stores.outbox.isEmpty()) {
      stores.unsealedRows.updateIndex(stores.schema.getCatalog());
    }
  }

  private List<Batch> selectBatches(Request request, MergeTransaction transaction) {
    trackSchemaVersion();
    return request.isReplay()
        ? selectStillHeld(request)
        : transaction.selectApplicableBatches(request.batches(), liveSiteIds::add);
  }

  private void recordWriter(MergeTransaction transaction, WriterChoice choice) {
    if (transaction.getResult().getAppliedEditCount() > 0) {
      transaction.getResult().setWriterChoice(choice);
      choice.storeChoice(stores.metadata);
    }
  }

  /** Another process may have replayed a batch, and a predecessor may have failed since. */
  private List<Batch> selectStillHeld(Request request) {
    WriteDependencies dependencies = new WriteDependencies(stores);
    BatchGroup group = new BatchGroup(dependencies);
    boolean isGroupSplit = Objects.requireNonNull(request.planner()).isGroupSplit();
    Set<Hash> selectedHashes = new HashSet<>();
    List<Batch> selected = new ArrayList<>();
    for (Batch batch : request.batches()) {
      if (stores.held.isHeldWithHistory(batch.hash())
          && (selectedHashes.contains(batch.header().predecessor())
              || stores.applied.isPredecessorApplied(batch.header()))
          && dependencies.findAwaitedWrite(batch, request.rows().listRequiredWrites(batch))
              == null) {
        selected.addAll(
            group.addBatch(
                batch, isGroupSplit ? Map.of() : stores.held.getRequiredClocks(batch.hash())));
        selectedHashes.add(batch.hash());
      }
    }
    return selected;
  }

  private MergeResult runTransaction(Request request, Consumer<MergeTransaction> work) {
    return callInTransaction(
        request,
        () -> {
          MergeTransaction transaction = createTransaction(request);
          work.accept(transaction);
          stores.applied.advanceVector(request.streamOffsets());
          return transaction.getResult();
        });
  }

  private <T> T callInTransaction(Request request, Supplier<T> work) {
    long[] transactionCount = {0};
    T value =
        stores.connection.callInTransaction(
            false,
            () -> {
              transactionCount[0] = request.mergeStart().checkState(stores.database);
              return work.get();
            });
    request.mergeStart().recordCommit(transactionCount[0]);
    return value;
  }

  static boolean isCausedByBatch(SynclineException error) {
    return error instanceof ApplyException
        || error instanceof MalformedDataException
        || (error instanceof StorageException storageError && storageError.isStatementError());
  }

  @Override
  public void close() {
    try (stores.connection) {
      pageWriter.close();
    }
  }
}
