package io.syncline.storage.row;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Recomputes the STORED columns of rows that a client wrote. Other sites compute them with the
 * bundled SQLite, whose result can differ from the client's.
 */
public final class GeneratedValues {
  private GeneratedValues() {}

  /** Returns the update of those {@code rows} that differ. {@code database} must not capture it. */
  public static Optional<Runnable> planUpdate(Database database, Table table, List<RowState> rows) {
    return findStoredTableSql(database, table)
        .map(
            sql -> {
              List<RowKey> keys = rows.stream().map(RowState::key).toList();
              return () -> updateRows(database, table, TableDefinition.parse(sql), keys);
            });
  }

  private static void updateRows(
      Database database, Table table, TableDefinition definition, List<RowKey> keys) {
    List<String> differences = new ArrayList<>();
    Set<String> inputNames = new HashSet<>();
    for (ColumnDefinition column : definition.columns()) {
      if (column.isStoredGenerated()) {
        List<Token> expression =
            column.findConstraint(Constraint.Kind.GENERATED).orElseThrow().operand();
        inputNames.addAll(definition.findInputColumns(expression));
        // A REAL column rounds an integer above 2^53, and a comparison does not.
        differences.add(
            Text.format(
                "WHEN %1$s COLLATE BINARY IS NOT +(%2$s) AND NOT (typeof(%1$s) = 'real' AND %1$s NOT BETWEEN -9e15 AND 9e15 AND %1$s IS CAST((%2$s) AS REAL)) THEN 1",
                quoteIdentifier(column.name()), SqlText.getSource(definition.sql(), expression)));
      }
    }
    // SQLite updates an index on a generated column only if an input is assigned.
    String assignments =
        table.getLiveColumns().stream()
            .map(Column::name)
            .filter(name -> inputNames.contains(foldCase(name)))
            .map(name -> Text.format("%1$s = %1$s", quoteIdentifier(name)))
            .collect(Collectors.joining(", "));
    if (assignments.isEmpty()) {
      return;
    }
    String sql =
        Text.format(
            "UPDATE main.%s SET %s WHERE %s AND CASE %s END",
            quoteIdentifier(table.getName()),
            assignments,
            table.getKeyColumns().stream()
                .map(key -> quoteIdentifier(key.name()) + " = ? COLLATE " + key.keyCollation())
                .collect(Collectors.joining(" AND ")),
            String.join(" ", differences));
    try (Statement update = database.prepare(sql)) {
      for (RowKey key : keys) {
        TableRows.bindKey(update, table, key, 1);
        update.execute();
      }
    }
  }

  /** Returns the definition of {@code table} if it has a STORED column. */
  private static Optional<String> findStoredTableSql(Database database, Table table) {
    return database.queryFirst(
        "SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ?1 COLLATE NOCASE AND EXISTS (SELECT 1 FROM pragma_table_xinfo(?1, 'main') WHERE hidden = 3)",
        row -> row.getString(0),
        table.getName());
  }
}
