package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.migration.step.CopiedColumn;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans the steps on replicated tables, and runs each on a copy of a site's schema. */
final class TableSteps {
  private static final String TEMPORARY_PREFIX = "_syncline_renamed_";

  private final Database database;
  private final List<MigrationStep> steps;
  private final Diagnostics diagnostics;

  /** The previous name of each table to drop, by its present name. */
  private final Map<String, String> obsoleteTables = new LinkedHashMap<>();

  /** The planned steps are appended to {@code steps}. */
  TableSteps(Database database, List<MigrationStep> steps, Diagnostics diagnostics) {
    this.database = database;
    this.steps = steps;
    this.diagnostics = diagnostics;
  }

  /** Uses ALTER TABLE, while the schema is still valid, so that a site's own objects follow. */
  void renameTablesAndColumns(Catalog previous, TargetSchema target) {
    Map<String, String> newNames = new LinkedHashMap<>();
    List<String> droppedNames = new ArrayList<>();
    for (Table table : previous.getLiveTables()) {
      Table next = target.catalog().getTable(table.getId());
      if (next.isDropped()) {
        droppedNames.add(table.getName());
      } else if (!next.getName().equals(table.getName())) {
        newNames.put(table.getName(), next.getName());
        recordRename("table", table.getName(), next.getName(), previous);
      }
    }
    Map<String, String> presentNames =
        renameAll(
            previous.getLiveTables().stream().map(Table::getName).toList(),
            newNames,
            (name, newName) ->
                executeStep(
                    Text.format(
                        "ALTER TABLE %s RENAME TO %s",
                        quoteIdentifier(name), quoteIdentifier(newName))));
    droppedNames.forEach(name -> obsoleteTables.put(presentNames.getOrDefault(name, name), name));
    target.tables().stream()
        .filter(table -> table.successor().previous() != null)
        .forEach(table -> renameColumns(table, previous));
  }

  void dropTables() {
    obsoleteTables.forEach(
        (presentName, name) -> {
          executeStep("DROP TABLE " + quoteIdentifier(presentName));
          recordDrop("table", name);
        });
  }

  /**
   * Creates or alters the table, which is now {@code present}. Returns whether the file touched it.
   */
  boolean defineTable(TargetSchema.TargetTable target, @Nullable SchemaObject present) {
    Table previous = target.successor().previous();
    Table table = target.table();
    if (previous == null || present == null) {
      executeStep(target.sql());
      diagnostics.addChange("create table " + table.getName());
      recordCopiedColumns(target);
      return true;
    }
    Map<Column, String> previousColumns = target.mapPreviousColumns();
    List<Column> liveColumns = listLiveColumns(table);
    boolean movesValues =
        !table.hasKeyValuesOf(previous)
            || liveColumns.stream()
                .anyMatch(column -> movesValues(column, previous, previousColumns));
    boolean hasSameIds =
        liveColumns.stream()
            .map(Column::id)
            .toList()
            .equals(listLiveColumns(previous).stream().map(Column::id).toList());
    if (!movesValues && hasSameIds && present.hasSameDefinition(target.sql())) {
      return !target.successor().lineage().getLocation().isEmpty();
    }
    recordColumnChanges(previous, table, previousColumns);
    if (movesValues
        || !target.successor().lineage().isOriginal()
        || !tryAlterTable(target, previousColumns.values())) {
      redefineTable(target, present);
    }
    return true;
  }

  /** Lets sites match their rows of a replaced table with those of {@code target}. */
  private void recordCopiedColumns(TargetSchema.TargetTable target) {
    TableLineage lineage = target.successor().lineage();
    Table origin = lineage.getOrigin();
    if (origin == null || !isSameName(origin.getName(), target.table().getName())) {
      return;
    }
    List<CopiedColumn> columns = new ArrayList<>();
    for (Column column : listLiveColumns(target.table())) {
      TableLineage.ColumnState state = lineage.getState(column.name());
      Column stored = state.value().getStoredColumn();
      if (stored != null && !state.isResidual()) {
        columns.add(new CopiedColumn(target.table().getName(), column.name(), stored.name()));
      }
    }
    if (!columns.isEmpty()) {
      executeStep(CopiedColumn.formatStep(columns));
    }
  }

  /** Returns whether ALTER TABLE alone cannot give {@code column} its values. */
  private static boolean movesValues(
      Column column, Table previous, Map<Column, String> previousColumns) {
    Column stored = previous.findColumn(column.id());
    return stored == null
        ? column.derivation() != null || previousColumns.containsValue(column.name())
        : !column.name().equals(previousColumns.get(stored));
  }

  private static List<Column> listLiveColumns(Table table) {
    return table.getColumns().stream().filter(column -> !column.isDropped()).toList();
  }

  private void renameColumns(TargetSchema.TargetTable target, Catalog previous) {
    String tableName = target.table().getName();
    Map<String, String> newNames = new LinkedHashMap<>();
    target
        .mapPreviousColumns()
        .forEach(
            (column, name) -> {
              if (!column.name().equals(name)) {
                newNames.put(column.name(), name);
                recordRename("column", tableName + "." + column.name(), name, previous);
              }
            });
    if (!newNames.isEmpty()) {
      renameAll(
          TableInfo.readTable(database, tableName).columns().stream()
              .map(ColumnInfo::name)
              .toList(),
          newNames,
          (name, newName) ->
              executeStep(
                  Text.format(
                      "ALTER TABLE %s RENAME COLUMN %s TO %s",
                      quoteIdentifier(tableName),
                      quoteIdentifier(name),
                      formatName(newName, target))));
    }
  }

