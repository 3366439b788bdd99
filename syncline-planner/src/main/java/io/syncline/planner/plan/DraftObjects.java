package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of a draft with their lineages, and its other objects, TEMP ones included. */
final class DraftObjects {
  private final Database database;
  private final Map<String, TableLineage> lineagesByName = new LinkedHashMap<>();
  private final Set<String> unreplicatedNames = new HashSet<>();
  private final Catalog previous;
  private @Nullable List<SchemaObject> objects;

  /** Starts from {@code database}, which holds the objects of {@code previous}. */
  DraftObjects(Database database, Catalog previous, Collection<String> unreplicatedTables) {
    this.database = database;
    this.previous = previous;
    previous.getLocalObjectNames().forEach(this::markUnreplicated);
    unreplicatedTables.forEach(this::markUnreplicated);
    for (Table table : previous.getLiveTables()) {
      unreplicatedNames.remove(foldCase(table.getName()));
      addLineage(table.getName(), table);
    }
  }

  Database getDatabase() {
    return database;
  }

  /** Returns whether each site has its own contents in the object {@code name}. */
  boolean isLocal(String name) {
    return SqlText.isLocalName(name) || unreplicatedNames.contains(foldCase(name));
  }

  boolean isLocal(SchemaObject object) {
    return isLocal(object.name()) || isLocal(object.tableName());
  }

  /** Returns whether {@code object} is a local table, or an index or trigger on one. */
  boolean belongsToLocalTable(SchemaObject object) {
    return isLocal(object.tableName()) && findObject("table", object.tableName()).isPresent();
  }

  void markUnreplicated(String tableName) {
    unreplicatedNames.add(foldCase(tableName));
  }

  List<SchemaObject> getObjects() {
    if (objects == null) {
      objects =
          Stream.concat(
                  SchemaObject.readTemporaryObjects(database).stream(),
                  SchemaObject.readApplicationObjects(database).stream())
              .toList();
    }
    return objects;
  }

  Optional<SchemaObject> findObject(String type, String name) {
    return Stream.concat(
            SchemaObject.readTemporaryObjects(database).stream(),
            SchemaObject.find(database, type, name).stream())
        .filter(object -> object.type().equals(type) && isSameName(object.name(), name))
        .findFirst();
  }

  /** Returns the names of the columns of the table or view {@code name}. */
  List<String> findColumnNames(String name) {
    return database.queryList(
        "SELECT name FROM pragma_table_info(?)", row -> row.getString(0), name);
  }

  /** Must be called after each DDL statement. Every virtual table is local, with its storage. */
  void invalidateObjects() {
    objects = null;
    if (database.queryLong("SELECT 1 FROM sqlite_schema WHERE type = 'table' AND rootpage = 0")
        != 0) {
      database.forEachRow(
          "SELECT name FROM pragma_table_list WHERE type = 'shadow'",
          row -> markUnreplicated(row.getString(0)));
    }
  }

  Collection<TableLineage> getLineages() {
    return lineagesByName.values();
  }

  /** Returns null unless {@code name} is a table that is not local. */
  @Nullable TableLineage findLineage(String name) {
    return lineagesByName.get(foldCase(name));
  }

  TableLineage addLineage(String name, @Nullable Table origin) {
    TableLineage lineage =
        new TableLineage(TableInfo.readTable(database, name), readDefinition(name), origin);
    lineagesByName.put(foldCase(name), lineage);
    return lineage;
  }

  void removeLineage(TableLineage lineage) {
    lineagesByName.remove(foldCase(lineage.getName()));
  }

  /** Reads the definition again after ALTER TABLE, which has left the table with {@code name}. */
  void refreshLineage(TableLineage lineage, String name) {
    removeLineage(lineage);
    lineage.setDefinition(TableInfo.readTable(database, name), readDefinition(name));
    lineagesByName.put(foldCase(name), lineage);
  }

  /** Reads every definition again, because a rename also rewrites other tables' foreign keys. */
  void refreshDefinitions() {
    getLineages()
        .forEach(
            lineage -> lineage.setDefinition(lineage.getInfo(), readDefinition(lineage.getName())));
  }

  private TableDefinition readDefinition(String name) {
    return TableDefinition.parse(findObject("table", name).orElseThrow().sql());
  }

  Catalog getPreviousCatalog() {
    return previous;
  }
}
