package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Makes a transform evaluate the fallible generated columns and index expressions that read its
 * result. A late value that they reject then fails the transform, which lists the edit.
 */
final class TransformGuards {
  private final TableLineage table;
  private final Table previous;
  private final RowExpressions expressions;
  private final ExpressionRules rules;
  private final Diagnostics diagnostics;

  private TransformGuards(
      TableLineage table, Table previous, ExpressionEvaluator evaluator, Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    this.table = table;
    this.previous = previous;
    expressions = new RowExpressions(evaluator, table, table.getName(), false);
    rules = new ExpressionRules(table.getDefinition());
  }

  /** Call after the file's last statement, for a {@code table} that continues {@code previous}. */
  static void addGuards(
      TableLineage table,
      Table previous,
      DraftObjects draft,
      ExpressionEvaluator evaluator,
      Diagnostics diagnostics) {
    TransformGuards guards = new TransformGuards(table, previous, evaluator, diagnostics);
    table
        .getDefinition()
        .getConstraints(Constraint.Kind.GENERATED)
        .forEach(generated -> guards.addGuard(generated.operand()));
    for (SchemaObject object : draft.getObjects()) {
      if (object.isIndex() && object.belongsTo(table.getName())) {
        IndexDefinition index = IndexDefinition.parse(object.parseSql());
        String condition =
            index.predicate().isEmpty() ? "1" : SqlText.getSource(object.sql(), index.predicate());
        index
            .terms()
            .forEach(
                term ->
                    guards.addGuard(
                        Tokenizer.tokenize(
                            Text.format(
                                "CASE WHEN %s THEN %s END",
                                condition, SqlText.getSource(object.sql(), term)))));
      }
    }
    table.getInfo().getStoredColumns().stream()
        .filter(guards::isTransformed)
        .forEach(column -> guards.addNullGuard(column, evaluator));
  }

  /** The schema rules refuse a fallible expression that has several inputs. */
  private void addGuard(List<Token> expression) {
    List<String> inputNames = listStoredInputs(expression);
    if (inputNames.size() != 1) {
      return;
    }
    TableInfo.ColumnInfo column = table.getInfo().findColumn(inputNames.get(0)).orElseThrow();
    TableLineage.ColumnState state = table.getState(column.name());
    if (!isTransformed(column)
        || state.value().isConstant()
        || rules.findFallibleOperations("", expression, List.of(), true).isEmpty()) {
      return;
    }
    String sql =
        Text.format(
            "CASE WHEN %s THEN %2$s ELSE %2$s END",
            formatNullTest(expression), quoteIdentifier(column.name()));
    applyGuard(column, sql);
    table.markGuarded(table.getState(column.name()).value());
  }

  private boolean isTransformed(TableInfo.ColumnInfo column) {
    TableLineage.ColumnState state = table.getState(column.name());
    Column copied = state.value().skipConversions().getStoredColumn();
    return !column.isKey()
        && (copied == null
            || !copied.equals(state.predecessor())
            || displacesOtherColumn(copied, column));
  }

  /**
   * Returns whether a rebuild fills {@code column} from {@code copied} instead of the old column of
   * its name.
   */
  private boolean displacesOtherColumn(Column copied, TableInfo.ColumnInfo column) {
    return !table.isOriginal()
        && previous.getLiveColumns().stream()
            .anyMatch(
                other ->
                    other.id() != copied.id() && SqlText.isSameName(other.name(), column.name()));
  }

