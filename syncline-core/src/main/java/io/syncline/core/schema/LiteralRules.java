package io.syncline.core.schema;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Token;
import java.math.BigDecimal;
import java.util.List;

/** Decides which literals have the same value in SQLite 3.40 and in later versions. */
public final class LiteralRules {
  private LiteralRules() {}

  /** Returns the tokens of the DEFAULT of {@code column}, without parentheses and signs. */
  public static List<Token> getDefaultTokens(ColumnDefinition column) {
    return column
        .findConstraint(Constraint.Kind.DEFAULT)
        .map(Constraint::operand)
        .orElse(List.of())
        .stream()
        .filter(token -> !token.matchesAny("(", ")", "-", "+"))
        .toList();
  }

  /** Returns whether all versions read {@code literal} alike in a row that predates its column. */
  public static boolean isPortableDefault(Token literal, Affinity affinity) {
    if (literal.type() != Token.Type.NUMBER) {
      return affinity == Affinity.TEXT
          ? !literal.matchesAny("TRUE", "FALSE")
          : affinity == Affinity.BLOB || !isRoundedDifferently(literal.getName());
    }
    return !isRoundedDifferently(literal.text())
        && switch (affinity) {
          case TEXT -> literal.text().matches("0|[1-9][0-9]{0,17}");
          case BLOB -> literal.text().matches("[0-9]{1,18}|[0-9]*\\.[0-9]*[1-9][0-9]*");
          default -> literal.text().matches("[0-9.eE+-]+");
        };
  }

  /** SQLite 3.40 rounds twice, which matters within 2^-12 ulp of the midpoint of two doubles. */
  static boolean isRoundedDifferently(String number) {
    if (number.matches("[+-]?\\d+")
        || !number.matches("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d+)?")) {
      return false;
    }
    double value = Double.parseDouble(number);
    if (!Double.isFinite(value) || value == 0) {
      return false;
    }
    double error = new BigDecimal(number).subtract(new BigDecimal(value)).doubleValue();
    return Math.abs(error) / Math.ulp(value) >= 0.5 - 0x1p-11;
  }
}
