package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.Text;
import io.syncline.storage.sqlite.Database;
import java.util.List;

/**
 * Generates the objects that make SQLite assign this site's own keys to an INTEGER PRIMARY KEY.
 *
 * <p>A key is 32 bits of seconds since 2020, 18 bits of site id and 13 bits of fraction. Without
 * the site id that is a 45-bit <i>position</i>, which follows the clock at 8,192 per second and
 * advances by a random step, so that copies of one site diverge.
 *
 * <p>SQLite assigns one more than the AUTOINCREMENT counter, and a trigger can advance that counter
 * only by inserting. So a BEFORE trigger inserts a <i>marker</i> row just below the next key. The
 * table's CHECK rejects the marker, after the counter has advanced, and no AFTER trigger sees it.
 * The marker is recognized by {@code last_insert_rowid()}, which SQLite restores after a trigger.
 */
final class AssignedKeys {
  static final long MARKER_ROWID = -6148914691236517206L;
  static final String IS_NOT_MARKER = "last_insert_rowid() <> " + MARKER_ROWID;

  private static final int FRACTION_BITS = 13;
  private static final int SECOND_SHIFT = 31;
  private static final long FRACTION_MASK = (1L << FRACTION_BITS) - 1;
  private static final long SITE_AND_FRACTION_MASK = (1L << SECOND_SHIFT) - 1;
  private static final long MAX_POSITION = (1L << 45) - 1;
  private static final long RANDOM_STEP_MASK = 4095;
  private static final double EPOCH_JULIAN_DAY = 2458849.5;

  /** Bounds on the clock, so that a wrong one neither yields small keys nor exhausts them. */
  private static final long MIN_SECOND = 1L << 27;

  private static final long MAX_SECOND = 3L << 30;

  /** The first key of the last second. An assignment can fail only above such a key. */
  static final long MIN_EXHAUSTING_KEY = Long.MAX_VALUE - SITE_AND_FRACTION_MASK;

  private final CapturedTable table;
  private final String keyName;
  private final String stateTable;

  AssignedKeys(CapturedTable table) {
    this.table = table;
    keyName = quoteIdentifier(table.table().getKeyColumns().get(0).name());
    stateTable = table.getObjectName("key");
  }

  /** Returns whether the key of a BEFORE INSERT trigger's row is yet to be assigned. */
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
   * Returns the state table and its trigger. {@code last_key} is at least the AUTOINCREMENT counter
   * of the running statement, which sqlite_sequence shows only after the statement. Every UPDATE in
   * a trigger has {@code id = 1}: without it, SQLite creates a temporary table for each execution.
   */
  List<String> createHelperObjects(int siteId) {
    return List.of(
        Text.format(
            "CREATE TABLE %s(id INTEGER PRIMARY KEY, last_key, next_key, change_count)",
            stateTable),
        Text.format("INSERT INTO %s VALUES(1, 0, 0, 0)", stateTable),
        // A DELETE does not pass the application's conflict clause on, so OR IGNORE stays in force.
        Text.format(
            "CREATE TRIGGER %s AFTER DELETE ON %s BEGIN %s; END",
            table.getObjectName("key_advance"),
            stateTable,
            String.join("; ", createAdvanceStatements(siteId))));
  }

