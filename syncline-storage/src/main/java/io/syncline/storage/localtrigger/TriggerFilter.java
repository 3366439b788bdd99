package io.syncline.storage.localtrigger;

import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.VersionDependentIndexes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Keeps one connection from firing any trigger of a replicated table, except those named {@code
 * local_*}.
 *
 * <p>SQLite's switch for triggers is not exposed by the driver, and a guard in each trigger would
 * slow every write. So the connection parses the schema while the other triggers are deleted inside
 * a savepoint, and rolls that back. It keeps the parsed schema until SQLite reloads it, which a
 * probe trigger detects at both ends of every transaction. The same savepoint adds the calls of
 * {@link TriggerMonitor} to the local triggers.
 */
public final class TriggerFilter {
  /** A table is replicated if it has capture triggers. The probe's table counts as one. */
  private static final String IS_REPLICATED =
      "name NOT LIKE 'local!_%' ESCAPE '!' AND tbl_name COLLATE NOCASE IN (SELECT tbl_name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB '_syncline_*')";

  private final Database database;
  private final boolean hidesAutoincrement;
  private final boolean keepsCapture;
  private final TriggerMonitor monitor;
  private Runnable schemaEditor = () -> {};
  private long filteredSchemaCookie = -1;
  private boolean hasVersionDependentPartialIndex;

  public TriggerFilter(Database database, boolean hidesAutoincrement) {
    this(database, hidesAutoincrement, /* keepsCapture= */ false);
  }

  private TriggerFilter(Database database, boolean hidesAutoincrement, boolean keepsCapture) {
    this.keepsCapture = keepsCapture;
    this.hidesAutoincrement = hidesAutoincrement;
    this.database = database;
    monitor = new TriggerMonitor(database, this::restoreFilter);
  }

  /**
   * Runs {@code writes}, each for one row of {@code tableNames}, in the open transaction. They fire
   * only the capture triggers and the local ones, whose failures are listed as in a merge. Needs
   * {@link TriggerRetry}.
   */
  public static void runCapturedWrites(
      Database database, List<String> tableNames, List<Runnable> writes) {
    TriggerFilter filter =
        new TriggerFilter(database, /* hidesAutoincrement= */ false, /* keepsCapture= */ true);
    try {
      filter.hideTriggers();
      filter.monitor.runMonitored(
          () ->
              filter.monitor.runRowWrites(
                  tableNames,
                  duplicates ->
                      writes.forEach(write -> filter.monitor.writeRow(write, duplicates))));
    } finally {
      SchemaTable.reloadSchema(database);
    }
  }

  /** Sets a last edit of sqlite_schema, which only this connection sees. */
  public void setSchemaEditor(Runnable schemaEditor) {
    this.schemaEditor = schemaEditor;
  }

  /** Returns whether the stored schema is the one that was filtered last. */
  public boolean isCurrent() {
    return database.readSchemaCookie() == filteredSchemaCookie;
  }

