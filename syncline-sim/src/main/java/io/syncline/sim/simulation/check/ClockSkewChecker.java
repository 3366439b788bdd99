package io.syncline.sim.simulation.check;

import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.workload.ItemEdit;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.List;

/**
 * P5: a fast peer is refused, an observed clock error gives its edits no advantage, and no edit is
 * moved back further than the errors of its clock explain.
 */
final class ClockSkewChecker implements PromiseChecker {
  /** The error of an offset that was measured across the network and a stalled worker. */
  private static final long MEASUREMENT_ERROR_MILLIS = 2_000;

  @Override
  public String getPromiseName() {
    return "P5";
  }

  @Override
  public void checkHistory(History history) {
    for (Round round : history.rounds()) {
      if (Math.abs(round.clockLeadMillis()) > Clock.MAX_SKEW_MILLIS + MEASUREMENT_ERROR_MILLIS) {
        throw new ViolationException(
            Text.format("%s was accepted with clockLeadMillis=%d", round, round.clockLeadMillis()));
      }
    }
    history.observations().forEach(observation -> checkNothingAheadMerged(history, observation));
    long maxEarlierMillis = 0;
    for (Transaction transaction : history.transactions()) {
      for (ItemEdit edit : transaction.edits()) {
        EditTime time = history.editTimes().get(edit.id());
        if (time != null) {
          long stampMillis = Timestamp.toEpochMillis(time.clock());
          checkNotMovedBack(history, transaction, stampMillis);
          checkNoAdvantage(history, transaction, stampMillis, maxEarlierMillis);
          maxEarlierMillis = Math.max(maxEarlierMillis, stampMillis);
        }
      }
    }
  }

  private static void checkNothingAheadMerged(History history, Observation observation) {
    if (history.clockFaultHosts().contains(observation.hostName())) {
      return;
    }
    for (int editId : observation.editIds().stream().filter(history::hasUniqueTime).toArray()) {
      EditTime time = history.editTimes().getOrDefault(editId, EditTime.ZERO);
      long leadMillis = Timestamp.toEpochMillis(time.clock()) - observation.epochMillis();
      if (leadMillis > Clock.MAX_SKEW_MILLIS + MEASUREMENT_ERROR_MILLIS) {
        throw new ViolationException(
            Text.format("%s shows edit %d, stamped %d ms ahead", observation, editId, leadMillis));
      }
    }
  }

  private static void checkNotMovedBack(
      History history, Transaction transaction, long stampMillis) {
    long runMillis =
        history.observations().get(history.observations().size() - 1).epochMillis()
            - SimulatedFleet.START_EPOCH_MILLIS
            + 2 * Clock.MAX_SKEW_MILLIS;
    long offsetMillis = transaction.clockOffsetMillis();
    // A wall time before the run is certainly slow, so a measured error moves it forward.
    boolean isMovedForward = offsetMillis < -runMillis && isErrorMeasured(history, transaction);
    // A clone that has the edits unsent seals them with the evidence of its own clock.
    int editId = transaction.edits().get(0).id();
    List<String> faultyHosts =
        history.observations().stream()
            .filter(
                item ->
                    item.hostName().equals(transaction.getAuthor())
                        || (history.copiedEditIds().get(editId) && item.ownEditIds().get(editId)))
            .map(Observation::hostName)
            .distinct()
            .filter(history.clockFaultHosts()::contains)
            .toList();
    long allowedMillis =
        faultyHosts.isEmpty()
            ? 0
            : isMovedForward
                ? MEASUREMENT_ERROR_MILLIS
                : MEASUREMENT_ERROR_MILLIS
                    + Math.max(0, -offsetMillis)
                    + faultyHosts.stream()
                        .mapToLong(
                            host -> history.clockErrors().computeMaxDoubtMillis(host, runMillis))
                        .max()
                        .orElseThrow();
    if (stampMillis < transaction.getCommitMillis() - allowedMillis) {
      throw new ViolationException(
          Text.format(
              "%s were moved back by %d ms: clockOffsetMillis=%d, allowedMillis=%d",
              transaction,
              transaction.getCommitMillis() - stampMillis,
              offsetMillis,
              allowedMillis));
    }
  }

  private static boolean isErrorMeasured(History history, Transaction transaction) {
    int editId = transaction.edits().get(0).id();
    return history.observedErrorEditIds().get(editId) && history.hasUniqueTime(editId);
  }

  /** A timestamp can also be raised by one that its author may have received. */
  private static void checkNoAdvantage(
      History history, Transaction transaction, long stampMillis, long maxEarlierMillis) {
    int editId = transaction.edits().get(0).id();
    boolean isErrorObserved = isErrorMeasured(history, transaction);
    long allowedLeadMillis = isErrorObserved ? 0 : Math.max(0, transaction.clockOffsetMillis());
    long readingMillis =
        history.hasUniqueTime(editId)
            ? history.clockErrors().getMaxStampMillis(editId)
            : Long.MAX_VALUE;
    long limitMillis =
        Math.max(
            Math.min(transaction.getCommitMillis() + allowedLeadMillis, readingMillis),
            maxEarlierMillis);
    if (stampMillis > limitMillis + MEASUREMENT_ERROR_MILLIS) {
      throw new ViolationException(
          Text.format(
              "%s are stamped %d ms after their commit: clockOffsetMillis=%d, isErrorObserved=%b",
              transaction,
              stampMillis - transaction.getCommitMillis(),
              transaction.clockOffsetMillis(),
              isErrorObserved));
    }
  }
}
