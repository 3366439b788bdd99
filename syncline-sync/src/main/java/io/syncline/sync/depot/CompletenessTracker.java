package io.syncline.sync.depot;

import io.syncline.storage.log.VersionVector;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Tracks the time before which a depot's log has every entry that the other depots accepted. */
final class CompletenessTracker {
  private final Map<Integer, Sample> pendingSamples = new HashMap<>();
  private final Map<Integer, Long> completeMillisByDepot = new HashMap<>();

  private record Sample(long epochMillis, VersionVector heads) {}

  /**
   * Records that {@code depotHeads} cover what {@code depotId} accepted before {@code epochMillis}.
   */
  void recordHeads(
      int depotId, long epochMillis, VersionVector depotHeads, VersionVector logHeads) {
    confirmSample(depotId, logHeads);
    // A log under load never covers the newest sample, so an older one stays until it is covered.
    if (!pendingSamples.containsKey(depotId) || logHeads.covers(depotHeads)) {
      pendingSamples.put(depotId, new Sample(epochMillis, depotHeads));
    }
  }

  /** Returns the time for all {@code depotIds}, at most {@code nowMillis}; 0 if one is unknown. */
  long computeCompleteMillis(Set<Integer> depotIds, VersionVector logHeads, long nowMillis) {
    long completeMillis = nowMillis;
    for (int depotId : depotIds) {
      confirmSample(depotId, logHeads);
      completeMillis = Math.min(completeMillis, completeMillisByDepot.getOrDefault(depotId, 0L));
    }
    return completeMillis;
  }

  private void confirmSample(int depotId, VersionVector logHeads) {
    Sample sample = pendingSamples.get(depotId);
    if (sample != null && logHeads.covers(sample.heads)) {
      completeMillisByDepot.put(depotId, sample.epochMillis);
      pendingSamples.remove(depotId);
    }
  }
}
