package io.syncline.sim.simulation.regional;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import java.util.HashMap;

/** R5: each final replica has the rows of headquarters in its partitions. */
final class HeadquartersRowChecker extends InvariantChecker {
  HeadquartersRowChecker() {
    super("R5");
  }

  @Override
  void checkHistory(History history) {
    history.finalObservations().stream()
        .filter(observation -> observation.hostName().equals(SimulatedFleet.HEADQUARTERS_NAME))
        .forEach(
            headquarters ->
                history
                    .finalObservations()
                    .forEach(observation -> checkRows(observation, headquarters)));
  }

  private void checkRows(Observation observation, Observation headquarters) {
    var expectedRows = new HashMap<>(headquarters.rows());
    expectedRows
        .keySet()
        .removeIf(
            rowId ->
                !WorkloadPartitions.containsId(
                    observation.subscription(), rowId.key().get(0).bits()));
    if (!expectedRows.equals(observation.rows())) {
      recordViolation(
          Text.format(
              "%s shows %s, and headquarters %s", observation, observation.rows(), expectedRows));
    }
  }
}
