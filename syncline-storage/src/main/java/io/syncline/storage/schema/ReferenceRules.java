package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the references that SQLite resolves only when a statement uses them. */
public final class ReferenceRules {
  private ReferenceRules() {}

  /** Compiles each view, and a write that fires each trigger, without running them. */
  public static List<ValidationError> findBrokenObjects(
      Database database, List<SchemaObject> objects) {
    Map<String, List<String>> keysByProbe = new LinkedHashMap<>();
    for (SchemaObject object : objects) {
      if (object.isView() || object.isTrigger()) {
        keysByProbe
            .computeIfAbsent(createProbeSql(database, object), probe -> new ArrayList<>())
            .add(object.getKey());
      }
    }
    List<ValidationError> obstacles = new ArrayList<>();
    keysByProbe.forEach(
        (probe, keys) ->
            findCompileError(database, probe)
                .map(error -> createBrokenObjectObstacle(String.join(" or ", keys), error))
                .ifPresent(obstacles::add));
    return obstacles;
  }

  /**
   * Returns the views and triggers in which {@code "columnName"} no longer names a column. SQLite
   * would silently read it as a string. Backticks have no such fallback.
   */
  public static List<ValidationError> findQuotedReferences(Database database, String columnName) {
    List<ValidationError> obstacles = new ArrayList<>();
    for (SchemaObject object : SchemaObject.readApplicationObjects(database)) {
      String strictSql = replaceDoubleQuotes(object, Set.of(SqlText.foldCase(columnName)));
      if ((object.isView() || object.isTrigger()) && !strictSql.equals(object.sql())) {
        database.executeScript("SAVEPOINT quoted_reference");
        object.drop(database);
        database.executeScript(strictSql);
        obstacles.addAll(findBrokenObjects(database, List.of(object)));
        database.executeScript("ROLLBACK TO quoted_reference; RELEASE quoted_reference");
      }
    }
    return obstacles;
  }

  /**
   * Creates the index, view or trigger {@code object} if it compiles, and returns whether it did.
   * The double-quoted name of a column of {@code previous} does not count as a string.
   */
  public static boolean tryCreateObject(Database database, SchemaObject object, Catalog previous) {
    Set<String> columnNames =
        previous.getTables().stream()
            .flatMap(table -> table.getColumns().stream())
            .map(column -> SqlText.foldCase(column.name()))
            .collect(Collectors.toSet());
    String strictSql = replaceDoubleQuotes(object, columnNames);
    if (findCompileError(database, strictSql).isPresent()) {
      return false;
    } else if (object.isIndex()) {
      MaskedIndexes.createIndex(database, object.sql());
      return true;
    }
    database.executeScript(strictSql);
    boolean canCompile = findBrokenObjects(database, List.of(object)).isEmpty();
    object.drop(database);
    if (canCompile) {
      database.executeScript(object.sql());
    }
    return canCompile;
  }

  /**
   * Returns the error that {@code view} would have if SQLite never read {@code "columnName"} as a
   * string.
   */
  public static Optional<String> findQuotedReferenceError(
      Database database, SchemaObject view, String columnName) {
    String strictSql = replaceDoubleQuotes(view, Set.of(SqlText.foldCase(columnName)));
    if (strictSql.equals(view.sql())) {
      return Optional.empty();
    }
    TokenCursor cursor = SqlStatement.parse(strictSql).skipObjectName();
    cursor.skipPast("AS");
    return findCompileError(database, strictSql.substring(cursor.readToken().start()));
  }

  /** Returns why this connection cannot build {@code index}, such as an application's function. */
  public static Optional<String> findIndexError(Database database, SchemaObject index) {
    String definition =
        index.sql().substring(index.parseSql().skipObjectName().readToken().start());
    return findCompileError(database, "CREATE INDEX _syncline_probe " + definition);
  }

  public static Optional<String> findCompileError(Database database, String sql) {
    try {
      database.prepare(sql).close();
      return Optional.empty();
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return Optional.of(Diagnostics.describeError(e));
    }
  }

