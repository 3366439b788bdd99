package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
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

/**
 * Joins a snapshot into a live replica. A snapshot's edited rows with their clocks are changes like
 * any other, and its other rows are equal on every replica, so the ordinary merge applies: unsent
 * edits and local objects stay, and the result is that of merging every batch that the snapshot
 * has.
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
      return stores.connection.callInTransaction(
          true, () -> snapshot.callInSnapshot(() -> mergeContents(snapshot)));
    }
  }

  private MergeResult mergeContents(Database snapshot) {
    Catalog catalog = stores.schema.getCatalog();
    ReplicaSchema snapshotSchema = new ReplicaSchema(snapshot, stores.siteId, stores.clock);
    int version = snapshotSchema.getVersion();
    if (version > catalog.getVersion()) {
      throw new SynclineException(
          "cannot load a snapshot of schemaVersion=%d at schemaVersion=%d; unpin the site or fix its failed migration"
              .formatted(version, catalog.getVersion()));
    }
    checkSchemaHash(snapshotSchema);
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.prepareMerge();
      for (Table table : snapshotSchema.getCatalog().getLiveTables()) {
        mergeTable(snapshot, table, catalog.getTable(table.getId()), writer);
      }
      writer.flush();
    }
    mergeBatchRecords(snapshot);
    return result;
  }

  void checkSchemaHash(ReplicaSchema snapshotSchema) {
    int version = snapshotSchema.getVersion();
    if (version > 0
        && snapshotSchema.getSchemaHash(version) != stores.schema.getSchemaHash(version)) {
      throw new SynclineException(
          "the snapshot has another definition of schemaVersion=%d; it belongs to another fleet"
              .formatted(version));
    }
  }

  /** Adds what {@code snapshot} has applied, dropped and held. */
  void mergeBatchRecords(Database snapshot) {
    stores.applied.copyFrom(snapshot);
    stores.dropped.copyFrom(snapshot);
    stores.advanceClock(Merger.readMaxClock(snapshot));
    mergeQuarantines(snapshot);
  }

  private void mergeTable(
      Database snapshot, Table snapshotTable, Table table, ChangeWriter writer) {
    try (TableRows rows = new TableRows(snapshot, snapshotTable)) {
      new RowClocks(snapshot)
          .forEachClock(
              snapshotTable,
              clock -> {
                TableChanges changes = new TableChanges(table);
                changes.addChange(
                    removeTimeZeroState(
                        clock.isVisible() ? rows.loadValues(clock.key(), clock) : clock));
                writer.writeReceivedRows(changes);
                result.addChangedKeys(changes);
              });
    }
  }

  /** Keeps what edits wrote: time-zero state is the same on every replica. */
  private static RowState removeTimeZeroState(RowState row) {
    return row.withCells(row.cells().stream().filter(cell -> cell.timestamp().clock() > 0).toList())
        .withInsertTime(Timestamp.ZERO.equals(row.insertTime()) ? null : row.insertTime());
  }

  private void mergeQuarantines(Database snapshot) {
    for (Batch batch : new HeldBatches(snapshot).listBatches()) {
      if (!stores.applied.isApplied(batch)) {
        stores.held.holdBatch(batch, true, batch.header().maxClock() > stores.getAcceptableClock());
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
