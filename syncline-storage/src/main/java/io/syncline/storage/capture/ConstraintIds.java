package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.inspect.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Identifies the constraints of replicated tables by the ids of their columns and parent tables, so
 * that no rename or transform changes the result. Acknowledgements store its hash.
 */
public final class ConstraintIds {
  private final Database database;
  private final Violations violations;
  private final Catalog catalog;
  private final Map<Integer, List<Violations.Query>> queriesByTableId = new HashMap<>();
  private final Map<Violations.Query, String> idsByQuery = new HashMap<>();
  private final Map<Violations.Query, Set<Integer>> inputIdsByQuery = new HashMap<>();

  public ConstraintIds(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
    violations = new Violations(database, catalog);
  }

  /** Returns the id of the constraint of {@code table} that {@code violation} breaks. */
  public String getConstraintId(Table table, Violation violation) {
    return idsByQuery.computeIfAbsent(findQuery(table, violation), query -> formatId(table, query));
  }

  /**
   * Returns the ids of the columns whose writes, also on earlier versions, that constraint reads.
   */
  public Set<Integer> getInputColumnIds(Table table, Violation violation) {
    return inputIdsByQuery.computeIfAbsent(
        findQuery(table, violation), query -> findInputColumnIds(table, query));
  }

  private Violations.Query findQuery(Table table, Violation violation) {
    return queriesByTableId
        .computeIfAbsent(table.getId(), id -> violations.createTableQueries(table))
        .stream()
        .filter(
            query ->
                query.kind() == violation.kind()
                    && query.constraint().equals(violation.constraint()))
        .findFirst()
        .orElseThrow();
  }

  private Set<Integer> findInputColumnIds(Table table, Violations.Query query) {
    Set<String> names =
        CapturedTable.load(database, table)
            .definition()
            .findInputColumns(Tokenizer.tokenize(query.inputSql()));
    return table.getLiveColumns().stream()
        .filter(column -> names.contains(SqlText.foldCase(column.name())))
        .flatMap(
            column ->
                IntStream.rangeClosed(1, column.id())
                    .filter(
                        id -> id == column.id() || table.getLineage().dependsOn(column.id(), id))
                    .boxed())
        .collect(Collectors.toSet());
  }

  private String formatId(Table table, Violations.Query query) {
    String values = replaceNames(table, String.join(",", query.values()));
    return switch (query.kind()) {
      case CHECK -> "CHECK " + replaceNames(table, query.constraint());
      case UNIQUE -> "UNIQUE " + values;
      case FOREIGN_KEY ->
          values
              + " REFERENCES "
              + catalog.findLiveTable(query.parentTableName()).map(Table::getId).orElse(0);
    };
  }

  /** Replaces each column's name in {@code expression} by its id, and omits qualifiers. */
  private static String replaceNames(Table table, String expression) {
    List<Token> tokens = Tokenizer.tokenize(expression);
    StringJoiner result = new StringJoiner(" ");
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.get(index);
      Token next = tokens.get(Math.min(index + 1, tokens.size() - 1));
      if (!token.matches(".") && !next.matches(".")) {
        result.add(
            token.isIdentifier() && !next.matches("(") ? replaceName(table, token) : token.text());
      }
    }
    return result.toString();
  }

  private static String replaceName(Table table, Token token) {
    return table.getLiveColumns().stream()
        .filter(column -> SqlText.isSameName(column.name(), token.getName()))
        .findFirst()
        .map(column -> "#" + findFirstId(table, column))
        .orElse(SqlText.foldCase(token.getName()));
  }

  /** Returns the id that {@code column} had before its transforms. */
  private static int findFirstId(Table table, Column column) {
    return IntStream.range(1, column.id())
        .filter(id -> column.derivation() != null && table.getLineage().replaces(column.id(), id))
        .findFirst()
        .orElse(column.id());
  }
}
