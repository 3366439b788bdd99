package io.syncline.storage.schema;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Migration;
import io.syncline.core.schema.Obstacle;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.Outbox;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.WalPreallocator;
import java.util.List;

/** Executes a migration on a replica. The DDL runs without capture, so it generates no edits. */
final class MigrationRunner {
  private static final long MIN_PREALLOCATED_DATABASE_BYTES = 128 << 20;

  private final Database database;
  private final int siteId;
  private final Outbox outbox;
  private final SchemaBaseline baseline;
  private final OnlineMigrator onlineMigrator;
  private final ReplicaTransition transition;
  private final StagedEdits stagedEdits;

  MigrationRunner(Database database, int siteId, Clock clock) {
    this.database = database;
    this.siteId = siteId;
    this.outbox = new Outbox(database, siteId, clock);
    this.stagedEdits = new StagedEdits(database);
    this.baseline = new SchemaBaseline(database);
    this.onlineMigrator = new OnlineMigrator(database);
    this.transition = new ReplicaTransition(database, siteId, clock, onlineMigrator);
  }

  OnlineMigrator getOnlineMigrator() {
    return onlineMigrator;
  }

  /** Runs {@code work} in one write transaction without foreign keys. */
  void runInTransaction(Runnable work) {

    long foreignKeys = database.queryLong("PRAGMA foreign_keys");
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    database.executeScript("PRAGMA foreign_keys = OFF");
    try {
      database.runInTransaction(() -> runWithPreallocatedWal(work));
    } catch (RuntimeException | Error e) {
      SchemaObject.reloadSchema(database); // It may have been parsed while capture was suspended.
      throw e;
    } finally {
      database.executeScript(
          "PRAGMA foreign_keys = "
              + foreignKeys
              + "; PRAGMA ignore_check_constraints = "
              + ignoresChecks);
    }
  }

  /** A migration that rewrites or indexes a large table appends as much as a large merge. */
  private void runWithPreallocatedWal(Runnable work) {
    boolean isLarge = database.getFile().toFile().length() >= MIN_PREALLOCATED_DATABASE_BYTES;
    try (WalPreallocator unused = isLarge ? WalPreallocator.start(database) : null) {
      work.run();
    }
  }

  /**
   * Moves the replica from {@code previous} through consecutive {@code migrations}, in the caller's
   * transaction. Only a single migration can have staged edits.
   */
  void runMigrations(Catalog previous, List<Migration> migrations) {
    stagedEdits.runStatements(migrations.get(0), StagedEdits.STATEMENT_BEFORE_STEPS);
    outbox.reconcileRows(previous);
    Catalog catalog = migrations.get(migrations.size() - 1).getCatalog();
    outbox.recordSchemaVersion(catalog.getVersion());
    boolean isAlreadyInstalled = isAlreadyInstalled(migrations.get(0));
    if (isAlreadyInstalled) {
      baseline.replaceEntries(SchemaObject.readAll(database));
    }
    List<Migration> remaining = migrations.subList(isAlreadyInstalled ? 1 : 0, migrations.size());
    runWithoutCapture(
        previous,
        catalog,
        () -> {
          Catalog current = isAlreadyInstalled ? migrations.get(0).getCatalog() : previous;
          for (Migration migration : remaining) {
            transition.applyMigration(current, migration);
            current = migration.getCatalog();
          }
        });
    stagedEdits.runStatements(migrations.get(0), StagedEdits.STATEMENT_AFTER_STEPS);
    checkLocalTriggers(catalog);
  }

  /** Runs {@code work}, which turns the schema of {@code previous} into that of {@code catalog}. */
  void runWithoutCapture(Catalog previous, Catalog catalog, Runnable work) {
    baseline.recordChange(
        () -> {
          SuspendedCapture capture = new SuspendedCapture(database, previous);
          // Merged rows may violate a CHECK, and even ADD COLUMN verifies all of them.
          database.executeScript("PRAGMA ignore_check_constraints = ON");
          work.run();
          capture.resumeCapture(catalog, siteId);
        });
  }

  /**
   * Replaces the capture objects, and adds the local ones that migrations define. Needs a
   * transaction.
   */
  void reinstallCapture(Catalog catalog) {
    baseline.recordChange(
        () -> {
          ShippedObjects.createMissingObjects(database, catalog);
          installCapture(catalog);
        });
  }

  void installCapture(Catalog catalog) {
    Capture.installTriggers(database, catalog, siteId);
  }

  void reconcileOutbox(Catalog catalog) {
    outbox.reconcileRows(catalog);
  }

  /** An adopted file already has the objects of version 1. */
  private boolean isAlreadyInstalled(Migration migration) {
    return migration.getVersion() == 1
        && migration.getHeader().isAdopted()
        && SchemaObject.readApplicationObjects(database).stream()
            .anyMatch(object -> !object.isLocal());
  }

  /** SQLite lets a drop break a trigger, which would then fail every write to its table. */
  void checkLocalTriggers(Catalog catalog) {
    List<SchemaObject> localTriggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> object.isTrigger() && object.isLocal())
            .filter(trigger -> catalog.findLiveTable(trigger.tableName()).isPresent())
            .toList();
    List<Obstacle> obstacles = ReferenceRules.findBrokenObjects(database, localTriggers);
    if (!obstacles.isEmpty()) {
      throw new SynclineException(
          "after it, " + obstacles.get(0).object() + " fails: " + obstacles.get(0).problem());
    }
  }
}
