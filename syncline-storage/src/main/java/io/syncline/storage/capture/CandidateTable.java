package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The helper table in which BEFORE triggers evaluate a row, because NEW and OLD lack the columns'
 * affinities. Row 1 holds the new values. Row 2 holds the old values of an update, or an insert's
 * values under the explicit key -1, which a trigger cannot tell from an omitted key.
 */
final class CandidateTable {
  static final String ID = "_syncline_id";

  private final CapturedTable table;
  private final String name;
  private final List<ColumnDefinition> columns;
  private final boolean isKeyIndexed;

  CandidateTable(CapturedTable table, List<UniqueIndex> indexes) {
    this.table = table;
    name = table.getObjectName("candidate");
    List<ColumnDefinition> inputs =
        indexes.stream().flatMap(index -> index.findInputColumns().stream()).toList();
    isKeyIndexed = inputs.stream().anyMatch(this::isAssignedKey);
    Set<String> names = new HashSet<>();
    inputs.forEach(column -> names.add(SqlText.foldCase(column.name())));
    table.table().getKeyColumns().forEach(column -> names.add(SqlText.foldCase(column.name())));
    columns =
        table.definition().columns().stream()
            .filter(column -> names.contains(SqlText.foldCase(column.name())))
            .toList();
  }

  String getName() {
    return name;
  }

  /** Returns whether an index reads the INTEGER PRIMARY KEY, which must then be assigned first. */
  boolean isKeyIndexed() {
    return isKeyIndexed;
  }

  /** SQLite computes a generated column of NEW only from columns that some trigger reads. */
  boolean isNeededBy(UniqueIndex index) {
    return index.findInputColumns().stream()
        .anyMatch(
            input ->
                !index.isPlain()
                    || isAssignedKey(input)
                    || input.hasConstraint(Constraint.Kind.GENERATED));
  }

  String createTable() {
    return Text.format(
        "CREATE TABLE %1$s(%2$s INTEGER PRIMARY KEY,%3$s); INSERT INTO %1$s(%2$s) VALUES(1),(2)",
        name, ID, columns.stream().map(this::declareColumn).collect(Collectors.joining(",")));
  }

  /** Returns the statements with which a trigger stores the key and what the indexes read. */
  List<String> storeIndexedValues(boolean isInsert) {
    String storeNew = updateRow(1, assignColumns(true, isInsert));
    return isInsert && !isKeyIndexed
        ? List.of(storeNew)
        : List.of(storeNew, updateRow(2, assignColumns(isInsert, false)));
  }

  /** Returns the default that REPLACE stores for NULL after the BEFORE triggers, or no tokens. */
  static List<Token> getNullReplacement(ColumnDefinition column) {
    return column
        .findConstraint(Constraint.Kind.DEFAULT)
        .filter(unused -> column.hasConstraint(Constraint.Kind.NOT_NULL))
        .map(Constraint::operand)
        .orElse(List.of());
  }

  /** Returns the value that {@code column} has if the row of a BEFORE trigger is stored. */
  static String predictValue(CapturedTable table, ColumnDefinition column) {
    String value = "NEW." + quoteIdentifier(column.name());
    List<Token> replacement = getNullReplacement(column);
    if (replacement.isEmpty()) {
      return value;
    }
    Token first = replacement.get(0);
    boolean isUnquotedText =
        replacement.size() == 1
            && first.isIdentifier()
            && !first.matchesAny(
                "NULL", "TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP");
    return Text.format(
        "ifnull(%s,%s)",
        value,
        isUnquotedText
            ? SqlText.quoteString(first.getName())
            : SqlText.getSource(table.definition().sql(), replacement));
  }

  private String updateRow(int id, String assignments) {
    return Text.format("UPDATE %s SET %s WHERE %s=%d", name, assignments, ID, id);
  }

  private String assignColumns(boolean isNew, boolean isBeforeInsert) {
    List<String> assignments = new ArrayList<>();
    for (ColumnDefinition column : columns) {
      String columnName = quoteIdentifier(column.name());
      String value = isNew ? predictValue(table, column) : "OLD." + columnName;
      assignments.add(
          columnName + "=" + (isBeforeInsert && isAssignedKey(column) ? predictKey(value) : value));
    }
    return String.join(",", assignments);
  }

  /** Unless an index reads the key, any value that no row has can stand for the assigned one. */
  private String predictKey(String newKey) {
    AssignedKeys keys = new AssignedKeys(table);
    return isKeyIndexed
        ? keys.getFinalKey()
        : Text.format(
            "iif(%s,%d.5,%s)", keys.getAssignmentTest(), KeyLayout.MIN_ASSIGNED_KEY, newKey);
  }

  private boolean isAssignedKey(ColumnDefinition column) {
    return table.rowidKind() == RowidKind.KEY
        && SqlText.isSameName(column.name(), table.table().getKeyColumns().get(0).name());
  }

  private String declareColumn(ColumnDefinition column) {
    String type =
        table.table().getLiveColumns().stream()
            .filter(stored -> SqlText.isSameName(stored.name(), column.name()))
            .map(stored -> stored.affinity().name())
            .findFirst()
            .orElseGet(() -> getGeneratedColumnType(column));
    String collation =
        column
            .findConstraint(Constraint.Kind.COLLATE)
            .map(constraint -> " COLLATE " + constraint.operand().get(0).text())
            .orElse("");
    return quoteIdentifier(column.name()) + " " + type + collation;
  }

  private static String getGeneratedColumnType(ColumnDefinition column) {
    int typeEnd = column.tokens().indexOf(column.constraints().get(0).tokens().get(0));
    return column.tokens().subList(1, typeEnd).stream()
        .filter(token -> !token.matches("ANY"))
        .map(Token::text)
        .collect(Collectors.joining(" "));
  }
}
