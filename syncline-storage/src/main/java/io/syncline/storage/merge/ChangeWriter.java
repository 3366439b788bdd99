package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.UnsealedRows;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes folded changes to the application's tables within one merge transaction. */
final class ChangeWriter {
  private final MergeStores stores;
  private final Catalog catalog;
  private @Nullable UnsealedRows unsealedRows;

  ChangeWriter(MergeStores stores, Catalog catalog) {
    this.stores = stores;
    this.catalog = catalog;
  }

  /** Call before the first {@link #writeReceivedRows}. */
  void prepareMerge() {
    List<Obstacle> drift = stores.schema.findDrift();
    if (!drift.isEmpty()) {
      throw new ApplyException("the schema was changed outside a migration: " + drift.get(0));
    }
    stores.outbox.reconcile(catalog);
    refreshShadowedRows();
  }

  void writeReceivedRows(TableChanges changes, Consumer<RowKey> changeListener) {
    writeChanges(
        changes,
        merger -> merger.mergeReceivedRows(changes.rows(), getUnsealedRows(), changeListener));
  }

  void writeSealedRows(TableChanges changes) {
    writeChanges(changes, merger -> merger.mergeSealedRows(changes.rows()));
  }

  /** Shows each shadowed row under the current timestamps of its edits. */
  void refreshShadowedRows() {
    for (int tableId :
        stores.database.queryList(
            "SELECT DISTINCT table_id FROM _syncline_shadowed", row -> row.getInt(0))) {
      Table table = catalog.getTable(tableId);
      if (table.isDropped()) {
        stores.database.execute("DELETE FROM _syncline_shadowed WHERE table_id = ?", tableId);
        continue;
      }
      try (TableMerger merger = new TableMerger(stores.database, table)) {
        stores.database.forEachRow(
            "SELECT row_key FROM _syncline_shadowed WHERE table_id = ?",
            row -> merger.refreshShadowedRow(RowKey.fromBytes(row.getBytes(0)), getUnsealedRows()),
            tableId);
      }
    }
  }

  private void writeChanges(TableChanges changes, Consumer<TableMerger> merge) {
    if (!changes.droppedRows().isEmpty()) {
      stores.dropped.storeValues(
          changes.table(), changes.droppedRows(), stores.clock.getEpochMillis());
    }
    if (!changes.rows().isEmpty()) {
      try (TableMerger merger = new TableMerger(stores.database, changes.table())) {
        merge.accept(merger);
      }
    }
  }

  private UnsealedRows getUnsealedRows() {
    if (unsealedRows == null) {
      unsealedRows = new UnsealedRows(stores.database, stores.outbox, catalog);
    }
    return unsealedRows;
  }
}
