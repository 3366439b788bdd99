package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.KeyCheckOrder.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Generates the triggers for a UNIQUE conflict with an exempt row, which an {@link EnforcingIndex}
 * cannot decide. They act only on a write for which the {@link UniqueConflictList} has a row.
 *
 * <p>A trigger cannot read the statement's conflict clause, but its own statements inherit it. It
 * therefore inserts a conflicting row into a one-row <i>probe</i> table: OR ABORT, OR FAIL and OR
 * ROLLBACK raise an error, OR IGNORE changes no row, and OR REPLACE changes one. It cannot detect
 * an upsert clause, so it leaves an INSERT whose key exists to SQLite.
 */
final class UniqueConflictTriggers {
  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final CandidateTable candidate;
  private final UniqueConflictList conflicts;
  private final DuplicateRemover remover;
  private final Map<Position, List<UniqueIndex>> indexesByPosition;

  /** Takes {@code indexes}, at least one, in the order in which SQLite checks them. */
  UniqueConflictTriggers(Database database, CapturedTable table, List<UniqueIndex> indexes) {
    this.table = table;
    this.indexes = indexes;
    candidate = new CandidateTable(table, indexes);
    conflicts = new UniqueConflictList(table, indexes, candidate);
    remover = new DuplicateRemover(table, conflicts);
    indexesByPosition =
        indexes.stream()
            .collect(Collectors.groupingBy(index -> KeyCheckOrder.findPosition(database, index)));
  }

  /** Returns whether the BEFORE triggers must fire after those of {@link AssignedKeys}. */
  boolean needsAssignedKey() {
    return candidate.isKeyIndexed();
  }

  List<String> createTables() {
    List<String> statements =
        new ArrayList<>(List.of(conflicts.createTable(), remover.createTable()));
    for (UniqueIndex index : indexes) {
      int prefixLength = index.hasOnlyColumns() ? table.table().getName().length() + 1 : 0;
      statements.add(
          Text.format(
              "CREATE TABLE %1$s(%2$s UNIQUE); INSERT INTO %1$s VALUES(1)",
              getProbeTable(index),
              quoteIdentifier(index.getDescription().substring(prefixLength))));
    }
    if (indexes.stream().anyMatch(candidate::isNeededBy)) {
      statements.add(candidate.createTable());
    }
    return statements;
  }

  /** Returns the BEFORE triggers in firing order. */
  List<String> createBeforeTriggers() {
    List<String> triggers = new ArrayList<>();
    for (boolean isInsert : List.of(true, false)) {
      triggers.addAll(conflicts.createBeforeTriggers(isInsert));
      indexes.stream()
          .filter(index -> index.constraint().conflictAction().matches("fail|rollback"))
          .forEach(index -> triggers.add(createDeclaredErrorTrigger(index, isInsert)));
      triggers.add(createExemptRowTrigger(isInsert));
    }
    List<UniqueIndex> unorderedIndexes = indexesByPosition.get(Position.UNSUPPORTED);
    if (unorderedIndexes != null) {
      triggers.add(createDoubleMatchTrigger(unorderedIndexes));
    }
    return triggers;
  }

  /** Returns the AFTER triggers that must fire before those of {@link RowTriggers}. */
  List<String> createCaptureTriggers() {
    return conflicts.createCaptureTriggers();
  }

  /** Returns the other triggers that must fire before the application's. */
  List<String> createAfterTriggers(boolean hasUserTriggers) {
    boolean isOnlyForExemptRows = indexes.stream().allMatch(UniqueIndex::hasEnforcingIndex);
    List<String> triggers =
        new ArrayList<>(remover.createTriggers(isOnlyForExemptRows, hasUserTriggers));
    for (UniqueIndex index : indexes) {
      triggers.add(createStoredDuplicateTrigger(index, true));
      triggers.add(createStoredDuplicateTrigger(index, false));
    }
    return triggers;
  }

  /**
   * Gives the error the extent of a FAIL or ROLLBACK that a release before 0.4.0 let a constraint
   * declare.
   */
  private String createDeclaredErrorTrigger(UniqueIndex index, boolean isInsert) {
    return conflicts.createBeforeTrigger(
        "declared_" + index.number(),
        isInsert,
        conflicts.createConflictTest(List.of(index)),
        List.of(insertProbe(index, index.constraint().conflictAction(), "1")));
  }

