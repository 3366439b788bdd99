package io.syncline.storage.salvage;

import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds whether the edits that a salvage carries over update a row which the target has not
 * received. Only a part of their transaction would show.
 */
record MissingRowDetector(Replica previous, Replica target) {
  /** Call it after the sealed batches are copied, and before the outbox is. */
  boolean isRowMissing() {
    boolean hasAllBatches =
        new VersionVector(target.getAppliedVector())
                .covers(new VersionVector(previous.getAppliedVector()))
            && RebuildPipeline.listHiddenBatches(previous.getDatabase(), target.getDatabase())
                .isEmpty();
    return !hasAllBatches
        && (new AwaitedWrites(target.getDatabase()).hasBatchAwaitingRow(target.getSiteId())
            || hasUnsealedUpdateOfMissingRow());
  }

  /** Returns whether {@code target} lacks a batch of the site that {@code previous} has deleted. */
  static boolean isPredecessorMissing(Database previous, Replica target) {
    return !new SealedBatches(previous)
        .areDeletedBatchesApplied(
            new AppliedBatches(target.getDatabase()), target.getSiteId(), target.getSubscription());
  }

  private boolean hasUnsealedUpdateOfMissingRow() {
    Catalog catalog = target.getSchema().getCatalog();
    Subscription subscription = new PartitionStore(target.getDatabase()).getSubscription();
    Set<Long> rowHashes = new HashSet<>();
    Map<Integer, TableRows> rowsByTableId = new HashMap<>();
    try (EditCursor edits = previous.getOutbox().readEdits(previous.getSchema().getCatalog())) {
      while (edits.hasNext()) {
        UnsealedEdit edit = edits.next();
        RowState change = edit.change();
        Table table = catalog.findTable(edit.tableId());
        if (rowHashes.add(new RowReference(edit.tableId(), change.key()).computeHash())
            && change.insertTime() == null
            && change.deleteTime() == null
            && table != null
            && !table.isDropped()
            && subscription.containsRow(table, change.key())
            && !rowsByTableId
                .computeIfAbsent(table.getId(), id -> new TableRows(target.getDatabase(), table))
                .containsRow(change.key())) {
          return true;
        }
      }
      return false;
    } finally {
      rowsByTableId.values().forEach(TableRows::close);
    }
  }
}
