package io.syncline.cli.output;

import java.util.Collection;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Formats the values of reports and query results as single lines of text. */
final class CellFormat {
  private static final int FRAGMENT_LENGTH = 8_192;

  private CellFormat() {}

  static String formatCell(@Nullable Object value) {
    StringBuilder text = new StringBuilder();
    writeCell(value, text::append);
    return text.toString();
  }

  /**
   * Passes the text of {@code value} to {@code output} in pieces, because escapes can quadruple its
   * size.
   */
  static void writeCell(@Nullable Object value, Consumer<String> output) {
    if (value == null) {
      output.accept("NULL");
    } else if (value instanceof Boolean flag) {
      output.accept(flag ? "yes" : "no");
    } else if (value instanceof Collection<?> items) {
      String separator = "";
      for (Object item : items) {
        output.accept(separator);
        writeCell(item, output);
        separator = ", ";
      }
    } else if (value instanceof Report report) {
      writeCell(report.getFields(), output);
    } else if (value instanceof Map<?, ?> map) {
      writeCell(map.entrySet(), output);
    } else if (value instanceof Map.Entry<?, ?> entry) {
      writeCell(entry.getKey(), output);
      output.accept("=");
      writeCell(entry.getValue(), output);
    } else {
      String text = value instanceof byte[] bytes ? formatBlob(bytes) : value.toString();
      for (int start = 0; start < text.length(); start += FRAGMENT_LENGTH) {
        output.accept(
            TextFormat.escapeControlCharacters(
                text.substring(start, Math.min(text.length(), start + FRAGMENT_LENGTH))));
      }
    }
  }

  static String formatBlob(byte[] bytes) {
    return "x'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
