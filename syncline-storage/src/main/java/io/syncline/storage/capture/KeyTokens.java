package io.syncline.storage.capture;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Encodes a row's key as a <i>token</i>: ASCII text that Java and every SQLite version compute
 * alike. A set of keys is then a few string literals. A literal for each key would make SQLite
 * build a temporary table in every statement.
 *
 * <p>A period separates the columns. An integer is decimal; text and a blob are {@code t} and
 * {@code b} with hexadecimal bytes; a real is {@code r}, its integer part, {@code _} and its
 * fraction times 2^62.
 */
final class KeyTokens {
  /** Shared by all keys with a long value, or with a real outside the exactly encoded range. */
  static final String OVERFLOW_TOKEN = "?";

  /** Stands for every key. */
  static final String WILDCARD_TOKEN = "*";

  private static final int MAX_VALUE_BYTES = 1024;
  private static final long FRACTION_SCALE = 1L << 62;
  private static final int MIN_REAL_RECIPROCAL = 1 << 10;
  private static final int MIN_BUCKET_SIZE = 128;
  private static final int MAX_BUCKET_COUNT = 256;
  private static final Pattern BUCKET = Pattern.compile("',([-\\w.,?*]+),'");
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  private KeyTokens() {}

  /** Returns the expression for the token of the key of {@code table} that {@code values} read. */
  static String formatExpression(CapturedTable table, List<String> values) {
    if (table.rowidKind() == CapturedTable.RowidKind.KEY) {
      return "(''||" + values.get(0) + ")";
    }
    return Text.format(
        "ifnull(%s,'%s')",
        CapturedTable.joinTerms("||'.'||", values.stream().map(KeyTokens::formatValue).toList()),
        OVERFLOW_TOKEN);
  }

  private static String formatValue(String value) {
    return Text.format(
        "CASE typeof(%1$s) WHEN 'integer' THEN ''||%1$s"
            + " WHEN 'real' THEN CASE WHEN %1$s=0 OR abs(%1$s)*%2$d>=1 AND abs(%1$s)<%3$d THEN"
            + " 'r'||CAST(%1$s AS INT)||'_'||CAST((%1$s-CAST(%1$s AS INT))*%3$d AS INT) END"
            + " ELSE CASE WHEN length(CAST(%1$s AS BLOB))<=%4$d THEN substr(typeof(%1$s),1,1)||hex(%1$s) END END",
        value, MIN_REAL_RECIPROCAL, FRACTION_SCALE, MAX_VALUE_BYTES);
  }

  static String encodeKey(List<Value> key) {
    List<String> parts = key.stream().map(KeyTokens::encodeValue).toList();
    return parts.contains(OVERFLOW_TOKEN) ? OVERFLOW_TOKEN : String.join(".", parts);
  }

  private static String encodeValue(Value value) {
    if (value instanceof Value.IntegerValue integer) {
      return Long.toString(integer.value());
    } else if (value instanceof Value.RealValue real) {
      double magnitude = Math.abs(real.value());
      if (magnitude == 0 || (magnitude * MIN_REAL_RECIPROCAL >= 1 && magnitude < FRACTION_SCALE)) {
        return "r" + (long) real.value() + "_" + (long) (real.value() % 1 * FRACTION_SCALE);
      }
    } else if (value instanceof Value.BytesValue bytes && bytes.getByteCount() <= MAX_VALUE_BYTES) {
      return (value instanceof Value.TextValue ? "t" : "b") + HEX.formatHex(bytes.getBytes());
    }
    return OVERFLOW_TOKEN;
  }

  /** {@code token} must not be {@link #OVERFLOW_TOKEN}. */
  static List<Value> decodeKey(String token) {
    return Arrays.stream(token.split("\\.", -1)).map(KeyTokens::decodeValue).toList();
  }

  private static Value decodeValue(String part) {
    return switch (part.charAt(0)) {
      case 't' -> Value.ofText(HEX.parseHex(part.substring(1)));
      case 'b' -> Value.ofBlob(HEX.parseHex(part.substring(1)));
      case 'r' ->
          Value.ofReal(
              Double.parseDouble(part.substring(1, part.indexOf('_')))
                  + Double.parseDouble(part.substring(part.indexOf('_') + 1)) / FRACTION_SCALE);
      default -> Value.ofInteger(Long.parseLong(part));
    };
  }

  /**
   * Returns the condition that {@code expression} is none of {@code tokens}, at least one. It finds
   * a bucket by binary search, and scans that.
   */
  static String formatExclusionTest(String expression, Collection<String> tokens) {
    if (tokens.contains(WILDCARD_TOKEN)) {
      return "instr('," + WILDCARD_TOKEN + ",', ',') = 0";
    }
    int bucketSize = Math.max(MIN_BUCKET_SIZE, tokens.size() / MAX_BUCKET_COUNT + 1);
    String bucket = formatSearch(expression, tokens.stream().sorted().toList(), bucketSize);
    return "instr(" + bucket + ", ','||" + expression + "||',') = 0";
  }

  private static String formatSearch(String expression, List<String> tokens, int bucketSize) {
    if (tokens.size() <= bucketSize) {
      return "'," + String.join(",", tokens) + ",'";
    }
    int middle = tokens.size() / 2;
    return Text.format(
        "CASE WHEN %s<'%s' THEN %s ELSE %s END",
        expression,
        tokens.get(middle),
        formatSearch(expression, tokens.subList(0, middle), bucketSize),
        formatSearch(expression, tokens.subList(middle, tokens.size()), bucketSize));
  }

  /** Returns the exempt tokens of the enforcing index {@code sql} in ascending order. */
  static List<String> parseExemptTokens(String sql) {
    int start = sql.lastIndexOf(EnforcingIndexSql.EXEMPTION_COMMENT);
    return start < 0
        ? List.of()
        : Tokenizer.tokenize(sql.substring(start)).stream()
            .map(literal -> BUCKET.matcher(literal.text()))
            .filter(Matcher::matches)
            .flatMap(bucket -> Arrays.stream(bucket.group(1).split(",", -1)))
            .toList();
  }
}
