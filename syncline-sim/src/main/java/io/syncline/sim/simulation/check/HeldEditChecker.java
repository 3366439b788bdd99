package io.syncline.sim.simulation.check;

import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.SqlValue;
import io.syncline.sim.simulation.workload.ItemColumn;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.Map;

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
    for (Observation observation : history.observations()) {
      checkColumns(observation);
      if (hasFinalTimes(history, observation)) {
        ModelComparison.checkRows(history, observation);
      }
    }
    for (Round round : history.rounds()) {
      if (!round.isPullLimited()) {
        checkSchemaVersion(round);
        checkPulledEdits(history, round);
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

  /** A site with a wrong clock can show own edits that are restamped later. */
  private static boolean hasFinalTimes(History history, Observation observation) {
    return !history.clockFaultHosts().contains(observation.hostName())
        && observation.editIds().stream().allMatch(history::hasUniqueTime);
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

  /**
   * A slow device defers a batch stamped over five minutes ahead of it, and its successors. Batches
   * are not visible here, but a transaction that began after the edit had spread is in a later one.
   */
  private static boolean isDeferred(History history, Round round, int editId) {
    int siteId = history.editTimes().getOrDefault(editId, EditTime.ZERO).siteId();
    long spreadMillis =
        history.observations().stream()
            .filter(item -> item.editIds().get(editId) && !item.ownEditIds().get(editId))
            .mapToLong(Observation::epochMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    return history.transactions().stream()
        .filter(transaction -> transaction.getCommitMillis() <= spreadMillis)
        .flatMap(transaction -> transaction.edits().stream())
        .filter(edit -> round.depotAtStart().editIds().get(edit.id()))
        .map(edit -> history.editTimes().getOrDefault(edit.id(), EditTime.ZERO))
        .anyMatch(
            time ->
                time.siteId() == siteId
                    && Timestamp.toEpochMillis(time.clock())
                        > round.deviceStartMillis() + Clock.MAX_SKEW_MILLIS);
  }

  /** The depot's own edits are exempt, because it can show them before it has sealed them. */
  private static void checkPulledEdits(History history, Round round) {
    Observation depot = round.depotAtStart();
    Observation device = round.deviceAtEnd();
    for (Transaction transaction : history.transactions()) {
      int editId = transaction.edits().get(0).id();
      if (depot.editIds().get(editId)
          && !depot.ownEditIds().get(editId)
          && transaction.before().schemaVersion() <= device.schemaVersion()
          && !device.editIds().get(editId)
          && !isDeferred(history, round, editId)) {
        throw new ViolationException(Text.format("%s did not apply %s", round, transaction));
      }
    }
  }
}
