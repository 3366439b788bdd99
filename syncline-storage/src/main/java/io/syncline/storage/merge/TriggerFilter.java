package io.syncline.storage.merge;

import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.VersionDependentIndexes;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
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
 * probe trigger detects at both ends of every transaction.
 */
final class TriggerFilter {
  /** A table is replicated if it has capture triggers. The probe's table counts as one. */
  private static final String IS_REPLICATED =
      "name NOT LIKE 'local!_%' ESCAPE '!' AND tbl_name COLLATE NOCASE IN (SELECT tbl_name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB '_syncline_*')";

  private final Database database;
  private final boolean hidesAutoincrement;
  private long filteredSchemaCookie = -1;
  private boolean hasVersionDependentPartialIndex;

  TriggerFilter(Database database, boolean hidesAutoincrement) {
    this.hidesAutoincrement = hidesAutoincrement;
    this.database = database;
  }

  static void createProbe(Database database) {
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
  void refreshSchema() {
    if (database.readSchemaCookie() == filteredSchemaCookie) {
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
  void hideTriggers() {
    if (database.readSchemaCookie() != filteredSchemaCookie || areTriggersActive()) {
      loadFilteredSchema();
    }
  }

  /** Calls {@code work}, which writes rows, after {@link #hideTriggers}. */
  <T> T callIgnoringMissingEntries(Supplier<T> work) {
    return VersionDependentIndexes.callIgnoringMissingEntries(
        database, hasVersionDependentPartialIndex, work);
  }

  /** Call it last in each write transaction. */
  void checkTriggersHidden() {
    if (areTriggersActive()) {
      throw new IllegalStateException("the triggers of " + database.getFile() + " are not hidden");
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
              "DELETE FROM sqlite_schema WHERE (type = 'trigger' AND %s) OR (type = 'index' AND name GLOB '_syncline_*_guard_*')",
              IS_REPLICATED));
    } finally {
      database.executeScript("PRAGMA writable_schema = RESET");
    }
    database.executeScript("SELECT 1 FROM _syncline_trigger_probe; ROLLBACK TO hide; RELEASE hide");
    checkTriggersHidden();
    hasVersionDependentPartialIndex = VersionDependentIndexes.hasPartialIndex(database);
    filteredSchemaCookie = database.readSchemaCookie();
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
