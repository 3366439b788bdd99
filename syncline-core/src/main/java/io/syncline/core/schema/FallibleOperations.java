package io.syncline.core.schema;

import io.syncline.core.schema.ExpressionTypes.ResultType;
import io.syncline.core.sql.ExpressionNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the operations of an expression that raise an error on some values. */
final class FallibleOperations {
  /**
   * An operation that can fail.
   *
   * @param scope the subexpression whose inputs decide whether {@code node} is evaluated and fails
   */
  record Operation(ExpressionNode node, ExpressionNode scope) {}

  private final ExpressionTypes types;
  private final List<Operation> operations = new ArrayList<>();

  private FallibleOperations(ExpressionTypes types) {
    this.types = types;
  }

  /** Searches {@code root}, which is evaluated only where {@code precondition}, if any, is true. */
  static List<Operation> findOperations(
      ExpressionTypes types, ExpressionNode root, @Nullable ExpressionNode precondition) {
    FallibleOperations search = new FallibleOperations(types);
    search.visitNode(
        root, null, precondition == null ? Set.of() : addGuards(Set.of(), precondition));
    return search.operations;
  }

  private void visitNode(
      ExpressionNode node, @Nullable ExpressionNode outerScope, Set<List<String>> validDocuments) {
    ExpressionNode scope = outerScope == null ? node : outerScope;
    if (canFail(node, validDocuments)) {
      operations.add(new Operation(node, scope));
    }
    boolean isConditional =
        outerScope != null
            || node.hasOperation("case", "coalesce", "ifnull", "and", "or", "in", "between")
            || node.operands().stream()
                .anyMatch(operand -> operand.hasOperation(ExpressionNode.ROW));
    for (int index = 0; index < node.operands().size(); index++) {
      visitNode(
          node.getOperand(index),
          isConditional ? scope : null,
          index > 0 && node.isCaseCondition(index - 1)
              ? addGuards(validDocuments, node.getOperand(index - 1))
              : validDocuments);
    }
  }

  /**
   * Returns {@code validDocuments} and the expressions that are JSON if {@code condition} holds.
   */
  private static Set<List<String>> addGuards(
      Set<List<String>> validDocuments, ExpressionNode condition) {
    if (condition.hasOperation("and")) {
      return addGuards(addGuards(validDocuments, condition.getOperand(0)), condition.getOperand(1));
    } else if (condition.hasOperation("=", "==") && condition.getOperand(1).matchesLiteral("1")) {
      return addGuards(validDocuments, condition.getOperand(0));
    }
    Set<List<String>> documents = new HashSet<>(validDocuments);
    if (condition.hasOperation("json_valid")) {
      documents.add(condition.getOperand(0).normalizeTokens());
    }
    return documents;
  }

  /**
   * JSON functions fail on other text, abs() on the least integer, date() on 'now', and LIKE on a
   * long pattern or escape.
   */
  private boolean canFail(ExpressionNode node, Set<List<String>> validDocuments) {
    if (node.operands().isEmpty()) {
      return false;
    }
    ExpressionNode input = node.getOperand(0);
    return switch (node.operation()) {
      case "->", "->>", "json", "json_extract", "json_type", "json_array_length" ->
          !returnsJson(input) && !validDocuments.contains(input.normalizeTokens());
      case "abs" -> types.canReturn(input, ResultType.INTEGER, ResultType.JSON_VALUE);
      case "like", "glob" -> hasComputedPattern(node);
      default -> PortabilityRules.TIME_FUNCTIONS.contains(node.operation());
    };
  }

  /** Returns whether every result of {@code node} is JSON text or NULL. */
  static boolean returnsJson(ExpressionNode node) {
    return node.hasOperation("->", "json")
        || (node.hasOperation("case")
            && node.operands().size() == 2
            && returnsJson(node.getOperand(1)));
  }

  private static boolean hasComputedPattern(ExpressionNode node) {
    boolean isFunctionCall = node.tokens().get(0).matches(node.operation());
    List<ExpressionNode> patterns = new ArrayList<>(node.operands());
    patterns.remove(isFunctionCall ? 1 : 0);
    return !patterns.stream().allMatch(pattern -> pattern.hasOperation(ExpressionNode.LITERAL));
  }
}
