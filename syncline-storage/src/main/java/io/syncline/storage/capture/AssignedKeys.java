package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.schema.Column;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Generates the objects that make SQLite assign this site's keys of the {@link KeyLayout} to an
 * INTEGER PRIMARY KEY.
 *
 * <p>SQLite assigns one more than the AUTOINCREMENT counter, and a trigger can advance that counter
 * only by inserting. So a BEFORE trigger inserts a <i>marker</i> row just below the next key. The
 * table's CHECK rejects the marker, after the counter has advanced, and no AFTER trigger sees it.
 * The marker is recognized by {@code last_insert_rowid()}, which SQLite restores after a trigger.
 *
 * <p>A restored or cloned copy has its original's runs. To diverge from it, an insert after a pause
 * takes a random step, and skips keys in proportion to the pause.
 */
public final class AssignedKeys {
  public static final long MARKER_ROWID = -6148914691236517206L;
  static final String IS_NOT_MARKER = "last_insert_rowid() <> " + MARKER_ROWID;

  private static final String ZONE_TABLE = Capture.NAME_PREFIX + "key_zone";
  private static final String GAP_TABLE = "_syncline_key_gap";
  private static final long DAY_MILLIS = 86_400_000;
  private static final int MIN_PAUSE_MILLIS = 100;
  private static final int CLOCK_KEYS_PER_MILLI = 256;

  /** A longer or negative pause suggests a wrong clock, and counts as less than a day. */
  private static final long MAX_PAUSE_MILLIS = 32 * DAY_MILLIS;

  private final CapturedTable table;
  private final String keyName;
  private final String stateTable;

  AssignedKeys(CapturedTable table) {
    this.table = table;
    keyName = quoteIdentifier(table.table().getKeyColumns().get(0).name());
    stateTable = getStateTableName(table.getId());
  }

  static String getStateTableName(int tableId) {
    return Capture.NAME_PREFIX + tableId + "_key";
  }

  /** Returns the statements that create the site's zones and the list of gaps. */
  static List<String> createSharedTables(int siteId) {
    return List.of(
        Text.format(
            """
            CREATE TABLE %1$s(
              last_run INTEGER PRIMARY KEY, first_run, period, run_length, spare_count, step_range);
            INSERT INTO %1$s VALUES %2$s""",
            ZONE_TABLE,
            KeyLayout.listZones(siteId).stream()
                .map(AssignedKeys::formatZone)
                .collect(Collectors.joining(","))),
        Text.format(
            """
            CREATE TABLE IF NOT EXISTS %1$s(table_name TEXT PRIMARY KEY, site_id INTEGER,
              gap_count INTEGER, last_gap_time TEXT, last_gap_key INTEGER) WITHOUT ROWID;
            DELETE FROM %1$s WHERE site_id <> %2$d;
            CREATE VIEW IF NOT EXISTS syncline_key_gaps AS SELECT table_name, gap_count, \
            last_gap_time, last_gap_key FROM %1$s""",
            GAP_TABLE, siteId));
  }

  private static String formatZone(KeyLayout.Zone zone) {
    int spareCount = zone.runLength() - zone.rowLimit();
    long stepRange = (zone.randomRunCount() - 1) * zone.period() + spareCount / 2 + 1;
    return Text.format(
        "(%d,%d,%d,%d,%d,%d)",
        zone.lastRun(), zone.firstRun(), zone.period(), zone.runLength(), spareCount, stepRange);
  }

  /**
   * Returns whether the key of a BEFORE INSERT trigger's row is yet to be assigned. SQLite does not
   * distinguish that from the explicit key -1.
   */
  String getAssignmentTest() {
    return "NEW." + keyName + " = -1";
  }

  /** Returns the key that the row of a BEFORE INSERT trigger will get. */
  String getFinalKey() {
    return Text.format(
        "CASE WHEN %s THEN (SELECT last_key FROM %s) ELSE NEW.%s END",
        getAssignmentTest(), stateTable, keyName);
  }

