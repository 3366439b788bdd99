package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.foldCase;
import static java.util.stream.Collectors.joining;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A statement or condition that a trigger can run. The analysis uses only names, and only chooses
 * among orders of changes that are all valid. All names are case-folded.
 *
 * @param names every name in the statement
 * @param readNames includes each table that it reads, also through views
 * @param modifiedNames its names if it can depend on the existing rows of a table that it writes
 * @param partnersByName for each column, the names with which it shares a term of a condition
 * @param recursiveNames the names in the result columns that follow a UNION
 */
record TriggerQuery(
    SchemaObject trigger,
    Set<String> names,
    Set<String> readNames,
    Set<String> modifiedNames,
    Map<String, Set<String>> partnersByName,
    Set<String> recursiveNames) {
  private static final String[] TERM_SEPARATORS = {
    "AND", "OR", "WHERE", "ON", "USING", "SELECT", "FROM", "JOIN", "GROUP", "ORDER", "LIMIT"
  };

  static List<TriggerQuery> listQueries(SchemaObject trigger, ObjectDependencies dependencies) {
    List<TriggerQuery> queries = new ArrayList<>();
    for (SqlStatement reached : dependencies.listReachedStatements(trigger.parseSql())) {
      for (List<Token> statement : splitBefore(reached.getTokens(), ";", "BEGIN")) {
        boolean isDelete = statement.size() > 1 && statement.get(1).matches("DELETE");
        List<Token> clauses =
            statement.stream()
                .skip(isDelete ? 3 : 0)
                .dropWhile(token -> !token.matches("FROM"))
                .toList();
        boolean modifiesRows =
            statement.get(0).matchesAny(";", "BEGIN")
                && statement.stream()
                    .anyMatch(
                        token ->
                            token.matchesAny("UPDATE", "DELETE", "REPLACE", "IGNORE", "CONFLICT"));
        if (modifiesRows || !clauses.isEmpty()) {
          SqlStatement query =
              SqlStatement.parse(
                  clauses.stream().map(Token::text).collect(joining(" ", "SELECT 1 ", "")));
          queries.add(
              new TriggerQuery(
                  trigger,
                  collectNames(statement),
                  dependencies.findUsedNames(query),
                  modifiesRows ? collectNames(statement) : Set.of(),
                  findPartners(clauses),
                  findRecursiveNames(statement)));
        }
      }
    }
    return queries;
  }

  /** Returns the lists of {@code columnNames} that this query can compare with {@code key}. */
  List<List<String>> listLookupColumns(List<IndexColumn> key, Set<String> columnNames) {
    List<List<String>> lookups = List.of(List.of());
    for (IndexColumn keyColumn : key) {
      Set<String> partners =
          new TreeSet<>(partnersByName.getOrDefault(foldCase(keyColumn.name()), Set.of()));
      if (key.size() == 1) {
        partners.addAll(recursiveNames);
      }
      partners.retainAll(columnNames);
      lookups =
          lookups.stream()
              .flatMap(
                  prefix ->
                      partners.stream()
                          .map(name -> Stream.concat(prefix.stream(), Stream.of(name)).toList()))
              .toList();
    }
    return lookups;
  }

  /**
   * Returns whether this query compares the column {@code name} with {@code ownName} of the changed
   * row, and not also the reverse.
   */
  boolean searchesColumn(String name, String ownName) {
    return partnersByName.getOrDefault(name, Set.of()).contains(ownName)
        && !partnersByName.getOrDefault(ownName, Set.of()).contains(name);
  }

  private static Map<String, Set<String>> findPartners(List<Token> clauses) {
    Map<String, Set<String>> partnersByName = new HashMap<>();
    for (List<Token> clause : splitBefore(clauses, TERM_SEPARATORS)) {
      if (!clause.get(0).matchesAny("AND", "OR", "WHERE", "ON", "USING")) {
        continue;
      }
      List<Token> term = truncateAtQueryEnd(clause);
      for (int index = 1; index < term.size(); index++) {
        if (!(term.get(index - 1).matches(".") && term.get(index - 2).matchesAny("NEW", "OLD"))) {
          partnersByName
              .computeIfAbsent(foldCase(term.get(index).getName()), name -> new HashSet<>())
              .addAll(collectNames(term));
        }
      }
    }
    return partnersByName;
  }

  private static Set<String> findRecursiveNames(List<Token> statement) {
    return collectNames(
        splitBefore(statement, "UNION", "FROM").stream()
            .filter(part -> part.get(0).matches("UNION"))
            .flatMap(List::stream)
            .toList());
  }

  private static List<Token> truncateAtQueryEnd(List<Token> tokens) {
    int depth = 0;
    for (int index = 0; index < tokens.size(); index++) {
      depth += tokens.get(index).matches("(") ? 1 : tokens.get(index).matches(")") ? -1 : 0;
      if (depth < 0) {
        return tokens.subList(0, index);
      }
    }
    return tokens;
  }

  private static List<List<Token>> splitBefore(List<Token> tokens, String... separators) {
    List<List<Token>> parts = new ArrayList<>();
    int startIndex = 0;
    for (int index = 1; index <= tokens.size(); index++) {
      if (index == tokens.size() || tokens.get(index).matchesAny(separators)) {
        parts.add(tokens.subList(startIndex, index));
        startIndex = index;
      }
    }
    return parts;
  }

  private static Set<String> collectNames(List<Token> tokens) {
    return tokens.stream()
        .filter(Token::isIdentifier)
        .map(token -> foldCase(token.getName()))
        .collect(Collectors.toSet());
  }
}
