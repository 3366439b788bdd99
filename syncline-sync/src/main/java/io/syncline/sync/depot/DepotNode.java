package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.TransferProgress;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A running depot or headquarters. All methods can be called from any thread. */
public final class DepotNode implements AutoCloseable {
  private final EventLoop eventLoop;
  private final Depot depot;
  private final Address address;
  private @Nullable CompletableFuture<Void> stopped;

  private DepotNode(EventLoop eventLoop, Depot depot, Address address) {
    this.eventLoop = eventLoop;
    this.depot = depot;
    this.address = address;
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
                openDepot(
                    new NodeServices(environment, site, settings),
                    listenAddress,
                    advertisedAddress));
  }

  /** Returns the bound address, with the chosen port if port 0 was requested. */
  public Address getAddress() {
    return address;
  }

  /** Returns figures that are at most one heartbeat old. Does not block. */
  public DepotStats getStats() {
    return depot.getStats();
  }

  /** Closes every connection, and completes when the node's files are closed. Idempotent. */
  public CompletableFuture<Void> stop() {
    return eventLoop.startOperation(
        () -> {
          stopped = stopped == null ? depot.stop() : stopped;
          return stopped;
        });
  }

  /** Blocks until {@link #stop} completes, so it must not run on the event loop. */
  @Override
  public void close() {
    Futures.awaitResult(stop());
  }

  private static CompletableFuture<DepotNode> openDepot(
      NodeServices services, Address listenAddress, @Nullable Address advertisedAddress) {
    return services
        .restoreMissingDatabase(services.getSite().getDepotAddresses(), TransferProgress.NONE)
        .thenCompose(unused -> services.alignLog(false))
        .thenCompose(unused -> services.getApplier().readState())
        .thenCompose(unused -> services.getLog().submitRead(StreamLog::getClockAgreementMillis))
        .thenCompose(
            agreementMillis ->
                listen(
                    services,
                    new Depot(services, agreementMillis),
                    listenAddress,
                    advertisedAddress))
        .exceptionallyCompose(
            failure ->
                services.close().thenCompose(unused -> CompletableFuture.failedFuture(failure)));
  }

  private static CompletableFuture<DepotNode> listen(
      NodeServices services,
      Depot depot,
      Address listenAddress,
      @Nullable Address advertisedAddress) {
    return services
        .getControl()
        .listen(listenAddress, depot::acceptConnection)
        .thenApply(
            listener -> {
              services
                  .getControl()
                  .announceAddress(
                      advertisedAddress != null ? advertisedAddress : listener.getAddress());
              depot.start();
              return new DepotNode(
                  services.getEnvironment().getEventLoop(), depot, listener.getAddress());
            });
  }
}
