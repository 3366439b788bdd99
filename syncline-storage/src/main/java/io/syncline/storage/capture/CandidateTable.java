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
 * The helper table in which {@link UniqueTriggers} evaluate a row, because NEW and OLD lack the
 * columns' affinities. Row 1 holds the new values, and row 2 the old values of an update.
 */
final class CandidateTable {
  static final String ID = "_syncline_id";

  private final CapturedTable table;
  private final String name;
  private final List<ColumnDefinition> indexedColumns;
  private final List<ColumnDefinition> columns;
  private final List<Constraint> checks;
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
    indexedColumns = findColumns(names);
    checks =
        table.definition().getConstraints(Constraint.Kind.CHECK).stream()
            .filter(
                check ->
                    !SqlText.getSource(table.definition().sql(), check.operand())
                        .equals(AssignedKeys.IS_NOT_MARKER))
            .toList();
    for (Constraint check : checks) {
      names.addAll(table.definition().findInputColumns(check.operand()));
    }
    columns = findColumns(names);
  }

  private List<ColumnDefinition> findColumns(Set<String> foldedNames) {
    return table.definition().columns().stream()
        .filter(column -> foldedNames.contains(SqlText.foldCase(column.name())))
        .toList();
  }

  String getName() {
    return name;
  }

  /** Returns whether an index reads the INTEGER PRIMARY KEY, which must then be assigned first. */
  boolean isKeyIndexed() {
    return isKeyIndexed;
  }

  boolean hasChecks() {
    return !checks.isEmpty();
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
  List<String> storeIndexedValues(boolean isInsert, boolean isBefore) {
    String storeNew = updateRow(1, assignColumns(indexedColumns, "NEW", isInsert && isBefore));
    return isInsert
        ? List.of(storeNew)
        : List.of(storeNew, updateRow(2, assignColumns(indexedColumns, "OLD", false)));
  }

  /** Returns the statement with which a BEFORE trigger also stores what the CHECKs read. */
  String storeCheckedValues(boolean isInsert) {
    return updateRow(1, assignColumns(columns, "NEW", isInsert));
  }

  /** Returns the condition that the stored new values pass every CHECK. */
  String createCheckTest() {
    List<String> terms =
        checks.stream()
            .map(check -> "ifnull((" + table.qualifyExpression(check.operand(), "n") + "),1)")
            .toList();
    return terms.isEmpty()
        ? "1"
        : Text.format(
            "(SELECT %s FROM %s AS n WHERE %s=1)", CapturedTable.joinTerms("AND", terms), name, ID);
  }

  private String updateRow(int id, String assignments) {
    return Text.format("UPDATE %s SET %s WHERE %s=%d", name, assignments, ID, id);
  }

  private String assignColumns(
      List<ColumnDefinition> assignedColumns, String qualifier, boolean isBeforeInsert) {
    List<String> assignments = new ArrayList<>();
    for (ColumnDefinition column : assignedColumns) {
      String columnName = quoteIdentifier(column.name());
      String value = qualifier + "." + columnName;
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
