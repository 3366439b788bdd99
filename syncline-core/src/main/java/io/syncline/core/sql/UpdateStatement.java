package io.syncline.core.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * An UPDATE that assigns to every row of one table that satisfies a condition.
 *
 * @param alias the name with which expressions qualify the table's columns
 * @param assignments the expressions by case-folded column name
 * @param condition the WHERE expression, or no tokens
 */
public record UpdateStatement(
    String tableName, String alias, Map<String, List<Token>> assignments, List<Token> condition) {
  private static final String[] CLAUSE_ENDS = {",", "FROM", "WHERE", "RETURNING", "ORDER", "LIMIT"};

  /**
   * Parses a statement that SQLite has compiled. Returns empty for other statements, and for an
   * UPDATE with WITH, FROM, LIMIT, OR IGNORE, OR REPLACE or a row value from a subquery.
   */
  public static Optional<UpdateStatement> parse(SqlStatement statement) {
    TokenCursor cursor = new TokenCursor(statement.getTokens());
    if (!cursor.skipIfAt("UPDATE")
        || (cursor.skipIfAt("OR") && cursor.readToken().matchesAny("IGNORE", "REPLACE"))) {
      return Optional.empty();
    }
    String tableName = cursor.readQualifiedName();
    String alias = cursor.skipIfAt("AS") ? cursor.readToken().getName() : tableName;
    cursor.skipPast("SET");
    Map<String, List<Token>> assignments = new LinkedHashMap<>();
    do {
      List<String> names =
          cursor.isAt("(") ? cursor.readNames() : List.of(cursor.readToken().getName());
      cursor.readToken();
      List<List<Token>> values =
          names.size() > 1 ? cursor.readList() : List.of(cursor.readUntil(CLAUSE_ENDS));
      if (values.size() != names.size()
          || values.get(0).get(0).matchesAny("SELECT", "WITH", "VALUES")) {
        return Optional.empty();
      }
      for (int index = 0; index < names.size(); index++) {
        assignments.put(SqlText.foldCase(names.get(index)), values.get(index));
      }
    } while (cursor.skipIfAt(","));
    List<Token> condition = cursor.skipIfAt("WHERE") ? cursor.readUntil(CLAUSE_ENDS) : List.of();
    if (cursor.skipIfAt("RETURNING")) {
      cursor.readUntil("LIMIT");
    }
    return cursor.hasNext()
        ? Optional.empty()
        : Optional.of(new UpdateStatement(tableName, alias, assignments, condition));
  }
}
