package io.syncline.storage.batch;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.function.Consumer;

/**
 * The conflicts and dropped values that a person has dealt with. This site's lists, counts and
 * warnings omit them, but keep their values, so they can be reopened.
 */
public final class Acknowledgements {
  /** Selects the unacknowledged rows of a table that has the alias {@code entry}. */
  public static final String IS_OPEN_SQL =
      " NOT EXISTS (SELECT 1 FROM _syncline_acknowledged WHERE (table_id, row_key, column_id, clock) = (entry.table_id, entry.row_key, entry.column_id, entry.clock)) ";

  /**
   * The {@code column_id} of an acknowledged hint. It differs from that of the hint's DELETE,
   * because a conflict of that DELETE can replace the hint.
   */
  private static final int HINT_COLUMN_ID = -2;

  /** Like {@link #IS_OPEN_SQL}, for hints. */
  public static final String IS_OPEN_HINT_SQL =
      IS_OPEN_SQL.replace("entry.column_id", Integer.toString(HINT_COLUMN_ID));

  private static final String KEY_COLUMNS = "table_id, row_key, column_id, clock";

  /** A violation has a {@code column_id} up to this, which identifies its constraint. */
  private static final int MAX_CONSTRAINT_ID = -100;

  private static final String SELECTION_TABLE = "temp._syncline_selected_violation";
  private static final int MAX_PAGE_ID_COUNT = 20_000;
  private static final long MAX_PAGE_BYTES = 8 << 20;

  private final Database database;

  /** The entries that one command lists. */
  public enum EntryList {
    CONFLICTS(
        "SELECT table_id, row_key, iif(kind = 'duplicate_rows', "
            + HINT_COLUMN_ID
            + ", column_id) AS column_id, clock, (SELECT value FROM _syncline_meta WHERE name = 'site_id') AS site_id FROM _syncline_conflict WHERE kind != 'tracked'"),
    DROPPED_VALUES(
        "SELECT %1$s, site_id FROM _syncline_dropped UNION ALL SELECT %1$s, site_id FROM _syncline_missed");

    private final String sql;

    EntryList(String template) {
      sql = template.replace("%1$s", KEY_COLUMNS);
    }
  }

  /**
   * Selects entries. An empty list admits every id.
   *
   * @param beforeMillis the exclusive bound on the time of the listed write
   */
  public record Filter(List<Integer> tableIds, List<Integer> authorIds, long beforeMillis) {
    public boolean admitsWrite(int tableId, Timestamp time) {
      return (tableIds.isEmpty() || tableIds.contains(tableId))
          && (authorIds.isEmpty() || authorIds.contains(Migration.getReportedSiteId(time.siteId())))
          && time.getEpochMillis() < beforeMillis;
    }
  }

  /** A row's violation of a constraint by the write at {@code clock}. */
  public record ViolationId(int tableId, RowKey key, long constraintCode, long clock) {
    /** Precedes every id. */
    public static final ViolationId MINIMUM = new ViolationId(-1, RowKey.MINIMUM, 0, 0);

    /** {@code constraint} is any text that identifies it within its table. */
    public ViolationId withConstraint(String constraint) {
      return new ViolationId(
          tableId, key, MAX_CONSTRAINT_ID - Integer.toUnsignedLong(constraint.hashCode()), clock);
    }

    private Object[] toParameters() {
      return new Object[] {tableId, key.getBytes(), constraintCode, clock};
    }
  }

  public Acknowledgements(Database database) {
    this.database = database;
  }

  public static void createTable(Database database) {
    database.executeScript(
        "CREATE TABLE IF NOT EXISTS _syncline_acknowledged(table_id INTEGER, row_key BLOB, column_id INTEGER, clock INTEGER, PRIMARY KEY("
            + KEY_COLUMNS
            + ")) WITHOUT ROWID");
  }

  /** Converts the acknowledgements of hints that release 0.4.0 has stored. Idempotent. */
  public static void upgradeHints(Database database) {
    database.execute(
        Text.format(
            "UPDATE OR REPLACE _syncline_acknowledged SET column_id = %2$d WHERE (%1$s) IN (SELECT %1$s FROM _syncline_conflict WHERE kind = 'duplicate_rows')",
            KEY_COLUMNS, HINT_COLUMN_ID));
  }

  /**
   * Returns a SQL expression for the number of acknowledged rows in the table {@code entryTable}.
   */
  static String formatCount(String entryTable) {
    return Text.format(
        "(SELECT count(*) FROM _syncline_acknowledged CROSS JOIN %s USING (%s))",
        entryTable, KEY_COLUMNS);
  }

