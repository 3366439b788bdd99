package io.syncline.sim.checker;

import io.syncline.sim.checker.Event.Read;
import java.util.List;

/** Counts the transactions that a site applied after it had collected their time's row clocks. */
final class CollectionCoverage {
  static final String COUNT_NAME = "transactions applied after collection";

  private CollectionCoverage() {}

  static long countLateTransactions(
      List<Event> events, List<List<Transaction>> transactionsByAuthor) {
    long transactionCount = 0;
    long collectedMillis = 0;
    long previousCollectedMillis = 0;
    List<Integer> previousSequences = List.of();
    for (Event event : events) {
      Event observation = event instanceof Event.Prepared prepared ? prepared.read() : event;
      if (observation instanceof Read read) {
        for (int author = 0; author < previousSequences.size(); author++) {
          long maxMillis = previousCollectedMillis;
          transactionCount +=
              transactionsByAuthor.get(author).stream()
                  .limit(read.sequences().get(author))
                  .skip(previousSequences.get(author))
                  .filter(transaction -> transaction.latestMillis() < maxMillis)
                  .count();
        }
        previousSequences = read.sequences();
        previousCollectedMillis = collectedMillis;
      } else if (observation instanceof Event.Collection collection) {
        collectedMillis = collection.collectedBeforeMillis();
      } else if (observation instanceof Event.Fault || observation instanceof Event.DeviceRestore) {
        // The fault may have replaced the database that was collected.
        collectedMillis = 0;
        previousCollectedMillis = 0;
      }
    }
    return transactionCount;
  }
}
