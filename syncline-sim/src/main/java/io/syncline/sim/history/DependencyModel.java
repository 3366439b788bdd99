package io.syncline.sim.history;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Timestamp;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.RowId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Models what a batch needs besides its predecessor, given a growing set of applied batches. */
final class DependencyModel {
  private final ReferenceModel rows = new ReferenceModel();
  private final Map<RowId, Long> deleteClocks = new HashMap<>();
  private final Set<BatchEnd> batchEnds = new HashSet<>();
  private final SchemaVersion tables;

  private record BatchEnd(int siteId, long epochMillis) {}

  DependencyModel(SchemaVersion tables, List<Edit> adoptedEdits) {
    this.tables = tables;
    adoptedEdits.forEach(rows::addEdit);
  }

  void addAppliedBatch(SealedBatch batch) {
    BatchHeader header = batch.batch().header();
    batchEnds.add(new BatchEnd(header.siteId(), header.getMaxEpochMillis()));
    for (Edit edit : batch.edits()) {
      rows.addEdit(edit);
      if (edit.kind() == Edit.Kind.DELETE) {
        deleteClocks.merge(edit.rowId(), edit.time().clock(), Math::max);
      }
    }
  }

  /** Returns whether the author had merged an unapplied batch of its own clone. */
  boolean isForkMissing(SealedBatch batch) {
    BatchHeader header = batch.batch().header();
    long forkClock = header.getPredecessorHead().getForkClock();
    return forkClock != 0
        && !batchEnds.contains(new BatchEnd(header.siteId(), Timestamp.toEpochMillis(forkClock)));
  }

  /** Returns the invisible rows that {@code batch} updates, and neither inserts nor deletes. */
  Set<RowId> findMissingRowIds(SealedBatch batch) {
    Set<RowId> rowIds = new HashSet<>();
    batch.edits().stream().map(Edit::rowId).filter(this::isRowMissing).forEach(rowIds::add);
    batch.edits().stream()
        .filter(edit -> edit.kind() != Edit.Kind.UPDATE)
        .forEach(edit -> rowIds.remove(edit.rowId()));
    return rowIds;
  }

  boolean isRowMissing(RowId rowId) {
    return tables.tables().stream().anyMatch(table -> table.id() == rowId.tableId())
        && rows.evaluateRow(rowId, null, Map.of()).isEmpty();
  }

  boolean hasDelete(RowId rowId) {
    return deleteClocks.containsKey(rowId);
  }

  /** Returns whether one of {@code batches} inserts the row and ends after its applied DELETE. */
  boolean canInsertRow(List<SealedBatch> batches, RowId rowId) {
    return batches.stream()
        .filter(batch -> batch.batch().header().maxClock() > deleteClocks.getOrDefault(rowId, 0L))
        .flatMap(batch -> batch.edits().stream())
        .anyMatch(edit -> edit.kind() == Edit.Kind.INSERT && edit.rowId().equals(rowId));
  }
}
