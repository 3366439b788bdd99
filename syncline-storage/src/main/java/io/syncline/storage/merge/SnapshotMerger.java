package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Joins a snapshot into a live replica. Unsent edits and local objects stay, and the result is that
 * of merging every batch that the snapshot has.
 *
 * <p>Edited rows with their clocks are changes like any other, and the remaining rows are equal on
 * every replica. The join is commutative, so each table takes the cheaper direction: the snapshot's
 * edited rows are merged into it, or it is overwritten and the rows that may have edits which the
 * snapshot lacks are merged back.
 */
final class SnapshotMerger {

  private final MergeStores stores;
  private final MergeResult result = new MergeResult();

  SnapshotMerger(MergeStores stores) {
    this.stores = stores;
  }

  /** Uses one durable transaction, because no log can rebuild it and it must show whole. */
  MergeResult mergeSnapshot(Path snapshotFile) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      ReplicaFormat.checkFormat(snapshot);
      try (TableCopier copier = new TableCopier(stores.database, snapshotFile)) {
        return stores.connection.callInTransaction(
            true, () -> snapshot.callInSnapshot(() -> mergeContents(snapshot, copier)));
      }
    }
  }

  private MergeResult mergeContents(Database snapshot, TableCopier copier) {
    Catalog catalog = stores.schema.getCatalog();
    ReplicaSchema snapshotSchema = new ReplicaSchema(snapshot, stores.siteId, stores.clock);
    int version = snapshotSchema.getVersion();
    if (version > catalog.getVersion()) {
      throw new SynclineException(
          Text.format(
              "cannot load a snapshot of schemaVersion=%d at schemaVersion=%d; unpin the site or fix its failed migration",
              version, catalog.getVersion()));
    }
    checkSchemaHash(snapshotSchema);
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.prepareMerge();
      List<Table> copiedTables = new ArrayList<>();
      for (Table table : snapshotSchema.getCatalog().getLiveTables()) {
        if (version == catalog.getVersion() && copier.isCopyPreferred(table, snapshot)) {
          copiedTables.add(table);
        }
      }
      stores.examineConflicts(copiedTables, snapshot);
      copier.copyTables(copiedTables, snapshot);
      copiedTables.forEach(table -> result.addReplacedTable(table.getName()));
      restoreOwnRows(copiedTables, snapshot, writer);
      stores.unsealedRows.updateIndex(catalog);
      copiedTables.forEach(table -> restoreUnsealedEdits(table, writer));
      for (Table table : snapshotSchema.getCatalog().getLiveTables()) {
        if (!copiedTables.contains(table)) {
          mergeRows(snapshot, table, clock -> true, writer);
        }
      }
      writer.flushWrites();
    }
    mergeBatchRecords(snapshot);
    return result;
  }

  void checkSchemaHash(ReplicaSchema snapshotSchema) {
    int version = snapshotSchema.getVersion();
    if (version > 0
        && snapshotSchema.getSchemaHash(version) != stores.schema.getSchemaHash(version)) {
      throw new SynclineException(
          Text.format(
              "the snapshot has another definition of schemaVersion=%d; it belongs to another fleet",
              version));
    }
  }

  /** Adds what {@code snapshot} has applied, dropped and held. */
  void mergeBatchRecords(Database snapshot) {
    stores.applied.copyFrom(snapshot);
    stores.dropped.copyFrom(snapshot);
    stores.advanceClock(Merger.readMaxClock(snapshot));
    mergeQuarantines(snapshot);
  }

  /**
   * A timestamp of a site whose batches are all in the snapshot is there too, or was superseded.
   * Another connection still sees the rows as they were before this transaction.
   */
  private void restoreOwnRows(List<Table> copiedTables, Database snapshot, ChangeWriter writer) {
    if (copiedTables.isEmpty()) {
      return;
    }
    Set<Integer> siteIds = stores.applied.findSitesMissingFrom(snapshot);
    siteIds.add(stores.siteId);
    try (Database previous = Database.openReadOnly(stores.database.getFile())) {
      previous.callInSnapshot(
          () -> {
            copiedTables.forEach(
                table -> mergeRows(previous, table, clock -> hasAuthor(clock, siteIds), writer));
            return true;
          });
    }
  }

  /** Merging an empty change into a row shows its unsealed edits again. */
  private void restoreUnsealedEdits(Table table, ChangeWriter writer) {
    stores.unsealedRows.forEachKey(
        table,
        key ->
            writer.writeReceivedRows(
                new TableChanges(table, List.of(RowState.ofUpdate(key, List.of())), List.of())));
  }

  private void mergeRows(
      Database source, Table sourceTable, Predicate<RowState> isSelected, ChangeWriter writer) {
    Table table = stores.schema.getCatalog().getTable(sourceTable.getId());
    try (TableRows rows = new TableRows(source, sourceTable)) {
      new RowClocks(source)
          .forEachClock(
              sourceTable,
              clock -> {
                if (isSelected.test(clock)) {
                  TableChanges changes = new TableChanges(table);
                  changes.addChange(
                      removeTimeZeroState(
                          clock.isVisible() ? rows.loadValues(clock.key(), clock) : clock));
                  writer.writeReceivedRows(changes);
                  result.addChangedKeys(changes);
                }
              });
    }
  }

  private static boolean hasAuthor(RowState row, Set<Integer> siteIds) {
    return Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()),
            row.cells().stream().map(Cell::timestamp))
        .anyMatch(time -> time != null && time.clock() > 0 && siteIds.contains(time.siteId()));
  }

  /** Keeps what edits wrote: time-zero state is the same on every replica. */
  private static RowState removeTimeZeroState(RowState row) {
    return row.withCells(row.cells().stream().filter(cell -> cell.timestamp().clock() > 0).toList())
        .withInsertTime(Timestamp.ZERO.equals(row.insertTime()) ? null : row.insertTime());
  }

  private void mergeQuarantines(Database snapshot) {
    for (Batch batch : new HeldBatches(snapshot).listBatches()) {
      if (!stores.applied.isApplied(batch)) {
        stores.held.holdBatch(batch, true);
      }
    }
    for (Batch batch : stores.held.listBatches()) {
      BatchHeader header = batch.header();
      if (stores.applied.isApplied(batch)) {
        stores.held.releaseBatch(header.siteId(), batch.hash());
      } else if (stores.applied.isPredecessorApplied(header)) {
        stores.held.unblockSuccessors(header.siteId(), header.predecessor());
      }
    }
  }
}
