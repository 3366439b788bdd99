package io.syncline.sim.history;

import static java.util.stream.Collectors.joining;

import io.syncline.core.util.Text;
import java.util.List;
import java.util.Optional;

/**
 * Generates application triggers. A trigger writes only to a table with a lower id, or to a column
 * of its own table with a higher id than the column that fires it, so recursion terminates.
 */
final class TriggerGenerator {
  private final RandomSource random;
  private final SchemaDraft draft;

  TriggerGenerator(RandomSource random, SchemaDraft draft) {
    this.random = random;
    this.draft = draft;
  }

  /**
   * Returns what follows the name in CREATE TRIGGER, or empty if the schema lacks what the chosen
   * kind of trigger needs.
   */
  Optional<String> generateDefinition(TableDefinition table) {
    return switch (random.nextInt(0, 4)) {
      case 0, 1 -> generateSelfUpdate(table);
      case 2, 3 -> generateWriteToOtherTable(table);
      default -> generateRaise(table);
    };
  }

  /** The {@code last_update} idiom: the trigger rewrites the row that fired it. */
  private Optional<String> generateSelfUpdate(TableDefinition table) {
    List<ColumnDefinition> columns = table.valueColumns();
    if (columns.size() < 2) {
      return Optional.empty();
    }
    String event =
        random.nextBoolean(50) ? "INSERT" : "UPDATE OF " + draft.referenceColumn(columns.get(0));
    String keyCondition =
        table.keyColumns().stream()
            .map(column -> column.quoteName() + " = NEW." + column.quoteName())
            .collect(joining(" AND "));
    String assignment = generateAssignment(columns.get(random.nextInt(1, columns.size() - 1)));
    return Optional.of(
        Text.format(
            "AFTER %s ON %s BEGIN UPDATE %s SET %s WHERE %s; END",
            event, table.quoteName(), table.quoteName(), assignment, keyCondition));
  }

  private Optional<String> generateWriteToOtherTable(TableDefinition table) {
    return random
        .chooseIfPresent(
            draft.getTables().stream().filter(other -> other.id() < table.id()).toList())
        .map(
            target ->
                Text.format(
                    "%s %s ON %s BEGIN %s; END",
                    random.chooseString("AFTER", "AFTER", "BEFORE"),
                    random.chooseString("INSERT", "UPDATE", "DELETE"),
                    table.quoteName(),
                    generateWrite(target)));
  }

  private String generateWrite(TableDefinition target) {
    draft.markReferenced(target.id());
    List<ColumnDefinition> keyColumns = target.keyColumns();
    if (random.nextBoolean(25)) {
      return Text.format(
          "DELETE FROM %s WHERE %s", target.quoteName(), generateAssignment(keyColumns.get(0)));
    }
    if (!target.valueColumns().isEmpty() && random.nextBoolean(50)) {
      String assignment = generateAssignment(random.chooseElement(target.valueColumns()));
      return Text.format("UPDATE %s SET %s", target.quoteName(), assignment);
    }
    String keyValues =
        target.assignsKeys() ? "NULL" : SqlText.formatList(keyColumns, this::generateLiteral);
    return Text.format(
        "INSERT OR %s INTO %s(%s) VALUES (%s)",
        random.chooseString("IGNORE", "REPLACE"),
        target.quoteName(),
        SqlText.formatNames(keyColumns),
        keyValues);
  }

  /** An AFTER trigger that raises IGNORE or FAIL leaves the row stored and skips later triggers. */
  private Optional<String> generateRaise(TableDefinition table) {
    ColumnDefinition column = random.chooseElement(table.getColumns());
    return Optional.of(
        Text.format(
            "%s %s ON %s WHEN NEW.%s BEGIN SELECT RAISE(%s); END",
            random.chooseString("BEFORE", "AFTER"),
            random.chooseString("INSERT", "UPDATE"),
            table.quoteName(),
            generateAssignment(column),
            random.chooseString("IGNORE", "FAIL, 'rejected'", "ABORT, 'rejected'")));
  }

  /** Returns {@code column = literal}, which is valid as an assignment and as a condition. */
  private String generateAssignment(ColumnDefinition column) {
    return draft.referenceColumn(column) + " = " + generateLiteral(column);
  }

  private String generateLiteral(ColumnDefinition column) {
    return column.type().chooseValue(random).toString();
  }
}
