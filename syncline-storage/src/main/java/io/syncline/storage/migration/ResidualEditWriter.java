package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes residual edits into one table, whose replicated triggers and capture are removed. */
final class ResidualEditWriter {
  private final Database database;
  private final Table table;
  private final String tableName;
  private final String keyCondition;
  private final List<Column> columns;

  private final String deleteSql;
  private final String insertSql;
  private final Map<Set<Integer>, String> updateSqlByColumnIds = new HashMap<>();

  ResidualEditWriter(Database database, Table table) {
    this.database = database;
    this.table = table;
    tableName = "main." + quoteIdentifier(table.getName());
    keyCondition =
        table.getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()) + " = ? COLLATE " + column.keyCollation())
            .collect(Collectors.joining(" AND ", " WHERE ", ""));
    columns = table.getColumns().stream().filter(column -> !column.isDropped()).toList();
    deleteSql = "DELETE FROM " + tableName + keyCondition;
    insertSql =
        Text.format(
            "INSERT OR ABORT INTO %s(%s) VALUES (%s)",
            tableName,
            columns.stream()
                .map(column -> quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ")),
            String.join(", ", Collections.nCopies(columns.size(), "?")));
  }

  /** Returns false for an UPDATE of a row that was deleted after the edit was computed. */
  boolean writeEdit(ResidualEdit edit) {
    if (edit.operation() == ResidualEdit.Operation.UPDATE) {
      String sql =
          updateSqlByColumnIds.computeIfAbsent(edit.values().keySet(), this::createUpdateSql);
      Object[] parameters =
          Stream.concat(edit.values().values().stream(), edit.key().stream()).toArray();
      return database.execute(sql, parameters) > 0;
    }
    database.execute(deleteSql, edit.key().toArray());
    if (edit.operation() == ResidualEdit.Operation.INSERT) {
      database.execute(insertSql, columns.stream().map(column -> getValue(edit, column)).toArray());
    }
    return true;
  }

  private Value getValue(ResidualEdit edit, Column column) {
    Value value = edit.values().get(column.id());
    return value != null ? value : edit.key().get(table.getKeyColumns().indexOf(column));
  }

  private String createUpdateSql(Set<Integer> columnIds) {
    return columns.stream()
        .filter(column -> columnIds.contains(column.id()))
        .map(column -> quoteIdentifier(column.name()) + " = ?")
        .collect(Collectors.joining(", ", "UPDATE OR ABORT " + tableName + " SET ", keyCondition));
  }
}
