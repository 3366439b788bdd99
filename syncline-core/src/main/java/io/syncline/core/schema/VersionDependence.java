package io.syncline.core.schema;

import io.syncline.core.schema.ExpressionTypes.ResultType;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The allowlist of operations whose results are equal in SQLite 3.40 and the bundled version.
 * ExpressionDifferentialTest compares them. Functions that the platform's math library
 * approximates, such as sin() and pow(), are not on it.
 */
final class VersionDependence {
  private static final String VIEW_FIX =
      "compute it in a view, or store the result in a plain column";

  /** SQLite 3.40 does not match a key that the document escapes, as encoders do outside ASCII. */
  private static final String JSON_PATH =
      "'\\$(?:\\.[\\w $@:-]++|\\.\"[\\w $@:.-]++\"|\\[(?:#-)?\\d{1,9}\\])*+'";

  private static final String ABBREVIATED_JSON_PATH =
      "\\d{1,9}|'\\[\\d{1,9}\\]'|'[A-Za-z_@][\\w @:-]*'";
  private static final String PRINTF_FORMAT =
      "'(?:[^%']|''|%%|%[-+0,]*\\d{0,3}(?:\\.\\d{1,3})?[dixXs])*+'";
  private static final String TIME_FORMAT = "'(?:[^%']|''|%[%dHjmMSwWY])*+'";

  private final ExpressionTypes types;
  private final String object;
  private final ValueDependence valueDependence;
  private final List<ValidationError> obstacles = new ArrayList<>();

  VersionDependence(TableDefinition table, ExpressionTypes types, String object) {
    valueDependence = new ValueDependence(table, types);
    this.types = types;
    this.object = object;
  }

  ValueDependence getValueDependence() {
    return valueDependence;
  }

  List<ValidationError> getObstacles() {
    return obstacles.stream().distinct().toList();
  }

  /** Checks {@code node} and its operands; {@code isCondition} if NULL has the effect of 0. */
  void checkTree(ExpressionNode node, boolean isCondition) {
    checkOperation(node, isCondition);
    valueDependence.addOperation(node);
    boolean hasConditionOperands =
        isCondition
            && (node.hasOperation("and", "or")
                || (node.hasOperation("=", "==") && node.getOperand(1).matchesLiteral("1")));
    for (int index = 0; index < node.operands().size(); index++) {
      checkTree(node.getOperand(index), hasConditionOperands || node.isCaseCondition(index));
    }
  }

  /** Checks the conversion of {@code value} by a column of {@code affinity}. */
  void checkAffinityConversion(ExpressionNode value, Affinity affinity) {
    if (affinity != Affinity.TEXT && affinity != Affinity.BLOB) {
      valueDependence.addNumericConversion(value);
    }
    switch (affinity) {
      case TEXT -> checkTextConversion(value);
      case INTEGER, REAL, NUMERIC ->
          requireCondition(
              !canReturnDecimalText(value),
              "converting text to a column's numeric type",
              "declare that column TEXT, or write CAST(... AS INTEGER) around the text, or "
                  + VIEW_FIX);
      case BLOB -> {}
    }
  }

  /** Returns whether {@code node} can return text that the versions parse to different numbers. */
  private boolean canReturnDecimalText(ExpressionNode node) {
    if (!types.canReturn(node, ResultType.TEXT)) {
      return false;
    }
    return switch (node.operation()) {
      case ExpressionNode.LITERAL ->
          LiteralRules.isRoundedDifferently(node.tokens().get(0).getName().strip());
      case "date", "time", "datetime", "typeof", "json_type" -> false;
      case "strftime" -> !node.getOperand(0).matchesLiteral("[^.eE]*");
      case "case", "coalesce", "ifnull", "min", "max" ->
          IntStream.range(0, node.operands().size())
              .filter(index -> !node.isCaseCondition(index))
              .anyMatch(index -> canReturnDecimalText(node.getOperand(index)));
      default -> !types.canReturn(node, ResultType.UNDECLARED);
    };
  }

  /** Only the first condition of {@code CASE base WHEN} has the base as an operand. */
  private void checkCaseComparisons(ExpressionNode node) {
    ExpressionNode first = node.getOperand(0);
    for (int index = 2; first.hasOperation("in") && node.isCaseCondition(index); index += 2) {
      ExpressionNode condition = node.getOperand(index);
      if (condition.hasOperation("in") && condition.operands().size() == 1) {
        checkComparison(first.getOperand(0), condition.getOperand(0));
      }
    }
  }

