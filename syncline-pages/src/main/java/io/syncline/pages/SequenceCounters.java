package io.syncline.pages;

import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.HashMap;
import java.util.Map;

/** Raises the counters in sqlite_sequence to the rowids inserted into AUTOINCREMENT tables. */
final class SequenceCounters {
  static final String TABLE_NAME = "sqlite_sequence";

  private record Counter(long rowid, String tableName, long value) {}

  private SequenceCounters() {}

  static RowChanges createChanges(Database connection, Map<String, Long> maxRowidsByTable) {
    Map<String, Counter> storedCounters = new HashMap<>();
    long maxRowid = 0;
    synchronized (connection) {
      for (Counter counter :
          connection.queryList(
              "SELECT rowid, name, seq FROM sqlite_sequence ORDER BY rowid",
              row -> new Counter(row.getLong(0), row.getString(1), row.getLong(2)))) {
        storedCounters.putIfAbsent(counter.tableName(), counter);
        maxRowid = counter.rowid();
      }
    }
    RowidUpserts changes = new RowidUpserts(TABLE_NAME, "name", "seq");
    for (Map.Entry<String, Long> table : maxRowidsByTable.entrySet()) {
      Counter stored = storedCounters.get(table.getKey());
      if (stored == null || stored.value() < table.getValue()) {
        changes.addRow(
            stored == null ? ++maxRowid : stored.rowid(),
            Value.ofText(table.getKey()),
            Value.ofInteger(Math.max(0, table.getValue())));
      }
    }
    return changes;
  }
}
