package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects selected batches until they can commit without a further one. A late batch cannot commit
 * before a held write that hides a collected timestamp to which it may lose.
 */
final class BatchGroup {
  private final WriteDependencies dependencies;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<Integer, Long> missingClocks = new TreeMap<>();

  BatchGroup(WriteDependencies dependencies) {
    this.dependencies = dependencies;
  }

  /**
   * Selects {@code batch}. If that completes the group, returns its batches and starts the next.
   *
   * @param requiredClocks per site id, the clock up to which its batches must apply no later
   */
  List<Batch> addBatch(Batch batch, Map<Integer, Long> requiredClocks) {
    dependencies.recordSelected(batch);
    batches.add(batch);
    requiredClocks.forEach(
        (siteId, clock) -> {
          if (!dependencies.isClockReached(siteId, clock)) {
            missingClocks.merge(siteId, clock, Math::max);
          }
        });
    missingClocks.computeIfPresent(
        batch.header().siteId(),
        (siteId, clock) -> dependencies.isClockReached(siteId, clock) ? null : clock);
    if (!missingClocks.isEmpty()) {
      return List.of();
    }
    List<Batch> completeBatches = List.copyOf(batches);
    batches.clear();
    return completeBatches;
  }

  /** Returns the batches of the incomplete group. */
  List<Batch> getBatches() {
    return batches;
  }

  /** Returns, per site id, the greatest required clock that is neither applied nor selected. */
  Map<Integer, Long> getMissingClocks() {
    return missingClocks;
  }
}
