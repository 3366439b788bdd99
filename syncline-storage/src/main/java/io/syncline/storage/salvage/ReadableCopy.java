package io.syncline.storage.salvage;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.CorruptReplica;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.BodyStore;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.schema.ApplicationStubs;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * A structurally valid copy of the readable objects and rows of a replica that can be corrupt. The
 * ordinary code can then upgrade, reconcile, repair and migrate it.
 *
 * @param damagedTables the names of the tables that can lack rows, sqlite_schema included
 */
record ReadableCopy(Path sourceFile, int sourceVersion, Replica replica, Set<String> damagedTables)
    implements AutoCloseable {
  static final String SCHEMA_TABLE = "sqlite_schema";
  static final String SEQUENCE_TABLE = "sqlite_sequence";

  /** With writable_schema, SQLite skips malformed definitions and reads a truncated file. */
  private static final String TOLERATE_DAMAGE_SQL =
      "PRAGMA writable_schema = ON; PRAGMA cell_size_check = ON";

  /** A replica cannot be opened or inspected without their rows. */
  private static final List<String> REQUIRED_TABLES =
      List.of(
          "_syncline_meta",
          "_syncline_migration",
          "_syncline_schema_object",
          "_syncline_schema_state",
          "_syncline_outbox_state",
          "_syncline_partition",
          "_syncline_trigger_probe",
          "_syncline_commit_point");

  /**
   * Copies {@code sourceFile} to the new {@code copyFile}.
   *
   * @param target a replica of the same site, which supplies unreadable rows of required tables
   */
  static ReadableCopy createCopy(Path sourceFile, Path copyFile, Replica target) {
    Set<String> damagedTables = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    try (Database source = Database.openReadOnly(sourceFile)) {
      if (CorruptReplica.findDefect(sourceFile).isEmpty()) {
        DatabaseFiles.copyPages(source, copyFile);
      } else {
        source.executeScript(TOLERATE_DAMAGE_SQL);
        Path readableFile = Path.of(copyFile + ".schema");
        if (SchemaTableRecovery.rewriteIfDamaged(source, readableFile)) {
          damagedTables.add(SCHEMA_TABLE);
        } else {
          readableFile = sourceFile;
        }
        try (Database readable = Database.openReadOnly(readableFile);
            Database copy = Database.createWithRollbackJournal(copyFile)) {
          readable.executeScript(TOLERATE_DAMAGE_SQL);
          copy.executeScript("PRAGMA synchronous = OFF; PRAGMA ignore_check_constraints = ON");
          copy.runInTransaction(
              () -> {
                copyObjects(readable, copy, damagedTables);
                completeRequiredTables(target.getDatabase(), copy, damagedTables);
                recreateVirtualTables(copy, damagedTables);
              });
        }
      }
    }
    Replica replica = Replica.open(copyFile, target.getSchema().getClock());
    if (replica.getSiteId() != target.getSiteId()) {
      replica.close();
      throw new SynclineException(sourceFile + " belongs to another site");
    }
    return new ReadableCopy(sourceFile, replica.getSchema().getVersion(), replica, damagedTables);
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

  /** Adds the published name of each damaged table that a client has renamed. */
  void markRenamedTablesDamaged() {
    damagedTables.addAll(
        replica.getSchema().getCatalog().getLiveTables().stream()
            .map(Table::getName)
            .filter(name -> isAnyDamaged(replica.getSchema().findPresentName(name)))
            .toList());
  }

  boolean hasAllRowClocks() {
    return !isAnyDamaged("_syncline_clock_run", "_syncline_clock_block", "_syncline_meta");
  }

  private static void copyObjects(Database source, Database copy, Set<String> damagedTables) {
    copyHeaderFields(source, copy, "application_id", "user_version");
    List<SchemaObject> declarations = new ArrayList<>();
    for (SchemaObject object : SchemaObject.readAll(source)) {
      if (object.name().startsWith("sqlite_")) {
        continue;
      }
      if (!SchemaRows.hasTree(object)) {
        declarations.add(object);
      } else if (EnforcingIndexSql.isEnforcingIndex(object.name())) {
        // Damaged rows can be duplicates. A missing enforcing index is no drift, and is rebuilt.
        SalvageReport.tryStep(() -> copy.executeScript(object.sql()));
      } else if (!SalvageReport.tryStep(() -> ApplicationStubs.createObject(copy, object))) {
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
    boolean isFormatVersion1 = !BodyStore.hasParity(copy);
    // Damaged metadata gets the template's format version, so no upgrade would add newer tables.
    if (damagedTables.contains(SCHEMA_TABLE)
        || (damagedTables.contains("_syncline_meta") && !isFormatVersion1)) {
      for (SchemaObject object : SchemaObject.readAll(template)) {
        if (object.tableName().startsWith("_syncline_")
            && !object.tableName().startsWith("_syncline_capture_")
            && SchemaObject.find(copy, object.type(), object.name()).isEmpty()) {
          copy.execute(object.sql());
          damagedTables.add(object.name());
        }
      }
    }
    REQUIRED_TABLES.stream()
        .filter(damagedTables::contains)
        .forEach(name -> ReadableRows.copyRows(template, copy, name));
    if (isFormatVersion1) {
      copy.execute("UPDATE _syncline_meta SET value = 1 WHERE name = 'format_version'");
    }
    if (damagedTables.contains("_syncline_migration")) {
      copy.execute(
          "UPDATE _syncline_migration SET is_applied = version <= (SELECT max(schema_version) FROM _syncline_commit_point)");
    }
  }

  /**
   * A virtual table with a damaged shadow table would fail each write that a trigger makes to it.
   */
  private static void recreateVirtualTables(Database copy, Set<String> damagedTables) {
    for (SchemaObject table : SchemaObject.readApplicationObjects(copy)) {
      if (table.isTable() && !SchemaRows.hasTree(table)) {
        SalvageReport.tryStep(
            () -> copy.runInTransaction(() -> recreateIfDamaged(copy, table, damagedTables)));
      }
    }
  }

  private static void recreateIfDamaged(
      Database copy, SchemaObject table, Set<String> damagedTables) {
    String name = SqlText.quoteIdentifier(table.name());
    List<String> shadowNames =
        copy
            .queryList(
                "SELECT name FROM pragma_table_list WHERE type = 'shadow'", row -> row.getString(0))
            .stream()
            .filter(shadow -> shadow.substring(0, shadow.lastIndexOf('_')).equals(table.name()))
            .toList();
    if (shadowNames.stream().noneMatch(damagedTables::contains)
        && (!damagedTables.contains(SCHEMA_TABLE)
            || SalvageReport.tryStep(
                () -> copy.executeScript("SELECT 1 FROM " + name + " LIMIT 1")))) {
      return;
    }
    String contentName = table.name() + "_content";
    boolean hasContent = shadowNames.contains(contentName);
    if (hasContent) {
      copy.executeScript(
          "CREATE TEMP TABLE _syncline_content AS SELECT * FROM "
              + SqlText.quoteIdentifier(contentName));
    }
    SchemaRows.removeObjects(copy, List.of(table));
    shadowNames.forEach(
        shadow -> copy.executeScript("DROP TABLE " + SqlText.quoteIdentifier(shadow)));
    copy.execute(table.sql());
    if (hasContent) {
      copy.executeScript(
          Text.format(
              "INSERT INTO %s SELECT * FROM _syncline_content; DROP TABLE _syncline_content",
              SqlText.quoteIdentifier(contentName)));
    }
    // Only a full-text index with content can be rebuilt.
    SalvageReport.tryStep(
        () -> copy.executeScript(Text.format("INSERT INTO %1$s(%1$s) VALUES ('rebuild')", name)));
  }

  @Override
  public void close() {
    replica.close();
  }
}
