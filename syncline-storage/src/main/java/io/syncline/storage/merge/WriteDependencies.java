package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.batch.HeldForkBatches;
import io.syncline.storage.batch.RequiredWrite;
import io.syncline.storage.batch.SealedBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Tracks, while one transaction selects its batches, the writes that must apply first besides their
 * predecessors: those on other branches of their authors' chains, and those of {@link
 * RowDependencies}.
 */
final class WriteDependencies {
  private final MergeStores stores;
  private final Map<Integer, NavigableSet<Long>> selectedClocks = new HashMap<>();

  private final Map<Integer, Long> maxClocks = new HashMap<>();

  private final Set<Hash> selectedHashes = new HashSet<>();
  private final HeldForkBatches forkBatches;

  WriteDependencies(MergeStores stores) {
    forkBatches = new HeldForkBatches(stores.database);
    this.stores = stores;
  }

  /** Returns a write that {@code batch} must await, or null if it can be selected. */
  @Nullable RequiredWrite findAwaitedWrite(Batch batch, List<RequiredWrite> rowWrites) {
    BatchHeader header = batch.header();
    List<RequiredWrite> writes = new ArrayList<>(rowWrites);
    writes.removeIf(this::isWriteReached);
    long forkClock = header.getPredecessorHead().getForkClock();
    if (forkClock != 0 && isForkMissing(header.siteId(), forkClock)) {
      writes.add(0, new RequiredWrite(new Timestamp(forkClock, header.siteId()), null, null));
    }
    return writes.isEmpty() || isSealedLocally(batch)
        ? null
        : writes.stream()
            .filter(write -> !stores.awaited.isWriteAbandoned(batch, write))
            .findFirst()
            .orElse(null);
  }

  void recordSelected(Batch batch) {
    BatchHeader header = batch.header();
    selectedHashes.add(batch.hash());
    getSelectedClocks(header.siteId()).add(header.maxClock());
    maxClocks.put(header.siteId(), Math.max(getMaxClock(header.siteId()), header.maxClock()));
  }

  /** Returns the greatest clock of the applied and the selected batches of {@code siteId}. */
  long getMaxClock(int siteId) {
    return maxClocks.computeIfAbsent(siteId, stores.applied::getMaxClock);
  }

  boolean isClockReached(int siteId, long clock) {
    Hash heldHash = forkBatches.findHash(siteId, clock);
    return heldHash != null ? selectedHashes.contains(heldHash) : clock <= getMaxClock(siteId);
  }

  /** A fork of the inserter's chain can exceed the clock of an INSERT that is not applied. */
  private boolean isWriteReached(RequiredWrite write) {
    int siteId = write.time().siteId();
    long clock = write.time().clock();
    Hash insertHash = write.insertHash();
    return clock <= getMaxClock(siteId)
        && (insertHash == null
            || selectedHashes.contains(insertHash)
            || (!stores.held.contains(insertHash)
                && stores.applied.isForkApplied(siteId, clock & ~Timestamp.MAX_COUNTER)));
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
