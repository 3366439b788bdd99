package io.syncline.sync.integrity;

import io.syncline.storage.integrity.RowReference;
import io.syncline.sync.runtime.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows that headquarters has repaired, and the depots with which it has yet to compare them. A
 * depot that agreed with headquarters before the repair has the damage. Confined to the event loop.
 */
final class RepairedRows {
  static final int MAX_ROW_COUNT = 5_000;
  private static final int MAX_DEPOTS_PER_RUN = 16;

  private final Set<Address> pendingDepots = new LinkedHashSet<>();
  private Map<RowReference, Long> repairTimes = Map.of();

  /** Makes all of {@code depots} pending if {@code latestTimes} has a new repair. */
  void updateRows(Map<RowReference, Long> latestTimes, List<Address> depots) {
    if (!repairTimes.entrySet().containsAll(latestTimes.entrySet())) {
      pendingDepots.addAll(depots);
    }
    pendingDepots.retainAll(latestTimes.isEmpty() ? Set.of() : Set.copyOf(depots));
    repairTimes = latestTimes;
  }

  Set<RowReference> getRows() {
    return repairTimes.keySet();
  }

  /** Returns the depots for one run, and moves them to the end of the queue. */
  List<Address> selectNextDepots() {
    List<Address> depots = pendingDepots.stream().limit(MAX_DEPOTS_PER_RUN).toList();
    depots.forEach(pendingDepots::remove);
    pendingDepots.addAll(depots);
    return depots;
  }

  void recordComparison(Address depot) {
    pendingDepots.remove(depot);
  }
}
