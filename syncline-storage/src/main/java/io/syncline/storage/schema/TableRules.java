package io.syncline.storage.schema;

import io.syncline.core.Text;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Set;

/** Checks the key, the columns and the indexes of one table of a draft. */
final class TableRules {
  static final int MAX_COLUMN_COUNT = 1024;
  private static final Set<String> ROWID_NAMES = Set.of("rowid", "_rowid_");

  private final Database database;
  private final TableInfo table;
  private final TableDefinition definition;
  private final ExpressionRules expressionRules;
  private final Findings findings;

  TableRules(Database database, TableInfo table, Findings findings) {
    this.database = database;
    this.table = table;
    this.findings = findings;
    definition =
        TableDefinition.parse(
            SchemaObject.find(database, "table", table.name()).orElseThrow().sql());
    expressionRules =
        new ExpressionRules(
            definition,
            name -> table.findColumn(name).map(ColumnInfo::isDeclaredForReals).orElse(false));
  }

  TableDefinition getDefinition() {
    return definition;
  }

  void checkNewTable() {
    if (table.key().isEmpty()) {
      findings.addObstacle(
          Text.format(
              "table %s has no primary key, so sites cannot identify its rows", table.name()),
          "declare a PRIMARY KEY, or name the table local_" + table.name());
    } else if (table.key().stream().map(IndexColumn::name).distinct().count()
        < table.key().size()) {
      findings.addObstacle("the primary key repeats a column", "list each column once");
    }
    table.columns().forEach(column -> checkColumn(column, false));
  }

  /** Checks a column of the table; {@code hasOlderRows} if any site may already hold rows. */
  void checkColumn(ColumnInfo column, boolean hasOlderRows) {
    if (table.columns().size() > MAX_COLUMN_COUNT) {
      findings.addObstacle(
          Text.format(
              "table %s has %d columns, and the limit is %d",
              table.name(), table.columns().size(), MAX_COLUMN_COUNT),
          "split it into tables that share the key");
    }
    checkColumnName(column);
    checkDefaultFunctions(column);
    if (column.isGenerated()) {
      checkGeneratedColumn(column, hasOlderRows);
    }
  }

  void checkColumnName(ColumnInfo column) {
    boolean isRowidAlias = table.hasRowidAlias() && column.isKey();
    if (column.name().isEmpty()
        || (ROWID_NAMES.contains(SqlText.foldCase(column.name())) && !isRowidAlias)) {
      findings.addObstacle(
          Text.format("the column name '%s' is reserved", column.name()), "rename the column");
    }
  }

  void checkIndex(IndexDefinition index, boolean hasOlderRows) {
    index.terms().forEach(term -> checkExpression(term, false, hasOlderRows));
    if (!index.predicate().isEmpty()) {
      checkExpression(index.predicate(), false, hasOlderRows);
    }
    if (Expressions.findColumnNames(index.predicate()).stream()
        .anyMatch(
            name ->
                (ROWID_NAMES.contains(name) || name.equals("oid"))
                    && table.findColumn(name).isEmpty())) {
      findings.addObstacle(
          "the index reads the rowid, which can differ between sites", "use the key column");
    }
  }

  /** SQLite resolves the functions of a DEFAULT only when a row needs it. */
  private void checkDefaultFunctions(ColumnInfo column) {
    definition
        .findColumn(column.name())
        .flatMap(stored -> stored.findConstraint(Constraint.Kind.DEFAULT))
        .map(Constraint::operand)
        .filter(operand -> operand.get(0).matches("("))
        .flatMap(
            operand ->
                ReferenceRules.findCompileError(
                    database, "SELECT " + SqlText.getSource(definition.sql(), operand)))
        .ifPresent(
            error ->
                findings.addObstacle(
                    Text.format("the default of %s fails: %s", column.name(), error),
                    "use SQLite's built-in functions, which every client has"));
  }

  private void checkGeneratedColumn(ColumnInfo column, boolean hasOlderRows) {
    List<Token> expression =
        definition
            .findColumn(column.name())
            .flatMap(generated -> generated.findConstraint(Constraint.Kind.GENERATED))
            .orElseThrow()
            .operand();
    ReferenceRules.findCompileError(
            database,
            Text.format("INSERT INTO %s DEFAULT VALUES", SqlText.quoteIdentifier(table.name())))
        .ifPresent(error -> findings.addObstacle(error, "correct the expression"));
    checkExpression(expression, column.getAffinity() == Affinity.TEXT, hasOlderRows);
    if (column.isNotNull() && (hasOlderRows || expressionRules.countStoredInputs(expression) > 1)) {
      findings.addObstacle(
          Text.format(
              "NOT NULL on the generated column %s can fail on older or merged rows",
              column.name()),
          "remove NOT NULL");
    }
  }

  private void checkExpression(List<Token> expression, boolean isTextResult, boolean hasOlderRows) {
    findings.addObstacles(
        expressionRules.findObstacles(
            findings.getLocation(), expression, isTextResult, hasOlderRows));
  }
}
