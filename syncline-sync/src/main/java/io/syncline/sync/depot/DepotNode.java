package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.bootstrap.SnapshotCatchUp;
import io.syncline.sync.node.NodeSupervisor;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.DuplicateServerException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A running depot or headquarters. All methods can be called from any thread. */
public final class DepotNode implements AutoCloseable {
  private final EventLoop eventLoop;
  private final @Nullable Address advertisedAddress;
  private final CompletableFuture<RuntimeException> fatalFailure = new CompletableFuture<>();
  private final NodeSupervisor<Depot> supervisor;
  private volatile Address address;
  private volatile @Nullable Depot depot;

  private DepotNode(
      Environment environment,
      Site site,
      SyncSettings settings,
      Address listenAddress,
      @Nullable Address advertisedAddress) {
    eventLoop = environment.getEventLoop();
    address = listenAddress;
    this.advertisedAddress = advertisedAddress;
    supervisor = new NodeSupervisor<>(environment, site, settings, new DepotLifecycle());
  }

  /**
   * Starts a depot, and completes when it listens. It may still be catching up; devices that
   * connect meanwhile wait. The node does not close {@code site}.
   *
   * @param advertisedAddress where peers reach it; null for the bound address
   */
  public static CompletableFuture<DepotNode> start(
      Environment environment,
      Site site,
      SyncSettings settings,
      Address listenAddress,
      @Nullable Address advertisedAddress) {
    if (!site.getIdentity().role().isDepot()) {
      return CompletableFuture.failedFuture(
          new SynclineException(
              Text.format(
                  "%s cannot serve; use 'syncline sync', or enroll a site with --role depot",
                  site.getIdentity())));
    }
    return environment
        .getEventLoop()
        .startOperation(
            () ->
                new DepotNode(environment, site, settings, listenAddress, advertisedAddress)
                    .awaitStart());
  }

  /** Returns the bound address, with the chosen port if port 0 was requested. */
  public Address getAddress() {
    return address;
  }

  /** Returns figures that are at most one heartbeat old. Does not block. */
  public DepotStats getStats() {
    return Objects.requireNonNull(depot).getStats();
  }

  /** Completes once the depot has ended its running merge. Fails while it reopens its files. */
  public CompletableFuture<DepotProgress> readProgress() {
    return eventLoop.startOperation(() -> Objects.requireNonNull(depot).readProgress());
  }

  /** Completes with the cause if the depot stops by itself, because it must not or cannot serve. */
  public CompletableFuture<RuntimeException> getFatalFailure() {
    return fatalFailure;
  }

  /** Closes every connection, and completes when the node's files are closed. Idempotent. */
  public CompletableFuture<Void> stop() {
    return eventLoop.startOperation(supervisor::stop);
  }

  /** Blocks until {@link #stop} completes, so it must not run on the event loop. */
  @Override
  public void close() {
    Futures.awaitResult(stop());
  }

  private CompletableFuture<DepotNode> awaitStart() {
    return supervisor
        .getNode()
        .thenApply(
            started -> {
              supervisor.startPeriodicChecks();
              Depot.runInBackground(supervisor.getStartFailure().thenAccept(this::stopWithFailure));
              return this;
            });
  }

  /** Does not dial the listen address, because binding it fails if a copy serves there. */
  private CompletableFuture<Void> checkNoOtherCopyServes(NodeServices services) {
    Address announcedAddress = services.getControl().getView().findAddress(services.getSiteId());
    if (announcedAddress == null || announcedAddress.equals(address)) {
      return CompletableFuture.completedFuture(null);
    }
    return services
        .getControl()
        .isServedAt(announcedAddress)
        .thenAccept(
            isServed -> {
              if (isServed) {
                throw new DuplicateServerException("it answers at " + announcedAddress);
              }
            });
  }

  private void stopIfRevoked(NodeServices services) {
    try {
      services.getSite().getControlStore().checkNotRevoked();
    } catch (SynclineException e) {
      stopWithFailure(e);
    }
  }

  private void stopWithFailure(RuntimeException failure) {
    Depot.runInBackground(stop());
    fatalFailure.complete(failure);
  }

  private final class DepotLifecycle implements NodeSupervisor.Lifecycle<Depot> {
    @Override
    public CompletableFuture<Depot> startNode(NodeServices services) {
      services.getControl().addListener(() -> stopIfRevoked(services));
      return services
          .getControl()
          .refreshView()
          .thenRun(services.getSite().getControlStore()::checkNotRevoked)
          .thenCompose(unused -> checkNoOtherCopyServes(services))
          .thenCompose(
              unused ->
                  SnapshotCatchUp.restoreMissingDatabase(
                      services, services.getSite().getDepotAddresses(), TransferProgress.NONE))
          .thenCompose(unused -> services.alignLog(false))
          .thenCompose(unused -> services.getApplier().readState())
          .thenCompose(
              unused ->
                  services.getReplica().submit(replica -> replica.getOutbox().findLastClockCheck()))
          .thenCompose(
              check ->
                  services
                      .getLog()
                      .submitRead(
                          log ->
                              ClockMonitor.StoredState.readState(
                                  log, services.getSite(), check.orElse(null))))
          .thenCompose(
              clockState ->
                  services
                      .getLog()
                      .submitRead(ClockDisputes.StoredState::readState)
                      .thenApply(refused -> new Depot(services, clockState, refused)))
          .thenCompose(depot -> listen(services, depot));
    }

    @Override
    public void requestFullComparison(Depot node) {
      node.getComparisons().getComparer().requestFullPass();
    }

    @Override
    public CompletableFuture<Void> stopNode(Depot node) {
      return node.getComparisons().close(node::stop);
    }

    private CompletableFuture<Depot> listen(NodeServices services, Depot started) {
      return services
          .getControl()
          .listen(address, started::acceptConnection)
          .thenApply(
              listener -> {
                address = listener.getAddress();
                depot = started;
                services
                    .getControl()
                    .announceAddress(advertisedAddress != null ? advertisedAddress : address);
                Depot.runInBackground(
                    started
                        .getGossip()
                        .getInstances()
                        .getRefusal()
                        .thenAccept(DepotNode.this::stopWithFailure));
                started.getComparisons().start();
                started.start();
                return started;
              });
    }
  }
}
