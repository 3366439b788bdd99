package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;

/** Executes a migration on a replica. The DDL runs without capture, so it generates no edits. */
public final class MigrationRunner {
  /** Holds what a migration writes under the lock, so that no page is written twice. */
  private static final int CACHE_KIBIBYTES = 32 << 10;

  private final Database database;
  private final int siteId;
  private final Clock clock;
  private final Outbox outbox;
  private final SchemaBaseline baseline;
  private final OnlineMigrator onlineMigrator;
  private final ReplicaTransition transition;
  private final StagedEdits stagedEdits;

  MigrationRunner(Database database, int siteId, Clock clock) {
    this.database = database;
    this.siteId = siteId;
    this.clock = clock;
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
  public void runInTransaction(Runnable work) {

    long foreignKeys = database.queryLong("PRAGMA foreign_keys");
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    long cacheSize = database.queryLong("PRAGMA cache_size");
    database.executeScript(
        "PRAGMA cache_size = -" + CACHE_KIBIBYTES + "; PRAGMA foreign_keys = OFF");
    try {
      database.runInTransaction(work);
    } catch (RuntimeException | Error e) {
      SchemaTable.reloadSchema(database); // It may have been parsed while capture was suspended.
      throw e;
    } finally {
      database.executeScript(
          "PRAGMA foreign_keys = "
              + foreignKeys
              + "; PRAGMA ignore_check_constraints = "
              + ignoresChecks
              + "; PRAGMA cache_size = "
              + cacheSize);
    }
  }

  /**
   * Moves the replica from {@code previous} through consecutive {@code migrations}, in the caller's
   * transaction. Only a single migration can have staged edits.
   *
   * @param bookkeeping records them as applied
   */
  void runMigrations(Catalog previous, List<Migration> migrations, Runnable bookkeeping) {
    onlineMigrator.runEarlyStatements(
        () -> stagedEdits.runStatements(migrations.get(0), StagedEdits.STATEMENT_BEFORE_STEPS));
    outbox.reconcileRows(previous);
    Catalog catalog = migrations.get(migrations.size() - 1).getCatalog();
    outbox.recordSchemaVersion(catalog.getVersion());
    ReplicaComponents.ALL.forEach(
        component ->
            component.recordMigration(database, previous, catalog, clock.getEpochMillis()));
    boolean hasStagedEdits = stagedEdits.hasEdits(migrations.get(0));
    boolean isAlreadyInstalled = isAlreadyInstalled(migrations.get(0));
    if (isAlreadyInstalled) {
      baseline.replaceEntries(SchemaObject.readAll(database));
    }
    List<Migration> remaining = migrations.subList(isAlreadyInstalled ? 1 : 0, migrations.size());
    boolean[] hasLocalTriggers = new boolean[1];
    changeSchema(
        previous,
        catalog,
        () -> {
          Catalog current = isAlreadyInstalled ? migrations.get(0).getCatalog() : previous;
          for (Migration migration : remaining) {
            transition.applyMigration(current, migration);
            current = migration.getCatalog();
          }
          hasLocalTriggers[0] = !listLocalTriggers(catalog).isEmpty();
          if (!hasStagedEdits) {
            bookkeeping.run();
          }
        },
        this::loadBaselineTables);
    SchemaTable.reloadSchema(database);
    if (hasStagedEdits) {
      stagedEdits.runStatements(migrations.get(0), StagedEdits.STATEMENT_AFTER_STEPS);
      bookkeeping.run();
    }
    if (hasLocalTriggers[0]) {
      checkLocalTriggers(catalog);
    }
  }

  /** Runs the steps that follow the residual edits of {@code migration}, in their transaction. */
  public void runTrailingSteps(Migration migration) {
    if (!migration.getTrailingSteps().isEmpty()) {
      Catalog catalog = migration.getCatalog();
      runWithoutCapture(
          catalog,
          catalog,
          () ->
              migration
                  .getTrailingSteps()
                  .forEach(step -> StepRunner.executeSql(database, step.sql())));
      SchemaTable.reloadSchema(database);
      checkLocalTriggers(catalog);
    }
  }

  /** Postpones parsing the capture triggers until the write lock is released. */
  private void loadBaselineTables() {
    database.loadStubSchema();
    database.loadShortDefinitions(
        (int)
            database.queryLong(
                "SELECT max(octet_length(sql)) FROM sqlite_schema WHERE name GLOB '_syncline_*schema*'"));
  }

  /** Runs {@code work}, which turns the schema of {@code previous} into that of {@code catalog}. */
  public void runWithoutCapture(Catalog previous, Catalog catalog, Runnable work) {
    changeSchema(previous, catalog, work, () -> {});
  }

  private void changeSchema(
      Catalog previous, Catalog catalog, Runnable work, Runnable afterCapture) {
    baseline.recordChange(
        () -> {
          SuspendedCapture capture = new SuspendedCapture(database, previous);
          // Merged rows may violate a CHECK, and even ADD COLUMN verifies all of them.
          database.executeScript("PRAGMA ignore_check_constraints = ON");
          MaskedIndexes.runMaskingDependent(database, previous, catalog, work);
          capture.resumeCapture(catalog, siteId);
          afterCapture.run();
        });
  }

  /**
   * Replaces the capture objects, and adds the local ones that migrations define. Needs a
   * transaction.
   */
  public void reinstallCapture(Catalog catalog) {
    baseline.recordChange(
        () -> {
          MigrationDefinedLocalObjects.createMissingObjects(database, catalog);
          installCapture(catalog);
        });
  }

  public void installCapture(Catalog catalog) {
    MaskedIndexes.maskVersionDependent(database, catalog);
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
    List<ValidationError> obstacles =
        ReferenceRules.findBrokenObjects(database, listLocalTriggers(catalog));
    if (!obstacles.isEmpty()) {
      throw new SynclineException(
          "after it, " + obstacles.get(0).object() + " fails: " + obstacles.get(0).problem());
    }
  }

  private List<SchemaObject> listLocalTriggers(Catalog catalog) {
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> object.isTrigger() && object.isLocal())
        .filter(trigger -> catalog.findLiveTable(trigger.tableName()).isPresent())
        .toList();
  }
}
