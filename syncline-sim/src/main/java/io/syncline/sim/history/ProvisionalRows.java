package io.syncline.sim.history;

import io.syncline.core.codec.Hash;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.RowId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The rows of one site that may differ from the model for now. The source of their restored clocks
 * had a further edit to them, which hides the order of the earlier ones until the site applies it.
 */
final class ProvisionalRows {
  private final Map<Hash, Set<RowId>> rowIdsByPendingBatch = new HashMap<>();

  void addRestoration(Set<RowId> restoredRowIds, List<SealedBatch> sourceBatches) {
    for (SealedBatch batch : sourceBatches) {
      batch.edits().stream()
          .map(Edit::rowId)
          .filter(restoredRowIds::contains)
          .forEach(getRowIds(batch.batch().hash())::add);
    }
  }

  void addRows(ProvisionalRows other) {
    other.rowIdsByPendingBatch.forEach((hash, rowIds) -> getRowIds(hash).addAll(rowIds));
  }

  Set<RowId> findRowIds(List<SealedBatch> appliedBatches) {
    Map<Hash, Set<RowId>> pending = new HashMap<>(rowIdsByPendingBatch);
    appliedBatches.forEach(batch -> pending.remove(batch.batch().hash()));
    Set<RowId> rowIds = new HashSet<>();
    pending.values().forEach(rowIds::addAll);
    return rowIds;
  }

  private Set<RowId> getRowIds(Hash hash) {
    return rowIdsByPendingBatch.computeIfAbsent(hash, unused -> new HashSet<>());
  }
}
