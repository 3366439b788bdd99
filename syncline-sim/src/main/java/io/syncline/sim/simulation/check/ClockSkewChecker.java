package io.syncline.sim.simulation.check;

import io.syncline.core.Clock;
import io.syncline.core.Text;
import io.syncline.core.row.Timestamp;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.simulation.workload.ItemEdit;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;

/**
 * P5: a fast peer is refused, an observed clock error gives its edits no advantage, and the edits
 * of a right clock are never moved.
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
    if (!history.clockFaultHosts().contains(transaction.getAuthor())
        && stampMillis < transaction.getCommitMillis()) {
      throw new ViolationException(
          Text.format(
              "%s, whose clock was always right, were moved back by %d ms",
              transaction, transaction.getCommitMillis() - stampMillis));
    }
  }

  /** A timestamp can also be raised by one that its author may have received. */
  private static void checkNoAdvantage(
      History history, Transaction transaction, long stampMillis, long maxEarlierMillis) {
    int editId = transaction.edits().get(0).id();
    boolean isErrorObserved =
        history.observedErrorEditIds().get(editId) && history.hasUniqueTime(editId);
    long allowedLeadMillis = isErrorObserved ? 0 : Math.max(0, transaction.clockOffsetMillis());
    long limitMillis =
        Math.max(transaction.getCommitMillis() + allowedLeadMillis, maxEarlierMillis);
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
