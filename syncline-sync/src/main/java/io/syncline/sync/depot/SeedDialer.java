package io.syncline.sync.depot;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * While a depot reaches no peer, exchanges control records with the addresses given at its
 * enrollment. It may know no announced address yet, or only outdated ones.
 */
final class SeedDialer {
  private static final int RETRY_HEARTBEAT_COUNT = 5;

  private final NodeServices services;
  private final Runnable listener;
  private @Nullable String lastFailure;
  private int attemptCount;
  private int heartbeatCount;
  private boolean isDialing;

  /** Calls {@code listener} after each attempt. */
  SeedDialer(NodeServices services, Runnable listener) {
    this.services = services;
    this.listener = listener;
  }

  /** Call once per heartbeat while the depot is isolated. */
  void runHeartbeat() {
    if (++heartbeatCount >= RETRY_HEARTBEAT_COUNT) {
      dialNextSeed();
    }
  }

  /** Returns whether the first attempt is still worth waiting for. */
  boolean isConnecting() {
    return isDialing && attemptCount == 1 && heartbeatCount < RETRY_HEARTBEAT_COUNT;
  }

  void dialNextSeed() {
    List<Address> seeds =
        new ArrayList<>(services.getSite().getControlStore().getEnrollmentAddresses());
    services.getControl().getView().getDepots().forEach(depot -> seeds.remove(depot.address()));
    if (!isDialing && !seeds.isEmpty()) {
      isDialing = true;
      heartbeatCount = 0;
      Futures.handleOutcome(
          services
              .getControl()
              .openSession(seeds.get(attemptCount++ % seeds.size()))
              .thenAccept(Connection::close),
          unused -> finishAttempt(),
          failure -> {
            if (!Objects.equals(failure.getMessage(), lastFailure)) {
              LoggerFactory.getLogger(SeedDialer.class)
                  .warn("cannot reach the depot named at enrollment: {}", failure.getMessage());
            }
            lastFailure = failure.getMessage();
            finishAttempt();
          });
    }
  }

  private void finishAttempt() {
    isDialing = false;
    listener.run();
  }
}
