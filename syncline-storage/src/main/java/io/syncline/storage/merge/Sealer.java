package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.batch.SealedBatches;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the outbox into batches, fixing its timestamps. */
final class Sealer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sealer.class);

  private final MergeStores stores;
  private final SealedBatches sealedBatches;
  private final Runnable clockCheck;

  Sealer(MergeStores stores, Runnable clockCheck) {
    this.stores = stores;
    this.sealedBatches = new SealedBatches(stores.database);
    this.clockCheck = clockCheck;
  }

  /** Seals at least the edits that were committed before the call. */
  List<BatchHeader> sealEdits(SealPreparer preparer) {
    long targetSequence = stores.outbox.getLastSequence();
    List<BatchHeader> headers = new ArrayList<>();
    EncodedEdits sealed = null;
    do {
      try (EncodedEdits prepared =
          preparer.takeEncodedEdits(sealed != null ? sealed.getPosition() : null)) {
        sealed = commitOldestEdits(prepared);
      }
      sealed.getBatches().forEach(batch -> headers.add(batch.header()));
    } while (sealed.getLastSequence() < targetSequence);
    return headers;
  }

  /** A {@code local_*} trigger or schema drift can fail the refresh, and roll the seal back. */
  private EncodedEdits commitOldestEdits(@Nullable EncodedEdits prepared) {
    try {
      return stores.connection.callInTransaction(true, () -> sealAndRefreshRows(prepared));
    } catch (SynclineException e) {
      if (!Merger.isCausedByBatch(e)) {
        throw e;
      }
      // The edits must leave the site regardless. Every merge refreshes these rows first.
      LOGGER.warn("sealing edits without refreshing their rows: {}", e.getMessage());
      return stores.connection.callInTransaction(true, () -> sealOldestEdits(null));
    }
  }

  private EncodedEdits sealAndRefreshRows(@Nullable EncodedEdits prepared) {
    EncodedEdits sealed = sealOldestEdits(prepared);
    if (stores.database.queryLong("SELECT EXISTS (SELECT 1 FROM _syncline_shadowed)") != 0) {
      try (ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog())) {
        writer.prepareMerge();
      }
    }
    return sealed;
  }

  /** Stores {@code prepared} if nothing has invalidated it, and otherwise encodes the edits now. */
  private EncodedEdits sealOldestEdits(@Nullable EncodedEdits prepared) {
    Catalog catalog = stores.schema.getCatalog();
    stores.outbox.reconcileRows(catalog);
    if (prepared != null
        && prepared.getPredecessor().equals(sealedBatches.getChainHead())
        && stores.outbox.revalidatePosition(prepared.getPosition())) {
      storeBatches(prepared, catalog);
      return prepared;
    }
    EncodedEdits.Source source =
        new EncodedEdits.Source(stores.database, stores.outbox, stores.schema, stores.siteId);
    try (EncodedEdits encoded = new EncodedEdits(source, null)) {
      encoded.encodeEdits(source, stores.outbox.getLastSequence(), () -> false);
      storeBatches(encoded, catalog);
      return encoded;
    }
  }

  /** Removes the edits first, so that the batches and the row clocks reuse their pages. */
  private void storeBatches(EncodedEdits encoded, Catalog catalog) {
    clockCheck.run();
    stores.outbox.removeThrough(encoded.getLastSequence(), encoded.getLastClock());
    stores.raiseMaxClock(encoded.getLastClock());
    try (DecodedBatches decoded = new DecodedBatches(encoded.getBatches(), stores);
        ChangeWriter writer = new ChangeWriter(stores, catalog)) {
      decoded.foldRows(catalog, writer::writeSealedRows);
      writer.flushWrites();
    }
    stores.missed.checkBatches(encoded.getBatches(), stores.schema);
    stores.applied.recordApplied(encoded.getBatches());
    for (Batch batch : encoded.getBatches()) {
      sealedBatches.appendBatch(batch, stores.clock.getEpochMillis());

      stores.held.releaseBatch(stores.siteId, batch.hash()); // A clone may have sealed it too.
    }
  }
}
