package io.syncline.storage.rebuild.load;

import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.conflict.SeenRowTransfer;
import io.syncline.storage.conflict.SnapshotConflicts;
import io.syncline.storage.merge.ChangeWriter;
import io.syncline.storage.merge.Durability;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.MergeTransaction;
import io.syncline.storage.merge.TableChanges;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.UnsealedEdit;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.seal.EncodedEdits;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Makes the tables show unsealed edits that were carried over from another file of the site. */
public final class PendingEditApplier {
  /** Bounds the decoded row clocks that a {@link SeenRowTransfer} holds. */
  private static final int CHUNK_ROW_COUNT = 500;

  private final MergeStores stores;

  PendingEditApplier(MergeStores stores) {
    this.stores = stores;
  }

  /**
   * Records what the edits saw in {@code previous}, which has the same schema version. Call it
   * before {@link #showEdits}. Also lists the site's writes that this replica has replaced.
   *
   * @return false if {@code previous} lacks the value of an examined write
   */
  public boolean examineConflicts(Database previous, Table table) {
    boolean[] hasAllValues = {true};
    runWithIndex(
        () -> {
          new DeliveryTimes(stores.database)
              .recordSnapshot(MergeStores.readMaxClock(stores.database));
          hasAllValues[0] =
              SnapshotConflicts.examineTable(
                  previous,
                  stores.database,
                  table,
                  stores.unsealedRows,
                  stores.getConflictContext(),
                  new SqlInternalRowWriter(stores.database));
        });
    return hasAllValues[0];
  }

  /**
   * Replaces {@link #examineConflicts} in a backup, whose own edits end at the outbox's {@code
   * backupSequence} and did not see the writes of {@code previous}.
   */
  public void examineAppendedEdits(PendingEditApplier previous, Table table, long backupSequence) {
    List<RowKey> keys = new ArrayList<>();
    previous.runWithIndex(() -> previous.stores.unsealedRows.forEachKey(table, keys::add));
    long offset = stores.outbox.getLastSequence() - previous.stores.outbox.getLastSequence();
    runWithIndex(
        () -> {
          for (int start = 0; start < keys.size(); start += CHUNK_ROW_COUNT) {
            List<RowKey> chunkKeys =
                keys.subList(start, Math.min(keys.size(), start + CHUNK_ROW_COUNT));
            SeenRowTransfer transfer = new SeenRowTransfer(stores.database, table, backupSequence);
            transfer.readBackupVersions(chunkKeys, stores.unsealedRows);
            SnapshotConflicts.examineEditedRows(
                previous.stores.database,
                table,
                chunkKeys,
                stores.unsealedRows,
                stores.getConflictContext(),
                new SqlInternalRowWriter(stores.database));
            transfer.prependBackupVersions(offset);
          }
        });
  }

  private void runWithIndex(Runnable work) {
    stores.connection.runInTransaction(
        Durability.DEFERRED,
        () -> {
          stores.unsealedRows.updateIndex(stores.schema.getCatalog());
          work.run();
        });
  }

  /**
   * Joins each edited row of the subscription with its edits, as a merge of that row does.
   *
   * @param clockCheckRecorder stores a depot's clock check, if there was one. It is called only if
   *     edits are to be sealed here.
   */
  public void showEdits(Consumer<Outbox> clockCheckRecorder) {
    stores.connection.runInTransaction(
        Durability.DEFERRED,
        () -> {
          Catalog catalog = stores.schema.getCatalog();
          if (findHorizonSequence(catalog) > 0) {
            clockCheckRecorder.accept(stores.outbox);
            mergeEditsBeforeHorizon(catalog);
          }
          Subscription subscription = new PartitionStore(stores.database).getSubscription();
          try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
            writer.prepareMerge();
            stores.unsealedRows.updateIndex(catalog);
            for (Table table : catalog.getLiveTables()) {
              stores.unsealedRows.forEachKey(
                  table,
                  key -> {
                    if (subscription.containsRow(table, key)) {
                      writer.writeReceivedRows(
                          new TableChanges(
                              table, List.of(RowState.ofUpdate(key, List.of())), List.of()));
                    }
                  });
            }
            writer.flushWrites();
          }
        });
  }

  /** Returns the first commit point after the edits before the horizon, or 0 if there are none. */
  private long findHorizonSequence(Catalog catalog) {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(stores.database);
    long sequence = 0;
    try (EditCursor edits = stores.outbox.readEdits(catalog)) {
      while (edits.hasNext()) {
        UnsealedEdit edit = edits.next();
        if (horizon.exceedsHorizon(
            new GarbageCollectionHorizon(edit.change().getMaxClock(), edit.schemaVersion()))) {
          sequence = edit.sequence();
        }
      }
    }
    return sequence == 0
        ? 0
        : stores.database.queryLong(
            "SELECT coalesce(min(sequence), ?) FROM main._syncline_commit_point WHERE sequence >= ?",
            stores.outbox.getLastSequence(),
            sequence);
  }

  /**
   * An edit before the horizon can lose to a write whose clock is collected. Only a held batch gets
   * those clocks back, so such edits become batches at once.
   */
  private void mergeEditsBeforeHorizon(Catalog catalog) {
    long maxSequence = findHorizonSequence(catalog);
    if (maxSequence == 0) {
      return;
    }
    SealedBatches sealedBatches = new SealedBatches(stores.database);
    long headSequence = sealedBatches.getChainHead().sequence();
    EncodedEdits.Source source =
        new EncodedEdits.Source(stores.database, stores.outbox, stores.schema, stores.siteId);
    for (long sealedSequence = 0; sealedSequence < maxSequence; ) {
      try (EncodedEdits encoded = new EncodedEdits(source, null)) {
        encoded.encodeEdits(source, maxSequence, () -> false);
        sealedSequence = encoded.getLastSequence();
        stores.outbox.removeThrough(encoded.getLastSequence(), encoded.getLastClock());
        encoded
            .getBatches()
            .forEach(batch -> sealedBatches.appendBatch(batch, stores.clock.getEpochMillis()));
      }
    }
    new MergeTransaction(stores)
        .mergeBatches(sealedBatches.listBatches(headSequence, Integer.MAX_VALUE));
  }
}
