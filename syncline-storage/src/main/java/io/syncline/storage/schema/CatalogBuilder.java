package io.syncline.storage.schema;

import io.syncline.core.row.Value;
import io.syncline.core.row.Value.StorageClass;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Assigns permanent ids while the statements of one migration run. An id is its position in a list
 * that only grows, so ids ascend and are never reused.
 */
final class CatalogBuilder {
  private final int version;
  private final List<Table> tables;

  /** Starts the version that follows {@code previous}. */
  CatalogBuilder(Catalog previous) {
    version = previous.getVersion() + 1;
    tables = new ArrayList<>(previous.getTables());
  }

  int getVersion() {
    return version;
  }

  List<Table> getLiveTables() {
    return tables.stream().filter(table -> !table.isDropped()).toList();
  }

  Optional<Table> findLiveTable(String name) {
    return tables.stream()
        .filter(table -> !table.isDropped() && SqlText.isSameName(table.getName(), name))
        .findFirst();
  }

  static Optional<Column> findLiveColumn(Table table, String name) {
    return table.getColumns().stream()
        .filter(column -> !column.isDropped() && SqlText.isSameName(column.name(), name))
        .findFirst();
  }

  /** Adds a table that has a primary key. */
  void addTable(TableInfo info) {
    List<String> names = info.getStoredColumns().stream().map(ColumnInfo::name).toList();
    List<Column> columns = new ArrayList<>();
    for (ColumnInfo column : info.getStoredColumns()) {
      columns.add(createColumn(columns.size() + 1, info, column, Value.NULL));
    }
    List<Integer> keyColumnIds =
        info.key().stream().map(column -> names.indexOf(column.name()) + 1).distinct().toList();
    tables.add(
        new Table(
            tables.size() + 1, info.name(), columns, keyColumnIds, version, Catalog.NOT_DROPPED));
  }

  void renameTable(Table table, String name) {
    replaceTable(copyTable(table, name, table.getColumns(), Catalog.NOT_DROPPED, List.of()));
  }

  void dropTable(Table table) {
    replaceTable(copyTable(table, table.getName(), table.getColumns(), version, List.of()));
  }

  void addColumn(Table table, TableInfo info, ColumnInfo column, Value defaultValue) {
    List<Column> columns = new ArrayList<>(table.getColumns());
    columns.add(createColumn(columns.size() + 1, info, column, defaultValue));
    replaceTable(copyTable(table, table.getName(), columns, Catalog.NOT_DROPPED, List.of()));
  }

  void renameColumn(Table table, Column column, String name) {
    replaceColumn(table, column, name, Catalog.NOT_DROPPED);
  }

  void dropColumn(Table table, Column column) {
    replaceColumn(table, column, column.name(), version);
  }

  /** Returns the catalog, with the constraints that {@code findConstraints} gives live tables. */
  Catalog buildCatalog(Function<Table, List<UniqueConstraint>> findConstraints) {
    for (Table table : getLiveTables()) {
      replaceTable(
          copyTable(
              table,
              table.getName(),
              table.getColumns(),
              Catalog.NOT_DROPPED,
              findConstraints.apply(table)));
    }
    return new Catalog(version, tables);
  }

  private Column createColumn(int id, TableInfo table, ColumnInfo column, Value defaultValue) {
    Collation keyCollation =
        table.key().stream()
            .filter(keyColumn -> keyColumn.name().equals(column.name()))
            .map(keyColumn -> Collation.valueOf(keyColumn.collation()))
            .findFirst()
            .orElse(Collation.BINARY);
    boolean isRowidAlias = table.hasRowidAlias() && column.isKey();
    return new Column(
        id,
        column.name(),
        column.getAffinity(),
        keyCollation,
        isRowidAlias ? StorageClass.INTEGER : column.findStrictType(),
        column.isNotNull() || column.isKey(),
        defaultValue,
        version,
        Catalog.NOT_DROPPED);
  }

  private void replaceColumn(Table table, Column column, String name, int droppedVersion) {
    List<Column> columns = new ArrayList<>(table.getColumns());
    columns.set(
        column.id() - 1,
        new Column(
            column.id(),
            name,
            column.affinity(),
            column.keyCollation(),
            column.strictType(),
            column.isNotNull(),
            column.defaultValue(),
            column.addedVersion(),
            droppedVersion));
    replaceTable(copyTable(table, table.getName(), columns, Catalog.NOT_DROPPED, List.of()));
  }

  private void replaceTable(Table table) {
    tables.set(table.getId() - 1, table);
  }

  private static Table copyTable(
      Table table,
      String name,
      List<Column> columns,
      int droppedVersion,
      List<UniqueConstraint> constraints) {
    List<Integer> keyColumnIds = table.getKeyColumns().stream().map(Column::id).toList();
    return new Table(
        table.getId(),
        name,
        columns,
        keyColumnIds,
        table.getCreatedVersion(),
        droppedVersion,
        constraints);
  }
}
