package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The structure of a CREATE TABLE statement. Token offsets refer to {@code sql}. */
public record TableDefinition(
    String sql, List<ColumnDefinition> columns, List<Constraint> tableConstraints) {
  /**
   * Parses a CREATE TABLE statement with a column list.
   *
   * @throws SqlSyntaxException if {@code sql} has another form
   */
  public static TableDefinition parse(String sql) {
    List<ColumnDefinition> columns = new ArrayList<>();
    List<Constraint> tableConstraints = new ArrayList<>();
    for (List<Token> item : SqlStatement.parse(sql).skipObjectName().readList()) {
      TokenCursor cursor = new TokenCursor(item);
      if (!Constraint.isAtTableConstraint(cursor)) {
        columns.add(ColumnDefinition.parse(item));
        continue;
      }
      // The comma between table constraints is optional.
      while (cursor.hasNext()) {
        tableConstraints.add(Constraint.parse(cursor));
      }
    }
    return new TableDefinition(sql, List.copyOf(columns), List.copyOf(tableConstraints));
  }

  /** Returns the column and table constraints of the given kind, in source order. */
  public List<Constraint> getConstraints(Constraint.Kind kind) {
    return Stream.concat(
            columns.stream().flatMap(column -> column.constraints().stream()),
            tableConstraints.stream())
        .filter(constraint -> constraint.kind() == kind)
        .toList();
  }

  /** Returns the column with the given name in any letter case. */
  public Optional<ColumnDefinition> findColumn(String name) {
    return columns.stream().filter(column -> SqlText.isSameName(column.name(), name)).findFirst();
  }

  /**
   * Returns the case-folded names of the columns that {@code expression} reads, directly or through
   * generated columns, which are included.
   */
  public SortedSet<String> findInputColumns(List<Token> expression) {
    SortedSet<String> names = new TreeSet<>();
    List<String> pendingNames = new ArrayList<>(Expressions.findColumnNames(expression));
    while (!pendingNames.isEmpty()) {
      String name = pendingNames.remove(pendingNames.size() - 1);
      Optional<ColumnDefinition> column = findColumn(name);
      if (column.isPresent() && names.add(name)) {
        column
            .flatMap(definition -> definition.findConstraint(Constraint.Kind.GENERATED))
            .ifPresent(
                generated -> pendingNames.addAll(Expressions.findColumnNames(generated.operand())));
      }
    }
    return names;
  }
}
