package io.syncline.storage.conflict;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Table;
import io.syncline.storage.row.RowClockCodec;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For each shadowed row, the timestamps of the merged values that the application has seen. The
 * row's clock cannot serve: it also has the writes that an unsealed edit hid when they arrived.
 */
final class SeenRows {
  static final String TABLE = "_syncline_seen";

  private final Database database;

  SeenRows(Database database) {
    this.database = database;
  }

  static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_seen(table_id INTEGER, row_key BLOB, record BLOB NOT NULL,
          PRIMARY KEY(table_id, row_key)) WITHOUT ROWID""");
  }

  /** Returns what the application sees of a row that has {@code clock} and no unsealed edit. */
  static RowState selectShownState(RowKey key, @Nullable RowState clock) {
    if (clock == null) {
      return RowState.ofUpdate(key, List.of());
    }
    return clock.isVisible() ? clock : clock.withCells(List.of());
  }

  /** Adds the parts of {@code merged} that the table shows despite {@code unsealedEdits}. */
  static RowState addShownState(
      Table table, RowState seen, RowState merged, RowState unsealedEdits) {
    RowState shown = joinTimestamps(merged, unsealedEdits);
    if (!shown.isVisible()) {
      // Earlier unsealed edits still replaced the cells that were visible. Later ones see none.
      List<Cell> replacedCells =
          seen.cells().stream()
              .filter(cell -> writesColumn(table, unsealedEdits, cell.columnId()))
              .toList();
      return unsealedEdits.deleteTime() != null
          ? seen
          : new RowState(seen.key(), null, merged.deleteTime(), replacedCells);
    }
    List<Cell> shownCells =
        merged.cells().stream()
            .filter(
                cell ->
                    hasTimestamp(shown, cell) && !ConflictRules.isSuperseded(table, cell, shown))
            .toList();
    List<Cell> cells =
        joinTimestamps(
                RowState.ofUpdate(seen.key(), seen.cells()),
                RowState.ofUpdate(seen.key(), shownCells))
            .cells();
    boolean isInsertShown = Objects.equals(shown.insertTime(), merged.insertTime());
    return (isInsertShown ? merged : seen).withCells(cells);
  }

  /** Joins two rows without regard to their values, which either may lack. */
  static RowState joinTimestamps(RowState left, RowState right) {
    return clearValues(left).join(clearValues(right));
  }

  static boolean hasTimestamp(RowState row, Cell cell) {
    Cell other = row.findCell(cell.columnId());
    return other != null && other.timestamp().equals(cell.timestamp());
  }

  boolean hasRows(Table table) {
    return database.queryLong("SELECT 1 FROM _syncline_seen WHERE table_id = ?", table.getId())
        != 0;
  }

  @Nullable RowState findRow(Table table, RowKey key) {
    return database
        .queryFirst(
            "SELECT record FROM _syncline_seen WHERE table_id = ? AND row_key = ?",
            row -> RowClockCodec.readRecord(table, key, new ByteReader(row.getBytes(0))),
            table.getId(),
            key.getBytes())
        .orElse(null);
  }

  static void putRow(InternalRowWriter writer, Table table, RowState seen) {
    ByteWriter record = new ByteWriter();
    RowClockCodec.writeRecord(table, clearValues(seen), false, record);
    writer.putRow(TABLE, table.getId(), seen.key().getBytes(), record.toByteArray());
  }

  static void deleteRow(InternalRowWriter writer, Table table, RowKey key) {
    writer.deleteRow(TABLE, table.getId(), key.getBytes());
  }

  private static boolean writesColumn(Table table, RowState edits, int columnId) {
    return edits.cells().stream()
        .anyMatch(cell -> ConflictRules.isSameColumn(table, cell.columnId(), columnId));
  }

  private static RowState clearValues(RowState row) {
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(cell -> cell.withValue(Value.NULL));
    return row.withCells(cells);
  }
}
