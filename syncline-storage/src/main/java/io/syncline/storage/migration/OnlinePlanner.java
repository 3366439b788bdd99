package io.syncline.storage.migration;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.migration.step.TableRedefinition;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.UpdateTrigger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Predicts what a migration's steps make of its large tables, by running them on empty ones. Those
 * tables are empty during the real steps too, so it accepts only steps that cannot read their rows.
 */
final class OnlinePlanner {

  private static final Logger LOGGER = LoggerFactory.getLogger(OnlinePlanner.class);

  private final Database emptyCopy;
  private final Migration migration;
  private final List<MigrationStep> steps;
  private final List<SchemaObject> objects;
  private final Map<Integer, TableRedefinition> redefinitionsByTableId = new HashMap<>();

  private OnlinePlanner(Database emptyCopy, List<Migration> group, List<SchemaObject> objects) {
    this.emptyCopy = emptyCopy;
    migration = group.get(group.size() - 1);
    steps = group.stream().flatMap(member -> member.getSteps().stream()).toList();
    this.objects = objects;
  }

  /** Returns whether the tables may stay empty between {@code migration} and others. */
  static boolean canShareCopies(Migration migration) {
    return migration.getSteps().stream()
        .noneMatch(
            step ->
                step instanceof MigrationStep.RedefineTable
                    || readsRows(SqlStatement.parse(step.sql())));
  }

  private static boolean readsRows(SqlStatement statement) {
    return !statement.getKind().isDefinition()
        || (statement.getKind() == StatementKind.CREATE_TABLE
            && !statement.skipObjectName().isAt("("));
  }

  /** Plans those of {@code tables} that can be migrated outside the write lock. */
  static List<TableRebuild> planTables(
      Database database,
      Catalog previous,
      List<Table> tables,
      List<Migration> group,
      Predicate<String> isLargeIndex) {
    if (group.size() > 1 && !group.stream().allMatch(OnlinePlanner::canShareCopies)) {
      throw new PageWriteAbortedException("a table has grown since the migrations were grouped");
    }
    try (Database emptyCopy = Database.createInMemory()) {
      return new OnlinePlanner(emptyCopy, group, readObjects(database))
          .planRebuilds(database, previous, tables, isLargeIndex);
    } catch (StorageException e) {
      throw new PageWriteAbortedException("cannot predict the migration's result", e);
    }
  }

  private static List<SchemaObject> readObjects(Database database) {
    return SchemaObject.readAll(database).stream()
        .filter(
            object ->
                !SqlText.isReservedName(object.name())
                    || EnforcingIndexSql.isEnforcingIndex(object.name()))
        .toList();
  }

  private List<TableRebuild> planRebuilds(
      Database database, Catalog previous, List<Table> tables, Predicate<String> isLargeIndex) {
    for (SchemaObject object : objects) {
      if (object.isTable()
          ? object.parseSql().getKind() == StatementKind.CREATE_TABLE
          : object.isIndex()
              && tables.stream().anyMatch(table -> object.belongsTo(table.getName()))) {
        emptyCopy.executeScript(object.sql());
      }
    }
    objects.forEach(this::createTriggerStub);
    redefinitionsByTableId.putAll(TableRedefinition.prepareTables(emptyCopy, previous, migration));
    UniqueEnforcement.prependDrops(previous, migration.getCatalog(), steps).forEach(this::runStep);
    UniqueEnforcement.createIndexes(emptyCopy, migration.getCatalog(), tables);
    List<TableRebuild> rebuilds = new ArrayList<>();
    for (Table table : tables) {
      Table successor = migration.getCatalog().getTable(table.getId());
      if (!successor.isDropped() && !successor.hasKeyValuesOf(table)) {
        logObstacle(table, "its key values change");
        continue;
      }
      TableStorage source = TableStorage.readStorage(database, table.getName());
      TableConversion conversion = planConversion(new TableConversion.Version(source, table));
      Optional<String> obstacle = conversion == null ? Optional.empty() : conversion.findObstacle();
      if (obstacle.isPresent()) {
        logObstacle(table, obstacle.get());
      } else {
        rebuilds.add(new TableRebuild(table, source, conversion, isLargeIndex));
      }
    }
    rebuilds.forEach(rebuild -> rebuild.createCopies(emptyCopy));
    return rebuilds;
  }

  private void logObstacle(Table table, String obstacle) {
    LOGGER.info(
        "migration {} changes table {} under the write lock: {}",
        migration,
        table.getName(),
        obstacle);
  }

  private @Nullable TableConversion planConversion(TableConversion.Version before) {
    Table successor = migration.getCatalog().getTable(before.table().getId());
    if (successor.isDropped()) {
      checkDropped(before.table());
      return null;
    }
    return new TableConversion(
        emptyCopy,
        before,
        new TableConversion.Version(
            TableStorage.readStorage(emptyCopy, successor.getName()), successor),
        redefinitionsByTableId.containsKey(successor.getId()));
  }

  /** A table that leaves the catalog in another way could keep its rows on this site. */
  private void checkDropped(Table table) {
    if (steps.stream()
        .map(step -> SqlStatement.parse(step.sql()))
        .filter(statement -> SqlText.isSameName(statement.getObjectName(), table.getName()))
        .filter(
            statement ->
                statement.getKind() == StatementKind.DROP_TABLE
                    || statement.findNewTableName().isPresent())
        .findFirst()
        .filter(statement -> statement.getKind() == StatementKind.DROP_TABLE)
        .isEmpty()) {
      throw new PageWriteAbortedException("no step drops table " + table.getName());
    }
  }

  private void runStep(MigrationStep step) {
    SqlStatement statement = SqlStatement.parse(step.sql());
    StatementKind kind = statement.getKind();
    if (readsRows(statement)) {
      throw new PageWriteAbortedException("the migration reads rows: " + step.sql());
    } else if (step instanceof MigrationStep.RedefineTable redefinition) {
      if (Objects.requireNonNull(redefinitionsByTableId.get(redefinition.tableId()))
          .redefineTable(step.sql(), (table, column, key) -> {})) {
        throw new PageWriteAbortedException(
            "it fires a local trigger of table " + statement.getTableName());
      }
      return;
    }
    switch (kind) {
      case CREATE_TABLE, CREATE_INDEX, ALTER_TABLE -> emptyCopy.executeScript(step.sql());
      case DROP_TABLE ->
          SchemaObject.find(emptyCopy, "table", statement.getObjectName())
              .ifPresent(table -> table.drop(emptyCopy));
      case DROP_INDEX, DROP_TRIGGER ->
          SchemaObject.find(
                  emptyCopy,
                  kind == StatementKind.DROP_INDEX ? "index" : "trigger",
                  statement.getObjectName())
              .ifPresent(object -> object.drop(emptyCopy));
      case CREATE_TRIGGER ->
          createTriggerStub(
              new SchemaObject(
                  "trigger", statement.getObjectName(), statement.getTableName(), step.sql()));
      case CREATE_VIEW, DROP_VIEW -> {}
      default ->
          throw new PageWriteAbortedException("the page writer does not support " + step.sql());
    }
  }

  /** Omits the body, which can name views and virtual tables that the empty copy lacks. */
  private void createTriggerStub(SchemaObject object) {
    if (object.isLocal() && SchemaObject.find(emptyCopy, "table", object.tableName()).isPresent()) {
      UpdateTrigger.parseTrigger(object)
          .ifPresent(trigger -> emptyCopy.executeScript(trigger.header() + " BEGIN SELECT 1; END"));
    }
  }
}
