package io.syncline.sync.client;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.wire.Link;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a watching device's connection to a depot that cannot serve it fully, once another depot
 * answers.
 */
final class AlternativeDepotProbe implements DepotDialer.Listener {
  private static final int INTERVAL_HEARTBEAT_COUNT = 30;

  private final NodeServices services;
  private @Nullable DepotDialer dialer;
  private @Nullable Link currentLink;
  private String reason = "";
  private int delayHeartbeatCount;

  AlternativeDepotProbe(NodeServices services) {
    this.services = services;
  }

  /**
   * Call once per heartbeat, with a null {@code link} unless there is a {@code reason} to leave its
   * depot.
   */
  void runHeartbeat(@Nullable Link link, String reason, Supplier<List<Address>> depots) {
    this.reason = reason;
    currentLink = link;
    delayHeartbeatCount = Math.max(0, delayHeartbeatCount - 1);
    if (link == null || delayHeartbeatCount == 0) {
      stopProbe();
    }
    if (link != null && delayHeartbeatCount == 0) {
      delayHeartbeatCount = INTERVAL_HEARTBEAT_COUNT;
      Deque<Address> addresses = new ArrayDeque<>(depots.get());
      addresses.remove(link.getConnection().getRemoteAddress());
      dialer = new DepotDialer(services, addresses, new CompletableFuture<>(), this);
      dialer.startDialing(true);
    }
  }

  void stopProbe() {
    if (dialer != null) {
      dialer.stopDialing();
      dialer = null;
    }
  }

  @Override
  public void onConnection(DepotDialer.Attempt attempt) {
    Link other = attempt.handshake().getLink();
    other.close();
    if (currentLink != null && !currentLink.getPeer().equals(other.getPeer())) {
      currentLink.closeWithFailure(
          Link.createUnreachableError(currentLink.getPeer().name() + " " + reason));
    }
  }

  @Override
  public void onConnectionFailure(DepotDialer.Attempt attempt, RuntimeException failure) {}

  @Override
  public void onNoAddressLeft() {}
}
