package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.localtrigger.StoredRowReplay;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates the local objects that migrations define on a replica that came from a snapshot. */
final class MigrationDefinedLocalObjects {
  /** Marks a snapshot whose unreplicated tables lack the rows that migrations insert. */
  private static final String HAS_CLEARED_TABLES = "has_cleared_tables";

  private MigrationDefinedLocalObjects() {}

  /**
   * Removes the site's rows from the unreplicated tables that a snapshot keeps because they are not
   * named local_*.
   */
  static void clearTables(Database database, Catalog catalog) {
    List<SchemaObject> tables = listUnreplicatedTables(database, catalog);
    if (tables.isEmpty()) {
      return;
    }
    try (Database emptyCopy = createEmptyCopy(database, catalog)) {
      StoredRowReplay.runWithoutTriggers(
          database,
          tables.stream().map(SchemaObject::name).toList(),
          () -> tables.forEach(table -> resetTable(database, emptyCopy, table)));
    }
    new Metadata(database).setValue(HAS_CLEARED_TABLES, 1);
  }

  private static List<SchemaObject> listUnreplicatedTables(Database database, Catalog catalog) {
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(
            object ->
                object.isTable() && !object.isLocal() && catalog.hasLocalObject(object.name()))
        .toList();
  }

  private static boolean isOrdinaryTable(Database database, String name) {
    return database.queryLong("SELECT type = 'table' FROM pragma_table_list(?)", name) != 0;
  }

  /** Runs on the joining site, because sites share a snapshot and a row can have random values. */
  private static void fillClearedTables(Database database, Database emptyCopy, Catalog catalog) {
    Metadata metadata = new Metadata(database);
    if (metadata.getLong(HAS_CLEARED_TABLES) == 0) {
      return;
    }
    List<String> names =
        listUnreplicatedTables(emptyCopy, catalog).stream()
            .map(SchemaObject::name)
            .filter(name -> isOrdinaryTable(database, name) && !hasRows(database, name))
            .toList();
    StoredRowReplay.runWithoutTriggers(
        database, names, () -> names.forEach(name -> copyRows(emptyCopy, database, name)));
    metadata.setValue(HAS_CLEARED_TABLES, 0);
  }

  private static boolean hasRows(Database database, String tableName) {
    return database.queryLong("SELECT 1 FROM " + quoteIdentifier(tableName) + " LIMIT 1") != 0;
  }

  private static void resetTable(Database database, Database emptyCopy, SchemaObject table) {
    String name = table.name();
    if (table.parseSql().getKind() == StatementKind.CREATE_VIRTUAL_TABLE) {
      table.drop(database);
      database.executeScript(table.sql());
      copyShadowRows(emptyCopy, database, name);
    } else if (isOrdinaryTable(database, name)) {
      database.executeScript("DELETE FROM " + quoteIdentifier(name));
    }
  }

  private static Database createEmptyCopy(Database database, Catalog catalog) {
    MigrationStore store = new MigrationStore(database);
    return StepRunner.createEmptyCopy(
        IntStream.rangeClosed(1, catalog.getVersion())
            .mapToObj(version -> store.findMigration(version).orElseThrow())
            .toList());
  }

  /**
   * Creates the missing objects in the state that they would have if the site had run the
   * migrations without rows, and then merged each row. Needs a transaction.
   */
  static void createMissingObjects(Database database, Catalog catalog) {
    if (catalog.getLocalObjectNames().isEmpty()) {
      return;
    }
    List<SchemaObject> missingTriggers = new ArrayList<>();
    try (Database emptyCopy = createEmptyCopy(database, catalog)) {
      for (SchemaObject object : SchemaObject.readApplicationObjects(emptyCopy)) {
        // A virtual table precedes its shadow tables and creates them.
        if (!object.isLocal()
            || SchemaObject.find(database, object.type(), object.name()).isPresent()) {
          continue;
        }
        if (object.isTrigger() && catalog.findLiveTable(object.tableName()).isPresent()) {
          missingTriggers.add(object);
          continue;
        }
        database.executeScript(object.sql());
        if (object.parseSql().getKind() == StatementKind.CREATE_VIRTUAL_TABLE) {
          copyShadowRows(emptyCopy, database, object.name());
        } else if (object.isTable()) {
          copyRows(emptyCopy, database, object.name());
        }
      }
      fillClearedTables(database, emptyCopy, catalog);
    }
    StoredRowReplay.createAndFireTriggers(database, catalog, missingTriggers);
  }

  /** Copies the rows and options of the virtual table {@code name}. */
  private static void copyShadowRows(Database source, Database target, String name) {
    source
        .queryList(
            "SELECT name FROM pragma_table_list WHERE type = 'shadow'", row -> row.getString(0))
        .stream()
        .filter(
            shadowName ->
                SqlText.isSameName(name, shadowName.substring(0, shadowName.lastIndexOf('_'))))
        .forEach(
            shadowName -> {
              if (SchemaObject.find(target, "table", shadowName).isEmpty()) {
                // FTS3 creates its table of options on first use.
                target.executeScript(
                    SchemaObject.find(source, "table", shadowName).orElseThrow().sql());
              }
              copyRows(source, target, shadowName);
            });
    SchemaTable.reloadSchema(target); // Discards the state that the module has cached.
  }

  private static void copyRows(Database source, Database target, String tableName) {
    String quotedName = quoteIdentifier(tableName);
    target.executeScript("DELETE FROM " + quotedName);
    if (hasRows(source, tableName)) {
      List<String> names =
          TableInfo.readTable(source, tableName).getStoredColumns().stream()
              .map(column -> quoteIdentifier(column.name()))
              .toList();
      DroppedData.copyColumns(source, quotedName, target, quotedName, names);
    }
  }
}
