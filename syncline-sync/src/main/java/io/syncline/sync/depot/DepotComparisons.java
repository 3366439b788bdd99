package io.syncline.sync.depot;

import io.syncline.core.partition.Partitions;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.PartitionRecords;
import io.syncline.sync.integrity.ComparisonServer;
import io.syncline.sync.integrity.ContentComparer;
import io.syncline.sync.integrity.HistoryFetcher;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.Pruner;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.security.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A depot's two roles in content comparisons: it answers other sites, and compares itself with its
 * neighbors. It fetches collected row clocks over the same kind of connection.
 */
final class DepotComparisons {
  private static final int MAX_REQUIRED_DEPOT_COUNT = 6;

  private final Depot depot;
  private final NodeServices services;
  private final ContentComparer comparer;
  private final ComparisonServer server;
  private final HistoryFetcher historyFetcher;
  private @Nullable PeriodicTask historyPoll;

  /** The log's heads at an earlier heartbeat since which the depot has been in contact. */
  private @Nullable VersionVector awaitedHeads;

  /** The time before which {@link #awaitedHeads} cover what all depots accepted. */
  private long awaitedCompleteMillis;

  private CompletableFuture<Boolean> advance = CompletableFuture.completedFuture(true);
  private int pollCount;
  private boolean hasCollectionFailed;

  DepotComparisons(Depot depot, NodeServices services) {
    this.depot = depot;
    this.services = services;
    comparer = new ContentComparer(services, result -> {});
    historyFetcher = new HistoryFetcher(services, null);
    server =
        new ComparisonServer(
            services,
            comparer,
            () -> depot.getDevices().stream().filter(ServerSession::isInRound).count());
  }

  ComparisonServer getServer() {
    return server;
  }

  ContentComparer getComparer() {
    return comparer;
  }

  void start() {
    comparer.open();
    historyPoll =
        new PeriodicTask(
            services.getEnvironment().getEventLoop(),
            services.getSettings().heartbeatMillis(),
            this::runHeartbeat);
    comparer.startPolling(this::choosePeers);
  }

  /** Takes the stop of the rest of the depot. */
  CompletableFuture<Void> close(Supplier<CompletableFuture<Void>> depotStop) {
    if (historyPoll != null) {
      historyPoll.cancel();
      historyPoll = null;
    }
    historyFetcher.close();
    return comparer.close(() -> CompletableFuture.allOf(server.close(), depotStop.get()));
  }

  private void runHeartbeat() {
    historyFetcher.runHeartbeat();
    if (!depot.getClockMonitor().allowsRetention()
        || depot.getGossip().isIsolated()
        || depot.getReadiness().getUnavailableReason() != null) {
      awaitedHeads = null;
    } else if (advance.isDone()
        && (awaitedHeads == null || services.getApplier().getApplied().covers(awaitedHeads))) {
      if (awaitedHeads != null) {
        advance =
            new Pruner(services)
                .advanceHorizon(awaitedCompleteMillis)
                .thenCompose(unused -> new Pruner(services).finishCollection())
                .handle((unused, failure) -> logCollectionFailure(failure));
      }
      awaitedHeads = services.getLog().getHeads().createCopy();
      awaitedCompleteMillis = depot.getGossip().computeCompleteMillis();
    }
  }

  /** Logs {@code failure} unless the previous attempt failed too, and returns whether it is set. */
  private boolean logCollectionFailure(@Nullable Throwable failure) {
    if (failure != null && !hasCollectionFailed && historyPoll != null) {
      LoggerFactory.getLogger(DepotComparisons.class)
          .warn("cannot collect old row clocks: {}", Futures.unwrapFailure(failure).getMessage());
    }
    hasCollectionFailed = failure != null;
    return hasCollectionFailed;
  }

  /**
   * Returns the connected neighbors that cover this depot, each first in turn; empty while the
   * depot has other work.
   */
  private Optional<List<Address>> choosePeers() {
    Gossip gossip = depot.getGossip();
    if (server.isBusy(comparer.isUrgent())
        || gossip.isIsolated(Partitions.SHARED_ID)
        || depot.getReadiness().getUnavailableReason() != null) {
      return Optional.empty();
    }
    List<Address> addresses = new ArrayList<>();
    services.getControl().getView().listCoveringDepots().stream()
        .filter(peer -> gossip.isConnected(peer.identity().siteId()))
        .flatMap(peer -> Stream.ofNullable(peer.address()))
        .forEach(addresses::add);
    if (addresses.isEmpty() && gossip.isIsolated(PartitionRecords.FULL_COPY_ID)) {
      return Optional.empty(); // Without a peer, a part would count as compared.
    }
    Collections.rotate(addresses, pollCount++);
    comparer.setRequiredDepots(listRequiredDepots());
    return Optional.of(addresses);
  }

  /**
   * Neighbors can share a damage, so every depot compares with headquarters too, and headquarters
   * with several depots.
   */
  private List<Address> listRequiredDepots() {
    boolean isHeadquarters = services.getSite().getIdentity().role() == Role.HEADQUARTERS;
    return services.getControl().getView().listCoveringDepots().stream()
        .filter(peer -> (peer.identity().role() == Role.HEADQUARTERS) != isHeadquarters)
        .sorted(
            Comparator.comparing(peer -> !depot.getGossip().isConnected(peer.identity().siteId())))
        .flatMap(peer -> Stream.ofNullable(peer.address()))
        .limit(MAX_REQUIRED_DEPOT_COUNT)
        .toList();
  }
}
