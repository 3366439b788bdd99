package io.syncline.storage.merge;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Changes to one table, sorted by key and folded.
 *
 * @param rows the changes to live columns
 * @param droppedRows the cells of dropped columns, unfolded so that every author's value is kept
 */
record TableChanges(Table table, List<RowState> rows, List<RowState> droppedRows) {
  /** Takes ownership of {@code changes}. Pure, so it can run on any thread. */
  static TableChanges fold(Table table, List<RowState> changes) {
    List<RowState> droppedRows = new ArrayList<>();
    changes.replaceAll(change -> separateDroppedCells(table, change, droppedRows));
    changes.removeIf(
        change ->
            change.cells().isEmpty() && change.insertTime() == null && change.deleteTime() == null);
    RowState.sortAndFold(changes);
    droppedRows.sort(Comparator.comparing(RowState::key));
    return new TableChanges(table, changes, droppedRows);
  }

  private static RowState separateDroppedCells(
      Table table, RowState change, List<RowState> droppedRows) {
    if (table.isDropped()) {
      boolean isKeyOnlyInsert = change.cells().isEmpty() && change.isVisible();
      droppedRows.add(
          isKeyOnlyInsert
              ? change.withCells(
                  List.of(new Cell(0, Objects.requireNonNull(change.insertTime()), Value.NULL)))
              : change);
      return RowState.ofUpdate(change.key(), List.of());
    }
    boolean hasDroppedCell = false;
    for (Cell cell : change.cells()) {
      hasDroppedCell |= isDropped(table, cell);
    }
    if (!hasDroppedCell) {
      return change;
    }
    List<Cell> liveCells = new ArrayList<>(change.cells().size());
    List<Cell> droppedCells = new ArrayList<>(1);
    for (Cell cell : change.cells()) {
      (isDropped(table, cell) ? droppedCells : liveCells).add(cell);
    }
    droppedRows.add(change.withCells(droppedCells));
    return change.withCells(liveCells);
  }

  private static boolean isDropped(Table table, Cell cell) {
    Column column = table.findColumn(cell.columnId());
    if (column == null) {
      throw new MalformedDataException(
          "columnId=%d is unknown in table %s".formatted(cell.columnId(), table.getName()));
    }
    return column.isDropped();
  }
}