  private void checkComparison(ExpressionNode left, ExpressionNode right) {
    if (left.hasOperation(ExpressionNode.ROW) && right.hasOperation(ExpressionNode.ROW)) {
      IntStream.range(0, Math.min(left.operands().size(), right.operands().size()))
          .forEach(index -> checkComparison(left.getOperand(index), right.getOperand(index)));
    } else {
      checkComparedOperand(left, right);
      checkComparedOperand(right, left);
    }
  }

  /** A comparison can apply the affinity of {@code other} to {@code operand}. */
  private void checkComparedOperand(ExpressionNode operand, ExpressionNode other) {
    types
        .findAffinity(other)
        .filter(
            affinity ->
                affinity == Affinity.TEXT
                    ? types.findAffinity(operand).isEmpty()
                    : types.canReturn(other, ResultType.REAL))
        .ifPresent(affinity -> checkAffinityConversion(operand, affinity));
  }

  private void checkTextConversion(ExpressionNode operand) {
    valueDependence.addTextConversion(operand);
    if (types.canReturn(operand, ResultType.REAL)) {
      obstacles.add(
          new ValidationError(
              object,
              "the expression can convert a real number to text, and SQLite 3.40 and 3.54 produce"
                  + " different digits",
              "declare its inputs INTEGER or TEXT, or compute the text in a view"));
    } else if (types.canReturn(operand, ResultType.OVERFLOW)) {
      addObstacle(
          "converting an integer overflow to text",
          "write CAST(... AS INTEGER) around the arithmetic");
    }
  }

  private void checkOperation(ExpressionNode node, boolean isCondition) {
    List<ExpressionNode> operands = node.operands();
    switch (node.operation()) {
      case ExpressionNode.COLUMN, ExpressionNode.ROW, "collate", "and", "or", "not" -> {}
      case "=", "==", "!=", "<>", "<", "<=", ">", ">=", "is", "in", "between" ->
          operands.stream().skip(1).forEach(right -> checkComparison(node.getOperand(0), right));
      case "case" -> checkCaseComparisons(node);
      case "isnull", "notnull" -> {}
      case "&", "|", "~", "<<", ">>", "char", "coalesce", "ifnull", "nullif" -> {}
      case "likelihood", "likely", "unlikely", "max", "min", "pi", "sign", "typeof", "%" -> {}
      case ExpressionNode.LITERAL -> checkLiteral(node.tokens().get(0));
      case "+",
          "-",
          "*",
          "/",
          "abs",
          "ceil",
          "ceiling",
          "floor",
          "trunc",
          "mod",
          "sqrt",
          "degrees",
          "radians" ->
          operands.forEach(this::checkNumericConversion);
      case "||",
          "hex",
          "instr",
          "json",
          "length",
          "lower",
          "ltrim",
          "quote",
          "rtrim",
          "trim",
          "unicode",
          "upper" ->
          operands.forEach(this::checkTextConversion);
      case "cast" -> checkCast(node);
      case "round" -> checkRound(node);
      case "substr", "substring" -> checkSubstring(node);
      case "replace" -> checkReplace(node);
      case "like", "glob" -> operands.forEach(this::checkPatternOperand);
      case "printf", "format" -> checkPrintf(node);
      case "date", "time", "datetime", "strftime", "julianday", "unixepoch" -> checkTime(node);
      case "->", "->>", "json_extract", "json_type", "json_array_length" -> checkJsonPaths(node);
      case "json_valid" ->
          requireCondition(
              isCondition,
              "json_valid() of NULL",
              "write CASE WHEN json_valid(c) THEN 1 ELSE 0 END");
      default -> addObstacle(node.operation() + "()", VIEW_FIX);
    }
  }

  private void checkLiteral(Token literal) {
    requireCondition(
        !LiteralRules.isRoundedDifferently(literal.text()),
        "the literal " + literal.text(),
        "write it as a quotient of whole numbers, as in 12345 / 1e4");
  }

  private void checkNumericConversion(ExpressionNode operand) {
    valueDependence.addNumericConversion(operand);
    requireCondition(
        !types.canReturn(operand, ResultType.TEXT, ResultType.BLOB)
            || types.canReturn(operand, ResultType.UNDECLARED),
        "converting text to a real number",
        "declare the input INTEGER or REAL, or write CAST(c AS INTEGER)");
  }

