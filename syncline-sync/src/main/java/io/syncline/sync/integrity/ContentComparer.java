package io.syncline.sync.integrity;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.DifferencePage;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.DisputedValueStore;
import io.syncline.storage.integrity.ExcludedRowHashes;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.BackgroundScheduler;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.SiteWarnings;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a site's contents with those of depots in the background, one run at a time. It reads
 * through its own connection, so it delays no merge. Confined to the event loop.
 */
public final class ContentComparer {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentComparer.class);
  private static final int POLL_HEARTBEAT_COUNT = 5;
  private static final int POLLS_PER_RUN = 12;
  private static final int MAX_POLLED_ROW_COUNT = 32;

  private final NodeServices services;
  private final StorageWorker<Replica> reader;
  private final RepairWriter writer;
  private final ComparisonSchedule schedule;
  private final PendingRanges pendingRanges = new PendingRanges();
  private final RepairedRows repairedRows = new RepairedRows();
  private final Set<RowReference> suspectRows = new TreeSet<>();
  private CompletableFuture<?> lastRun = CompletableFuture.completedFuture(null);
  private List<Address> requiredDepots = List.of();
  private @Nullable ComparisonRun run;
  private @Nullable PeriodicTask poll;
  private @Nullable String loggedProblem;
  private int skippedPollCount;
  private int checkedClocksVersion;
  private boolean isClosed;

  /** Written by the worker of the replica. */
  private volatile boolean hasHeldValues;

  /** Calls {@code listener} after each transaction that has replaced rows. */
  public ContentComparer(NodeServices services, Consumer<MergeResult> listener) {
    this.services = services;
    reader = services.createReplicaWorker("comparison");
    writer =
        new RepairWriter(
            services, listener.andThen(result -> services.getOwnRows().requestCheck()));
    schedule = new ComparisonSchedule(services.getSite());
  }

  /** Notes that the site is open. Call it before the first merge, which would hide a restore. */
  public void open() {
    if (services.getSite().hasDatabase()) {
      services.getReplica().executeAhead(this::acquireSchedule); // A merge would hide a restore.
    }
  }

  /**
   * From now on, compares what is due once a minute, with the depots that {@code addresses}
   * returns, unless it returns empty.
   */
  public void startPolling(Supplier<Optional<List<Address>>> addresses) {
    if (poll == null && !isClosed) {
      poll =
          new PeriodicTask(
              services.getEnvironment().getEventLoop(),
              POLL_HEARTBEAT_COUNT * services.getSettings().heartbeatMillis(),
              () -> runPoll(addresses));
    }
  }

  private void runPoll(Supplier<Optional<List<Address>>> addresses) {
    if (skippedPollCount > 0) {
      skippedPollCount--;
    } else if (lastRun.isDone() && !shouldYield()) {
      addresses
          .get()
          .ifPresent(
              depots -> {
                skippedPollCount = POLLS_PER_RUN - 1;
                lastRun = compareInBackground(depots, false);
              });
    }
  }

  /** Returns whether some rows were last compared longer ago than a pass takes. */
  public boolean isUrgent() {
    return schedule.isUrgent();
  }

  /** Makes later runs compare each part with {@code depots} too, however late those answer. */
  public void setRequiredDepots(List<Address> depots) {
    requiredDepots = depots;
  }

  private boolean shouldYield() {
    return services.getBackgroundScheduler().shouldYield(BackgroundScheduler.Job.COMPARISON);
  }

  /** Compares what is due with the first of {@code depots}. The others decide differences. */
  public CompletableFuture<ComparisonResult> compareAfterRound(List<Address> depots) {
    return compareDueParts(depots, true, () -> false);
  }

  /** Like {@link #compareAfterRound}, but leaves the parts to a later poll during a backlog. */
  public CompletableFuture<ComparisonResult> compareInBackground(
      List<Address> depots, boolean isAfterRound) {
    return compareDueParts(depots, isAfterRound, this::shouldYield);
  }

  private CompletableFuture<ComparisonResult> compareDueParts(
      List<Address> depots, boolean isAfterRound, BooleanSupplier shouldYield) {
    return enqueueRun(
        depots,
        Resolution.AUTOMATIC,
        isAfterRound,
        /* awaitsMerge= */ false,
        shouldYield,
        () -> schedule.isOwned() && schedule.isRunDue(isAfterRound));
  }

  /** Like {@link #compareAfterRound}, for the whole replica. */
  public CompletableFuture<ComparisonResult> compareAllParts(
      List<Address> depots, Resolution resolution) {
    return enqueueRun(
        depots,
        resolution,
        true,
        /* awaitsMerge= */ true,
        /* shouldYield= */ () -> false,
        () -> {
          schedule.requestFullPass();
          return true;
        });
  }

  /**
   * If corrupt row clocks have caused {@code failure}, deletes them and makes a full pass due.
   * Completes with whether it did.
   */
  public CompletableFuture<Boolean> discardCorruptClocks(Throwable failure) {
    RuntimeException cause = Futures.unwrapFailure(failure);
    return cause instanceof MalformedDataException
            || cause.getCause() instanceof MalformedDataException
        ? new StructureCheck(services, reader)
            .discardCorruptClocks(schedule)
            .exceptionally(unused -> false)
        : CompletableFuture.completedFuture(false);
  }

  /** Makes the whole replica due, because the history of its file is in doubt. */
  public void requestFullPass() {
    schedule.requestFullPass();
  }

  /**
   * Ends the run, and completes when the files are closed. {@code servicesClosure} closes the
   * node's other connections.
   */
  public CompletableFuture<Void> close(Supplier<CompletableFuture<Void>> servicesClosure) {
    isClosed = true;
    if (poll != null) {
      poll.cancel();
    }
    if (run != null) {
      run.cancel();
    }
    return CompletableFuture.allOf(reader.close(), servicesClosure.get())
        .whenComplete((unused, failure) -> schedule.release());
  }

  public RepairedRows getRepairedRows() {
    return repairedRows;
  }

  RepairWriter getWriter() {
    return writer;
  }

  /** Makes a full pass due if {@code failure} can mean that the replica is damaged. */
  void reportReadFailure(RuntimeException failure) {
    if ((failure instanceof MalformedDataException
            || (failure instanceof StorageException storage && storage.isCorrupt()))
        && !schedule.isFullPassDue()) {
      schedule.requestFullPass();
    }
  }

  /** Makes the next run compare {@code rows} first. */
  void addSuspectRows(Collection<RowReference> rows) {
    rows.stream()
        .limit(Math.max(0, RowVotes.MAX_ROW_COUNT - suspectRows.size()))
        .forEach(suspectRows::add);
  }

  private CompletableFuture<ComparisonResult> enqueueRun(
      List<Address> depots,
      Resolution resolution,
      boolean repeatsUnresolved,
      boolean awaitsMerge,
      BooleanSupplier shouldYield,
      BooleanSupplier isPartDue) {
    CompletableFuture<ComparisonResult> result =
        lastRun
            .handle((unused, failure) -> true)
            .thenCompose(unused -> checkClocksAfterFailedMigration())
            .thenCompose(unused -> updateRepairedRows())
            .thenCompose(
                unused ->
                    services
                        .getReplica()
                        .submit(
                            replica -> {
                              acquireSchedule(replica);
                              schedule.recordPosition(replica);
                              hasHeldValues =
                                  !new DisputedValueStore(replica.getDatabase()).isEmpty();
                              boolean isDue = isPartDue.getAsBoolean();
                              return Map.entry(
                                  isDue || repeatsUnresolved
                                      ? readSuspectRows(replica)
                                      : readFirstUnresolvedRows(replica),
                                  isDue || schedule.isFullPassDue());
                            }))
            .thenCompose(
                work ->
                    startRun(
                        depots,
                        resolution,
                        awaitsMerge,
                        shouldYield,
                        work.getKey(),
                        work.getValue()))
            .whenComplete(this::logOutcome);
    lastRun = result;
    return result;
  }

  /** Reads the listed repairs, because {@code compare} makes some in another process. */
  private CompletableFuture<Void> updateRepairedRows() {
    FleetView view = services.getControl().getView();
    if ((requiredDepots.isEmpty() && !view.getHolders().hasRegionalDepot())
        || services.getSite().getIdentity().role() != Role.HEADQUARTERS) {
      return CompletableFuture.completedFuture(null);
    }
    long sinceMillis = services.getClock().getEpochMillis() - ComparisonSchedule.PASS_MILLIS;
    List<Address> depots =
        view.listCoveringDepots().stream()
            .filter(depot -> depot.identity().role() == Role.DEPOT)
            .flatMap(depot -> Stream.ofNullable(depot.address()))
            .toList();
    return services
        .getReplica()
        .submit(
            replica ->
                Map.entry(
                    new Differences(replica.getDatabase())
                        .readRepairTimes(
                            replica.getSchema().getCatalog(),
                            sinceMillis,
                            RepairedRows.MAX_ROW_COUNT),
                    replica.getSchema().getCatalog()))
        .thenAccept(
            repairs -> repairedRows.updateRows(repairs.getKey(), repairs.getValue(), depots));
  }

  /** Corrupt row clocks can be the cause. Each process checks once per schema version. */
  private CompletableFuture<Boolean> checkClocksAfterFailedMigration() {
    return services
        .getReplica()
        .submit(
            replica -> {
              acquireSchedule(replica);
              return replica.getSchema().getMigrationFailure().isPresent()
                  ? replica.getSchema().getVersion()
                  : 0;
            })
        .thenCompose(
            version -> {
              if (version <= checkedClocksVersion) {
                return CompletableFuture.completedFuture(false);
              }
              checkedClocksVersion = version;
              return new StructureCheck(services, reader).discardCorruptClocks(schedule);
            });
  }

  private CompletableFuture<ComparisonResult> startRun(
      List<Address> depots,
      Resolution resolution,
      boolean awaitsMerge,
      BooleanSupplier shouldYield,
      DifferencePage firstPage,
      boolean isPartDue) {
    pendingRanges.setDepots(requiredDepots);
    ComparisonRun started =
        new ComparisonRun(
            services,
            reader,
            writer,
            schedule,
            pendingRanges,
            repairedRows,
            depots,
            resolution,
            awaitsMerge);
    started.setYieldCondition(shouldYield);
    run = started;
    if (isClosed) {
      started.cancel();
    }
    Set<RowReference> rows = new TreeSet<>(firstPage.rows());
    rows.addAll(suspectRows);
    suspectRows.clear();
    long initialRepairCount = writer.getRepairedRowCount();
    return CompletableFuture.completedFuture(rows)
        .thenCompose(unused -> started.start(rows, firstPage.lastRow(), isPartDue))
        .handle((unused, failure) -> findPostponement(failure))
        .thenCompose(
            postponement -> resolveHeldValues(resolution).thenApply(unused -> postponement))
        .thenCompose(
            postponement -> {
              long repairCount = writer.getRepairedRowCount() - initialRepairCount;
              long byteCount = started.getComparedByteCount();
              // A repair can release held batches.
              CompletableFuture<Boolean> replay =
                  repairCount > 0
                      ? services.getApplier().awaitApplied(new VersionVector())
                      : CompletableFuture.completedFuture(true);
              return replay.thenCompose(
                  unused ->
                      services
                          .getReplica()
                          .submit(
                              replica ->
                                  new ComparisonResult(
                                      byteCount,
                                      repairCount,
                                      postponement.orElse(null),
                                      schedule.isOverdue(),
                                      new Differences(replica.getDatabase())
                                          .findProblem(replica.getSchema().getCatalog())
                                          .orElse(null),
                                      SiteWarnings.listWarnings(services.getSite(), replica))));
            });
  }

  private CompletableFuture<Void> resolveHeldValues(Resolution resolution) {
    if (isClosed || (resolution == Resolution.AUTOMATIC && !hasHeldValues)) {
      return CompletableFuture.completedFuture(null);
    }
    return new HeldValueResolver(reader, writer, resolution).resolveRows();
  }

  private void acquireSchedule(Replica replica) {
    if (schedule.tryAcquire(replica)) {
      replica.recordRestore();
    }
  }

  /** Each poll repeats these, so that a listing ends soon after the other site's repair. */
  private static DifferencePage readFirstUnresolvedRows(Replica replica) {
    return new DifferencePage(
        new Differences(replica.getDatabase())
            .listFirstUnresolved(
                replica.getSchema().getCatalog(),
                replica.getSchema().findDrift().isEmpty() ? MAX_POLLED_ROW_COUNT : 0),
        null);
  }

  private DifferencePage readSuspectRows(Replica replica) {
    Database database = replica.getDatabase();
    Catalog catalog = replica.getSchema().getCatalog();
    DifferencePage page = new Differences(database).readUnresolved(catalog, DifferencePage.START);
    Set<RowReference> rows = new TreeSet<>(page.rows());

    try {
      if (replica.getSchema().findDrift().isEmpty()) {
        rows.addAll(
            database.callInSnapshot(() -> ExcludedRowHashes.listBlockingRows(database, catalog)));
      }
    } catch (MalformedDataException e) {
      schedule.requestFullPass(); // The pass discards and restores corrupt row clocks.
    }
    return new DifferencePage(List.copyOf(rows), page.lastRow());
  }

  private static Optional<String> findPostponement(@Nullable Throwable failure) {
    if (failure == null) {
      return Optional.empty();
    }
    RuntimeException cause = Futures.unwrapFailure(failure);
    if (cause instanceof PostponedException) {
      return Optional.ofNullable(cause.getMessage());
    }
    throw cause;
  }

  /** A single round leaves the report to its caller. */
  private void logOutcome(@Nullable ComparisonResult result, @Nullable Throwable failure) {
    String problem =
        failure != null
            ? "cannot compare this site's contents: " + Futures.unwrapFailure(failure).getMessage()
            : Objects.requireNonNull(result).problem();
    if (problem != null && !problem.equals(loggedProblem) && poll != null && !isClosed) {
      LOGGER.warn("{}", problem);
    }
    loggedProblem = problem;
  }
}