  /** Returns the BEFORE INSERT triggers in firing order. */
  List<String> createTriggers(int siteId) {
    // No marker is needed directly after this connection's previous key, which a clone never is.
    String continueRun =
        Text.format(
            """
        UPDATE %s SET last_key = last_key + 1 WHERE id = 1 AND last_key = last_insert_rowid()
        AND (last_key & %d) - %d BETWEEN 0 AND %d AND last_key = %s AND last_key >= %s""",
            stateTable,
            SITE_AND_FRACTION_MASK,
            (long) siteId << FRACTION_BITS,
            FRACTION_MASK - 1,
            getMaxKey(),
            getStoredCounter());
    return List.of(
        table.createTrigger(
            "key_assign",
            "BEFORE INSERT",
            getAssignmentTest(),
            List.of(
                continueRun,
                Text.format(
                    "INSERT INTO %s(id) SELECT %d WHERE changes() = 0", stateTable, MARKER_ROWID),
                Text.format("DELETE FROM %s WHERE id = %d", stateTable, MARKER_ROWID))),
        table.createTrigger(
            "key_track",
            "BEFORE INSERT",
            Text.format("NEW.%s >= %d", keyName, MIN_SECOND << SECOND_SHIFT),
            List.of(
                Text.format(
                    "UPDATE %1$s SET last_key = NEW.%2$s WHERE id = 1 AND last_key < NEW.%2$s",
                    stateTable, keyName))));
  }

  /**
   * If no row has an exhausting key any more, lowers the counter to the end of this site's latest
   * run of assigned keys, so that those of deleted rows are not assigned again.
   */
  void resetCounter(Database database) {
    if (database.queryLong("SELECT " + getMaxKey()) >= MIN_EXHAUSTING_KEY) {
      return;
    }
    database.runInTransaction(
        () -> {
          database.execute(
              Text.format(
                  "UPDATE %s SET last_key = CASE WHEN next_key < ? THEN next_key | ? ELSE 0 END",
                  stateTable),
              MIN_EXHAUSTING_KEY,
              FRACTION_MASK);
          database.execute(
              Text.format(
                  "UPDATE sqlite_sequence SET seq = (SELECT last_key FROM %s) WHERE name = ?",
                  stateTable),
              table.table().getName());
        });
  }

  private List<String> createAdvanceStatements(int siteId) {
    long siteBase = (long) siteId << FRACTION_BITS;
    String setNextKey = "UPDATE " + stateTable + " SET next_key = %s WHERE id = 1";
    String clockPosition =
        Text.format(
            "min(max(CAST((julianday() - %s) * %d AS INTEGER), %d), %d)",
            EPOCH_JULIAN_DAY,
            86_400L << FRACTION_BITS,
            MIN_SECOND << FRACTION_BITS,
            MAX_SECOND << FRACTION_BITS);
    String usedPosition =
        Text.format(
            "(next_key >> %d << %d) + min(max((next_key & %d) - %d, -1), %d)",
            SECOND_SHIFT, FRACTION_BITS, SITE_AND_FRACTION_MASK, siteBase, FRACTION_MASK);
    return List.of(
        Text.format(
            setNextKey, Text.format("max(last_key, %s, %s)", getMaxKey(), getStoredCounter())),
        Text.format(
            setNextKey,
            Text.format(
                "max(%s, %s) + 2 + (random() & %d)",
                clockPosition, usedPosition, RANDOM_STEP_MASK)),
        raiseError("no 63-bit key is left; give the key, or delete the rows near 2^63 and sync")
            + Text.format(" FROM %s WHERE next_key > %d", stateTable, MAX_POSITION),
        Text.format(
            setNextKey,
            Text.format(
                "(next_key >> %d << %d) + %d + (next_key & %d), change_count = total_changes()",
                FRACTION_BITS, SECOND_SHIFT, siteBase, FRACTION_MASK)),
        Text.format(
            "INSERT OR IGNORE INTO %s(%s) VALUES((SELECT next_key - 1 FROM %s))",
            table.getQuotedName(), keyName, stateTable),
        raiseError("turn PRAGMA ignore_check_constraints off") + " WHERE changes() > 0",
        // The two changes are the preceding UPDATE and that of key_track. Any other was made by an
        // application's trigger that took the marker for a row.
        Text.format(
            "UPDATE %s SET last_key = next_key"
                + " WHERE id = 1 AND last_key = next_key - 1 AND change_count + 2 = total_changes()",
            stateTable),
        raiseError("a BEFORE INSERT trigger needs the condition WHEN " + IS_NOT_MARKER)
            + " WHERE changes() = 0");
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
