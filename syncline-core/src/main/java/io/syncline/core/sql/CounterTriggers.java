package io.syncline.core.sql;

import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds triggers that compute a column from its old value, of which a merge keeps one result. */
public final class CounterTriggers {
  private CounterTriggers() {}

  /** Returns a warning for each such assignment in the CREATE TRIGGER statement {@code sql}. */
  public static List<String> listWarnings(String triggerName, String sql) {
    List<String> warnings = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(Tokenizer.tokenize(sql)); cursor.hasNext(); ) {
      boolean hasAssignment = cursor.readToken().matches("SET");
      for (; hasAssignment; hasAssignment = cursor.skipIfAt(",")) {
        for (String columnName : readCounterColumns(cursor)) {
          warnings.add(
              Text.format(
                  "Trigger %s computes %s from its old value. If two sites do that before they sync, one"
                      + " result is lost, and `conflicts` lists it. Compute the total in a view instead.",
                  triggerName, columnName));
        }
      }
    }
    return warnings;
  }

  /** Reads one assignment, and returns the columns that it both writes and reads. */
  private static List<String> readCounterColumns(TokenCursor cursor) {
    List<Token> targets = cursor.isAt("(") ? cursor.readGroup() : List.of(cursor.readToken());
    Set<String> readNames = new HashSet<>();
    for (int depth = 0; cursor.hasNext() && (depth > 0 || !isAtExpressionEnd(cursor)); ) {
      Token token = cursor.readToken();
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      if (token.matchesAny("NEW", "excluded") && cursor.skipIfAt(".")) {
        cursor.readToken();
      } else if (token.isIdentifier() && !cursor.isAt("(") && !cursor.isAt(".")) {
        readNames.add(SqlText.foldCase(token.getName()));
      }
    }
    return targets.stream()
        .map(Token::getName)
        .filter(name -> readNames.contains(SqlText.foldCase(name)))
        .toList();
  }

  private static boolean isAtExpressionEnd(TokenCursor cursor) {
    return Stream.of(",", ";", "FROM", "WHERE", "ON").anyMatch(cursor::isAt);
  }
}