  /**
   * Returns the statements that create the one-row state table.
   *
   * <ul>
   *   <li>{@code last_key} is at least the AUTOINCREMENT counter of the running statement, which
   *       sqlite_sequence shows only after the statement.
   *   <li>{@code run_end} is the current run's last key, and {@code max_first_key} the last one at
   *       which a statement may start.
   *   <li>{@code clock_key} is a lower bound of the next run, which grows with each pause.
   * </ul>
   *
   * <p>Every UPDATE in a trigger has {@code id = 1}: without it, SQLite creates a temporary table
   * for each execution.
   */
  List<String> createTables() {
    return List.of(
        Text.format(
            """
            CREATE TABLE %s(id INTEGER PRIMARY KEY, last_key, run_end, max_first_key, clock_key,
              assignment_time, explicit_key_time, pause_millis, next_key, change_count%s)""",
            stateTable, listMarkerColumns(AssignedKeys::getStateColumnName)),
        // The first insert follows a pause of at least a second.
        Text.format(
            "INSERT INTO %s VALUES(1, 0, 0, 0, 0, julianday() - 1.0 / 86400, 0, 0, 0, 0%s)",
            stateTable, listMarkerColumns(column -> "NULL")),
        Text.format(
            "UPDATE %1$s SET clock_key = %2$s WHERE %2$s < %3$d",
            stateTable, getMaxKey(), KeyCounters.MAX_SKIPPED_KEY),
        // Inserts must go on if the rows with large keys are deleted before the next sync.
        Text.format(
            "UPDATE %1$s SET run_end = %3$d WHERE %2$s >= %3$d",
            stateTable, getMaxKey(), KeyLayout.MIN_LARGE_KEY));
  }

  /** Returns the triggers in firing order. */
  List<String> createTriggers(int siteId) {
    // No marker is needed directly above the table's maximum, unless a statement starts late in
    // its run or after a pause.
    String continueRun =
        Text.format(
            """
            UPDATE %s SET last_key = last_key + 1, assignment_time = julianday()
            WHERE id = 1 AND last_key = %s AND last_key < CASE min(last_key - %s, 1)
            WHEN 1 THEN run_end WHEN 0 THEN iif(%s, max_first_key, 0) END""",
            stateTable, getMaxKey(), getStoredCounter(), isRecent("assignment_time"));
    List<String> advance = new ArrayList<>(createKeyChoice(siteId));
    advance.addAll(createMarkerInsert());
    return List.of(
        table.createTrigger(
            "key_assign",
            "BEFORE INSERT",
            getAssignmentTest(),
            List.of(
                continueRun,
                Text.format(
                    "INSERT INTO %s(id%s) SELECT %d%s WHERE changes() = 0",
                    stateTable,
                    listMarkerColumns(AssignedKeys::getStateColumnName),
                    MARKER_ROWID,
                    listMarkerColumns(column -> CapturedTable.qualifyColumn("NEW", column))),
                Text.format("DELETE FROM %s WHERE id = %d", stateTable, MARKER_ROWID))),
        // A DELETE does not pass the application's conflict clause on, so OR IGNORE stays in force.
        Text.format(
            "CREATE TRIGGER %s AFTER DELETE ON %s BEGIN %s; END",
            table.getObjectName("key_advance"), stateTable, String.join("; ", advance)),
        table.createTrigger(
            "key_track",
            "BEFORE INSERT",
            Text.format("NEW.%s >= %d", keyName, KeyLayout.MIN_ASSIGNED_KEY - 1),
            List.of(
                updateState(
                    "last_key = NEW." + keyName + ", explicit_key_time = julianday()",
                    "last_key < NEW." + keyName))));
  }