  public static void createProbe(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_trigger_probe(value); INSERT INTO _syncline_trigger_probe VALUES (0);
        CREATE TRIGGER _syncline_trigger_probe_update BEFORE UPDATE ON _syncline_trigger_probe
        BEGIN SELECT RAISE(IGNORE); END""");
  }

  /**
   * Filters a changed schema before a query makes SQLite parse all of it. Call it outside a
   * transaction. It only saves time, so it does not wait for the write lock.
   */
  public void refreshSchema() {
    if (isCurrent()) {
      return;
    }
    try {
      database.executeScript("PRAGMA busy_timeout = 0");
      database.runAndRollBack(this::loadFilteredSchema);
    } catch (StorageException e) {
      if (!e.isBusy()) {
        throw e;
      }
    } finally {
      database.executeScript("PRAGMA busy_timeout = " + Database.BUSY_TIMEOUT_MILLIS);
    }
  }

  /** Call it first in each write transaction. */
  public void hideTriggers() {
    if (!isCurrent() || areTriggersActive()) {
      loadFilteredSchema();
    }
  }

  /** Calls {@code work}, which writes rows, after {@link #hideTriggers}. */
  public <T> T callIgnoringMissingEntries(Supplier<T> work) {
    return VersionDependentIndexes.callIgnoringMissingEntries(
        database, hasVersionDependentPartialIndex, work);
  }

  /** Returns the monitor of the local triggers, under which rows must be written. */
  public TriggerMonitor getMonitor() {
    return monitor;
  }

  /** Call it last in each write transaction. */
  public void checkTriggersHidden() {
    if (areTriggersActive()) {
      throw new IllegalStateException("the triggers of " + database.getFile() + " are not hidden");
    }
  }

  /** Loading the schema would end {@link #callIgnoringMissingEntries}. */
  private void restoreFilter() {
    long isSchemaWritable = database.queryLong("PRAGMA writable_schema");
    hideTriggers();
    if (isSchemaWritable != 0) {
      database.executeScript("PRAGMA writable_schema = ON");
    }
  }

  private boolean areTriggersActive() {
    return database.execute("UPDATE _syncline_trigger_probe SET value = 0") == 0;
  }

  /**
   * Also hides what only local writes need: the empty guard indexes, AUTOINCREMENT, and a STRICT
   * option that a merged row can violate in a generated column. BatchValidator checks the other
   * columns' types.
   */
  private void loadFilteredSchema() {
    database.executeScript("SAVEPOINT hide");
    try {
      database.loadStubSchema();
      if (hidesAutoincrement) {
        rewriteTables("%AUTOINCREMENT%", TriggerFilter::removeAutoincrement);
      }
      rewriteTables("%AS%STRICT%", ExpressionRewrites::removeFallibleStrictOption);
      database.executeScript(
          Text.format(
              "DELETE FROM sqlite_schema WHERE (type = 'trigger' AND %s) OR (type = 'index' AND name GLOB '_syncline_blob_guard_*')",
              IS_REPLICATED
                  + (keepsCapture
                      ? " AND (name NOT GLOB '_syncline_*' OR tbl_name = '_syncline_trigger_probe')"
                      : "")));
    } finally {
      database.executeScript("PRAGMA writable_schema = RESET");
    }
    instrumentLocalTriggers();
    schemaEditor.run();
    database.executeScript("SELECT 1 FROM _syncline_trigger_probe; ROLLBACK TO hide; RELEASE hide");
    checkTriggersHidden();
    hasVersionDependentPartialIndex = VersionDependentIndexes.hasPartialIndex(database);
    filteredSchemaCookie = database.readSchemaCookie();
  }

  private void instrumentLocalTriggers() {
    List<SchemaObject> triggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(LocalTriggerSchema::isFiredBySync)
            .toList();
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    List<SchemaObject> monitoredTriggers;
    // The triggers must compile with the CHECK constraints of their tables.
    database.executeScript("PRAGMA ignore_check_constraints = OFF");
    try {
      monitoredTriggers =
          monitor.instrumentTriggers(
              ReferenceRules.findBrokenObjects(database, triggers).isEmpty()
                  ? triggers
                  : replaceBrokenTriggers(triggers));
    } finally {
      database.executeScript("PRAGMA ignore_check_constraints = " + ignoresChecks);
    }
    if (!monitoredTriggers.isEmpty()) {
      storeTriggers(monitoredTriggers);
    }
  }

  /**
   * A trigger that does not compile would fail each statement, so it gets a body that fails each
   * firing.
   */
  private List<SchemaObject> replaceBrokenTriggers(List<SchemaObject> triggers) {
    List<SchemaObject> replacements = new ArrayList<>();
    for (SchemaObject trigger : triggers) {
      storeTriggers(
          triggers.stream()
              .map(
                  other ->
                      other.equals(trigger)
                          ? other
                          : TriggerInstrumentation.replaceBodyWithError(other, ""))
              .toList());
      List<ValidationError> obstacles =
          ReferenceRules.findBrokenObjects(database, List.of(trigger));
      replacements.add(
          obstacles.isEmpty()
              ? trigger
              : TriggerInstrumentation.replaceBodyWithError(trigger, obstacles.get(0).problem()));
    }
    return replacements;
  }

  private void storeTriggers(List<SchemaObject> triggers) {
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      triggers.forEach(
          trigger ->
              database.execute(
                  "UPDATE sqlite_schema SET sql = ? WHERE type = 'trigger' AND name = ?",
                  trigger.sql(),
                  trigger.name()));
    } finally {
      SchemaTable.reloadSchema(database);
    }
  }

  private void rewriteTables(String sqlPattern, UnaryOperator<String> rewriter) {
    database
        .queryList(
            "SELECT rowid, sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE ? AND "
                + IS_REPLICATED,
            row -> Map.entry(row.getLong(0), rewriter.apply(row.getString(1))),
            sqlPattern)
        .forEach(
            table ->
                database.execute(
                    "UPDATE sqlite_schema SET sql = ? WHERE rowid = ?",
                    table.getValue(),
                    table.getKey()));
  }

  private static String removeAutoincrement(String sql) {
    return Tokenizer.tokenize(sql).stream()
        .filter(token -> token.matches("AUTOINCREMENT"))
        .findFirst()
        .map(token -> sql.substring(0, token.start()) + sql.substring(token.getEnd()))
        .orElse(sql);
  }
}
