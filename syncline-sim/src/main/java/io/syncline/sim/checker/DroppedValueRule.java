package io.syncline.sim.checker;

import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.Read;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which sites must list a value of a dropped column. A value is late if headquarters lacked
 * it when it published the drop. Headquarters and the author must list every late value, and any
 * other site those that it merges from the log after the drop. Headquarters is exempt for values
 * that precede its last snapshot, which lacks those that were replaced before the drop.
 */
final class DroppedValueRule {
  /** By author, the highest sequence that headquarters has shown, before or after a restore. */
  private final Map<Integer, Integer> headquartersSequences = new HashMap<>();

  /** By schema version, {@link #headquartersSequences} at its publication. */
  private final Map<Integer, Map<Integer, Integer>> sequencesByVersion = new HashMap<>();

  /** By author, the last transaction before its last restore. */
  private final Map<Integer, Integer> restoredSequences = new HashMap<>();

  void recordRestore(int author, Event.DeviceRestore restore) {
    restoredSequences.merge(author, restore.sequence(), Math::max);
  }

  /** Takes the events of headquarters in their order. */
  void recordHeadquartersEvent(Event event) {
    if (event instanceof Read read) {
      raiseSequences(read.sequences());
    } else if (event instanceof Event.MigrationAttempt attempt) {
      raiseSequences(attempt.sequences());
      if (attempt.published()) {
        sequencesByVersion.putIfAbsent(attempt.schemaVersion(), Map.copyOf(headquartersSequences));
      }
    }
  }

  /**
   * Returns whether {@code audit} must list the value that {@code transaction} wrote to {@code
   * columnId}.
   *
   * @param firstReads the first read at each schema version since the site last lost state
   */
  boolean requiresEntry(
      String siteName,
      Audit audit,
      Collection<Read> firstReads,
      Transaction transaction,
      int columnId) {
    if (!isLate(transaction, columnId)) {
      return false;
    }
    boolean isAuthor = siteName.equals(CheckPlan.getDeviceName(transaction.author()));
    boolean isHeadquarters = siteName.equals(CheckPlan.getDepotName(0));
    boolean isFromLog = transaction.isStampedAfter(audit.snapshotMillis());
    boolean followsDrop =
        firstReads.stream()
            .anyMatch(
                read ->
                    read.sequences().get(transaction.author()) < transaction.sequence()
                        && Workload.isDropped(columnId, read.schemaVersion()));
    if (transaction.sequence() <= restoredSequences.getOrDefault(transaction.author(), 0)) {
      // Headquarters can have had a later edit of the restored copy, so only arrival shows
      // lateness.
      return (isAuthor || isHeadquarters) && isFromLog && followsDrop;
    }
    return isAuthor || (isFromLog && (isHeadquarters || followsDrop));
  }

  private boolean isLate(Transaction transaction, int columnId) {
    return sequencesByVersion.entrySet().stream()
        .anyMatch(
            entry ->
                Workload.isDropped(columnId, entry.getKey())
                    && entry.getValue().getOrDefault(transaction.author(), 0)
                        < transaction.sequence());
  }

  private void raiseSequences(List<Integer> sequences) {
    for (int author = 0; author < sequences.size(); author++) {
      headquartersSequences.merge(author, sequences.get(author), Math::max);
    }
  }
}
