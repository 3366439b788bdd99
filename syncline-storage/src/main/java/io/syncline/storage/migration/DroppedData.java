package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.row.DroppedInputs;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** The stored data that a migration removes from one table, under the replica's present names. */
public record DroppedData(Table table, List<Column> columns, boolean isWholeTable) {
  /** Returns what of {@code present} the migration to {@code target} drops. */
  public static List<DroppedData> findAll(Catalog present, Catalog target) {
    List<DroppedData> drops = new ArrayList<>();
    for (Table table : present.getLiveTables()) {
      Table targetTable = target.getTable(table.getId());
      boolean isWholeTable = targetTable.getDroppedVersion() == target.getVersion();
      List<Column> columns =
          table.getColumns().stream()
              .filter(column -> !column.isDropped())
              .filter(column -> isWholeTable || !hasSuccessor(column, targetTable))
              .toList();
      if (!columns.isEmpty()) {
        drops.add(new DroppedData(table, columns, isWholeTable));
      }
    }
    return drops;
  }

  /** Returns whether {@code column} lives on in {@code target}, perhaps converted in place. */
  private static boolean hasSuccessor(Column column, Table target) {
    ColumnLineage lineage = target.getLineage();
    return !Objects.requireNonNull(target.findColumn(column.id())).isDropped()
        // A corrected statement overwrites only some rows, which are archived singly.
        || lineage.getDerivedColumns().stream()
            .anyMatch(
                derived ->
                    derived.name().equals(column.name())
                        && lineage.isExactCopy(derived.id())
                        && derived.getSources().get(0).columnId() == column.id())
        || (lineage.isContinued(column.id())
            && lineage.getDerivedColumns().stream()
                .filter(derived -> lineage.dependsOn(derived.id(), column.id()))
                .anyMatch(
                    derived ->
                        derived.name().equals(column.name())
                            || Objects.requireNonNull(derived.derivation()).isCopy()));
  }

  /**
   * Says how long sites keep the values of each column that a transform of {@code target} reads.
   */
  public List<String> describeRetention(Catalog target) {
    BitSet inputIds =
        isWholeTable ? new BitSet() : DroppedInputs.findColumnIds(target.getTable(table.getId()));
    return columns.stream()
        .filter(
            column ->
                inputIds.stream()
                    .anyMatch(
                        id -> id == column.id() || table.getLineage().replaces(column.id(), id)))
        .map(
            column ->
                Text.format(
                    "keeps hidden copies of %s.%s for late edits: by default 10 days on present devices (longer in rows that they wrote),"
                        + " 400 days on present depots, and always at headquarters; a site that joins later stores none",
                    table.getName(), column.name()))
        .toList();
  }

  /** Counts the rows or values, which scans the table. */
  public List<String> describeAmount(Database database) {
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

  /**
   * Copies all rows between two databases. The tables' and the columns' {@code names} are quoted.
   */
  static void copyColumns(
      Database source,
      String sourceTable,
      Database target,
      String targetTable,
      List<String> names) {
    String columnList = String.join(", ", names);
    String parameters = String.join(", ", Collections.nCopies(names.size(), "?"));
    try (Statement insert =
        target.prepare(
            Text.format("INSERT INTO %s(%s) VALUES (%s)", targetTable, columnList, parameters))) {
      source.forEachRow(
          Text.format("SELECT %s FROM %s", columnList, sourceTable),
          row -> {
            for (int index = 0; index < names.size(); index++) {
              insert.bindValue(index + 1, row.getValue(index));
            }
            insert.execute();
          });
    }
  }
}
