package io.syncline.storage.batch;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;

/**
 * The conflicts and dropped values that a person has dealt with. This site's lists, counts and
 * warnings omit them, but keep their values, so they can be reopened.
 */
public final class Acknowledgements {
  /** Selects the unacknowledged rows of a table that has the alias {@code entry}. */
  public static final String IS_OPEN_SQL =
      " NOT EXISTS (SELECT 1 FROM _syncline_acknowledged WHERE (table_id, row_key, column_id, clock) = (entry.table_id, entry.row_key, entry.column_id, entry.clock)) ";

  private static final String KEY_COLUMNS = "table_id, row_key, column_id, clock";

  /** A violation has a {@code column_id} up to this, which identifies its constraint. */
  private static final int MAX_CONSTRAINT_ID = -100;

  private final Database database;

  /** The entries that one command lists. */
  public enum EntryList {
    CONFLICTS(
        "SELECT %1$s, (SELECT value FROM _syncline_meta WHERE name = 'site_id') AS site_id FROM _syncline_conflict WHERE kind != 'tracked'"),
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

  /** Returns the acknowledged violations, by table and key. */
  public List<ViolationId> listViolations() {
    return database.queryList(
        Text.format(
            "SELECT %1$s FROM _syncline_acknowledged WHERE column_id <= ? ORDER BY %1$s",
            KEY_COLUMNS),
        row ->
            new ViolationId(
                row.getInt(0), RowKey.fromBytes(row.getBytes(1)), row.getLong(2), row.getLong(3)),
        MAX_CONSTRAINT_ID);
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
