package io.syncline.storage;

import io.syncline.core.time.Clock;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.ConvertedKeyRepair;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.batch.HeldBatches;
import io.syncline.storage.batch.SkippedEntries;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.report.StateViews;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.ResidualBlocks;
import io.syncline.storage.schema.StagedEdits;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.nio.file.Path;

/** Converts a replica or snapshot of an earlier format to the current one, in one transaction. */
final class ReplicaUpgrade {

  private ReplicaUpgrade() {}

  /** Does nothing if {@code database} is current. */
  static void upgradeDatabase(Database database, Clock clock) {
    if (!isCurrent(database)) {
      database.runInTransaction(
          () -> {
            if (!isCurrent(database)) { // Another process may have upgraded it meanwhile.
              if (ReplicaFormat.readVersion(database) == 1) {
                ReplicaFormat.recordFormat(database);
                upgradeVersion1(database);
              }
              extendVersion2(database, clock);
            }
          });
    }
  }

  /**
   * Upgrades a downloaded snapshot in place. A depot on an earlier release sends its own format.
   */
  static void upgradeSnapshot(Path snapshotFile, Clock clock) {
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      if (isCurrent(snapshot)) {
        return;
      }
    }
    try (Database snapshot = Database.createWithRollbackJournal(snapshotFile)) {
      upgradeDatabase(snapshot, clock);
    }
  }

  private static void upgradeVersion1(Database database) {
    Outbox.upgradeClockTables(database);
    DroppedValues.upgradeTables(database);
    StagedEdits.upgradeTables(database);
    RowClockStore.upgradeTables(database);
    Differences.createTables(database);
    AppliedBatches.upgradeTables(database);
    Conflicts.createTables(database);
  }

  /** Each step is idempotent. Tables come first, because the triggers and views refer to them. */
  private static void extendVersion2(Database database, Clock clock) {
    ReplicaFormat.recordFormat(database);
    HeldBatches.extendTable(database);
    new HeldBatches(database).resetRequiredVersions();
    Outbox.extendClockTables(database);
    SkippedEntries.markReplica(database);
    ResidualBlocks.extendTable(database);
    StateViews.createViews(database);
    Differences.createView(database);
    Conflicts.createView(database);
    int siteId = (int) new Metadata(database).getLong(Replica.SITE_ID);
    ReplicaSchema schema = new ReplicaSchema(database, siteId, clock);
    if (schema.findDrift().isEmpty()) {
      schema.reinstallCapture();
    }
    new ConvertedKeyRepair(database, schema.getCatalog()).resealBatches(clock.getEpochMillis());
  }

  private static boolean isCurrent(Database database) {
    return ReplicaFormat.readVersion(database) == ReplicaFormat.VERSION
        && ReplicaFormat.hasCurrentRevision(database);
  }
}
