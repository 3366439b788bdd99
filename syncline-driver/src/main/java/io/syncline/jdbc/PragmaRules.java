package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.jdbc.CheckedSql.Access;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** Refuses the pragma values that would break durability, capture or sync. */
final class PragmaRules {
  private static final List<String> TRUE_VALUES = List.of("on", "1", "true", "yes");
  private static final List<String> FALSE_VALUES = List.of("off", "0", "false", "no");
  private static final Map<String, List<String>> PERMITTED_VALUES =
      Map.of(
          "synchronous", List.of("full", "extra", "2", "3"),
          "fullfsync", TRUE_VALUES,
          "journal_mode", List.of("wal"),
          "locking_mode", List.of("normal"),
          "writable_schema", FALSE_VALUES,
          "schema_version", List.of(),
          "application_id", List.of());

  /** These ignore a schema prefix. */
  private static final List<String> CONNECTION_PRAGMAS = List.of("fullfsync", "writable_schema");

  private PragmaRules() {}

  /** Checks PRAGMA, also after EXPLAIN, because SQLite applies many pragmas when it parses them. */
  static void checkStatement(SqlStatement statement) throws SQLException {
    List<String> words =
        statement.getTokens().stream()
            .dropWhile(token -> token.matchesAny("EXPLAIN", "QUERY", "PLAN"))
            .map(Token::getName)
            .map(SqlText::foldCase)
            .toList();
    int nameIndex = words.size() > 2 && words.get(2).equals(".") ? 3 : 1;
    if (words.size() <= nameIndex + 2 || !words.get(0).equals("pragma")) {
      return;
    }
    String name = words.get(nameIndex);
    if (nameIndex == 1 || words.get(1).equals("main") || CONNECTION_PRAGMAS.contains(name)) {
      checkValue(name, words.get(nameIndex + 2));
    }
  }

  static Access classifyPragma(SqlStatement pragma) {
    TokenCursor cursor = new TokenCursor(pragma.getTokens());
    cursor.readToken();
    return switch (SqlText.foldCase(cursor.readQualifiedName())) {
      case "optimize", "incremental_vacuum" -> Access.MAINTENANCE;
      case "auto_vacuum" -> cursor.hasNext() ? Access.MAINTENANCE : Access.UTILITY;
      case "user_version", "default_cache_size", "defer_foreign_keys" ->
          cursor.hasNext() ? Access.TRANSACTIONAL_MAINTENANCE : Access.UTILITY;
      default -> Access.UTILITY;
    };
  }

  /** Checks one assignment, where {@code name} is in lower case. */
  static void checkValue(String name, String value) throws SQLException {
    List<String> permittedValues = PERMITTED_VALUES.get(name);
    if (permittedValues != null && !permittedValues.contains(SqlText.foldCase(value))) {
      throw new SQLException(
          Text.format(
              "PRAGMA %s cannot be set to %s: durability and sync depend on it", name, value));
    }
  }
}
