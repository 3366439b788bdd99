package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.ReferenceRules;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.plan.MigrationPlanner;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Creates the local objects that migrations define on a replica that came from a snapshot. */
final class ShippedObjects {
  private static final String ROW_VIEW = "_syncline_replayed_row";

  private ShippedObjects() {}

  /** Empties the unreplicated tables that a snapshot keeps because they are not named local_*. */
  static void clearTables(Database database, Catalog catalog) {
    for (String name : catalog.getLocalObjectNames()) {
      SchemaObject table =
          SchemaObject.find(database, "table", name).filter(found -> !found.isLocal()).orElse(null);
      if (table != null && table.parseSql().getKind() == StatementKind.CREATE_VIRTUAL_TABLE) {
        table.drop(database);
        database.executeScript(table.sql());
      } else if (table != null
          && database.queryLong("SELECT type = 'table' FROM pragma_table_list(?)", name) != 0) {
        database.executeScript("DELETE FROM " + quoteIdentifier(name));
      }
    }
  }

  /**
   * Creates the missing objects in the state that they would have if the site had run the
   * migrations without rows, and then merged each row. Needs a transaction.
   */
  static void createMissingObjects(Database database, Catalog catalog) {
    if (catalog.getLocalObjectNames().isEmpty()) {
      return;
    }
    MigrationStore store = new MigrationStore(database);
    List<Migration> history =
        IntStream.rangeClosed(1, catalog.getVersion())
            .mapToObj(version -> store.findMigration(version).orElseThrow())
            .toList();
    List<SchemaObject> createdTriggers = new ArrayList<>();
    try (Database emptyCopy = MigrationPlanner.createEmptyCopy(history)) {
      for (SchemaObject object : SchemaObject.readApplicationObjects(emptyCopy)) {
        // A virtual table precedes its shadow tables and creates them.
        if (object.isLocal()
            && SchemaObject.find(database, object.type(), object.name()).isEmpty()) {
          database.executeScript(object.sql());
          if (object.parseSql().getKind() == StatementKind.CREATE_TABLE) {
            copyRows(emptyCopy, database, TableInfo.readTable(emptyCopy, object.name()));
          } else if (object.isTrigger() && catalog.findLiveTable(object.tableName()).isPresent()) {
            createdTriggers.add(object);
          }
        }
      }
    }
    createdTriggers.forEach(trigger -> fireForStoredRows(database, trigger));
  }

  private static void copyRows(Database source, Database target, TableInfo table) {
    List<String> names =
        table.getStoredColumns().stream().map(column -> quoteIdentifier(column.name())).toList();
    DroppedData.copyColumns(
        source, quoteIdentifier(table.name()), target, quoteIdentifier(table.name()), names);
  }

  /** Runs the body of an INSERT trigger for each row, through a view with the table's columns. */
  private static void fireForStoredRows(Database database, SchemaObject trigger) {
    TokenCursor cursor = trigger.parseSql().skipObjectName();
    cursor.readUntil("INSERT", "UPDATE", "DELETE");
    if (!cursor.skipIfAt("INSERT", "ON")) {
      return;
    }
    String source = "* FROM " + quoteIdentifier(cursor.readQualifiedName());
    String withRowid = "SELECT rowid AS rowid, rowid AS _rowid_, " + source;
    database.executeScript(
        Text.format(
            """
            CREATE TEMP VIEW %1$s AS %2$s;
            CREATE TEMP TRIGGER %1$s_insert INSTEAD OF INSERT ON %1$s %3$s;
            INSERT INTO %1$s %2$s;
            DROP VIEW %1$s
            """,
            ROW_VIEW,
            ReferenceRules.findCompileError(database, withRowid).isEmpty()
                ? withRowid
                : "SELECT " + source,
            trigger.sql().substring(cursor.readToken().start())));
  }
}