  /** Returns the statements that set {@code next_key}. */
  private List<String> createKeyChoice(int siteId) {
    String recordGap =
        Text.format(
            """
            INSERT INTO %s SELECT %s, %d, 1, datetime(julianday()), last_key FROM %s
            WHERE last_key = run_end AND last_key = %s AND last_key > %s
            ON CONFLICT DO UPDATE SET gap_count = gap_count + 1,
            last_gap_time = excluded.last_gap_time, last_gap_key = excluded.last_gap_key""",
            GAP_TABLE,
            quoteString(table.table().getName()),
            siteId,
            stateTable,
            getMaxKey(),
            getStoredCounter());
    // The explicit key of an earlier statement counts only if that statement stored its counter.
    String startSearch =
        Text.format(
            """
            next_key = max(iif(%s, last_key, min(last_key, run_end)), %s, %s) + 1,
            pause_millis = iif(%s, 0, CAST((julianday() - assignment_time) * %d AS INT)),
            assignment_time = julianday()""",
            isRecent("explicit_key_time"),
            getMaxKey(),
            getStoredCounter(),
            isRecent("assignment_time"),
            DAY_MILLIS);
    String skipKeys =
        Text.format(
            """
            clock_key = clock_key + %d * iif(pause_millis BETWEEN 0 AND %d, pause_millis,
            abs(pause_millis) %% %d), next_key = next_key + abs(random() %%
            (SELECT step_range FROM %s WHERE last_run >= next_key ORDER BY last_run))""",
            CLOCK_KEYS_PER_MILLI, MAX_PAUSE_MILLIS, DAY_MILLIS, ZONE_TABLE);
    String startRun =
        Text.format(
            """
            (next_key, run_end, max_first_key, clock_key) = (
            SELECT start + iif(pause_millis, abs(random() %% (spare_count / 2 + 1)), 0),
            start - 1 + run_length, start + spare_count, start - period
            FROM (SELECT *, last_run - (last_run - max(next_key, clock_key, first_run)) / period
            * period AS start FROM %1$s) WHERE last_run >= max(next_key, clock_key)
            AND (first_run < %2$d OR max(run_end, %3$s) >= %2$d) ORDER BY last_run)""",
            ZONE_TABLE, KeyLayout.MIN_LARGE_KEY, getMaxKey());
    return List.of(
        recordGap,
        updateState(startSearch, "1"),
        updateState(skipKeys, "pause_millis"),
        updateState(startRun, "max(next_key, clock_key) > max_first_key"),
        raiseError(
                "no key is left below 2^53, or below 2^63 if the table has larger keys;"
                    + " give the key, or delete the rows near that limit and sync")
            + Text.format(" FROM %s WHERE next_key ISNULL", stateTable));
  }

  /** Returns the statements that advance the AUTOINCREMENT counter to {@code next_key - 1}. */
  private List<String> createMarkerInsert() {
    return List.of(
        updateState("last_key = 0, change_count = total_changes()", "1"),
        Text.format(
            "INSERT OR IGNORE INTO %s(%s%s) VALUES((SELECT next_key - 1 FROM %s)%s)",
            table.getQuotedName(),
            keyName,
            listMarkerColumns(column -> quoteIdentifier(column.name())),
            stateTable,
            listMarkerColumns(column -> "OLD." + getStateColumnName(column))),
        raiseError("turn PRAGMA ignore_check_constraints off") + " WHERE changes() > 0",
        // The two changes are the preceding UPDATE and that of key_track. Any other was made by an
        // application's trigger that took the marker for a row.
        updateState(
            "last_key = next_key",
            "last_key = next_key - 1 AND change_count + 2 = total_changes()"),
        raiseError("a BEFORE INSERT trigger needs the condition WHEN " + IS_NOT_MARKER)
            + " WHERE changes() = 0");
  }

  /**
   * Formats, each after a comma, the columns whose values the marker takes from the new row through
   * the state table. A CHECK, a generated column or a STRICT type can fail on their defaults.
   */
  private String listMarkerColumns(Function<Column, String> formatter) {
    Set<String> inputNames = table.findExpressionInputNames();
    return table.table().getCellColumns().stream()
        .filter(
            column ->
                inputNames.contains(SqlText.foldCase(column.name()))
                    || (column.strictType() != null
                        && table.hasConstraint(column, Constraint.Kind.DEFAULT)))
        .map(column -> "," + formatter.apply(column))
        .collect(Collectors.joining());
  }

  private static String getStateColumnName(Column column) {
    return "value_" + column.id();
  }

  private String updateState(String assignments, String condition) {
    return Text.format("UPDATE %s SET %s WHERE id = 1 AND %s", stateTable, assignments, condition);
  }

  private static String isRecent(String timeColumn) {
    return Text.format("abs(julianday() - %s) * %d < %d", timeColumn, DAY_MILLIS, MIN_PAUSE_MILLIS);
  }

  private String getMaxKey() {
    return Text.format("coalesce((SELECT max(%s) FROM %s), 0)", keyName, table.getQuotedName());
  }

  private String getStoredCounter() {
    return Text.format(
        "coalesce((SELECT seq FROM sqlite_sequence WHERE name = %s), 0)",
        quoteString(table.table().getName()));
  }

  private String raiseError(String reason) {
    return Text.format(
        "SELECT RAISE(ABORT, %s)",
        quoteString("cannot assign a key in " + table.table().getName() + ": " + reason));
  }
}
