package io.syncline.storage.conflict;

import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.LateValueFilter;
import io.syncline.storage.row.RowClockCodec;
import java.util.List;
import java.util.function.Predicate;

/**
 * In a replay of the log, a change that was late for the drop of a column does not win against the
 * site's value of it, because the migration had already removed that value. The late values of a
 * column that the migration has read still win, through their corrections.
 */
final class LateChanges {
  private final Table table;
  private final LateValueFilter lateValues;
  private final int siteId;

  LateChanges(Table table, SchemaHistory schema, int siteId) {
    this.table = table;
    this.siteId = siteId;
    lateValues = new LateValueFilter(List.of(table), schema, siteId);
  }

  /** Returns {@code change} without the late values of other sites. */
  RowState omitLateCells(RowState change) {
    return omitDroppedCells(
        change,
        cell ->
            cell.timestamp().siteId() != siteId
                && lateValues.isLateForDrop(table, cell, cell.timestamp()));
  }

  /** Returns {@code row} without the values that were dropped before the DELETE in a change. */
  RowState omitCellsDroppedBefore(RowState row, RowState change) {
    Timestamp deleteTime = change.deleteTime();
    return deleteTime == null
        ? row
        : omitDroppedCells(
            row,
            cell ->
                lateValues.isLateForDrop(table, cell, deleteTime)
                    && !lateValues.isLateForDrop(table, cell, cell.timestamp()));
  }

  private RowState omitDroppedCells(RowState state, Predicate<Cell> isOmitted) {
    return state.withCells(
        state.cells().stream()
            .filter(
                cell ->
                    RowClockCodec.hasClock(table, cell.columnId())
                        || table.isConsumed(cell.columnId())
                        || !isOmitted.test(cell))
            .toList());
  }
}
