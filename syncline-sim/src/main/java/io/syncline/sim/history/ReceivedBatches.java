package io.syncline.sim.history;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The batches that one replica has sealed or received, and the model of its quarantine. */
final class ReceivedBatches {
  private final Map<Hash, SealedBatch> batchesByHash = new LinkedHashMap<>();

  /**
   * The batches that a pinned site holds because the source of its history has dropped a column.
   */
  private Set<Hash> deferredHashes = Set.of();

  void setDeferredHashes(Set<Hash> hashes) {
    deferredHashes = hashes;
  }

  void clear() {
    batchesByHash.clear();
  }

  void addBatches(Collection<SealedBatch> batches) {
    batches.forEach(
        sealedBatch -> batchesByHash.putIfAbsent(sealedBatch.batch().hash(), sealedBatch));
  }

  boolean containsBatch(SealedBatch batch) {
    return batchesByHash.containsKey(batch.batch().hash());
  }

  List<SealedBatch> getBatches() {
    return List.copyOf(batchesByHash.values());
  }

  /** Returns the batches that fit {@code schemaVersion} and whose predecessors all apply. */
  List<SealedBatch> findApplicableBatches(int schemaVersion) {
    List<SealedBatch> batches = new ArrayList<>(batchesByHash.values());
    batches.sort(Comparator.comparingLong(sealedBatch -> sealedBatch.batch().header().sequence()));
    Set<Hash> appliedHashes = new HashSet<>(Set.of(Hash.ZERO));
    List<SealedBatch> applicableBatches = new ArrayList<>();
    for (SealedBatch sealedBatch : batches) {
      BatchHeader header = sealedBatch.batch().header();
      if (header.requiredVersion() <= schemaVersion
          && !deferredHashes.contains(sealedBatch.batch().hash())
          && appliedHashes.contains(header.predecessor())) {
        appliedHashes.add(sealedBatch.batch().hash());
        applicableBatches.add(sealedBatch);
      }
    }
    return applicableBatches;
  }

  /** Fails if a batch is held for a write that an applicable batch has. */
  void checkWriteUnapplied(int siteId, long clock, int schemaVersion) {
    for (SealedBatch batch : findApplicableBatches(schemaVersion)) {
      BatchHeader header = batch.batch().header();
      if (header.siteId() == siteId
          && (header.maxClock() == clock || (header.maxClock() > clock && !hasFork(siteId)))) {
        throw new PropertyViolationException(
            Text.format("a held batch awaits clock=%d, but %s is applicable", clock, batch));
      }
    }
  }

  private boolean hasFork(int siteId) {
    return batchesByHash.values().stream()
        .map(batch -> batch.batch().header())
        .anyMatch(
            header -> header.siteId() == siteId && header.getPredecessorHead().getForkClock() != 0);
  }

  long countHeldEdits(int schemaVersion) {
    return countEdits(batchesByHash.values()) - countEdits(findApplicableBatches(schemaVersion));
  }

  private static long countEdits(Collection<SealedBatch> batches) {
    return batches.stream()
        .mapToLong(sealedBatch -> sealedBatch.batch().header().editCount())
        .sum();
  }
}
