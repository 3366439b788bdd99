package io.syncline.cli.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Prints aligned columns. The first rows set the widths; a longer cell is never truncated. */
final class TablePrinter implements RowWriter {
  private static final int MEASURED_ROW_COUNT = 1000;
  private static final int MAX_MEASURED_CHARACTERS = 1 << 20;
  private static final int MAX_PADDED_WIDTH = 80;

  private final PrintWriter output;
  private final int[] widths;
  private final List<List<?>> measuredRows = new ArrayList<>();
  private long measuredCharacterCount;
  private boolean isHeaderPrinted;

  TablePrinter(PrintWriter output, List<String> columnNames) {
    this.output = output;
    this.widths = new int[columnNames.size()];
    measureRow(columnNames);
  }

  @Override
  public void writeRow(List<@Nullable Object> cells) {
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

  private void measureRow(List<?> cells) {
    measuredRows.add(cells);
    for (int index = 0; index < widths.length; index++) {
      int length = writeCell(cells.get(index), piece -> {});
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

  private void printRow(List<?> cells) {
    for (int index = 0; index < widths.length; index++) {
      int length = writeCell(cells.get(index), output::print);
      if (index < widths.length - 1) {
        output.print(" ".repeat(Math.max(0, widths[index] - length) + 2));
      }
    }
    output.println();
  }

  /** Returns the length of the text that {@code consumer} receives. */
  private static int writeCell(@Nullable Object cell, Consumer<String> consumer) {
    int[] length = {0};
    CellFormat.writeCell(cell, consumer.andThen(piece -> length[0] += piece.length()));
    return length[0];
  }
}
