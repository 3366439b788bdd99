package io.syncline.core.schema;

import io.syncline.core.schema.ExpressionTypes.ResultType;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Collects SQL conditions for the rows on which SQLite versions disagree, although {@link
 * VersionDependence} accepts the expression by its declared types.
 */
final class ValueDependence {
  private static final String DECIMAL_TEXT_SQL =
      "typeof(%1$s) = 'text' AND %1$s GLOB '*[0-9]*' AND typeof(%1$s + 0) = 'real'";

  private final TableDefinition table;
  private final ExpressionTypes types;
  private final Set<String> conditions = new LinkedHashSet<>();
  private final Set<String> documents = new LinkedHashSet<>();
  private final Set<String> validatedDocuments = new LinkedHashSet<>();

  ValueDependence(TableDefinition table, ExpressionTypes types) {
    this.table = table;
    this.types = types;
  }

  List<String> listConditions() {
    List<String> result = new ArrayList<>(conditions);
    for (String document : documents) {
      // Before 3.45, an escaped NUL ends a string, and a path does not match an escaped key.
      result.add(
          Text.format(
              "%1$s GLOB '*\\u0000*' OR %1$s GLOB '*\\u00[4-7]*' OR %1$s GLOB '*\\u003[0-9aA]*' OR %1$s GLOB '*\\u002[04dDeE]*'",
              document));
      if (!validatedDocuments.contains(document)) { // JSON5 is an error before 3.42.
        result.add(Text.format("NOT json_valid(%1$s) AND NOT json_error_position(%1$s)", document));
      }
    }
    return result;
  }

  List<String> listUnvalidatedDocuments() {
    return documents.stream().filter(document -> !validatedDocuments.contains(document)).toList();
  }

  void addOperation(ExpressionNode node) {
    if (node.hasOperation("json_valid")) {
      validatedDocuments.add(formatNode(node.getOperand(0)));
    } else if (node.hasOperation(
        "->", "->>", "json", "json_extract", "json_type", "json_array_length")) {
      documents.add(formatNode(node.getOperand(0)));
    }
    // 3.42 to 3.46 and 3.52 round some decimal numbers differently.
    addExtractionCondition(node, "typeof(%1$s) = 'real'");
  }

  /** The versions print a real number with different digits, and an INTEGER column can hold one. */
  void addTextConversion(ExpressionNode operand) {
    if (types.canReturn(operand, ResultType.INTEGER)
        && !operand.hasOperation("cast", "length", "instr")) {
      table.findInputColumns(operand.tokens()).stream()
          .filter(
              name ->
                  types.getColumnAffinity(name) == Affinity.INTEGER
                      || types.getColumnAffinity(name) == Affinity.NUMERIC)
          .forEach(
              name -> conditions.add("typeof(" + SqlText.quoteIdentifier(name) + ") = 'real'"));
    }
  }

  void addNumericConversion(ExpressionNode operand) {
    if (operand.hasOperation(ExpressionNode.COLUMN)) {
      conditions.add(Text.format(DECIMAL_TEXT_SQL, formatNode(operand)));
    } else if (operand.hasOperation(
        "case", "coalesce", "ifnull", "nullif", "min", "max", "collate")) {
      operand.operands().forEach(this::addNumericConversion);
    }
    addExtractionCondition(operand, DECIMAL_TEXT_SQL);
  }

  /** In a build with SQLITE_LIKE_DOESNT_MATCH_BLOBS, LIKE and GLOB are false for a blob. */
  void addPatternOperand(ExpressionNode operand) {
    if (operand.hasOperation(ExpressionNode.COLUMN)) {
      conditions.add("typeof(" + formatNode(operand) + ") = 'blob'");
    } else if (operand.returnsOperand()
        || operand.hasOperation("+", "replace", "substr", "substring")) {
      operand.operands().forEach(this::addPatternOperand);
    }
  }

  private void addExtractionCondition(ExpressionNode node, String template) {
    if (node.hasOperation("->>", "json_extract")) {
      conditions.add(
          Text.format(
              "CASE WHEN json_valid(%s) THEN %s END",
              formatNode(node.getOperand(0)), template.replace("%1$s", formatNode(node))));
    }
  }

  private static String formatNode(ExpressionNode node) {
    return node.hasOperation(ExpressionNode.COLUMN)
        ? SqlText.quoteIdentifier(node.getColumnName())
        : node.tokens().stream().map(Token::text).collect(Collectors.joining(" ", "(", ")"));
  }
}
