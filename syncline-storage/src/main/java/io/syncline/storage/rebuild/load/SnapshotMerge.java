package io.syncline.storage.rebuild.load;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.component.ResetCause;
import io.syncline.storage.conflict.CompletenessWatermark;
import io.syncline.storage.conflict.ConflictComponent;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.conflict.SnapshotConflicts;
import io.syncline.storage.conflict.UnexaminedPeriod;
import io.syncline.storage.integrity.ReplicaPosition;
import io.syncline.storage.log.Interval;
import io.syncline.storage.merge.ChangeWriter;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.MergeTransaction;
import io.syncline.storage.merge.TableChanges;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import io.syncline.storage.upgrade.RekeyedRows;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
final class SnapshotMerge {
  private final MergeStores stores;
  private final Database snapshot;
  private final Database previous;
  private final Catalog catalog;
  private final MergeResult result;
  private final Collector collector;

  /**
   * Writes to {@code stores}. {@code previous} shows the {@code live} replica without the snapshot.
   */
  SnapshotMerge(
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
    ReplicaComponents.recordReset(stores.site, copiedTables, ResetCause.SNAPSHOT);
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      writer.enableSnapshotMode();

      Set<Integer> missingSiteIds = stores.applied.findSitesMissingFrom(snapshot);
      // Conflicts were examined in the other direction. This one would list writes that the site
      // has replaced.
      new Conflicts(stores.database)
          .runWithoutListing(
              () -> {
                for (Table table : copiedTables) {

                  restoreSealedRows(table, missingSiteIds, writer);
                }
              });
      snapshotTables.stream()
          .filter(table -> !copiedTables.contains(table))
          .forEach(table -> mergeEditedRows(table, writer));
      writer.flushWrites();
    }
    mergeBatchRecords();
  }

  /**
   * Gives the snapshot, with its subscription, plus the site's sealed batches.
   *
   * @param removalCheck receives each applied interval that the snapshot lacks; throws to cancel
   * @param tableReplacement makes all rows and clocks equal to the snapshot's
   */
  void replaceTables(Consumer<Interval> removalCheck, Runnable tableReplacement) {
    Subscription subscription = new PartitionStore(snapshot).getSubscription();
    List<Interval> removedIntervals =
        new AppliedBatches(snapshot)
            .getVector()
            .listMissing(stores.applied.getVector().restrictTo(subscription));
    removedIntervals.forEach(removalCheck);
    if (!new PartitionStore(stores.database).getSubscription().covers(subscription)) {
      new CompletenessWatermark(stores.database)
          .limitTime(new CompletenessWatermark(snapshot).getCompleteMillis());
    }
    new PartitionStore(stores.database).copyFrom(snapshot);

    if (!removedIntervals.isEmpty()) {
      LateEditQueue lateEdits = new LateEditQueue(stores.database);
      for (int version : lateEdits.listVersions()) {
        lateEdits.closeShadowEarly(
            version,
            "headquarters has replaced its rows with a snapshot that lacks some of its edits",
            stores.clock.getEpochMillis());
      }
    }
    stores.missed.checkSnapshot(snapshot, catalog.getLiveTables(), stores.schema);
    ReplicaPosition.recordReplacement(stores.database);
    recordUnexaminedPeriod();
    stores.applied.clear();
    stores.held.forEachBatch(
        batch -> stores.held.releaseBatch(batch.header().siteId(), batch.hash()));
    copyBatchRecords();
    SealedBatches sealedBatches = new SealedBatches(stores.database);
    List<Batch> ownBatches =
        stores.applied.selectUnapplied(sealedBatches.listBatches(0, Integer.MAX_VALUE));
    collector.prepareReplacement(snapshot, ownBatches);
    tableReplacement.run();
    ReplicaComponents.recordReset(stores.site, catalog.getLiveTables(), ResetCause.SNAPSHOT);
    // A staged snapshot has merged the site's own batches, and listed their lost writes.
    List.of(ConflictComponent.CONFLICT_TABLE.name(), "_syncline_pending_update")
        .forEach(this::copyMissingRows);
    MergeTransaction transaction = new MergeTransaction(stores);
    transaction.applyBatches(ownBatches);
    result.addResult(transaction.getResult());
    ownBatches.stream()
        .filter(batch -> subscription.contains(batch.header().getPartitionId()))
        .forEach(batch -> sealedBatches.clearReceipt(batch.header().sequence()));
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
      Subscription oldSubscription = new PartitionStore(previous).getSubscription();
      Subscription subscription = new PartitionStore(stores.database).getSubscription();
      keySource.accept(
          key -> {
            if (!subscription.containsRow(table, key) && oldSubscription.containsRow(table, key)) {
              throw new PageWriteAbortedException(
                  "an application wrote to a partition that the site is leaving");
            }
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
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(stores.database);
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

  private void copyMissingRows(String tableName) {
    snapshot.forEachRow(
        "SELECT * FROM " + tableName,
        row ->
            stores.database.execute(
                Text.format(
                    "INSERT OR IGNORE INTO main.%s VALUES (%s)",
                    tableName, String.join(", ", Collections.nCopies(row.getColumnCount(), "?"))),
                IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toArray()));
  }

  private void mergeEditedRows(Table snapshotTable, ChangeWriter writer) {
    Table table = catalog.getTable(snapshotTable.getId());
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(stores.database);
    boolean hasCollected = horizon.clock() > 0;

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
  }

  private static boolean hasAuthor(RowState row, Set<Integer> siteIds) {
    return Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()),
            row.cells().stream().map(Cell::timestamp))
        .anyMatch(time -> time != null && time.clock() > 0 && siteIds.contains(time.siteId()));
  }

  /** Adds what {@code snapshot} has applied, dropped and held. */
  void mergeBatchRecords() {
    recordUnexaminedPeriod();
    copyBatchRecords();
  }

  private void recordUnexaminedPeriod() {
    UnexaminedPeriod.recordSnapshot(
        stores.database, snapshot, catalog, stores.siteId, stores.clock.getEpochMillis());
  }

  private void copyBatchRecords() {
    boolean isVectorCovered =
        new AppliedBatches(snapshot).getVector().covers(stores.applied.getVector());
    stores.applied.copyFrom(snapshot);
    stores.dropped.copyFromSnapshot(
        snapshot,
        new CompletenessWatermark(stores.database).getCompleteMillis(),
        stores.clock.getEpochMillis());
    new RekeyedRows(stores.database).recordSnapshot(snapshot, stores.siteId);
    new UnverifiedBatches(stores.database).copyFrom(snapshot, catalog);
    stores.advanceClock(MergeStores.readMaxClock(snapshot));
    new DeliveryTimes(stores.database).recordSnapshot(MergeStores.readMaxClock(snapshot));
    mergeQuarantines(isVectorCovered);
    new CorrectionConfirmations(stores.database).copyFrom(snapshot);
    PendingUpdates.linkInserts(stores.database, stores.held::forEachBatch);
  }

  /**
   * An envelope or notice has no segment to prove that it is applied. If {@code isVectorCovered},
   * the snapshot has received each batch that the site holds.
   */
  private boolean isAppliedCarrier(Batch batch, boolean isVectorCovered) {
    return isVectorCovered
        && batch.isEnvelope()
        && batch.getSegmentId() == SegmentLink.UNKNOWN_ID
        && new AppliedBatches(snapshot).isChainApplied(batch.header().siteId(), batch.toChainHead())
        && !new QuarantinedBatchStore(snapshot).contains(batch.hash());
  }

  private void mergeQuarantines(boolean isVectorCovered) {
    new QuarantinedBatchStore(snapshot)
        .forEachBatch(
            batch -> {
              if (!stores.applied.isApplied(batch)) {
                stores.held.holdBatch(batch, true);
              }
            });
    stores.held.forEachBatch(
        batch -> {
          BatchHeader header = batch.header();
          if (stores.applied.isApplied(batch) || isAppliedCarrier(batch, isVectorCovered)) {
            stores.held.releaseBatch(header.siteId(), batch.hash());
          } else if (stores.applied.isPredecessorApplied(header)) {
            stores.held.unblockSuccessors(header.siteId(), header.predecessor());
          }
        });
  }
}
