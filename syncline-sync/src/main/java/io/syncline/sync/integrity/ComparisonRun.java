package io.syncline.sync.integrity;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.protocol.BackgroundScheduler;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the suspect rows, each due part, the {@link PendingRanges} and the {@link RepairedRows}.
 * Confined to the event loop; use an instance once.
 */
final class ComparisonRun {
  /**
   * With this site, two depots that agree are a majority. A third replaces one that does not
   * answer.
   */
  private static final int MAX_DEPOT_COUNT = 3;

  private final NodeServices services;
  private final StorageWorker<Replica> reader;
  private final RepairWriter writer;
  private final ComparisonSchedule schedule;
  private final StructureCheck structure;
  private final Resolution resolution;
  private final boolean awaitsMerge;
  private final boolean isUrgent;
  private final List<Address> depots;
  private final PendingRanges pendingRanges;
  private final RepairedRows repairedRows;
  private final Set<Address> postponingDepots = new HashSet<>();
  private final Map<Address, ComparisonConnection> connections = new LinkedHashMap<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private BooleanSupplier shouldYield = () -> false;
  private long comparedByteCount;

  /**
   * Without {@code addresses}, the run only checks the structure of the file. With {@code
   * awaitsMerge}, a depot that is still merging delays the run instead of postponing it.
   */
  ComparisonRun(
      NodeServices services,
      StorageWorker<Replica> reader,
      RepairWriter writer,
      ComparisonSchedule schedule,
      PendingRanges pendingRanges,
      RepairedRows repairedRows,
      List<Address> addresses,
      Resolution resolution,
      boolean awaitsMerge) {
    this.services = services;
    this.reader = reader;
    this.writer = writer;
    this.schedule = schedule;
    this.resolution = resolution;
    this.awaitsMerge = awaitsMerge;
    isUrgent = schedule.isUrgent();
    structure = new StructureCheck(services, reader);
    this.pendingRanges = pendingRanges;
    this.repairedRows = repairedRows;
    depots = addresses.stream().distinct().limit(MAX_DEPOT_COUNT).toList();
  }

  /** Ends the run before a part if {@code condition} holds. */
  void setYieldCondition(BooleanSupplier condition) {
    shouldYield = condition;
  }

  long getComparedByteCount() {
    return comparedByteCount;
  }

  /**
   * Compares {@code suspectRows}, and then the unresolved rows after {@code lastRow} unless it is
   * null. Fails with {@link PostponedException} if the first depot stops answering.
   */
  CompletableFuture<Void> start(
      Set<RowReference> suspectRows, @Nullable RowReference lastRow, boolean isPartDue) {
    Futures.handleOutcome(
        reconcilePages(suspectRows, lastRow),
        unused -> continueRun(isPartDue),
        this::handleFailure);
    return end.whenComplete(
        (unused, failure) -> connections.values().forEach(ComparisonConnection::close));
  }

  private CompletableFuture<Void> reconcilePages(
      Set<RowReference> rows, @Nullable RowReference lastRow) {
    CompletableFuture<Void> work = reconcileRows(rows, depots);
    return lastRow == null
        ? work
        : work.thenCompose(
                unused ->
                    reader.submit(
                        replica ->
                            new Differences(replica.getDatabase())
                                .readUnresolved(replica.getSchema().getCatalog(), lastRow)))
            .thenCompose(page -> reconcilePages(new TreeSet<>(page.rows()), page.lastRow()));
  }

  void cancel() {
    end.completeExceptionally(new PostponedException("the sync was stopped"));
  }

  private void continueRun(boolean isPartDue) {
    if (isPartDue && shouldYield.getAsBoolean()) {
      end.complete(null);
    } else if (isPartDue && !end.isDone()) {
      Futures.handleOutcome(
          comparePart(schedule.getPosition(), ScanPosition.END, depots)
              .thenCompose(
                  part ->
                      part.isEmpty()
                          ? CompletableFuture.completedFuture(true)
                          : finishPart(part.get())),
          this::continueRun,
          this::handleFailure);
    } else {
      services.getBackgroundScheduler().recordCompletion(BackgroundScheduler.Job.COMPARISON);
      Futures.handleOutcome(
          comparePendingRanges().thenCompose(unused -> compareRepairedRows()),
          end::complete,
          this::handleFailure);
    }
  }

  private void handleFailure(RuntimeException failure) {
    if (!(failure instanceof MalformedDataException)) {
      end.completeExceptionally(failure);
      return;
    }
    Futures.handleOutcome(
        structure.discardCorruptClocks(schedule),
        hasDiscarded -> {
          if (!hasDiscarded) {
            throw failure;
          }

          continueRun(true);
        },
        end::completeExceptionally);
  }

