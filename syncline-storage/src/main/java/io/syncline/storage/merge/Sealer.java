package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.SealedBatches.Draft;
import io.syncline.storage.capture.UnsealedEdit;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the outbox into batches, fixing its timestamps. */
final class Sealer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sealer.class);

  /** A batch ends at the first commit point at or after this many edits. */
  private static final long TARGET_BATCH_EDIT_COUNT = 20_000;

  /** A transaction ends with the first batch at or after this many edits. */
  private static final long TARGET_TRANSACTION_EDIT_COUNT = 100_000;

  private final MergeStores stores;
  private final SealedBatches sealedBatches;
  private final List<BatchHeader> headers = new ArrayList<>();

  Sealer(MergeStores stores) {
    this.stores = stores;
    this.sealedBatches = new SealedBatches(stores.database);
  }

  List<BatchHeader> sealEdits(Runnable clockCheck) {
    boolean hasEdits = true;
    while (hasEdits) {
      hasEdits = stores.connection.callInTransaction(true, () -> sealOldestEdits(clockCheck));
    }
    return headers;
  }

  /** Returns whether edits remain. */
  private boolean sealOldestEdits(Runnable clockCheck) {
    Catalog catalog = stores.schema.getCatalog();
    stores.outbox.reconcile(catalog);
    List<Batch> batches = new ArrayList<>();
    long editCount = 0;
    long lastSequence = 0;
    boolean hasEdits;
    try (var cursor = stores.outbox.readEdits(0, catalog)) {
      Draft draft = null;
      while ((hasEdits = cursor.hasNext())
          && (draft != null || editCount < TARGET_TRANSACTION_EDIT_COUNT)) {
        UnsealedEdit edit = cursor.next();
        if (draft != null && draft.getBuilder().getSchemaVersion() != edit.schemaVersion()) {
          batches.add(storeBatch(draft));
          draft = null;
        }
        draft = draft != null ? draft : sealedBatches.createDraft(catalog, edit.schemaVersion());
        draft.getBuilder().addEdit(edit.tableId(), edit.change());
        editCount++;
        lastSequence = edit.sequence();
        if (edit.isCommitPoint()
            && (draft.getBuilder().getEditCount() >= TARGET_BATCH_EDIT_COUNT
                || !cursor.hasNext())) {
          batches.add(storeBatch(draft));
          draft = null;
        }
      }
      if (draft != null) {
        batches.add(storeBatch(draft));
      }
    }
    clockCheck.run();
    long lastClock = sealedBatches.getChainHead().maxClock();
    stores.outbox.removeThrough(
        hasEdits ? lastSequence : stores.outbox.getLastSequence(), lastClock);
    if (lastClock > stores.metadata.getLong(MergeStores.MAX_CLOCK)) {
      stores.metadata.setValue(MergeStores.MAX_CLOCK, lastClock);
    }
    mergeOwnBatches(batches, catalog);
    return hasEdits;
  }

  private Batch storeBatch(Draft draft) {
    return draft.storeBatch(
        stores.siteId,
        stores.schema.getSchemaHash(draft.getBuilder().getSchemaVersion()),
        stores.clock.getEpochMillis());
  }

  private void mergeOwnBatches(List<Batch> batches, Catalog catalog) {
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      BatchFolder.foldBatches(batches, catalog, writer::writeSealedRows);
      writer.flush();
    }
    for (Batch batch : batches) {
      stores.applied.recordApplied(batch);
      stores.held.releaseBatch(
          stores.siteId, batch.hash()); // A clone may have sealed the same one.
      headers.add(batch.header());
    }
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      stores.database.runInTransaction(writer::prepareMerge);
    } catch (SynclineException e) {
      if (!Merger.isCausedByBatch(e)) {
        throw e;
      }
      // The edits must leave the site regardless. Every merge refreshes these rows first.
      LOGGER.warn("sealed edits without refreshing their rows: {}", e.getMessage());
    }
  }
}
