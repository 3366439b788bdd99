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
 * an upsert clause, so it leaves an INSERT whose key exists to SQLite and the {@link UpsertGuard}.
 */
final class UniqueConflictTriggers {
  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final CandidateTable candidate;
  private final UniqueConflictList conflicts;
  private final DuplicateRemover remover;
  private final UpsertGuard upsertGuard;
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
    upsertGuard = new UpsertGuard(table, indexes, indexesByPosition, conflicts);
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
              index.getProbeTable(),
              quoteIdentifier(index.getDescription().substring(prefixLength))));
    }
    if (indexes.stream().anyMatch(candidate::isNeededBy)) {
      statements.add(candidate.createTable());
    }
    statements.addAll(upsertGuard.createTables());
    return statements;
  }

  /** Returns the BEFORE triggers in firing order. */
  List<String> createBeforeTriggers() {
    List<String> triggers = new ArrayList<>(upsertGuard.createUpdateTriggers());
    for (boolean isInsert : List.of(true, false)) {
      triggers.addAll(conflicts.createBeforeTriggers(isInsert));
      indexes.stream()
          .filter(index -> index.constraint().conflictAction().matches("fail|rollback"))
          .forEach(index -> triggers.add(createDeclaredErrorTrigger(index, isInsert)));
      triggers.add(createExemptRowTrigger(isInsert));
    }
    triggers.addAll(upsertGuard.createInsertTriggers());
    List<UniqueIndex> unorderedIndexes = indexesByPosition.get(Position.UNSUPPORTED);
    if (unorderedIndexes != null) {
      triggers.add(createDoubleMatchTrigger(unorderedIndexes));
    }
    return triggers;
  }

  /** Returns the BEFORE triggers that must fire after those of {@link RowTriggers}. */
  List<String> createDisplacedRowTriggers() {
    return DisplacedRowRecord.createTriggers(table, conflicts);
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
        List.of(index.insertProbe(index.constraint().conflictAction(), "1")));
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
        conflicts.createConflictTest(unorderedIndexes)
            + " AND NOT "
            + conflicts.createFreeKeyTest(true),
        List.of("SELECT RAISE(ABORT," + SqlText.quoteString(message) + ")"));
  }

  /** Stops a write that no index would stop, because each of its conflicts has an exempt row. */
  private String createExemptRowTrigger(boolean isInsert) {
    List<String> body = new ArrayList<>();
    for (UniqueIndex index : indexes) {
      String hasConflict = conflicts.createConflictTest(List.of(index));
      body.add(index.insertProbe("abort", hasConflict));
      body.add("SELECT RAISE(IGNORE) WHERE NOT changes() AND " + hasConflict);
    }
    return conflicts.createBeforeTrigger(
        "exempt",
        isInsert,
        Text.format(
            "%s AND NOT %s AND %s",
            conflicts.createListTest("1"),
            conflicts.createListTest(conflicts.matchEnforcedRow(indexes)),
            conflicts.createFreeKeyTest(isInsert)),
        body);
  }

  /** Handles the exempt duplicates of a stored row: REPLACE deletes them, and all else aborts. */
  private String createStoredDuplicateTrigger(UniqueIndex index, boolean isInsert) {
    String hasDuplicate = "EXISTS(" + index.selectDuplicatesOfStoredRow("1") + ")";
    List<String> body = new ArrayList<>();
    body.add(index.insertProbe("abort", "1"));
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
          "SELECT RAISE(ABORT,'FOREIGN KEY constraint failed') WHERE "
              + conflicts.createFreeKeyTest(true));
    }
    return conflicts.createAfterTrigger(
        "duplicate_" + index.number(),
        isInsert,
        conflicts.createConflictTest(List.of(index)) + " AND " + hasDuplicate,
        body);
  }
}
