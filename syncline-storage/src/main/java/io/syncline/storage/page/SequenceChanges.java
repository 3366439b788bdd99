package io.syncline.storage.page;

import io.syncline.core.row.Value;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Raises the counters in sqlite_sequence to the rowids inserted into AUTOINCREMENT tables. */
final class SequenceChanges implements RowChanges {
  static final String TABLE_NAME = "sqlite_sequence";

  private final List<Counter> counters = new ArrayList<>();

  private record Counter(long rowid, String tableName, long value) {}

  SequenceChanges(Database connection, Map<String, Long> maxRowidsByTable) {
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
    for (Map.Entry<String, Long> table : maxRowidsByTable.entrySet()) {
      Counter stored = storedCounters.get(table.getKey());
      if (stored == null) {
        maxRowid = Math.incrementExact(maxRowid);
        counters.add(new Counter(maxRowid, table.getKey(), Math.max(0, table.getValue())));
      } else if (stored.value() < table.getValue()) {
        counters.add(new Counter(stored.rowid(), table.getKey(), table.getValue()));
      }
    }
  }

  @Override
  public String getTableName() {
    return TABLE_NAME;
  }

  @Override
  public List<String> getColumnNames() {
    return List.of("name", "seq");
  }

  @Override
  public int getRowCount() {
    return counters.size();
  }

  @Override
  public List<Value> getKey(int rowIndex) {
    return List.of(Value.ofInteger(counters.get(rowIndex).rowid()));
  }

  @Override
  public void resolveRow(int rowIndex, RowEditor row) {
    row.insertRow();
    row.setValue(0, Value.ofText(counters.get(rowIndex).tableName()));
    row.setValue(1, Value.ofInteger(counters.get(rowIndex).value()));
  }
}
