package io.syncline.storage.schema.plan;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Makes a transform evaluate the fallible generated columns and index expressions that read its
 * result. A late value that they reject then fails the transform, which lists the edit.
 */
final class TransformGuards {
  private final TableLineage table;
  private final RowExpressions expressions;
  private final ExpressionRules rules;

  private TransformGuards(TableLineage table, ExpressionEvaluator evaluator) {
    this.table = table;
    expressions = new RowExpressions(evaluator, table, table.getName(), false);
    rules = new ExpressionRules(table.getDefinition());
  }

  /** Call after the file's last statement, for a {@code table} that continues its origin. */
  static void addGuards(TableLineage table, DraftObjects draft, ExpressionEvaluator evaluator) {
    TransformGuards guards = new TransformGuards(table, evaluator);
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
  }

  /** The schema rules refuse a fallible expression that has several inputs. */
  private void addGuard(List<Token> expression) {
    List<String> inputNames =
        table.getDefinition().findInputColumns(expression).stream()
            .filter(name -> table.findState(name) != null)
            .toList();
    if (inputNames.size() != 1) {
      return;
    }
    TableInfo.ColumnInfo column = table.getInfo().findColumn(inputNames.get(0)).orElseThrow();
    TableLineage.ColumnState state = table.getState(column.name());
    Column copied = state.value().skipConversions().getStoredColumn();
    if (column.isKey()
        || state.value().isConstant()
        || (copied != null && copied.equals(state.predecessor()))
        || rules.findFallibleOperations("", expression, List.of(), true).isEmpty()) {
      return;
    }
    String sql =
        Text.format(
            "CASE WHEN (%s) IS NULL THEN %2$s ELSE %2$s END",
            expression.stream().map(Token::text).collect(Collectors.joining(" ")),
            quoteIdentifier(column.name()));
    expressions
        .translate(Tokenizer.tokenize(sql))
        .map(guarded -> ValueLineage.ofExpression(guarded, column.getAffinity()))
        .ifPresent(
            value ->
                table.setState(
                    column.name(),
                    new TableLineage.ColumnState(
                        value, state.predecessor(), state.isResidual(), state.isAssigned())));
    table.markGuarded(table.getState(column.name()).value());
  }
}
