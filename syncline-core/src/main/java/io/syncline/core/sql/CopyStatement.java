package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * An INSERT ... SELECT or CREATE TABLE ... AS SELECT whose FROM clause starts with a name.
 *
 * @param columnNames the INSERT's column list, or none
 * @param results the result columns, with their aliases
 * @param sourceAlias the name with which {@code results} qualify the columns of {@code sourceName}
 * @param selection the joins, conditions and other clauses that decide which rows are copied
 * @param isOrdered whether its only further clause is an ORDER BY
 * @param canMergeRows whether DISTINCT, OR IGNORE or OR REPLACE can omit rows
 */
public record CopyStatement(
    String targetName,
    List<String> columnNames,
    List<List<Token>> results,
    String sourceName,
    String sourceAlias,
    List<Token> selection,
    boolean isOrdered,
    boolean canMergeRows) {
  private static final String[] JOIN_STARTS = {
    ",", "JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS"
  };
  private static final String[] CLAUSE_STARTS = {
    ",",
    "FROM",
    "WHERE",
    "GROUP",
    "HAVING",
    "ORDER",
    "LIMIT",
    "UNION",
    "EXCEPT",
    "INTERSECT",
    "RETURNING"
  };

  /** Parses a statement that SQLite has compiled, or returns empty if it has another form. */
  public static Optional<CopyStatement> parse(SqlStatement statement) {
    if (statement.getKind() == StatementKind.CREATE_TABLE) {
      TokenCursor cursor = statement.skipObjectName();
      cursor.skipIfAt("AS");
      return parseSelect(cursor, statement.getObjectName(), List.of(), false);
    }
    if (!statement.getTokens().get(0).matchesAny("INSERT", "REPLACE")) {
      return Optional.empty();
    }
    TokenCursor cursor = new TokenCursor(statement.getTokens());
    boolean hasConflictAction =
        cursor.readUntil("INTO").stream().anyMatch(token -> token.matchesAny("IGNORE", "REPLACE"));
    cursor.readToken();
    String targetName = cursor.readQualifiedName();
    List<String> columnNames = cursor.isAt("(") ? cursor.readNames() : List.of();
    return parseSelect(cursor, targetName, columnNames, hasConflictAction);
  }

  /** Returns whether {@code results} can name the columns of a second table. */
  public boolean hasJoin() {
    return !selection.isEmpty()
        && (selection.get(0).matchesAny(JOIN_STARTS)
            || selection.get(0).matchesAny("INDEXED", "NOT"));
  }

  private static Optional<CopyStatement> parseSelect(
      TokenCursor cursor, String targetName, List<String> columnNames, boolean hasConflictAction) {
    if (!cursor.skipIfAt("SELECT")) {
      return Optional.empty();
    }
    boolean isDistinct = cursor.skipIfAt("DISTINCT");
    cursor.skipIfAt("ALL");
    List<List<Token>> results = new ArrayList<>();
    do {
      results.add(cursor.readUntil(CLAUSE_STARTS));
    } while (cursor.skipIfAt(","));
    if (!cursor.skipIfAt("FROM") || cursor.isAt("(")) {
      return Optional.empty();
    }
    String sourceName = cursor.readQualifiedName();
    String alias =
        cursor.skipIfAt("AS") || isAtAlias(cursor) ? cursor.readToken().getName() : sourceName;
    List<Token> selection = cursor.getRemainingTokens();
    if (cursor.skipIfAt("ORDER", "BY")) {
      cursor.readUntil("LIMIT", "ON");
    }
    return Optional.of(
        new CopyStatement(
            targetName,
            columnNames,
            results,
            sourceName,
            alias,
            cursor.hasNext() ? selection : List.of(),
            !cursor.hasNext() && !selection.isEmpty(),
            hasConflictAction || isDistinct));
  }

  private static boolean isAtAlias(TokenCursor cursor) {
    return cursor.getRemainingTokens().stream()
        .limit(1)
        .anyMatch(
            token ->
                token.isIdentifier()
                    && !token.matchesAny(JOIN_STARTS)
                    && !token.matchesAny(CLAUSE_STARTS)
                    && !token.matchesAny("INDEXED", "NOT", "WINDOW"));
  }
}
