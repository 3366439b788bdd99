package io.syncline.sync.depot;

import io.syncline.sync.runtime.Backoff;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps one link on each gossip ring. It passes over successors that fail or are slow, keeps trying
 * them with backoff, and drops the substitute link when a nearer one is back.
 */
final class NeighborDialer {
  private static final int MAX_BACKOFF_HEARTBEAT_COUNT = 5;

  /** Each further group of this many unreachable successors is retried less often. */
  private static final int SUCCESSORS_PER_BACKOFF_STEP = 8;

  private final Network network;
  private final RandomGenerator random;
  private final Map<Integer, Attempts> attemptsByDepot = new HashMap<>();
  private List<List<Integer>> rings = List.of();

  /** {@link #rings}, followed by the rings among the holders of each partition. */
  private List<List<Integer>> allRings = List.of();

  private long heartbeatCount;

  /** The links that the dialer manages. */
  interface Network {
    boolean isConnected(int depotId);

    /** Starts a connection, which ends in {@link #recordSuccess} or {@link #recordFailure}. */
    void dialDepot(int depotId);

    /** Closes the established outbound links to all other depots. */
    void retainOutboundLinks(Set<Integer> depotIds);
  }

  NeighborDialer(Network network, RandomGenerator random) {
    this.network = network;
    this.random = random;
  }

  void setRings(List<List<Integer>> newRings) {
    setRings(newRings, List.of());
  }

  void setRings(List<List<Integer>> fleetRings, Collection<List<Integer>> holderRings) {
    rings = fleetRings;
    allRings = Stream.concat(fleetRings.stream(), holderRings.stream()).distinct().toList();
  }

  /**
   * Returns the connected successor on each ring of the whole fleet, unless a nearer one is still
   * being tried.
   */
  Set<Integer> selectFleetNeighborIds() {
    return rings.stream()
        .flatMap(successors -> successors.stream().dropWhile(this::isPassedOver).limit(1))
        .filter(network::isConnected)
        .collect(Collectors.toSet());
  }

  private boolean isPassedOver(int depotId) {
    Attempts attempts = attemptsByDepot.get(depotId);
    return !network.isConnected(depotId) && attempts != null && !isRecent(attempts, 1);
  }

  void runHeartbeat() {
    heartbeatCount++;
    dialNeighbors();
  }

  /** Lets the next {@link #dialNeighbors} try every depot without delay. */
  void resetBackoff() {
    attemptsByDepot.values().removeIf(attempts -> !attempts.isDialing);
  }

  void recordSuccess(int depotId) {
    attemptsByDepot.remove(depotId);
  }

  /** Records a lost link, so that a peer that fails each time is not dialed at every heartbeat. */
  void delayNextAttempt(int depotId) {
    if (!attemptsByDepot.containsKey(depotId)) {
      recordFailure(depotId);
    }
  }

  void recordFailure(int depotId) {
    Attempts attempts = attemptsByDepot.computeIfAbsent(depotId, unused -> new Attempts());
    attempts.isDialing = false;
    attempts.failureCount++;
    attempts.lastChangeHeartbeat = heartbeatCount;
    attempts.delayHeartbeats =
        Backoff.computeDelayMillis(attempts.failureCount, 2, MAX_BACKOFF_HEARTBEAT_COUNT, random);
  }

  /**
   * Returns whether a depot's first attempt has run for fewer than {@code maxHeartbeatCount} ticks.
   */
  boolean hasRecentAttempt(int maxHeartbeatCount) {
    return attemptsByDepot.values().stream()
        .anyMatch(attempts -> isRecent(attempts, maxHeartbeatCount));
  }

  /** Returns whether the nearest successor on some ring of the whole fleet is not connected. */
  boolean isNeighborMissing() {
    return rings.stream()
        .anyMatch(successors -> !successors.isEmpty() && !network.isConnected(successors.get(0)));
  }

  /** Returns the failing successors that the rings pass over. */
  List<Integer> listUnreachableDepotIds() {
    return allRings.stream()
        .flatMap(
            successors -> successors.stream().takeWhile(depotId -> !network.isConnected(depotId)))
        .distinct()
        .filter(depotId -> attemptsByDepot.getOrDefault(depotId, new Attempts()).failureCount > 0)
        .sorted()
        .toList();
  }

  void dialNeighbors() {
    Set<Integer> neighborIds = new HashSet<>();
    for (List<Integer> successors : allRings) {
      for (int index = 0; index < successors.size(); index++) {
        int depotId = successors.get(index);
        if (network.isConnected(depotId)) {
          neighborIds.add(depotId);
          break;
        }
        if (isRecent(dialIfDue(depotId, 1 + index / SUCCESSORS_PER_BACKOFF_STEP), 1)) {
          break;
        }
      }
    }
    if (!hasRecentAttempt(1)) {
      network.retainOutboundLinks(neighborIds);
    }
  }

  private Attempts dialIfDue(int depotId, int delayFactor) {
    Attempts attempts = attemptsByDepot.computeIfAbsent(depotId, unused -> new Attempts());
    if (!attempts.isDialing
        && heartbeatCount - attempts.lastChangeHeartbeat
            >= attempts.delayHeartbeats * delayFactor) {
      attempts.isDialing = true;
      attempts.lastChangeHeartbeat = heartbeatCount;
      network.dialDepot(depotId);
    }
    return attempts;
  }

  private boolean isRecent(Attempts attempts, int maxHeartbeatCount) {
    return attempts.isDialing
        && attempts.failureCount == 0
        && heartbeatCount - attempts.lastChangeHeartbeat < maxHeartbeatCount;
  }

  private static final class Attempts {
    boolean isDialing;
    int failureCount;
    long lastChangeHeartbeat;
    long delayHeartbeats;
  }
}
