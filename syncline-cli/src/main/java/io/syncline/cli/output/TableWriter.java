package io.syncline.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints aligned columns. The first rows set the widths; a longer cell is never truncated. */
final class TableWriter implements RowWriter {
  private static final int MEASURED_ROW_COUNT = 1000;
  private static final int MAX_MEASURED_CHARACTERS = 1 << 20;
  private static final int MAX_PADDED_WIDTH = 80;

  private final PrintWriter output;
  private final int[] widths;
  private final List<List<String>> measuredRows = new ArrayList<>();
  private long measuredCharacterCount;
  private boolean isHeaderPrinted;

  TableWriter(PrintWriter output, List<String> columnNames) {
    this.output = output;
    this.widths = new int[columnNames.size()];
    measureRow(columnNames.stream().map(CellFormat::formatCell).toList());
  }

  @Override
  public void writeRow(List<@Nullable Object> values) {
    List<String> cells = values.stream().map(CellFormat::formatCell).toList();
    if (isHeaderPrinted) {
      printRow(cells);
      return;
    }
    measureRow(cells);
    if (measuredRows.size() > MEASURED_ROW_COUNT
        || measuredCharacterCount > MAX_MEASURED_CHARACTERS) {
      printMeasuredRows();
    }
  }

  @Override
  public void finishRows() {
    if (!isHeaderPrinted) {
      printMeasuredRows();
    }
  }

  private void measureRow(List<String> cells) {
    measuredRows.add(cells);
    for (int index = 0; index < widths.length; index++) {
      int length = cells.get(index).length();
      widths[index] = Math.min(MAX_PADDED_WIDTH, Math.max(widths[index], length));
      measuredCharacterCount += length;
    }
  }

  private void printMeasuredRows() {
    measuredRows.add(1, Arrays.stream(widths).mapToObj("-"::repeat).toList());
    measuredRows.forEach(this::printRow);
    measuredRows.clear();
    isHeaderPrinted = true;
  }

  private void printRow(List<String> cells) {
    StringBuilder line = new StringBuilder();
    for (int index = 0; index < widths.length; index++) {
      line.append(cells.get(index));
      if (index < widths.length - 1) {
        line.append(" ".repeat(Math.max(0, widths[index] - cells.get(index).length()) + 2));
      }
    }
    output.println(line);
  }
}
