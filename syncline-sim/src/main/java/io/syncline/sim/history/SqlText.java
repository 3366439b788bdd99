package io.syncline.sim.history;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Formats fragments of generated SQL, independently of the production quoting code. */
final class SqlText {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z]+[0-9]+");

  private SqlText() {}

  static String quoteIdentifier(String name) {
    return PLAIN_NAME.matcher(name).matches() ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  static <T> String formatList(List<T> elements, Function<T, String> formatter) {
    return elements.stream().map(formatter).collect(joining(", "));
  }

  static String formatNames(List<ColumnDefinition> columns) {
    return formatList(columns, ColumnDefinition::quoteName);
  }
}
