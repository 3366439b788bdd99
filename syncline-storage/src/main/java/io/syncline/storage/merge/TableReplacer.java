package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Makes a table equal to the one in the attached database {@code snapshot}. It writes only the rows
 * that differ.
 */
final class TableReplacer {
  private final Database database;
  private final Table table;
  private final List<Column> columns;

  TableReplacer(Database database, Table table) {
    this.database = database;
    this.table = table;
    columns =
        Stream.concat(table.getKeyColumns().stream(), table.getCellColumns().stream())
            .distinct()
            .toList();
  }

  /** Adds the changed keys to {@code result}. */
  void replaceRows(MergeResult result) {
    String name = SqlText.quoteIdentifier(table.getName());
    String isSameKey =
        table.getKeyColumns().stream()
            .map(
                column ->
                    Text.format(
                        "own.%1$s = other.%1$s COLLATE %2$s",
                        quoteName(column), column.keyCollation()))
            .collect(Collectors.joining(" AND "));
    changeRows(
        Text.format(
            "DELETE FROM main.%1$s AS own WHERE NOT EXISTS (SELECT 1 FROM snapshot.%1$s AS other WHERE %2$s)",
            name, isSameKey),
        result);
    if (!table.getCellColumns().isEmpty()) {
      String assignments =
          table.getCellColumns().stream()
              .map(column -> Text.format("%1$s = other.%1$s", quoteName(column)))
              .collect(Collectors.joining(", "));
      changeRows(
          Text.format(
              "UPDATE main.%1$s AS own SET %2$s FROM snapshot.%1$s AS other WHERE %3$s AND NOT %4$s",
              name, assignments, isSameKey, formatEquality()),
          result);
    }
    changeRows(
        Text.format(
            "INSERT INTO main.%1$s(%2$s) SELECT %2$s FROM snapshot.%1$s AS other WHERE NOT EXISTS (SELECT 1 FROM main.%1$s AS own WHERE %3$s)",
            name, joinNames(columns), isSameKey),
        result);
  }

  /**
   * SQL equates 1 with 1.0 and 0.0 with -0.0, so the types are compared too and a real zero counts
   * as different. A CASE has no depth limit, which a conjunction over a wide table would exceed.
   */
  private String formatEquality() {
    return columns.stream()
        .map(
            column ->
                Text.format(
                    """
                WHEN own.%1$s IS NOT other.%1$s COLLATE BINARY OR typeof(own.%1$s) != typeof(other.%1$s)
                  OR (typeof(own.%1$s) = 'real' AND own.%1$s = 0) THEN 0""",
                    quoteName(column)))
        .collect(Collectors.joining(" ", "CASE ", " ELSE 1 END"));
  }

  private void changeRows(String sql, MergeResult result) {
    database.forEachRow(
        sql + " RETURNING " + joinNames(table.getKeyColumns()),
        row -> result.addChangedKeys(table, Stream.of(readKey(row))));
  }

  private RowKey readKey(Statement row) {
    return RowKey.of(
        table, IntStream.range(0, table.getKeyColumns().size()).mapToObj(row::getValue).toList());
  }

  private static String joinNames(List<Column> namedColumns) {
    return namedColumns.stream().map(TableReplacer::quoteName).collect(Collectors.joining(", "));
  }

  private static String quoteName(Column column) {
    return SqlText.quoteIdentifier(column.name());
  }
}
