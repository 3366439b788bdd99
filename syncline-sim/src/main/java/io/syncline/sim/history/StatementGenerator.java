package io.syncline.sim.history;

import io.syncline.core.util.Text;
import io.syncline.sim.model.SqlValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Generates INSERT, UPDATE and DELETE statements. A statement may violate a constraint. */
final class StatementGenerator {
  private final RandomSource random;
  private final TableDefinition table;
  private final int nullKeyPercent;

  /**
   * A generated statement.
   *
   * @param insertsEveryChangedRow whether each row in its change count is an INSERT edit, even a
   *     row that replaces an identical one and so leaves no difference in the table
   */
  record GeneratedStatement(String sql, boolean insertsEveryChangedRow) {}

  private StatementGenerator(RandomSource random, TableDefinition table, int nullKeyPercent) {
    this.nullKeyPercent = nullKeyPercent;
    this.random = random;
    this.table = table;
  }

  static GeneratedStatement generateStatement(RandomSource random, SchemaVersion schema) {
    StatementGenerator generator =
        new StatementGenerator(random, random.chooseElement(schema.tables()), 2);
    if (!schema.hasIndirectWrites() && random.nextBoolean(1)) {
      return generator.createStatement(generator.generateBulkInsert(), true);
    }
    return switch (random.nextInt(0, 9)) {
      case 0, 1, 2 -> generator.createStatement(generator.generateInsert(), true);
      case 3 -> generator.createStatement(generator.generateUpsert(), false);
      case 4 -> generator.createStatement(generator.generateDelete(), false);
      case 5 -> generator.createStatement(generator.generateKeyUpdate(), false);
      default -> generator.createStatement(generator.generateValueUpdate(), false);
    };
  }

  /** Generates an insert of explicit keys that also runs on a database without Syncline. */
  static String generateInitialInsert(RandomSource random, TableDefinition table) {
    return new StatementGenerator(random, table, 0).formatInsert(" OR IGNORE", table.getColumns());
  }

  private GeneratedStatement createStatement(String sql, boolean insertsEveryChangedRow) {
    return new GeneratedStatement(sql, insertsEveryChangedRow);
  }

  private String generateInsert() {
    return formatInsert(chooseConflictClause(), chooseInsertColumns());
  }

  /** Inserts enough rows to fill several blocks of row clocks. Triggers would make it quadratic. */
  private String generateBulkInsert() {
    return Text.format(
        "INSERT OR REPLACE INTO %s(%s) WITH series(value) AS"
            + " (SELECT %d UNION ALL SELECT value + %d FROM series LIMIT %d) SELECT %s FROM series",
        table.quoteName(),
        SqlText.formatNames(table.keyColumns()),
        random.nextInt(-20, 100),
        random.nextInt(1, 3),
        random.nextInt(40, 120),
        SqlText.formatList(
            table.keyColumns(),
            column -> column.type() == ColumnType.BLOB ? "CAST(value AS BLOB)" : "value"));
  }

  private String generateUpsert() {
    String insert = formatInsert("", chooseInsertColumns());
    if (table.valueColumns().isEmpty()) {
      return insert + " ON CONFLICT DO NOTHING";
    }
    String column = random.chooseElement(table.valueColumns()).quoteName();
    return Text.format(
        "%s ON CONFLICT(%s) DO UPDATE SET %s = excluded.%s",
        insert, SqlText.formatNames(table.keyColumns()), column, column);
  }

  private List<ColumnDefinition> chooseInsertColumns() {
    List<ColumnDefinition> columns = new ArrayList<>(random.chooseSubset(table.valueColumns(), 75));
    if (!table.assignsKeys() || columns.isEmpty() || random.nextBoolean(60)) {
      columns.addAll(table.keyColumns());
    }
    return columns;
  }

  private String formatInsert(String conflictClause, List<ColumnDefinition> columns) {
    List<String> rows =
        IntStream.range(0, random.nextInt(1, 3))
            .mapToObj(index -> "(" + SqlText.formatList(columns, this::generateLiteral) + ")")
            .toList();
    return Text.format(
        "INSERT%s INTO %s(%s) VALUES %s",
        conflictClause, table.quoteName(), SqlText.formatNames(columns), String.join(", ", rows));
  }

  private String generateDelete() {
    return "DELETE FROM " + table.quoteName() + generateWhereClause();
  }

  private String generateKeyUpdate() {
    ColumnDefinition keyColumn = random.chooseElement(table.keyColumns());
    String target =
        table.rowid() != TableDefinition.Rowid.ABSENT && random.nextBoolean(25)
            ? random.chooseString("rowid", "_rowid_", "oid")
            : keyColumn.quoteName();
    List<String> assignments = new ArrayList<>();
    boolean isRowid = !target.equals(keyColumn.quoteName());
    assignments.add(target + " = " + (isRowid ? random.nextInt(1, 4) : generateLiteral(keyColumn)));
    random.chooseSubset(table.valueColumns(), 20).stream()
        .map(this::generateAssignment)
        .forEach(assignments::add);
    return formatUpdate(String.join(", ", assignments));
  }

  private String generateValueUpdate() {
    if (table.valueColumns().isEmpty()) {
      return generateKeyUpdate();
    }
    List<ColumnDefinition> columns = random.shuffleElements(table.valueColumns());
    return formatUpdate(
        SqlText.formatList(
            columns.subList(0, random.nextInt(1, Math.min(3, columns.size()))),
            this::generateAssignment));
  }

  private String formatUpdate(String assignments) {
    return Text.format(
        "UPDATE%s %s SET %s%s",
        chooseConflictClause(), table.quoteName(), assignments, generateWhereClause());
  }

  /** Assigns a literal, or occasionally a column, which may be {@code column} itself. */
  private String generateAssignment(ColumnDefinition column) {
    String expression =
        random.nextBoolean(12)
            ? random.chooseElement(table.getColumns()).quoteName()
            : generateLiteral(column);
    return column.quoteName() + " = " + expression;
  }

  /** Selects all rows, or rows by position, which also reaches keys that the database assigned. */
  private String generateWhereClause() {
    String key = SqlText.formatNames(table.keyColumns());
    return random.chooseOrOmit(
        85,
        Text.format(
            " WHERE (%s) IN (SELECT %s FROM %s ORDER BY %s%s LIMIT %s OFFSET %s)",
            key,
            key,
            table.quoteName(),
            key,
            random.chooseOrOmit(30, " DESC"),
            random.chooseElement(List.of(1, 1, 1, 1, 1, 2, 40)),
            random.nextBoolean(4) ? 50 : random.chooseElement(List.of(0, 0, 1))));
  }

  private String chooseConflictClause() {
    return random.chooseString("", "", " OR REPLACE", " OR REPLACE", " OR IGNORE", " OR FAIL");
  }

  private String generateLiteral(ColumnDefinition column) {
    boolean isNull = random.nextBoolean(table.keyColumns().contains(column) ? nullKeyPercent : 20);
    return (isNull ? SqlValue.NULL : column.type().chooseValue(random)).toString();
  }
}
