package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/** Finds column references and function calls in token lists. Names are returned case-folded. */
public final class Expressions {
  /** Keywords that are never an unquoted column name. */
  private static final Set<String> RESERVED_WORDS =
      Set.of(
          "and",
          "as",
          "between",
          "case",
          "collate",
          "distinct",
          "else",
          "escape",
          "from",
          "in",
          "is",
          "isnull",
          "not",
          "notnull",
          "or",
          "then",
          "when",
          "null");

  /** Keywords that are operators after an operand, and column names elsewhere. */
  private static final Set<String> CONTEXTUAL_WORDS =
      Set.of("end", "like", "glob", "regexp", "match");

  private Expressions() {}

  /** Returns the names that the expression, which has no subquery, can read as columns. */
  public static SortedSet<String> findColumnNames(List<Token> tokens) {
    SortedSet<String> names = new TreeSet<>();
    for (int index = 0; index < tokens.size(); index++) {
      if (isColumnReference(tokens, index)) {
        names.add(SqlText.foldCase(tokens.get(index).getName()));
      }
    }
    return names;
  }

  /**
   * Returns every name that precedes an opening parenthesis, with the tokens in the parentheses. In
   * a statement these include keywords and table names; the caller selects the functions.
   */
  public static List<Call> findCalls(List<Token> tokens) {
    List<Call> calls = new ArrayList<>();
    for (int index = 0; index + 1 < tokens.size(); index++) {
      if (tokens.get(index).isIdentifier() && tokens.get(index + 1).matches("(")) {
        List<Token> arguments =
            new TokenCursor(tokens.subList(index + 1, tokens.size())).readGroup();
        calls.add(new Call(SqlText.foldCase(tokens.get(index).getName()), arguments));
      }
    }
    return calls;
  }

  /** Returns whether the token at {@code index} can be the name of a column. */
  public static boolean isColumnReference(List<Token> tokens, int index) {
    Token token = tokens.get(index);
    if (!token.isIdentifier()
        || (index + 1 < tokens.size() && tokens.get(index + 1).matchesAny("(", "."))
        || (index > 0 && tokens.get(index - 1).matchesAny("COLLATE", "AS"))) {
      return false;
    }
    String word = SqlText.foldCase(token.text());
    return !RESERVED_WORDS.contains(word)
        && !(CONTEXTUAL_WORDS.contains(word) && followsOperand(tokens, index));
  }

  /** Returns a result column of a SELECT without its {@code [AS] alias}. */
  public static List<Token> removeAlias(List<Token> result) {
    int lastIndex = result.size() - 1;
    if (lastIndex == 0) {
      return result;
    }
    Token previous = result.get(lastIndex - 1);
    if (previous.matches("AS")) {
      return result.subList(0, lastIndex - 1);
    }
    boolean isName =
        isColumnReference(result, lastIndex) || result.get(lastIndex).type() == Token.Type.STRING;
    return isName
            && followsOperand(result, lastIndex)
            && !previous.matchesAny("LIKE", "GLOB", "REGEXP", "MATCH", "OVER")
        ? result.subList(0, lastIndex)
        : result;
  }

  private static boolean followsOperand(List<Token> tokens, int index) {
    int previousIndex = index > 0 && tokens.get(index - 1).matches("NOT") ? index - 2 : index - 1;
    if (previousIndex < 0) {
      return false;
    }
    Token previous = tokens.get(previousIndex);
    if (previous.matchesAny("WHERE", "SELECT", "ON", "SET", "HAVING", "ALL", "RETURNING")
        || (previous.matches("BY")
            && previousIndex > 0
            && tokens.get(previousIndex - 1).matchesAny("ORDER", "GROUP", "PARTITION"))
        || (previous.matchesAny("LIKE", "GLOB", "REGEXP", "MATCH")
            && followsOperand(tokens, previousIndex))) {
      return false;
    }
    return previous.matchesAny(")", "NULL", "ISNULL", "NOTNULL")
        || (previous.type() != Token.Type.SYMBOL
            && !RESERVED_WORDS.contains(SqlText.foldCase(previous.text())));
  }

  /** A name and the tokens between the parentheses that follow it. */
  public record Call(String name, List<Token> arguments) {
    /** Returns the tokens of the argument list that are outside nested parentheses. */
    public List<Token> getTopLevelTokens() {
      List<Token> topLevelTokens = new ArrayList<>();
      TokenCursor cursor = new TokenCursor(arguments);
      while (cursor.hasNext()) {
        topLevelTokens.add(cursor.getRemainingTokens().get(0));
        cursor.skipTokenOrGroup();
      }
      return topLevelTokens;
    }

    /** Returns the number of arguments. */
    public long getArgumentCount() {
      return arguments.isEmpty()
          ? 0
          : 1 + getTopLevelTokens().stream().filter(token -> token.matches(",")).count();
    }
  }
}
