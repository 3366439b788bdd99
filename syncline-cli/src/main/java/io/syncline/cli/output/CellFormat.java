package io.syncline.cli.output;

import static java.util.stream.Collectors.joining;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats the values of reports and query results as single lines of text. */
final class CellFormat {
  private CellFormat() {}

  static String formatCell(@Nullable Object value) {
    if (value == null) {
      return "NULL";
    } else if (value instanceof byte[] bytes) {
      return formatBlob(bytes);
    } else if (value instanceof Boolean flag) {
      return flag ? "yes" : "no";
    } else if (value instanceof List<?> list) {
      return list.stream().map(CellFormat::formatCell).collect(joining(", "));
    } else if (value instanceof Report report) {
      return formatCell(report.getFields());
    } else if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream()
          .map(entry -> formatCell(entry.getKey()) + "=" + formatCell(entry.getValue()))
          .collect(joining(", "));
    }
    return TextFormat.escapeControlCharacters(value.toString());
  }

  static String formatBlob(byte[] bytes) {
    return "x'" + HexFormat.of().formatHex(bytes) + "'";
  }
}
