package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.AnnouncedCuts;
import io.syncline.storage.batch.AwaitedWrites;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.collection.CollectionCuts;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.SqlChangeRecorder;
import io.syncline.storage.upgrade.RekeyedRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies or holds received batches inside one transaction. */
public final class MergeTransaction {

  private final MergeStores stores;
  private final Catalog catalog;
  private final MergeResult result = new MergeResult();
  private final Map<Integer, Long> schemaHashes = new HashMap<>();
  private List<Batch> appliedBatches = List.of();

  public MergeTransaction(MergeStores stores) {
    this.stores = stores;
    this.catalog = stores.schema.getCatalog();
  }

  public MergeResult getResult() {
    return result;
  }

  List<Batch> getAppliedBatches() {
    return appliedBatches;
  }

  /**
   * Applies or holds {@code batches}, each site's in chain order. None is held for a missing row.
   */
  public void mergeBatches(List<Batch> batches) {
    RowDependencies rows = new RowDependencies(stores, new HeldRowIndex(), List.of(), Map.of());
    MergePlan plan =
        new BatchScheduler(stores, catalog.getVersion(), rows)
            .scheduleMigrationBatches(stores.applied.selectUnapplied(batches));
    holdBatches(plan);
    applyBatches(plan.listApplicableBatches());
  }

  /** Moves the blocked batches of {@code plan} into the quarantine. */
  void holdBatches(MergePlan plan) {
    List<Batch> heldBatches = new ArrayList<>();
    for (Batch batch : plan.listBlockedBatches()) {
      if (holdBatch(batch)) {
        heldBatches.add(batch);
      }
    }
    for (Batch batch : heldBatches) {
      AwaitedWrites.Wait wait = plan.waits().get(batch.hash());
      if (wait != null && !wait.dependency().awaitedHash().equals(batch.header().predecessor())) {
        stores.awaited.storeWait(batch, wait);
      }
    }
    if (!heldBatches.isEmpty()) {
      PendingUpdates.linkInserts(stores.database, heldBatches::forEach);
      new AnnouncedCuts(stores.database).recordReceived(heldBatches);
    }
  }

  private boolean holdBatch(Batch batch) {
    boolean isNew =
        stores.held.holdBatch(batch, !stores.applied.isPredecessorApplied(batch.header()));
    if (isNew) {
      result.addHeldEdits(batch.header().editCount());
    }
    return isNew;
  }

  /** Holds an applicable unit that failed, and stores {@code error} with its first batch. */
  void holdFailedUnit(List<Batch> unit, String error) {
    List<Batch> batches = unit.stream().filter(batch -> !stores.applied.isApplied(batch)).toList();
    if (batches.isEmpty()) {
      return;
    }
    batches.forEach(this::holdBatch);
    stores.held.recordError(batches.get(0).hash(), error);
    result.addFailedBatch();
  }

  /** Merges whole batches and records them as applied. */
  public void applyBatches(List<Batch> batches) {
    applyBatches(batches, /* checksRows= */ false);
  }

  /** With {@code checksRows}, it can throw a {@link MissingRowException}. */
  void applyBatches(List<Batch> batches, boolean checksRows) {
    if (batches.isEmpty()) {
      return;
    }
    checkSchemaHashes(batches);
    writeRows(batches, checksRows);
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
    stores.recordBatches(batches);
    ReplicaComponents.ALL.forEach(
        component -> component.examineAppliedBatches(stores.site, batches));
    new RekeyedRows(stores.database).recordWrites(batches, stores.siteId);
    new UnverifiedBatches(stores.database).recordApplied(batches, catalog);
    new CollectionCuts(stores.database).recordApplied(batches);
    new AnnouncedCuts(stores.database).recordReceived(batches);
    appliedBatches = batches;
    boolean hasHeldBatches = !stores.held.isEmpty();
    long maxClock = 0;
    for (Batch batch : batches) {

      if (hasHeldBatches) {
        stores.held.releaseBatch(batch.header().siteId(), batch.hash());
        stores.awaited.unblockForkDependents(batch.header());
      }
      result.addAppliedEdits(batch.header().editCount());
      maxClock = Math.max(maxClock, batch.header().maxClock());
    }
    stores.advanceClock(maxClock);
  }

  private void writeRows(List<Batch> batches, boolean checksRows) {
    try (ChangeWriter writer = new ChangeWriter(stores, catalog)) {

      writer.prepareMerge();
      writer.writeReceivedBatches(batches, checksRows);
      writer.flushWrites();
    }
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
