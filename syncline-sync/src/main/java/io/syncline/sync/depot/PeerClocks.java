package io.syncline.sync.depot;

import io.syncline.core.clock.MachineState;
import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockSkewException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The latest comparison of this depot's clock with each other site's, since its last step. */
final class PeerClocks {
  /** Longer than the longest delay between two attempts to reach a neighbor. */
  static final int RETRY_HEARTBEAT_COUNT = 30;

  /** Bounds the work per handshake. No rule needs more devices with one result. */
  private static final int MAX_DEVICE_COUNT = 32;

  private final Map<Integer, Agreement> agreements = new TreeMap<>();
  private final Map<Integer, Disagreement> depotDisagreements = new TreeMap<>();
  private final Map<Integer, Disagreement> deviceDisagreements = new TreeMap<>();
  private final Set<Integer> steadyDepotIds = new TreeSet<>();
  private long heartbeatCount;

  /** A site whose clock is within five minutes of this depot's. */
  record Agreement(int siteId, Role role, ClockContinuity continuity) {
    boolean isSteady() {
      return continuity == ClockContinuity.STEADY;
    }

    /** A clock that has stepped can have taken its time from the same source as this depot's. */
    boolean isWitness() {
      return continuity != ClockContinuity.STEPPED;
    }
  }

  /**
   * A site with another time.
   *
   * @param offsetMillis this depot's time minus that site's
   * @param canHaveResumedFast whether a device has slept long enough to gain the offset
   * @param refusal how that site refused this depot; null for a device
   */
  record Disagreement(
      long offsetMillis,
      ClockContinuity continuity,
      boolean isHeadquarters,
      boolean canHaveResumedFast,
      @Nullable ClockSkewException refusal,
      long heartbeatCount) {
    boolean isSteady() {
      return continuity == ClockContinuity.STEADY;
    }

    boolean isWitness() {
      return continuity != ClockContinuity.STEPPED;
    }
  }

  void recordAgreement(Agreement agreement) {
    if (agreement.role.isDepot()
        && agreement.isSteady()
        && !agreements.containsKey(agreement.siteId)) {
      steadyDepotIds.add(agreement.siteId);
    }
    removeSite(agreement.siteId);
    if (agreement.role.isDepot()
        || countAgreements(other -> other.continuity == agreement.continuity) < MAX_DEVICE_COUNT) {
      agreements.put(agreement.siteId, agreement);
    }
  }

  void recordRefusingDepot(int depotId, Role role, ClockSkewException refusal) {
    removeSite(depotId);
    depotDisagreements.put(
        depotId,
        new Disagreement(
            refusal.getOffsetMillis(),
            refusal.getPeerContinuity(),
            role == Role.HEADQUARTERS,
            false,
            refusal,
            heartbeatCount));
  }

  void recordRefusedDevice(
      int siteId, long offsetMillis, ClockContinuity continuity, long sleepMillis) {
    boolean canHaveResumedFast = MachineState.canGainInSleep(-offsetMillis, sleepMillis);
    deviceDisagreements.remove(siteId);
    if (continuity != ClockContinuity.STEPPED
        && deviceDisagreements.size() < MAX_DEVICE_COUNT - 1) {
      deviceDisagreements.put(
          siteId,
          new Disagreement(
              offsetMillis, continuity, false, canHaveResumedFast, null, heartbeatCount));
    }
  }

  /** Forgets the disagreement of a depot that no longer answers. */
  void runHeartbeat() {
    heartbeatCount++;
    depotDisagreements
        .values()
        .removeIf(item -> heartbeatCount - item.heartbeatCount > RETRY_HEARTBEAT_COUNT);
  }

  /** Returns whether there has been time to reach each neighbor that is up. */
  boolean hasRetriedNeighbors() {
    return heartbeatCount > RETRY_HEARTBEAT_COUNT;
  }

  int countAgreements(Predicate<Agreement> condition) {
    return (int) agreements.values().stream().filter(condition).count();
  }

  boolean hasAgreement() {
    return !agreements.isEmpty();
  }

  boolean agreesWithAll(Set<Integer> siteIds) {
    return !siteIds.isEmpty() && agreements.keySet().containsAll(siteIds);
  }

  /** Returns the most disagreeing depots that meet {@code condition} and share one time. */
  List<Disagreement> findOpposingDepots(Predicate<Disagreement> condition) {
    return findLargestGroup(depotDisagreements.values().stream().filter(condition).toList());
  }

  /**
   * Returns the most refused devices that have not stepped and share one time. A single device
   * counts only if it has trusted time, because a depot routinely refuses a wrong one.
   */
  int countOpposingDevices() {
    List<Disagreement> group = findLargestGroup(List.copyOf(deviceDisagreements.values()));
    return group.size() == 1 && !group.get(0).isSteady() ? 0 : group.size();
  }

  /** Counts this depot and each site once, and each site with trusted time twice. */
  boolean isOutweighedByDevices() {
    List<Disagreement> steadyDevices =
        deviceDisagreements.values().stream().filter(Disagreement::isSteady).toList();
    return 2 * findLargestGroup(steadyDevices).size()
        >= 1 + countAgreements(Agreement::isWitness) + countAgreements(Agreement::isSteady);
  }

  /** A single device that can have resumed from sleep with its offset disputes nothing. */
  boolean hasDisputingDevice() {
    return countOpposingDevices() > 1
        || deviceDisagreements.values().stream()
            .anyMatch(device -> device.isSteady() && !device.canHaveResumedFast);
  }

  /** Returns the depots that already had trusted time at their first agreement. */
  Set<Integer> getSteadyDepotIds() {
    return steadyDepotIds;
  }

  boolean hasRefusedDevice() {
    return !deviceDisagreements.isEmpty();
  }

  private void removeSite(int siteId) {
    agreements.remove(siteId);
    depotDisagreements.remove(siteId);
    deviceDisagreements.remove(siteId);
  }

  private static List<Disagreement> findLargestGroup(List<Disagreement> candidates) {
    List<Disagreement> largest = List.of();
    for (Disagreement center : candidates) {
      List<Disagreement> group =
          candidates.stream()
              .filter(
                  item ->
                      Math.abs(item.offsetMillis - center.offsetMillis) <= Clock.MAX_SKEW_MILLIS)
              .toList();
      largest = group.size() > largest.size() ? group : largest;
    }
    return largest;
  }
}
