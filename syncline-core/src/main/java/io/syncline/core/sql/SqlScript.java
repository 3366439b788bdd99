package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;

/** Splits SQL text at the semicolons that end statements, by the rule of sqlite3_complete. */
public final class SqlScript {
  private SqlScript() {}

  /**
   * Returns the non-empty statements of {@code text}. The last one needs no semicolon.
   *
   * @throws SqlSyntaxException if a quote is not closed, or the text contains NUL
   */
  public static List<SqlStatement> splitStatements(String text) {
    List<Token> tokens = Tokenizer.tokenize(text);
    List<SqlStatement> statements = new ArrayList<>();
    for (int start = 0; start < tokens.size(); ) {
      int end = findTerminator(tokens, start);
      if (end > start) {
        List<Token> statementTokens = tokens.subList(start, end);
        statements.add(
            new SqlStatement(SqlText.getSource(text, statementTokens), tokens.get(start).line()));
      }
      start = end + 1;
    }
    return statements;
  }

  /** Returns whether {@code text} has no unfinished statement, quote or comment. */
  public static boolean isComplete(String text) {
    Tokenizer tokenizer = new Tokenizer(text);
    List<Token> tokens;
    try {
      tokens = tokenizer.readTokens();
    } catch (SqlSyntaxException unclosedQuote) {
      return false;
    }
    int start = 0;
    while (start < tokens.size()) {
      start = findTerminator(tokens, start) + 1;
    }
    return start == tokens.size() && !tokenizer.isCommentUnterminated();
  }

  /** Returns the index of the statement's semicolon, or the token count if it has none. */
  private static int findTerminator(List<Token> tokens, int start) {
    boolean isTrigger = isTriggerDefinition(tokens.subList(start, tokens.size()));
    for (int index = start; index < tokens.size(); index++) {
      if (tokens.get(index).matches(";")
          && (!isTrigger
              || (tokens.get(index - 1).matches("END") && tokens.get(index - 2).matches(";")))) {
        return index;
      }
    }
    return tokens.size();
  }

  private static boolean isTriggerDefinition(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    cursor.skipIfAt("EXPLAIN");
    cursor.skipIfAt("QUERY", "PLAN");
    return cursor.isAt("CREATE", "TRIGGER")
        || cursor.isAt("CREATE", "TEMP", "TRIGGER")
        || cursor.isAt("CREATE", "TEMPORARY", "TRIGGER");
  }
}
