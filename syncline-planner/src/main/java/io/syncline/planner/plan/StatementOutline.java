package io.syncline.planner.plan;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reduces a statement that is too long to parse to its first tokens, each of its names once, and
 * what shows the tables that it writes. An outline does not show how a column is used.
 */
final class StatementOutline {
  private static final int HEAD_TOKEN_COUNT = 8;
  private static final String[] TABLE_MARKERS = {
    "INTO",
    "UPDATE",
    "DELETE",
    "FROM",
    "JOIN",
    "OR",
    "IGNORE",
    "REPLACE",
    "ABORT",
    "FAIL",
    "ROLLBACK",
    "."
  };

  private final List<Token> tokens = new ArrayList<>();
  private final Set<String> names = new HashSet<>();
  private final int maxTokenCount;
  private boolean isPreviousTokenKept;

  StatementOutline(int maxTokenCount) {
    this.maxTokenCount = maxTokenCount;
  }

  void addToken(Token token) {
    isPreviousTokenKept = !isTruncated() && isSignificant(token);
    if (isPreviousTokenKept) {
      tokens.add(token);
    }
  }

  boolean isTruncated() {
    return tokens.size() >= maxTokenCount;
  }

  SqlStatement toStatement() {
    return SqlStatement.parse(
        tokens.stream().map(Token::text).collect(Collectors.joining(" ", "", " NULL")));
  }

  private boolean isSignificant(Token token) {
    if (token.matchesAny("(", ")")) {
      return false;
    } else if (token.matches(".")) {
      return isPreviousTokenKept; // Otherwise it would make an earlier name its qualifier.
    }
    return tokens.size() < HEAD_TOKEN_COUNT
        || token.matchesAny(TABLE_MARKERS)
        || (token.isIdentifier() && names.add(token.text()))
        || tokens.get(tokens.size() - 1).matchesAny(TABLE_MARKERS);
  }
}
