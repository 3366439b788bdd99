package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.capture.CandidateTable.VIOLATION;

import io.syncline.core.Text;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generates what {@link UniqueTriggers} do about a duplicate: delete it, or raise SQLite's error.
 *
 * <p>Only a unique index on the table itself yields SQLite's message and result code. So a failing
 * statement first inserts two copies of its row with the reserved keys of the constraint's guard
 * index (see {@link GuardIndexes}). The second one aborts the statement, which removes the first.
 *
 * <p>The application's triggers see neither those copies nor, unless {@code recursive_triggers} is
 * on, the rows that REPLACE deletes. Both are marked by {@code last_insert_rowid()}.
 */
final class UniqueActions {
  private static final long COPY_MARKER = AssignedKeys.MARKER_ROWID - 1;
  static final String IS_NOT_COPY = "last_insert_rowid() <> " + COPY_MARKER;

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
  private final List<UniqueIndex> indexes;
  private final String candidateTable;
  private final String replacedTable;

  UniqueActions(CapturedTable table, List<UniqueIndex> indexes, String candidateTable) {
    this.table = table;
    this.indexes = indexes;
    this.candidateTable = candidateTable;
    replacedTable = table.getObjectName("replaced");
  }

  /** Returns the condition that REPLACE is not deleting from {@code table}. */
  static String createNotReplacingTest(CapturedTable table) {
    return "last_insert_rowid() <> " + getReplaceMarker(table);
  }

  private static long getReplaceMarker(CapturedTable table) {
    return COPY_MARKER - 1 - table.getId();
  }

  List<String> createTables() {
    List<String> statements = new ArrayList<>();
    for (UniqueIndex index : indexes) {
      statements.add(
          Text.format(
              "CREATE TABLE %1$s(%2$s UNIQUE); INSERT INTO %1$s VALUES(1)",
              getProbeTable(index), quoteIdentifier(splitDescription(index).get(1))));
    }
    String keyNames =
        table.table().getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()))
            .collect(Collectors.joining(","));
    statements.add(Text.format("CREATE TABLE %s(%s)", replacedTable, keyNames));
    return statements;
  }

  /** Returns a conflicting insert, which runs if the candidate meets {@code condition}. */
  String insertProbe(UniqueIndex index, String defaultAction, String condition) {
    return Text.format(
        "INSERT OR %s INTO %s SELECT 1 FROM %s WHERE %s",
        defaultAction, getProbeTable(index), candidateTable, condition);
  }

  String listReplacedRows(String keyQuery) {
    return "INSERT INTO " + replacedTable + " " + keyQuery;
  }

  String deleteReplacedRows() {
    return "DELETE FROM " + replacedTable;
  }

  /** Returns a statement that aborts if the candidate, a stored row, meets {@code condition}. */
  String raiseError(String condition) {
    return "DELETE FROM " + candidateTable + " WHERE " + condition;
  }

  /** Both are DELETE triggers, because a DELETE does not pass the conflict clause on. */
  List<String> createHelperTriggers() {
    String replace =
        Text.format(
            """
            CREATE TRIGGER %1$s_delete BEFORE DELETE ON %1$s BEGIN INSERT INTO %2$s VALUES(1);
            INSERT INTO %2$s VALUES(%3$d * (SELECT max(id) = 2 FROM %2$s)); DELETE FROM %2$s;
            DELETE FROM %4$s WHERE %5$s; END""",
            replacedTable,
            MARKER_TABLE,
            getReplaceMarker(table),
            table.getQuotedName(),
            table.matchKey(table.getQuotedName(), "OLD"));
    return List.of(replace, createAbortTrigger());
  }

  /** Returns AFTER triggers that skip the application's, which fire later. */
  List<String> createSkipTriggers() {
    List<String> body = List.of("SELECT RAISE(IGNORE)");
    String isAborting =
        Text.format("NOT EXISTS(SELECT 1 FROM %s WHERE %s=1)", candidateTable, CandidateTable.ID);
    String isReplaced =
        Text.format(
            "NOT %s AND EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
            createNotReplacingTest(table), replacedTable, table.matchKey("t", "OLD"));
    return List.of(
        table.createTrigger("skip_copy", "AFTER INSERT", isAborting, body),
        table.createTrigger("skip_replaced", "AFTER DELETE", isReplaced, body));
  }

  /** The probe raises the error if there is no guard index, or a CHECK rejects the reserved key. */
  private String createAbortTrigger() {
    List<String> body = new ArrayList<>();
    if (indexes.stream().anyMatch(UniqueIndex::hasOnlyColumns)) {
      String setMarker =
          Text.format("INSERT INTO %1$s VALUES(%2$d); DELETE FROM %1$s", MARKER_TABLE, COPY_MARKER);
      String isFirstCopy = table.getKeyValues("t").get(0) + "=" + selectReservedKey(0);
      body.addAll(List.of(setMarker, "INSERT OR IGNORE " + copyRow(0, table.matchKey("t", "OLD"))));
      body.addAll(
          List.of(
              setMarker,
              "INSERT "
                  + copyRow(
                      1,
                      isFirstCopy
                          + " COLLATE "
                          + table.table().getKeyColumns().get(0).keyCollation())));
    }
    for (UniqueIndex index : indexes) {
      body.add(
          Text.format(
              "INSERT INTO %s SELECT 1 WHERE OLD.%s=%d",
              getProbeTable(index), VIOLATION, index.number()));
    }
    return Text.format(
        "CREATE TRIGGER %s AFTER DELETE ON %s BEGIN %s; END",
        table.getObjectName("unique_abort"), candidateTable, String.join("; ", body));
  }

  private String copyRow(int copyIndex, String condition) {
    String keyName = table.table().getKeyColumns().get(0).name();
    String otherNames =
        table.definition().columns().stream()
            .filter(column -> !column.hasConstraint(Constraint.Kind.GENERATED))
            .map(ColumnDefinition::name)
            .filter(name -> !SqlText.isSameName(name, keyName))
            .map(name -> "," + quoteIdentifier(name))
            .collect(Collectors.joining());
    return Text.format(
        "INTO %1$s(%2$s%3$s) SELECT %4$s%3$s FROM %1$s AS t WHERE %5$s",
        table.getQuotedName(),
        quoteIdentifier(keyName),
        otherNames,
        selectReservedKey(copyIndex),
        condition);
  }

  private String selectReservedKey(int copyIndex) {
    return indexes.stream()
        .map(index -> index.number() + " THEN " + GuardIndexes.getReservedKey(index, copyIndex))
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
