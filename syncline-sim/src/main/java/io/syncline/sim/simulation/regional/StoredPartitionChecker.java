package io.syncline.sim.simulation.regional;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.storage.log.VersionVector;

/**
 * R1: a depot's log has only its partitions, so it acknowledges no other, and its replica has
 * exactly those.
 */
final class StoredPartitionChecker extends InvariantChecker {
  private final SimulatedFleet fleet;

  StoredPartitionChecker(SimulatedFleet fleet) {
    super("R1");
    this.fleet = fleet;
  }

  @Override
  void onLogCommit(SimulatedSite depot, VersionVector heads, VersionVector floors) {
    if (!heads.restrictTo(depot.getEnrolledSubscription()).covers(heads)) {
      recordViolation(
          Text.format(
              "%s holds %s and logs %s",
              depot, depot.getEnrolledSubscription(), heads.listHeads()));
    }
  }

  @Override
  void checkHistory(History history) {
    for (Observation observation : history.observations()) {
      SimulatedSite site = fleet.getSite(observation.hostName());
      if (site.isDepot() && !observation.subscription().equals(site.getEnrolledSubscription())) {
        recordViolation(
            Text.format(
                "%s shows %s, expected %s",
                observation, observation.subscription(), site.getEnrolledSubscription()));
      }
    }
  }
}
