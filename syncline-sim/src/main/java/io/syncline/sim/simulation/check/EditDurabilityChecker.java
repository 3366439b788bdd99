package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.workload.Observation;
import java.util.BitSet;

/**
 * P1: a committed edit stays on its own disk through every crash, and reaches every replica unless
 * all disks that were responsible for it were destroyed.
 */
final class EditDurabilityChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P1";
  }

  @Override
  public void checkHistory(History history) {
    for (Observation observation : history.observations()) {
      checkVisible(observation, observation.ownEditIds(), "that it committed");
    }
    for (Observation observation : history.finalObservations()) {
      checkVisible(observation, history.retainedEditIds(), "that a surviving disk saved");
    }
  }

  private static void checkVisible(Observation observation, BitSet editIds, String description) {
    BitSet missingEditIds = observation.findMissingEdits(editIds);
    if (!missingEditIds.isEmpty()) {
      throw new ViolationException(
          Text.format("%s lacks edits %s %s", observation, missingEditIds, description));
    }
  }
}
