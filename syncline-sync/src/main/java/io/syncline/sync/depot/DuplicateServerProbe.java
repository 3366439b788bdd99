package io.syncline.sync.depot;

import io.syncline.sync.protocol.DuplicateServerException;
import io.syncline.sync.protocol.Link;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Dials the address that a depot last announced, to find a running copy of it before it serves. */
final class DuplicateServerProbe implements Link.Listener {
  private static final int TIMEOUT_HEARTBEAT_COUNT = 2;

  private final NodeServices services;
  private final Address address;
  private final Link link;
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  private DuplicateServerProbe(NodeServices services, Address address) {
    this.services = services;
    this.address = address;
    link = new Link(services.getClock(), services.getCounters(), 0, this);
  }

  /**
   * Fails with {@link DuplicateServerException} if a peer with this site's identity answers. It
   * does not dial {@code listenAddress}, because binding it fails in that case.
   */
  static CompletableFuture<Void> checkNoOtherCopyServes(
      NodeServices services, Address listenAddress) {
    return services.getControl().getView().getDepots().stream()
        .filter(depot -> depot.identity().siteId() == services.getSiteId())
        .flatMap(depot -> Stream.ofNullable(depot.address()))
        .filter(address -> !address.equals(listenAddress))
        .findFirst()
        .map(address -> new DuplicateServerProbe(services, address).dialAddress())
        .orElse(CompletableFuture.completedFuture(null));
  }

  @Override
  public void onOpen() {
    if (link.getPeer().siteId() == services.getSiteId()) {
      result.completeExceptionally(new DuplicateServerException("it answers at " + address));
    }
    link.close();
  }

  @Override
  public void onMessage(Message message) {}

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    result.complete(null);
  }

  private CompletableFuture<Void> dialAddress() {
    link.setConnection(services.getControl().connect(address, link));
    EventLoop.Timer timeout =
        services
            .getEnvironment()
            .getEventLoop()
            .schedule(
                TIMEOUT_HEARTBEAT_COUNT * services.getSettings().heartbeatMillis(), link::close);
    return result.whenComplete((unused, failure) -> timeout.cancel());
  }
}
