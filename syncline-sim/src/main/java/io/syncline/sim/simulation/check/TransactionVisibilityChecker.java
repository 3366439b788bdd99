package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.BitSet;

/** P6: every read shows whole transactions, and each site's in commit order. */
final class TransactionVisibilityChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P6";
  }

  @Override
  public void checkHistory(History history) {
    for (Transaction transaction : history.transactions()) {
      BitSet editIds = transaction.getEditIds();
      for (Observation observation : history.observations()) {
        if (observation.editIds().intersects(editIds)) {
          BitSet missingEditIds = observation.findMissingEdits(transaction.after().ownEditIds());
          missingEditIds.andNot(history.skippedEditIds());
          if (!missingEditIds.isEmpty()) {
            throw new ViolationException(
                Text.format(
                    "%s shows some of %s without that author's edits %s",
                    observation, transaction, missingEditIds));
          }
        }
      }
    }
  }
}
