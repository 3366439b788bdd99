package io.syncline.storage.conflict;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.Token;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Distinguishes a trigger that records any change of a row from one that dates a business event, as
 * under {@code new.state = 'done'}.
 */
public final class TimeTriggerRules {
  private TimeTriggerRules() {}

  /** Returns whether the WHEN {@code condition} does more than compare old values with new ones. */
  public static boolean selectsEvent(List<Token> condition) {
    int startIndex = 0;
    for (int index = 0; index <= condition.size(); index++) {
      if (index == condition.size() || condition.get(index).matchesAny("AND", "OR")) {
        List<Token> term = condition.subList(startIndex, index);
        if (!listRowColumns(term, "old").equals(listRowColumns(term, "new"))) {
          return true;
        }
        startIndex = index + 1;
      }
    }
    return comparesWithLiteral(condition);
  }

  public static boolean comparesWithLiteral(List<Token> tokens) {
    return IntStream.range(1, tokens.size())
        .anyMatch(
            index ->
                (tokens.get(index).type() == Token.Type.STRING
                        || tokens.get(index).type() == Token.Type.NUMBER)
                    && !tokens.get(index - 1).matches(","));
  }

  private static Set<String> listRowColumns(List<Token> tokens, String rowName) {
    return IntStream.range(2, tokens.size())
        .filter(
            index ->
                tokens.get(index - 1).matches(".")
                    && isSameName(tokens.get(index - 2).getName(), rowName))
        .mapToObj(index -> foldCase(tokens.get(index).getName()))
        .collect(Collectors.toSet());
  }
}
