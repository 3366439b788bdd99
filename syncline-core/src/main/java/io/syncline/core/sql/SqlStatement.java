package io.syncline.core.sql;

import static io.syncline.core.sql.StatementKind.ALTER_TABLE;
import static io.syncline.core.sql.StatementKind.CREATE_INDEX;
import static io.syncline.core.sql.StatementKind.CREATE_TRIGGER;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** One statement, without its semicolon, classified but not validated. Immutable. */
public final class SqlStatement {
  private final String sql;
  private final int line;
  private final List<Token> tokens;
  private final StatementKind kind;

  SqlStatement(String sql, int line) {
    this.sql = sql;
    this.line = line;
    this.tokens = List.copyOf(Tokenizer.tokenize(sql));
    this.kind = classifyTokens(tokens);
  }

  /** Wraps text that is known to be one statement, such as a row of sqlite_schema. */
  public static SqlStatement parse(String sql) {
    return new SqlStatement(sql, 1);
  }

  public String getSql() {
    return sql;
  }

  /** Returns the 1-based line of the script at which the statement starts. */
  public int getLine() {
    return line;
  }

  /** Returns the tokens, whose offsets refer to {@link #getSql}. */
  public List<Token> getTokens() {
    return tokens;
  }

  public StatementKind getKind() {
    return kind;
  }

  /** Returns the unquoted name of the object that this definition creates, alters or drops. */
  public String getObjectName() {
    return skipToObjectName().readQualifiedName();
  }

  /** Returns a cursor after the object name of this definition. */
  public TokenCursor skipObjectName() {
    TokenCursor cursor = skipToObjectName();
    cursor.readQualifiedName();
    return cursor;
  }

  /** Returns the table of a CREATE INDEX or CREATE TRIGGER, else {@link #getObjectName}. */
  public String getTableName() {
    if (kind != CREATE_INDEX && kind != CREATE_TRIGGER) {
      return getObjectName();
    }
    TokenCursor cursor = skipObjectName();
    cursor.skipPast("ON");
    return cursor.readQualifiedName();
  }

  /** Returns the new name if this is ALTER TABLE ... RENAME TO. */
  public Optional<String> findNewTableName() {
    if (kind != ALTER_TABLE) {
      return Optional.empty();
    }
    TokenCursor cursor = skipObjectName();
    return cursor.skipIfAt("RENAME", "TO")
        ? Optional.of(cursor.readToken().getName())
        : Optional.empty();
  }

  /** Returns whether this definition is TEMP or names a database other than {@code main}. */
  public boolean isOutsideMainDatabase() {
    TokenCursor cursor = skipToObjectName();
    String firstName = cursor.readToken().getName();
    return tokens.get(1).matchesAny("TEMP", "TEMPORARY")
        || (cursor.isAt(".") && !SqlText.isSameName(firstName, "main"));
  }

  /**
   * Returns whether this is DDL that only a migration may run: it is in the main database, and
   * neither the object nor its table is named {@code local_*}. An unqualified DROP or ALTER counts
   * even if its name resolves to a TEMP object.
   */
  public boolean changesReplicatedSchema() {
    if (!kind.isDefinition() || isOutsideMainDatabase()) {
      return false;
    }
    return !(SqlText.isLocalName(getObjectName()) || SqlText.isLocalName(getTableName()))
        || !findNewTableName().map(SqlText::isLocalName).orElse(true);
  }

  /** Returns the tables and views that this statement, or this trigger's body, writes. */
  public List<String> findWrittenTables() {
    List<String> names = new ArrayList<>();
    TokenCursor cursor = new TokenCursor(tokens);
    while (cursor.hasNext()) {
      if (cursor.skipIfAt("INTO") || cursor.skipIfAt("DELETE", "FROM")) {
        names.add(cursor.readQualifiedName());
      } else if (cursor.skipIfAt("UPDATE", "OR")) {
        cursor.readToken();
        names.add(cursor.readQualifiedName());
      } else if (cursor.readToken().matches("UPDATE")
          && !(cursor.isAt("OF") || cursor.isAt("ON") || cursor.isAt("SET"))) {
        names.add(cursor.readQualifiedName());
      }
    }
    return names;
  }

