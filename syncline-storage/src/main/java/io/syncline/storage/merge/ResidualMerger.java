package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.wal.WriteScheduler;
import io.syncline.storage.schema.VersionDependentIndexes;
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
    connection
        .getTriggerMonitor()
        .runMonitored(
            () ->
                VersionDependentIndexes.runIgnoringMissingEntries(
                    database, () -> transaction.mergeBatches(batches)));
    connection.finishWrites();
    SchemaTable.reloadSchema(database);
    return transaction.getResult();
  }
}
