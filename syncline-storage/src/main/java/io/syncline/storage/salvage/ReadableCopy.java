package io.syncline.storage.salvage;

import io.syncline.core.time.Clock;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.storage.sqlite.Statement;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A structurally valid copy of the readable objects and rows of a replica that can be corrupt. The
 * ordinary code can then upgrade, reconcile, repair and migrate it.
 *
 * @param damagedTables the names of the tables that can lack rows, sqlite_schema included
 */
record ReadableCopy(Replica replica, Set<String> damagedTables) implements AutoCloseable {
  static final String SCHEMA_TABLE = "sqlite_schema";
  static final String SEQUENCE_TABLE = "sqlite_sequence";

  /** A replica cannot be opened or inspected without their rows. */
  private static final List<String> REQUIRED_TABLES =
      List.of(
          "_syncline_meta",
          "_syncline_migration",
          "_syncline_schema_object",
          "_syncline_schema_state",
          "_syncline_outbox_state",
          "_syncline_commit_point");

  /**
   * Copies {@code sourceFile} to the new {@code copyFile}.
   *
   * @param template a replica of the same site, which supplies unreadable rows of required tables
   */
  static ReadableCopy createCopy(Path sourceFile, Path copyFile, Database template, Clock clock) {
    Set<String> damagedTables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    try (Database source = Database.openReadOnly(sourceFile)) {
      if (CorruptReplica.findDefect(sourceFile).isEmpty()) {
        DatabaseFiles.copyPages(source, copyFile);
      } else {
        // Skips malformed definitions, and reads a truncated file.
        source.executeScript("PRAGMA writable_schema = ON; PRAGMA cell_size_check = ON");
        try (Database copy = Database.createWithRollbackJournal(copyFile)) {
          copy.executeScript("PRAGMA synchronous = OFF; PRAGMA ignore_check_constraints = ON");
          copy.runInTransaction(
              () -> {
                copyObjects(source, copy, damagedTables);
                completeRequiredTables(template, copy, damagedTables);
              });
        }
      }
    }
    return new ReadableCopy(Replica.open(copyFile, clock), damagedTables);
  }

  /** Copies the header fields that an application can set. */
  static void copyHeaderFields(Database source, Database target, String... pragmaNames) {
    for (String name : pragmaNames) {
      target.executeScript("PRAGMA " + name + " = " + source.queryLong("PRAGMA " + name));
    }
  }

  Database getDatabase() {
    return replica.getDatabase();
  }

  boolean isAnyDamaged(String... tableNames) {
    return Stream.of(tableNames).anyMatch(damagedTables::contains);
  }

  boolean hasAllRowClocks() {
    return !isAnyDamaged("_syncline_clock_run", "_syncline_clock_block", "_syncline_meta");
  }

  private static void copyObjects(Database source, Database copy, Set<String> damagedTables) {
    copyHeaderFields(source, copy, "application_id", "user_version");
    Map<Long, SchemaObject> objectsByRowid = new TreeMap<>();
    Consumer<Statement> collector =
        row ->
            objectsByRowid.put(
                row.getLong(4),
                new SchemaObject(
                    row.getString(0), row.getString(1), row.getString(2), row.getString(3)));
    if (!new ReadableRows(source, SCHEMA_TABLE, "type, name, tbl_name, sql", collector)
        .scanByRowid("rowid")) {
      damagedTables.add(SCHEMA_TABLE);
    }
    List<SchemaObject> declarations = new ArrayList<>();
    for (SchemaObject object : objectsByRowid.values()) {
      if (object.name().startsWith("sqlite_")) {
        continue;
      }
      if (!SchemaRows.hasTree(object)) {
        declarations.add(object);
      } else if (!SalvageReport.tryStep(() -> copy.execute(object.sql()))) {
        damagedTables.add(object.isTable() ? object.name() : SCHEMA_TABLE);
      } else if (object.isTable()
          && (!ReadableRows.copyRows(source, copy, object.name())
              || TableCheck.findDefect(source, object.name()).isPresent())) {
        damagedTables.add(object.name());
      }
    }
    if (SchemaObject.find(copy, "table", SEQUENCE_TABLE).isPresent()) {
      copy.execute("DELETE FROM " + SEQUENCE_TABLE);
      if (!ReadableRows.copyRows(source, copy, SEQUENCE_TABLE)) {
        damagedTables.add(SEQUENCE_TABLE);
      }
    }
    SchemaRows.declareObjects(copy, declarations);
  }

  private static void completeRequiredTables(
      Database template, Database copy, Set<String> damagedTables) {
    REQUIRED_TABLES.stream()
        .filter(damagedTables::contains)
        .forEach(name -> ReadableRows.copyRows(template, copy, name));
    if (damagedTables.contains("_syncline_migration")) {
      copy.execute(
          "UPDATE _syncline_migration SET is_applied = version <= (SELECT max(schema_version) FROM _syncline_commit_point)");
    }
  }

  @Override
  public void close() {
    replica.close();
  }
}
