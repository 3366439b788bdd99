package io.syncline.jdbc;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Makes {@code ON CONFLICT(columns)} work for a UNIQUE constraint. SQLite matches a partial index
 * only if the conflict target repeats its predicate, which changes with the exempt keys.
 *
 * <p>No upsert clause finds an exempt row, so the statement's OR IGNORE or OR REPLACE would handle
 * that conflict instead. Where this can happen, the statement runs without that clause: it has
 * SQLite's result if it needs no OR clause, and otherwise fails without a change.
 */
final class UpsertRewriter {
  private static final int MAX_CACHED_COUNT = 64;
  private static final String TARGET_MISMATCH_MESSAGE = "ON CONFLICT clause does not match";
  private static final String SELECT_DEFINITIONS_SQL =
      "SELECT sql FROM main.sqlite_schema WHERE tbl_name = ? COLLATE NOCASE"
          + " AND (type = 'table' OR name GLOB ?) ORDER BY type DESC, rowid DESC";

  private final SynclineConnection connection;
  private final Map<String, String> resultsBySql = new HashMap<>();
  private final Map<List<String>, Boolean> matchesByInputs = new ConcurrentHashMap<>();
  private long cachedSchemaGeneration;

  /** One ON CONFLICT clause. {@code columns} is empty if it has no target. */
  private record Clause(
      List<Token> columns, List<Token> predicate, Token action, boolean isUpdate) {}

  UpsertRewriter(SynclineConnection connection) {
    this.connection = connection;
  }

  /** Keeps the tokenizer off the path of other statements. */
  static boolean mayBeUpsert(CheckedSql statement) {
    return statement.access() == CheckedSql.Access.WRITE
        && statement.definition() == null
        && SqlText.foldCase(statement.text()).contains("conflict");
  }

  /** Returns the text to execute. Call it in the transaction that runs {@code statement}. */
  String getExecutableSql(CheckedSql statement) throws SQLException {
    return mayBeUpsert(statement) ? getExecutableSql(statement.text()) : statement.text();
  }

