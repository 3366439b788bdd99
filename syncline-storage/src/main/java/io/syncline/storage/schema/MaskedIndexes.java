package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Tokenizer;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies {@link IndexMasks} to a site's indexes: always to version-dependent expressions, and to
 * others only once they fail, or depend on the version, for a stored row. Methods that write need a
 * transaction.
 */
public final class MaskedIndexes {
  /** SQLite gives all of these the result code SQLITE_ERROR. */
  private static final Pattern EXPRESSION_ERROR =
      Pattern.compile(
          "JSON|integer overflow|non-deterministic use|pattern too complex|ESCAPE expression");

  /** Spares the parsing of tables whose indexes have only plain columns. */
  private static final String COMPUTED_INDEXES_SQL =
      """
      SELECT name FROM main.sqlite_schema AS object
      WHERE type = 'index' AND name NOT GLOB '_syncline_*' AND (sql LIKE '%WHERE%' OR EXISTS (
        SELECT 1 FROM pragma_index_info(object.name, 'main') WHERE cid = -2
          OR cid IN (SELECT cid FROM pragma_table_xinfo(object.tbl_name, 'main') WHERE hidden = 2)))""";

  private MaskedIndexes() {}

  /** Returns whether the expression of an index can have raised {@code error}. */
  public static boolean isExpressionError(SynclineException error) {
    return error instanceof StorageException storageError
        && storageError.isStatementError()
        && EXPRESSION_ERROR.matcher(Diagnostics.describeError(storageError)).find();
  }

  /** Returns the indexes of replicated tables that evaluate a version-dependent expression. */
  public static List<SchemaObject> listVersionDependent(Database database, Catalog catalog) {
    return streamIndexes(database, catalog.getLiveTables())
        .filter(index -> !isMasked(index) && canAddMask(database, index, false))
        .toList();
  }

  /**
   * Rebuilds the indexes of {@link #listVersionDependent}, so that every SQLite agrees on their
   * entries.
   */
  public static void maskVersionDependent(Database database, Catalog catalog) {
    listVersionDependent(database, catalog).forEach(index -> rebuildMasked(database, index, false));
  }

  /**
   * Runs the steps of a migration, and masks the indexes that they give a version-dependent entry.
   */
  public static void runMaskingDependent(
      Database database, Catalog previous, Catalog next, Runnable steps) {
    List<String> previousInputs =
        listValueDependent(database, previous.getLiveTables()).stream()
            .map(index -> describeInputs(database, previous, index))
            .toList();
    steps.run();
    maskVersionDependent(database, next);
    for (SchemaObject index : listValueDependent(database, next.getLiveTables())) {
      if (!previousInputs.contains(describeInputs(database, next, index))
          && hasDependentRow(database, index)) {
        rebuildMasked(database, index, true);
      }
    }
  }

  /** A step changes a value only by giving its column another id or type. */
  private static String describeInputs(Database database, Catalog catalog, SchemaObject index) {
    List<String> conditions = listRowConditions(database, index);
    Set<String> inputNames =
        readTable(database, index.sql())
            .findInputColumns(Tokenizer.tokenize(String.join(" OR ", conditions)));
    return index.name()
        + conditions
        + catalog.findLiveTable(index.tableName()).orElseThrow().getLiveColumns().stream()
            .filter(column -> inputNames.contains(foldCase(column.name())))
            .map(column -> column.id() + " " + column.affinity())
            .toList();
  }

  /** Runs the CREATE INDEX statement {@code sql}, with masks if an expression fails on a row. */
  public static void createIndex(Database database, String sql) {
    try {
      database.executeScript(sql);
    } catch (StorageException e) {
      if (!isExpressionError(e)) {
        throw e;
      }
      database.executeScript(formatMasked(database, sql, true));
    }
  }

  /**
   * Runs {@code work}, which writes {@code tables}, and masks each index that fails on the result.
   */
  public static void runMaskingFailures(Database database, List<Table> tables, Runnable work) {
    List<SchemaObject> indexes = listFallible(database, tables);
    indexes.forEach(index -> rebuildMasked(database, index, true));
    work.run();
    for (SchemaObject index : indexes) {
      index.drop(database);
      createIndex(database, index.sql());
    }
  }

  /** Returns the indexes of {@code tables} that are masked because they failed on a row. */
  public static List<SchemaObject> listFailed(Database database, List<Table> tables) {
    return streamIndexes(database, tables)
        .filter(
            index ->
                isMasked(index) && !index.sql().equals(formatMasked(database, index.sql(), false)))
        .toList();
  }

  /** Masks the fallible indexes on the tables of {@code failedIndexes}, which another site has. */
  public static void copyMasks(
      Database database, Catalog catalog, List<SchemaObject> failedIndexes) {
    listFallible(database, catalog.getLiveTables()).stream()
        .filter(
            index ->
                failedIndexes.stream().anyMatch(failed -> index.belongsTo(failed.tableName()))
                    && canFail(database, index))
        .forEach(index -> rebuildMasked(database, index, true));
    listValueDependent(database, catalog.getLiveTables()).stream()
        .filter(
            index -> failedIndexes.stream().anyMatch(failed -> index.name().equals(failed.name())))
        .forEach(index -> rebuildMasked(database, index, true));
  }

