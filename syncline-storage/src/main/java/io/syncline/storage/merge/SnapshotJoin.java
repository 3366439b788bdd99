package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.conflict.SnapshotConflicts;
import io.syncline.storage.integrity.ReplicaPosition;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Combines a snapshot with a replica, in one transaction of either the replica or its {@link
 * StagedReplica}.
 *
 * <p>Edited rows with their clocks are changes like any other, and {@link Collector} tells whether
 * the remaining rows are equal on both sides. The join is commutative, so each table takes the
 * cheaper direction: the snapshot's edited rows are merged into it, or it is overwritten and the
 * rows that may have edits which the snapshot lacks are merged back.
 */
final class SnapshotJoin {
  private final MergeStores stores;
  private final Database snapshot;
  private final Database previous;
  private final Catalog catalog;
  private final MergeResult result;
  private final Collector collector;

  /**
   * Writes to {@code stores}. {@code previous} shows the {@code live} replica without the snapshot.
   */
  SnapshotJoin(
      MergeStores stores,
      MergeStores live,
      Database snapshot,
      Database previous,
      MergeResult result) {
    this.stores = stores;
    this.snapshot = snapshot;
    this.previous = previous;
    this.result = result;
    catalog = live.schema.getCatalog();
    collector = new Collector(stores.database, live.schema, live.outbox, live.clock);
  }

  /**
   * Returns the tables that a join may overwrite with the snapshot's.
   *
   * @throws ReplacementNeededException if no join gives the right result
   */
  static List<Table> listCopyableTables(
      MergeStores live, Database snapshot, Catalog snapshotCatalog) {
    Collector.SnapshotMode mode =
        new Collector(live.database, live.schema, live.outbox, live.clock)
            .chooseSnapshotMode(snapshot);
    if (mode == Collector.SnapshotMode.REPLACE) {
      throw new ReplacementNeededException();
    } else if (mode == Collector.SnapshotMode.MERGE_ONLY
        || snapshotCatalog.getVersion() != live.schema.getVersion()) {
      return List.of();
    }
    return snapshotCatalog.getLiveTables().stream()
        .filter(table -> TableCopier.canCopyTable(table, live.database, snapshot))
        .toList();
  }

  /** Call it before {@link #joinTables}, and before any table is overwritten. */
  void prepareJoin() {
    collector.prepareJoin(snapshot);
  }

  /** Lists the writes to {@code tables} of {@code replica} that lose to the snapshot. */
  void examineConflicts(Database replica, List<Table> tables) {
    stores.unsealedRows.updateIndex(catalog);
    InternalRowWriter writer = new SqlInternalRowWriter(stores.database);
    tables.forEach(
        table ->
            SnapshotConflicts.examineTable(
                replica,
                snapshot,
                table,
                stores.unsealedRows,
                stores.getConflictContext(),
                writer));
  }

  /** Stops listing the writes to {@code keys} that the site's unsealed edits have replaced. */
  void examineEditedRows(Table table, List<RowKey> keys) {
    SnapshotConflicts.examineEditedRows(
        previous,
        table,
        keys,
        stores.unsealedRows,
        stores.getConflictContext(),
        new SqlInternalRowWriter(stores.database));
  }

