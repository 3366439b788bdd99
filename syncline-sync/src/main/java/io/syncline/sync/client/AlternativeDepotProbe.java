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

/** Ends a watching device's connection to an isolated depot once another depot answers. */
final class AlternativeDepotProbe implements DepotDialer.Listener {
  private static final int INTERVAL_HEARTBEAT_COUNT = 30;

  private final NodeServices services;
  private @Nullable DepotDialer dialer;
  private @Nullable Link isolatedLink;
  private int delayHeartbeatCount;

  AlternativeDepotProbe(NodeServices services) {
    this.services = services;
  }

  /** Call once per heartbeat, with a null {@code link} unless the depot is isolated. */
  void runHeartbeat(@Nullable Link link, Supplier<List<Address>> depots) {
    isolatedLink = link;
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
    if (isolatedLink != null && !isolatedLink.getPeer().equals(other.getPeer())) {
      isolatedLink.closeWithFailure(
          Link.createUnreachableError(isolatedLink.getPeer().name() + " reaches no other depot"));
    }
  }

  @Override
  public void onConnectionFailure(DepotDialer.Attempt attempt, RuntimeException failure) {}

  @Override
  public void onNoAddressLeft() {}
}
