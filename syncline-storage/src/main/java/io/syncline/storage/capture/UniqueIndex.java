package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.UniqueConstraint;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A {@link UniqueConstraint} resolved against the stored definition of its index. */
record UniqueIndex(
    UniqueConstraint constraint,
    CapturedTable table,
    IndexDefinition definition,
    List<String> collations) {
  static List<UniqueIndex> loadAll(Database database, CapturedTable table) {
    return table.table().getUniqueConstraints().stream()
        .map(constraint -> load(database, table, constraint))
        .toList();
  }

  private static UniqueIndex load(
      Database database, CapturedTable table, UniqueConstraint constraint) {
    String sql = CapturedTable.readSql(database, "index", constraint.indexName());
    List<String> collations =
        database.queryList(
            "SELECT coll FROM pragma_index_xinfo(?) WHERE key ORDER BY seqno",
            term -> term.getString(0),
            constraint.indexName());
    return new UniqueIndex(
        constraint, table, IndexDefinition.parse(SqlStatement.parse(sql)), collations);
  }

  /** Returns whether the index covers every row and has no expression. */
  boolean isPlain() {
    return definition.predicate().isEmpty() && definition.terms().stream().allMatch(this::isColumn);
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
    conditions.add(getPredicate(alias));
    conditions.add(getPredicate(otherAlias));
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
    if (!definition.terms().stream().allMatch(this::isColumn)) {
      return "index '" + constraint.indexName() + "'";
    }
    return definition.terms().stream()
        .map(term -> table.table().getName() + "." + term.get(0).getName())
        .collect(Collectors.joining(", "));
  }

  private boolean isColumn(List<Token> term) {
    return term.size() == 1 && table.definition().findColumn(term.get(0).getName()).isPresent();
  }
}
