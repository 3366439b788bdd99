package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;

/**
 * A node of the syntax tree of an index expression or a generated column.
 *
 * @param operation a case-folded function name or operator, {@link #LITERAL}, {@link #COLUMN} or
 *     {@link #ROW}. Every CASE and iif() is "case", whose operands are pairs of a condition and a
 *     result, then the ELSE result if there is one.
 * @param tokens the node's source, without enclosing parentheses
 */
public record ExpressionNode(String operation, List<ExpressionNode> operands, List<Token> tokens) {
  public static final String LITERAL = "<literal>";
  public static final String COLUMN = "<column>";
  public static final String ROW = "<row>";

  /** Parses an expression that SQLite has accepted, and that has no subquery. */
  public static ExpressionNode parseTokens(List<Token> tokens) {
    return new ExpressionParser(tokens).parseExpression();
  }

  /** Returns whether {@link #operation} is one of {@code operations}. */
  public boolean hasOperation(String... operations) {
    return List.of(operations).contains(operation);
  }

  /** Returns whether the result is the unchanged value of an operand, or NULL. */
  public boolean returnsOperand() {
    return hasOperation(
        "case",
        "coalesce",
        "ifnull",
        "nullif",
        "min",
        "max",
        "collate",
        "likely",
        "unlikely",
        "likelihood");
  }

  public ExpressionNode getOperand(int index) {
    return operands.get(index);
  }

  /** Returns whether the operand at {@code index} is a WHEN condition. */
  public boolean isCaseCondition(int index) {
    return operation.equals("case") && index % 2 == 0 && index + 1 < operands.size();
  }

  /** Returns whether this is a literal whose source, quotes included, matches {@code regex}. */
  public boolean matchesLiteral(String regex) {
    return operation.equals(LITERAL) && tokens.get(0).text().matches(regex);
  }

  /** Returns the case-folded name of a {@link #COLUMN} node. */
  public String getColumnName() {
    return SqlText.foldCase(tokens.get(tokens.size() - 1).getName());
  }

  /** Returns the case-folded type name of a "cast" node. */
  public String getCastType() {
    TokenCursor cursor = new TokenCursor(tokens.subList(2, tokens.size() - 1));
    cursor.skipPast("AS");
    return SqlText.foldCase(
        String.join(" ", cursor.getRemainingTokens().stream().map(Token::getName).toList()));
  }

  /** Returns this node and all its descendants, parents first. */
  public List<ExpressionNode> listNodes() {
    List<ExpressionNode> nodes = new ArrayList<>(List.of(this));
    for (int index = 0; index < nodes.size(); index++) {
      nodes.addAll(nodes.get(index).operands);
    }
    return nodes;
  }

  /** Returns the tokens' text, with names unquoted and case-folded, for comparing expressions. */
  public List<String> normalizeTokens() {
    return tokens.stream()
        .map(token -> token.isIdentifier() ? SqlText.foldCase(token.getName()) : token.text())
        .toList();
  }
}
