package io.syncline.sim.history;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The rows of all replicated tables. Each row maps the generator's column ids to values. */
record TableContents(Map<RowId, Map<Integer, SqlValue>> rows) {
  /** Reads the tables with plain queries, by the names that {@code schema} gives them. */
  static TableContents readTables(Database database, SchemaVersion schema) {
    TableContents contents = new TableContents(new LinkedHashMap<>());
    schema.tables().forEach(table -> contents.readTable(database, table));
    return contents;
  }

  static TableContents evaluateTables(ReferenceModel model, SchemaVersion schema) {
    Map<RowId, Map<Integer, SqlValue>> rows = new LinkedHashMap<>();
    for (TableDefinition table : schema.tables()) {
      rows.putAll(model.evaluateTable(table.id(), table.getColumnDefaults()));
    }
    return new TableContents(rows);
  }

  static SqlValue convertValue(Value value) {
    return value instanceof Value.TextValue text
        ? SqlValue.ofTextBytes(text.getBytes())
        : SqlValue.of(value.toObject());
  }

  /** Throws if a row outside {@code ignoredRowIds} differs from {@code expected}. */
  void checkEquals(TableContents expected, Set<RowId> ignoredRowIds, String description) {
    Set<RowId> rowIds = new LinkedHashSet<>(rows.keySet());
    rowIds.addAll(expected.rows.keySet());
    rowIds.removeAll(ignoredRowIds);
    for (RowId rowId : rowIds) {
      if (!Objects.equals(rows.get(rowId), expected.rows.get(rowId))) {
        throw new PropertyViolationException(
            Text.format(
                "%s: %s is %s, expected %s",
                description, rowId, rows.get(rowId), expected.rows.get(rowId)));
      }
    }
  }

  private void readTable(Database database, TableDefinition table) {
    List<ColumnDefinition> columns = table.getColumns();
    database.forEachRow(
        "SELECT " + SqlText.formatNames(columns) + " FROM " + table.quoteName(),
        result -> {
          List<SqlValue> values = new ArrayList<>();
          Map<Integer, SqlValue> row = new TreeMap<>();
          for (int index = 0; index < columns.size(); index++) {
            values.add(convertValue(result.getValue(index)));
            row.put(columns.get(index).id(), values.get(index));
          }
          RowId rowId = table.createRowId(values.subList(0, table.keyColumns().size()));
          if (rowId.key().contains(SqlValue.NULL) || rows.put(rowId, row) != null) {
            throw new PropertyViolationException("NULL or duplicate primary key: " + rowId);
          }
        });
  }
}