  /** Returns {@code columnName} quoted as the file quotes it. */
  private static String formatName(String columnName, TargetSchema.TargetTable target) {
    return target
        .successor()
        .lineage()
        .getDefinition()
        .findColumn(columnName)
        .map(column -> column.tokens().get(0).text())
        .orElse(quoteIdentifier(columnName));
  }

  /** Moves those of {@code names} aside that a rename needs, and returns their temporary names. */
  private static Map<String, String> renameAll(
      List<String> names, Map<String, String> newNames, BiConsumer<String, String> renamer) {
    Map<String, String> temporaryNames = new HashMap<>();
    for (String name : names) {
      if (newNames.values().stream().anyMatch(newName -> isSameName(name, newName))) {
        String temporaryName = TEMPORARY_PREFIX + temporaryNames.size();
        renamer.accept(name, temporaryName);
        temporaryNames.put(name, temporaryName);
      }
    }
    newNames.forEach(
        (name, newName) -> renamer.accept(temporaryNames.getOrDefault(name, name), newName));
    return temporaryNames;
  }

  /** Uses DROP COLUMN and ADD COLUMN if they give the table its definition. */
  private boolean tryAlterTable(TargetSchema.TargetTable target, Collection<String> keptNames) {
    String tableName = target.table().getName();
    TableInfo present = TableInfo.readTable(database, tableName);
    TableInfo next = target.successor().info();
    Predicate<String> isKept =
        name -> keptNames.contains(name) || (isGenerated(present, name) && isGenerated(next, name));
    String prefix = "ALTER TABLE " + quoteIdentifier(tableName);
    List<String> statements =
        Stream.concat(
                present.columns().stream()
                    .filter(column -> !isKept.test(column.name()))
                    .sorted(Comparator.comparing(column -> !column.isGenerated()))
                    .map(column -> prefix + " DROP COLUMN " + quoteIdentifier(column.name())),
                TableDefinition.parse(target.sql()).columns().stream()
                    .filter(column -> !isKept.test(column.name()))
                    .map(
                        column ->
                            prefix
                                + " ADD COLUMN "
                                + SqlText.getSource(target.sql(), column.tokens())))
            .toList();
    database.executeScript("SAVEPOINT alter_table");
    boolean isSufficient;
    try {
      statements.forEach(database::executeScript);
      isSufficient =
          SchemaObject.find(database, "table", tableName)
                  .orElseThrow()
                  .hasSameDefinition(target.sql())
              && statements.stream()
                  .noneMatch(sql -> SqlStatement.parse(sql).containsSequence(")", "STORED"));
    } catch (StorageException dependentObject) {
      isSufficient = false;
    }
    database.executeScript(
        (isSufficient ? "" : "ROLLBACK TO alter_table; ") + "RELEASE alter_table");
    if (isSufficient) {
      statements.forEach(sql -> steps.add(new MigrationStep.ExecuteSql(sql)));
    }
    return isSufficient;
  }

  private static boolean isGenerated(TableInfo table, String columnName) {
    return table.findColumn(columnName).filter(ColumnInfo::isGenerated).isPresent();
  }

  private void redefineTable(TargetSchema.TargetTable target, SchemaObject present) {
    List<SchemaObject> attachedObjects =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(object -> !object.isTable() && object.belongsTo(present.name()))
            .toList();
    present.drop(database);
    database.executeScript(target.sql());
    attachedObjects.forEach(object -> database.executeScript(object.sql()));
    steps.add(new MigrationStep.RedefineTable(target.table().getId(), target.sql()));
    if (!present.hasSameDefinition(target.sql())) {
      diagnostics.addChange("change the definition of table " + present.name());
    }
  }

  private void recordColumnChanges(
      Table previous, Table table, Map<Column, String> previousColumns) {
    for (Column column : listLiveColumns(previous)) {
      String name = table.getName() + "." + column.name();
      if (table.isConsumed(column.id())) {
        diagnostics.addChange(
            previousColumns.containsKey(column)
                ? "overwrite values of column " + name
                : "drop column " + name + ", whose late edits reach the values computed from it");
      } else if (!table.getLineage().isContinued(column.id())) {
        recordDrop(previousColumns.containsKey(column) ? "the values of column" : "column", name);
      } else if (!previousColumns.containsKey(column)) {
        diagnostics.addChange(
            "drop column " + name + ", whose late edits reach the columns computed from it");
      }
      if (!previousColumns.containsKey(column)) {
        diagnostics.addNote(
            Text.format(
                "Dropping a column rewrites %s on every site, which needs free disk space of twice its size.",
                table.getName()));
      }
    }
    for (Column column : listLiveColumns(table)) {
      Derivation derivation = column.derivation();
      if (!previousColumns.containsValue(column.name())) {
        diagnostics.addChange("add column " + table.getName() + "." + column.name());
      } else if (previous.findColumn(column.id()) == null
          && derivation != null
          && !derivation.isCopy()) {
        diagnostics.addChange("convert column " + table.getName() + "." + column.name());
      }
    }
  }

  private void recordRename(String type, String oldName, String newName, Catalog previous) {
    diagnostics.addChange(Text.format("rename %s %s to %s", type, oldName, newName));
    diagnostics.addNote(
        Text.format(
            "SQL that names %s must change, or its site must stay pinned to version %d.",
            oldName, previous.getVersion()));
  }

  private void recordDrop(String type, String name) {
    diagnostics.addChange("drop " + type + " " + name);
    diagnostics.addNote(
        Text.format(
            "Edits to %s that arrive after the drop are not applied; `quarantine` lists their values.",
            name));
  }

  private void executeStep(String sql) {
    database.executeScript(sql);
    steps.add(new MigrationStep.ExecuteSql(sql));
  }
}