  /** Fails each INSERT that, as an upsert, would update a row which depends on the check order. */
  private String createDoubleMatchTrigger(List<UniqueIndex> unorderedIndexes) {
    String message =
        Text.format(
            "UNIQUE constraint failed: the new row has the key of one row of %s and a UNIQUE value of another; use UPDATE, or DELETE one of them first",
            table.table().getName());
    return conflicts.createBeforeTrigger(
        "double_match",
        true,
        conflicts.createConflictTest(unorderedIndexes) + " AND NOT " + createFreeKeyTest(true),
        List.of("SELECT RAISE(ABORT," + SqlText.quoteString(message) + ")"));
  }

  /** Stops a write that no index would stop, because each of its conflicts has an exempt row. */
  private String createExemptRowTrigger(boolean isInsert) {
    String isEnforced =
        Text.format(
            "%s AND NOT EXISTS(SELECT 1 FROM %s WHERE index_name=%s AND token IN (%s,%s,'%s'))",
            UniqueConflictList.matchIndexNames(
                indexes.stream().filter(UniqueIndex::hasEnforcingIndex).toList()),
            ExemptionWriter.EXEMPT_TABLE,
            UniqueConflictList.INDEX_NAME,
            KeyTokens.formatExpression(table, table.getHelperKeyValues("listed")),
            KeyTokens.formatExpression(table, table.getKeyValues("NEW")),
            KeyTokens.WILDCARD_TOKEN);
    // An upsert would update the key's row, where SQLite updates the exempt one.
    List<String> stoppedCases = new ArrayList<>(List.of(createFreeKeyTest(isInsert)));
    for (UniqueIndex index : indexesByPosition.getOrDefault(Position.BEFORE_KEY, List.of())) {
      if (isInsert) {
        stoppedCases.add(
            conflicts.createConflictTest(List.of(index))
                + " AND NOT EXISTS("
                + index.selectDuplicatesOfStoredRow("1")
                + ")");
      }
    }
    String canIgnore = stoppedCases.size() > 1 ? " AND " + stoppedCases.get(0) : "";
    List<String> body = new ArrayList<>();
    for (UniqueIndex index : indexes) {
      String hasConflict = conflicts.createConflictTest(List.of(index));
      body.add(insertProbe(index, "abort", hasConflict));
      body.add("SELECT RAISE(IGNORE) WHERE NOT changes() AND " + hasConflict + canIgnore);
    }
    return conflicts.createBeforeTrigger(
        "exempt",
        isInsert,
        Text.format(
            "%s AND NOT %s AND %s",
            conflicts.createListTest("1"),
            conflicts.createListTest(isEnforced),
            CapturedTable.joinTerms("OR", stoppedCases)),
        body);
  }

  /** Handles the exempt duplicates of a stored row: REPLACE deletes them, and all else aborts. */
  private String createStoredDuplicateTrigger(UniqueIndex index, boolean isInsert) {
    String hasDuplicate = "EXISTS(" + index.selectDuplicatesOfStoredRow("1") + ")";
    List<String> body = new ArrayList<>();
    body.add(insertProbe(index, "abort", "1"));
    body.addAll(
        remover.removeRows(
            index.selectDuplicatesOfStoredRow(String.join(",", table.getKeyValues("t")))
                + " AND changes()"));
    body.add(
        Text.format(
            "SELECT RAISE(ABORT,%s) WHERE %s",
            SqlText.quoteString("UNIQUE constraint failed: " + index.getDescription()),
            hasDuplicate));
    if (SqlStatement.parse(table.definition().sql()).containsSequence("DELETE", "CASCADE")) {
      // The DELETE of a duplicate can have cascaded to the stored row.
      body.add(
          "SELECT RAISE(ABORT,'FOREIGN KEY constraint failed') WHERE " + createFreeKeyTest(true));
    }
    return conflicts.createAfterTrigger(
        "duplicate_" + index.number(),
        isInsert,
        conflicts.createConflictTest(List.of(index)) + " AND " + hasDuplicate,
        body);
  }

  private String createFreeKeyTest(boolean isInsert) {
    String isAbsent =
        Text.format(
            "NOT EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
            table.getQuotedName(), table.matchKey("t", "NEW"));
    return isInsert ? isAbsent : "(" + table.matchKey("OLD", "NEW") + " OR " + isAbsent + ")";
  }

  /** Returns a conflicting insert, whose clause is {@code defaultAction} unless it inherits one. */
  private String insertProbe(UniqueIndex index, String defaultAction, String condition) {
    return Text.format(
        "INSERT OR %s INTO %s SELECT 1 WHERE %s", defaultAction, getProbeTable(index), condition);
  }

  /** SQLite reports a probe as TABLE.COLUMN, so this name ends the message like SQLite's own. */
  private String getProbeTable(UniqueIndex index) {
    return quoteIdentifier(
        table.getObjectName("unique_" + index.number())
            + " UNIQUE constraint failed: "
            + table.table().getName());
  }
}
