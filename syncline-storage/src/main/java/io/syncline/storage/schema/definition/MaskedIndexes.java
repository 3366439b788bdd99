package io.syncline.storage.schema.definition;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies {@link IndexMasks} to a site's indexes: always to version-dependent expressions, and to
 * fallible ones only once they fail on a row. Methods that write need a transaction.
 */
public final class MaskedIndexes {
  /** SQLite gives all of these the result code SQLITE_ERROR. */
  private static final Pattern EXPRESSION_ERROR =
      Pattern.compile(
          "JSON|integer overflow|non-deterministic use|pattern too complex|ESCAPE expression");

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
                failedIndexes.stream()
                    .anyMatch(
                        failed ->
                            index.belongsTo(failed.tableName())
                                || index.name().equals(failed.name())))
        .forEach(index -> rebuildMasked(database, index, true));
  }

  /** Removes the masks of the indexes that no longer fail on a row, and returns those indexes. */
  public static List<SchemaObject> restoreFailed(Database database, Catalog catalog) {
    List<SchemaObject> indexes = new ArrayList<>(listFailed(database, catalog.getLiveTables()));
    for (SchemaObject index : indexes) {
      index.drop(database);
      createIndex(database, formatMasked(database, index.sql(), false));
    }
    indexes.removeAll(listFailed(database, catalog.getLiveTables()));
    return indexes;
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
    SchemaObject table =
        SchemaObject.find(database, "table", SqlStatement.parse(sql).getTableName()).orElseThrow();
    return IndexMasks.applyMasks(
        sql, new ExpressionRules(TableDefinition.parse(table.sql())), masksFallible);
  }
}