  private static String replaceDoubleQuotes(SchemaObject object, Set<String> foldedNames) {
    StringBuilder result = new StringBuilder(object.sql());
    List<Token> tokens = new ArrayList<>(object.parseSql().getTokens());
    tokens.sort(Comparator.comparingInt(Token::start).reversed());
    for (Token token : tokens) {
      if (token.text().startsWith("\"")
          && foldedNames.contains(SqlText.foldCase(token.getName()))) {
        result.replace(
            token.start(), token.getEnd(), "`" + token.getName().replace("`", "``") + "`");
      }
    }
    return result.toString();
  }

  private static ValidationError createBrokenObjectObstacle(String object, String error) {
    if (error.contains("ON CONFLICT clause does not match")) {
      return new ValidationError(
          object,
          "an ON CONFLICT target must be the primary key",
          "use INSERT OR IGNORE, or an UPDATE followed by a conditional INSERT");
    }
    return new ValidationError(
        object,
        "it does not compile: " + error,
        "drop or correct it; if it uses local_* objects, name it local_*");
  }

  private static String createProbeSql(Database database, SchemaObject object) {
    String target = quoteIdentifier(object.tableName());
    if (object.isView()) {
      return "SELECT * FROM " + target;
    }
    Token event =
        object.parseSql().skipObjectName().getRemainingTokens().stream()
            .filter(token -> token.matchesAny("INSERT", "UPDATE", "DELETE"))
            .findFirst()
            .orElseThrow();
    if (!event.matches("UPDATE")) {
      return event.matches("DELETE")
          ? "DELETE FROM " + target
          : "INSERT INTO " + target + " DEFAULT VALUES";
    }
    try {
      return TableInfo.readTable(database, object.tableName()).getStoredColumns().stream()
          .map(column -> quoteIdentifier(column.name()) + " = NULL")
          .collect(Collectors.joining(", ", "UPDATE " + target + " SET ", ""));
    } catch (StorageException brokenView) {
      return "SELECT * FROM " + target;
    }
  }

  /** Checks the foreign keys of the replicated table {@code name}. */
  public static void checkForeignKeys(
      Database database, String name, Catalog catalog, Diagnostics diagnostics) {
    Map<Long, ForeignKey> foreignKeys = new LinkedHashMap<>();
    database.forEachRow(
        "SELECT id, \"table\", \"to\" FROM pragma_foreign_key_list(?)",
        row ->
            foreignKeys
                .computeIfAbsent(
                    row.getLong(0), id -> new ForeignKey(row.getString(1), new ArrayList<>()))
                .parentColumns()
                .add(row.getString(2)),
        name);
    for (ForeignKey foreignKey : foreignKeys.values()) {
      String parentName = foreignKey.parentName();
      Table parent = catalog.findLiveTable(parentName).orElse(null);
      if (SqlText.isLocalName(parentName) || catalog.hasLocalObject(parentName)) {
        diagnostics.addObstacle(
            Text.format("a foreign key references %s, which is not a replicated table", parentName),
            "remove the foreign key");
      } else if (parent == null) {
        diagnostics.addNote(
            Text.format(
                "A foreign key of %s references the missing table %s. As in SQLite, inserts fail while foreign_keys is on.",
                name, parentName));
      } else if (!foreignKey.referencesKey(parent)) {
        diagnostics.addObstacle(
            Text.format(
                "a foreign key does not reference the primary key of %s, and a UNIQUE column can hold duplicates after a merge",
                parentName),
            "reference the primary key, or remove the foreign key");
      }
    }
  }

  /** A foreign key; {@code parentColumns} are empty strings if it names none. */
  private record ForeignKey(String parentName, List<String> parentColumns) {
    /** Also accepts a superset of the key, whose UNIQUE index stays a real one. */
    boolean referencesKey(Table parent) {
      if (parentColumns.contains("")) {
        return parentColumns.size() == parent.getKeyColumns().size();
      }
      return parent.getKeyColumns().stream()
          .map(Column::name)
          .allMatch(
              keyName -> parentColumns.stream().anyMatch(to -> SqlText.isSameName(to, keyName)));
    }
  }
}
