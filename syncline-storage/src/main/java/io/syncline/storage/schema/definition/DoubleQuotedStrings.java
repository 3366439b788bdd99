package io.syncline.storage.schema.definition;

import io.syncline.core.migration.Migration;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Set;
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
  private @Nullable Set<String> quotedNames;

  DoubleQuotedStrings(Database database) {
    this.database = database;
  }

  /** Returns definitions that the rewrite can have turned into {@code sql}. */
  Stream<String> listOriginals(String sql) {
    List<Token> strings =
        SqlStatement.parse(sql).getTokens().stream()
            .filter(
                token ->
                    token.type() == Token.Type.STRING && getQuotedNames().contains(token.getName()))
            .toList();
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

  private Set<String> getQuotedNames() {
    if (quotedNames == null) {
      quotedNames =
          database
              .queryList(
                  "SELECT content FROM _syncline_migration WHERE is_applied",
                  row -> Migration.decode(row.getBytes(0)).getStatements())
              .stream()
              .flatMap(List::stream)
              .flatMap(sql -> SqlStatement.parse(sql).getTokens().stream())
              .filter(token -> token.type() == Token.Type.QUOTED_NAME)
              .map(Token::getName)
              .collect(Collectors.toSet());
    }
    return quotedNames;
  }
}
