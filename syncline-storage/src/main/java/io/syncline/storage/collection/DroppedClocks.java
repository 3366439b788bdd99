package io.syncline.storage.collection;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The columns of a pinned site's table that a source at a later schema version has dropped. No site
 * has their collected timestamps.
 */
record DroppedClocks(Table table, List<Column> columns) {
  static DroppedClocks compareTables(Table table, Table sourceTable) {
    return new DroppedClocks(
        table,
        table.getColumns().stream()
            .filter(column -> hasClock(table, column.id()) && !hasClock(sourceTable, column.id()))
            .toList());
  }

  /** Returns whether a transform reads or writes one of {@code columns}. */
  boolean hasTransform() {
    return columns.stream()
        .anyMatch(
            column -> column.derivation() != null || table.getLineage().isSource(column.id()));
  }

  /**
   * Returns whether the result of a late change of one row depends on a dropped timestamp.
   *
   * @param columnIds the columns that the change writes; bit 0 stands for an INSERT or a DELETE
   * @param minClock a lower bound of the clocks of the change
   * @param maxCollectedVersion the greatest schema version that a collected write can have
   */
  boolean affectsChange(
      RowState local, RowState source, BitSet columnIds, long minClock, int maxCollectedVersion) {
    if (!local.isVisible() && (source.deleteTime() == null || !source.isVisible())) {
      return false; // The row is new, or stays deleted.
    }
    boolean maySurviveDelete =
        columnIds.get(0)
            && Stream.of(local.insertTime(), source.insertTime())
                .anyMatch(time -> time != null && time.clock() >= minClock);
    return columns.stream()
        .filter(column -> maySurviveDelete || columnIds.get(column.id()))
        .anyMatch(
            column -> column.addedVersion() <= maxCollectedVersion && !hasWrite(local, column));
  }

  /**
   * Returns whether the deleted row {@code local} can have a collected write of one of {@code
   * columnIds}, which the source has dropped. None follows a DELETE after {@code
   * maxCollectedClock}.
   */
  boolean canHideWrite(
      RowState local, BitSet columnIds, long maxCollectedClock, int maxCollectedVersion) {
    Timestamp deleteTime = local.deleteTime();
    return (deleteTime == null || deleteTime.clock() <= maxCollectedClock)
        && columns.stream()
            .anyMatch(
                column ->
                    columnIds.get(column.id()) && column.addedVersion() <= maxCollectedVersion);
  }

  /**
   * Gives each of {@code columns} a lower bound after the DELETE of {@code restored}, which would
   * otherwise reset its value.
   */
  RowState addLowerBounds(RowState local, RowState restored) {
    Timestamp deleteTime = restored.deleteTime();
    if (deleteTime == null || !restored.isVisible()) {
      return restored;
    }
    List<Cell> cells = new ArrayList<>(restored.cells());
    for (Column column : columns) {
      Cell cell = local.findCell(column.id());
      if (cell != null && restored.findCell(column.id()) == null) {
        cells.add(new Cell(column.id(), ClockRestorer.getSuccessor(deleteTime), cell.value()));
      }
    }
    cells.sort(Comparator.comparingInt(Cell::columnId));
    return restored.withCells(cells);
  }

  private static boolean hasWrite(RowState row, Column column) {
    Cell cell = row.findCell(column.id());
    return cell != null && ClockRestorer.isWrite(cell.timestamp());
  }

  private static boolean hasClock(Table table, int columnId) {
    return !table.getColumn(columnId).isDropped() || table.getLineage().isSource(columnId);
  }
}
