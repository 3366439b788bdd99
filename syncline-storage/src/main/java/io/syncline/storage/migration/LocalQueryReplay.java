package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StepLimitException;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.localtrigger.LocalTriggerSchema;
import io.syncline.storage.localtrigger.StoredRowReplay;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Runs a joining site's migrations on a copy of the schema, where each statement that fills a local
 * table from replicated ones reads the site's present rows.
 *
 * <p>A replicated table stays empty if its INSERT triggers write that local table, because the join
 * then fires them for each row.
 */
final class LocalQueryReplay {
  /** {@code catalog} has the names that the replicated tables have when the step runs. */
  private record Step(SqlStatement statement, int version, Catalog catalog) {}

  private final Database site;
  private final Catalog siteCatalog;
  private final List<Migration> history;
  private final Set<String> missingNames;
  private final ObjectDependencies finalDependencies;
  private final List<SchemaObject> insertTriggers;
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, String> skippedSqlByTableName = new LinkedHashMap<>();
  private final Map<String, String> queriesByTableName = new LinkedHashMap<>();
  private int nextStepIndex;

  /**
   * @param finalObjects the objects that {@code history} defines
   * @param missingNames the case-folded names of the local tables that the site needs rows of
   */
  LocalQueryReplay(
      Database site,
      List<Migration> history,
      List<SchemaObject> finalObjects,
      Set<String> missingNames) {
    this.site = site;
    this.history = history;
    this.missingNames = missingNames;
    siteCatalog = history.get(history.size() - 1).getCatalog();
    finalDependencies = new ObjectDependencies(finalObjects);
    insertTriggers =
        finalObjects.stream()
            .filter(
                object ->
                    LocalTriggerSchema.isFiredBySync(object) && object.hasTriggerEvent("INSERT"))
            .toList();
    Catalog previous = Catalog.EMPTY;
    for (Migration migration : history) {
      Catalog catalog = previous;
      for (MigrationStep step : migration.getSteps()) {
        SqlStatement statement = SqlStatement.parse(step.sql());
        if (definesTable(statement)
            && Stream.of(previous, migration.getCatalog())
                .anyMatch(other -> other.findLiveTable(statement.getObjectName()).isPresent())) {
          catalog = migration.getCatalog();
        }
        steps.add(new Step(statement, migration.getVersion(), catalog));
      }
      previous = migration.getCatalog();
    }
  }

  /**
   * Returns the copy, which the caller closes. Its replicated tables are empty. If the rows fail a
   * later step, no statement gets any.
   */
  Database createCopy() {
    try {
      return replayHistory();
    } catch (StorageException | StepLimitException e) {
      if (e instanceof StorageException error && !error.isStatementError()) {
        throw e;
      }
      skippedSqlByTableName.putAll(queriesByTableName);
      return StepRunner.createEmptyCopy(history);
    }
  }

  private Database replayHistory() {
    Database copy = Database.createTemporary();
    try {
      copy.executeScript("PRAGMA ignore_check_constraints = ON"); // Merged rows may violate one.
      copy.runInTransaction(
          () -> {
            Catalog previous = Catalog.EMPTY;
            for (Migration migration : history) {
              StepRunner.runWrappedSteps(copy, previous, migration, step -> runStep(copy, step));
              previous = migration.getCatalog();
            }
          });
      return copy;
    } catch (RuntimeException | Error e) {
      copy.close();
      throw e;
    }
  }

  /** Returns each table that lacks rows in the copy, with the statement that had no input. */
  Map<String, String> getSkippedStatements() {
    return skippedSqlByTableName;
  }

  private void runStep(Database copy, Runnable execution) {
    Step step = steps.get(nextStepIndex++);
    SqlStatement statement = step.statement();
    if (!writesRows(statement)) {
      execution.run();
      return;
    }
    ObjectDependencies dependencies =
        new ObjectDependencies(SchemaObject.readApplicationObjects(copy));
    List<String> writtenNames = listWrittenNames(statement);
    if (clearsTable(statement)) {
      skippedSqlByTableName.keySet().removeAll(writtenNames);
    }
    Set<String> derivedNames =
        findDerivedNames(writtenNames, dependencies.findWrittenNames(statement));
    Set<String> usedNames = dependencies.findUsedNames(statement);
    List<Table> inputs =
        step.catalog().getLiveTables().stream()
            .filter(table -> usedNames.contains(foldCase(table.getName())))
            .toList();
    if (inputs.isEmpty() || Collections.disjoint(derivedNames, missingNames)) {
      execution.run();
      return;
    }
    List<SchemaObject> writers =
        insertTriggers.stream()
            .filter(
                trigger ->
                    !Collections.disjoint(
                        finalDependencies.findWrittenNames(trigger.parseSql()), derivedNames))
            .toList();
    List<Table> copiedInputs =
        inputs.stream()
            .filter(table -> writers.stream().noneMatch(trigger -> isOnTable(trigger, table)))
            .toList();
    boolean usesAllColumns =
        dependencies.listReachedStatements(statement).stream()
            .anyMatch(
                reached ->
                    Stream.of("SELECT", "DISTINCT", ",", ".")
                        .anyMatch(prefix -> reached.containsSequence(prefix, "*")));
    Map<String, String> queries = new LinkedHashMap<>();
    if (Collections.disjoint(
        listInsertedNames(writers), derivedNames)) { // Else they create the rows.
      derivedNames.stream()
          .filter(missingNames::contains)
          .forEach(name -> queries.put(name, statement.getSql()));
    }
    queriesByTableName.putAll(queries);
    boolean hasInput =
        (copiedInputs.isEmpty() || !isUpdatedLater(step, derivedNames))
            && copiedInputs.stream().allMatch(table -> hasColumns(table, usedNames, usesAllColumns))
            && tryWithRows(copy, copiedInputs, execution);
    if (!hasInput) {
      execution.run();
    }
    if (!queries.isEmpty()
        && (!hasInput
            || (inputs.stream()
                    .anyMatch(table -> !copiedInputs.contains(table) && hasPresentRows(table))
                && writtenNames.stream().noneMatch(name -> hasRows(copy, name))))) {
      skippedSqlByTableName.putAll(queries);
    }
  }

