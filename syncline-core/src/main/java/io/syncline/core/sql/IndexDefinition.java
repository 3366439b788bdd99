package io.syncline.core.sql;

import java.util.List;

/**
 * The structure of a CREATE INDEX statement.
 *
 * @param terms the indexed expressions, without a trailing COLLATE, ASC or DESC
 * @param predicate the WHERE expression, empty unless the index is partial
 */
public record IndexDefinition(boolean isUnique, List<List<Token>> terms, List<Token> predicate) {
  /**
   * Parses a CREATE INDEX statement.
   *
   * @throws SqlSyntaxException if {@code statement} has another form
   */
  public static IndexDefinition parse(SqlStatement statement) {
    TokenCursor cursor = statement.skipObjectName();
    cursor.skipIfAt("ON");
    cursor.readQualifiedName();
    List<List<Token>> terms =
        cursor.readList().stream().map(IndexDefinition::removeOrdering).toList();
    cursor.skipIfAt("WHERE");
    return new IndexDefinition(
        statement.getTokens().get(1).matches("UNIQUE"), terms, cursor.getRemainingTokens());
  }

  private static List<Token> removeOrdering(List<Token> term) {
    int end = term.size();
    if (end > 1 && term.get(end - 1).matchesAny("ASC", "DESC")) {
      end--;
    }
    while (end > 2 && term.get(end - 2).matches("COLLATE")) {
      end -= 2;
    }
    return term.subList(0, end);
  }
}