  /** Removes the masks of the indexes that no longer fail on a row, and returns those indexes. */
  public static List<SchemaObject> restoreFailed(Database database, Catalog catalog) {
    List<SchemaObject> indexes = new ArrayList<>(listFailed(database, catalog.getLiveTables()));
    indexes.removeIf(index -> hasDependentRow(database, index));
    for (SchemaObject index : indexes) {
      index.drop(database);
      createIndex(database, formatMasked(database, index.sql(), false));
    }
    indexes.removeAll(listFailed(database, catalog.getLiveTables()));
    return indexes;
  }

  /** Returns the indexes of {@code tables} that would be masked if {@link #hasDependentRow}. */
  public static List<SchemaObject> listValueDependent(Database database, List<Table> tables) {
    List<String> candidateNames = database.queryList(COMPUTED_INDEXES_SQL, row -> row.getString(0));
    return candidateNames.isEmpty()
        ? List.of()
        : streamIndexes(database, tables)
            .filter(
                index -> candidateNames.contains(index.name()) && canAddMask(database, index, true))
            .filter(index -> !listRowConditions(database, index).isEmpty())
            .toList();
  }

  /** Scans the table for a row whose entry in {@code index} can depend on the SQLite version. */
  public static boolean hasDependentRow(Database database, SchemaObject index) {
    List<String> conditions = listRowConditions(database, index);
    return !conditions.isEmpty()
        && hasMatchingOrFailingRow(database, index.tableName(), String.join(" OR ", conditions));
  }

  /**
   * Returns whether {@code condition} is true, or raises an error, for a row of {@code tableName}.
   */
  public static boolean hasMatchingOrFailingRow(
      Database database, String tableName, String condition, Object... parameters) {
    try {
      return database.queryLong(
              "SELECT 1 FROM main." + SqlText.quoteIdentifier(tableName) + " WHERE " + condition,
              parameters)
          != 0;
    } catch (StorageException e) {
      if (!isExpressionError(e)) {
        throw e;
      }
      return true;
    }
  }

  /** Masks {@code index}, unless another connection has changed it. */
  public static void maskIndex(Database database, SchemaObject index) {
    SchemaObject.find(database, "index", index.name())
        .filter(present -> present.sql().equals(index.sql()))
        .ifPresent(present -> rebuildMasked(database, present, true));
  }

  /** Returns the conditions of {@link #hasDependentRow}, on unqualified column names. */
  public static List<String> listRowConditions(Database database, SchemaObject index) {
    return new ExpressionRules(readTable(database, index.sql()))
        .listDependentRowConditions(IndexMasks.parseDeclaration(index.sql()));
  }

  private static boolean canFail(Database database, SchemaObject index) {
    return new ComputedValueRules(readTable(database, index.sql()))
        .checkIndex("", IndexMasks.parseDeclaration(index.sql()), true).stream()
            .anyMatch(ExpressionRules::isFallibleExpression);
  }

  static boolean isMasked(SchemaObject index) {
    return !IndexMasks.removeMasks(index.sql()).equals(index.sql());
  }

  /** Omits UNIQUE constraints, whose triggers would fail every write while one row fails. */
  private static List<SchemaObject> listFallible(Database database, List<Table> tables) {
    List<String> uniqueNames =
        tables.stream()
            .flatMap(table -> table.getUniqueConstraints().stream())
            .map(UniqueConstraint::indexName)
            .toList();
    return streamIndexes(database, tables)
        .filter(index -> !uniqueNames.contains(index.name()) && canAddMask(database, index, true))
        .toList();
  }

  private static Stream<SchemaObject> streamIndexes(Database database, List<Table> tables) {
    Set<String> tableNames =
        tables.stream().map(table -> foldCase(table.getName())).collect(Collectors.toSet());
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> object.isIndex() && tableNames.contains(foldCase(object.tableName())));
  }

  private static boolean canAddMask(Database database, SchemaObject index, boolean masksFallible) {
    return ReferenceRules.findIndexError(database, index).isEmpty()
        && !index.sql().equals(formatMasked(database, index.sql(), masksFallible));
  }

  private static void rebuildMasked(Database database, SchemaObject index, boolean masksFallible) {
    index.drop(database);
    database.executeScript(formatMasked(database, index.sql(), masksFallible));
  }

  private static String formatMasked(Database database, String sql, boolean masksFallible) {
    return IndexMasks.applyMasks(sql, new ExpressionRules(readTable(database, sql)), masksFallible);
  }

  private static TableDefinition readTable(Database database, String indexSql) {
    return TableDefinition.parse(
        SchemaObject.find(database, "table", SqlStatement.parse(indexSql).getTableName())
            .orElseThrow()
            .sql());
  }
}
