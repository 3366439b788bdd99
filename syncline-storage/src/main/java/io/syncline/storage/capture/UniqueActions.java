package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Column;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generates what {@link UniqueTriggers} do about duplicates: delete them, or raise SQLite's error.
 * A trigger lists the rows in a helper table and then deletes the list, because a DELETE does not
 * pass the conflict clause on.
 *
 * <p>Only a unique index on the table itself yields SQLite's message and result code. So a failing
 * statement puts two rows into the constraint's {@link UniqueGuard}. The second one aborts the
 * statement, which undoes the first. An application's trigger could end the statement between them
 * with FAIL, so they are written only under a {@link RollbackLatch}.
 *
 * <p>The application's triggers see neither those writes nor, unless {@code recursive_triggers} is
 * on, the rows that REPLACE deletes. Both are marked by {@code last_insert_rowid()}.
 */
final class UniqueActions {
  private static final long RAISE_MARKER = AssignedKeys.MARKER_ROWID - 1;

  static final String IS_NOT_RAISING = "last_insert_rowid() <> " + RAISE_MARKER;
  static final String MARKER_TABLE = Capture.NAME_PREFIX + "marker";
  static final String CREATE_MARKER_TABLE =
      "CREATE TABLE " + MARKER_TABLE + "(id INTEGER PRIMARY KEY)";

  /** Inserting id 1 adds id 3 only if {@code recursive_triggers} is on. */
  static final String CREATE_RECURSION_TRIGGER =
      Text.format(
          "CREATE TRIGGER %1$s_recursion AFTER INSERT ON %1$s WHEN NEW.id IN (1, 2)"
              + " BEGIN INSERT INTO %1$s VALUES(NEW.id + 1); END",
          MARKER_TABLE);

  private static final String SET_RAISE_MARKER =
      Text.format("REPLACE INTO %s VALUES(%d)", MARKER_TABLE, RAISE_MARKER);

  /** In the list: the number of the constraint whose error to raise, or 0 to delete the row. */
  private static final String VIOLATION = "_syncline_violation";

  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final boolean hasUserTriggers;
  private final UniqueGuard guard;
  private final String listTable;

  UniqueActions(CapturedTable table, List<UniqueIndex> indexes, boolean hasUserTriggers) {
    this.table = table;
    this.indexes = indexes;
    this.hasUserTriggers = hasUserTriggers;
    guard = UniqueGuard.of(table, indexes);
    listTable = table.getObjectName("duplicate");
  }

  /** Returns the condition that REPLACE is not deleting from the table {@code tableId}. */
  static String createNotReplacingTest(int tableId) {
    return "last_insert_rowid() <> " + getReplaceMarker(tableId);
  }

  private static long getReplaceMarker(int tableId) {
    return RAISE_MARKER - 1 - tableId;
  }

  List<String> createTables() {
    List<String> statements = new ArrayList<>();
    for (UniqueIndex index : indexes) {
      statements.add(
          Text.format(
              "CREATE TABLE %1$s(%2$s UNIQUE,_syncline_flag); INSERT INTO %1$s VALUES(1,0)",
              getProbeTable(index), quoteIdentifier(splitDescription(index).get(1))));
    }
    String keyNames =
        table.table().getKeyColumns().stream()
            .map(UniqueActions::getListColumnName)
            .collect(Collectors.joining(","));
    statements.add(
        Text.format(
            "CREATE TABLE %s(_syncline_position INTEGER PRIMARY KEY,%s,%s)",
            listTable, VIOLATION, keyNames));
    return statements;
  }

  /** Returns a conflicting insert, whose clause is {@code defaultAction} unless it inherits one. */
  String insertProbe(UniqueIndex index, String defaultAction) {
    return Text.format("INSERT OR %s INTO %s VALUES(1,0)", defaultAction, getProbeTable(index));
  }

  /** Returns the statement with which a BEFORE trigger passes {@code value} to an AFTER trigger. */
  String setProbeFlag(UniqueIndex index, String value) {
    return "UPDATE " + getProbeTable(index) + " SET _syncline_flag=" + value;
  }

