package io.syncline.cli.output;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints the rows of one result in bounded memory. */
public interface RowWriter {
  /** Writes one value per column. */
  void writeRow(List<@Nullable Object> values);

  /** Writes whatever follows the last row. */
  void finishRows();
}
