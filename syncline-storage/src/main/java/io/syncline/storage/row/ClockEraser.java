package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.DerivationEvaluator;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Rewrites the row clocks of one table of a snapshot without the values of dropped columns. A
 * stored record keeps those until it is encoded again.
 *
 * <p>A row whose {@link DroppedInputs} all precede the horizon gets the clock that a site has which
 * collected the row at the horizon's schema version, and then migrated.
 */
public final class ClockEraser {
  private final Database snapshot;
  private final Table table;
  private final int erasedVersion;

  /** The columns that are hidden at {@link #erasedVersion}, if one of them is a dropped input. */
  private final BitSet inputIds = new BitSet();

  /** {@code erasedTable} is the definition of {@code table} at {@code erasedVersion}. */
  public ClockEraser(Database snapshot, Table table, Table erasedTable, int erasedVersion) {
    this.snapshot = snapshot;
    this.table = table;
    this.erasedVersion = erasedVersion;
    if (!DroppedInputs.findColumnIds(erasedTable).isEmpty()) {
      erasedTable.getColumns().stream()
          .filter(Column::isDropped)
          .forEach(column -> inputIds.set(column.id()));
    }
  }

  /** Returns the first whole millisecond after all inputs as a clock, or 0 if no row has one. */
  public long findCollectingClock() {
    long[] endClock = {0};
    if (!inputIds.isEmpty()) {
      new RowClocks(snapshot)
          .forEachClock(table, row -> endClock[0] = Math.max(endClock[0], findEndClock(row)));
    }
    return endClock[0];
  }

  /** Needs a transaction, in which the horizon has already moved. */
  public void eraseValues(DerivationEvaluator evaluator) {
    GarbageCollectionHorizon horizon = GarbageCollectionHorizon.readHorizon(snapshot);
    RowDeriver deriver = new RowDeriver(table, evaluator, (column, row) -> {});
    new RowClockStore(snapshot)
        .rewriteClocks(
            table,
            (entry, writer) -> {
              RowState row = entry.readClock(table, entry.copyKey());
              long endClock = findEndClock(row);
              if (endClock > 0
                  && endClock <= horizon.clock()
                  && erasedVersion <= horizon.schemaVersion()) {
                row = removeInputs(row, horizon, deriver);
              }
              if (row.getMaxClock() > 0 || !row.cells().isEmpty()) {
                writer.appendEntry(
                    row.key().getBytes(),
                    RowClockCodec.isShortRecord(entry)
                        ? RowClockCodec.encodeShortRecord(table, row)
                        : RowClockCodec.encodeRecord(table, row, true));
              }
            });
  }

  private long findEndClock(RowState row) {
    long endClock = 0;
    for (Cell cell : row.cells()) {
      if (inputIds.get(cell.columnId())) {
        endClock = Math.max(endClock, (cell.timestamp().clock() | Timestamp.MAX_COUNTER) + 1);
      }
    }
    return endClock;
  }

  private RowState removeInputs(
      RowState row, GarbageCollectionHorizon horizon, RowDeriver deriver) {
    if (!row.isVisible()) {
      return row.withCells(
          row.cells().stream().filter(cell -> !inputIds.get(cell.columnId())).toList());
    }
    List<Cell> cells = new ArrayList<>();
    for (Column column : table.getColumns()) {
      Cell cell = row.findCell(column.id());
      if (cell != null
          && (cell.timestamp().clock() >= horizon.clock()
              || column.addedVersion() > erasedVersion)) {
        cells.add(cell);
      } else if (isLaterInput(column) && (cell != null || hasSourceCell(row, column))) {
        cells.add(
            new Cell(
                column.id(), Timestamp.ZERO, deriver.deriveValues(List.of(column), row).get(0)));
      }
    }
    RowState recent = horizon.selectRecentWrites(row).withCells(cells);
    return recent.insertTime() == null ? recent.withInsertTime(Timestamp.ZERO) : recent;
  }

  /** Returns whether {@code column} is live at {@link #erasedVersion}, and hidden now. */
  private boolean isLaterInput(Column column) {
    return column.isDropped()
        && column.addedVersion() <= erasedVersion
        && column.droppedVersion() > erasedVersion
        && table.getLineage().isSource(column.id());
  }

  private boolean hasSourceCell(RowState row, Column column) {
    return row.cells().stream()
        .anyMatch(cell -> table.getLineage().dependsOn(column.id(), cell.columnId()));
  }
}
