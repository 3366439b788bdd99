package io.syncline.storage.schema;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Migration;
import io.syncline.core.schema.Obstacle;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.Outbox;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import io.syncline.storage.sqlite.WalPreallocator;
import java.util.List;

/** Executes a migration on a replica. The DDL runs without capture, so it generates no edits. */
final class MigrationRunner {
  private static final long MIN_PREALLOCATED_DATABASE_BYTES = 128 << 20;

  private final Database database;
  private final int siteId;
  private final Outbox outbox;
  private final SchemaBaseline baseline;
  private final ReplicaTransition transition;

  MigrationRunner(Database database, int siteId, Clock clock) {
    this.database = database;
    this.siteId = siteId;
    this.outbox = new Outbox(database, siteId, clock);
    this.baseline = new SchemaBaseline(database);
    this.transition = new ReplicaTransition(database, siteId, clock);
  }

  /**
   * Runs {@code work} in one write transaction. Foreign keys are enforced only for data statements,
   * and the pragma has no effect inside a transaction.
   */
  void runInTransaction(boolean hasDataStatements, Runnable work) {
    long foreignKeys = database.queryLong("PRAGMA foreign_keys");
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    database.executeScript("PRAGMA foreign_keys = " + hasDataStatements);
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
   * transaction. Only a single migration can have {@code dataStatements}.
   */
  void runMigrations(
      Catalog previous, List<Migration> migrations, List<DataStatement> dataStatements) {
    runDataStatements(dataStatements, 0);
    outbox.reconcileRows(previous);
    Catalog catalog = migrations.get(migrations.size() - 1).getCatalog();
    outbox.recordSchemaVersion(catalog.getVersion());
    boolean isAlreadyInstalled = isAlreadyInstalled(migrations.get(0));
    if (isAlreadyInstalled) {
      baseline.replaceEntries(SchemaObject.readAll(database));
    }
    List<Migration> remaining = migrations.subList(isAlreadyInstalled ? 1 : 0, migrations.size());
    baseline.recordChange(
        () -> {
          if (!dataStatements.isEmpty()) {
            runStatements(previous, catalog, migrations.get(0).getStatements(), dataStatements);
            return;
          }
          SuspendedCapture capture = new SuspendedCapture(database, previous);
          Catalog current = isAlreadyInstalled ? migrations.get(0).getCatalog() : previous;
          for (Migration migration : remaining) {
            transition.applyMigration(current, migration);
            current = migration.getCatalog();
          }
          capture.resumeCapture(catalog, siteId);
        });
    checkLocalTriggers(catalog);
  }

  /** Replaces the capture objects. Needs a transaction. */
  void reinstallCapture(Catalog catalog) {
    baseline.recordChange(() -> installCapture(catalog));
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

  private void runStatements(
      Catalog previous,
      Catalog catalog,
      List<String> statements,
      List<DataStatement> dataStatements) {
    SuspendedCapture capture = new SuspendedCapture(database, previous);
    for (int index = 0; index < statements.size(); index++) {
      // ADD COLUMN verifies every CHECK of the table, which merged rows may violate.
      database.executeScript("PRAGMA ignore_check_constraints = ON");
      database.executeScript(statements.get(index));
      int position = index + 1;
      if (dataStatements.stream().anyMatch(statement -> statement.position() == position)) {
        capture.resumeCapture(catalog, siteId);
        runDataStatements(dataStatements, position);
        outbox.reconcileRows(catalog);
        capture = new SuspendedCapture(database, catalog);
      }
    }
    capture.resumeCapture(catalog, siteId);
  }

  private void runDataStatements(List<DataStatement> statements, int position) {
    for (DataStatement statement : statements) {
      if (statement.position() == position) {
        runDataStatement(statement);
      }
    }
  }

  private void runDataStatement(DataStatement statement) {
    try {
      database.executeScript("PRAGMA ignore_check_constraints = OFF");
      database.executeScript(statement.sql());
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      throw new SynclineException(
          Text.format(
              "the data statement at line %d fails on this site's rows: %s",
              statement.line(), Findings.describeError(e)),
          e);
    }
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