  /** Returns the case-folded column names that the SET clauses assign. */
  public Set<String> findAssignedNames() {
    Set<String> names = new HashSet<>();
    for (TokenCursor cursor = new TokenCursor(tokens); cursor.hasNext(); ) {
      if (cursor.readToken().matches("SET")) {
        do {
          cursor
              .readUntil("=", "==")
              .forEach(token -> names.add(SqlText.foldCase(token.getName())));
          cursor.readUntil(",", ";", "FROM", "WHERE", "ON", "RETURNING");
        } while (cursor.skipIfAt(","));
      }
    }
    return names;
  }

  /** Returns whether the statement contains the given keywords or symbols consecutively. */
  public boolean containsSequence(String... sequence) {
    for (TokenCursor cursor = new TokenCursor(tokens); cursor.hasNext(); cursor.readToken()) {
      if (cursor.isAt(sequence)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether an identifier in the statement equals {@code name}. */
  public boolean containsName(String name) {
    return tokens.stream()
        .anyMatch(token -> token.isIdentifier() && SqlText.isSameName(token.getName(), name));
  }

  @Override
  public String toString() {
    return sql;
  }

  private TokenCursor skipToObjectName() {
    TokenCursor cursor = new TokenCursor(tokens);
    while (!cursor.readToken().matchesAny("TABLE", "INDEX", "VIEW", "TRIGGER")) {
      // Passes CREATE, ALTER or DROP and the modifiers.
    }
    cursor.skipIfAt("IF", "NOT", "EXISTS");
    cursor.skipIfAt("IF", "EXISTS");
    return cursor;
  }

  private static StatementKind classifyTokens(List<Token> tokens) {
    if (tokens.isEmpty()) {
      return StatementKind.OTHER;
    }
    return switch (getKeyword(tokens, 0)) {
      case "create" -> classifyCreate(tokens);
      case "drop" -> classifyDrop(tokens);
      case "alter" -> getKeyword(tokens, 1).equals("table") ? ALTER_TABLE : StatementKind.OTHER;
      case "insert", "replace", "update", "delete" -> StatementKind.DATA_CHANGE;
      case "with" ->
          tokens.stream().anyMatch(token -> token.matchesAny("INTO", "UPDATE", "DELETE"))
              ? StatementKind.DATA_CHANGE
              : StatementKind.QUERY;
      case "select", "values", "explain" -> StatementKind.QUERY;
      case "begin" -> StatementKind.BEGIN;
      case "commit", "end" -> StatementKind.COMMIT;
      case "rollback" ->
          tokens.stream().anyMatch(token -> token.matches("TO"))
              ? StatementKind.SAVEPOINT
              : StatementKind.ROLLBACK;
      case "savepoint", "release" -> StatementKind.SAVEPOINT;
      case "pragma" -> StatementKind.PRAGMA;
      case "vacuum", "analyze", "reindex" -> StatementKind.MAINTENANCE;
      default -> StatementKind.OTHER;
    };
  }

  private static StatementKind classifyCreate(List<Token> tokens) {
    boolean hasModifier =
        tokens.size() > 1 && tokens.get(1).matchesAny("TEMP", "TEMPORARY", "UNIQUE");
    return switch (getKeyword(tokens, hasModifier ? 2 : 1)) {
      case "table" -> StatementKind.CREATE_TABLE;
      case "virtual" -> StatementKind.CREATE_VIRTUAL_TABLE;
      case "index" -> CREATE_INDEX;
      case "view" -> StatementKind.CREATE_VIEW;
      case "trigger" -> CREATE_TRIGGER;
      default -> StatementKind.OTHER;
    };
  }

  private static StatementKind classifyDrop(List<Token> tokens) {
    return switch (getKeyword(tokens, 1)) {
      case "table" -> StatementKind.DROP_TABLE;
      case "index" -> StatementKind.DROP_INDEX;
      case "view" -> StatementKind.DROP_VIEW;
      case "trigger" -> StatementKind.DROP_TRIGGER;
      default -> StatementKind.OTHER;
    };
  }

  private static String getKeyword(List<Token> tokens, int index) {
    return index < tokens.size() ? SqlText.foldCase(tokens.get(index).text()) : "";
  }
}
