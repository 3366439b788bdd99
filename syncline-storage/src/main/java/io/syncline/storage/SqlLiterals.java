package io.syncline.storage;

import io.syncline.core.value.Value;
import io.syncline.core.value.Value.RealValue;
import io.syncline.core.value.Value.TextValue;
import io.syncline.pages.sqlite.Database;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats values as SQL expressions that SQLite evaluates to the same type and bytes. */
final class SqlLiterals {
  /** A terminal would interpret these, or an editor convert them. */
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

  /** Stays far below SQLite's limit on the depth of an expression. */
  private static final int MAX_CONCATENATION_COUNT = 100;

  /**
   * Each copy of a quoted text takes up to 4 bytes of heap per byte, and of a hexadecimal one 2.
   */
  private static final int MAX_QUOTED_TEXT_BYTES = 8 << 20;

  private static final int FRACTION_BITS = 52;
  private static final int MAX_SHIFT_BITS = 62;

  private final Database database;

  SqlLiterals(Database database) {
    this.database = database;
  }

  String formatValue(Value value) {
    if (value instanceof RealValue real) {
      return formatReal(real.value());
    }
    return value instanceof TextValue text ? formatText(text) : value.toString();
  }

  private static String formatText(TextValue text) {
    if (text.getByteCount() > MAX_QUOTED_TEXT_BYTES) {
      return formatEncodedText(text);
    }
    Matcher controls = CONTROL_CHARACTER.matcher(text.toString());
    if (!Value.ofText(text.toObject()).equals(text)
        || controls.results().count() > MAX_CONCATENATION_COUNT) {
      return formatEncodedText(text);
    }
    return controls.replaceAll(match -> "' || char(" + (int) match.group().charAt(0) + ") || '");
  }

  private static String formatEncodedText(TextValue text) {
    return "CAST(" + Value.ofBlob(text.getBytes()) + " AS TEXT)";
  }

  /** SQLite rounds some decimal literals wrongly, but scales by powers of two exactly. */
  private String formatReal(double real) {
    String decimal = Double.toString(real).replace("Infinity", "9e999");
    Value parsed =
        database
            .queryFirst("SELECT CAST(? AS REAL)", row -> row.getValue(0), decimal)
            .orElseThrow();
    if (parsed.equals(Value.ofReal(real))) {
      return decimal;
    }
    int exponent = Math.getExponent(real) - FRACTION_BITS;
    StringBuilder sql =
        new StringBuilder("CAST(" + (long) Math.scalb(real, -exponent) + " AS REAL)");
    for (int bitCount = Math.abs(exponent); bitCount > 0; bitCount -= MAX_SHIFT_BITS) {
      sql.append(exponent < 0 ? " / " : " * ").append(1L << Math.min(bitCount, MAX_SHIFT_BITS));
    }
    return sql + " /* " + decimal + " */";
  }
}
