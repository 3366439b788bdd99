package io.syncline.sync.integrity;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.ScanPosition;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.ComparisonReply;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Compares the suspect rows and then each due part. Confined to the event loop; use an instance
 * once.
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
  private final List<Supplier<ComparisonConnection>> depots = new ArrayList<>();
  private final Map<Address, ComparisonConnection> connections = new LinkedHashMap<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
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
      List<Address> addresses,
      Resolution resolution,
      boolean awaitsMerge) {
    this.services = services;
    this.reader = reader;
    this.writer = writer;
    this.schedule = schedule;
    this.resolution = resolution;
    this.awaitsMerge = awaitsMerge;
    structure = new StructureCheck(services, reader);
    addresses.stream()
        .distinct()
        .limit(MAX_DEPOT_COUNT)
        .forEach(address -> depots.add(() -> getConnection(address)));
  }

  long getComparedByteCount() {
    return comparedByteCount;
  }

  /** Fails with {@link PostponedException} if the first depot stops answering. */
  CompletableFuture<Void> start(Set<RowReference> suspectRows, boolean isPartDue) {
    Futures.handleOutcome(
        reconcileRows(suspectRows), unused -> continueRun(isPartDue), this::handleFailure);
    return end.whenComplete(
        (unused, failure) -> connections.values().forEach(ComparisonConnection::close));
  }

  void cancel() {
    end.completeExceptionally(new PostponedException("the sync was stopped"));
  }

  private void continueRun(boolean isPartDue) {
    if (isPartDue && !end.isDone()) {
      Futures.handleOutcome(
          comparePart(schedule.getPosition()), this::continueRun, this::handleFailure);
    } else {
      end.complete(null);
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

  /** Completes with whether another part is due. A part is repeated until it needs no repair. */
  private CompletableFuture<Boolean> comparePart(ScanPosition start) {
    long initialRepairCount = writer.getRepairedRowCount();
    return exchangePart(start)
        .thenCompose(
            exchange -> {
              LocalPart part = exchange.getKey();
              return structure
                  .checkTables(part)
                  .thenCompose(
                      hasRebuiltIndex ->
                          hasRebuiltIndex
                              ? CompletableFuture.completedFuture(true)
                              : findDifferingRows(part, exchange.getValue())
                                  .thenCompose(this::reconcileRows)
                                  .thenCompose(
                                      unused ->
                                          writer.getRepairedRowCount() > initialRepairCount
                                              ? CompletableFuture.completedFuture(true)
                                              : finishPart(part)));
            });
  }

  private CompletableFuture<Map.Entry<LocalPart, ComparisonReply>> exchangePart(
      ScanPosition start) {
    LongFunction<CompletableFuture<LocalPart>> partReader =
        collectedClock ->
            reader.submit(replica -> LocalPart.readPart(replica, start, collectedClock));
    return depots.isEmpty()
        ? partReader
            .apply(0)
            .thenApply(part -> Map.entry(part, ComparisonReply.getDefaultInstance()))
        : depots.get(0).get().exchangeContents(partReader, LocalPart::request);
  }

  private CompletableFuture<Set<RowReference>> findDifferingRows(
      LocalPart part, ComparisonReply reply) {
    Set<RowReference> rows = new TreeSet<>();
    reply.getDisputedRowsList().forEach(row -> rows.add(ComparisonMessages.decodeReference(row)));
    long bucketBits = depots.isEmpty() ? 0 : part.findDifferingBuckets(reply);
    if (bucketBits == 0) {
      return CompletableFuture.completedFuture(rows);
    }
    return depots
        .get(0)
        .get()
        .sendRequest(part.createListRequest(bucketBits))
        .thenApply(
            listing -> {
              rows.addAll(part.findDifferingRows(bucketBits, listing));
              return rows;
            });
  }

  private CompletableFuture<Void> reconcileRows(Set<RowReference> rows) {
    return depots.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : new RowReconciler(reader, writer, depots, findHeadquarters(), resolution)
            .reconcileRows(rows);
  }

  private Optional<Supplier<ComparisonConnection>> findHeadquarters() {
    return services.getControl().getView().getDepots().stream()
        .filter(
            depot ->
                depot.identity().role() == Role.HEADQUARTERS
                    && depot.identity().siteId() != services.getSiteId())
        .flatMap(depot -> Stream.ofNullable(depot.address()))
        .findFirst()
        .map(address -> () -> getConnection(address));
  }

  private CompletableFuture<Boolean> finishPart(LocalPart part) {
    comparedByteCount += part.byteCount();
    return reader.submit(
        replica -> {
          schedule.recordPart(part);
          return schedule.isPartDue();
        });
  }

  private ComparisonConnection getConnection(Address address) {
    if (end.isDone()) {
      throw new PostponedException("the sync was stopped");
    }
    ComparisonConnection connection =
        connections.computeIfAbsent(address, unused -> new ComparisonConnection(services, address));
    connection.setAwaitsMerge(awaitsMerge);
    return connection;
  }
}
