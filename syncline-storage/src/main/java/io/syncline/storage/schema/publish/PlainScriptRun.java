package io.syncline.storage.schema.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects.KeyState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.schema.definition.Diagnostics;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.plan.DeclaredSchema;
import io.syncline.storage.schema.plan.MigrationPlan;
import io.syncline.storage.schema.plan.MigrationScript;
import io.syncline.storage.schema.plan.ScriptSession;
import io.syncline.storage.schema.plan.TableRewriter;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.FixedTimeFunctions;
import io.syncline.storage.sqlite.SchemaTable;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Runs a migration file as it is written, on a disposable copy of the replica from which everything
 * particular to Syncline and to the site is removed. The result defines the migration.
 */
final class PlainScriptRun {
  private static final Pattern SEQUENCE_TABLE_NAME = Pattern.compile("(?i)sqlite_sequence");

  private final Database database;
  private final KeyRunAllocator keyAllocator;
  private final ConflictClauses conflictClauses;
  private final ViolatedIndexes violatedIndexes;

  private PlainScriptRun(Database database, Catalog catalog, DeletedKeys deletedKeys) {
    this.database = database;
    KeyMarkerTriggers triggers = new KeyMarkerTriggers(database);
    keyAllocator = new KeyRunAllocator(database, deletedKeys, triggers);
    conflictClauses = new ConflictClauses(database, catalog, triggers::editSchema);
    violatedIndexes =
        new ViolatedIndexes(
            database,
            edit -> {
              conflictClauses.restoreIndexes();
              triggers.editSchema(edit);
            });
  }

  /**
   * Writes to {@code resultFile} what {@code script} makes of the rows of {@code replica} at the
   * creation time of {@code draft}. Returns the key states for that migration to record.
   */
  static List<KeyState> runScript(
      ReplicaSchema replica,
      MigrationPlan.DataScript script,
      Migration draft,
      KeyStateHistory history,
      Path resultFile) {
    long epochMillis = draft.getHeader().createdAtMillis();
    DatabaseFiles.copyPages(replica.getDatabase(), resultFile);
    try (FixedTimeFunctions timeFunctions = new FixedTimeFunctions(epochMillis);
        Database database = Database.open(resultFile, Clock.SYSTEM)) {
      timeFunctions.installOn(database, script.sql());
      database.executeScript("PRAGMA synchronous = OFF");
      MigrationScript statements = new MigrationScript(script.sql());
      DeletedKeys deletedKeys =
          new DeletedKeys(replica, statements, script.writtenTables(), history);
      PlainScriptRun run = new PlainScriptRun(database, replica.getCatalog(), deletedKeys);
      database.runInTransaction(() -> run.restoreDeclaredSchema(replica.getCatalog(), script));
      DeclaredCounters counters = new DeclaredCounters(database, replica, deletedKeys, history);
      boolean usesAllCounters = SEQUENCE_TABLE_NAME.matcher(script.sql()).find();
      replica.getCatalog().getLiveTables().stream()
          .filter(
              table ->
                  usesAllCounters
                      || script.writtenTables().stream()
                          .anyMatch(
                              written ->
                                  written.getId() == table.getId()
                                      || SqlText.isSameName(written.getName(), table.getName())))
          .forEach(counters::restoreCounter);
      run.runStatements(statements);
      return draft.getCatalog().getLiveTables().stream()
          .flatMap(table -> counters.findKeyState(table, draft.getVersion()).stream())
          .toList();
    }
  }

  private void restoreDeclaredSchema(Catalog catalog, MigrationPlan.DataScript script) {
    SchemaTable.editRows(
        database,
        () ->
            database.execute(
                "DELETE FROM sqlite_schema WHERE type IN ('trigger', 'view') AND ltrim(name, '_') GLOB 'syncline_*'"));
    SchemaObject.readAll(database).stream()
        .filter(object -> !object.isTable() && !catalog.hasLocalObject(object.name()))
        .filter(object -> object.isLocal() || SqlText.isReservedName(object.name()))
        .forEach(object -> object.drop(database));
    InPlaceRewrite.createSequenceTable(database);
    SchemaTable.editRows(database, () -> catalog.getLiveTables().forEach(this::restoreDeclaredKey));
    Set<Integer> usedTableIds = new HashSet<>(script.usedColumnIds().keySet());
    script.writtenTables().forEach(table -> usedTableIds.add(table.getId()));
    DeclaredSchema.restoreUniqueIndexes(
            database,
            catalog.getLiveTables().stream()
                .filter(table -> usedTableIds.contains(table.getId()))
                .toList())
        .forEach(violatedIndexes::addIndex);
  }

  /** Keeps a counter in the range of assigned keys, which {@link KeyRunAllocator} continues. */
  private void restoreDeclaredKey(Table table) {
    String sql = SchemaObject.find(database, "table", table.getName()).orElseThrow().sql();
    String declaredSql = TableRewriter.removeImplicitAutoincrement(sql);
    if (!declaredSql.equals(sql)) {
      database.execute(
          "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
          declaredSql,
          table.getName());
      database.execute(
          "DELETE FROM sqlite_sequence WHERE name = ? AND seq < ?",
          table.getName(),
          KeyLayout.MIN_ASSIGNED_KEY);
    }
  }

  private void runStatements(MigrationScript script) {
    ScriptSession session = new ScriptSession(database, script.canRebuildTable());
    script
        .streamEntries()
        .filter(
            entry ->
                ScriptSession.classifyStatement(entry.parsed()) == ScriptSession.Treatment.EXECUTE)
        .forEach(
            entry ->
                runOrRefuse(
                    "the statement at line " + entry.line(), () -> runStatement(session, entry)));

    runOrRefuse("the final commit", session::finishScript);
    conflictClauses.restoreIndexes();
    violatedIndexes.checkDuplicateCounts();
  }

  private void runStatement(ScriptSession session, MigrationScript.Entry entry) {
    keyAllocator.prepareStatement(entry);
    violatedIndexes.prepareStatement(entry.parsed());
    conflictClauses.prepareStatement(entry.parsed());
    if (entry.getKind() == StatementKind.CREATE_INDEX
        && entry.parsed().containsSequence("CREATE", "UNIQUE")) {
      if (!DeclaredSchema.createUniqueIndexIfPossible(database, entry.parsed())) {
        violatedIndexes.addIndex(entry.parsed().getObjectName());
      }
    } else {
      session.executeStatement(entry);
    }
  }

  private static void runOrRefuse(String subject, Runnable work) {
    try {
      work.run();
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      String error = Diagnostics.describeError(e);
      String hint =
          error.startsWith("FOREIGN KEY") ? " (PRAGMA foreign_keys = OFF allows such rows)" : "";
      throw new SynclineException(
          Text.format("%s fails on this site's rows: %s%s", subject, error, hint), e);
    }
  }
}
