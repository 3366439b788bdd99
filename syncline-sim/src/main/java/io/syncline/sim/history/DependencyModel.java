package io.syncline.sim.history;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Timestamp;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.RowId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Models what a batch needs besides its predecessor, given a growing set of applied batches. */
final class DependencyModel {
  private final ReferenceModel rows = new ReferenceModel();
  private final Set<RowId> deletedRowIds = new HashSet<>();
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
        deletedRowIds.add(edit.rowId());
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
    return deletedRowIds.contains(rowId);
  }
}
