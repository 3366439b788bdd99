package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.schema.Catalog;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.batch.StagingLock;
import io.syncline.storage.conflict.ConcurrentDeletes;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.page.file.PlanTooLargeException;
import io.syncline.storage.row.ShadowedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the outbox into batches, fixing its timestamps. */
final class Sealer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sealer.class);

  /** The row clocks of batches above both limits might not fit the heap. */
  private static final long MAX_RESOLVED_BYTES = 32 << 20;

  private static final long MAX_RESOLVED_EDIT_COUNT = 100_000;

  private final MergeStores stores;
  private final SealedBatches sealedBatches;
  private final Runnable clockCheck;

  /** The row clocks of prepared batches, valid while the replica has {@code changeToken}. */
  private record ResolvedRows(String changeToken, ChangeWriter writer) implements AutoCloseable {
    @Override
    public void close() {
      writer.close();
    }
  }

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
        sealed = stageAndCommitEdits(prepared);
      }
      sealed.getBatches().forEach(batch -> headers.add(batch.header()));
    } while (sealed.getLastSequence() < targetSequence);
    sealedBatches.deleteUnusedBodies(this::runDurableTransaction);
    new ConcurrentDeletes(stores.database, stores.siteId)
        .resolveCandidates(stores.schema::getCatalog, stores.outbox, stores.clock.getEpochMillis());
    return headers;
  }

  private EncodedEdits stageAndCommitEdits(@Nullable EncodedEdits prepared) {
    if (prepared == null || prepared.getBatches().stream().noneMatch(SealedBatches::needsStaging)) {
      return commitOldestEdits(prepared);
    }
    sealedBatches.deleteUnusedBodies(this::runDurableTransaction);
    try {
      return StagingLock.callShared(
          stores.database,
          () -> {
            for (Batch batch : prepared.getBatches()) {
              sealedBatches.stageBatch(batch, this::runDurableTransaction);
            }
            return commitOldestEdits(prepared);
          });
    } catch (RuntimeException e) {
      try {
        sealedBatches.deleteUnusedBodies(this::runDurableTransaction);
      } catch (RuntimeException deletionFailure) {
        e.addSuppressed(deletionFailure);
      }
      throw e;
    }
  }

  /** Without an fsync here, the seal would flush all staged parts under the write lock. */
  private void runDurableTransaction(Runnable work) {
    stores.connection.callInTransaction(
        true,
        () -> {
          work.run();
          return true;
        });
  }

  /** A {@code local_*} trigger or schema drift can fail the refresh, and roll the seal back. */
  private EncodedEdits commitOldestEdits(@Nullable EncodedEdits prepared) {
    try (ResolvedRows resolved = resolveRows(prepared)) {
      return stores.connection.callInTransaction(
          true, () -> sealAndRefreshRows(prepared, resolved));
    } catch (SynclineException e) {
      if (!Merger.isCausedByBatch(e)) {
        throw e;
      }
      // The edits must leave the site regardless. Every merge refreshes these rows first.
      LOGGER.warn("sealing edits without refreshing their rows: {}", e.getMessage());
      return stores.connection.callInTransaction(
          true, () -> sealOldestEdits(null, null, /* refreshesRows= */ false));
    }
  }

  /** Does, without the write lock, what takes longest in storing {@code prepared}. */
  private @Nullable ResolvedRows resolveRows(@Nullable EncodedEdits prepared) {
    if (prepared == null || !canResolveOnHeap(prepared.getBatches())) {
      return null;
    }
    return stores
        .database
        .<Optional<ResolvedRows>>callInSnapshot(
            () -> {
              if (!prepared.getPredecessor().equals(sealedBatches.getChainHead())) {
                return Optional.empty();
              }
              String changeToken = stores.connection.predictChangeToken();
              ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog(), true);
              try {
                writeRows(prepared, writer, /* refreshesRows= */ true);
              } catch (PlanTooLargeException e) {
                writer.close();
                return Optional.empty();
              } catch (RuntimeException e) {
                writer.close();
                throw e;
              }
              return Optional.of(new ResolvedRows(changeToken, writer));
            })
        .orElse(null);
  }

  private static boolean canResolveOnHeap(List<Batch> batches) {
    List<BatchHeader> headers = batches.stream().map(Batch::header).toList();
    return headers.stream().mapToLong(BatchHeader::decodedByteCount).sum() <= MAX_RESOLVED_BYTES
        || headers.stream().mapToLong(BatchHeader::editCount).sum() <= MAX_RESOLVED_EDIT_COUNT;
  }

  private void writeRows(EncodedEdits encoded, ChangeWriter writer, boolean refreshesRows) {
    stores.sealingBatches = encoded.getBatches();
    try (DecodedBatches decoded = stores.createDecodedBatches()) {
      decoded.selectBatches(encoded.getBatches());
      decoded.foldRows(
          stores.schema.getCatalog(),
          changes -> {
            writer.writeSealedRows(changes);
            if (refreshesRows) {
              writer.recomputeGeneratedValues(changes);
            }
          });
    } finally {
      stores.sealingBatches = List.of();
    }
  }

  private EncodedEdits sealAndRefreshRows(
      @Nullable EncodedEdits prepared, @Nullable ResolvedRows resolved) {
    EncodedEdits sealed = sealOldestEdits(prepared, resolved, /* refreshesRows= */ true);
    if (!new ShadowedRows(stores.database).isEmpty()) {
      try (ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog())) {
        writer.prepareMerge();
      }
    }
    return sealed;
  }

  /** Stores {@code prepared} if nothing has invalidated it, and otherwise encodes the edits now. */
  private EncodedEdits sealOldestEdits(
      @Nullable EncodedEdits prepared, @Nullable ResolvedRows resolved, boolean refreshesRows) {
    Catalog catalog = stores.schema.getCatalog();
    stores.outbox.reconcileRows(catalog);
    if (prepared != null
        && prepared.getPredecessor().equals(sealedBatches.getChainHead())
        && stores.outbox.revalidatePosition(prepared.getPosition())) {
      boolean isResolved =
          resolved != null && resolved.changeToken().equals(stores.connection.readChangeToken());
      storeBatches(prepared, isResolved ? resolved : null, refreshesRows);
      return prepared;
    }
    EncodedEdits.Source source =
        new EncodedEdits.Source(stores.database, stores.outbox, stores.schema, stores.siteId);
    try (EncodedEdits encoded = new EncodedEdits(source, null)) {
      encoded.encodeEdits(source, stores.outbox.getLastSequence(), () -> false);
      storeBatches(encoded, null, refreshesRows);
      return encoded;
    }
  }

  /** Removes the edits first, so that the batches and the row clocks reuse their pages. */
  private void storeBatches(
      EncodedEdits encoded, @Nullable ResolvedRows resolved, boolean refreshesRows) {
    clockCheck.run();
    stores.outbox.removeThrough(encoded.getLastSequence(), encoded.getLastClock());
    stores.raiseMaxClock(encoded.getLastClock());
    if (resolved != null) {
      resolved.writer().flushWrites();
    } else {
      try (ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog())) {
        writeRows(encoded, writer, refreshesRows);
        writer.flushWrites();
      }
    }
    if (!encoded.getOmittedTableNames().isEmpty()) {
      LOGGER.warn("edits of tables={} are too large to send", encoded.getOmittedTableNames());
      FileWarnings.recordOversizedEdits(
          stores.database, encoded.getOmittedTableNames(), stores.clock.getEpochMillis());
    }
    stores.missed.checkBatches(encoded.getBatches(), stores.schema);
    stores.applied.recordApplied(encoded.getBatches());
    for (Batch batch : encoded.getBatches()) {
      sealedBatches.appendStagedBatch(batch, stores.clock.getEpochMillis());

      stores.held.releaseBatch(stores.siteId, batch.hash()); // A clone may have sealed it too.
    }
  }
}
