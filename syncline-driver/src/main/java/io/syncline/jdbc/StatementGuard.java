package io.syncline.jdbc;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.jdbc.CheckedSql.Access;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.schema.LocalObjectRules;
import io.syncline.storage.schema.SchemaObject;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Classifies an application's SQL, and refuses what would damage the replica. */
final class StatementGuard {
  static final List<String> WRITE_KEYWORDS = List.of("insert", "update", "delete", "replace");
  private static final String INTERNAL_PREFIX = "_syncline_";

  private final SynclineConnection connection;

  private final Runnable otherDatabaseListener;

  /** Calls {@code otherDatabaseListener} before a statement uses TEMP or attaches a database. */
  StatementGuard(SynclineConnection connection, Runnable otherDatabaseListener) {
    this.otherDatabaseListener = otherDatabaseListener;
    this.connection = connection;
  }

  /** Returns the statements of {@code sql}; at least one. It checks all before any runs. */
  List<CheckedSql> checkScript(String sql) throws SQLException {
    Access access = classifyWithoutParsing(sql);
    if (access != null) {
      return List.of(new CheckedSql(sql, access));
    }
    try {
      List<CheckedSql> statements = new ArrayList<>();
      for (SqlStatement statement : SqlScript.splitStatements(sql)) {
        statements.add(checkStatement(statement));
      }
      if (statements.isEmpty()) {
        throw new SQLException("the SQL text has no statement");
      }
      return statements;
    } catch (SqlSyntaxException e) {
      throw new java.sql.SQLSyntaxErrorException(e.getMessage(), e);
    }
  }

  CheckedSql checkSingleStatement(String sql) throws SQLException {
    List<CheckedSql> statements = checkScript(sql);
    if (statements.size() > 1) {
      throw new SQLException(
          Text.format("expected one statement, found %d; run them one by one", statements.size()));
    }
    return statements.get(0);
  }

  /** Keeps the tokenizer off the path of ordinary queries and writes. */
  private static @Nullable Access classifyWithoutParsing(String sql) {
    if (sql.indexOf(';') >= 0) {
      return null;
    }
    String foldedSql = sql.toLowerCase(Locale.ROOT);
    if (foldedSql.startsWith("select")) {
      return classifyQuery(foldedSql);
    }
    for (String keyword : WRITE_KEYWORDS) {
      if (foldedSql.startsWith(keyword) && !foldedSql.contains(INTERNAL_PREFIX)) {
        return Access.WRITE;
      }
    }
    return null;
  }

  /** A pool's test query, such as SELECT 1, must not leave an idle connection holding the lock. */
  private static Access classifyQuery(String foldedSql) {
    return foldedSql.contains("from") ? Access.READ : Access.NONE;
  }

