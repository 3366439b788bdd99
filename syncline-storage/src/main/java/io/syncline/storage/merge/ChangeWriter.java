package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.util.Text;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.localtrigger.LocalTriggerListener;
import io.syncline.storage.row.ForwardingTableWriter;
import io.syncline.storage.row.GeneratedValues;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.ShadowedRows;
import io.syncline.storage.row.SqlTableWriter;
import io.syncline.storage.row.TableWriter;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes folded changes to the application's tables within one merge transaction. The changes of
 * tables that local triggers observe are queued until {@link #flushWrites}.
 */
public final class ChangeWriter implements AutoCloseable {
  private final MergeStores stores;
  private final Catalog catalog;
  private final RowClocks rowClocks;
  private final boolean isDeferred;
  private final SqlMergeOutput output;
  private final Set<Integer> queuedTableIds = new HashSet<>();
  private @Nullable LocalTriggerListener triggerListener;

  private boolean areUnsealedRowsCurrent;

  private @Nullable TableMerger merger;
  private MergeScope.Source source = MergeScope.Source.BATCHES;

  /** Observes the rows since the previous {@link #flushWrites}; null before the first of them. */
  private @Nullable MergeObserver observer;

  public ChangeWriter(MergeStores stores, Catalog catalog) {
    this(stores, catalog, false);
  }

  /**
   * With {@code isDeferred}, sealed rows need no write lock until {@link #flushWrites}, and stay on
   * the heap.
   */
  public ChangeWriter(MergeStores stores, Catalog catalog, boolean isDeferred) {
    this.isDeferred = isDeferred;
    output = new SqlMergeOutput(stores.database, isDeferred);
    this.stores = stores;

    this.catalog = catalog;
    this.rowClocks = new RowClocks(stores.database, PlanMemory.MAX_CLOCK_BYTES);
  }

  /** Call first if the received rows are another site's row clocks instead of batches. */
  public void enableSnapshotMode() {
    source = MergeScope.Source.SNAPSHOT;
  }

  /** Call before the first {@link #writeReceivedRows}. */
  public void prepareMerge() {
    List<ValidationError> drift = stores.schema.findDrift();
    if (!drift.isEmpty()) {
      throw new ApplyException("the schema was changed outside a migration: " + drift.get(0));
    }
    stores.outbox.reconcileRows(catalog);
    refreshShadowedRows();
  }

  /** Runs only {@link #prepareMerge}. */
  public static void prepareMerge(MergeStores stores) {
    try (ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog())) {

      writer.prepareMerge();
    }
  }

  /** With {@code checksRows}, it can throw a {@link MissingRowException}. */
  void writeReceivedBatches(List<Batch> batches, boolean checksRows) {
    observer =
        stores.createObserver(
            catalog, source, batches.stream().map(Batch::header).toList(), List.of());
    foldBatches(batches, changes -> writeReceivedRows(changes, checksRows));
  }

  /** Records the site's own edits, which the tables already show. */
  public void writeSealedBatches(List<Batch> batches, boolean recomputesGeneratedValues) {
    observer = stores.createObserver(catalog, MergeScope.Source.SEAL, List.of(), batches);
    foldBatches(
        batches,
        changes -> {
          writeChanges(changes, tableMerger -> changes.forEachRow(tableMerger::mergeSealedRow));
          if (recomputesGeneratedValues) {
            recomputeGeneratedValues(changes);
          }
        });
  }

  public void writeReceivedRows(TableChanges changes) {
    writeReceivedRows(changes, /* checksRows= */ false);
  }

  /**
   * Writes the result of a comparison, which needs no conflict resolution. A null {@code clock}
   * removes the row's clock.
   */
  void writeRepairedRow(
      Table table, RowKey key, @Nullable RowOperation operation, @Nullable RowState clock) {
    if (operation != null) {
      try (TableWriter writer = createTableWriter(table)) {

        getObserver().observeRepairedRow(table, key, output);
        if (!writer.writeRow(RowState.ofUpdate(key, operation.cells()), operation)) {
          throw new ApplyException(
              Text.format(
                  "cannot repair key=%s of table %s: a local_* trigger or unique index rejected the write",
                  key, table.getName()));
        }
      }
    }
    RowClocks.Cursor cursor = rowClocks.openCursor(table);
    if (clock == null) {
      cursor.removeClock(key);
    } else {
      cursor.putClock(clock, true);
      stores.advanceClock(clock.getMaxClock());
    }
    cursor.finish();
  }

  private void foldBatches(List<Batch> batches, Consumer<TableChanges> consumer) {
    try (DecodedBatches decoded = stores.createDecodedBatches()) {
      decoded.selectBatches(stores.selectSubscribed(batches));
      decoded.foldRows(catalog, consumer);
    }
  }

  private void writeReceivedRows(TableChanges changes, boolean checksRows) {
    writeChanges(
        changes,
        tableMerger ->
            changes.forEachRow(
                (row, unfolded) ->
                    tableMerger.mergeReceivedRow(row, unfolded, getUnsealedRows(), checksRows)));
  }

  private void recomputeGeneratedValues(TableChanges changes) {
    if (!changes.rows().isEmpty()) {
      GeneratedValues.planUpdate(stores.database, changes.table(), changes.rows())
          .ifPresent(
              update ->
                  output.runOrDefer(
                      update,
                      changes.rows().stream().mapToLong(row -> row.key().getBytes().length).sum()));
    }
  }

  /**
   * Writes the bookkeeping, which is deferred for the reason in {@link RowClocks}. Call it last.
   */
  public void flushWrites() {
    finishTable();
    applyQueuedChanges();
    rowClocks.flushBlocks();
    output.flushWrites();
    if (observer != null) {
      observer.finishCommit(stores.database, new SqlInternalRowWriter(stores.database));
      observer = null;
    }
  }

  /** Shows each shadowed row under the current timestamps of its edits. */
  private void refreshShadowedRows() {
    ShadowedRows shadowedRows = new ShadowedRows(stores.database);
    shadowedRows.forEachRow(
        (tableId, key) -> {
          Table table = catalog.getTable(tableId);
          if (table.isDropped()
              || !getMerger(table, key).refreshShadowedRow(key, getUnsealedRows())) {
            shadowedRows.removeRow(tableId, key);
          }
        });
    flushWrites();
  }

  private void writeChanges(TableChanges changes, Consumer<TableMerger> merge) {
    if (!changes.droppedRows().isEmpty()) {
      getObserver().observeDroppedValues(changes.table(), changes.droppedRows(), output);
    }
    if (!changes.rows().isEmpty()) {
      merge.accept(getMerger(changes.table(), changes.rows().get(0).key()));
    }
  }

  private TableMerger getMerger(Table table, RowKey nextKey) {
    if (merger == null || !merger.canContinueWith(table, nextKey)) {
      finishTable();
      merger =
          new TableMerger(
              stores.database,
              table,
              isDeferred
                  ? rowClocks.openCursor(table, stores.database)
                  : rowClocks.openCursor(table),
              createTableWriter(table),
              output,
              getObserver());
    }
    return merger;
  }

  private MergeObserver getObserver() {
    if (observer == null) {
      observer = stores.createObserver(catalog, source, List.of(), List.of());
    }
    return observer;
  }

  private TableWriter createTableWriter(Table table) {
    if (isDeferred
        || stores.getTriggeredTableIds().isEmpty()
        || !stores.getTriggerSchema().isObserved(table.getName())) {
      return new SqlTableWriter(stores.database, table);
    }
    if (queuedTableIds.contains(table.getId())) {
      applyQueuedChanges(); // A second pass over the table must read what the first one wrote.
    }
    queuedTableIds.add(table.getId());
    if (triggerListener == null) {
      triggerListener = stores.createTriggerListener();
    }
    return new ForwardingTableWriter(stores.database, table, triggerListener);
  }

  private void applyQueuedChanges() {
    if (triggerListener != null) {
      triggerListener.applyChanges();
    }
    queuedTableIds.clear();
  }

  private void finishTable() {
    if (merger != null) {
      merger.finishTable();
      close();
    }
  }

  private UnsealedRows getUnsealedRows() {
    if (!areUnsealedRowsCurrent) {
      stores.unsealedRows.updateIndex(catalog);
      areUnsealedRowsCurrent = true;
    }
    return stores.unsealedRows;
  }

  @Override
  public void close() {
    if (merger != null) {
      merger.close();
      merger = null;
    }
  }
}
