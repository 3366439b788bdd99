package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.MissingRow;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.Database;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Looks up whether rows exist, in any order, on one snapshot. */
final class MissingRowReader implements AutoCloseable {
  private final Database database;
  private final Map<Integer, TableRows> rowsByTableId = new HashMap<>();
  private final Map<Integer, RowClocks.Cursor> cursorsByTableId = new HashMap<>();
  private final RowClocks clocks;

  MissingRowReader(Database database) {
    this.database = database;
    clocks = new RowClocks(database);
  }

  /** Returns null if the table has the row, or has lost it by no merged DELETE. */
  @Nullable MissingRow findMissingRow(Table table, RowKey key) {
    if (rowsByTableId
        .computeIfAbsent(table.getId(), tableId -> new TableRows(database, table))
        .containsRow(key)) {
      return null;
    }
    RowState clock =
        cursorsByTableId
            .compute(
                table.getId(),
                (tableId, cursor) ->
                    cursor != null && cursor.isBefore(key) ? cursor : clocks.openCursor(table))
            .findClock(key);
    Timestamp deleteTime = clock == null ? null : clock.deleteTime();
    return clock != null && clock.isVisible()
        ? null
        : new MissingRow(table.getId(), deleteTime == null ? 0 : deleteTime.clock(), key);
  }

  @Override
  public void close() {
    rowsByTableId.values().forEach(TableRows::close);
  }
}
