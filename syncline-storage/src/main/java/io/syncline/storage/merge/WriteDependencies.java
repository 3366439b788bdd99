package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.SealedBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, while one transaction selects its batches, the writes that they need besides their
 * predecessors.
 */
final class WriteDependencies {
  private final MergeStores stores;
  private final Map<Hash, Map<Integer, Long>> requiredClocks;
  private final Map<Integer, NavigableSet<Long>> selectedClocks = new HashMap<>();

  /** Takes the result of {@link RowDependencies#findRequiredClocks}. */
  WriteDependencies(MergeStores stores, Map<Hash, Map<Integer, Long>> requiredClocks) {
    this.stores = stores;
    this.requiredClocks = requiredClocks;
  }

  /** Returns a write that {@code batch} must await, or null after recording it as selected. */
  @Nullable Timestamp trySelectBatch(Batch batch) {
    BatchHeader header = batch.header();
    for (Timestamp time : listMissingWrites(batch)) {
      if (!stores.awaited.isWriteAbandoned(batch, time)) {
        return time;
      }
    }
    getSelectedClocks(header.siteId()).add(header.maxClock());
    return null;
  }

  private List<Timestamp> listMissingWrites(Batch batch) {
    List<Timestamp> times = new ArrayList<>();
    int authorId = batch.header().siteId();
    long forkClock = batch.header().getPredecessorHead().getForkClock();
    if (forkClock != 0
        && getSelectedClocks(authorId)
            .subSet(forkClock, forkClock + Timestamp.MAX_COUNTER + 1)
            .isEmpty()
        && !stores.applied.isForkApplied(authorId, forkClock)) {
      times.add(new Timestamp(forkClock, authorId));
    }
    requiredClocks
        .getOrDefault(batch.hash(), Map.of())
        .forEach(
            (siteId, clock) -> {
              if (getSelectedClocks(siteId).ceiling(clock) == null
                  && stores.applied.getMaxClock(siteId) < clock) {
                times.add(new Timestamp(clock, siteId));
              }
            });
    // A site that replaces its corrupt file must go on reading its own writes.
    return times.isEmpty()
            || (authorId == stores.siteId
                && new SealedBatches(stores.database).containsBatch(batch))
        ? List.of()
        : times;
  }

  private NavigableSet<Long> getSelectedClocks(int siteId) {
    return selectedClocks.computeIfAbsent(siteId, unused -> new TreeSet<>());
  }
}
