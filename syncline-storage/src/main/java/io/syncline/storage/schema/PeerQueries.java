package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.schema.definition.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Recognizes a trigger's queries on its own table that match NEW only by equality of one column, as
 * in {@code category = NEW.category}. Every insertion order is valid for them. A lookup such as
 * {@code id = NEW.parent_id} needs one particular row to exist.
 */
final class PeerQueries {
  private static final String[] EQUALITY_OPERATORS = {"=", "==", "!=", "<>", "IS"};

  private PeerQueries() {}

  /** Returns whether {@code triggers} query their table, and only in that way. */
  static boolean hasOnlyPeerQueries(List<SchemaObject> triggers) {
    List<List<Token>> queries = listQueries(triggers);
    return !queries.isEmpty() && queries.stream().allMatch(PeerQueries::isPeerQuery);
  }

  /**
   * Returns a column name if {@code triggers} have a symmetric query, and their other queries on
   * the table, at least one, all have the condition {@code keyName = NEW.column}.
   */
  static Optional<String> findParentColumn(List<SchemaObject> triggers, String keyName) {
    List<List<Token>> queries = listQueries(triggers);
    List<Optional<String>> columnNames =
        queries.stream()
            .filter(query -> !isSymmetricQuery(query))
            .map(query -> findLookupColumn(query, keyName))
            .distinct()
            .toList();
    return columnNames.size() == 1 && queries.stream().anyMatch(PeerQueries::isSymmetricQuery)
        ? columnNames.get(0)
        : Optional.empty();
  }

  /** A further term, such as {@code AND is_header}, can select one particular row of the group. */
  private static boolean isSymmetricQuery(List<Token> query) {
    List<Token> terms =
        readCondition(query).stream()
            .filter(token -> !token.matchesAny("AND", "NOT", ")"))
            .toList();
    // Each comparison with NEW has four tokens.
    return isPeerQuery(query)
        && terms.size() == 4 * terms.stream().filter(PeerQueries::isNewRow).count();
  }

  private static List<Token> readCondition(List<Token> query) {
    return query.stream().dropWhile(token -> !token.matches("WHERE")).skip(1).toList();
  }

  private static Optional<String> findLookupColumn(List<Token> query, String keyName) {
    List<Token> condition = readCondition(query);
    if (!readsOneTable(query)
        || condition.size() < 4
        || (condition.size() > 4 && !condition.get(4).matchesAny(")", "AND", "LIMIT"))
        || condition.stream().anyMatch(token -> token.matches("OR"))) {
      return Optional.empty();
    }
    // Normalizes "NEW column = key" to "key = NEW column".
    List<Token> test =
        isNewRow(condition.get(0))
            ? IntStream.of(3, 2, 0, 1).mapToObj(condition::get).toList()
            : condition;
    return isSameName(test.get(0).getName(), keyName)
            && test.get(1).matchesAny("=", "==")
            && isNewRow(test.get(2))
        ? Optional.of(foldCase(test.get(3).getName()))
        : Optional.empty();
  }

  /** Returns the queries of {@code triggers} on their table, or none if one joins that table. */
  private static List<List<Token>> listQueries(List<SchemaObject> triggers) {
    List<List<Token>> queries = new ArrayList<>();
    for (SchemaObject trigger : triggers) {
      List<Token> tokens = trigger.parseSql().getTokens();
      for (int index = 1; index < tokens.size(); index++) {
        if (tokens.get(index - 1).matchesAny("FROM", "JOIN", ",", ".")
            && tokens.get(index).isIdentifier()
            && trigger.belongsTo(tokens.get(index).getName())) {
          if (tokens.get(index - 1).matchesAny("JOIN", ",")) {
            return List.of();
          }
          queries.add(readQuery(tokens.subList(index, tokens.size())));
        }
      }
    }
    return queries;
  }

  /** Returns {@code tokens} up to the end of their query, without qualifiers other than NEW. */
  private static List<Token> readQuery(List<Token> tokens) {
    List<Token> query = new ArrayList<>();
    int depth = 0;
    for (TokenCursor cursor = new TokenCursor(tokens);
        cursor.hasNext() && depth >= 0 && !cursor.isAt(";"); ) {
      Token token = cursor.readToken();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (!cursor.skipIfAt(".") || isNewRow(token)) {
        query.add(token);
      }
    }
    return query;
  }

  private static boolean isPeerQuery(List<Token> tokens) {
    List<Token> query = tokens.stream().filter(token -> !token.matches("NOT")).toList();
    return readsOneTable(query)
        && query.stream().anyMatch(PeerQueries::isNewRow)
        && IntStream.range(0, query.size() - 1)
            .filter(index -> isNewRow(query.get(index)))
            .allMatch(
                index ->
                    isSameColumnTest(query, index - 2, index + 1)
                        || isSameColumnTest(query, index + 1, index + 3));
  }

  /** A join or a subquery can lead from NEW to any other row. */
  private static boolean readsOneTable(List<Token> query) {
    return query.stream().noneMatch(token -> token.matchesAny("JOIN", "USING", "SELECT"))
        && query.stream()
            .takeWhile(token -> !token.matches("WHERE"))
            .noneMatch(token -> token.matchesAny(",", "ON"));
  }

  private static boolean isSameColumnTest(List<Token> query, int leftIndex, int rightIndex) {
    return leftIndex >= 0
        && rightIndex < query.size()
        && query.get(leftIndex + 1).matchesAny(EQUALITY_OPERATORS)
        && isSameName(query.get(leftIndex).getName(), query.get(rightIndex).getName());
  }

  private static boolean isNewRow(Token token) {
    return token.isIdentifier() && isSameName(token.getName(), "new");
  }
}
