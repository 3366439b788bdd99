package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.function.Supplier;

/**
 * Lowers the AUTOINCREMENT counters that a key near 2^63 has exhausted. SQLite never lowers one,
 * and a trigger cannot, because a statement reads the counter before any trigger fires.
 */
public final class KeyCounters {
  private KeyCounters() {}

  /** Writes only for a table whose counter is exhausted while its rows leave room for a key. */
  public static void resetExhaustedCounters(Database database, Supplier<Catalog> catalog) {
    for (String tableName : listExhaustedTables(database)) {
      catalog
          .get()
          .findLiveTable(tableName)
          .map(table -> new AssignedKeys(CapturedTable.load(database, table)))
          .ifPresent(keys -> keys.resetCounter(database));
    }
  }

  private static List<String> listExhaustedTables(Database database) {
    if (database.queryLong("SELECT count(*) FROM pragma_table_info('sqlite_sequence')") == 0) {
      return List.of();
    }
    return database.queryList(
        "SELECT name FROM sqlite_sequence WHERE seq >= ?",
        row -> row.getString(0),
        AssignedKeys.MIN_EXHAUSTING_KEY);
  }
}
