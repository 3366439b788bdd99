package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link SliceProof} knows of one table after the statements so far. Names are case-folded.
 */
final class SliceTable {
  /** How the table gets its rows. */
  enum Kind {
    /** It precedes the file. */
    EXISTING,
    EMPTY,
    /** It has only literal rows, which each slice inserts again. */
    CONSTANT,
    DISTINCT,
    EXTRACTED
  }

  /** In the previous version's catalog if it is {@link Kind#EXISTING}, else in the file's. */
  final Table table;

  final Map<String, ColumnDefinition> columnsByName = new LinkedHashMap<>();

  /** The columns that the file has added, renamed or assigned. */
  final Set<String> changedNames = new HashSet<>();

  /** For each primary key and UNIQUE constraint, the columns that it reads. */
  final List<UniqueKey> uniqueKeys = new ArrayList<>();

  /** Of a {@link Kind#DISTINCT} table, the expression of each column; empty once they are stale. */
  final Map<String, List<String>> expressionsByName = new HashMap<>();

  /** The table that has filled a {@link Kind#DISTINCT} or {@link Kind#EXTRACTED} table. */
  @Nullable SliceTable source;

  Kind kind;
  boolean hasTrigger;
  private final TableDefinition definition;

  /** {@code isPlain} is false if it has an expression, a collation or a predicate. */
  record UniqueKey(Set<String> names, boolean isPlain) {}

  SliceTable(Table table, String sql, Kind kind) {
    this.table = table;
    this.kind = kind;
    definition = TableDefinition.parse(sql);
    for (ColumnDefinition column : definition.columns()) {
      columnsByName.put(foldCase(column.name()), column);
      if (column.hasConstraint(Constraint.Kind.PRIMARY_KEY)
          || column.hasConstraint(Constraint.Kind.UNIQUE)) {
        addUniqueKey(column.tokens().subList(0, 1));
      }
    }
    definition.tableConstraints().stream()
        .filter(
            constraint ->
                constraint.kind() == Constraint.Kind.PRIMARY_KEY
                    || constraint.kind() == Constraint.Kind.UNIQUE)
        .forEach(constraint -> addUniqueKey(constraint.operand()));
  }

  void addIndex(SqlStatement statement) {
    if (IndexDefinition.parse(statement).isUnique()) {
      TokenCursor cursor = statement.skipObjectName();
      cursor.skipPast("ON");
      cursor.readQualifiedName();
      addUniqueKey(
          Stream.concat(cursor.readGroup().stream(), cursor.getRemainingTokens().stream())
              .toList());
    }
  }

  private void addUniqueKey(List<Token> tokens) {
    Set<String> names = new HashSet<>(definition.findInputColumns(tokens));
    tokens.stream()
        .map(token -> foldCase(token.getName()))
        .filter(columnsByName::containsKey)
        .forEach(names::add);
    uniqueKeys.add(
        new UniqueKey(
            names,
            tokens.stream()
                .allMatch(
                    token ->
                        token.matchesAny(",", "ASC", "DESC")
                            || isStored(foldCase(token.getName())))));
  }

  boolean isStored(String name) {
    ColumnDefinition column = columnsByName.get(name);
    return column != null && !column.hasConstraint(Constraint.Kind.GENERATED);
  }

  /** Returns whether {@code name} has the values that the table stores before the file. */
  boolean isUnchanged(String name) {
    return isStored(name) && !changedNames.contains(name);
  }

  List<String> listKeyNames() {
    return table.getKeyColumns().stream().map(column -> foldCase(column.name())).toList();
  }

  /** Returns whether an INSERT of the columns {@code names} leaves the key to SQLite. */
  boolean assignsKey(List<String> names) {
    List<String> keyNames = listKeyNames();
    ColumnDefinition key = columnsByName.get(keyNames.get(0));
    return keyNames.size() == 1
        && key != null
        && !names.contains(keyNames.get(0))
        && key.getDeclaredType().equals("integer")
        && !key.hasConstraint(Constraint.Kind.DEFAULT)
        && !definition.getConstraints(Constraint.Kind.PRIMARY_KEY).isEmpty();
  }

  boolean declaresConflictAction() {
    return SqlStatement.parse(definition.sql()).containsSequence("ON", "CONFLICT");
  }

  Affinity getAffinity(String name) {
    // In a STRICT table ANY converts no value. No rule relies on a conversion by that type.
    return Affinity.ofDeclaredType(getColumn(name).getDeclaredType(), /* isStrict= */ false);
  }

  String getCollation(String name) {
    return getColumn(name)
        .findConstraint(Constraint.Kind.COLLATE)
        .map(collate -> foldCase(collate.operand().get(0).getName()))
        .orElse("binary");
  }

  private ColumnDefinition getColumn(String name) {
    return Objects.requireNonNull(columnsByName.get(name));
  }
}
