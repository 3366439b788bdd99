package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Builds an {@link ExpressionNode} by precedence climbing, with SQLite's operator precedence. */
final class ExpressionParser {
  /** The operators that follow an operand, from the lowest precedence to the highest. */
  private static final List<Set<String>> OPERATORS =
      List.of(
          Set.of("or"),
          Set.of("and"),
          Set.of(
              "=", "==", "!=", "<>", "is", "not", "in", "between", "like", "glob", "regexp",
              "match", "isnull", "notnull"),
          Set.of("<", "<=", ">", ">="),
          Set.of("&", "|", "<<", ">>"),
          Set.of("+", "-"),
          Set.of("*", "/", "%"),
          Set.of("||", "->", "->>"),
          Set.of("collate"));

  private static final int EQUALITY_PRECEDENCE = 2;

  private final TokenCursor cursor;

  ExpressionParser(List<Token> tokens) {
    cursor = new TokenCursor(tokens);
  }

  ExpressionNode parseExpression() {
    return parseOperators(0);
  }

  private ExpressionNode parseOperators(int minPrecedence) {
    int startIndex = cursor.getIndex();
    ExpressionNode node = parseOperand();
    for (int precedence = peekPrecedence();
        precedence >= minPrecedence;
        precedence = peekPrecedence()) {
      boolean isNegated = cursor.skipIfAt("NOT");
      String operator = SqlText.foldCase(cursor.readToken().text());
      List<ExpressionNode> operands = new ArrayList<>(List.of(node));
      parseRightOperands(operator, precedence, operands);
      node = createNode(operator.equals("null") ? "isnull" : operator, operands, startIndex);
      if (isNegated) {
        node = createNode("not", List.of(node), startIndex);
      }
    }
    return node;
  }

  /** Returns the precedence of the next token, or -1 if that is no operator. */
  private int peekPrecedence() {
    int precedence = OPERATORS.size() - 1;
    while (precedence >= 0 && OPERATORS.get(precedence).stream().noneMatch(cursor::isAt)) {
      precedence--;
    }
    return precedence;
  }

  private void parseRightOperands(String operator, int precedence, List<ExpressionNode> operands) {
    switch (operator) {
      case "isnull", "notnull", "null" -> {}
      case "collate" -> cursor.readToken();
      case "in" -> operands.addAll(parseList());
      case "between" -> {
        operands.add(parseOperators(precedence));
        cursor.skipIfAt("AND");
        operands.add(parseOperators(precedence + 1));
      }
      case "is" -> {
        cursor.skipIfAt("NOT");
        cursor.skipIfAt("DISTINCT", "FROM");
        operands.add(parseOperators(precedence + 1));
      }
      default -> {
        operands.add(parseOperators(precedence + 1));
        if (precedence == EQUALITY_PRECEDENCE && cursor.skipIfAt("ESCAPE")) {
          operands.add(parseOperators(precedence + 1));
        }
      }
    }
  }

  private ExpressionNode parseOperand() {
    int startIndex = cursor.getIndex();
    if (cursor.isAt("(")) {
      List<ExpressionNode> items = parseList();
      return items.size() == 1 ? items.get(0) : createNode(ExpressionNode.ROW, items, startIndex);
    }
    Token token = cursor.readToken();
    String name = SqlText.foldCase(token.getName());
    if (token.matchesAny("-", "+", "~", "NOT")) {
      int precedence = token.matches("NOT") ? EQUALITY_PRECEDENCE : OPERATORS.size();
      return createNode(name, List.of(parseOperators(precedence)), startIndex);
    } else if (token.matches("CASE")) {
      return createNode("case", parseCaseOperands(), startIndex);
    } else if (token.isIdentifier() && cursor.isAt("(")) {
      return createNode(name.equals("iif") ? "case" : name, parseList(), startIndex);
    }
    boolean isColumn = cursor.isAt(".") || (token.isIdentifier() && !token.matches("NULL"));
    while (cursor.skipIfAt(".")) {
      cursor.readToken();
    }
    return createNode(
        isColumn ? ExpressionNode.COLUMN : ExpressionNode.LITERAL, List.of(), startIndex);
  }

  /** The first condition of {@code CASE base WHEN} holds the base, so that the tree has it once. */
  private List<ExpressionNode> parseCaseOperands() {
    List<ExpressionNode> operands = new ArrayList<>();
    ExpressionNode base = cursor.isAt("WHEN") ? null : parseExpression();
    while (cursor.skipIfAt("WHEN")) {
      ExpressionNode condition = parseExpression();
      if (base != null) {
        List<ExpressionNode> compared =
            operands.isEmpty() ? List.of(base, condition) : List.of(condition);
        condition = new ExpressionNode("in", compared, condition.tokens());
      }
      operands.add(condition);
      cursor.skipIfAt("THEN");
      operands.add(parseExpression());
    }
    if (cursor.skipIfAt("ELSE")) {
      operands.add(parseExpression());
    }
    cursor.skipIfAt("END");
    return operands;
  }

  /** Parses a parenthesized list. An item ends before the AS of a CAST. */
  private List<ExpressionNode> parseList() {
    List<ExpressionNode> items = new ArrayList<>();
    if (!cursor.skipIfAt("(", ")")) {
      for (List<Token> item : cursor.readList()) {
        int startIndex = item.get(0).matchesAny("DISTINCT", "ALL") ? 1 : 0;
        items.add(ExpressionNode.parseTokens(item.subList(startIndex, item.size())));
      }
    }
    return items;
  }

  private ExpressionNode createNode(
      String operation, List<ExpressionNode> operands, int startIndex) {
    return new ExpressionNode(operation, operands, cursor.getTokensSince(startIndex));
  }
}
