package io.syncline.sim.bench.workload;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** A single-row SQL statement with its parameters, ready to bind. */
public final class RowStatement {
  private record Shape(Edit.Kind kind, String tableName, List<String> columnNames) {}

  /** Makes equal statements share one string, so that looking up a prepared one costs nothing. */
  private static final Map<Shape, String> SQL_BY_SHAPE = new ConcurrentHashMap<>();

  final String sql;
  final Value[] parameters;

  RowStatement(
      Edit.Kind kind,
      TableSpec table,
      int version,
      long rowIndex,
      long columnMask,
      IntFunction<Value> valueByColumnIndex) {
    Shape shape = new Shape(kind, table.name(), table.listColumnNames(columnMask, version));
    List<Value> key = table.createKey(rowIndex);
    sql = SQL_BY_SHAPE.computeIfAbsent(shape, absent -> createSql(shape, key.size()));
    List<Value> values = new ArrayList<>();
    for (int columnIndex : TableSpec.listColumnIndexes(columnMask)) {
      values.add(
          table
              .columns()
              .get(columnIndex)
              .convertValue(valueByColumnIndex.apply(columnIndex), version));
    }
    values.addAll(kind == Edit.Kind.INSERT ? 0 : values.size(), key);
    parameters = values.toArray(Value[]::new);
  }

  /** Returns the statement by which the author makes the edit. */
  public static RowStatement of(Edit edit) {
    int version = edit.author().schemaVersion();
    return new RowStatement(
        edit.kind(),
        edit.table(),
        version,
        edit.rowIndex(),
        edit.columnMask(),
        edit::generateValue);
  }

  /** Returns the statement that deletes the row of {@code edit}. */
  public static RowStatement ofDelete(Edit edit) {
    int version = edit.author().schemaVersion();
    return new RowStatement(
        Edit.Kind.DELETE, edit.table(), version, edit.rowIndex(), 0, edit::generateValue);
  }

  /** Binds the parameters to a statement that was prepared from {@link #sql}, and runs it. */
  void execute(Statement statement) {
    for (int index = 0; index < parameters.length; index++) {
      statement.bindValue(index + 1, parameters[index]);
    }
    statement.execute();
  }

  private static String createSql(Shape shape, int keyColumnCount) {
    List<String> names = shape.columnNames();
    String condition = joinEqualities(names.subList(0, keyColumnCount), " AND ");
    return switch (shape.kind()) {
      case INSERT -> createInsertSql(shape.tableName(), names);
      case DELETE -> "DELETE FROM " + shape.tableName() + " WHERE " + condition;
      case UPDATE ->
          Text.format(
              "UPDATE %s SET %s WHERE %s",
              shape.tableName(),
              joinEqualities(names.subList(keyColumnCount, names.size()), ", "),
              condition);
    };
  }

  static String createInsertSql(String tableName, List<String> columnNames) {
    String placeholders = String.join(", ", Collections.nCopies(columnNames.size(), "?"));
    return Text.format(
        "INSERT INTO %s (%s) VALUES (%s)", tableName, String.join(", ", columnNames), placeholders);
  }

  private static String joinEqualities(List<String> columnNames, String separator) {
    return columnNames.stream().map(name -> name + " = ?").collect(Collectors.joining(separator));
  }
}
