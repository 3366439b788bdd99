package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pure conversions between a {@link RowState} and the values of a table's cell columns. */
public final class RowValues {
  private RowValues() {}

  /**
   * Completes {@code clock} with the stored {@code values}, which are null for a missing row.
   * Columns that no edit wrote become time-zero cells, and a stored row without an INSERT counts as
   * adopted.
   */
  public static RowState completeClock(
      Table table, RowKey key, @Nullable RowState clock, @Nullable List<Value> values) {
    RowState state = clock != null ? clock : RowState.ofUpdate(key, List.of());
    List<Cell> cells = new ArrayList<>();
    for (int index = 0; index < table.getCellColumns().size(); index++) {
      Column column = table.getCellColumns().get(index);
      Cell cell = state.findCell(column.id());
      Value value = values != null ? values.get(index) : column.defaultValue();
      if (cell != null) {
        cells.add(cell.value() != null ? cell : cell.withValue(value));
      } else if (values != null && state.deleteTime() == null) {
        cells.add(new Cell(column.id(), Timestamp.ZERO, value));
      }
    }
    if (table.getLineage().hasDerivedColumns()) {
      addHiddenCells(table, state, cells);
    }
    return state
        .withCells(cells)
        .withInsertTime(
            state.insertTime() == null && values != null ? Timestamp.ZERO : state.insertTime());
  }

  private static void addHiddenCells(Table table, RowState clock, List<Cell> cells) {
    for (Cell cell : clock.cells()) {
      Column column = table.getColumn(cell.columnId());
      if (column.isDropped()) {
        cells.add(cell.value() != null ? cell : cell.withValue(column.defaultValue()));
      }
    }
    cells.sort(Comparator.comparingInt(Cell::columnId));
  }

  /** Returns one cell for each cell column: that of {@code row}, or the default at time zero. */
  public static List<Cell> addDefaults(Table table, RowState row) {
    if (row.cells().size() == table.getCellColumns().size()) {
      return row.cells();
    }
    List<Cell> cells = new ArrayList<>(table.getCellColumns().size());
    int index = 0;
    for (Column column : table.getCellColumns()) {
      boolean hasCell =
          index < row.cells().size() && row.cells().get(index).columnId() == column.id();
      cells.add(
          hasCell
              ? row.cells().get(index++)
              : new Cell(column.id(), Timestamp.ZERO, column.defaultValue()));
    }
    return cells;
  }
}
