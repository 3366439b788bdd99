package io.syncline.core.schema;

import io.syncline.core.sql.Token;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * An upper estimate of the parser stack entries that a statement needs. SQLite before 3.46 has a
 * fixed stack of 100 and cannot open a file in which one object exceeds it.
 */
final class ParserDepth {
  private static final int MAX_ENTRY_COUNT = 100;
  private static final int STATEMENT_ENTRY_COUNT = 16;
  private static final int SUBQUERY_ENTRY_COUNT = 12;
  private static final int CASE_ENTRY_COUNT = 6;
  private static final int CALL_ENTRY_COUNT = 3;

  private ParserDepth() {}

  static boolean exceedsOldParserStack(List<Token> tokens) {
    Deque<Level> enclosingLevels = new ArrayDeque<>();
    Level level = new Level(STATEMENT_ENTRY_COUNT);
    for (int index = 1; index + 1 < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (token.matchesAny("(", "CASE")) {
        enclosingLevels.push(level);
        level = new Level(level.getEntryCount() + countOpeningEntries(tokens, index));
      } else if (token.matchesAny(")", "END") && !enclosingLevels.isEmpty()) {
        level = enclosingLevels.pop();
        level.expectsOperand = false;
      } else {
        level.addToken(token);
      }
      if (level.getEntryCount() > MAX_ENTRY_COUNT) {
        return true;
      }
    }
    return false;
  }

  private static int countOpeningEntries(List<Token> tokens, int index) {
    if (tokens.get(index).matches("CASE")) {
      return CASE_ENTRY_COUNT;
    } else if (tokens.get(index + 1).matchesAny("SELECT", "WITH")) {
      return SUBQUERY_ENTRY_COUNT;
    }
    return tokens.get(index - 1).isIdentifier() ? CALL_ENTRY_COUNT : 1;
  }

  /** The inside of one parenthesis or CASE. Each waiting operator or list holds two entries. */
  private static final class Level {
    private final int baseEntryCount;
    private final Set<String> operators = new HashSet<>();
    private int prefixCount;
    private boolean expectsOperand = true;

    Level(int baseEntryCount) {
      this.baseEntryCount = baseEntryCount;
    }

    void addToken(Token token) {
      if (token.matchesAny(",", ";", "WHEN", "THEN", "ELSE", "FROM", "WHERE")) {
        operators.clear();
      }
      if (token.type() == Token.Type.SYMBOL
          || token.matchesAny("AND", "OR", "IS", "BETWEEN", "LIKE")) {
        operators.add(token.text());
      }
      if (token.matchesAny(",", ";", "AND", "OR", "WHEN")) {
        prefixCount = 0;
      } else if (token.matchesAny("NOT", "~") || (token.matchesAny("-", "+") && expectsOperand)) {
        prefixCount++;
      }
      expectsOperand = token.type() == Token.Type.SYMBOL || token.matches("NOT");
    }

    int getEntryCount() {
      return baseEntryCount + 2 * operators.size() + prefixCount;
    }
  }
}
