package io.syncline.storage;

import io.syncline.core.time.Clock;
import io.syncline.core.util.FeatureLevel;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.ConvertedKeyRepair;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.DependencyUpgrade;
import io.syncline.storage.batch.FoldedClockStore;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.MaskedWrites;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SkippedEntries;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.localtrigger.ActionlessTriggers;
import io.syncline.storage.log.AppliedVectorStore;
import io.syncline.storage.migration.OldApplication;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.migration.ShadowFiles;
import io.syncline.storage.migration.StagedEdits;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.RestampingUpgrade;
import io.syncline.storage.outbox.SynchronizationUpgrade;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.report.StateViews;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.sqlite.FeatureLevelStore;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.ReplicaFormat;
import io.syncline.storage.sqlite.UpgradeStep;
import io.syncline.storage.upgrade.RekeyedRows;
import java.nio.file.Path;
import java.util.List;

/** Converts a replica or snapshot of an earlier format to the current one, in one transaction. */
final class ReplicaUpgrade {
  /** The steps from version 3 to version 4, in their order. */
  private static final List<UpgradeStep> VERSION_4_STEPS =
      List.of(
          AppliedVectorStore.UPGRADE,
          new RestampingUpgrade(),
          FoldedClockStore::upgradeTable,
          LateEditQueue::createTables,
          OldApplication::upgradePin,
          RekeyedRows::createTable,
          new DependencyUpgrade());

  /** The steps from version 4 to version 5, in their order. */
  private static final List<UpgradeStep> VERSION_5_STEPS =
      List.of(
          MaskedWrites::createTable,
          CorrectionConfirmations::createTables,
          new SynchronizationUpgrade());

  private ReplicaUpgrade() {}

  /** Does nothing if {@code database} is current. */
  static void upgradeDatabase(Database database, Clock clock) {
    if (!ReplicaFormat.isCurrent(database)) {
      database.runInTransaction(
          () -> {
            if (!ReplicaFormat.isCurrent(database)) { // Another process may have upgraded it.
              convertDatabase(database, clock);
            }
          });
    }
  }

  /**
   * Upgrades a downloaded snapshot in place. A depot on an earlier release sends its own format.
   */
  static void upgradeSnapshot(Path snapshotFile, Clock clock) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      if (ReplicaFormat.isCurrent(snapshot)) {
        return;
      }
    }
    try (Database snapshot = Database.createWithRollbackJournal(snapshotFile)) {
      upgradeDatabase(snapshot, clock);
    }
  }

  /**
   * Gives a snapshot of the current version that of the fleet's feature level, in the caller's
   * transaction. Release 0.5.0 ignores the tables that version 6 adds.
   */
  static void downgradeSnapshot(Database snapshot) {
    if (!FeatureLevelStore.readLevel(snapshot).isAtLeast(FeatureLevel.LEVEL_6)) {
      ReplicaFormat.recordVersion5(snapshot);
    }
  }

  /** Tables come first, because the views and triggers refer to them. */
  private static void convertDatabase(Database database, Clock clock) {
    long version = ReplicaFormat.readVersion(database);
    ReplicaFormat.recordFormat(database);
    if (version == 1) {
      upgradeVersion1(database);
    }
    ReplicaComponents.ALL.forEach(component -> component.upgradeTables(database, version));
    if (version <= 2) {
      upgradeVersion2(database);
    }
    if (version <= 3) {
      VERSION_4_STEPS.forEach(step -> step.upgradeDatabase(database));
    }
    if (version <= 4) {
      VERSION_5_STEPS.forEach(step -> step.upgradeDatabase(database));
    }
    StateViews.createViews(database);
    Differences.createView(database);
    ReplicaComponents.ALL.forEach(component -> component.createViews(database));
    int siteId = (int) new Metadata(database).getLong(Replica.SITE_ID);
    ReplicaSchema schema = new ReplicaSchema(database, siteId, clock);
    if (schema.findDrift().isEmpty()) {
      schema.reinstallCapture();
      new Conflicts(database).updateNames(schema.getCatalog());
    }
    if (version <= 4) {
      ActionlessTriggers.recordTriggers(database);
      new MaskedWrites(database).recordRowClocks(schema, new ShadowFiles(schema)::getFile);
      new LateEditQueue(database).invalidateEarlierReviews(Integer.MAX_VALUE);
    }
    if (version <= 2) {
      new ConvertedKeyRepair(database, schema.getCatalog()).resealBatches(clock.getEpochMillis());
    }
  }

  private static void upgradeVersion1(Database database) {
    Outbox.upgradeClockTables(database);
    PendingUpdates.createTables(database);
    StagedEdits.upgradeTables(database);
    RowClockStore.upgradeTables(database);
    Differences.createTables(database);
    AppliedBatches.upgradeTables(database);
  }

  private static void upgradeVersion2(Database database) {
    QuarantinedBatchStore.extendTable(database);
    new QuarantinedBatchStore(database).resetRequiredVersions();
    Outbox.extendClockTables(database);
    SkippedEntries.markReplica(database);
    ResidualBlocks.extendTable(database);
  }
}
