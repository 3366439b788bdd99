package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The stored data that a migration removes from one table, under the replica's present names. */
record DroppedData(Table table, List<Column> columns, boolean isWholeTable) {
  /** Returns what of {@code present} the migration to {@code target} drops. */
  static List<DroppedData> findAll(Catalog present, Catalog target) {
    List<DroppedData> drops = new ArrayList<>();
    for (Table table : present.getLiveTables()) {
      Table targetTable = target.getTable(table.getId());
      boolean isWholeTable = targetTable.getDroppedVersion() == target.getVersion();
      List<Column> columns =
          table.getColumns().stream()
              .filter(column -> !column.isDropped())
              .filter(
                  column ->
                      isWholeTable
                          || Objects.requireNonNull(targetTable.findColumn(column.id()))
                                  .droppedVersion()
                              == target.getVersion())
              .toList();
      if (!columns.isEmpty()) {
        drops.add(new DroppedData(table, columns, isWholeTable));
      }
    }
    return drops;
  }

  /** Counts the rows or values, which scans the table. */
  List<String> describeAmount(Database database) {
    String tableName = quoteIdentifier(table.getName());
    if (isWholeTable) {
      long rowCount = database.queryLong("SELECT count(*) FROM " + tableName);
      return List.of(Text.format("%,d rows of table %s", rowCount, table.getName()));
    }
    List<String> lines = new ArrayList<>();
    for (Column column : columns) {
      database.forEachRow(
          Text.format(
              "SELECT count(%1$s), sum(octet_length(%1$s)) FROM %2$s",
              quoteIdentifier(column.name()), tableName),
          row ->
              lines.add(
                  Text.format(
                      "%,d values (%,d bytes) of column %s.%s",
                      row.getLong(0), row.getLong(1), table.getName(), column.name())));
    }
    return lines;
  }

  /** Replaces the archive's table. Its columns are untyped, so values keep their storage class. */
  void copyRows(Database source, Database archive) {
    List<String> names =
        Stream.concat(table.getKeyColumns().stream(), columns.stream())
            .distinct()
            .map(column -> quoteIdentifier(column.name()))
            .toList();
    String tableName = quoteIdentifier(table.getName());
    String columnList = names.stream().collect(Collectors.joining(", "));
    archive.executeScript(
        Text.format("DROP TABLE IF EXISTS %1$s; CREATE TABLE %1$s(%2$s)", tableName, columnList));
    String parameters = String.join(", ", Collections.nCopies(names.size(), "?"));
    try (Statement insert =
        archive.prepare(Text.format("INSERT INTO %s VALUES (%s)", tableName, parameters))) {
      source.forEachRow(
          Text.format("SELECT %s FROM %s", columnList, tableName),
          row -> {
            for (int index = 0; index < names.size(); index++) {
              insert.bindValue(index + 1, row.getValue(index));
            }
            insert.execute();
          });
    }
  }
}
