package io.syncline.core.sql;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Quoting, name comparison and small rewrites of SQL text. */
public final class SqlText {
  private SqlText() {}

  /** Returns {@code name} as a double-quoted identifier. */
  public static String quoteIdentifier(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns {@code value} as a string literal. */
  public static String quoteString(String value) {
    return "'" + value.replace("'", "''") + "'";
  }

  /** Puts comment-free {@code sql} on one line, because drizzle-kit fails on a multi-line view. */
  public static String joinLines(String sql) {
    return sql.replaceAll("\n *", " ");
  }

  /** Returns {@code name} with ASCII letters in lower case, as SQLite compares names. */
  public static String foldCase(String name) {
    char[] characters = name.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      characters[index] = foldCharacter(characters[index]);
    }
    return new String(characters);
  }

  /** Returns whether SQLite treats the two names as equal. */
  public static boolean isSameName(String first, String second) {
    return first.length() == second.length() && hasPrefix(first, second);
  }

  /** Returns whether {@code name} belongs to an object of one site only. */
  public static boolean isLocalName(String name) {
    return hasPrefix(name, "local_");
  }

  /** Returns whether {@code name} is reserved for an object of Syncline or SQLite. */
  public static boolean isReservedName(String name) {
    return hasPrefix(name, "_syncline_")
        || hasPrefix(name, "syncline_")
        || hasPrefix(name, "sqlite_");
  }

  /** Returns the source text from the first to the last of {@code tokens}, which is not empty. */
  public static String getSource(String sql, List<Token> tokens) {
    return sql.substring(tokens.get(0).start(), tokens.get(tokens.size() - 1).getEnd());
  }

  /**
   * Returns {@code expression}, which has no subquery, with every reference to one of {@code
   * columnNames} qualified by {@code qualifier}. An existing table qualifier is replaced, and
   * comments are removed.
   */
  public static String qualifyColumns(
      String expression, String qualifier, Collection<String> columnNames) {
    return rewriteColumns(Tokenizer.tokenize(expression), qualifier + ".", columnNames);
  }

  /** Returns the expression on one line, with its column references quoted and unqualified. */
  public static String normalizeExpression(List<Token> tokens, Collection<String> columnNames) {
    return rewriteColumns(tokens, "", columnNames);
  }

  private static String rewriteColumns(
      List<Token> tokens, String prefix, Collection<String> columnNames) {
    Set<String> foldedNames = new TreeSet<>();
    columnNames.forEach(name -> foldedNames.add(foldCase(name)));
    StringBuilder result = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      if (index + 1 < tokens.size() && tokens.get(index + 1).matches(".")) {
        index++;
        continue;
      }
      boolean isColumn =
          Expressions.isColumnReference(tokens, index)
              && foldedNames.contains(foldCase(token.getName()));
      result.append(result.isEmpty() ? "" : " ");
      result.append(isColumn ? prefix + quoteIdentifier(token.getName()) : token.text());
    }
    return result.toString();
  }

  private static boolean hasPrefix(String name, String prefix) {
    if (name.length() < prefix.length()) {
      return false;
    }
    for (int index = 0; index < prefix.length(); index++) {
      if (foldCharacter(name.charAt(index)) != foldCharacter(prefix.charAt(index))) {
        return false;
      }
    }
    return true;
  }

  private static char foldCharacter(char character) {
    return character >= 'A' && character <= 'Z' ? (char) (character + ('a' - 'A')) : character;
  }
}
