package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.Text;
import io.syncline.core.schema.Column;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates the objects that enforce one UNIQUE constraint on local writes.
 *
 * <p>A trigger cannot read the statement's conflict clause, but its own statements inherit it. On a
 * duplicate it therefore inserts a conflicting row into a one-row <i>probe</i> table: ABORT, FAIL
 * and ROLLBACK raise SQLite's own error, IGNORE changes no row, and REPLACE changes one.
 */
final class UniqueTriggers {
  private final UniqueIndex index;
  private final CapturedTable table;
  private final String name;
  private final String probeTable;
  private final String probeColumn;

  /** Holds NEW while expressions are evaluated, because NEW lacks the columns' affinities. */
  private final String candidateTable;

  private final List<ColumnDefinition> inputColumns;

  UniqueTriggers(UniqueIndex index, int indexNumber) {
    this.index = index;
    table = index.table();
    name = "unique_" + indexNumber;
    probeTable = table.getObjectName(name);
    probeColumn = quoteIdentifier(index.getDescription());
    candidateTable = table.getObjectName(name + "_candidate");
    inputColumns = index.findInputColumns();
  }

  List<String> createHelperObjects() {
    List<String> statements = new ArrayList<>();
    statements.add(
        Text.format(
            "CREATE TABLE %s(id INTEGER PRIMARY KEY ON CONFLICT IGNORE, %s UNIQUE ON CONFLICT %s)",
            probeTable, probeColumn, index.constraint().conflictAction()));
    statements.add(Text.format("INSERT INTO %s VALUES(1, 1)", probeTable));
    if (needsCandidateTable()) {
      statements.add(
          Text.format("CREATE TABLE %s(%s)", candidateTable, listInputs(this::declareColumn)));
    }
    return statements;
  }

  List<String> createTriggers() {
    String isDuplicate = Text.format("EXISTS(%s)", selectRows("NOT " + table.matchKey("t", "NEW")));
    // If the key exists, the insert can still become an upsert's update, which has its own check.
    // The probe's id column then tests for REPLACE without raising an error.
    String canBeUpsert =
        isKeyReplacedByDefault()
            ? "0"
            : Text.format(
                "EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
                table.getQuotedName(), table.matchKey("t", "NEW"));
    // A row that keeps its value stays editable even if a merge has duplicated that value.
    String isNewDuplicate =
        Text.format(
            "NOT EXISTS(%s) AND EXISTS(%s)",
            selectRows(table.matchKey("t", "OLD")), selectRows("1"));
    Stream<String> updatedNames = inputColumns.stream().map(ColumnDefinition::name);
    if (table.rowidKind() == RowidKind.KEY) {
      updatedNames = Stream.concat(updatedNames, table.streamRowidNames());
    }
    String updateEvent =
        inputColumns.isEmpty()
            ? "BEFORE UPDATE"
            : updatedNames
                .map(SqlText::quoteIdentifier)
                .collect(Collectors.joining(",", "BEFORE UPDATE OF ", ""));
    return List.of(
        createTrigger("_insert", "BEFORE INSERT", isDuplicate, canBeUpsert),
        createTrigger("_update", updateEvent, isNewDuplicate, "0"));
  }

  private String createTrigger(
      String suffix, String event, String isDuplicate, String canBeUpsert) {
    // A plain index is tested once in WHEN. The candidate table must be filled in the body first.
    String guard = needsCandidateTable() ? isDuplicate : "1";
    String isRefusable = Text.format("%s AND NOT %s", guard, canBeUpsert);
    List<String> body = new ArrayList<>();
    if (needsCandidateTable()) {
      body.add("DELETE FROM " + candidateTable);
      body.add(
          Text.format(
              "INSERT INTO %s VALUES(%s)",
              candidateTable, listInputs(column -> "NEW." + quoteIdentifier(column.name()))));
    }
    body.add(
        Text.format(
            "INSERT INTO %1$s SELECT iif(%2$s, 1, NULL), 1 WHERE %3$s",
            probeTable, canBeUpsert, guard));
    body.add("SELECT RAISE(IGNORE) WHERE changes() = 0 AND " + isRefusable);
    // The replacement took a new id, which the next probe of the id column must conflict with.
    // Selecting the row by id saves a temporary table for each execution.
    body.add(
        Text.format(
            "UPDATE %1$s SET id = 1 WHERE changes() = 1 AND id = (SELECT max(id) FROM %1$s)",
            probeTable));
    body.add(
        Text.format(
            "DELETE FROM %s WHERE changes() = 1 AND (%s) IN (%s)",
            table.getQuotedName(),
            String.join(",", getCollatedKey(table.getQuotedName())),
            selectRows("NOT " + table.matchKey("t", "NEW"))));
    List<String> conditions = new ArrayList<>(List.of(AssignedKeys.IS_NOT_MARKER));
    if (!needsCandidateTable()) {
      conditions.add(isDuplicate);
    }
    return table.createTrigger(name + suffix, event, String.join(" AND ", conditions), body);
  }

  /** Returns a query for the keys of the rows {@code t} that have the new row's unique value. */
  private String selectRows(String condition) {
    return Text.format(
        "SELECT %s FROM %s%s AS t WHERE %s AND %s",
        String.join(",", table.getKeyValues("t")),
        needsCandidateTable() ? candidateTable + " AS candidate CROSS JOIN " : "",
        table.getQuotedName(),
        index.matchRows("t", needsCandidateTable() ? "candidate" : "NEW"),
        condition);
  }

  private List<String> getCollatedKey(String qualifier) {
    return table.table().getKeyColumns().stream()
        .map(
            column ->
                CapturedTable.qualifyColumn(qualifier, column)
                    + " COLLATE "
                    + column.keyCollation().name())
        .toList();
  }

  /** SQLite computes a generated column of NEW only from columns that some trigger reads. */
  private boolean needsCandidateTable() {
    return !inputColumns.isEmpty()
        && (!index.isPlain()
            || inputColumns.stream()
                .anyMatch(column -> column.hasConstraint(Constraint.Kind.GENERATED)));
  }

  private boolean isKeyReplacedByDefault() {
    return table.definition().getConstraints(Constraint.Kind.PRIMARY_KEY).stream()
        .anyMatch(constraint -> constraint.conflictAction().equals("replace"));
  }

  private String declareColumn(ColumnDefinition column) {
    String type =
        table.table().getColumns().stream()
            .filter(
                stored -> !stored.isDropped() && SqlText.isSameName(stored.name(), column.name()))
            .map(Column::affinity)
            .map(Enum::name)
            .findFirst()
            .orElse("");
    String collation =
        column
            .findConstraint(Constraint.Kind.COLLATE)
            .map(constraint -> " COLLATE " + constraint.operand().get(0).text())
            .orElse("");
    return quoteIdentifier(column.name()) + " " + type + collation;
  }

  private String listInputs(Function<ColumnDefinition, String> format) {
    return inputColumns.stream().map(format).collect(Collectors.joining(","));
  }
}
