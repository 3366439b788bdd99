package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.UnsealedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes folded changes to the application's tables within one merge transaction. */
final class ChangeWriter {
  private static final long MAX_PENDING_DROPPED_BYTES = 8 << 20;
  private static final int HEAP_BYTES_PER_CELL = 200;

  private final MergeStores stores;
  private final List<Runnable> droppedValueWrites = new ArrayList<>();
  private final Catalog catalog;
  private final RowClocks rowClocks;

  private @Nullable UnsealedRows unsealedRows;
  private long pendingDroppedBytes;

  ChangeWriter(MergeStores stores, Catalog catalog) {
    this.stores = stores;
    this.catalog = catalog;
    this.rowClocks = new RowClocks(stores.database);
  }

  /** Call before the first {@link #writeReceivedRows}. */
  void prepareMerge() {
    List<Obstacle> drift = stores.schema.findDrift();
    if (!drift.isEmpty()) {
      throw new ApplyException("the schema was changed outside a migration: " + drift.get(0));
    }
    stores.outbox.reconcile(catalog);
    refreshShadowedRows();
    flush();
  }

  /**
   * Writes the bookkeeping, which is deferred for the reason in {@link RowClocks}. Call it last.
   */
  void flush() {
    rowClocks.flush();
    flushDroppedValues();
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
      try (TableMerger merger = new TableMerger(stores.database, table, rowClocks)) {
        stores.database.forEachRow(
            "SELECT row_key FROM _syncline_shadowed WHERE table_id = ?",
            row -> merger.refreshShadowedRow(RowKey.fromBytes(row.getBytes(0)), getUnsealedRows()),
            tableId);
      }
    }
  }

  private void writeChanges(TableChanges changes, Consumer<TableMerger> merge) {
    if (!changes.droppedRows().isEmpty()) {
      addDroppedValues(changes.table(), changes.droppedRows());
    }
    if (!changes.rows().isEmpty()) {
      try (TableMerger merger = new TableMerger(stores.database, changes.table(), rowClocks)) {
        merge.accept(merger);
      }
    }
  }

  private void addDroppedValues(Table table, List<RowState> rows) {
    droppedValueWrites.add(
        () -> stores.dropped.storeValues(table, rows, stores.clock.getEpochMillis()));
    pendingDroppedBytes +=
        rows.stream()
            .flatMap(row -> row.cells().stream())
            .mapToLong(cell -> HEAP_BYTES_PER_CELL + cell.requireValue().getByteCount())
            .sum();
    if (pendingDroppedBytes > MAX_PENDING_DROPPED_BYTES) {
      flushDroppedValues();
    }
  }

  private void flushDroppedValues() {
    droppedValueWrites.forEach(Runnable::run);
    droppedValueWrites.clear();
    pendingDroppedBytes = 0;
  }

  private UnsealedRows getUnsealedRows() {
    if (unsealedRows == null) {
      unsealedRows = new UnsealedRows(stores.database, stores.outbox, catalog);
    }
    return unsealedRows;
  }
}
