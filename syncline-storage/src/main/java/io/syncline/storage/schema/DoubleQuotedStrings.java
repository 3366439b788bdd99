package io.syncline.storage.schema;

import io.syncline.core.migration.Migration;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Inverts a rewrite that changes no meaning: RENAME COLUMN and DROP COLUMN on any table make SQLite
 * replace each double-quoted string in the schema by a single-quoted one.
 */
final class DoubleQuotedStrings {
  private static final int MAX_GROUP_COUNT = 10;

  private final Database database;
  private @Nullable Map<String, List<Occurrence>> occurrencesByText;

  DoubleQuotedStrings(Database database) {
    this.database = database;
  }

  /** Returns definitions that the rewrite can have turned into {@code sql}. */
  Stream<String> listOriginals(String sql) {
    List<Occurrence> strings =
        findQuotedTokens(sql)
            .filter(string -> !string.isDoubleQuoted())
            .filter(
                string ->
                    listOccurrences(string.getToken().getName()).stream()
                        .anyMatch(Occurrence::isDoubleQuoted))
            .toList();
    return Stream.concat(
        Stream.of(
            addDoubleQuotes(
                sql,
                strings.stream()
                    .filter(this::hasDoubleQuotedSource)
                    .map(Occurrence::getToken)
                    .toList())),
        enumerateQuotings(sql, strings.stream().map(Occurrence::getToken).toList()));
  }

  /**
   * The source of {@code string} is its occurrence in a migration with the most similar context.
   */
  private boolean hasDoubleQuotedSource(Occurrence string) {
    return listOccurrences(string.getToken().getName()).stream()
        .map(source -> Map.entry(string.countMatchingNeighbors(source), source.isDoubleQuoted()))
        .max(Map.Entry.comparingByKey())
        .orElseThrow()
        .getValue();
  }

  private static Stream<String> enumerateQuotings(String sql, List<Token> strings) {
    // With many strings, it assumes that equal ones had equal quotes.
    Function<Token, Object> grouping =
        strings.size() <= MAX_GROUP_COUNT ? Token::start : Token::text;
    List<Object> groups = strings.stream().map(grouping).distinct().limit(MAX_GROUP_COUNT).toList();
    return IntStream.range(0, 1 << groups.size())
        .mapToObj(
            singleQuotedMask ->
                addDoubleQuotes(
                    sql,
                    strings.stream()
                        .filter(
                            token ->
                                !hasBit(singleQuotedMask, groups.indexOf(grouping.apply(token))))
                        .toList()));
  }

  private static boolean hasBit(int mask, int index) {
    return index >= 0 && (mask & (1 << index)) != 0;
  }

  private static String addDoubleQuotes(String sql, List<Token> strings) {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Token token : strings) {
      result.append(sql, offset, token.start()).append(SqlText.quoteIdentifier(token.getName()));
      offset = token.getEnd();
    }
    return result.append(sql, offset, sql.length()).toString();
  }

  /** Returns the single- and double-quoted tokens of the applied migrations, the latest first. */
  private List<Occurrence> listOccurrences(String text) {
    if (occurrencesByText == null) {
      occurrencesByText =
          database
              .queryList(
                  "SELECT content FROM _syncline_migration WHERE is_applied ORDER BY version DESC",
                  row -> Migration.decode(row.getBytes(0)).getStatements())
              .stream()
              .flatMap(List::stream)
              .flatMap(DoubleQuotedStrings::findQuotedTokens)
              .collect(Collectors.groupingBy(occurrence -> occurrence.getToken().getName()));
    }
    return occurrencesByText.getOrDefault(text, List.of());
  }

  private static Stream<Occurrence> findQuotedTokens(String sql) {
    List<Token> tokens = SqlStatement.parse(sql).getTokens();
    return IntStream.range(0, tokens.size())
        .mapToObj(index -> new Occurrence(tokens, index))
        .filter(token -> token.isDoubleQuoted() || token.getToken().type() == Token.Type.STRING);
  }

  /** The token at {@code index} among the {@code tokens} of a statement. */
  private record Occurrence(List<Token> tokens, int index) {
    Token getToken() {
      return tokens.get(index);
    }

    boolean isDoubleQuoted() {
      return getToken().text().startsWith("\"");
    }

    /** Counts the adjacent tokens, in both directions, that equal those of {@code other}. */
    int countMatchingNeighbors(Occurrence other) {
      int matchCount = 0;
      for (int step : new int[] {-1, 1}) {
        for (int offset = step; hasSameToken(other, offset); offset += step) {
          matchCount++;
        }
      }
      return matchCount;
    }

    private boolean hasSameToken(Occurrence other, int offset) {
      return Math.min(index, other.index) + offset >= 0
          && index + offset < tokens.size()
          && other.index + offset < other.tokens.size()
          && tokens
              .get(index + offset)
              .getName()
              .equals(other.tokens.get(other.index + offset).getName());
    }
  }
}
