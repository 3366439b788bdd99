package io.syncline.storage.localtrigger;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the staged INSERT that each other one looks up, by evaluating the triggers' own FROM and
 * WHERE clauses on the complete table. A condition is a lookup for a row if it selects exactly one
 * other row, which does not select the first in turn. The result only chooses among orders that are
 * all valid.
 */
final class RowLookups {
  private record Lookup(long parentId, long childId) {}

  private final Database database;
  private final StagedChanges changes;
  private final List<String> keyNames;
  private final List<Lookup> lookups = new ArrayList<>();

  /** The target of {@code changes} must have all its new rows. */
  RowLookups(
      Database database,
      LocalTriggerSchema schema,
      StagedChanges changes,
      List<SchemaObject> triggers) {
    this.database = database;
    this.changes = changes;
    String tableName = changes.getTarget().tableName();
    List<String> declaredNames = TriggerMonitor.listKeyNames(database, tableName);
    // Unlike a hidden rowid, a declared key is also a column of a view.
    keyNames =
        declaredNames.isEmpty()
            ? changes.getTarget().key().stream().map(IndexColumn::name).toList()
            : declaredNames;
    ObjectDependencies dependencies = schema.getDependencies();
    for (SchemaObject trigger : triggers) {
      List<Token> tokens = trigger.parseSql().getTokens();
      for (int index = 0; index < tokens.size(); index++) {
        if (tokens.get(index).matches("FROM")) {
          List<Token> clauses = readClauses(tokens.subList(index, tokens.size()));
          String clausesSql = SqlText.getSource(trigger.sql(), clauses);
          SqlStatement query = SqlStatement.parse("SELECT 1 " + clausesSql);
          if (dependencies.findUsedNames(query).contains(SqlText.foldCase(tableName))
              && !dependencies.canRecurse(query)) {
            clauses.stream()
                .takeWhile(token -> !token.matches("WHERE"))
                .filter(Token::isIdentifier)
                .map(Token::getName)
                .distinct()
                .forEach(sourceName -> evaluateLookup(sourceName, clausesSql));
          }
        }
      }
    }
  }

  /** Fills the {@link StagedChanges#getLookupTableName lookup table}. */
  void storeLookups() {
    String sql = "INSERT INTO " + changes.getLookupTableName() + " VALUES (?, ?)";
    lookups.forEach(lookup -> database.execute(sql, lookup.parentId(), lookup.childId()));
  }

  /** Returns the FROM and WHERE clauses with which {@code tokens} start. */
  private static List<Token> readClauses(List<Token> tokens) {
    List<Token> clauses =
        new TokenCursor(tokens)
            .readUntil(
                ")", ";", "GROUP", "ORDER", "LIMIT", "UNION", "EXCEPT", "INTERSECT", "CONFLICT");
    int lastIndex = clauses.size() - 1;
    return clauses.get(lastIndex).matches("ON") ? clauses.subList(0, lastIndex) : clauses;
  }

  private void evaluateLookup(String sourceName, String clausesSql) {
    String sql =
        Text.format(
            """
        WITH _syncline_match AS MATERIALIZED (
          SELECT source.rowid AS id, source.clock AS clock, %1$s AS own_key, (
            SELECT iif(count(*) = 1, min(_syncline_key), NULL) FROM (
              SELECT DISTINCT _syncline_key FROM (SELECT %2$s AS _syncline_key %3$s) WHERE _syncline_key <> %1$s LIMIT 2)) AS other_key
          FROM %4$s AS source CROSS JOIN %5$s AS new ON %6$s WHERE source.shape = 'I')
        SELECT parent.id, child.id FROM _syncline_match AS child JOIN _syncline_match AS parent ON parent.own_key = child.other_key
        WHERE parent.other_key IS NOT child.own_key AND (child.clock = 0 OR parent.clock < child.clock)""",
            formatKey("new"),
            formatKey(sourceName),
            clausesSql,
            changes.getStagingName(),
            changes.getTarget().getQualifiedName(),
            changes.formatKeyMatch("new"));
    try {
      lookups.addAll(database.queryList(sql, row -> new Lookup(row.getLong(0), row.getLong(1))));
    } catch (StorageException e) {
      // sourceName is no table with the key's columns, or the clauses need an enclosing query.
      if (!e.isStatementError()) {
        throw e;
      }
    }
  }

  /** The result is NULL for the missing row of an outer join. */
  private String formatKey(String sourceName) {
    List<String> columns =
        keyNames.stream()
            .map(name -> SqlText.quoteIdentifier(sourceName) + "." + SqlText.quoteIdentifier(name))
            .toList();
    return Text.format(
        "iif(%s NOT NULL, %s, NULL)", columns.get(0), TriggerInstrumentation.formatRowKey(columns));
  }
}
