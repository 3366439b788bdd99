package io.syncline.storage.conflict;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.Horizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.SqlTableWriter;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.List;

/**
 * Finds the conflicts of tables that a snapshot is about to overwrite without a merge of each row.
 */
public final class SnapshotConflicts {
  private SnapshotConflicts() {}

  /** Only reads {@code database}, which the load has not changed, and writes to {@code writer}. */
  public static void examineTable(
      Database database,
      Database snapshot,
      Table table,
      UnsealedRows unsealedRows,
      ConflictDetector.Context context,
      InternalRowWriter writer) {
    long horizonClock = Horizon.readHorizon(snapshot).clock();
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor snapshotClocks = new RowClocks(snapshot).openCursor(table);
    try (SqlTableWriter rows = new SqlTableWriter(database, table);
        TableRows snapshotRows = new TableRows(snapshot, table)) {
      ConflictDetector detector = new ConflictDetector(database, table, rows, writer, context);
      RowClocks.Cursor cursor = clocks.openCursor(table);
      unsealedRows.forEachKey(table, key -> detector.recordEditedRow(key, cursor.findClock(key)));
      clocks.forEachClockOfAuthor(
          table,
          context.siteId(),
          clock -> {
            RowState change = snapshotClocks.findClock(clock.key());
            if (clock.isVisible() && clock.getMinClock() < horizonClock && !clock.equals(change)) {
              detector.examineCollectedRow(
                  clock,
                  snapshotRows.loadValues(clock.key(), change),
                  horizonClock,
                  unsealedRows.findEdits(table, clock.key()));
            }
            if (change != null && !change.equals(clock)) {
              if (change.isVisible() && change.hasAuthor(context.siteId())) {
                // A restored site can lack the values of its own writes.
                change = snapshotRows.loadValues(change.key(), change);
              }
              RowState merged = SeenRows.joinTimestamps(clock, change);
              detector.updateConflicts(
                  List.of(change),
                  clock,
                  merged.withCells(
                      merged.cells().stream().map(cell -> cell.withValue(null)).toList()),
                  unsealedRows.findEdits(table, clock.key()),
                  false);
            }
          });
    }
  }

  /**
   * Amends {@link #examineTable} for the ascending {@code keys} that an application has edited
   * since.
   */
  public static void examineEditedRows(
      Database database,
      Table table,
      List<RowKey> keys,
      UnsealedRows unsealedRows,
      ConflictDetector.Context context,
      InternalRowWriter writer) {
    RowClocks.Cursor cursor = new RowClocks(database).openCursor(table);
    try (SqlTableWriter rows = new SqlTableWriter(database, table)) {
      ConflictDetector detector = new ConflictDetector(database, table, rows, writer, context);
      for (RowKey key : keys) {
        RowState clock = cursor.findClock(key);
        RowState unsealedEdits = unsealedRows.findEdits(table, key);
        detector.recordEditedRow(key, clock);
        if (clock != null && unsealedEdits != null) {
          detector.cancelConflicts(clock, unsealedEdits);
        }
      }
    }
  }
}
