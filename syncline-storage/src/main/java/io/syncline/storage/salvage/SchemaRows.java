package io.syncline.storage.salvage;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;
import java.util.function.Predicate;

/** Adds and removes the objects that consist of one row of sqlite_schema. Needs a transaction. */
final class SchemaRows {
  private SchemaRows() {}

  /** Returns false for a view, a trigger and a virtual table. */
  static boolean hasTree(SchemaObject object) {
    return object.isIndex() || (object.isTable() && !object.sql().startsWith("CREATE VIRTUAL"));
  }

  /** Unlike CREATE VIRTUAL TABLE, it needs no module and creates no shadow table. */
  static void declareObjects(Database database, List<SchemaObject> objects) {
    SchemaTable.editRows(
        database,
        () ->
            objects.forEach(
                object ->
                    database.execute(
                        "INSERT INTO sqlite_schema VALUES (?, ?, ?, 0, ?)",
                        object.type(),
                        object.name(),
                        object.tableName(),
                        object.sql())));
  }

  static void removeObjects(Database database, List<SchemaObject> objects) {
    SchemaTable.editRows(
        database,
        () ->
            objects.forEach(
                object ->
                    database.execute(
                        "DELETE FROM sqlite_schema WHERE type = ? AND name = ?",
                        object.type(),
                        object.name())));
  }

  /** Returns the removed triggers in creation order. */
  static List<SchemaObject> removeTriggers(Database database, Predicate<SchemaObject> filter) {
    List<SchemaObject> triggers =
        SchemaObject.readAll(database).stream()
            .filter(SchemaObject::isTrigger)
            .filter(filter)
            .toList();
    removeObjects(database, triggers);
    return triggers;
  }
}
