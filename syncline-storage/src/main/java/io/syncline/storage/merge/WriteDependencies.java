package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.SealedBatches;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, while one transaction selects its batches, the batches on other branches of their
 * authors' chains that must apply first.
 */
final class WriteDependencies {
  private final MergeStores stores;
  private final Map<Integer, NavigableSet<Long>> selectedClocks = new HashMap<>();

  WriteDependencies(MergeStores stores) {
    this.stores = stores;
  }

  /** Returns a write that {@code batch} must await, or null after recording it as selected. */
  @Nullable Timestamp trySelectBatch(Batch batch) {
    BatchHeader header = batch.header();
    long forkClock = header.getPredecessorHead().getForkClock();
    if (forkClock != 0 && isForkMissing(header.siteId(), forkClock) && !isSealedLocally(batch)) {
      Timestamp forkTime = new Timestamp(forkClock, header.siteId());
      if (!stores.awaited.isWriteAbandoned(batch, forkTime)) {
        return forkTime;
      }
    }
    getSelectedClocks(header.siteId()).add(header.maxClock());
    return null;
  }

  private boolean isForkMissing(int authorId, long forkClock) {
    return getSelectedClocks(authorId)
            .subSet(forkClock, forkClock + Timestamp.MAX_COUNTER + 1)
            .isEmpty()
        && !stores.applied.isForkApplied(authorId, forkClock);
  }

  /** A site that replaces its corrupt file must go on reading its own writes. */
  private boolean isSealedLocally(Batch batch) {
    return batch.header().siteId() == stores.siteId
        && new SealedBatches(stores.database).containsBatch(batch);
  }

  private NavigableSet<Long> getSelectedClocks(int siteId) {
    return selectedClocks.computeIfAbsent(siteId, unused -> new TreeSet<>());
  }
}
