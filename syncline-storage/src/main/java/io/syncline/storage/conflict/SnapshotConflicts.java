package io.syncline.storage.conflict;

import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.SqlTableWriter;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.List;

/**
 * Finds the conflicts of tables that a snapshot is about to overwrite without a merge of each row.
 */
public final class SnapshotConflicts {
  private SnapshotConflicts() {}

  /** Call inside the transaction that loads {@code snapshot}, before it changes {@code table}. */
  public static void examineTable(
      Database database,
      Database snapshot,
      Table table,
      UnsealedRows unsealedRows,
      ConflictDetector.Context context) {
    InternalRowWriter writer = new SqlInternalRowWriter(database);
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor snapshotClocks = new RowClocks(snapshot).openCursor(table);
    try (SqlTableWriter rows = new SqlTableWriter(database, table);
        TableRows snapshotRows = new TableRows(snapshot, table)) {
      ConflictDetector detector = new ConflictDetector(database, table, rows, writer, context);
      RowClocks.Cursor cursor = clocks.openCursor(table);
      unsealedRows.forEachKey(
          table,
          key -> SeenRows.putRow(writer, table, detector.readSeenRow(key, cursor.findClock(key))));
      clocks.forEachClockOfAuthor(
          table,
          context.siteId(),
          clock -> {
            RowState change = snapshotClocks.findClock(clock.key());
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
}
