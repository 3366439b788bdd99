package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The rows of one table that are shadowed, have a listed conflict, or await a revoked depot's
 * INSERT. It reads only the key range that it is asked for, a page at a time.
 */
final class ProtectedKeys {
  private static final int MAX_PAGE_KEY_COUNT = 256;
  private static final long MAX_PAGE_BYTES = 1 << 20;

  private record Entry(RowKey key, boolean isProtected) {}

  private final Database database;
  private final int tableId;
  private final List<Source> sources =
      List.of(
          new Source("_syncline_shadowed", "1"),
          new Source("_syncline_conflict", "kind != 'tracked'"),
          new Source(
              "_syncline_pending_update",
              "insert_hash IN (SELECT hash FROM main._syncline_unverified)"));

  ProtectedKeys(Database database, int tableId) {
    this.database = database;
    this.tableId = tableId;
  }

  /** The keys of successive calls must ascend. */
  boolean containsKey(RowKey key) {
    for (Source source : sources) {
      if (source.containsKey(key)) {
        return true;
      }
    }
    return false;
  }

  private final class Source {
    private final String sql;
    private final Deque<Entry> page = new ArrayDeque<>();
    private boolean isExhausted;

    /**
     * {@code condition} is a result column, because as a filter it could skip any number of rows.
     */
    Source(String tableName, String condition) {
      sql =
          Text.format(
              "SELECT row_key, max(%s) FROM main.%s WHERE table_id = ? AND row_key >= ? GROUP BY row_key ORDER BY row_key LIMIT %d",
              condition, tableName, MAX_PAGE_KEY_COUNT);
    }

    boolean containsKey(RowKey key) {
      while (!page.isEmpty() && page.getFirst().key.compareTo(key) < 0) {
        page.removeFirst();
      }
      if (page.isEmpty() && !isExhausted) {
        page.addAll(
            database.queryPage(
                sql,
                row -> new Entry(RowKey.fromBytes(row.getBytes(0)), row.getLong(1) != 0),
                entry -> entry.key.getBytes().length,
                MAX_PAGE_BYTES,
                tableId,
                key.getBytes()));
        isExhausted = page.isEmpty();
      }
      return !isExhausted && page.getFirst().isProtected && page.getFirst().key.equals(key);
    }
  }
}
