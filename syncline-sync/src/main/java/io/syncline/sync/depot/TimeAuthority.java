package io.syncline.sync.depot;

import io.syncline.core.time.Clock;
import io.syncline.sync.depot.ClockMonitor.Neighbors;
import io.syncline.sync.depot.PeerClocks.Agreement;
import io.syncline.sync.security.Role;
import java.time.Duration;

/**
 * Decides whether a time becomes trusted although no agreeing site has trusted time, as after a
 * power failure. That needs an authority: headquarters, or a depot whose operating system reports
 * synchronized time. An authority can be wrong too, so it also needs witnesses.
 */
final class TimeAuthority {
  /** After this time the depots go on without an authority, so that its loss does not stop them. */
  private static final long AUTHORITY_TIMEOUT_NANOS = Duration.ofDays(1).toNanos();

  /** This many other sites are enough witnesses, however many depots the fleet has. */
  private static final int SUFFICIENT_WITNESS_COUNT = 3;

  private final Clock clock;
  private final Role role;
  private final PeerClocks peers;
  private final long startNanos;

  TimeAuthority(Clock clock, Role role, PeerClocks peers) {
    this.clock = clock;
    this.role = role;
    this.peers = peers;
    startNanos = clock.getMonotonicNanos();
  }

  /**
   * Returns whether this depot's time becomes trusted.
   *
   * @param isOwnClockWitness whether its own clock has not stepped and shows a plausible date
   * @param hasAgreeingClient whether a device, or a command on a depot's directory, agrees
   */
  boolean establishesTime(
      Neighbors neighbors, boolean isOwnClockWitness, boolean hasAgreeingClient) {
    int ownCount = isOwnClockWitness ? 1 : 0;
    int witnessCount = peers.countAgreements(Agreement::isWitness);
    if (peers.hasRefusedDevice() && ownCount + witnessCount <= peers.countOpposingDevices()) {
      return false;
    } else if (neighbors.isOnlyDepot()) {
      return isOwnClockWitness || hasAgreeingClient || peers.hasAgreement();
    }
    int depotCount = peers.countAgreements(peer -> peer.isWitness() && peer.role().isDepot());
    boolean hasDepotWitnesses =
        depotCount >= SUFFICIENT_WITNESS_COUNT
            || (depotCount > 0
                && 2 * (ownCount + depotCount) > neighbors.otherDepotIds().size() + 1);
    if (!neighbors.isComplete()) {
      return false; // A neighbor with trusted time can still answer.
    } else if (!hasAuthority()) {
      return hasDepotWitnesses && isAuthorityLost();
    }
    return hasDepotWitnesses
        || witnessCount >= SUFFICIENT_WITNESS_COUNT
        || (isUnanimous(neighbors) && (hasAgreeingClient || peers.hasRetriedNeighbors()));
  }

  private boolean hasAuthority() {
    return role == Role.HEADQUARTERS
        || peers.countAgreements(peer -> peer.role() == Role.HEADQUARTERS) > 0
        || clock.isSynchronized();
  }

  private boolean isAuthorityLost() {
    return clock.getMonotonicNanos() - startNanos > AUTHORITY_TIMEOUT_NANOS
        && peers.findOpposingDepots(peer -> peer.isHeadquarters() && peer.isWitness()).isEmpty();
  }

  /**
   * If the whole fleet's time is corrected, every clock steps and none is a witness. A depot that
   * waits for a snapshot agrees without being connected.
   */
  private boolean isUnanimous(Neighbors neighbors) {
    return !peers.hasRefusedDevice()
        && peers.hasAgreement()
        && (!neighbors.hasFailure() || peers.agreesWithAll(neighbors.otherDepotIds()));
  }
}
