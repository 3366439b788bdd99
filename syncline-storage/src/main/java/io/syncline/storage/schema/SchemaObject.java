package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** A row of sqlite_schema that has SQL. A table or view is its own {@code tableName}. */
public record SchemaObject(String type, String name, String tableName, String sql) {
  /** Starts the name of an object that a migration prepares outside the write lock. */
  public static final String PREPARED_NAME_PREFIX = "_syncline_copy_";

  private static final String QUERY =
      "SELECT type, name, tbl_name, sql FROM sqlite_schema WHERE sql IS NOT NULL";

  /** Quotes turn these from values into names or strings. */
  private static final Set<String> VALUE_KEYWORDS =
      Set.of("null", "true", "false", "current_date", "current_time", "current_timestamp");

  /** Returns all objects in creation order. */
  public static List<SchemaObject> readAll(Database database) {
    return readWhere(database, "ORDER BY rowid");
  }

  /** Returns the objects that Syncline and SQLite did not create, in creation order. */
  public static List<SchemaObject> readApplicationObjects(Database database) {
    return readWhere(database, "AND name NOT LIKE '\\_syncline\\_%' ESCAPE '\\' ORDER BY rowid")
        .stream()
        .filter(object -> !SqlText.isReservedName(object.name()))
        .toList();
  }

  public static List<SchemaObject> readTemporaryObjects(Database database) {
    return database.queryList(
        QUERY.replace("sqlite_schema", "sqlite_temp_schema"), SchemaObject::readRow);
  }

  public static Optional<SchemaObject> find(Database database, String type, String name) {
    return readWhere(database, "AND type = ? AND name = ? COLLATE NOCASE", type, name).stream()
        .findFirst();
  }

  /** Returns {@code baseName}, with a numeric suffix if an object has that name. */
  public static String findUnusedName(Database database, String baseName) {
    String name = baseName;
    for (int suffix = 2;
        !readWhere(database, "AND name = ? COLLATE NOCASE", name).isEmpty();
        suffix++) {
      name = baseName + "_" + suffix;
    }
    return name;
  }

  private static List<SchemaObject> readWhere(
      Database database, String clause, Object... parameters) {
    return database.queryList(QUERY + " " + clause, SchemaObject::readRow, parameters);
  }

  private static SchemaObject readRow(Statement row) {
    return new SchemaObject(row.getString(0), row.getString(1), row.getString(2), row.getString(3));
  }

  public boolean isTable() {
    return type.equals("table");
  }

  public boolean isIndex() {
    return type.equals("index");
  }

  public boolean isView() {
    return type.equals("view");
  }

  public boolean isTrigger() {
    return type.equals("trigger");
  }

  /** Returns whether the object, or the table that it is attached to, is named local_*. */
  public boolean isLocal() {
    return SqlText.isLocalName(name) || SqlText.isLocalName(tableName);
  }

  public boolean belongsTo(String otherTableName) {
    return SqlText.isSameName(tableName, otherTableName);
  }

  /** Returns a key that is unique in the schema; triggers have their own namespace. */
  public String getKey() {
    return type + " " + name;
  }

  public SchemaObject withSql(String otherSql) {
    return new SchemaObject(type, name, tableName, otherSql);
  }

  public SqlStatement parseSql() {
    return SqlStatement.parse(sql);
  }

  /** Returns whether any token of the definition equals {@code objectName}. */
  public boolean containsName(String objectName) {
    return parseSql().getTokens().stream()
        .anyMatch(token -> SqlText.isSameName(token.getName(), objectName));
  }

  /** Returns whether {@code otherSql} differs only in whitespace, comments and quotes of names. */
  public boolean hasSameDefinition(String otherSql) {
    return isSameDefinition(sql, otherSql);
  }

  /** See {@link #hasSameDefinition}. */
  public static boolean isSameDefinition(String sql, String otherSql) {
    return sql.equals(otherSql) || listWords(sql).equals(listWords(otherSql));
  }

  /** Returns the {@code content} option of a full-text table, which no rename updates. */
  public Optional<String> findContentTableName() {
    return findContentToken().map(Token::getName);
  }

  /** Returns the token of the nonempty {@code content} option. */
  public Optional<Token> findContentToken() {
    if (!sql.startsWith("CREATE VIRTUAL")) {
      return Optional.empty();
    }
    List<Token> tokens = parseSql().getTokens();
    return IntStream.range(2, tokens.size())
        .filter(
            index -> tokens.get(index - 2).matches("CONTENT") && tokens.get(index - 1).matches("="))
        .mapToObj(tokens::get)
        .filter(token -> !token.getName().isEmpty())
        .findFirst();
  }

  /** Returns whether this trigger has {@code event}, which is INSERT, UPDATE or DELETE. */
  public boolean hasTriggerEvent(String event) {
    TokenCursor cursor = parseSql().skipObjectName();
    cursor.readUntil("INSERT", "UPDATE", "DELETE");
    return cursor.isAt(event);
  }

  public String getDropSql() {
    return Text.format("DROP %s IF EXISTS main.%s", type, quoteIdentifier(name));
  }

  public void drop(Database database) {
    database.executeScript(getDropSql());
  }

  /** Replaces the stored object of this name. */
  public void replaceDefinition(Database database) {
    drop(database);
    database.executeScript(sql);
  }

  private static List<String> listWords(String sql) {
    return Tokenizer.tokenize(sql).stream()
        .map(
            token ->
                token.isIdentifier() && !VALUE_KEYWORDS.contains(SqlText.foldCase(token.getName()))
                    ? token.getName()
                    : token.text())
        .toList();
  }
}