  String selectProbeFlag(UniqueIndex index) {
    return "(SELECT _syncline_flag FROM " + getProbeTable(index) + ")";
  }

  /** {@code query} returns NULL, a constraint's number or 0, and then a row's key. */
  String listRows(String query) {
    return "INSERT INTO " + listTable + " " + query;
  }

  /**
   * Returns a query for {@link #listRows} with which a BEFORE trigger makes the statement fail,
   * even if the AFTER triggers are skipped. Under an effective latch, it leaves the error to them.
   */
  String selectPendingViolation(UniqueIndex index, String condition) {
    return Text.format(
        "SELECT NULL,%d%s WHERE %s",
        index.number(), ",NULL".repeat(table.table().getKeyColumns().size()), condition);
  }

  /**
   * Resolves only the rows of the preceding statement, because RAISE(FAIL) can leave older ones.
   */
  String resolveListedRows() {
    return "DELETE FROM "
        + listTable
        + " WHERE changes() AND _syncline_position>last_insert_rowid()-changes()";
  }

  List<String> createHelperTriggers() {
    return List.of(
        createListTrigger("unique_replace", "NOT OLD." + VIOLATION, createReplaceBody()),
        createListTrigger("unique_raise", "OLD." + VIOLATION, createRaiseBody()));
  }

  /**
   * Returns, in firing order, the AFTER triggers that hide these actions from later triggers and
   * keep the application's rows out of the guards.
   */
  List<String> createFilterTriggers() {
    List<String> skip = List.of("SELECT RAISE(IGNORE)");
    List<String> triggers = new ArrayList<>();
    // Storing a copy changes last_insert_rowid().
    triggers.add(
        guard.isOnKey()
            ? table.createTrigger(
                "skip_raising",
                "AFTER INSERT",
                Text.format("EXISTS(SELECT 1 FROM %s WHERE %s)", listTable, VIOLATION),
                skip)
            : table.createTrigger(
                "skip_raising",
                "AFTER UPDATE OF " + guard.getQuotedName(),
                "NOT " + IS_NOT_RAISING,
                skip));
    if (hasUserTriggers) {
      String isReplaced =
          Text.format(
              "NOT %s AND EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
              createNotReplacingTest(table.getId()),
              listTable,
              table.matchKey("OLD", column -> "t." + getListColumnName(column)));
      triggers.add(table.createTrigger("skip_replaced", "AFTER DELETE", isReplaced, skip));
    }
    String isReserved = guard.createMembershipTest("NEW.", indexes);
    List<String> refusal = List.of("SELECT RAISE(ABORT,'Syncline reserves this value')");
    triggers.add(table.createTrigger("reserved_insert", "AFTER INSERT", isReserved, refusal));
    triggers.add(
        table.createTrigger(
            "reserved_update", "AFTER UPDATE OF " + guard.getQuotedName(), isReserved, refusal));
    return triggers;
  }

  private String createListTrigger(String purpose, String condition, List<String> body) {
    return Text.format(
        "CREATE TRIGGER %s BEFORE DELETE ON %s WHEN %s BEGIN %s; END",
        table.getObjectName(purpose), listTable, condition, String.join("; ", body));
  }

  private List<String> createReplaceBody() {
    String setMarker =
        Text.format(
            "INSERT INTO %1$s VALUES(1); INSERT INTO %1$s VALUES(%2$d * (SELECT max(id) = 2 FROM %1$s)); DELETE FROM %1$s",
            MARKER_TABLE, getReplaceMarker(table.getId()));
    String delete = "DELETE FROM " + table.getQuotedName() + " WHERE " + matchListedRow();
    return List.of(setMarker, delete);
  }