  private static boolean definesTable(SqlStatement statement) {
    return List.of(StatementKind.CREATE_TABLE, StatementKind.ALTER_TABLE, StatementKind.DROP_TABLE)
        .contains(statement.getKind());
  }

  private static boolean writesRows(SqlStatement statement) {
    return statement.getKind() == StatementKind.DATA_CHANGE
        || (statement.getKind() == StatementKind.CREATE_TABLE
            && statement.skipObjectName().isAt("AS"));
  }

  private static boolean clearsTable(SqlStatement statement) {
    return statement.getTokens().get(0).matches("DELETE") && !statement.containsSequence("WHERE");
  }

  private static List<String> listWrittenNames(SqlStatement statement) {
    return (statement.getKind() == StatementKind.DATA_CHANGE
            ? statement.findWrittenTables().stream()
            : Stream.of(statement.getObjectName()))
        .map(name -> foldCase(name))
        .toList();
  }

  /** Returns the given names, and those of the tables to which later steps can pass their rows. */
  private Set<String> findDerivedNames(List<String> writtenNames, Set<String> indirectNames) {
    Set<String> names = new TreeSet<>(writtenNames);
    names.addAll(indirectNames);
    for (Step later : steps.subList(nextStepIndex, steps.size())) {
      SqlStatement statement = later.statement();
      if (writesRows(statement)
          && !Collections.disjoint(finalDependencies.findUsedNames(statement), names)) {
        names.addAll(listWrittenNames(statement));
      } else if (statement.getKind() == StatementKind.ALTER_TABLE
          && names.contains(foldCase(statement.getObjectName()))) {
        statement.findNewTableName().ifPresent(name -> names.add(foldCase(name)));
      }
    }
    return names;
  }

  /** A later file that converts both the input and the result would convert the values twice. */
  private boolean isUpdatedLater(Step step, Set<String> derivedNames) {
    return steps.stream()
        .filter(later -> later.version() > step.version())
        .map(Step::statement)
        .anyMatch(
            statement ->
                statement.getKind() == StatementKind.DATA_CHANGE
                    && statement.containsSequence("UPDATE")
                    && !Collections.disjoint(listWrittenNames(statement), derivedNames));
  }

  /** Compares names, because a key change passes that of {@code table} to another one. */
  private boolean isOnTable(SchemaObject trigger, Table table) {
    return trigger.belongsTo(siteCatalog.getTable(table.getId()).getName());
  }

  private List<String> listInsertedNames(List<SchemaObject> triggers) {
    return triggers.stream()
        .flatMap(trigger -> finalDependencies.listReachedStatements(trigger.parseSql()).stream())
        .flatMap(reached -> reached.findInsertedTables().stream())
        .toList();
  }

  private boolean hasColumns(Table table, Set<String> usedNames, boolean usesAllColumns) {
    Table present = siteCatalog.getTable(table.getId());
    return !present.isDropped()
        && table.getLiveColumns().stream()
            .filter(column -> usesAllColumns || usedNames.contains(foldCase(column.name())))
            .noneMatch(column -> present.getColumn(column.id()).isDropped());
  }

  private boolean hasPresentRows(Table table) {
    return hasRows(site, siteCatalog.getTable(table.getId()).getName());
  }

  private static boolean hasRows(Database database, String tableName) {
    return SchemaObject.find(database, "table", tableName).isPresent()
        && database.queryLong("SELECT 1 FROM " + quoteIdentifier(tableName) + " LIMIT 1") != 0;
  }

  /** Returns false, without a change of {@code copy}, if the present rows fail the statement. */
  private boolean tryWithRows(Database copy, List<Table> tables, Runnable execution) {
    List<String> names = tables.stream().map(Table::getName).toList();
    try {
      copy.runInTransaction(
          () -> {
            StoredRowReplay.runWithoutTriggers(
                copy, names, () -> tables.forEach(table -> copyRows(table, copy)));
            execution.run();
            StoredRowReplay.runWithoutTriggers(
                copy,
                names,
                () ->
                    names.forEach(
                        name -> copy.executeScript("DELETE FROM " + quoteIdentifier(name))));
          });
      return true;
    } catch (StorageException e) {
      if (!e.isStatementError() || e.getSuppressed().length > 0) {
        throw e;
      }
      return false;
    }
  }

  /** A dropped column, which the statement does not name, gets 0. */
  private void copyRows(Table table, Database copy) {
    Table present = siteCatalog.getTable(table.getId());
    List<Column> columns = table.getLiveColumns();
    List<String> sourceTerms =
        columns.stream()
            .map(column -> present.getColumn(column.id()))
            .map(column -> column.isDropped() ? "0" : quoteIdentifier(column.name()))
            .toList();
    List<String> names = columns.stream().map(column -> quoteIdentifier(column.name())).toList();
    List<String> aliases = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      aliases.add(sourceTerms.get(index) + " AS " + names.get(index));
    }
    DroppedData.copyColumns(
        site,
        Text.format(
            "(SELECT %s FROM main.%s)",
            String.join(", ", aliases), quoteIdentifier(present.getName())),
        copy,
        quoteIdentifier(table.getName()),
        names);
  }
}
