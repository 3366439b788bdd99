package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.FullTextValues;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Makes the tokens of each full-text table that sync writes independent of the SQLite version. A
 * row is removed from such a table by tokenizing it again, and the versions print a real number
 * with different digits. So its triggers round each real number, and it reads external content
 * through a view that does the same. Methods that write need a transaction.
 */
public final class FullTextRounding {
  private final Database database;
  private final List<SchemaObject> objects;
  private final Map<FullTextTable, Set<String>> roundedColumns = new LinkedHashMap<>();

  /** The required full-text tables, views and triggers, by key. */
  private final Map<String, SchemaObject> requiredObjects = new LinkedHashMap<>();

  /** {@code roundedTableNames} stay rounded even if no trigger writes them any more. */
  private FullTextRounding(Database database, Catalog catalog, Set<String> roundedTableNames) {
    this.database = database;
    objects = SchemaObject.readApplicationObjects(database);
    if (objects.stream().noneMatch(object -> object.sql().startsWith("CREATE VIRTUAL"))) {
      return;
    }
    Set<String> names = new HashSet<>(LocalObjectRules.findTablesWrittenBySync(objects, catalog));
    names.addAll(roundedTableNames);
    for (SchemaObject object : objects) {
      if (object.isTrigger()) {
        require(object.withSql(FullTextValues.removeRounding(object.sql())));
      } else if (hasRoundingView(object)) {
        names.add(foldCase(object.name()));
        require(restoreContentName(object));
      }
    }
    objects.stream()
        .filter(object -> names.contains(foldCase(object.name())))
        .flatMap(object -> FullTextTable.load(database, object).stream())
        .forEach(this::planRounding);
  }

  /** Returns whether {@link #applyRounding} would change nothing. */
  public static boolean isCurrent(Database database, Catalog catalog) {
    FullTextRounding rounding = new FullTextRounding(database, catalog, Set.of());
    return rounding.listChangedObjects().isEmpty() && rounding.listStaleViews().isEmpty();
  }

  /** Adds the missing rounding, and rebuilds each full-text table that lacked some. */
  public static void applyRounding(Database database, Catalog catalog) {
    new FullTextRounding(database, catalog, Set.of()).applyChanges(name -> false);
  }

  /**
   * Runs the {@code steps} of a migration, and then adds the rounding. {@code isUsed} tells whether
   * the steps name a table, and so can have filled it without rounding.
   */
  public static void runSteps(
      Database database, Catalog catalog, Predicate<String> isUsed, Runnable steps) {
    Set<String> names =
        listTablesWithView(database).stream()
            .map(table -> foldCase(table.name()))
            .collect(Collectors.toSet());
    steps.run();
    new FullTextRounding(database, catalog, names).applyChanges(isUsed);
  }

  /**
   * Runs {@code alteration}, which a view could make fail, and keeps the views that still compile.
   */
  public static void runWithoutViews(Database database, Runnable alteration) {
    if (database.queryLong(
            "SELECT 1 FROM sqlite_schema WHERE name GLOB ?",
            SchemaObject.ROUNDING_VIEW_PREFIX + "*")
        == 0) {
      alteration.run();
      return;
    }
    List<SchemaObject> tables = listTablesWithView(database);
    List<SchemaObject> views = removeViews(database);
    alteration.run();
    for (SchemaObject view : views) {
      database.executeScript(view.sql());
      if (ReferenceRules.findCompileError(database, "SELECT * FROM " + quoteIdentifier(view.name()))
          .isPresent()) {
        view.drop(database);
      }
    }
    storeDefinitions(
        database,
        tables.stream()
            .filter(
                table ->
                    SchemaObject.find(
                            database, "view", table.findContentToken().orElseThrow().getName())
                        .isPresent())
            .toList());
  }