  /**
   * Fails the transform of {@code column} where a NOT NULL generated column would be NULL. Refuses
   * the file if the generated columns accept neither its default nor a placeholder as the fallback.
   */
  private void addNullGuard(TableInfo.ColumnInfo column, ExpressionEvaluator evaluator) {
    List<TableInfo.ColumnInfo> dependents =
        table.getInfo().columns().stream()
            .filter(TableInfo.ColumnInfo::isGenerated)
            .filter(
                generated ->
                    listStoredInputs(getExpression(generated))
                        .equals(List.of(SqlText.foldCase(column.name()))))
            .toList();
    String nullTests =
        dependents.stream()
            .filter(TableInfo.ColumnInfo::isNotNull)
            .map(generated -> formatNullTest(getExpression(generated)))
            .collect(Collectors.joining(" OR "));
    if (nullTests.isEmpty()) {
      return;
    }
    ValueLineage input = table.getState(column.name()).value();
    Predicate<Value> isAccepted =
        value ->
            dependents.stream()
                .allMatch(
                    generated ->
                        expressions
                            .translate(getExpression(generated))
                            .map(
                                expression ->
                                    ValueLineage.ofExpression(expression, generated.getAffinity()))
                            .map(result -> evaluator.evaluateWithInput(result, input, value))
                            .filter(result -> !generated.isNotNull() || !result.equals(Value.NULL))
                            .isPresent());
    Value constant = input.isConstant() ? evaluator.evaluateConstant(input) : null;
    Value defaultValue = expressions.findLiteralDefault(column, column.findStrictType());
    List<Value> fallbacks =
        Stream.of(
                defaultValue,
                CatalogTableBuilder.createPlaceholder(column.getAffinity(), false),
                CatalogTableBuilder.createPlaceholder(column.getAffinity(), true),
                createJsonPlaceholder(dependents, evaluator))
            .filter(value -> !column.isNotNull() || !value.equals(Value.NULL))
            .filter(isAccepted)
            .toList();
    if (constant != null && isAccepted.test(constant)) {
      return;
    } else if (fallbacks.isEmpty()) {
      diagnostics.addObstacle(
          Text.format(
              "the new value of %s.%s can make a NOT NULL generated column of a late row NULL, and so can the column's default",
              table.getName(), column.name()),
          "rebuild the table with a DEFAULT for that column that the generated columns accept, or without their NOT NULL");
      return;
    }
    applyFailureGuard(column, nullTests);
    ValueLineage guardedValue = table.getState(column.name()).value();
    table.setFallbacks(guardedValue, fallbacks);
    if (table.isGuarded(input)) {
      table.markGuarded(guardedValue);
    }
  }

  /** Returns a document with 0 at each literal path that {@code dependents} extract. */
  private Value createJsonPlaceholder(
      List<TableInfo.ColumnInfo> dependents, ExpressionEvaluator evaluator) {
    String sql =
        dependents.stream()
            .filter(TableInfo.ColumnInfo::isNotNull)
            .flatMap(
                generated ->
                    ExpressionNode.parseTokens(getExpression(generated)).listNodes().stream())
            .filter(
                node ->
                    node.hasOperation(
                        "->", "->>", "json_extract", "json_type", "json_array_length"))
            .flatMap(node -> node.operands().stream().skip(1))
            .filter(path -> path.matchesLiteral("'.*'"))
            .map(
                path ->
                    ", " + path.tokens().get(0).text().replaceFirst("^'(?![$])", "'\\$.") + ", 0")
            .collect(Collectors.joining("", "json_set('{}'", ")"));
    return expressions
        .translate(Tokenizer.tokenize(sql))
        .map(
            expression ->
                evaluator.evaluateConstant(ValueLineage.ofExpression(expression, Affinity.TEXT)))
        .orElse(Value.NULL);
  }

  private void applyFailureGuard(TableInfo.ColumnInfo column, String failureCondition) {
    // The argument of json() is always malformed.
    applyGuard(
        column,
        Text.format(
            "CASE WHEN %s THEN json('!' || typeof(%2$s)) ELSE %2$s END",
            failureCondition, quoteIdentifier(column.name())));
  }

  private List<Token> getExpression(TableInfo.ColumnInfo generated) {
    return table
        .getDefinition()
        .findColumn(generated.name())
        .flatMap(definition -> definition.findConstraint(Constraint.Kind.GENERATED))
        .orElseThrow()
        .operand();
  }

  private List<String> listStoredInputs(List<Token> expression) {
    return table.getDefinition().findInputColumns(expression).stream()
        .filter(name -> table.findState(name) != null)
        .toList();
  }

  private static String formatNullTest(List<Token> expression) {
    return expression.stream().map(Token::text).collect(Collectors.joining(" ", "(", ") IS NULL"));
  }

  private void applyGuard(TableInfo.ColumnInfo column, String sql) {
    TableLineage.ColumnState state = table.getState(column.name());
    expressions
        .translate(Tokenizer.tokenize(sql))
        .map(guarded -> ValueLineage.ofExpression(guarded, column.getAffinity()))
        .ifPresent(
            value ->
                table.setState(
                    column.name(),
                    new TableLineage.ColumnState(
                        value, state.predecessor(), state.isResidual(), state.isAssigned())));
  }
}
