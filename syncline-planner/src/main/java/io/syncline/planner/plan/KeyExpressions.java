package io.syncline.planner.plan;

import io.syncline.core.schema.KeyFormat;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Recognizes the expressions that make a text of an integer key without merging two keys. */
final class KeyExpressions {
  /** A printf format with one conversion, which has at most a width of leading zeros. */
  private static final Pattern FORMAT = Pattern.compile("([^%]*)%(?:0([0-9]{1,2}))?d([^%]*)");

  private KeyExpressions() {}

  /** Returns the format that {@code expression} applies to its only input, if it is one. */
  static Optional<KeyFormat> findFormat(ValueLineage.Expression expression) {
    if (expression.inputs().size() != 1) {
      return Optional.empty();
    }
    List<Token> tokens = Tokenizer.tokenize(expression.sql());
    String prefix = "";
    String suffix = "";
    while (tokens.size() > 2 && isString(tokens.get(0)) && tokens.get(1).matches("||")) {
      prefix += tokens.get(0).getName();
      tokens = tokens.subList(2, tokens.size());
    }
    while (tokens.size() > 2
        && isString(tokens.get(tokens.size() - 1))
        && tokens.get(tokens.size() - 2).matches("||")) {
      suffix = tokens.get(tokens.size() - 1).getName() + suffix;
      tokens = tokens.subList(0, tokens.size() - 2);
    }
    String shape =
        tokens.stream().map(KeyExpressions::describeToken).collect(Collectors.joining(" "));
    if (List.of("KEY", "cast ( KEY as text )", "cast ( KEY as varchar )")
        .contains(shape.replaceFirst(" \\( [0-9]+ \\)", ""))) {
      return Optional.of(new KeyFormat(prefix, 0, suffix));
    }
    boolean isCall = List.of("printf ( STRING , KEY )", "format ( STRING , KEY )").contains(shape);
    Matcher format = FORMAT.matcher(isCall ? tokens.get(2).getName() : "");
    return format.matches()
        ? Optional.of(
            new KeyFormat(
                prefix + format.group(1),
                format.group(2) == null ? 0 : Integer.parseInt(format.group(2)),
                format.group(3) + suffix))
        : Optional.empty();
  }

  private static String describeToken(Token token) {
    return token.type() == Token.Type.QUOTED_NAME
        ? "KEY"
        : isString(token) ? "STRING" : SqlText.foldCase(token.text());
  }

  private static boolean isString(Token token) {
    return token.type() == Token.Type.STRING;
  }
}
