package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Splits SQL text at the semicolons that end statements, by the rule of sqlite3_complete. */
public final class SqlScript {
  /** The length of EXPLAIN QUERY PLAN CREATE TEMP TRIGGER. */
  private static final int MAX_HEAD_TOKEN_COUNT = 6;

  private SqlScript() {}

  /** The offsets of a non-empty statement without its semicolon, and its first line. */
  public record Span(int start, int end, int line, int tokenCount) {
    /** Parses the statement; {@code text} is the whole script. */
    public SqlStatement parseStatement(String text) {
      return new SqlStatement(text.substring(start, end), line);
    }
  }

  /**
   * Returns the non-empty statements of {@code text}. The last one needs no semicolon.
   *
   * @throws SqlSyntaxException if a quote is not closed, or the text contains NUL
   */
  public static List<SqlStatement> splitStatements(String text) {
    List<SqlStatement> statements = new ArrayList<>();
    scanStatements(text, token -> {}, span -> statements.add(span.parseStatement(text)));
    return statements;
  }

  /** Returns whether {@code text} has no unfinished statement, quote or comment. */
  public static boolean isComplete(String text) {
    try {
      return scanStatements(text, token -> {}, span -> {});
    } catch (SqlSyntaxException unclosedQuote) {
      return false;
    }
  }

  /**
   * Reports the tokens of each statement and then its span, in constant memory.
   *
   * @return whether the last statement has its semicolon and the last comment its end
   * @throws SqlSyntaxException if a quote is not closed, or the text contains NUL
   */
  public static boolean scanStatements(
      String text, Consumer<Token> tokenConsumer, Consumer<Span> spanConsumer) {
    Tokenizer tokenizer = new Tokenizer(text);
    OpenStatement statement = null;
    for (Token token = tokenizer.findNextToken();
        token != null;
        token = tokenizer.findNextToken()) {
      if (!token.matches(";") || (statement != null && statement.isInTriggerBody())) {
        statement = statement == null ? new OpenStatement(token) : statement.addToken(token);
        tokenConsumer.accept(token);
      } else if (statement != null) {
        spanConsumer.accept(statement.toSpan());
        statement = null;
      }
    }
    if (statement != null) {
      spanConsumer.accept(statement.toSpan());
    }
    return statement == null && !tokenizer.isCommentUnterminated();
  }

  /** The first and last tokens of the statement that is being scanned. */
  private static final class OpenStatement {
    private final List<Token> headTokens = new ArrayList<>();
    private Token penultimateToken;
    private Token lastToken;
    private int tokenCount = 1;

    OpenStatement(Token firstToken) {
      headTokens.add(firstToken);
      penultimateToken = firstToken;
      lastToken = firstToken;
    }

    OpenStatement addToken(Token token) {
      if (tokenCount++ < MAX_HEAD_TOKEN_COUNT) {
        headTokens.add(token);
      }
      penultimateToken = lastToken;
      lastToken = token;
      return this;
    }

    boolean isInTriggerBody() {
      TokenCursor cursor = new TokenCursor(headTokens);
      cursor.skipIfAt("EXPLAIN");
      cursor.skipIfAt("QUERY", "PLAN");
      boolean isTrigger =
          cursor.isAt("CREATE", "TRIGGER")
              || cursor.isAt("CREATE", "TEMP", "TRIGGER")
              || cursor.isAt("CREATE", "TEMPORARY", "TRIGGER");
      return isTrigger && !(penultimateToken.matches(";") && lastToken.matches("END"));
    }

    Span toSpan() {
      Token firstToken = headTokens.get(0);
      return new Span(firstToken.start(), lastToken.getEnd(), firstToken.line(), tokenCount);
    }
  }
}
