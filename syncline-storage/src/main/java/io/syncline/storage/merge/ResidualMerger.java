package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.time.Clock;
import io.syncline.storage.schema.definition.VersionDependentIndexes;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.SchemaTable;
import io.syncline.storage.wal.WriteScheduler;
import java.util.List;

/** Merges a migration's residual batches on the connection that runs the migration. */
public final class ResidualMerger {
  private final Database database;
  private final MergeStores.Settings settings;

  public ResidualMerger(Database database, int siteId, Clock clock, WriteScheduler scheduler) {
    this.database = database;
    settings =
        new MergeStores.Settings(siteId, clock, scheduler, StorageExecutors.DIRECT, WriterMode.SQL);
  }

  /**
   * Merges {@code batches} in the caller's transaction, which checks no constraints and reloads the
   * schema after a rollback. A batch that needs collected row clocks is held, like any other.
   */
  public MergeResult mergeBatches(List<Batch> batches) {
    MergeConnection connection = MergeConnection.joinTransaction(database);
    MergeTransaction transaction =
        new MergeTransaction(new MergeStores(connection, settings, null));
    VersionDependentIndexes.runIgnoringMissingEntries(
        database,
        () -> transaction.applyBatches(transaction.selectApplicableBatches(batches, siteId -> {})));
    connection.checkTriggersHidden();
    SchemaTable.reloadSchema(database);
    return transaction.getResult();
  }
}