  /**
   * Calls {@code execution}, which rewrites and runs {@code sql}. In a deferred transaction, a
   * merge can change the predicates while it waits for the write lock. It then runs again.
   */
  <T> T callWithCurrentTargets(OpenQueries.Query statement, CheckedSql sql, SqlCall<T> execution)
      throws SQLException {
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        return execution.call();
      } catch (SQLException e) {
        if (!String.valueOf(e.getMessage()).contains(TARGET_MISMATCH_MESSAGE)
            || !mayBeUpsert(sql)
            || (isRetry && connection.readSchemaGeneration() == cachedSchemaGeneration)) {
          throw e;
        }
        connection.discardStaleSchema();
        statement.recompileIfClosed();
      }
    }
  }

  /** Like {@link #rewriteSql}, but cached. Call it in the transaction that runs {@code sql}. */
  String getExecutableSql(String sql) throws SQLException {
    long generation = connection.readSchemaGeneration();
    if (generation != cachedSchemaGeneration || resultsBySql.size() > MAX_CACHED_COUNT) {
      resultsBySql.clear();
      cachedSchemaGeneration = generation;
    }
    String result = resultsBySql.get(sql);
    if (result == null) {
      result = rewriteSql(sql);
      resultsBySql.put(sql, result);
    }
    return result;
  }

  /** Returns {@code sql} with the current predicate in each target that needs one. */
  String rewriteSql(String sql) throws SQLException {
    try {
      SqlStatement statement = SqlStatement.parse(sql);
      InsertTarget target = InsertTarget.findTarget(statement).orElse(null);
      return target == null ? sql : rewriteClauses(statement, sql, target);
    } catch (SqlSyntaxException e) {
      return sql; // SQLite reports the syntax error.
    }
  }

  private String rewriteClauses(SqlStatement statement, String sql, InsertTarget target)
      throws SQLException {
    List<Clause> clauses = parseClauses(sql);
    List<UniqueConstraint> constraints = clauses.isEmpty() ? List.of() : readConstraints(target);
    if (constraints.isEmpty()) {
      return sql;
    }
    List<String> definitions =
        connection.queryDefinition(
            target,
            SELECT_DEFINITIONS_SQL,
            target.tableName(),
            EnforcingIndexSql.NAME_PREFIX + "*");
    StringBuilder result = new StringBuilder(sql);
    List<Clause> clausesWithExemptRows = new ArrayList<>();
    for (int index = clauses.size() - 1; index >= 0; index--) {
      Clause clause = clauses.get(index);
      Optional<String> indexSql =
          definitions.stream()
              .skip(1)
              .filter(definition -> matchesIndex(sql, clause, definitions.get(0), definition))
              .findFirst();
      if (indexSql.isPresent()) {
        addPredicate(result, clause, indexSql.get());
      }
      if (clause.columns.isEmpty()
          ? hasExemptRows(constraints, definitions)
          : indexSql.filter(EnforcingIndexSql::hasExemptions).isPresent()) {
        clausesWithExemptRows.add(clause);
      }
    }
    replaceOrClause(result, statement, clausesWithExemptRows);
    return result.toString();
  }

  /** A constraint without an enforcing index exempts every row. */
  private static boolean hasExemptRows(
      List<UniqueConstraint> constraints, List<String> definitions) {
    return definitions.stream()
            .skip(1)
            .filter(sql -> !EnforcingIndexSql.hasExemptions(sql))
            .map(sql -> SqlStatement.parse(sql).getObjectName())
            .filter(name -> !name.startsWith(EnforcingIndexSql.KEY_NAME_PREFIX))
            .count()
        < constraints.size();
  }

  /**
   * Removes an OR clause that acts differently from one of {@code clauses}. SQLite lets it override
   * the clauses of tables and triggers, so OR ABORT replaces it if one of those has the other
   * action.
   */
  private void replaceOrClause(StringBuilder sql, SqlStatement statement, List<Clause> clauses)
      throws SQLException {
    List<Token> head = new TokenCursor(statement.getTokens()).readUntil("INTO");
    Token action = head.get(head.size() - 1);
    if (action.matches("REPLACE")
        ? !clauses.isEmpty()
        : action.matches("IGNORE") && clauses.stream().anyMatch(Clause::isUpdate)) {
      boolean hasOrKeyword = head.size() > 2 && head.get(head.size() - 2).matches("OR");
      boolean hasOtherAction = hasConflictClause(action.matches("REPLACE") ? "IGNORE" : "REPLACE");
      sql.replace(
          head.get(head.size() - (hasOrKeyword ? 3 : 1)).start(),
          action.getEnd(),
          hasOtherAction ? "INSERT OR ABORT" : "INSERT");
    }
  }

  private boolean hasConflictClause(String action) throws SQLException {
    return connection
        .queryTexts(
            "SELECT sql FROM (SELECT name, sql FROM sqlite_schema UNION ALL SELECT name, sql FROM sqlite_temp_schema) WHERE name NOT GLOB '_syncline_*' AND instr(upper(sql), ?)",
            action)
        .stream()
        .map(SqlStatement::parse)
        .anyMatch(
            definition ->
                definition.containsSequence("OR", action)
                    || definition.containsSequence("CONFLICT", action)
                    || definition.containsSequence(action, "INTO"));
  }

  private List<UniqueConstraint> readConstraints(InsertTarget target) throws SQLException {
    boolean isInMain =
        target.schemaName().isEmpty()
            ? connection
                .queryTexts(
                    "SELECT name FROM sqlite_temp_schema WHERE type = 'table' AND name = ? COLLATE NOCASE",
                    target.tableName())
                .isEmpty()
            : SqlText.isSameName(target.schemaName(), "main");
    return connection
        .readCatalog()
        .findLiveTable(target.tableName())
        .filter(table -> isInMain)
        .map(Table::getUniqueConstraints)
        .orElse(List.of());
  }

  private static void addPredicate(StringBuilder sql, Clause clause, String indexSql) {
    String predicate = EnforcingIndexSql.getGeneratedPredicate(indexSql);
    if (clause.predicate.isEmpty()) {
      sql.insert(clause.action.start(), " WHERE " + predicate + " ");
    } else if (!SqlStatement.parse(EnforcingIndexSql.removeGeneratedPredicate(indexSql))
        .containsSequence("WHERE")) {
      // SQLite ignores the predicate of a target whose index is declared without one.
      if (clause.predicate.stream().noneMatch(token -> token.text().matches("[?:@$].*"))) {
        sql.replace(clause.predicate.get(0).start(), clause.action.start(), predicate + " ");
      }
    } else {
      sql.insert(clause.action.start(), ") AND " + predicate + " ");
      sql.insert(clause.predicate.get(0).start(), '(');
    }
  }

  /** Lets SQLite match the target, on an empty table with only the declared form of the index. */
  private boolean matchesIndex(String sql, Clause clause, String tableSql, String indexSql) {
    if (clause.columns.isEmpty()) {
      return false;
    }
    String target = sql.substring(clause.columns.get(0).start(), clause.action.start());
    TokenCursor cursor = new TokenCursor(Tokenizer.tokenize(sql));
    cursor.skipPast("INTO");
    cursor.readQualifiedName();
    String alias = cursor.skipIfAt("AS") ? "AS " + cursor.readToken().text() : "";
    String declaredSql = EnforcingIndexSql.removeGeneratedPredicate(indexSql);
    if (matchesByInputs.size() > MAX_CACHED_COUNT) {
      matchesByInputs.clear();
    }
    return matchesByInputs.computeIfAbsent(
        List.of(alias, target, tableSql, declaredSql),
        unused ->
            !canCompile(alias, target, tableSql, "")
                && canCompile(alias, target, tableSql, declaredSql));
  }

  private static boolean canCompile(String alias, String target, String tableSql, String indexSql) {
    TableDefinition table = TableDefinition.parse(tableSql);
    String values =
        table.columns().stream()
            .filter(column -> !column.hasConstraint(Constraint.Kind.GENERATED))
            .map(column -> "NULL")
            .collect(Collectors.joining(","));
    try (Database database = Database.createInMemory()) {
      database.executeScript(tableSql + "\n;" + indexSql);
      database.prepare(
          Text.format(
              "INSERT INTO %s %s VALUES (%s) ON CONFLICT(%s DO NOTHING",
              SqlText.quoteIdentifier(SqlStatement.parse(tableSql).getObjectName()),
              alias,
              values,
              target));
      return true;
    } catch (StorageException e) {
      return false;
    }
  }

  private static List<Clause> parseClauses(String sql) {
    List<Clause> clauses = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(Tokenizer.tokenize(sql)); cursor.hasNext(); ) {
      if (cursor.isAt("ON", "CONFLICT", "(") || cursor.isAt("ON", "CONFLICT", "DO")) {
        cursor.skipPast("CONFLICT");
        List<Token> columns = cursor.isAt("(") ? cursor.readGroup() : List.of();
        List<Token> predicate = cursor.skipIfAt("WHERE") ? cursor.readUntil("DO") : List.of();
        clauses.add(new Clause(columns, predicate, cursor.readToken(), cursor.isAt("UPDATE")));
      } else {
        cursor.skipTokenOrGroup();
      }
    }
    return clauses;
  }
}
