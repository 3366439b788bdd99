package io.syncline.storage.migration;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.ReplaceActionGuards;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.capture.ViolationQuery;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Removes capture while DDL runs, and regenerates it only for the tables that the DDL changed.
 *
 * <p>Each DROP TRIGGER and CREATE TRIGGER scans sqlite_schema, and each ALTER TABLE parses every
 * trigger several times. Triggers and views have no storage, so this class deletes their rows with
 * one statement and inserts those of unchanged tables again. If the transaction is rolled back, the
 * connection must reload its schema.
 */
final class SuspendedCapture {
  private static final String NAME_PREFIX = "_syncline_capture_";

  private final Database database;
  private final Catalog catalog;
  private final List<SchemaObject> objects;
  private final UniqueEnforcement enforcement;

  /** Suspends the capture that was installed for {@code catalog}. */
  SuspendedCapture(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
    objects =
        SchemaObject.readAll(database).stream()
            .filter(object -> !EnforcingIndexSql.isEnforcingIndex(object.name()))
            .toList();
    Capture.detachObjects(database);
    enforcement = UniqueEnforcement.suspendForSteps(database, catalog);
  }

  /** Installs capture for {@code nextCatalog}. */
  void resumeCapture(Catalog nextCatalog, int siteId) {
    Map<Integer, List<SchemaObject>> objectsBefore = groupByTable(objects, catalog);
    Map<Integer, List<SchemaObject>> objectsAfter =
        groupByTable(SchemaObject.readApplicationObjects(database), nextCatalog);
    Set<String> indexNames =
        Set.copyOf(
            database.queryList(
                "SELECT name FROM sqlite_schema WHERE type = 'index'", row -> row.getString(0)));
    List<Table> changedTables = new ArrayList<>();
    List<SchemaObject> keptObjects = new ArrayList<>();
    for (Table table : nextCatalog.getLiveTables()) {
      List<SchemaObject> before = objectsBefore.getOrDefault(table.getId(), List.of());
      if (before.stream().allMatch(object -> !isGuard(object) || indexNames.contains(object.name()))
          && canKeepCapture(table, before, objectsAfter.getOrDefault(table.getId(), List.of()))) {
        keptObjects.addAll(before);
      } else {
        changedTables.add(table);
      }
    }
    Set<SchemaObject> keptSet = new HashSet<>(keptObjects);
    objects.stream()
        .filter(object -> object.isTable() && isGenerated(object) && !keptSet.contains(object))
        .forEach(helperTable -> helperTable.drop(database));
    objects.stream()
        .filter(
            object ->
                isGuard(object) && indexNames.contains(object.name()) && !keptSet.contains(object))
        .forEach(guard -> guard.drop(database));
    enforcement.activateIndexes(nextCatalog);
    Runnable triggerEdit = UniqueEnforcement.prepareTriggerEdit(database);
    ViolationQuery.storeQuery(database, nextCatalog);
    Capture.addObjects(database, changedTables, siteId);
    database.loadStubSchema();
    SchemaTable.editRows(
        database,
        () -> {
          restoreObjects(keptObjects);
          triggerEdit.run();
        });
    ReplaceActionGuards.installGuards(database, nextCatalog);
  }

  /** Also moves the application's triggers, because row order decides the firing order. */
  private void restoreObjects(List<SchemaObject> keptObjects) {
    Map<List<String>, Long> rowids = new HashMap<>();
    database.forEachRow(
        "SELECT type, name, rowid FROM sqlite_schema",
        row -> rowids.put(List.of(row.getString(0), row.getString(1)), row.getLong(2)));
    List<SchemaObject> appendedObjects = new ArrayList<>();
    for (SchemaObject object : keptObjects) {
      long rowid = rowids.getOrDefault(List.of(object.type(), object.name()), 0L);
      if (isGuard(object)) {
        database.execute("UPDATE sqlite_schema SET sql = ? WHERE rowid = ?", object.sql(), rowid);
      } else if (object.isTrigger() || object.isView()) {
        appendedObjects.add(object);
        if (!isGenerated(object)) {
          database.execute("DELETE FROM sqlite_schema WHERE rowid = ?", rowid);
        }
      }
    }
    appendedObjects.forEach(this::appendObject);
  }

  private boolean canKeepCapture(Table table, List<SchemaObject> before, List<SchemaObject> after) {
    Table previous = catalog.findTable(table.getId());
    // A column that is dropped and added again has the same SQL and a new id.
    return previous != null
        && previous.getColumns().equals(table.getColumns())
        && previous.getUniqueConstraints().equals(table.getUniqueConstraints())
        && before.stream()
            .filter(object -> !SqlText.isReservedName(object.name()))
            .toList()
            .equals(after);
  }

  private void appendObject(SchemaObject object) {
    database.execute(
        "INSERT INTO sqlite_schema VALUES (?, ?, ?, 0, ?)",
        object.type(),
        object.name(),
        object.tableName(),
        object.sql());
  }

  /** Groups by table id, which a generated object has in its name. */
  private static Map<Integer, List<SchemaObject>> groupByTable(
      List<SchemaObject> objects, Catalog catalog) {
    Map<String, Integer> idsByName = new HashMap<>();
    for (Table table : catalog.getLiveTables()) {
      idsByName.put(SqlText.foldCase(table.getName()), table.getId());
      idsByName.put(NAME_PREFIX + table.getId(), table.getId());
    }
    Map<Integer, List<SchemaObject>> groups = new HashMap<>();
    for (SchemaObject object : objects) {
      int idEnd = isGenerated(object) ? object.name().indexOf('_', NAME_PREFIX.length()) : -1;
      Integer tableId =
          idsByName.get(
              idEnd >= 0
                  ? object.name().substring(0, idEnd)
                  : SqlText.foldCase(object.tableName()));
      if (tableId != null) {
        groups.computeIfAbsent(tableId, id -> new ArrayList<>()).add(object);
      }
    }
    return groups;
  }

  private static boolean isGenerated(SchemaObject object) {
    return object.name().startsWith(NAME_PREFIX);
  }

  private static boolean isGuard(SchemaObject object) {
    return object.isIndex() && SchemaBaseline.isCaptureObject(object.getKey());
  }
}