  private void checkCast(ExpressionNode node) {
    switch (ExpressionTypes.getCastAffinity(node)) {
      case TEXT, BLOB -> checkTextConversion(node.getOperand(0));
      case REAL, NUMERIC -> checkNumericConversion(node.getOperand(0));
      case INTEGER -> {}
    }
  }

  private void checkRound(ExpressionNode node) {
    checkNumericConversion(node.getOperand(0));
    requireCondition(
        node.operands().size() == 1 || node.getOperand(1).matchesLiteral("0"),
        "round() with decimal places",
        "round to a whole number, as in round(x * 100) / 100, or compute it in a view");
  }

  private void checkSubstring(ExpressionNode node) {
    checkTextConversion(node.getOperand(0));
    requireCondition(
        node.operands().stream().skip(1).allMatch(VersionDependence::isBoundedInteger),
        "substr() with a position or length beyond 32 bits",
        "use literals, length() and instr(), or bound the argument as in n % 1000000");
  }

  private static boolean isBoundedInteger(ExpressionNode node) {
    if (node.hasOperation("+", "-", "min", "max", "coalesce", "ifnull", "nullif", "case")) {
      for (int index = 0; index < node.operands().size(); index++) {
        if (!node.isCaseCondition(index) && !isBoundedInteger(node.getOperand(index))) {
          return false;
        }
      }
      return true;
    }
    return node.hasOperation("length", "instr")
        || (node.hasOperation("%", "&") ? node.getOperand(1) : node).matchesLiteral("\\d{1,8}");
  }

  private void checkReplace(ExpressionNode node) {
    node.operands().forEach(this::checkTextConversion);
    requireCondition(
        node.getOperand(1).matchesLiteral("(?s)'.+'")
            || !types.canReturn(
                node.getOperand(0), ResultType.INTEGER, ResultType.BLOB, ResultType.JSON_VALUE),
        "replace() of an empty string in a value that is not text",
        "CAST the first argument to TEXT");
  }

  private void checkPatternOperand(ExpressionNode operand) {
    valueDependence.addPatternOperand(operand);
    checkTextConversion(operand);
    requireCondition(
        !types.canReturn(operand, ResultType.BLOB),
        "LIKE or GLOB on a blob",
        "declare the input TEXT");
  }

  private void checkPrintf(ExpressionNode node) {
    node.operands().forEach(this::checkTextConversion);
    requireCondition(
        node.operands().isEmpty() || node.getOperand(0).matchesLiteral(PRINTF_FORMAT),
        node.operation() + "() with this format",
        "use a literal format with %d, %x and %s, or compute the text in a view");
  }

  /** The versions parse dates differently, and agree in formatting a whole Unix time. */
  private void checkTime(ExpressionNode node) {
    int timeIndex = node.hasOperation("strftime") ? 1 : 0;
    requireCondition(
        !node.hasOperation("julianday", "unixepoch")
            && node.operands().size() == timeIndex + 2
            && (timeIndex == 0 || node.getOperand(0).matchesLiteral(TIME_FORMAT))
            && !types.canReturn(
                node.getOperand(timeIndex), ResultType.REAL, ResultType.TEXT, ResultType.JSON_VALUE)
            && node.getOperand(timeIndex + 1).matchesLiteral("(?i)'unixepoch'"),
        node.operation() + "()",
        "use substr() on a date in text, or date(c, 'unixepoch') on an INTEGER, or compute it in a view");
  }

  private void checkJsonPaths(ExpressionNode node) {
    for (ExpressionNode path : node.operands().stream().skip(1).toList()) {
      requireCondition(
          path.matchesLiteral(JSON_PATH)
              || (node.hasOperation("->", "->>") && path.matchesLiteral(ABBREVIATED_JSON_PATH)),
          "the JSON path " + String.join(" ", path.normalizeTokens()),
          "use a literal path whose keys have ASCII letters and digits, such as '$.a[0].b'");
    }
  }

  private void requireCondition(boolean isPortable, String operation, String fix) {
    if (!isPortable) {
      addObstacle(operation, fix);
    }
  }

  private void addObstacle(String operation, String fix) {
    obstacles.add(
        new ValidationError(
            object, "the result of " + operation + " depends on the client's SQLite", fix));
  }
}
