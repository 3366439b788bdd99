package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The objects of the next version as sites store them, without the local tables.
 *
 * @param objects the indexes, views and triggers, in creation order
 * @param locations the statement that defined each object, by case-folded name
 * @param replacedIndexNames by the name of a UNIQUE constraint's automatic index, its named index
 */
public record TargetSchema(
    Catalog catalog,
    List<TargetTable> tables,
    List<SchemaObject> objects,
    Map<String, String> locations,
    Map<String, String> replacedIndexNames) {
  /** A replicated table with its entry in {@code catalog} and its CREATE TABLE statement. */
  record TargetTable(TableSuccession.Successor successor, Table table, String sql) {
    /**
     * Returns the new name of each column of the previous version that has a place in the table.
     */
    Map<Column, String> mapPreviousColumns() {
      Map<Column, String> names = new LinkedHashMap<>();
      for (ColumnInfo column : successor.info().getStoredColumns()) {
        Column predecessor = successor.lineage().getState(column.name()).predecessor();
        if (predecessor != null
            && (!names.containsKey(predecessor) || isSameName(predecessor.name(), column.name()))) {
          names.put(predecessor, column.name());
        }
      }
      return names;
    }
  }

  /**
   * Returns whether {@code column} of the previous {@code table} gets a new name, or must free its
   * own.
   */
  boolean isRenamed(Table table, Column column) {
    return tables.stream()
        .filter(target -> target.table().getId() == table.getId())
        .flatMap(target -> target.mapPreviousColumns().entrySet().stream())
        .filter(entry -> !isSameName(entry.getKey().name(), entry.getValue()))
        .anyMatch(
            entry ->
                entry.getKey().id() == column.id() || isSameName(entry.getValue(), column.name()));
  }

  /** Returns the tables whose rows the file can have changed. */
  List<Table> listWrittenTables() {
    return tables.stream()
        .filter(table -> table.successor().lineage().isWritten())
        .map(TargetTable::table)
        .toList();
  }

  String getLocation(SchemaObject object) {
    return locations.getOrDefault(foldCase(object.name()), object.getKey());
  }
}