  /**
   * Gives the result of merging every batch that the snapshot has.
   *
   * @param copiedTables those of {@code snapshotTables} that hold the snapshot's rows and clocks
   */
  void joinTables(List<Table> snapshotTables, List<Table> copiedTables) {
    stores.missed.checkSnapshot(snapshot, snapshotTables, stores.schema);
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.enableSnapshotMode();
      Set<Integer> missingSiteIds = stores.applied.findSitesMissingFrom(snapshot);
      // Conflicts were examined in the other direction. This one would list writes that the site
      // has replaced.
      stores.database.executeScript(
          "CREATE TEMP TABLE IF NOT EXISTS _syncline_kept_conflict AS SELECT * FROM main._syncline_conflict LIMIT 0");
      moveRows("main._syncline_conflict", "temp._syncline_kept_conflict");
      for (Table table : copiedTables) {
        result.addReplacedTable(table.getName());
        restoreSealedRows(table, missingSiteIds, writer);
      }
      moveRows("temp._syncline_kept_conflict", "main._syncline_conflict");
      snapshotTables.stream()
          .filter(table -> !copiedTables.contains(table))
          .forEach(table -> mergeEditedRows(table, writer));
      writer.flushWrites();
    }
    mergeBatchRecords();
  }

  /**
   * Gives the snapshot plus the site's sealed batches.
   *
   * @param removalCheck receives each applied interval that the snapshot lacks; throws to cancel
   * @param tableReplacement makes all rows and clocks equal to the snapshot's
   */
  void replaceTables(Consumer<Interval> removalCheck, Runnable tableReplacement) {
    new VersionVector(new AppliedBatches(snapshot).getVector())
        .listMissing(new VersionVector(stores.applied.getVector()))
        .forEach(removalCheck);

    stores.missed.checkSnapshot(snapshot, catalog.getLiveTables(), stores.schema);
    ReplicaPosition.recordReplacement(stores.database);
    stores.applied.clear();
    stores.held.forEachBatch(
        batch -> stores.held.releaseBatch(batch.header().siteId(), batch.hash()));
    mergeBatchRecords();
    SealedBatches sealedBatches = new SealedBatches(stores.database);
    List<Batch> ownBatches = listMissingOwnBatches(sealedBatches);
    collector.prepareReplacement(snapshot, ownBatches);
    tableReplacement.run();
    MergeTransaction transaction = new MergeTransaction(stores);
    transaction.applyBatches(ownBatches);
    result.addResult(transaction.getResult());
    ownBatches.forEach(batch -> sealedBatches.clearReceipt(batch.header().sequence()));
  }

  /** Shows all unsealed edits again. */
  void restoreUnsealedEdits() {
    for (Table table : catalog.getLiveTables()) {
      restoreUnsealedEdits(table, visitor -> stores.unsealedRows.forEachKey(table, visitor));
    }
  }

  /** Shows the unsealed edits of the ascending keys that {@code keySource} passes on. */
  void restoreUnsealedEdits(Table table, Consumer<Consumer<RowKey>> keySource) {
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      RowidRestorer rowids = new RowidRestorer(previous, stores, table);
      keySource.accept(
          key -> {
            writer.writeReceivedRows(
                new TableChanges(table, List.of(RowState.ofUpdate(key, List.of())), List.of()));
            rowids.restoreRowid(key);
          });
      writer.flushWrites();
    }
  }

  /**
   * A timestamp of a site whose batches are all in the snapshot is there too, or was superseded.
   */
  private void restoreSealedRows(Table table, Set<Integer> missingSiteIds, ChangeWriter writer) {
    Set<Integer> siteIds = new HashSet<>(missingSiteIds);
    siteIds.add(stores.siteId);
    Horizon horizon = Horizon.readHorizon(stores.database);
    RowClocks.Cursor snapshotClocks = new RowClocks(snapshot).openCursor(table);
    RowidRestorer rowids = new RowidRestorer(previous, stores, table);
    try (TableRows rows = new TableRows(previous, table);
        TableRows snapshotRows = new TableRows(snapshot, table)) {
      Consumer<RowState> restorer =
          clock -> {
            if (clock.getMaxClock() < horizon.clock()) {
              return;
            }
            RowState row = SnapshotRows.loadValues(rows, clock);
            if (!clock.equals(snapshotClocks.findClock(clock.key()))
                || !row.equals(SnapshotRows.loadValues(snapshotRows, clock))) {
              mergeRow(table, horizon.selectRecentWrites(row), writer);
              rowids.restoreRowid(row.key());
            }
          };
      if (siteIds.size() == 1) {
        new RowClocks(previous).forEachClockOfAuthor(table, stores.siteId, restorer);
      } else {
        new RowClocks(previous)
            .forEachClock(
                table,
                clock -> {
                  if (hasAuthor(clock, siteIds)) {
                    restorer.accept(clock);
                  }
                });
      }
    }
  }

  private void moveRows(String sourceName, String targetName) {
    stores.database.executeScript(
        Text.format(
            "DELETE FROM %2$s; INSERT INTO %2$s SELECT * FROM %1$s; DELETE FROM %1$s",
            sourceName, targetName));
  }

  private void mergeEditedRows(Table snapshotTable, ChangeWriter writer) {
    Table table = catalog.getTable(snapshotTable.getId());
    boolean hasCollected = Horizon.readHorizon(stores.database).clock() > 0;
    try (TableRows rows = new TableRows(snapshot, snapshotTable)) {
      new RowClocks(snapshot)
          .forEachClock(
              snapshotTable,
              clock ->
                  mergeRow(
                      table,
                      SnapshotRows.readEdits(rows, snapshotTable, clock, hasCollected),
                      writer));
    }
  }

  private void mergeRow(Table table, RowState row, ChangeWriter writer) {
    TableChanges changes = new TableChanges(table);
    changes.addChange(row);
    writer.writeReceivedRows(changes);
    result.addChangedKeys(changes);
  }

  private static boolean hasAuthor(RowState row, Set<Integer> siteIds) {
    return Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()),
            row.cells().stream().map(Cell::timestamp))
        .anyMatch(time -> time != null && time.clock() > 0 && siteIds.contains(time.siteId()));
  }

  /** Fails if the site has deleted a batch that the snapshot lacks, whose edits would be lost. */
  private List<Batch> listMissingOwnBatches(SealedBatches sealedBatches) {
    List<Batch> batches =
        stores.applied.selectUnapplied(sealedBatches.listBatches(0, Integer.MAX_VALUE));
    Set<Hash> hashes = new HashSet<>();
    batches.forEach(batch -> hashes.add(batch.hash()));
    Stream.concat(
            batches.stream().map(batch -> batch.header().getPredecessorHead()),
            Stream.of(sealedBatches.getChainHead()))
        .filter(head -> !hashes.contains(head.hash()))
        .forEach(this::checkApplied);
    return batches;
  }

  private void checkApplied(ChainHead head) {
    if (!stores.applied.isChainApplied(stores.siteId, head)) {
      throw new DeletedOwnBatchException(
          Text.format(
              "the snapshot lacks this site's batch %s, of which the site has no copy; sync with another"
                  + " depot, or give the batch up with 'syncline skip'",
              head.hash()));
    }
  }

  /** Adds what {@code snapshot} has applied, dropped and held. */
  void mergeBatchRecords() {
    stores.applied.copyFrom(snapshot);
    stores.dropped.copyFrom(snapshot);
    new UnverifiedBatches(stores.database).copyFrom(snapshot, catalog);
    stores.advanceClock(Merger.readMaxClock(snapshot));
    new DeliveryTimes(stores.database).recordSnapshot(Merger.readMaxClock(snapshot));
    mergeQuarantines();
    PendingUpdates.linkInserts(stores.database, stores.held::forEachBatch);
  }

  private void mergeQuarantines() {
    new HeldBatches(snapshot)
        .forEachBatch(
            batch -> {
              if (!stores.applied.isApplied(batch)) {
                stores.held.holdBatch(batch, true);
              }
            });
    stores.held.forEachBatch(
        batch -> {
          BatchHeader header = batch.header();
          if (stores.applied.isApplied(batch)) {
            stores.held.releaseBatch(header.siteId(), batch.hash());
          } else if (stores.applied.isPredecessorApplied(header)) {
            stores.held.unblockSuccessors(header.siteId(), header.predecessor());
          }
        });
  }
}
