package io.syncline.sync.client;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Connects to the first depot that answers. The preferred address has a head start; then the number
 * of concurrent attempts doubles at short intervals, so silent depots cost little time. Beyond
 * {@link #MAX_EARLY_ATTEMPT_COUNT} it grows only at long intervals, because on a slow link the
 * handshakes would delay each other until all time out.
 */
final class DepotDialer {
  /** So many TLS handshakes occupy a link of 64 kbit/s for about a second. */
  private static final int MAX_EARLY_ATTEMPT_COUNT = 16;

  private static final int LATE_GROWTH_HEARTBEAT_COUNT = 4;
  private static final int LATE_GROWTH_FACTOR = 4;

  private final NodeServices services;
  private final Deque<Address> remainingAddresses;
  private final CompletableFuture<Hello.Builder> hello;
  private final Listener listener;
  private final Deque<Attempt> attempts = new ArrayDeque<>();
  private EventLoop.Timer timer = () -> {};
  private int maxAttemptCount = 1;
  private boolean isFinished;

  record Attempt(Address address, OutboundHandshake handshake, long startNanos) {}

  interface Listener {
    /** The other attempts are closed, and their addresses are back in the queue. */
    void onConnection(Attempt attempt);

    void onConnectionFailure(Attempt attempt, RuntimeException failure);

    void onNoAddressLeft();
  }

  /** Consumes {@code remainingAddresses} from its front. */
  DepotDialer(
      NodeServices services,
      Deque<Address> remainingAddresses,
      CompletableFuture<Hello.Builder> hello,
      Listener listener) {
    this.services = services;
    this.remainingAddresses = remainingAddresses;
    this.hello = hello;
    this.listener = listener;
  }

  /** The first address has no head start unless {@code prefersFirst}. */
  void startDialing(boolean prefersFirst) {
    long heartbeatMillis = services.getSettings().heartbeatMillis();
    scheduleGrowth(prefersFirst ? heartbeatMillis * 3 / 4 : heartbeatMillis / 5, 2);
    startAttempts();
  }

  void runHeartbeat(int maxSilentHeartbeatCount) {
    List.copyOf(attempts)
        .forEach(attempt -> attempt.handshake().getLink().runHeartbeat(maxSilentHeartbeatCount));
  }

  void stopDialing() {
    isFinished = true;
    timer.cancel();
    while (!attempts.isEmpty()) {
      Attempt attempt = attempts.removeLast();
      remainingAddresses.addFirst(attempt.address());
      attempt.handshake().getLink().close();
    }
  }

  private void scheduleGrowth(long delayMillis, int factor) {
    timer =
        services
            .getEnvironment()
            .getEventLoop()
            .schedule(delayMillis, () -> raiseAttemptLimit(factor));
  }

  private void raiseAttemptLimit(int factor) {
    maxAttemptCount =
        Math.min(factor * maxAttemptCount, attempts.size() + remainingAddresses.size());
    long heartbeatMillis = services.getSettings().heartbeatMillis();
    if (maxAttemptCount < MAX_EARLY_ATTEMPT_COUNT) {
      scheduleGrowth(heartbeatMillis / 5, 2);
    } else {
      scheduleGrowth(LATE_GROWTH_HEARTBEAT_COUNT * heartbeatMillis, LATE_GROWTH_FACTOR);
    }
    startAttempts();
  }

  private void startAttempts() {
    while (!isFinished && attempts.size() < maxAttemptCount && !remainingAddresses.isEmpty()) {
      Address address = remainingAddresses.removeFirst();
      Attempt attempt =
          new Attempt(
              address,
              new OutboundHandshake(services, address, hello),
              services.getClock().getMonotonicNanos());
      attempts.add(attempt);
      Futures.handleOutcome(
          attempt.handshake().getOpening(),
          unused -> acceptAttempt(attempt),
          failure -> failAttempt(attempt, failure));
    }
    if (!isFinished && attempts.isEmpty()) {
      stopDialing();
      listener.onNoAddressLeft();
    }
  }

  private void acceptAttempt(Attempt attempt) {
    attempts.remove(attempt);
    stopDialing();
    listener.onConnection(attempt);
  }

  private void failAttempt(Attempt attempt, RuntimeException failure) {
    if (attempts.remove(attempt)) {
      listener.onConnectionFailure(attempt, failure);
      startAttempts();
    }
  }
}
