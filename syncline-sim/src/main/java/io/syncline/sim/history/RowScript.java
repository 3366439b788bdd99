package io.syncline.sim.history;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sim.model.SqlValue;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The oracle for a transform: plain SQLite runs its assignments on a table with one row.
 *
 * @param columns every column that the assignments read or write
 */
record RowScript(
    List<ColumnDefinition> columns,
    boolean isStrict,
    List<Assignment> assignments,
    ColumnDefinition resultColumn)
    implements Function<Map<Integer, SqlValue>, SqlValue> {
  /** An UPDATE of {@code target}; {@code sql} follows the keyword SET. */
  record Assignment(ColumnDefinition target, String sql) {}

  @Override
  public SqlValue apply(Map<Integer, SqlValue> sourceValues) {
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(
          Text.format(
              "CREATE TABLE t(%s)%s; INSERT INTO t VALUES (%s)",
              SqlText.formatList(columns, column -> column.formatDefinition(isStrict)),
              isStrict ? " STRICT" : "",
              SqlText.formatList(
                  columns,
                  column ->
                      sourceValues
                          .getOrDefault(column.id(), column.clauses().defaultValue())
                          .toString())));
      assignments.forEach(assignment -> runAssignment(plain, assignment));
      return plain
          .queryFirst(
              "SELECT " + resultColumn.quoteName() + " FROM t",
              row -> TableContents.convertValue(row.getValue(0)))
          .orElseThrow();
    }
  }

  /** An expression that fails on a late value gives the column's default. */
  private static void runAssignment(Database plain, Assignment assignment) {
    try {
      plain.executeScript("UPDATE t SET " + assignment.sql());
    } catch (StorageException e) {
      if (!TransactionRunner.isRejection(e) && !e.toString().contains("integer overflow")) {
        throw e;
      }
      ColumnDefinition target = assignment.target();
      plain.executeScript(
          "UPDATE t SET " + target.quoteName() + " = " + target.clauses().defaultValue());
    }
  }
}
