package io.syncline.storage.rebuild.load;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.TableRows;
import java.util.ArrayList;
import java.util.List;

/** Reads a snapshot's rows as changes that any replica can merge. */
public final class SnapshotRows {
  private SnapshotRows() {}

  /**
   * Returns what edits wrote to the row of {@code clock}. Time-zero state is the same on every
   * replica.
   *
   * @param keepsHiddenCells whether the receiver may have collected the time-zero cells of hidden
   *     columns
   */
  public static RowState readEdits(
      TableRows rows, Table table, RowState clock, boolean keepsHiddenCells) {
    RowState row = loadValues(rows, clock);
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.removeIf(
        cell ->
            cell.timestamp().clock() == 0
                && !(keepsHiddenCells && table.getColumn(cell.columnId()).isDropped()));
    return row.withCells(cells)
        .withInsertTime(Timestamp.ZERO.equals(row.insertTime()) ? null : row.insertTime());
  }

  static RowState loadValues(TableRows rows, RowState clock) {
    return clock.isVisible() ? rows.loadValues(clock.key(), clock) : clock;
  }
}
