package io.syncline.storage.batch;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the values that headquarters had before it dropped their column out of the list of dropped
 * values. Headquarters and a value's author list whatever they merge after the drop, because a
 * restored copy of a site can reuse clocks. Immutable and thread-safe.
 */
public final class LateValueFilter {
  private final Map<Integer, ResidualEffects> effectsByVersion = new HashMap<>();
  private final int siteId;

  /** Reads the migrations that have dropped one of {@code tables} or their columns. */
  public LateValueFilter(List<Table> tables, SchemaHistory history, int siteId) {
    this.siteId = siteId;
    Set<Integer> versions = new HashSet<>();
    for (Table table : tables) {
      versions.add(table.getDroppedVersion());
      table
          .getColumns()
          .forEach(column -> versions.add(table.getLineage().getEndVersion(column.id())));
    }
    for (int version : versions) {
      history
          .findMigration(version)
          .ifPresent(drop -> effectsByVersion.put(version, drop.getResidualEffects()));
    }
  }

  /** Returns the cells to list of {@code rows}, which have only cells of dropped columns. */
  public List<RowState> selectLateValues(Table table, List<RowState> rows) {
    return rows.stream()
        .map(
            row -> row.withCells(row.cells().stream().filter(cell -> isLate(table, cell)).toList()))
        .filter(row -> !row.cells().isEmpty())
        .toList();
  }

  /** Returns the cells of {@code change} that headquarters lacked when it dropped their column. */
  public RowState selectLostCells(Table table, RowState change) {
    List<Cell> cells = (table.isDropped() ? DroppedValues.addInsertCell(change) : change).cells();
    return change.withCells(
        cells.stream()
            .filter(cell -> table.isDropped() || !table.getLineage().isContinued(cell.columnId()))
            .filter(cell -> !table.isConsumed(cell.columnId()) && followsDryRun(table, cell))
            .toList());
  }

  /** Returns whether the drop of {@code cell}'s column ran without the edit at {@code editTime}. */
  public boolean isLateForDrop(Table table, Cell cell, Timestamp editTime) {
    return effectsByVersion
        .getOrDefault(DroppedValues.getDroppedVersion(table, cell), ResidualEffects.NONE)
        .isLate(editTime.siteId(), editTime.clock());
  }

  private boolean isLate(Table table, Cell cell) {
    return siteId == Migration.AUTHOR_SITE_ID
        || siteId == cell.timestamp().siteId()
        || followsDryRun(table, cell);
  }

  private boolean followsDryRun(Table table, Cell cell) {
    return isLateForDrop(table, cell, cell.timestamp());
  }
}
