package io.syncline.storage.merge;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.DroppedValues;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Changes to one table, in key order.
 *
 * @param rows the changes to live and hidden columns, one per row
 * @param unfoldedRows the changes that {@code rows} joins, one per row and batch
 * @param droppedRows the cells of dropped columns, unfolded so that every author's value is kept
 */
public record TableChanges(
    Table table, List<RowState> rows, List<RowState> unfoldedRows, List<RowState> droppedRows) {
  public TableChanges(Table table) {
    this(table, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  }

  /** Takes rows that each come from one batch. */
  public TableChanges(Table table, List<RowState> rows, List<RowState> droppedRows) {
    this(table, rows, rows, droppedRows);
  }

  /** Passes each row with the changes that it joins. */
  void forEachRow(BiConsumer<RowState, List<RowState>> consumer) {
    int end = 0;
    for (RowState row : rows) {
      int start = end++;
      while (end < unfoldedRows.size() && unfoldedRows.get(end).key().equals(row.key())) {
        end++;
      }
      consumer.accept(row, unfoldedRows.subList(start, end));
    }
  }

  void clear() {
    rows.clear();
    unfoldedRows.clear();
    droppedRows.clear();
  }

  /** Folds in a change whose key is not less than the previous one's. */
  public void addChange(RowState change) {
    RowState live = separateDroppedCells(change);
    int lastIndex = rows.size() - 1;
    // Only the unfolded change keeps the INSERT that an UPDATE has seen.
    RowState joinable =
        live.insertTime() != null || live.insertReplacedTime().equals(ReplacedTime.UNKNOWN)
            ? live
            : new RowState(
                live.key(),
                null,
                live.deleteTime(),
                live.cells(),
                ReplacedTime.UNKNOWN,
                live.deletedRow());
    if (lastIndex >= 0 && rows.get(lastIndex).key().equals(live.key())) {
      rows.set(lastIndex, rows.get(lastIndex).join(joinable));
      unfoldedRows.add(live);
    } else if (!live.cells().isEmpty() || live.insertTime() != null || live.deleteTime() != null) {
      rows.add(joinable);
      unfoldedRows.add(live);
    }
  }

  private RowState separateDroppedCells(RowState change) {
    if (table.isDropped()) {
      List<Cell> cells =
          DroppedValues.addInsertCell(change).cells().stream()
              .filter(cell -> !table.isConsumed(cell.columnId()))
              .toList();
      droppedRows.add(change.withCells(cells));
      return RowState.ofUpdate(change.key(), List.of());
    }
    boolean hasDroppedCell = false;
    for (Cell cell : change.cells()) {
      hasDroppedCell |= isDropped(cell);
    }
    if (!hasDroppedCell) {
      return change;
    }
    List<Cell> liveCells = new ArrayList<>(change.cells().size());
    List<Cell> droppedCells = new ArrayList<>(1);
    for (Cell cell : change.cells()) {
      if (isDropped(cell) && !table.isConsumed(cell.columnId())) {
        droppedCells.add(cell);
      }
      if (!isDropped(cell) || table.getLineage().isSource(cell.columnId())) {
        liveCells.add(cell);
      }
    }
    droppedRows.add(change.withCells(droppedCells));
    return change.withCells(liveCells);
  }

  private boolean isDropped(Cell cell) {
    Column column = table.findColumn(cell.columnId());
    if (column == null) {
      throw new MalformedDataException(
          Text.format("columnId=%d is unknown in table %s", cell.columnId(), table.getName()));
    }
    return !table.getLineage().isContinued(column.id());
  }
}
