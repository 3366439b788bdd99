package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.sim.simulation.workload.ItemEdit;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * P4: a site reads its own writes at once, and no edit that it had already seen replaces them
 * later.
 */
final class OwnWriteChecker implements PromiseChecker {
  @Override
  public String getPromiseName() {
    return "P4";
  }

  @Override
  public void checkHistory(History history) {
    for (Transaction transaction : history.transactions()) {
      checkRowsAfterCommit(transaction);
      checkCausalOrder(history, transaction);
    }
  }

  private static void checkRowsAfterCommit(Transaction transaction) {
    Map<RowId, Map<Integer, SqlValue>> rows = new HashMap<>(transaction.before().rows());
    for (ItemEdit edit : transaction.edits()) {
      switch (edit.kind()) {
        case DELETE -> rows.remove(edit.rowId());
        case INSERT, UPDATE -> {
          Map<Integer, SqlValue> row = new TreeMap<>(rows.getOrDefault(edit.rowId(), Map.of()));
          row.putAll(edit.values());
          rows.put(edit.rowId(), row);
        }
      }
    }
    if (!rows.equals(transaction.after().rows())) {
      throw new ViolationException(
          Text.format(
              "%s shows %s after %s, expected %s",
              transaction.after(), transaction.after().rows(), transaction, rows));
    }
  }

  private static void checkCausalOrder(History history, Transaction transaction) {
    for (ItemEdit edit : transaction.edits()) {
      EditTime time = history.editTimes().get(edit.id());
      for (int seenId : transaction.after().editIds().stream().toArray()) {
        EditTime seenTime = history.editTimes().get(seenId);
        if (time != null
            && seenTime != null
            && seenId < edit.id()
            && history.hasUniqueTime(seenId)
            && !time.isAfter(seenTime)) {
          throw new ViolationException(
              Text.format(
                  "edit %d of %s has %s, but its author had seen edit %d with %s",
                  edit.id(), transaction.before(), time, seenId, seenTime));
        }
      }
    }
  }
}