  /**
   * Restores the declared definitions in {@code database}, a private copy, and the tokens to match.
   */
  public static void removeRounding(Database database) {
    List<SchemaObject> tables = listTablesWithView(database);
    removeViews(database);
    storeDefinitions(
        database,
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> !FullTextValues.removeRounding(object.sql()).equals(object.sql()))
            .map(trigger -> trigger.withSql(FullTextValues.removeRounding(trigger.sql())))
            .toList());
    tables.forEach(table -> rebuildTable(database, table.name(), Set.of()));
  }

  /** Gives each full-text table its declared content, and returns the dropped views. */
  private static List<SchemaObject> removeViews(Database database) {
    storeDefinitions(
        database,
        listTablesWithView(database).stream().map(FullTextRounding::restoreContentName).toList());
    List<SchemaObject> views =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(FullTextRounding::isRoundingView)
            .toList();
    views.forEach(view -> view.drop(database));
    return views;
  }

  private static List<SchemaObject> listTablesWithView(Database database) {
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(FullTextRounding::hasRoundingView)
        .toList();
  }

  private void planRounding(FullTextTable table) {
    String name = table.object().name();
    List<SchemaObject> triggers =
        requiredObjects.values().stream().filter(object -> isWriter(object, name)).toList();
    Set<String> columnNames = table.findRealColumns(database, triggers);
    if (columnNames.isEmpty()) {
      return;
    }
    roundedColumns.put(table, columnNames);
    for (SchemaObject trigger : triggers) {
      require(
          trigger.withSql(
              FullTextValues.addRounding(trigger.sql(), name, table.columnNames(), columnNames)));
    }
    table
        .createContentView(columnNames)
        .ifPresent(
            view -> {
              require(view);
              require(table.object().withContentName(view.name()));
            });
  }

  private void require(SchemaObject object) {
    requiredObjects.put(object.getKey(), object);
  }

  private List<SchemaObject> listChangedObjects() {
    return requiredObjects.values().stream().filter(object -> !objects.contains(object)).toList();
  }

  private List<SchemaObject> listStaleViews() {
    return objects.stream()
        .filter(object -> isRoundingView(object) && !requiredObjects.containsValue(object))
        .toList();
  }

  private void applyChanges(Predicate<String> isUsed) {
    List<SchemaObject> changes = listChangedObjects();
    listStaleViews().forEach(view -> view.drop(database));
    changes.stream()
        .filter(SchemaObject::isView)
        .forEach(view -> database.executeScript(view.sql()));
    storeDefinitions(database, changes.stream().filter(object -> !object.isView()).toList());
    roundedColumns.forEach(
        (table, columnNames) -> {
          String name = table.object().name();
          Optional<SchemaObject> view = table.createContentView(columnNames);
          if (isUsed.test(name)
              || changes.stream()
                  .anyMatch(
                      object ->
                          object.belongsTo(name)
                              || isWriter(object, name)
                              || view.equals(Optional.of(object)))) {
            rebuildTable(database, name, view.isPresent() ? Set.of() : columnNames);
          }
        });
  }

  /**
   * Rebuilds the table {@code name}, and rounds the values that it stores in {@code storedNames}.
   */
  private static void rebuildTable(Database database, String name, Set<String> storedNames) {
    String table = quoteIdentifier(name);
    try {
      database.executeScript(Text.format("INSERT INTO main.%1$s(%1$s) VALUES ('rebuild')", table));
      for (String column : storedNames.stream().map(SqlText::quoteIdentifier).toList()) {
        database.executeScript(
            Text.format(
                "UPDATE main.%1$s SET %2$s = %3$s WHERE typeof(%2$s) = 'real'",
                table, column, FullTextValues.formatRounding(column)));
      }
    } catch (StorageException e) {
      if (!e.isStatementError() || !database.isInTransaction()) {
        throw e;
      }
      LoggerFactory.getLogger(FullTextRounding.class)
          .warn("cannot rebuild the full-text table {}: {}", name, Diagnostics.describeError(e));
    }
  }

  private static void storeDefinitions(Database database, List<SchemaObject> definitions) {
    if (!definitions.isEmpty()) {
      // A savepoint writes the tokens that a full-text table has buffered under its old definition.
      database.executeScript("SAVEPOINT flush_tokens; RELEASE flush_tokens");
      SchemaTable.editRows(
          database,
          () ->
              definitions.forEach(
                  object ->
                      database.execute(
                          "UPDATE sqlite_schema SET sql = ? WHERE type = ? AND name = ?",
                          object.sql(),
                          object.type(),
                          object.name())));
    }
  }

  private static boolean isWriter(SchemaObject object, String tableName) {
    return object.isTrigger()
        && object.parseSql().findWrittenTables().stream()
            .anyMatch(name -> SqlText.isSameName(name, tableName));
  }

  private static boolean isRoundingView(SchemaObject object) {
    return object.isView() && object.name().startsWith(SchemaObject.ROUNDING_VIEW_PREFIX);
  }

  private static boolean hasRoundingView(SchemaObject object) {
    return object
        .findContentToken()
        .filter(token -> token.getName().startsWith(SchemaObject.ROUNDING_VIEW_PREFIX))
        .isPresent();
  }

  private static SchemaObject restoreContentName(SchemaObject table) {
    return table.withContentName(table.findContentTableName().orElseThrow());
  }
}
