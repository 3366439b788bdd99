package io.syncline.sim.history;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The batches that one replica has sealed or received, and the model of its quarantine. */
final class ReceivedBatches {
  private final Map<Hash, SealedBatch> batchesByHash = new LinkedHashMap<>();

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

  /**
   * Returns the batches that fit {@code schemaVersion} and whose predecessors all apply, and adds
   * them to {@code dependencies}.
   *
   * @param canApply asked again for a rejected batch after others were added
   */
  List<SealedBatch> findApplicableBatches(
      int schemaVersion, DependencyModel dependencies, Predicate<SealedBatch> canApply) {
    List<SealedBatch> batches = new ArrayList<>(batchesByHash.values());
    batches.sort(Comparator.comparingLong(sealedBatch -> sealedBatch.batch().header().sequence()));
    Set<Hash> appliedHashes = new HashSet<>(Set.of(Hash.ZERO));
    for (int previousCount = 0; previousCount < appliedHashes.size(); ) {
      previousCount = appliedHashes.size();
      for (SealedBatch sealedBatch : batches) {
        if (isNextInChain(sealedBatch, schemaVersion, appliedHashes)
            && canApply.test(sealedBatch)) {
          appliedHashes.add(sealedBatch.batch().hash());
          dependencies.addAppliedBatch(sealedBatch);
        }
      }
    }
    batches.removeIf(sealedBatch -> !appliedHashes.contains(sealedBatch.batch().hash()));
    return batches;
  }

  /** Returns the other batches that fit {@code schemaVersion} and follow {@code appliedBatches}. */
  List<SealedBatch> listNextBatches(int schemaVersion, List<SealedBatch> appliedBatches) {
    Set<Hash> appliedHashes = new HashSet<>(Set.of(Hash.ZERO));
    appliedBatches.forEach(sealedBatch -> appliedHashes.add(sealedBatch.batch().hash()));
    return batchesByHash.values().stream()
        .filter(sealedBatch -> isNextInChain(sealedBatch, schemaVersion, appliedHashes))
        .toList();
  }

  private static boolean isNextInChain(
      SealedBatch batch, int schemaVersion, Set<Hash> appliedHashes) {
    BatchHeader header = batch.batch().header();
    return header.requiredVersion() <= schemaVersion
        && appliedHashes.contains(header.predecessor())
        && !appliedHashes.contains(batch.batch().hash());
  }

  static long countEdits(Collection<SealedBatch> batches) {
    return batches.stream()
        .mapToLong(sealedBatch -> sealedBatch.batch().header().editCount())
        .sum();
  }
}
