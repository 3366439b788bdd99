package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.sql.Tokenizer;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The connection that merges write through. It checks no constraints, does not fsync unless asked,
 * and fires no trigger except those named {@code local_*}.
 *
 * <p>SQLite's switch for triggers is not exposed by the driver, and a guard in each trigger would
 * slow every write. So this connection parses the schema while the other triggers are deleted
 * inside a savepoint, and rolls that back. It keeps the parsed schema until SQLite reloads it,
 * which a probe trigger detects at both ends of every transaction.
 */
final class MergeConnection implements AutoCloseable {
  /** Holds the pages that one large table dirties, so that none is spilled and changed again. */
  private static final int CACHE_KIBIBYTES = 128 << 10;

  private static final long MMAP_BYTES = 1L << 40;

  private final Database database;
  private final Checkpointer checkpointer;

  MergeConnection(Path file, Clock clock, Checkpointer checkpointer) {
    database = Database.open(file, clock);
    database.executeScript(
        "PRAGMA ignore_check_constraints = ON; PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -%d; PRAGMA mmap_size = %d"
            .formatted(CACHE_KIBIBYTES, MMAP_BYTES));
    database.executeScript("PRAGMA journal_size_limit = -1"); // See Checkpointer.trimWal.
    UnsealedRows.createTemporaryTable(database);
    this.checkpointer = checkpointer;
  }

  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_trigger_probe(value); INSERT INTO _syncline_trigger_probe VALUES (0);
        CREATE TRIGGER _syncline_trigger_probe_update BEFORE UPDATE ON _syncline_trigger_probe
        BEGIN SELECT RAISE(IGNORE); END""");
  }

  Database getDatabase() {
    return database;
  }

  <T> T callInTransaction(boolean isDurable, Supplier<T> work) {
    checkpointer.limitWalSize();
    database.setDurable(isDurable);
    T result =
        database.callInTransaction(
            () -> {
              if (areTriggersActive()) {
                hideTriggers();
              }
              T value = work.get();
              if (areTriggersActive()) {
                throw new IllegalStateException("SQLite reloaded the schema during a merge");
              }
              return value;
            });
    checkpointer.scheduleCheckpoint();
    return result;
  }

  private boolean areTriggersActive() {
    return database.execute("UPDATE _syncline_trigger_probe SET value = 0") == 0;
  }

  /** Also hides what only local writes need: the empty guard indexes and AUTOINCREMENT. */
  private void hideTriggers() {
    database.executeScript(
        """
        SAVEPOINT hide; PRAGMA writable_schema = ON;
        DELETE FROM sqlite_schema WHERE type = 'trigger' AND name NOT LIKE 'local!_%' ESCAPE '!'""");

    database.executeScript(
        "DELETE FROM sqlite_schema WHERE type = 'index' AND name GLOB '_syncline_blob_guard_*'");
    database
        .queryList(
            "SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%AUTOINCREMENT%' AND name NOT LIKE 'local!_%' ESCAPE '!'",
            row -> Map.entry(row.getString(0), removeAutoincrement(row.getString(1))))
        .forEach(
            table ->
                database.execute(
                    "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                    table.getValue(),
                    table.getKey()));
    database.executeScript(
        "PRAGMA writable_schema = RESET; SELECT 1 FROM _syncline_trigger_probe; ROLLBACK TO hide; RELEASE hide");
    if (areTriggersActive()) {
      throw new IllegalStateException("cannot hide the triggers of " + database.getFile());
    }
  }

  private static String removeAutoincrement(String sql) {
    return Tokenizer.tokenize(sql).stream()
        .filter(token -> token.matches("AUTOINCREMENT"))
        .findFirst()
        .map(token -> sql.substring(0, token.start()) + sql.substring(token.getEnd()))
        .orElse(sql);
  }

  @Override
  public void close() {

    database.close();
  }
}
