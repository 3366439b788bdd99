package io.syncline.sync.depot;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.wire.Link;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Admits one running copy of each neighbor. Each start of a depot draws an instance id. A second id
 * is refused, and stops, if the first sends a heartbeat after that handshake. It is only
 * disconnected while older data of the first arrives, which a proxy can deliver long after a crash.
 */
final class ServerInstances {
  /** Without a buffering proxy, the data of a dead process arrives within this many heartbeats. */
  private static final int DRAIN_HEARTBEAT_COUNT = 1;

  /** A running peer sends something within this many heartbeats. */
  private static final int LIVENESS_HEARTBEAT_COUNT = 2;

  private final NodeServices services;
  private final long instanceId;
  private final Map<Link, Long> peerInstanceIds = new LinkedHashMap<>();
  private final CompletableFuture<RuntimeException> refusal = new CompletableFuture<>();

  ServerInstances(NodeServices services) {
    this.services = services;
    instanceId = services.getEnvironment().getRandom().nextLong() | 1;
  }

  long getInstanceId() {
    return instanceId;
  }

  /** Completes when a neighbor refuses this process as a second copy. */
  CompletableFuture<RuntimeException> getRefusal() {
    return refusal;
  }

  /** Takes 0 for a peer whose release sends no id. */
  void recordLink(Link link, long peerInstanceId) {
    peerInstanceIds.keySet().removeIf(Link::isClosed);
    if (peerInstanceId != 0) {
      peerInstanceIds.put(link, peerInstanceId);
    }
  }

  /**
   * Completes with whether another instance of {@code siteId} is connected and running. Fails if
   * that cannot be decided yet.
   */
  CompletableFuture<Boolean> isDuplicate(int siteId, long peerInstanceId) {
    return peerInstanceIds.entrySet().stream()
        .filter(entry -> entry.getValue() != peerInstanceId)
        .map(Map.Entry::getKey)
        .filter(link -> link.isOpen() && link.getPeer().siteId() == siteId)
        .findFirst()
        .map(
            link -> isReceiving(link).thenApply(isReceiving -> isReceiving && confirmRunning(link)))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private boolean confirmRunning(Link link) {
    if (link.getHeartbeatAgeMillis()
        > LIVENESS_HEARTBEAT_COUNT * services.getSettings().heartbeatMillis()) {
      throw Link.createUnreachableError(
          "data of an earlier instance of the peer is still arriving");
    }
    return true;
  }

  private CompletableFuture<Boolean> isReceiving(Link link) {
    return readByteCountAfter(link, DRAIN_HEARTBEAT_COUNT)
        .thenCombine(
            readByteCountAfter(link, DRAIN_HEARTBEAT_COUNT + LIVENESS_HEARTBEAT_COUNT),
            (before, after) -> link.isOpen() && after > before);
  }

  private CompletableFuture<Long> readByteCountAfter(Link link, int heartbeatCount) {
    CompletableFuture<Long> byteCount = new CompletableFuture<>();
    services
        .getEnvironment()
        .getEventLoop()
        .schedule(
            heartbeatCount * services.getSettings().heartbeatMillis(),
            () -> byteCount.complete(link.getConnection().getReceivedByteCount()));
    return byteCount;
  }
}
