package io.syncline.storage.migration;

import io.syncline.core.schema.Table;
import io.syncline.pages.TableCopy;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The copies through which one table passes in an online migration. While the steps run, the table
 * is empty and "old" holds its B-trees. It then gets each B-tree from "old" or from "new", which
 * the page writer has filled. If the rows are kept, "new" has only the columns that its indexes
 * read.
 *
 * <p>Each commit must pass integrity_check, so a large index that is dropped alone needs a table
 * until the page writer has freed it: "dropped" gets the index, and its columns from "rows".
 */
final class TableRebuild implements AutoCloseable {
  private final Table table;
  private final TableStorage source;
  private final TableCopyDefinition oldCopy;

  /** Null if the migration drops the table. */
  private final @Nullable TableConversion conversion;

  private final List<TableCopyDefinition> definitions = new ArrayList<>();
  private final List<TableCopy> copies = new ArrayList<>();

  /** The pairs of objects that exchange their B-trees after the steps. */
  private final Map<String, String> replacements = new LinkedHashMap<>();

  private final List<String> obsoleteIndexNames = new ArrayList<>();

  TableRebuild(
      Table table,
      TableStorage source,
      @Nullable TableConversion conversion,
      Predicate<String> isLargeIndex) {
    this.table = table;
    this.source = source;
    this.conversion = conversion;
    oldCopy = addDefinition(source, "old", source.getColumns(), source.indexes());
    if (conversion == null) {
      return;
    }
    replacements.put(conversion.target.getName(), oldCopy.name());
    conversion.keptIndexes.forEach(
        (index, kept) -> replacements.put(index.name(), oldCopy.getIndexName(kept)));
    if (conversion.replacesRows || !conversion.builtIndexes.isEmpty()) {
      planNewCopy(conversion);
    }
    if (!conversion.replacesRows) {
      planDroppedIndexes(
          source.indexes().stream()
              .filter(
                  index ->
                      !conversion.keptIndexes.containsValue(index)
                          && isLargeIndex.test(index.name()))
              .toList());
    }
    (conversion.replacesRows ? conversion.keptIndexes.values() : source.indexes())
        .forEach(index -> obsoleteIndexNames.add(oldCopy.getIndexName(index)));
  }

  private void planNewCopy(TableConversion change) {
    TableStorage target = change.target;
    TableCopyDefinition newCopy =
        addDefinition(
            target,
            "new",
            change.replacesRows
                ? target.getColumns()
                : target.listInputColumns(change.builtIndexes),
            change.builtIndexes);
    copies.add(
        new TableCopy(
            source.getName(),
            newCopy.name(),
            change.sourceColumnsByTarget,
            change.transformedColumns));
    if (change.replacesRows) {
      replacements.put(target.getName(), newCopy.name());
    }
    for (TableStorage.Index index : change.builtIndexes) {
      replacements.put(index.name(), newCopy.getIndexName(index));
      obsoleteIndexNames.add(newCopy.getIndexName(index));
    }
  }

  private void planDroppedIndexes(List<TableStorage.Index> indexes) {
    if (indexes.isEmpty()) {
      return;
    }
    List<TableInfo.ColumnInfo> columns = source.listInputColumns(indexes);
    TableCopyDefinition rows = addDefinition(source, "rows", columns, List.of());
    TableCopyDefinition dropped = addDefinition(source, "dropped", columns, indexes);
    Map<String, String> columnNames = new HashMap<>();
    columns.forEach(column -> columnNames.put(column.name(), column.name()));
    copies.add(new TableCopy(source.getName(), rows.name(), columnNames, null));
    replacements.put(dropped.name(), rows.name());
    indexes.forEach(
        index -> replacements.put(dropped.getIndexName(index), oldCopy.getIndexName(index)));
  }

  private TableCopyDefinition addDefinition(
      TableStorage storage,
      String role,
      List<TableInfo.ColumnInfo> columns,
      List<TableStorage.Index> indexes) {
    TableCopyDefinition definition =
        storage.defineCopy(
            SchemaObject.PREPARED_NAME_PREFIX + role + "_" + table.getId(), columns, indexes);
    definitions.add(definition);
    return definition;
  }

  /** Returns the table before the migration. */
  Table getTable() {
    return table;
  }

  List<TableCopy> getCopies() {
    return copies;
  }

  void createCopies(Database database) {
    definitions.forEach(definition -> definition.createTable(database));
  }

  /** Call before {@link #removeRows}. */
  List<TransformedColumns.Failure> listFailures(Database database) {
    return conversion == null || conversion.transformedColumns == null
        ? List.of()
        : conversion.transformedColumns.listFailures(database, source.getName());
  }

  /** Leaves the table and its indexes empty. sqlite_schema must be writable. */
  void removeRows(Database database) {
    exchangeRootPages(database, source.getName(), oldCopy.name());
    source
        .indexes()
        .forEach(index -> exchangeRootPages(database, index.name(), oldCopy.getIndexName(index)));
  }

  void checkPrediction(Database database) {
    if (conversion != null && !conversion.target.isDefinedIn(database)) {
      throw new PageWriteAbortedException(
          "table " + conversion.target.getName() + " is not defined as predicted");
    }
  }

  /** Gives the migrated table its B-trees. sqlite_schema must be writable. */
  void restoreRows(Database database) {
    replacements.forEach((first, second) -> exchangeRootPages(database, first, second));
  }

  /** Drops the copies' indexes that no longer match their tables. */
  void dropObsoleteIndexes(Database database) {
    obsoleteIndexNames.forEach(name -> database.executeScript("DROP INDEX " + name));
  }

  /** Drops the copies all of whose B-trees have a name that {@code filter} accepts. */
  void dropCopies(Database database, Predicate<String> filter) {
    for (TableCopyDefinition copy : definitions) {
      if (filter.test(copy.name())
          && copy.indexes().stream().map(copy::getIndexName).allMatch(filter)) {
        database.executeScript("DROP TABLE " + copy.name());
      }
    }
  }

  private static void exchangeRootPages(Database database, String first, String second) {
    String condition = " WHERE rootpage > 0 AND name COLLATE NOCASE IN (?1, ?2)";
    long sum =
        database.queryLong("SELECT sum(rootpage) FROM sqlite_schema" + condition, first, second);
    if (database.execute(
            "UPDATE sqlite_schema SET rootpage = ?3 - rootpage" + condition, first, second, sum)
        != 2) {
      throw new PageWriteAbortedException(first + " or " + second + " is missing");
    }
  }

  @Override
  public void close() {
    if (conversion != null && conversion.transformedColumns != null) {
      conversion.transformedColumns.close();
    }
  }
}
