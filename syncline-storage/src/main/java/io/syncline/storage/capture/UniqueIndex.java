package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A {@link UniqueConstraint} resolved against the stored definition of its index.
 *
 * @param number its 1-based position in the order in which SQLite checks the table's constraints
 * @param sql the stored definition of its plain index
 * @param indexHint the INDEXED BY clause for lookups, or an empty string
 */
record UniqueIndex(
    UniqueConstraint constraint,
    int number,
    CapturedTable table,
    String sql,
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
    UniqueIndex hinted =
        new UniqueIndex(constraint, number, table, sql, definition, collations, hint);
    // Only the condition of a partial index can make another index look better. A later mask would
    // make the hint an error.
    return !definition.predicate().isEmpty()
            && new ExpressionRules(table.definition())
                .listDependentRowConditions(definition)
                .isEmpty()
            && hinted.canPrepareLookup(database)
        ? hinted
        : new UniqueIndex(constraint, number, table, sql, definition, collations, "");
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

  boolean isMasked() {
    return !IndexMasks.removeMasks(sql).equals(sql);
  }

  /** Returns the expressions that the index reads as JSON without testing them. */
  List<String> listJsonDocuments() {
    return new ExpressionRules(table.definition()).listUnvalidatedDocuments(definition);
  }

  String getEnforcingIndexName() {
    return EnforcingIndexSql.NAME_PREFIX + constraint.indexName();
  }

  /**
   * Returns false if every row must count as exempt: SQLite versions would disagree on the entries,
   * or SQL cannot read their rowids.
   */
  boolean hasEnforcingIndex() {

    return (!isMasked()
            || new ExpressionRules(table.definition())
                .findVersionDependence("", definition)
                .isEmpty())
        && (table.rowidKind() != CapturedTable.RowidKind.HIDDEN
            || table.findHiddenRowidName().isPresent());
  }

  /** Returns a query on the other rows {@code t} that duplicate the stored row with NEW's key. */
  String selectDuplicatesOfStoredRow(String results) {
    return selectMatches(
        results,
        table.getQuotedName(),
        table.matchKey("n", "NEW") + " AND NOT " + table.matchKey("t", "n"));
  }

  /**
   * Returns the FROM and WHERE clauses for the rows {@code t} that have a duplicate. They find the
   * duplicated values in one pass over the index.
   */
  String formatDuplicateClauses() {
    List<String> terms = getTerms("t");
    List<String> groupTerms = getTerms("member");
    if (isMasked() || !definition.predicate().isEmpty()) {
      // A join could scan the table once for each duplicated value.
      return Text.format(
          "FROM %1$s AS t WHERE %2$s AND (%3$s) IN (SELECT %4$s FROM %1$s AS member WHERE %5$s GROUP BY %4$s HAVING count(*) > 1)",
          table.getQuotedName(),
          getPredicate("t"),
          String.join(",", terms),
          String.join(",", groupTerms),
          getPredicate("member"));
    }
    List<String> aliasedTerms = new ArrayList<>();
    List<String> conditions = new ArrayList<>(List.of(getPredicate("t")));
    for (int position = 0; position < terms.size(); position++) {
      aliasedTerms.add(groupTerms.get(position) + " AS term" + position);
      conditions.add(terms.get(position) + " = clash.term" + position);
    }
    return Text.format(
        """
        FROM (SELECT %1$s FROM %2$s AS member WHERE %3$s GROUP BY %4$s HAVING count(*) > 1) AS clash
        CROSS JOIN %2$s AS t WHERE %5$s""",
        String.join(",", aliasedTerms),
        table.getQuotedName(),
        getPredicate("member"),
        String.join(",", groupTerms),
        String.join(" AND ", conditions));
  }

  /**
   * Like {@link #formatDuplicateClauses}, with one lookup for each row instead of a scan. Returns
   * an empty string if SQLite may not use the index for that lookup.
   */
  String formatRowDuplicateClauses() {
    if (isMasked() || (!definition.predicate().isEmpty() && indexHint.isEmpty())) {
      return "";
    }
    return Text.format(
        "FROM %1$s AS t WHERE %2$s AND (SELECT count(*) FROM %1$s AS member%3$s WHERE %4$s) > 1",
        table.getQuotedName(), getPredicate("t"), indexHint, matchRows("member", "t"));
  }

  /** Like {@link #matchRows}, for the values that NEW will be stored with. The index is plain. */
  String matchNewRow(String alias) {
    List<String> conditions = new ArrayList<>();
    for (String term : getTerms(alias)) {
      String name = definition.terms().get(conditions.size()).get(0).getName();
      conditions.add(
          term
              + " = "
              + CandidateTable.predictValue(
                  table, table.definition().findColumn(name).orElseThrow()));
    }
    return String.join(" AND ", conditions);
  }

  /**
   * Returns a query on the rows {@code t} that duplicate a row {@code n} of {@code sourceTable}.
   */
  String selectMatches(String results, String sourceTable, String condition) {
    return Text.format(
        "SELECT %s FROM %s AS n CROSS JOIN %s AS t%s WHERE %s AND %s",
        results, sourceTable, table.getQuotedName(), indexHint, condition, matchRows("t", "n"));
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

  /**
   * Returns the condition that two rows are in the index with equal, non-NULL values. It is false
   * if the row {@code alias} has JSON5 and the client's SQLite cannot read that.
   */
  String matchRows(String alias, String otherAlias) {
    List<String> conditions = new ArrayList<>();
    for (String document : listJsonDocuments()) {
      conditions.add(
          Text.format(
              "(sqlite_version() >= '3.42' OR %1$s ISNULL OR json_valid(%1$s))",
              table.qualifyExpression(Tokenizer.tokenize(document), alias)));
    }
    Iterator<String> otherTerms = getTerms(otherAlias).iterator();
    getTerms(alias).forEach(term -> conditions.add(term + " = " + otherTerms.next()));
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

  /** Returns a conflicting insert, whose clause is {@code defaultAction} unless it inherits one. */
  String insertProbe(String defaultAction, String condition) {
    return Text.format(
        "INSERT OR %s INTO %s SELECT 1 WHERE %s", defaultAction, getProbeTable(), condition);
  }

  /** SQLite reports a probe as TABLE.COLUMN, so this name ends the message like SQLite's own. */
  String getProbeTable() {
    return quoteIdentifier(
        table.getObjectName("unique_" + number)
            + " UNIQUE constraint failed: "
            + table.table().getName());
  }

  boolean isColumn(List<Token> term) {
    return term.size() == 1 && table.definition().findColumn(term.get(0).getName()).isPresent();
  }
}
