package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.model.SqlValue;
import io.syncline.sim.simulation.workload.ItemColumn;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * P3: no edit is ever partly applied or in the wrong column, and a complete round leaves no edit
 * held that the device's schema version fits.
 */
final class HeldEditChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P3";
  }

  @Override
  public void checkHistory(History history) {
    // An edit is certainly sealed once a host shows it that did not commit it.
    Map<Integer, Long> sealedMillisByEditId = new HashMap<>();
    for (Observation observation : history.observations()) {
      for (int editId : observation.editIds().stream().toArray()) {
        if (!observation.ownEditIds().get(editId)) {
          sealedMillisByEditId.putIfAbsent(editId, observation.epochMillis());
        }
      }
      checkColumns(observation);
      if (hasFinalTimes(history, observation, sealedMillisByEditId.keySet())) {
        ModelComparison.checkRows(history, observation);
      }
    }
    for (Round round : history.rounds()) {
      if (!round.isPullLimited()) {
        checkSchemaVersion(round);
        checkPulledEdits(history, round, sealedMillisByEditId);
      }
    }
  }

  private static void checkColumns(Observation observation) {
    for (Map<Integer, SqlValue> row : observation.rows().values()) {
      for (ItemColumn column : observation.columns()) {
        SqlValue value = row.getOrDefault(column.id(), SqlValue.NULL);
        if (!column.ownsValue(value)) {
          throw new ViolationException(
              Text.format("%s shows %s in %s", observation, value, column));
        }
      }
    }
  }

  /** A site with a wrong clock can show unsealed edits that are restamped later. */
  private static boolean hasFinalTimes(
      History history, Observation observation, Set<Integer> sealedEditIds) {
    return observation.editIds().stream().allMatch(history::hasUniqueTime)
        && (!history.clockFaultHosts().contains(observation.hostName())
            || observation.editIds().stream().allMatch(sealedEditIds::contains));
  }

  private static void checkSchemaVersion(Round round) {
    int expectedVersion = Math.min(round.maxSchemaVersion(), round.depotAtStart().schemaVersion());
    if (round.deviceAtEnd().schemaVersion() < expectedVersion) {
      throw new ViolationException(
          Text.format(
              "%s ended at schemaVersion=%d, expected %d",
              round, round.deviceAtEnd().schemaVersion(), expectedVersion));
    }
  }

  /** A depot can show an own edit before it has sealed it, so a round may omit that edit. */
  private static void checkPulledEdits(
      History history, Round round, Map<Integer, Long> sealedMillisByEditId) {
    Observation depot = round.depotAtStart();
    Observation device = round.deviceAtEnd();
    for (Transaction transaction : history.transactions()) {
      int editId =
          transaction.getEditIds().stream().filter(device::isSubscribed).findFirst().orElse(0);
      if (depot.editIds().get(editId)
          && sealedMillisByEditId.getOrDefault(editId, Long.MAX_VALUE) <= depot.epochMillis()
          && transaction.before().schemaVersion() <= device.schemaVersion()
          && !device.editIds().get(editId)) {
        throw new ViolationException(Text.format("%s did not apply %s", round, transaction));
      }
    }
  }
}