  /** SQLite accepts the name of a schema in any quotes, including those of a string. */
  private static boolean hasTempQualifier(List<Token> tokens) {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            index ->
                tokens.get(index).matches(".")
                    && SqlText.isSameName(tokens.get(index - 1).getName(), "temp"));
  }

  private CheckedSql checkStatement(SqlStatement statement) throws SQLException {
    String sql = statement.getSql();
    if (statement.getTokens().get(0).matches("ATTACH")
        || statement.containsSequence("CREATE", "TEMP")
        || statement.containsSequence("CREATE", "TEMPORARY")
        || hasTempQualifier(statement.getTokens())) {
      otherDatabaseListener.run();
    }
    boolean isExplain = statement.getTokens().get(0).matches("EXPLAIN");
    return switch (isExplain ? StatementKind.OTHER : statement.getKind()) {
      case QUERY -> new CheckedSql(sql, classifyQuery(SqlText.foldCase(sql)));
      case BEGIN ->
          connection.isReadOnly() || statement.containsSequence("DEFERRED")
              ? new CheckedSql(sql, Access.BEGIN_DEFERRED)
              : new CheckedSql(
                  "BEGIN",
                  Access.BEGIN,
                  null,
                  statement.containsSequence("IMMEDIATE")
                      || statement.containsSequence("EXCLUSIVE"));
      case COMMIT -> new CheckedSql(sql, Access.COMMIT);
      case ROLLBACK -> new CheckedSql(sql, Access.ROLLBACK);
      case SAVEPOINT ->
          new CheckedSql(
              sql,
              statement.getTokens().get(0).matches("SAVEPOINT")
                  ? Access.SAVEPOINT
                  : Access.END_SAVEPOINT);
      case PRAGMA, MAINTENANCE, OTHER -> {
        checkUtilityStatement(statement);
        yield new CheckedSql(sql, classifyUtilityStatement(statement));
      }
      default -> {
        checkWrite(statement);
        yield new CheckedSql(
            addTriggerGuards(statement, sql),
            Access.WRITE,
            statement.getKind().isDefinition() ? statement : null);
      }
    };
  }

  private static Access classifyUtilityStatement(SqlStatement statement) {
    if (statement.getKind() == StatementKind.PRAGMA) {
      return PragmaRules.classifyPragma(statement);
    } else if (statement.getKind() != StatementKind.MAINTENANCE
        || statement.containsSequence("INTO")) {
      return Access.UTILITY;
    }
    return statement.getTokens().get(0).matches("VACUUM")
        ? Access.MAINTENANCE
        : Access.TRANSACTIONAL_MAINTENANCE;
  }

  /** Checks {@code definition} against the schema on which it is about to run. */
  void checkDefinition(SqlStatement definition) throws SQLException {
    checkWrite(definition);
    if (definition.getKind() == StatementKind.CREATE_TRIGGER
        && !definition.isOutsideMainDatabase()
        && !targetsTemporaryObject(definition)) {
      checkTrigger(definition);
    }
  }

  /** A trigger on a local table can also make an existing trigger write a replicated table. */
  private void checkTrigger(SqlStatement definition) throws SQLException {
    List<SchemaObject> triggers = new ArrayList<>();
    for (String sql :
        connection.queryTexts(
            "SELECT sql FROM sqlite_schema WHERE type = 'trigger' AND name NOT GLOB ?",
            INTERNAL_PREFIX + "*")) {
      triggers.add(describeTrigger(SqlStatement.parse(sql)));
    }
    Catalog catalog = connection.readCatalog();
    Set<SchemaObject> alreadyHarmful =
        LocalObjectRules.findHarmfulObjects(triggers, catalog).keySet();
    triggers.add(describeTrigger(definition));
    for (var harmful : LocalObjectRules.findHarmfulObjects(triggers, catalog).entrySet()) {
      if (!alreadyHarmful.contains(harmful.getKey())) {
        throw new SQLException(
            Text.format(
                "cannot create trigger %s, which would stop all merges: %s",
                definition.getObjectName(), harmful.getValue()));
      }
    }
  }

  private static SchemaObject describeTrigger(SqlStatement definition) {
    return new SchemaObject(
        "trigger", definition.getObjectName(), definition.getTableName(), definition.getSql());
  }

  private String addTriggerGuards(SqlStatement statement, String sql) throws SQLException {
    String guardedSql = needsMarkerGuard(statement) ? UserTriggers.addMarkerGuard(sql) : sql;

    // The guard would also hide the rows of a cascade within the table.
    if (statement.getKind() == StatementKind.CREATE_TRIGGER
        && describeTrigger(statement).hasTriggerEvent("DELETE")
        && connection
            .queryTexts(
                "SELECT on_delete FROM pragma_foreign_key_list(?1) WHERE \"table\" = ?1 COLLATE NOCASE AND on_delete = 'CASCADE'",
                statement.getTableName())
            .isEmpty()) {
      Table table = connection.readCatalog().findLiveTable(statement.getTableName()).orElse(null);
      if (table != null && !table.getUniqueConstraints().isEmpty()) {
        return UserTriggers.addReplaceGuard(guardedSql, table.getId());
      }
    }
    return guardedSql;
  }

  /** Key assignment inserts a marker row, which the application's triggers must not see. */
  private boolean needsMarkerGuard(SqlStatement statement) throws SQLException {
    return statement.getKind() == StatementKind.CREATE_TRIGGER
        && !connection
            .queryTexts(
                "SELECT name FROM sqlite_schema WHERE name = ? COLLATE NOCASE AND instr(sql, ?)",
                statement.getTableName(),
                Capture.KEY_MARKER_CHECK)
            .isEmpty();
  }

  private static void checkUtilityStatement(SqlStatement statement) throws SQLException {
    if (statement.getTokens().get(0).matches("RESTORE")) {
      throw new SQLException("RESTORE would overwrite the replica; use 'syncline restore'");
    }
    PragmaRules.checkStatement(statement);
  }

  private void checkWrite(SqlStatement statement) throws SQLException {
    for (String table : statement.findWrittenTables()) {
      if (SqlText.foldCase(table).startsWith(INTERNAL_PREFIX)) {
        throw new SQLException("table " + table + " belongs to Syncline and is read-only");
      }
    }
    if (statement.changesReplicatedSchema()
        && !targetsTemporaryObject(statement)
        && !dropsObjectOfLocalTable(statement)
        && !targetsAbsentObject(statement)) {
      throw new SQLException(
          Text.format(
              "cannot create, alter or drop %s: the replicated schema changes only by migration."
                  + " Publish one with 'syncline migrate' at headquarters, or use the prefix local_"
                  + " for an object of this site only",
              statement.getObjectName()));
    } else if (statement.containsSequence("CREATE", "UNIQUE", "INDEX")
        && !SqlText.isLocalName(statement.getTableName())
        && !targetsTemporaryObject(statement)
        && !targetsAbsentObject(statement)) {
      throw new SQLException(
          Text.format(
              "a local UNIQUE index on the replicated table %s would make merges fail; drop UNIQUE",
              statement.getTableName()));
    }
  }

  /**
   * Returns whether {@code statement} needs an object that the main database lacks, and so cannot
   * change that database. An earlier statement of its script can create the object, so {@link
   * #checkDefinition} decides again.
   */
  private boolean targetsAbsentObject(SqlStatement statement) throws SQLException {
    return !createsTableOrView(statement)
        && !SqlText.isLocalName(statement.getTableName())
        && connection
            .queryTexts(
                "SELECT name FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE",
                statement.getTableName())
            .isEmpty();
  }

  private static boolean createsTableOrView(SqlStatement statement) {
    return statement.getKind() == StatementKind.CREATE_TABLE
        || statement.getKind() == StatementKind.CREATE_VIRTUAL_TABLE
        || statement.getKind() == StatementKind.CREATE_VIEW;
  }

  /** An index or trigger of a local table is local, whatever its own name. */
  private boolean dropsObjectOfLocalTable(SqlStatement statement) throws SQLException {
    boolean isIndex = statement.getKind() == StatementKind.DROP_INDEX;
    return (isIndex || statement.getKind() == StatementKind.DROP_TRIGGER)
        && connection
            .queryTexts(
                "SELECT tbl_name FROM sqlite_schema WHERE name = ? COLLATE NOCASE AND type = ?",
                statement.getObjectName(),
                isIndex ? "index" : "trigger")
            .stream()
            .anyMatch(SqlText::isLocalName);
  }

  /** An unqualified name resolves to a TEMP object first, except in the object being created. */
  private boolean targetsTemporaryObject(SqlStatement statement) throws SQLException {
    if (statement.containsSequence("main", ".") || createsTableOrView(statement)) {
      return false;
    }
    String type =
        switch (statement.getKind()) {
          case DROP_INDEX -> "index";
          case DROP_TRIGGER -> "trigger";
          case DROP_VIEW -> "view";
          default -> "table";
        };
    return !connection
        .queryTexts(
            "SELECT name FROM sqlite_temp_schema WHERE name = ? COLLATE NOCASE AND type = ?",
            statement.getTableName(),
            type)
        .isEmpty();
  }
}
