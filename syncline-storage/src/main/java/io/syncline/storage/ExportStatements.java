package io.syncline.storage;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Formats the statement that repeats one edit. {@link ExportedEdit} parses it. */
final class ExportStatements {
  private final Function<Value, String> valueFormatter;

  ExportStatements(Function<Value, String> valueFormatter) {
    this.valueFormatter = valueFormatter;
  }

  /** An existing row gets only the values of {@code updatedColumns}. */
  String formatInsert(
      Table table, RowKey key, Map<Column, Value> values, Collection<Column> updatedColumns) {
    Map<Column, Value> row = mapKeyValues(table, key);
    row.putAll(values);
    return Text.format(
        "INSERT INTO %s(%s) VALUES (%s)\n  ON CONFLICT(%s) DO %s;",
        quoteName(table),
        joinColumns(row.keySet(), ExportStatements::quoteName, ", "),
        joinColumns(
            row.keySet(),
            column -> valueFormatter.apply(Objects.requireNonNull(row.get(column))),
            ", "),
        joinColumns(table.getKeyColumns(), ExportStatements::quoteName, ", "),
        updatedColumns.isEmpty()
            ? "NOTHING"
            : "UPDATE SET "
                + joinColumns(
                    updatedColumns,
                    column -> quoteName(column) + " = excluded." + quoteName(column),
                    ", "));
  }

  String formatDelete(Table table, RowKey key) {
    return Text.format(
        "DELETE FROM %s WHERE %s;", quoteName(table), formatKeyCondition(table, key));
  }

  String formatUpdate(Table table, RowKey key, Map<Column, Value> values) {
    return Text.format(
        "UPDATE %s SET %s WHERE %s;",
        quoteName(table), formatEqualities(values, ", "), formatKeyCondition(table, key));
  }

  private String formatKeyCondition(Table table, RowKey key) {
    return formatEqualities(mapKeyValues(table, key), " AND ");
  }

  private String formatEqualities(Map<Column, Value> values, String separator) {
    return joinColumns(
        values.keySet(),
        column ->
            quoteName(column)
                + " = "
                + valueFormatter.apply(Objects.requireNonNull(values.get(column)))
                + (column.keyCollation() == Collation.BINARY
                    ? ""
                    : " COLLATE " + column.keyCollation()),
        separator);
  }

  static Map<Column, Value> mapKeyValues(Table table, RowKey key) {
    Map<Column, Value> values = new LinkedHashMap<>();
    key.toStoredKey(table)
        .getValues()
        .forEach(value -> values.put(table.getKeyColumns().get(values.size()), value));
    return values;
  }

  static String joinColumns(
      Collection<Column> columns, Function<Column, String> formatter, String separator) {
    return columns.stream().map(formatter).collect(Collectors.joining(separator));
  }

  static String quoteName(Table table) {
    return SqlText.quoteIdentifier(table.getName());
  }

  static String quoteName(Column column) {
    return SqlText.quoteIdentifier(column.name());
  }
}