  /** Acknowledges or reopens the selected entries, and returns how many have changed. */
  public long markEntries(EntryList list, Filter filter, boolean isAcknowledged) {
    String selection =
        Text.format(
            """
            SELECT %s FROM (%s) WHERE (?1 = '[]' OR table_id IN (SELECT value FROM json_each(?1)))
              AND (?2 = '[]' OR iif(site_id >= %d, %d, site_id) IN (SELECT value FROM json_each(?2))) AND clock >> %d < ?3""",
            KEY_COLUMNS,
            list.sql,
            Migration.MIN_RESERVED_SITE_ID,
            Migration.AUTHOR_SITE_ID,
            Timestamp.COUNTER_BITS);
    return database.callInTransaction(
        () -> {
          database.execute( // Those of purged entries.
              Text.format(
                  "DELETE FROM _syncline_acknowledged WHERE column_id > %4$d AND (%1$s) IN (SELECT * FROM _syncline_acknowledged EXCEPT SELECT %1$s FROM (%2$s UNION ALL %3$s))",
                  KEY_COLUMNS,
                  EntryList.CONFLICTS.sql,
                  EntryList.DROPPED_VALUES.sql,
                  MAX_CONSTRAINT_ID));
          return database.execute(
              isAcknowledged
                  ? "INSERT OR IGNORE INTO _syncline_acknowledged " + selection
                  : Text.format(
                      "DELETE FROM _syncline_acknowledged WHERE (%s) IN (%s)",
                      KEY_COLUMNS, selection),
              filter.tableIds.toString(),
              filter.authorIds.toString(),
              filter.beforeMillis);
        });
  }

  public boolean hasViolations() {
    return database.queryLong(
            "SELECT 1 FROM _syncline_acknowledged WHERE column_id <= ?", MAX_CONSTRAINT_ID)
        != 0;
  }

  public boolean isAcknowledged(ViolationId id) {
    return database.queryLong(
            "SELECT 1 FROM _syncline_acknowledged WHERE (" + KEY_COLUMNS + ") = (?, ?, ?, ?)",
            id.toParameters())
        != 0;
  }

  /** Returns one page of the acknowledged violations after {@code previousId}, by table and key. */
  public List<ViolationId> listViolations(ViolationId previousId) {
    return readPage("main._syncline_acknowledged", previousId);
  }

  private List<ViolationId> readPage(String tableName, ViolationId previousId) {
    return database.queryPage(
        Text.format(
            "SELECT %1$s FROM %2$s WHERE (%1$s) > (?, ?, ?, ?) AND column_id <= %3$d ORDER BY %1$s LIMIT %4$d",
            KEY_COLUMNS, tableName, MAX_CONSTRAINT_ID, MAX_PAGE_ID_COUNT),
        row ->
            new ViolationId(
                row.getInt(0), RowKey.fromBytes(row.getBytes(1)), row.getLong(2), row.getLong(3)),
        id -> id.key.getBytes().length,
        MAX_PAGE_BYTES,
        previousId.toParameters());
  }

  /**
   * Like {@link #markEntries}, for the violations that {@code idSource} passes to its argument. It
   * runs on a snapshot without the write lock; then each page of ids commits separately.
   */
  public long markViolations(Consumer<Consumer<ViolationId>> idSource, boolean isAcknowledged) {
    database.executeScript(
        Text.format(
            "CREATE TABLE IF NOT EXISTS %1$s(%2$s, PRIMARY KEY(%2$s)) WITHOUT ROWID; DELETE FROM %1$s",
            SELECTION_TABLE, KEY_COLUMNS));
    database.callInSnapshot(
        () -> {
          idSource.accept(
              id ->
                  database.execute(
                      "INSERT OR IGNORE INTO " + SELECTION_TABLE + " VALUES (?, ?, ?, ?)",
                      id.toParameters()));
          return true;
        });
    long changedCount = 0;
    for (List<ViolationId> page = readPage(SELECTION_TABLE, ViolationId.MINIMUM);
        !page.isEmpty();
        page = readPage(SELECTION_TABLE, page.get(page.size() - 1))) {
      changedCount += markViolations(page, isAcknowledged);
    }
    return changedCount;
  }

  /** Like {@link #markEntries}, for violations. */
  public long markViolations(List<ViolationId> ids, boolean isAcknowledged) {
    String sql =
        isAcknowledged
            ? "INSERT OR IGNORE INTO _syncline_acknowledged VALUES (?, ?, ?, ?)"
            : "DELETE FROM _syncline_acknowledged WHERE (" + KEY_COLUMNS + ") = (?, ?, ?, ?)";
    return database.callInTransaction(
        () -> ids.stream().mapToLong(id -> database.execute(sql, id.toParameters())).sum());
  }
}
