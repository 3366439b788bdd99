package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.workload.Observation;
import java.util.BitSet;

/**
 * P8: a revoked site neither writes nor reads, and no site writes as another. A stolen depot's
 * edits reach no depot, and stay on no device.
 */
final class AuthorizationChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P8";
  }

  @Override
  public void checkHistory(History history) {
    for (Observation observation : history.observations()) {
      if (!observation.editIds().stream().allMatch(observation::isSubscribed)) {
        throw new ViolationException(
            Text.format(
                "%s shows edits %s with the subscription %s",
                observation, observation.formatEditIds(), observation.subscription()));
      }
      checkInvisible(observation, history.unauthorizedEditIds(), "of an unauthorized author");
      checkInvisible(
          observation,
          history.confidentialEditIds().getOrDefault(observation.hostName(), new BitSet()),
          "made after its revocation");
      if (history.depotHosts().contains(observation.hostName())) {
        checkInvisible(observation, history.forgedEditIds(), "of a stolen depot");
      }
    }
    for (Observation observation : history.finalObservations()) {
      checkInvisible(observation, history.forgedEditIds(), "of a stolen depot");
    }
  }

  private static void checkInvisible(Observation observation, BitSet editIds, String description) {
    BitSet receivedEditIds = (BitSet) observation.editIds().clone();
    receivedEditIds.andNot(observation.ownEditIds());
    receivedEditIds.and(editIds);
    if (!receivedEditIds.isEmpty()) {
      throw new ViolationException(
          Text.format("%s shows edits %s %s", observation, receivedEditIds, description));
    }
  }
}
