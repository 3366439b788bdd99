package io.syncline.core.schema;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.math.BigInteger;
import java.util.regex.Pattern;

/**
 * The text that a migration has made of an integer key. Different integers have different texts.
 *
 * @param minWidth the length to which zeros pad the number, including its sign
 */
public record KeyFormat(String prefix, int minWidth, String suffix) {
  public static final KeyFormat PLAIN = new KeyFormat("", 0, "");
  public static final int MAX_WIDTH = 99;

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1," + MAX_WIDTH + "}");

  public Value formatKey(long key) {
    String number = Long.toString(key);
    int signLength = key < 0 ? 1 : 0;
    String zeros = "0".repeat(Math.max(0, minWidth - number.length()));
    return Value.ofText(
        prefix + number.substring(0, signLength) + zeros + number.substring(signLength) + suffix);
  }

  /** Returns the integer whose text is exactly {@code value}, or else {@code value}. */
  public Value parseKey(Value value) {
    String text = value instanceof Value.TextValue textValue ? textValue.toObject() : "";
    int end = text.length() - suffix.length();
    if (end <= prefix.length() || !NUMBER.matcher(text).region(prefix.length(), end).matches()) {
      return value;
    }
    long key = new BigInteger(text.substring(prefix.length(), end)).longValue();
    return formatKey(key).equals(value) ? Value.ofInteger(key) : value;
  }

  /** Returns SQL for {@link #formatKey} of {@code integerSql}. */
  public String formatSql(String integerSql) {
    return Text.format(
        "%s || printf('%%0%dd', %s) || %s",
        SqlText.quoteString(prefix), minWidth, integerSql, SqlText.quoteString(suffix));
  }
}
