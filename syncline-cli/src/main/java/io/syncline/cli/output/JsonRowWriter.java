package io.syncline.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints an array with one object per row, on one line. A repeated name gets a suffix. */
final class JsonRowWriter implements RowWriter {
  private final PrintWriter output;
  private final List<String> fieldNames = new ArrayList<>();
  private String separator = "";

  JsonRowWriter(PrintWriter output, List<String> columnNames) {
    this.output = output;
    for (String columnName : columnNames) {
      String fieldName = columnName;
      for (int suffix = 1; fieldNames.contains(fieldName); suffix++) {
        fieldName = columnName + ":" + suffix;
      }
      fieldNames.add(fieldName);
    }
    output.print('[');
  }

  @Override
  public void writeRow(List<@Nullable Object> values) {
    Report row = new Report();
    for (int index = 0; index < values.size(); index++) {
      row.addField(fieldNames.get(index), values.get(index));
    }
    output.print(separator);
    JsonFormat.writeJson(row, output);
    separator = ",";
  }

  @Override
  public void finishRows() {
    output.println(']');
  }
}