  /**
   * The probe raises the error if there is no guard index, the writes are unsafe, or a CHECK
   * rejects the reserved key.
   */
  private List<String> createRaiseBody() {
    List<String> body = new ArrayList<>();
    if (indexes.stream().anyMatch(UniqueIndex::hasOnlyColumns)) {
      body.addAll(RollbackLatch.createStatements());
      body.addAll(guard.isOnKey() ? copyListedRow() : markListedRow());
    }
    String isLastRow =
        "OLD._syncline_position=(SELECT max(_syncline_position) FROM " + listTable + ")";
    String cannotPostpone =
        Text.format(
            " AND (OLD.%s NOTNULL OR NOT %s)",
            getListColumnName(table.table().getKeyColumns().get(0)), RollbackLatch.IS_EFFECTIVE);
    for (UniqueIndex index : indexes) {
      body.add(
          Text.format(
              "INSERT INTO %s SELECT 1,0 WHERE OLD.%s=%d AND %s%s",
              getProbeTable(index),
              VIOLATION,
              index.number(),
              guard.isOnKey() ? "1" : isLastRow,
              index.hasOnlyColumns() ? cannotPostpone : ""));
    }
    return body;
  }

  /**
   * A trigger that was created after the generated ones would see the writes, and could replace the
   * error.
   */
  private String matchUnobservedRow() {
    return Text.format(
        "%s AND %s AND (SELECT name GLOB '%s*' FROM sqlite_master WHERE type='trigger' AND tbl_name=%s COLLATE NOCASE ORDER BY rowid DESC)",
        matchListedRow(),
        RollbackLatch.IS_EFFECTIVE,
        Capture.NAME_PREFIX,
        SqlText.quoteString(table.table().getName()));
  }

  private List<String> markListedRow() {
    return List.of(
        SET_RAISE_MARKER,
        Text.format(
            "UPDATE OR ABORT %s SET %s=%s WHERE %s",
            table.getQuotedName(),
            guard.getQuotedName(),
            selectReservedValue(0),
            matchUnobservedRow()));
  }

  private List<String> copyListedRow() {
    String isFirstCopy =
        Text.format(
            "%s=%s COLLATE %s",
            guard.getQuotedName(), selectReservedValue(0), guard.column().keyCollation());
    return List.of(
        SET_RAISE_MARKER,
        "INSERT OR IGNORE " + copyRow(0, matchUnobservedRow()),
        SET_RAISE_MARKER,
        "INSERT " + copyRow(1, isFirstCopy));
  }

  private String copyRow(int copyIndex, String condition) {
    String otherNames =
        table.table().getLiveColumns().stream()
            .filter(column -> !column.equals(guard.column()))
            .map(column -> "," + quoteIdentifier(column.name()))
            .collect(Collectors.joining());
    return Text.format(
        "INTO %1$s(%2$s%3$s) SELECT %4$s%3$s FROM %1$s WHERE %5$s",
        table.getQuotedName(),
        guard.getQuotedName(),
        otherNames,
        selectReservedValue(copyIndex),
        condition);
  }

  private String matchListedRow() {
    return table.matchKey(table.getQuotedName(), column -> "OLD." + getListColumnName(column));
  }

  /** It differs from the key's name, which a table named "old" would resolve to its own column. */
  private static String getListColumnName(Column keyColumn) {
    return "_syncline_key_" + keyColumn.id();
  }

  private String selectReservedValue(int copyIndex) {
    return indexes.stream()
        .map(index -> index.number() + " THEN " + guard.getReservedValue(index, copyIndex))
        .collect(Collectors.joining(" WHEN ", "CASE OLD." + VIOLATION + " WHEN ", " END"));
  }

  /** SQLite reports a probe as TABLE.COLUMN, so this name ends the message like SQLite's own. */
  private String getProbeTable(UniqueIndex index) {
    return quoteIdentifier(
        table.getObjectName("unique_" + index.number())
            + " UNIQUE constraint failed: "
            + splitDescription(index).get(0));
  }

  private List<String> splitDescription(UniqueIndex index) {
    String tableName = table.table().getName();
    int prefixLength = index.hasOnlyColumns() ? tableName.length() + 1 : 0;
    return List.of(tableName, index.getDescription().substring(prefixLength));
  }
}
