package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.workload.ItemColumn;
import io.syncline.sim.simulation.workload.Observation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P2: the final replicas are identical, and equal to the reference model. */
final class ConvergenceChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P2";
  }

  @Override
  public void checkHistory(History history) {
    checkSchemaVersions(history);
    for (Observation observation : history.finalObservations()) {
      for (Observation other : history.finalObservations()) {
        if (!observation.findMissingEdits(other.editIds()).isEmpty()) {
          throw new ViolationException(
              Text.format(
                  "%s lacks edits %s, which %s shows",
                  observation, observation.findMissingEdits(other.editIds()), other.hostName()));
        }
      }
      ModelComparison.checkRows(history, observation);
    }
  }

  /** A schema version has one meaning, also after headquarters was restored or cloned. */
  private static void checkSchemaVersions(History history) {
    Map<Integer, List<ItemColumn>> columnsByVersion = new HashMap<>();
    for (Observation observation : history.observations()) {
      List<ItemColumn> columns =
          columnsByVersion.computeIfAbsent(
              observation.schemaVersion(), version -> observation.columns());
      if (!columns.equals(observation.columns())) {
        throw new ViolationException(
            Text.format(
                "%s has columns %s at schemaVersion=%d, another replica had %s",
                observation, observation.columns(), observation.schemaVersion(), columns));
      }
    }
  }
}
