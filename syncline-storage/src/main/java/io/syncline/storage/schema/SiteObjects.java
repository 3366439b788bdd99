package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Obstacle;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.storage.schema.definition.ReferenceRules;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Adapts the objects that only one site has to a migration, in its transaction. */
final class SiteObjects {
  /** Holds the SQL of the objects that a migration could not keep, until the user drops it. */
  private static final String REMOVED_OBJECT_TABLE = "local_removed_object";

  private final ReplicaSchema schema;
  private final Database database;

  SiteObjects(ReplicaSchema schema) {
    this.schema = schema;
    database = schema.getDatabase();
  }

  /** Returns the names that {@code migration} passes to a new table, as a key change does. */
  static List<String> listReplacedTables(Migration migration) {
    Catalog catalog = migration.getCatalog();
    return catalog.getTables().stream()
        .filter(table -> table.getDroppedVersion() == catalog.getVersion())
        .flatMap(table -> catalog.findLiveTable(table.getName()).stream())
        .filter(table -> table.getCreatedVersion() == catalog.getVersion())
        .map(Table::getName)
        .toList();
  }

  /** Runs {@code work}, which applies {@code migrations}. Only a single one may replace tables. */
  void runPreservingObjects(List<Migration> migrations, Runnable work) {
    List<String> replacedTables = listReplacedTables(migrations.get(0));
    List<SchemaObject> indexes =
        schema.inspectSchema().getUnreplicatedObjects().stream()
            .filter(SchemaObject::isIndex)
            .toList();
    if (replacedTables.isEmpty() && indexes.isEmpty()) {
      work.run();
      return;
    }
    Set<String> definedNames = listDefinedNames(migrations);
    // An index holds no data, so a published object takes over its name.
    indexes.stream()
        .filter(index -> definedNames.contains(foldCase(index.name())))
        .forEach(index -> index.drop(database));
    List<SchemaObject> attachedObjects =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> replacedTables.stream().anyMatch(object::belongsTo))
            .filter(object -> object.isLocal() || indexes.contains(object))
            .filter(object -> !definedNames.contains(foldCase(object.name())))
            .toList();
    work.run();
    attachedObjects.forEach(this::restoreObject);
    if (attachedObjects.stream().anyMatch(SchemaObject::isTrigger)) {
      schema.getRunner().reinstallCapture(schema.getCatalog());
    }
    // The new table has other rowids, and lacks the late rows.
    replacedTables.forEach(schema::rebuildSearchIndexes);
  }

  private static Set<String> listDefinedNames(List<Migration> migrations) {
    return migrations.stream()
        .flatMap(migration -> migration.getSteps().stream())
        .map(step -> SqlStatement.parse(step.sql()))
        .filter(statement -> statement.getKind().isDefinition())
        .map(statement -> foldCase(statement.findNewTableName().orElse(statement.getObjectName())))
        .collect(Collectors.toSet());
  }

  private void restoreObject(SchemaObject object) {
    if (!ReferenceRules.tryCreateObject(database, object)) {
      database.executeScript(
          "CREATE TABLE IF NOT EXISTS " + REMOVED_OBJECT_TABLE + "(name TEXT, sql TEXT)");
      database.execute(
          "INSERT INTO " + REMOVED_OBJECT_TABLE + " VALUES (?, ?)", object.name(), object.sql());
    }
  }

  /** Returns an obstacle for each row of {@link #REMOVED_OBJECT_TABLE}. */
  static List<Obstacle> listRemovedObjects(Database database) {
    return SchemaObject.find(database, "table", REMOVED_OBJECT_TABLE).isEmpty()
        ? List.of()
        : database.queryList(
            "SELECT * FROM " + REMOVED_OBJECT_TABLE,
            row ->
                new Obstacle(
                    row.getString(0),
                    "a migration removed it, because it does not compile on the new table",
                    "create it again from the SQL in "
                        + REMOVED_OBJECT_TABLE
                        + ", then drop that table"));
  }
}
