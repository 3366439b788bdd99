package io.syncline.storage.capture;

import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import java.util.List;
import java.util.Optional;

/**
 * Builds the SQL condition under which a CHECK expression raises an error: a JSON function gets
 * other text, or abs() the least integer. It follows SQLite's order of evaluation, and raises
 * neither error itself.
 */
final class CheckFailures {
  private static final String NEVER = "0";

  /** SQLite 3.40 has no test for the JSON5 and JSONB of later versions, so their form must do. */
  private static final String IS_MALFORMED_JSON =
      "%1$s IS NOT NULL AND NOT json_valid(%1$s) AND NOT (sqlite_version() >= '3.45' AND typeof(%1$s) = 'blob') AND NOT (sqlite_version() >= '3.42' AND trim(%1$s, char(9, 10, 13, 32)) GLOB '[{[]*[]}]')";

  /** How SQLite evaluates a node. AND and OR short-circuit only in a condition. */
  private enum Context {
    VALUE,
    CONDITION_WITH_NULL_AS_TRUE,
    CONDITION_WITH_NULL_AS_FALSE
  }

  private final CapturedTable table;

  private CheckFailures(CapturedTable table) {
    this.table = table;
  }

  /** Returns the condition on the row {@code t}, or empty if {@code expression} cannot fail. */
  static Optional<String> findCondition(CapturedTable table, List<Token> expression) {
    return Optional.of(
            new CheckFailures(table)
                .formatFailure(
                    ExpressionNode.parseTokens(expression), Context.CONDITION_WITH_NULL_AS_TRUE))
        .filter(condition -> !condition.equals(NEVER));
  }

  private static Context getOperandContext(ExpressionNode node, int index, Context context) {
    if (node.isCaseCondition(index)) {
      return Context.CONDITION_WITH_NULL_AS_FALSE;
    } else if (context != Context.VALUE && node.hasOperation("not")) {
      return context == Context.CONDITION_WITH_NULL_AS_TRUE
          ? Context.CONDITION_WITH_NULL_AS_FALSE
          : Context.CONDITION_WITH_NULL_AS_TRUE;
    }
    return node.hasOperation("and", "or") ? context : Context.VALUE;
  }

  private String formatFailure(ExpressionNode node, Context context) {
    if (node.listNodes().stream().map(this::formatOwnFailure).allMatch(NEVER::equals)) {
      return NEVER;
    }
    boolean isNullTrue = context == Context.CONDITION_WITH_NULL_AS_TRUE;
    StringBuilder sql = new StringBuilder("CASE");
    for (int index = 0; index < node.operands().size(); index++) {
      ExpressionNode operand = node.getOperand(index);
      String failure = formatFailure(operand, getOperandContext(node, index, context));
      if (index > 0 && node.isCaseCondition(index - 1)) {
        sql.append(Text.format(" WHEN %s THEN %s", formatCaseCondition(node, index - 1), failure));
      } else {
        sql.append(Text.format(" WHEN %s THEN 1", failure));
      }
      String exitTest =
          switch (node.operation()) {
            case "and" -> context == Context.VALUE ? "" : isNullTrue ? "IS FALSE" : "IS NOT TRUE";
            case "or" -> context == Context.VALUE ? "" : isNullTrue ? "IS NOT FALSE" : "IS TRUE";
            case "coalesce", "ifnull" -> "IS NOT NULL";
            default -> "";
          };
      if (!exitTest.isEmpty() && index + 1 < node.operands().size()) {
        sql.append(Text.format(" WHEN %s %s THEN 0", formatValue(operand), exitTest));
      }
    }
    return sql + " ELSE " + formatOwnFailure(node) + " END";
  }

  private String formatOwnFailure(ExpressionNode node) {
    if (node.operands().isEmpty()) {
      return NEVER;
    }
    return switch (node.operation()) {
      case "->",
          "->>",
          "json",
          "json_array_length",
          "json_extract",
          "json_insert",
          "json_patch",
          "json_remove",
          "json_replace",
          "json_set",
          "json_type" ->
          Text.format(IS_MALFORMED_JSON, formatValue(node.getOperand(0)));
      case "abs" ->
          Text.format(
              "typeof(%1$s) = 'integer' AND %1$s = %2$d",
              formatValue(node.getOperand(0)), Long.MIN_VALUE);
      default -> NEVER;
    };
  }

  private String formatCaseCondition(ExpressionNode node, int index) {
    boolean hasBase = node.tokens().get(0).matches("CASE") && !node.tokens().get(1).matches("WHEN");
    return (hasBase ? formatValue(node.getOperand(0).getOperand(0)) + " = " : "")
        + formatValue(node.getOperand(index));
  }

  private String formatValue(ExpressionNode node) {
    return "(" + table.qualifyExpression(node.tokens(), "t") + ")";
  }
}
