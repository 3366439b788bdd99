package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.integrity.ReplicaPosition;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Loads a snapshot into a live replica in one durable transaction: no log can rebuild it, and it
 * must show whole. Unsent edits and local objects stay.
 *
 * <p>In replace mode the result is the snapshot plus the site's own batches. In join mode it is
 * that of merging every batch that the snapshot has.
 *
 * <p>Edited rows with their clocks are changes like any other, and the remaining rows are equal on
 * every replica. The join is commutative, so each table takes the cheaper direction: the snapshot's
 * edited rows are merged into it, or it is overwritten and the rows that may have edits which the
 * snapshot lacks are merged back.
 */
final class SnapshotLoader {

  private static final int MAX_SEAL_ATTEMPT_COUNT = 100;

  private final MergeStores stores;
  private final MergeResult result = new MergeResult();

  SnapshotLoader(MergeStores stores) {
    this.stores = stores;
  }

  /** Loads a snapshot at or below the replica's schema version in join mode. */
  MergeResult joinSnapshot(Path snapshotFile) {
    return loadSnapshot(snapshotFile, () -> {}, this::joinContents);
  }

  /**
   * Loads a snapshot at the replica's schema version in replace mode, which removes the edits of
   * other sites that it lacks.
   *
   * @param sealEdits empties the outbox; only sealed edits can be applied again
   */
  MergeResult replaceWithSnapshot(Path snapshotFile, Runnable sealEdits) {
    return loadSnapshot(snapshotFile, sealEdits, this::tryReplaceContents);
  }

  private MergeResult loadSnapshot(
      Path snapshotFile, Runnable preparation, BiPredicate<Database, TableCopier> loader) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      ReplicaFormat.checkFormat(snapshot);
      try (TableCopier copier = new TableCopier(stores.database, snapshotFile)) {
        for (int attempt = 0; attempt < MAX_SEAL_ATTEMPT_COUNT; attempt++) {
          preparation.run();
          if (stores.connection.callInTransaction(
              true, () -> snapshot.callInSnapshot(() -> loader.test(snapshot, copier)))) {
            return result;
          }
        }
      }
    }
    throw new SynclineException(
        Text.format(
            "local writes did not pause in %d attempts; sync again", MAX_SEAL_ATTEMPT_COUNT));
  }

  /** Returns false, changing nothing, if an application has written since the seal. */
  private boolean tryReplaceContents(Database snapshot, TableCopier copier) {
    if (!stores.outbox.isEmpty()) {
      return false;
    }
    Catalog catalog = stores.schema.getCatalog();
    checkSchema(snapshot, catalog.getVersion());
    if (RowVersion.readCollectedClock(snapshot) < RowVersion.readCollectedClock(stores.database)) {
      throw new SynclineException(
          "the snapshot is older than the row clocks that this site has collected; sync with another depot");
    }
    stores.examineConflicts(catalog.getLiveTables(), snapshot);
    ReplicaPosition.recordReplacement(stores.database);
    stores.applied.clear();
    stores
        .held
        .listBatches()
        .forEach(batch -> stores.held.releaseBatch(batch.header().siteId(), batch.hash()));
    mergeBatchRecords(snapshot);
    SealedBatches sealedBatches = new SealedBatches(stores.database);
    List<Batch> ownBatches = listMissingOwnBatches(sealedBatches);
    copier.replaceTables(catalog, snapshot, result);
    MergeTransaction transaction = new MergeTransaction(stores);
    transaction.applyBatches(ownBatches);
    result.addResult(transaction.getResult());
    ownBatches.forEach(batch -> sealedBatches.clearReceipt(batch.header().sequence()));
    return true;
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
      throw new SynclineException(
          Text.format(
              "the snapshot lacks this site's batch %s, of which the site has no copy; sync with another"
                  + " depot, or give the batch up with 'syncline skip'",
              head.hash()));
    }
  }

  private boolean joinContents(Database snapshot, TableCopier copier) {
    Catalog catalog = stores.schema.getCatalog();
    ReplicaSchema snapshotSchema = checkSchema(snapshot, 0);
    int version = snapshotSchema.getVersion();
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
    return true;
  }

  private ReplicaSchema checkSchema(Database snapshot, int minVersion) {
    ReplicaSchema snapshotSchema = new ReplicaSchema(snapshot, stores.siteId, stores.clock);
    int version = snapshotSchema.getVersion();
    if (!stores.schema.findDrift().isEmpty()) {
      throw new SynclineException(
          "the schema was changed outside a migration: " + stores.schema.findDrift().get(0));
    }
    if (version < minVersion || version > stores.schema.getVersion()) {
      throw new SynclineException(
          Text.format(
              "cannot load a snapshot of schemaVersion=%d at schemaVersion=%d; %s",
              version,
              stores.schema.getVersion(),
              version < minVersion ? "sync again" : "unpin the site or fix its failed migration"));
    }
    if (version > 0
        && snapshotSchema.getSchemaHash(version) != stores.schema.getSchemaHash(version)) {
      throw new SynclineException(
          Text.format(
              "the snapshot has another definition of schemaVersion=%d; it belongs to another fleet",
              version));
    }
    return snapshotSchema;
  }

  /** Adds what {@code snapshot} has applied, dropped and held. */
  private void mergeBatchRecords(Database snapshot) {
    stores.applied.copyFrom(snapshot);
    stores.dropped.copyFrom(snapshot);
    new UnverifiedBatches(stores.database).copyFrom(snapshot);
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
