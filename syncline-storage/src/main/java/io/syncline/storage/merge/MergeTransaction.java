package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.RequiredWrite;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.CollectionCuts;
import io.syncline.storage.row.Horizon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Applies or holds received batches inside one transaction. */
final class MergeTransaction {

  private final MergeStores stores;
  private final Catalog catalog;
  private final Function<Batch, List<RequiredWrite>> rowWriteFinder;
  private final MergeResult result = new MergeResult();
  private final Map<Integer, Long> schemaHashes = new HashMap<>();

  /** A batch that cannot apply yet. */
  private record HeldBatch(
      Batch batch, boolean isBlocked, boolean isFit, @Nullable RequiredWrite awaitedWrite) {}

  /** Holds no batch for a missing row. */
  MergeTransaction(MergeStores stores) {
    this(stores, batch -> List.of());
  }

  MergeTransaction(MergeStores stores, Function<Batch, List<RequiredWrite>> rowWriteFinder) {
    this.rowWriteFinder = rowWriteFinder;
    this.stores = stores;
    this.catalog = stores.schema.getCatalog();
  }

  MergeResult getResult() {
    return result;
  }

  /**
   * Skips duplicates, holds what cannot apply and returns the rest.
   *
   * @param batches each site's in chain order
   * @param blockedSiteListener receives the sites whose batch waits only for a predecessor
   */
  List<Batch> selectApplicableBatches(List<Batch> batches, Consumer<Integer> blockedSiteListener) {
    List<Batch> heldBatches = new ArrayList<>();
    List<Batch> applicable =
        selectBatches(
            batches,
            held -> {
              BatchHeader header = held.batch().header();
              if (stores.held.holdBatch(held.batch(), held.isBlocked())) {
                heldBatches.add(held.batch());
                result.addHeldEdits(header.editCount());
                if (held.isFit()) {
                  blockedSiteListener.accept(header.siteId());
                }
              }
              if (held.awaitedWrite() != null) {
                stores.awaited.awaitWrite(held.batch().hash(), held.awaitedWrite());
              }
            });
    if (!heldBatches.isEmpty()) {
      PendingUpdates.linkInserts(stores.database, heldBatches::forEach);
    }
    return applicable;
  }

  /** Like {@link #selectApplicableBatches}, but only reports the batches that it would hold. */
  List<Batch> previewSelection(List<Batch> batches, Consumer<Batch> inapplicableListener) {
    return selectBatches(batches, held -> inapplicableListener.accept(held.batch()));
  }

  private List<Batch> selectBatches(List<Batch> batches, Consumer<HeldBatch> holder) {
    WriteDependencies dependencies = new WriteDependencies(stores);
    List<Batch> applicable = new ArrayList<>(batches.size());
    // A duplicate has the same sequence, and a predecessor the one before.
    Map<Integer, Deque<Batch>> lastSelectedBySite = new HashMap<>();
    Horizon horizon = Horizon.readHorizon(stores.database);

    for (Batch batch : stores.applied.selectUnapplied(batches)) {
      BatchHeader header = batch.header();
      Deque<Batch> lastSelected =
          lastSelectedBySite.computeIfAbsent(header.siteId(), siteId -> new ArrayDeque<>(2));
      while (!lastSelected.isEmpty()
          && lastSelected.getFirst().header().sequence() < header.sequence() - 1) {
        lastSelected.removeFirst();
      }
      if (containsHash(lastSelected, batch.hash())) {
        continue;
      }
      boolean isPredecessorSelected = containsHash(lastSelected, header.predecessor());
      boolean isBlocked = !isPredecessorSelected && !stores.applied.isPredecessorApplied(header);
      boolean isFit = header.requiredVersion() <= catalog.getVersion();
      boolean isReady =
          isFit && !isBlocked && (!horizon.excludesBatch(batch) || isRestoredResidual(batch));
      RequiredWrite awaitedWrite =
          isReady ? dependencies.findAwaitedWrite(batch, rowWriteFinder.apply(batch)) : null;
      if (isReady && awaitedWrite == null) {
        dependencies.recordSelected(batch);
        applicable.add(batch);
        lastSelected.add(batch);
      } else {
        holder.accept(new HeldBatch(batch, isBlocked, isFit, awaitedWrite));
      }
    }
    return applicable;
  }

  private boolean isRestoredResidual(Batch batch) {
    return batch.header().siteId() == Migration.RESIDUAL_SITE_ID
        && stores.held.isHeldWithHistory(batch.hash());
  }

  private static boolean containsHash(Deque<Batch> batches, Hash hash) {
    for (Batch batch : batches) {
      if (batch.hash().equals(hash)) {
        return true;
      }
    }
    return false;
  }

  /** Holds an applicable batch that failed. */
  void holdFailedBatch(Batch batch, String error) {
    if (stores.applied.isApplied(batch)) {
      return;
    }
    if (stores.held.holdBatch(batch, !stores.applied.isPredecessorApplied(batch.header()))) {
      result.addHeldEdits(batch.header().editCount());
    }
    stores.held.recordError(batch.hash(), error);
    result.addFailedBatch();
  }

  /** Merges whole batches and records them as applied. */
  void applyBatches(List<Batch> batches) {
    if (batches.isEmpty()) {
      return;
    }
    checkSchemaHashes(batches);
    writeRows(batches);
    recordBatches(batches);
  }

  void checkSchemaHashes(List<Batch> batches) {
    batches.forEach(batch -> checkSchemaHash(batch.header()));
  }

  /**
   * Records {@code batches} as applied. For the page writer, this runs under a {@link
   * SqlChangeRecorder}, so it must write only Syncline's own tables, and it does not see the merged
   * rows or their clocks.
   */
  void recordBatches(List<Batch> batches) {
    stores.missed.checkBatches(batches, stores.schema);
    stores.applied.recordApplied(batches);
    new UnverifiedBatches(stores.database).recordApplied(batches, catalog);
    new CollectionCuts(stores.database).recordApplied(batches);
    boolean hasHeldBatches = !stores.held.isEmpty();
    long maxClock = 0;
    for (Batch batch : batches) {

      if (hasHeldBatches) {
        stores.held.releaseBatch(batch.header().siteId(), batch.hash());
        if (batch.isEnvelope()) {
          stores.awaited.unblockAllDependents();
        } else {
          stores.awaited.unblockDependents(batch.header().siteId(), batch.header().maxClock());
        }
      }
      result.addAppliedEdits(batch.header().editCount());
      maxClock = Math.max(maxClock, batch.header().maxClock());
    }
    stores.advanceClock(maxClock);
  }

  private void writeRows(List<Batch> batches) {
    result.addResult(new OrderedRowWriter(stores, catalog, batches).writeRows());
  }

  private void checkSchemaHash(BatchHeader header) {
    if (header.siteId() != Migration.RESIDUAL_SITE_ID
        && header.schemaVersion() <= catalog.getVersion()
        && header.schemaHash()
            != schemaHashes.computeIfAbsent(header.schemaVersion(), stores.schema::getSchemaHash)) {
      throw new ApplyException(
          Text.format(
              "siteId=%d has another definition of schemaVersion=%d",
              header.siteId(), header.schemaVersion()));
    }
  }
}
