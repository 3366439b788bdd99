package io.syncline.sync.client;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.wire.Link;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ends a new link soon after its depot has missed one heartbeat, but only if another depot answers
 * meanwhile. So a stall of the device's own network ends no link.
 */
final class SilentDepotProbe implements DepotDialer.Listener {
  private static final int POLLS_PER_HEARTBEAT = 10;
  private static final int MAX_SILENT_POLL_COUNT = 15;

  /** By then the backlog has arrived, and leaving a slow depot could discard a snapshot's build. */
  private static final int MAX_POLL_COUNT = 10 * POLLS_PER_HEARTBEAT;

  private final NodeServices services;
  private final Link link;
  private final Deque<Address> remainingAddresses;
  private final int maxSilentPollCount;
  private final PeriodicTask poller;
  private @Nullable DepotDialer dialer;
  private long receivedByteCount;
  private int pollCount;
  private int silentPollCount;

  /** Starts polling. Moves the address that answers to the front of {@code remainingAddresses}. */
  SilentDepotProbe(
      NodeServices services,
      Link link,
      Deque<Address> remainingAddresses,
      int latencyHeartbeatCount) {
    maxSilentPollCount = MAX_SILENT_POLL_COUNT + latencyHeartbeatCount * POLLS_PER_HEARTBEAT;
    this.services = services;
    this.link = link;
    this.remainingAddresses = remainingAddresses;
    poller =
        new PeriodicTask(
            services.getEnvironment().getEventLoop(),
            Math.max(1, services.getSettings().heartbeatMillis() / POLLS_PER_HEARTBEAT),
            this::pollLink);
  }

  void stopProbe() {
    poller.cancel();
    stopDialing();
  }

  @Override
  public void onConnection(DepotDialer.Attempt attempt) {
    Link other = attempt.handshake().getLink();
    other.close();
    if (link.isOpen() && isSilent() && !link.getPeer().equals(other.getPeer())) {
      remainingAddresses.remove(attempt.address());
      remainingAddresses.addFirst(attempt.address());
      link.closeWithFailure(
          Link.createUnreachableError(
              "it missed a heartbeat, and " + other.getPeer().name() + " answers"));
    }
  }

  @Override
  public void onConnectionFailure(DepotDialer.Attempt attempt, RuntimeException failure) {}

  @Override
  public void onNoAddressLeft() {}

  /** Counting polls keeps a pause of this process from being attributed to the depot. */
  private void pollLink() {
    if (!link.isOpen() || ++pollCount > MAX_POLL_COUNT) {
      stopProbe();
    } else if (!isSilent()) {
      receivedByteCount = link.getConnection().getReceivedByteCount();
      silentPollCount = 0;
      stopDialing();
    } else if (++silentPollCount == maxSilentPollCount) {
      dialer =
          new DepotDialer(
              services, new ArrayDeque<>(remainingAddresses), new CompletableFuture<>(), this);
      dialer.startDialing(false);
    }
  }

  private boolean isSilent() {
    return link.getConnection().getReceivedByteCount() == receivedByteCount
        && !link.hasPendingInput();
  }

  private void stopDialing() {
    if (dialer != null) {
      dialer.stopDialing();
      dialer = null;
    }
  }
}
