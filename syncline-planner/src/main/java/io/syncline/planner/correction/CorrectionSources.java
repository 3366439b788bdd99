package io.syncline.planner.correction;

import io.syncline.core.row.Cell;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.util.List;

/**
 * Records in a shadow which cell of a correction carries which late write of a consumed column of
 * the same row. If that cell loses to an edit on the new schema, the value shows nowhere. This
 * frequent case needs no {@link CauseFinder}.
 */
final class CorrectionSources {
  private final Database shadow;

  CorrectionSources(Database shadow) {
    this.shadow = shadow;
  }

  static void createTables(Database shadow) {
    shadow.executeScript(
        """
        CREATE TABLE _syncline_correction_source(table_id, row_key, column_id, clock,
          source_column_id, source_clock, source_site_id, value,
          PRIMARY KEY(table_id, row_key, column_id, clock, source_column_id)) WITHOUT ROWID""");
  }

  /** Records that the correction's {@code cell} carries the only cell of {@code source}. */
  void addSource(Cell cell, Row source) {
    Cell write = source.state().cells().get(0);
    shadow.execute(
        "REPLACE INTO _syncline_correction_source VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        source.tableId(),
        source.state().key().getBytes(),
        cell.columnId(),
        cell.timestamp().clock(),
        write.columnId(),
        write.timestamp().clock(),
        write.timestamp().siteId(),
        write.requireValue());
  }

  List<Cell> listSources(RowId row, int columnId, long correctionClock) {
    return shadow.queryList(
        """
        SELECT source_column_id, source_clock, source_site_id, value FROM _syncline_correction_source
        WHERE table_id = ? AND row_key = ? AND column_id = ? AND clock = ?""",
        result ->
            new Cell(
                result.getInt(0),
                new Timestamp(result.getLong(1), result.getInt(2)),
                result.getValue(3)),
        row.tableId(),
        row.key().getBytes(),
        columnId,
        correctionClock);
  }
}
