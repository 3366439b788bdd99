package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.Hash;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Makes a live replica equal to a snapshot plus the site's own batches. Unlike a merge, this
 * removes the edits of other sites that the snapshot lacks. Local objects stay, and their triggers
 * fire.
 */
final class ReplicaRebuilder {
  private static final int MAX_SEAL_ATTEMPT_COUNT = 100;

  private final MergeStores stores;
  private final SealedBatches sealedBatches;
  private final MergeResult result = new MergeResult();

  ReplicaRebuilder(MergeStores stores) {
    this.stores = stores;
    sealedBatches = new SealedBatches(stores.database);
  }

  /**
   * Uses one durable transaction, so that no reader misses an own edit.
   *
   * @param sealEdits empties the outbox; only sealed edits can be applied again
   */
  MergeResult rebuildReplica(Path snapshotFile, Runnable sealEdits) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      ReplicaFormat.checkFormat(snapshot);
      try (AttachedSnapshot unused = new AttachedSnapshot(stores.database, snapshotFile)) {
        for (int attempt = 0; attempt < MAX_SEAL_ATTEMPT_COUNT; attempt++) {
          sealEdits.run();
          if (stores.connection.callInTransaction(true, () -> tryReplaceContents(snapshot))) {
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
  private boolean tryReplaceContents(Database snapshot) {
    if (!stores.outbox.isEmpty()) {
      return false;
    }
    checkSchema(new ReplicaSchema(snapshot, stores.siteId, stores.clock));
    stores.examineConflicts(stores.schema.getCatalog().getLiveTables(), snapshot);
    stores.applied.clear();
    stores.held.listBatches().forEach(this::releaseBatch);
    new SnapshotMerger(stores).mergeBatchRecords(snapshot);
    List<Batch> ownBatches = listMissingOwnBatches();
    stores
        .schema
        .getCatalog()
        .getLiveTables()
        .forEach(table -> new TableReplacer(stores.database, table).replaceRows(result));
    new RowClockStore(stores.database).copyClocks(stores.schema.getCatalog().getTables(), snapshot);
    MergeTransaction transaction = new MergeTransaction(stores);
    transaction.applyBatches(ownBatches);
    result.addResult(transaction.getResult());
    ownBatches.forEach(batch -> sealedBatches.clearReceipt(batch.header().sequence()));
    return true;
  }

  private void checkSchema(ReplicaSchema snapshotSchema) {
    int version = stores.schema.getVersion();
    if (!stores.schema.findDrift().isEmpty()) {
      throw new SynclineException(
          "the schema was changed outside a migration: " + stores.schema.findDrift().get(0));
    }
    if (snapshotSchema.getVersion() != version) {
      throw new SynclineException(
          Text.format(
              "the snapshot has schemaVersion=%d and this site %d; sync again",
              snapshotSchema.getVersion(), version));
    }
    new SnapshotMerger(stores).checkSchemaHash(snapshotSchema);
  }

  private void releaseBatch(Batch batch) {
    stores.held.releaseBatch(batch.header().siteId(), batch.hash());
  }

  /** Fails if the site has deleted a batch that the snapshot lacks, whose edits would be lost. */
  private List<Batch> listMissingOwnBatches() {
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
}
