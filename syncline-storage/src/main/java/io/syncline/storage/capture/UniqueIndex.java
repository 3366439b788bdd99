package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A {@link UniqueConstraint} resolved against the stored definition of its index.
 *
 * @param number its 1-based position in the order in which SQLite checks the table's constraints
 * @param indexHint the INDEXED BY clause for lookups, or an empty string
 */
record UniqueIndex(
    UniqueConstraint constraint,
    int number,
    CapturedTable table,
    IndexDefinition definition,
    List<String> collations,
    String indexHint) {
  /** Returns the indexes in SQLite's order: newest first, and those that REPLACE last. */
  static List<UniqueIndex> loadAll(Database database, CapturedTable table) {
    List<UniqueConstraint> constraints = new ArrayList<>(table.table().getUniqueConstraints());
    Collections.reverse(constraints);
    constraints.sort(
        Comparator.comparing(constraint -> constraint.conflictAction().equals("replace")));
    List<UniqueIndex> indexes = new ArrayList<>();
    for (UniqueConstraint constraint : constraints) {
      indexes.add(load(database, table, constraint, indexes.size() + 1));
    }
    return indexes;
  }

  private static UniqueIndex load(
      Database database, CapturedTable table, UniqueConstraint constraint, int number) {
    String sql = CapturedTable.readSql(database, "index", constraint.indexName());
    String declaredSql = IndexMasks.removeMasks(sql);
    List<String> collations;
    if (declaredSql.equals(sql)) {
      collations = readCollations(database, constraint);
    } else {
      // A mask hides the collation of its term.
      try (Database emptyCopy = Database.createInMemory()) {
        emptyCopy.executeScript(table.definition().sql());
        emptyCopy.executeScript(declaredSql);
        collations = readCollations(emptyCopy, constraint);
      }
    }
    IndexDefinition definition = IndexMasks.parseDeclaration(sql);
    String hint = " INDEXED BY " + quoteIdentifier(constraint.indexName());
    UniqueIndex hinted = new UniqueIndex(constraint, number, table, definition, collations, hint);
    // Only the condition of a partial index can make another index look better.
    return !definition.predicate().isEmpty() && hinted.canPrepareLookup(database)
        ? hinted
        : new UniqueIndex(constraint, number, table, definition, collations, "");
  }

  private static List<String> readCollations(Database database, UniqueConstraint constraint) {
    return database.queryList(
        "SELECT coll FROM pragma_index_xinfo(?) WHERE key ORDER BY seqno",
        term -> term.getString(0),
        constraint.indexName());
  }

  /** SQLite cannot use a partial index whose condition it does not recognize in a query. */
  private boolean canPrepareLookup(Database database) {
    try {
      database.prepare(selectMatches("1", table.getQuotedName(), "1")).close();
      return true;
    } catch (StorageException e) {
      if (e.isStatementError()) {
        return false;
      }
      throw e;
    }
  }

  /** Returns whether the index covers every row and has no expression. */
  boolean isPlain() {
    return definition.predicate().isEmpty() && hasOnlyColumns();
  }

  boolean hasOnlyColumns() {
    return definition.terms().stream().allMatch(this::isColumn);
  }

  /** Returns a query on the rows {@code t} that have the indexed values of NEW. */
  String selectMatchesOfNew(String results, String condition) {
    return formatLookup(results, "", "NEW", condition);
  }

  /**
   * Returns a query on the rows {@code t} that duplicate a row {@code n} of {@code sourceTable}.
   */
  String selectMatches(String results, String sourceTable, String condition) {
    return formatLookup(results, sourceTable + " AS n CROSS JOIN ", "n", condition);
  }

  private String formatLookup(String results, String join, String alias, String condition) {
    return Text.format(
        "SELECT %s FROM %s%s AS t%s WHERE %s AND %s",
        results, join, table.getQuotedName(), indexHint, condition, matchRows("t", alias));
  }

  /** Returns the indexed expressions of the row {@code alias}, each with its collation. */
  List<String> getTerms(String alias) {
    List<String> terms = new ArrayList<>();
    for (List<Token> term : definition.terms()) {
      String expression =
          isColumn(term)
              ? alias + "." + quoteIdentifier(term.get(0).getName())
              : "(" + table.qualifyExpression(term, alias) + ")";
      terms.add(expression + " COLLATE " + quoteIdentifier(collations.get(terms.size())));
    }
    return terms;
  }

  /** Returns the condition that the row {@code alias} is in the index. */
  String getPredicate(String alias) {
    return definition.predicate().isEmpty()
        ? "1"
        : "(" + table.qualifyExpression(definition.predicate(), alias) + ")";
  }

  /** Returns the condition that two rows are in the index with equal, non-NULL values. */
  String matchRows(String alias, String otherAlias) {
    List<String> conditions = new ArrayList<>();
    List<String> otherTerms = getTerms(otherAlias);
    for (String term : getTerms(alias)) {
      conditions.add(term + " = " + otherTerms.get(conditions.size()));
    }
    if (!definition.predicate().isEmpty()) {
      conditions.add(getPredicate(alias));
      conditions.add(getPredicate(otherAlias));
    }
    return String.join(" AND ", conditions);
  }

  /** Returns the columns that the index depends on, also through generated columns. */
  List<ColumnDefinition> findInputColumns() {
    SortedSet<String> names =
        new TreeSet<>(table.definition().findInputColumns(definition.predicate()));
    for (List<Token> term : definition.terms()) {
      names.addAll(table.definition().findInputColumns(term));
      if (isColumn(term)) {
        names.add(SqlText.foldCase(term.get(0).getName()));
      }
    }
    return table.definition().columns().stream()
        .filter(column -> names.contains(SqlText.foldCase(column.name())))
        .toList();
  }

  /** Names the constraint as SQLite's own error message does. */
  String getDescription() {
    if (!hasOnlyColumns()) {
      return "index '" + constraint.indexName() + "'";
    }
    return definition.terms().stream()
        .map(term -> table.definition().findColumn(term.get(0).getName()).orElseThrow())
        .map(column -> table.table().getName() + "." + column.name())
        .collect(Collectors.joining(", "));
  }

  private boolean isColumn(List<Token> term) {
    return term.size() == 1 && table.definition().findColumn(term.get(0).getName()).isPresent();
  }
}
