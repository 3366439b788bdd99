package io.syncline.storage.migration;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.row.GarbageCollectionHorizon;

/**
 * Holds the residual batches of the next migration while the site lacks the collected row clocks
 * that merging them needs. The clocks are then restored like those of any held batch.
 */
final class ResidualClocks {
  private final Database database;
  private final QuarantinedBatchStore held;

  ResidualClocks(Database database) {
    this.database = database;
    held = new QuarantinedBatchStore(database);
  }

  /** Returns whether {@code migration} can merge all of its batches in its own transaction. */
  boolean hasClocks(Migration migration) {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(database);
    return new ResidualBlocks(database)
        .openBatches(migration).stream()
            .allMatch(
                batch -> !horizon.excludesBatch(batch) || held.isHeldWithHistory(batch.hash()));
  }

  /** Holds the batches of {@code migration} that precede the horizon. Call it in a transaction. */
  void holdLateBatches(Migration migration) {
    if (new MigrationStore(database).getAppliedVersion() >= migration.getVersion()) {
      return;
    }
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(database);
    boolean areTablesNew =
        migration.getResidualEffects().batches().stream()
            .allMatch(
                batch ->
                    migration.getCatalog().getTable(batch.tableId()).getCreatedVersion()
                        == migration.getVersion());
    for (Batch batch : new ResidualBlocks(database).openBatches(migration)) {
      if (horizon.excludesBatch(batch)) {
        held.holdBatch(batch, !new AppliedBatches(database).isPredecessorApplied(batch.header()));
        if (areTablesNew) {
          held.recordRestoration(batch.hash(), true);
        }
      }
    }
  }
}