  /** Completes with empty if the part needed a repair, and must be compared again. */
  private CompletableFuture<Optional<LocalPart>> comparePart(
      ScanPosition start, ScanPosition limit, List<Address> peers) {
    long initialRepairCount = writer.getRepairedRowCount();
    return exchangePart(start, limit, peers)
        .thenCompose(
            exchange -> {
              LocalPart part = exchange.getKey();
              return structure
                  .checkTables(part)
                  .thenCompose(
                      hasRebuiltIndex ->
                          hasRebuiltIndex
                              ? CompletableFuture.completedFuture(Optional.empty())
                              : findDifferingRows(part, exchange.getValue(), peers)
                                  .thenCompose(rows -> reconcileRows(rows, peers))
                                  .thenApply(
                                      unused ->
                                          writer.getRepairedRowCount() > initialRepairCount
                                              ? Optional.empty()
                                              : Optional.of(part)));
            });
  }

  private CompletableFuture<Void> compareRepairedRows() {
    return tryEachDepot(
        repairedRows.selectNextDepots(),
        depot ->
            reconcileRows(repairedRows.getRows(), List.of(depot))
                .thenRun(() -> repairedRows.recordComparison(depot)));
  }

  private CompletableFuture<Void> tryEachDepot(
      List<Address> addresses, Function<Address, CompletableFuture<Void>> comparison) {
    CompletableFuture<Void> work = CompletableFuture.completedFuture(null);
    for (Address depot : addresses) {
      work =
          work.thenCompose(unused -> comparison.apply(depot))
              .exceptionally(
                  failure -> {
                    PostponedException.checkPostponed(failure);
                    postponingDepots.add(depot);
                    return null;
                  });
    }
    return work;
  }

  private CompletableFuture<Void> comparePendingRanges() {
    return tryEachDepot(pendingRanges.listDepots(), this::comparePendingRanges);
  }

  private CompletableFuture<Void> comparePendingRanges(Address depot) {
    PendingRanges.ScanRange range = pendingRanges.findNextRange(depot).orElse(null);
    if (range == null || postponingDepots.contains(depot)) {
      return CompletableFuture.completedFuture(null);
    }
    return comparePart(range.start(), range.end(), List.of(depot))
        .thenCompose(
            part -> {
              part.ifPresent(compared -> pendingRanges.advanceRange(depot, compared.end()));
              return comparePendingRanges(depot);
            });
  }

  private CompletableFuture<Map.Entry<LocalPart, ComparisonReply>> exchangePart(
      ScanPosition start, ScanPosition limit, List<Address> peers) {
    LongFunction<CompletableFuture<LocalPart>> partReader =
        collectedClock ->
            reader.submit(replica -> LocalPart.readPart(replica, start, limit, collectedClock));
    return peers.isEmpty()
        ? partReader
            .apply(0)
            .thenApply(part -> Map.entry(part, ComparisonReply.getDefaultInstance()))
        : getConnection(peers.get(0)).exchangeContents(partReader, LocalPart::request);
  }

  private CompletableFuture<Set<RowReference>> findDifferingRows(
      LocalPart part, ComparisonReply reply, List<Address> peers) {
    Set<RowReference> rows = new TreeSet<>();
    reply.getDisputedRowsList().forEach(row -> rows.add(ComparisonMessages.decodeReference(row)));
    long bucketBits = peers.isEmpty() ? 0 : part.findDifferingBuckets(reply);
    if (bucketBits == 0) {
      return CompletableFuture.completedFuture(rows);
    }
    return getConnection(peers.get(0))
        .sendRequest(part.createListRequest(bucketBits))
        .thenApply(
            listing -> {
              rows.addAll(part.findDifferingRows(bucketBits, listing));
              return rows;
            });
  }

  private CompletableFuture<Void> reconcileRows(Set<RowReference> rows, List<Address> peers) {
    if (peers.isEmpty() || rows.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    List<DepotInfo> otherDepots =
        services.getControl().getView().listCoveringDepots().stream()
            .filter(depot -> depot.identity().siteId() != services.getSiteId())
            .toList();
    return new RowReconciler(reader, writer, this::getConnection, otherDepots, resolution)
        .reconcileRows(rows, peers, pendingRanges.listDepots());
  }

  /** Completes with whether another part is due. */
  private CompletableFuture<Boolean> finishPart(LocalPart part) {
    comparedByteCount += part.byteCount();
    if (!depots.isEmpty()) {
      pendingRanges.addPart(part, depots.get(0));
    }
    return comparePendingRanges()
        .thenCompose(
            unused ->
                reader.submit(
                    replica -> {
                      schedule.recordPart(part);
                      return schedule.isPartDue();
                    }));
  }

  private ComparisonConnection getConnection(Address address) {
    if (end.isDone()) {
      throw new PostponedException("the sync was stopped");
    }
    ComparisonConnection connection =
        connections.computeIfAbsent(address, unused -> new ComparisonConnection(services, address));
    connection.setAwaitsMerge(awaitsMerge);
    connection.setUrgent(isUrgent);
    return connection;
  }
}
