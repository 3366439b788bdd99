package io.syncline.storage.migration;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.DiscardedWriteStore;
import io.syncline.storage.batch.MissedEditStore;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.conflict.MovedWrites;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.HiddenValues;
import io.syncline.storage.row.RowClocks;
import java.util.Optional;

/** Moves a replica's rows, row clocks and quarantine to the next schema version. */
final class ReplicaTransition {
  private final Database database;
  private final OnlineMigrator onlineMigrator;
  private final Outbox outbox;
  private final MissedEditStore missedEdits;
  private final DiscardedWriteStore discardedWrites;
  private final MovedWrites movedWrites;

  ReplicaTransition(Database database, int siteId, Clock clock, OnlineMigrator onlineMigrator) {
    this.onlineMigrator = onlineMigrator;
    this.database = database;
    this.outbox = new Outbox(database, siteId, clock);
    this.missedEdits = new MissedEditStore(database, siteId, clock);
    this.discardedWrites = new DiscardedWriteStore(database, siteId, clock);
    this.movedWrites = new MovedWrites(database, siteId, clock);
  }

  /** Needs a transaction in which capture is suspended, and CHECK and foreign keys are off. */
  void applyMigration(Catalog previous, Migration migration) {
    missedEdits.checkMergedRows(previous, migration);
    Optional<PreparedTables> prepared = onlineMigrator.findPreparedTables();
    for (Table table : previous.getLiveTables()) {
      Table successor = migration.getCatalog().getTable(table.getId());
      if (!successor.isDropped() && successor.getLineage().hasDerivedColumns()) {
        prepared
            .flatMap(tables -> tables.findHiddenValueCompletion(table))
            .orElse(() -> HiddenValues.saveValues(database, table, successor))
            .run();
      }
    }

    discardedWrites.checkAppliedEdits(previous, migration);
    movedWrites.trackWrites(previous, migration);
    prepared.ifPresent(tables -> tables.startSteps(migration));
    StepRunner.runSteps(
        database,
        previous,
        migration,
        UniqueEnforcement.prependDrops(
            previous,
            migration.getCatalog(),
            migration.getResidualEffects().batches().isEmpty()
                ? migration.getSteps()
                : migration.getLeadingSteps()),
        this::recordFailure);
    prepared.ifPresent(tables -> tables.finishSteps(migration, this::recordFailure));
    missedEdits.checkSealedBatches(migration);
    if (!DroppedData.findAll(previous, migration.getCatalog()).isEmpty()) {
      PendingUpdates.removeDroppedEntries(database, migration.getCatalog());
    }
    new StagedEdits(database)
        .applyEdits(
            migration,
            (table, change) ->
                outbox.recordEdit(table, change, migration.getHeader().createdAtMillis()));
    long residualClock = migration.getResidualEffects().clock();
    if (residualClock > 0) {
      outbox.recordReceivedClock(residualClock);
    }
  }

  private void recordFailure(Table table, Column column, RowKey key) {
    RowState clock = new RowClocks(database).findClock(table, key);
    if (clock != null) {
      missedEdits.recordFailure(table, column, clock);
    }
  }
}
