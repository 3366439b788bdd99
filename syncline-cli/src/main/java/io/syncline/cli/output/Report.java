package io.syncline.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ordered, named fields that print as text or as one JSON object. A value is null, a boolean, a
 * number, a byte array, a list, a map, a nested report, a {@link ReportSource}, or an object that
 * prints as its string.
 */
public final class Report {
  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  /** Appends a field. {@code name} is the JSON name, in snake case, as is a constant. */
  public Report addField(String name, @Nullable Object value) {
    boolean isConstant = value instanceof Enum<?>;
    fields.put(name, isConstant ? String.valueOf(value).toLowerCase(Locale.ROOT) : value);
    return this;
  }

  Map<String, @Nullable Object> getFields() {
    return Collections.unmodifiableMap(fields);
  }

  /** Prints one line per non-empty field, then each list of reports as a table. */
  public void printText(PrintWriter output) {
    Map<String, String> lines = new LinkedHashMap<>();
    Map<String, ReportSource> tables = new LinkedHashMap<>();
    fields.forEach(
        (name, value) -> {
          if (value instanceof List<?> list && !list.isEmpty() && list.get(0) instanceof Report) {
            tables.put(name, consumer -> list.forEach(row -> consumer.accept((Report) row)));
          } else if (value instanceof ReportSource source) {
            tables.put(name, source);
          } else if (value != null && !List.of().equals(value)) {
            lines.put(formatLabel(name) + ":", CellFormat.formatCell(value));
          }
        });
    int labelWidth = lines.keySet().stream().mapToInt(String::length).max().orElse(0);
    lines.forEach(
        (label, text) ->
            output.println(label + " ".repeat(labelWidth - label.length() + 1) + text));
    tables.forEach((name, rows) -> printTable(output, name, rows));
  }

  private static void printTable(PrintWriter output, String name, ReportSource rows) {
    RowWriter[] writer = new RowWriter[1];
    rows.forEachReport(
        row -> {
          if (writer[0] == null) {
            output.println();
            output.println(formatLabel(name) + ":");
            writer[0] =
                new TablePrinter(
                    output, row.fields.keySet().stream().map(Report::formatLabel).toList());
          }
          List<@Nullable Object> cells = new ArrayList<>(row.fields.values());
          cells.replaceAll(cell -> cell == null ? "-" : cell);
          writer[0].writeRow(cells);
        });
    if (writer[0] != null) {
      writer[0].finishRows();
    }
  }

  private static String formatLabel(String name) {
    return name.replace('_', ' ');
  }
}
