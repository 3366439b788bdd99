package io.syncline.cli.output;

import static java.util.stream.Collectors.joining;

import java.io.PrintWriter;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints CSV with a header. NULL is an empty field, and empty text is a quoted empty field. */
final class CsvWriter implements RowWriter {
  private static final Pattern QUOTING_REQUIRED = Pattern.compile("[\",\r\n]|\\A\\s|\\s\\z|\\A\\z");

  private final PrintWriter output;

  CsvWriter(PrintWriter output, List<String> columnNames) {
    this.output = output;
    output.println(columnNames.stream().map(CsvWriter::formatField).collect(joining(",")));
  }

  @Override
  public void writeRow(List<@Nullable Object> values) {
    output.println(values.stream().map(CsvWriter::formatField).collect(joining(",")));
  }

  @Override
  public void finishRows() {}

  private static String formatField(@Nullable Object value) {
    if (value == null) {
      return "";
    }
    String text = value instanceof byte[] bytes ? CellFormat.formatBlob(bytes) : value.toString();
    return QUOTING_REQUIRED.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }
}
