package io.syncline.storage.capture;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import java.util.List;

/**
 * Generates the objects with which {@link UniqueConflictTriggers} delete a row as REPLACE would. A
 * trigger lists the rows in a helper table and then deletes the list, because a DELETE does not
 * pass the conflict clause on.
 *
 * <p>Unless {@code recursive_triggers} is on, the application's triggers must not see those rows.
 * They are marked by {@code last_insert_rowid()}, which {@link UserTriggers} test. A TEMP or new
 * trigger can lack that test, so the statement fails if the deletion changes any other row. SQL
 * cannot tell such a change from a foreign key action.
 */
final class DuplicateRemover {
  static final String MARKER_TABLE = Capture.NAME_PREFIX + "marker";
  static final String CREATE_MARKER_TABLE =
      "CREATE TABLE " + MARKER_TABLE + "(id INTEGER PRIMARY KEY)";

  /** Inserting id 1 adds id 3 only if {@code recursive_triggers} is on. */
  static final String CREATE_RECURSION_TRIGGER =
      Text.format(
          "CREATE TRIGGER %1$s_recursion AFTER INSERT ON %1$s WHEN NEW.id IN (1, 2)"
              + " BEGIN INSERT INTO %1$s VALUES(NEW.id + 1); END",
          MARKER_TABLE);

  private final CapturedTable table;
  private final UniqueConflictList conflicts;
  private final String listTable;

  DuplicateRemover(CapturedTable table, UniqueConflictList conflicts) {
    this.conflicts = conflicts;
    this.table = table;
    listTable = table.getObjectName("duplicate");
  }

  /** Returns the condition that no duplicate is being deleted from the table {@code tableId}. */
  static String createNotReplacingTest(int tableId) {
    return "last_insert_rowid() <> " + getMarker(tableId);
  }

  /** The application's stored triggers contain this number. */
  private static long getMarker(int tableId) {
    return AssignedKeys.MARKER_ROWID - 2 - tableId;
  }

  String createTable() {
    return Text.format(
        "CREATE TABLE %s(%s,_syncline_change_count)", listTable, table.listHelperKeyNames());
  }

  /** Returns the statements that delete the rows whose keys {@code query} selects. */
  List<String> removeRows(String query) {
    // RAISE(FAIL) can have left older rows in the list.
    return List.of(
        Text.format("INSERT INTO %s(%s) %s", listTable, table.listHelperKeyNames(), query),
        "DELETE FROM " + listTable + " WHERE changes() AND rowid>last_insert_rowid()-changes()");
  }

  /** If {@code isOnlyForExemptRows}, {@link ExemptionWriter} enables the deletion when needed. */
  List<String> createTriggers(boolean isOnlyForExemptRows, boolean hasUserTriggers) {
    String setMarker =
        Text.format(
            "INSERT INTO %1$s VALUES(1); INSERT INTO %1$s VALUES(%2$d * (SELECT max(id) = 2 FROM %1$s)); DELETE FROM %1$s",
            MARKER_TABLE, getMarker(table.getId()));
    String delete =
        Text.format(
            "DELETE FROM %s WHERE %s",
            table.getQuotedName(), table.matchHelperKey(table.getQuotedName(), "OLD"));
    // Capture only appends to the outbox, and deletes from the conflict list.
    String changeCount =
        Text.format(
            "total_changes()-%s+(SELECT count(*) FROM %s)",
            OutboxSql.LAST_SEQUENCE, conflicts.getName());
    String storeCount =
        Text.format(
            "UPDATE %s SET _syncline_change_count=1+%s WHERE rowid=OLD.rowid",
            listTable, changeCount);
    String checkCount =
        Text.format(
            "SELECT RAISE(ABORT,%s) FROM %s WHERE rowid=OLD.rowid AND NOT %s AND _syncline_change_count+changes()<>%s",
            SqlText.quoteString(
                "REPLACE cannot delete a merged duplicate in "
                    + table.table().getName()
                    + ", because a trigger or a foreign key acts on its deletion; DELETE that row first, or resolve the violations"),
            listTable,
            createNotReplacingTest(table.getId()),
            changeCount);
    String deletion =
        table.createHelperTrigger(
            isOnlyForExemptRows ? EnforcingIndexSql.REPLACE_TRIGGER_SUFFIX : "replace",
            "BEFORE DELETE",
            listTable,
            List.of(setMarker, storeCount, delete, checkCount));
    if (!hasUserTriggers) {
      return List.of(deletion);
    }
    String isReplaced =
        Text.format(
            "NOT %s AND EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
            createNotReplacingTest(table.getId()), listTable, table.matchHelperKey("OLD", "t"));
    return List.of(
        deletion,
        table.createTrigger(
            "skip_replaced", "AFTER DELETE", isReplaced, List.of("SELECT RAISE(IGNORE)")));
  }
}
