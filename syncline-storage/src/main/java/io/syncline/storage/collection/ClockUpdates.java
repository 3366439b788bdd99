package io.syncline.storage.collection;

import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import java.util.Map;
import java.util.TreeMap;

/** Buffers new row clocks of several tables. The keys of each table ascend. */
final class ClockUpdates {
  private final Database database;
  private final RowClocks clocks;
  private final Map<Integer, RowClocks.Cursor> cursors = new TreeMap<>();

  ClockUpdates(Database database) {
    this.database = database;
    clocks = new RowClocks(database);
  }

  void putClock(Table table, RowState clock, boolean hasValues) {
    cursors
        .computeIfAbsent(table.getId(), tableId -> clocks.openCursor(table, database))
        .putClock(clock, hasValues);
  }

  /** Returns the changes, which are not written until they are flushed. */
  RowClocks finishClocks() {
    cursors.values().forEach(RowClocks.Cursor::finish);
    return clocks;
  }
}
