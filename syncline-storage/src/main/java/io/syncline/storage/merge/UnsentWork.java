package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.conflict.SnapshotConflicts;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.ArrayList;
import java.util.List;

/** Makes the tables show unsealed edits that were carried over from another file of the site. */
public final class UnsentWork {
  private final MergeStores stores;

  UnsentWork(MergeStores stores) {
    this.stores = stores;
  }

  /**
   * Records what the edits saw in {@code previous}, which has the same schema version. Call it
   * before {@link #showEdits}.
   *
   * @param listsReplacedWrites whether to list the site's writes that this replica has replaced
   */
  public void examineConflicts(Database previous, Table table, boolean listsReplacedWrites) {
    stores.connection.callInTransaction(
        false,
        () -> {
          stores.unsealedRows.updateIndex(stores.schema.getCatalog());
          InternalRowWriter writer = new SqlInternalRowWriter(stores.database);
          if (listsReplacedWrites) {
            SnapshotConflicts.examineTable(
                previous,
                stores.database,
                table,
                stores.unsealedRows,
                stores.getConflictContext(),
                writer);
          } else {
            List<RowKey> keys = new ArrayList<>();
            stores.unsealedRows.forEachKey(table, keys::add);
            SnapshotConflicts.examineEditedRows(
                previous, table, keys, stores.unsealedRows, stores.getConflictContext(), writer);
          }
          return true;
        });
  }

  /** Joins each edited row with its edits, as a merge of that row does. */
  public void showEdits() {
    stores.connection.callInTransaction(
        false,
        () -> {
          Catalog catalog = stores.schema.getCatalog();
          mergeEditsBeforeHorizon(catalog);
          try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
            writer.prepareMerge();
            stores.unsealedRows.updateIndex(catalog);
            for (Table table : catalog.getLiveTables()) {
              stores.unsealedRows.forEachKey(
                  table,
                  key ->
                      writer.writeReceivedRows(
                          new TableChanges(
                              table, List.of(RowState.ofUpdate(key, List.of())), List.of())));
            }
            writer.flushWrites();
          }
          return true;
        });
  }

  /**
   * An edit before the horizon can lose to a write whose clock is collected. Only a held batch gets
   * those clocks back, so such an outbox becomes batches at once.
   */
  private void mergeEditsBeforeHorizon(Catalog catalog) {
    try (EditCursor edits = stores.outbox.readEdits(catalog)) {
      UnsealedEdit first = edits.hasNext() ? edits.next() : null;
      if (first == null
          || !Horizon.readHorizon(stores.database)
              .exceedsHorizon(new Horizon(first.change().getMaxClock(), first.schemaVersion()))) {
        return;
      }
    }
    SealedBatches sealedBatches = new SealedBatches(stores.database);
    long headSequence = sealedBatches.getChainHead().sequence();
    EncodedEdits.Source source =
        new EncodedEdits.Source(stores.database, stores.outbox, stores.schema, stores.siteId);
    while (!stores.outbox.isEmpty()) {
      try (EncodedEdits encoded = new EncodedEdits(source, null)) {
        encoded.encodeEdits(source, stores.outbox.getLastSequence(), () -> false);
        stores.outbox.removeThrough(encoded.getLastSequence(), encoded.getLastClock());
        encoded
            .getBatches()
            .forEach(batch -> sealedBatches.appendBatch(batch, stores.clock.getEpochMillis()));
      }
    }
    MergeTransaction transaction = new MergeTransaction(stores);
    transaction.applyBatches(
        transaction.selectApplicableBatches(
            sealedBatches.listBatches(headSequence, Integer.MAX_VALUE), siteId -> {}));
  }
}
