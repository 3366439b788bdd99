package io.syncline.cli.output;

import java.io.PrintWriter;
import java.util.List;

/** The output formats of query results. */
public enum RowFormat {
  TABLE,
  JSON,
  CSV;

  /** Starts a result that has the columns {@code columnNames}. */
  public RowWriter createWriter(PrintWriter output, List<String> columnNames) {
    return switch (this) {
      case TABLE -> new TablePrinter(output, columnNames);
      case JSON -> new JsonRowWriter(output, columnNames);
      case CSV -> new CsvWriter(output, columnNames);
    };
  }
}
