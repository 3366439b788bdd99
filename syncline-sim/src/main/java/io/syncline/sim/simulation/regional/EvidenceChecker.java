package io.syncline.sim.simulation.regional;

import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.security.Role;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R2: a depot sends no round, digest, comparison, row clock or snapshot to a site with a partition
 * that it lacks. Only headquarters can ask for a snapshot of fewer partitions.
 */
final class EvidenceChecker extends InvariantChecker {
  private final SimulatedFleet fleet;

  /** A depot can lack the latest record of a device, so each of its subscriptions counts. */
  private final Map<String, List<Subscription>> subscriptionsBySiteName = new HashMap<>();

  EvidenceChecker(SimulatedFleet fleet) {
    super("R2");
    this.fleet = fleet;
  }

  void recordSubscription(String siteName, Subscription subscription) {
    listSubscriptions(siteName).add(subscription);
  }

  @Override
  void onSend(SimulatedSite source, SimulatedSite destination, Message message) {
    if ((message.hasWelcome() && !RegionalMonitor.isGossipWelcome(message))
        || message.hasDigest()
        || message.hasComparisonReply()) {
      checkCovered(source, destination, message.getBodyCase());
    }
  }

  @Override
  void onControlSend(SimulatedSite source, SimulatedSite destination, ControlFrame frame) {
    if ((frame.getSnapshotResponse().hasManifest() || frame.getSnapshotResponse().hasChanges())
        && destination.getCredentials().getIdentity().role() != Role.HEADQUARTERS) {
      checkCovered(source, destination, frame.getKindCase());
    }
  }

  private void checkCovered(SimulatedSite depot, SimulatedSite destination, Object frameKind) {
    List<Subscription> subscriptions = listSubscriptions(destination.getPresentedIdentity().name());
    if (subscriptions.stream().noneMatch(depot.getEnrolledSubscription()::covers)) {
      recordViolation(
          Text.format(
              "%s holds %s and sends a %s to %s, which has had %s",
              depot, depot.getEnrolledSubscription(), frameKind, destination, subscriptions));
    }
  }

  private List<Subscription> listSubscriptions(String siteName) {
    return subscriptionsBySiteName.computeIfAbsent(
        siteName, name -> new ArrayList<>(List.of(fleet.getSite(name).getEnrolledSubscription())));
  }
}
