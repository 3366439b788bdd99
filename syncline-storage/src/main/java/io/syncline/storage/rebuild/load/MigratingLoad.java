package io.syncline.storage.rebuild.load;

import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.wal.WriteScheduler;
import io.syncline.storage.integrity.DifferingRowScanner;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.log.Interval;
import io.syncline.storage.merge.MergeConnection;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.schema.VersionDependentIndexes;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Loads a snapshot in the transaction of the migrations that lead to its schema version. A
 * migration whose rows await collected row clocks gets them from the snapshot, so it must not
 * commit alone. This holds the write lock throughout.
 */
public final class MigratingLoad {
  private final ReplicaSchema schema;
  private final Database database;
  private final MergeStores.Settings settings;
  private final Path snapshotFile;
  private final Runnable migrations;
  private @Nullable TableCopier copier;

  /** {@code migrations} reaches the snapshot's version in an open transaction of {@code schema}. */
  public MigratingLoad(
      ReplicaSchema schema, WriteScheduler scheduler, Path snapshotFile, Runnable migrations) {
    this.schema = schema;
    this.snapshotFile = snapshotFile;
    this.migrations = migrations;
    database = schema.getDatabase();
    settings =
        new MergeStores.Settings(
            schema.getSiteId(),
            schema.getClock(),
            scheduler,
            StorageExecutors.DIRECT,
            WriterMode.SQL);
  }

  /** Like {@link SnapshotLoader#mergeSnapshot}. */
  public MergeResult mergeSnapshot() {
    return TriggerRetry.callWithRetries(
        () -> runTransaction(/* isReplacement= */ false, removed -> {}).orElseThrow());
  }

  /** Like {@link SnapshotLoader#replaceWithSnapshot}. */
  public MergeResult replaceWithSnapshot(Runnable sealEdits, Consumer<Interval> removalCheck) {
    return SnapshotLoader.retryTransaction(
        sealEdits,
        () ->
            TriggerRetry.callWithRetries(
                () -> runTransaction(/* isReplacement= */ true, removalCheck)));
  }

  private Optional<MergeResult> runTransaction(
      boolean isReplacement, Consumer<Interval> removalCheck) {
    List<MergeResult> results = new ArrayList<>();
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      schema
          .getRunner()
          .runInTransaction(
              () -> {
                if (!isReplacement
                    || new Outbox(database, settings.siteId(), settings.clock()).isEmpty()) {
                  if (isReplacement) {
                    removeOtherPartitions(new PartitionStore(snapshot).getSubscription());
                  }
                  migrations.run();
                  results.add(loadContents(snapshot, isReplacement, removalCheck));
                }
              });
      return results.stream().findFirst();
    } finally {
      schema.discardInspection();
      DifferingRowScanner.detachSnapshot(database);
      if (copier != null) {
        copier.close();
        copier = null;
      }
    }
  }

  private MergeResult loadContents(
      Database snapshot, boolean isReplacement, Consumer<Interval> removalCheck) {
    // Attached earlier, the snapshot's tables would resolve unqualified names of a migration.
    TableCopier attached = new TableCopier(database, snapshotFile);
    copier = attached;
    MergeResult result = new MergeResult();
    writeRows(
        stores ->
            result.addResult(
                new SnapshotLoader(stores, removalCheck)
                    .tryLoadContents(snapshot, database, attached, isReplacement)
                    .orElseThrow()));
    return result;
  }

  /**
   * Precedes the migrations, which skip the blocks of the partitions outside {@code subscription}.
   * Their rows would otherwise reach local triggers as DELETEs or placeholders of a migration.
   */
  private void removeOtherPartitions(Subscription subscription) {
    if (!subscription.covers(new PartitionStore(database).getSubscription())) {
      writeRows(
          stores ->
              stores
                  .createTriggerListener()
                  .removeOtherPartitions(stores.schema.getCatalog(), subscription));
    }
  }

  /** Runs {@code writes} like a merge, and lists the firings of local triggers that they skip. */
  private void writeRows(Consumer<MergeStores> writes) {
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    MergeConnection connection = MergeConnection.joinTransaction(database);
    MergeStores stores = new MergeStores(connection, settings, null);
    connection
        .getTriggerMonitor()
        .runMonitored(
            () ->
                VersionDependentIndexes.runIgnoringMissingEntries(
                    database, () -> writes.accept(stores)));
    connection.finishWrites();
    SchemaTable.reloadSchema(database);
  }
}
