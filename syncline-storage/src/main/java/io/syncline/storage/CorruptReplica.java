package io.syncline.storage;

import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.BodyStore;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.merge.UnsentWork;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Inspects a {@code data.db} that may be corrupt, and salvages what only it holds. */
public final class CorruptReplica {
  private final Database source;
  private final Replica target;
  private final List<String> losses = new ArrayList<>();

  private CorruptReplica(Database source, Replica target) {
    this.source = source;
    this.target = target;
  }

  /** Checks every table of {@code file}, and returns the first defect. */
  public static Optional<String> findDefect(Path file) {
    try (Database database = Database.openReadOnly(file)) {
      return Stream.concat(
              Stream.of("sqlite_schema"),
              database
                  .queryList(
                      "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0",
                      row -> row.getString(0))
                  .stream())
          .flatMap(name -> TableCheck.findDefect(database, name).stream())
          .findFirst()
          .or(() -> BodyStore.findDefect(database));
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return Optional.of("SQLite cannot read its schema");
    }
  }

  /**
   * Copies the unsent edits, the local objects and the pin of {@code file} to {@code target}, which
   * was just created from a snapshot. It does not write {@code file}.
   *
   * @return what could not be read completely
   */
  public static List<String> salvageContents(Path file, Replica target, Clock clock) {
    try (Database source = Database.openReadOnly(file)) {
      source.executeScript(
          "PRAGMA writable_schema = ON"); // Skips malformed entries, and reads a truncated file.
      CorruptReplica salvage = new CorruptReplica(source, target);
      salvage.copyPin();
      if (!new UnsentWork(
              source,
              target.getDatabase(),
              target.getSchema(),
              target.getSiteId(),
              clock,
              batches -> target.mergeBatches(batches, Map.of()))
          .copyEdits()) {
        salvage.losses.add("the unsent edits");
      }
      salvage.copyLocalObjects();
      return salvage.losses;
    }
  }

  private void copyPin() {
    List<Integer> pins = new ArrayList<>();
    tryCopy(
        "the pin",
        () ->
            source.forEachRow(
                "SELECT pin FROM _syncline_schema_state WHERE pin NOT NULL",
                row -> pins.add(row.getInt(0))));
    pins.forEach(target.getSchema()::setPin);
    target
        .applyPendingMigrations(); // The unsent edits can be of a later version than the snapshot.
  }

  /**
   * Virtual tables come first, because they create their shadow tables. Triggers follow the rows.
   */
  private void copyLocalObjects() {
    List<SchemaEntry> entries = new ArrayList<>();
    tryCopy(
        "the local objects",
        () ->
            source.forEachRow(
                """
        SELECT type, name, sql, rootpage FROM sqlite_schema
        WHERE sql NOT NULL AND name NOT GLOB '_syncline_*' AND name NOT GLOB 'syncline_*' AND name NOT GLOB 'sqlite_*'
          AND (name LIKE 'local!_%' ESCAPE '!' OR lower(tbl_name) NOT IN (SELECT lower(table_name) FROM _syncline_schema_object))
        ORDER BY type != 'table', sql NOT LIKE 'CREATE VIRTUAL%', rowid""",
                row ->
                    entries.add(
                        new SchemaEntry(
                            row.getString(1),
                            row.getString(2),
                            row.getString(0).equals("table") && row.getLong(3) > 0))));
    Database database = target.getDatabase();
    for (SchemaEntry entry : entries) {
      database.runInTransaction(
          () ->
              tryCopy(
                  entry.name(),
                  () -> {
                    if (database.queryLong(
                            "SELECT count(*) FROM sqlite_schema WHERE name = ?", entry.name())
                        == 0) {
                      database.executeScript(entry.sql());
                    }
                    if (entry.hasRows()
                        && target.getSchema().getCatalog().findLiveTable(entry.name()).isEmpty()) {
                      copyRows(entry.name());
                    }
                  }));
    }
  }

  private void copyRows(String tableName) {
    String name = SqlText.quoteIdentifier(tableName);
    List<String> columns =
        target
            .getDatabase()
            .queryList(
                "SELECT name FROM pragma_table_xinfo(?) WHERE NOT hidden",
                row -> SqlText.quoteIdentifier(row.getString(0)),
                tableName);
    String columnNames = String.join(", ", columns);
    String insertSql =
        Text.format(
            "INSERT OR REPLACE INTO %s(%s) VALUES (%s)",
            name, columnNames, String.join(", ", Collections.nCopies(columns.size(), "?")));
    target.getDatabase().execute("DELETE FROM " + name);
    source.forEachRow(
        Text.format("SELECT %s FROM %s", columnNames, name),
        row ->
            target
                .getDatabase()
                .execute(
                    insertSql,
                    IntStream.range(0, columns.size()).mapToObj(row::getValue).toArray()));
  }

  private void tryCopy(String description, Runnable copy) {
    try {
      copy.run();
    } catch (StorageException e) {
      if (!e.isCorrupt() && !e.isStatementError()) {
        throw e;
      }
      losses.add(description);
    }
  }

  private record SchemaEntry(String name, String sql, boolean hasRows) {}
}
