package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.storage.batch.AwaitedWrites;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * What a {@link BatchScheduler} has decided: the batches to hold, and then the units to apply in
 * order. A <em>unit</em> is a sequence of batches that must commit together, and no method of this
 * class splits one.
 *
 * @param changeToken the plan is valid while the replica has it
 * @param blockedHashes the batches that cannot apply yet
 * @param waits for those of them that await another batch
 * @param groupedHashes the batches that are in one unit with the next batch
 * @param streamOffsets the applied vector once all batches are applied or held
 */
record MergePlan(
    String changeToken,
    List<Batch> batches,
    Set<Hash> blockedHashes,
    Map<Hash, AwaitedWrites.Wait> waits,
    Set<Hash> groupedHashes,
    Map<Long, Long> streamOffsets) {

  List<Batch> listApplicableBatches() {
    return blockedHashes.isEmpty()
        ? batches
        : batches.stream().filter(batch -> !blockedHashes.contains(batch.hash())).toList();
  }

  List<Batch> listBlockedBatches() {
    return blockedHashes.isEmpty()
        ? List.of()
        : batches.stream().filter(batch -> blockedHashes.contains(batch.hash())).toList();
  }

  MergePlan selectApplicablePart() {
    return createPart(listApplicableBatches(), streamOffsets);
  }

  MergePlan selectBlockedPart() {
    return createPart(listBlockedBatches(), Map.of());
  }

  /**
   * Passes consecutive parts, whose sizes {@code sizer} chooses as far as no unit is split. The
   * last one has the offsets.
   */
  void forEachPart(ToIntFunction<List<Batch>> sizer, Consumer<MergePlan> consumer) {
    int start = 0;
    do {
      int end = alignEnd(start, start + sizer.applyAsInt(batches.subList(start, batches.size())));
      consumer.accept(
          createPart(
              batches.subList(start, end), end == batches.size() ? streamOffsets : Map.of()));
      start = end;
    } while (start < batches.size());
  }

  boolean canSplit() {
    return alignEnd(0, (batches.size() + 1) / 2) < batches.size();
  }

  void forEachHalf(Consumer<MergePlan> consumer) {
    forEachPart(remaining -> Math.min(remaining.size(), (batches.size() + 1) / 2), consumer);
  }

  private MergePlan createPart(List<Batch> partBatches, Map<Long, Long> offsets) {
    return new MergePlan(changeToken, partBatches, blockedHashes, waits, groupedHashes, offsets);
  }

  /** Returns the last end of a unit after {@code start} up to {@code end}, or else the next. */
  private int alignEnd(int start, int end) {
    if (groupedHashes.isEmpty()) {
      return end;
    }
    int alignedEnd = batches.size();
    for (int index = start;
        index < batches.size() && (index < end || alignedEnd > index);
        index++) {
      if (!groupedHashes.contains(batches.get(index).hash())) {
        alignedEnd = index + 1;
      }
    }
    return alignedEnd;
  }
}
