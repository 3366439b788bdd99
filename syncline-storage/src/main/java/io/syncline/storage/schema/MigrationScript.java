package io.syncline.storage.schema;

import io.syncline.core.Text;
import io.syncline.core.codec.Hash;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The statements of a migration's SQL text. */
final class MigrationScript {
  private static final String[] IGNORED_PRAGMAS = {
    "busy_timeout",
    "defer_foreign_keys",
    "foreign_key_check",
    "foreign_keys",
    "journal_mode",
    "optimize",
    "synchronous",
    "user_version"
  };

  private final List<SqlStatement> statements;

  MigrationScript(String sql) {
    statements = SqlScript.splitStatements(sql);
  }

  boolean isEmpty() {
    return statements.isEmpty();
  }

  /** Returns a hash that comments and whitespace do not affect. */
  Hash computeHash() {
    String text =
        statements.stream()
            .map(
                statement ->
                    statement.getTokens().stream()
                        .map(Token::text)
                        .collect(Collectors.joining(" ")))
            .collect(Collectors.joining(";"));
    return Hash.compute(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the DDL and the data statements, and reports on the others. */
  List<SqlStatement> selectStatements(Findings findings) {
    List<SqlStatement> selected = new ArrayList<>();
    boolean isInTransaction = false;
    for (SqlStatement statement : statements) {
      findings.setLocation("line " + statement.getLine());
      StatementKind kind = statement.getKind();
      if (statement.getTokens().stream().anyMatch(MigrationScript::hasInvisibleCharacter)) {
        findings.addObstacle(
            "the statement has a non-breaking or zero-width space, which SQLite reads as part of a name",
            "replace it with an ordinary space");
      } else if (kind.isDefinition() || kind == StatementKind.DATA_CHANGE) {
        selected.add(statement);
      } else if (isTransactionBoundary(statement)) {
        isInTransaction = kind == StatementKind.BEGIN;
      } else if (isIgnored(statement)) {
        findings.addNote(
            Text.format(
                "Line %d does not change the schema or the data, and is not run.",
                statement.getLine()));
      } else {
        findings.addObstacle(
            Text.format(
                "the statement that starts with %s cannot be part of a migration",
                statement.getTokens().get(0).text()),
            "use CREATE, ALTER TABLE, DROP, INSERT, UPDATE or DELETE, each ended by a semicolon");
      }
    }
    if (isInTransaction) {
      findings.addObstacle("BEGIN has no COMMIT, so the file may be truncated", "add COMMIT");
    }
    return selected;
  }

  private static boolean hasInvisibleCharacter(Token token) {
    return token.type() == Token.Type.WORD
        && token
            .text()
            .chars()
            .anyMatch(
                character ->
                    Character.isSpaceChar(character)
                        || Character.getType(character) == Character.FORMAT);
  }

  /** A BEGIN without its semicolon would otherwise hide the statement that follows it. */
  private static boolean isTransactionBoundary(SqlStatement statement) {
    return (statement.getKind() == StatementKind.BEGIN
            || statement.getKind() == StatementKind.COMMIT)
        && statement.getTokens().stream()
            .skip(1)
            .allMatch(
                token -> token.matchesAny("TRANSACTION", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"));
  }

  private static boolean isIgnored(SqlStatement statement) {
    List<Token> tokens = statement.getTokens();
    boolean hidesStatement =
        tokens.stream()
            .anyMatch(
                token -> token.matchesAny("CREATE", "ALTER", "DROP", "INTO", "UPDATE", "DELETE"));
    return !hidesStatement
        && switch (statement.getKind()) {
          case QUERY, MAINTENANCE -> true;
          case PRAGMA -> tokens.size() > 1 && tokens.get(1).matchesAny(IGNORED_PRAGMAS);
          default -> false;
        };
  }
}
