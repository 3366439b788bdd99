package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.capture.CapturedTable.joinTerms;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates the triggers that enforce a table's UNIQUE constraints on local writes. SQLite compiles
 * them whenever it prepares a write, so each constraint gets only the statements that it needs.
 *
 * <p>A BEFORE trigger can still skip the row, but knows neither its final values nor whether an
 * upsert or another constraint will stop it. An AFTER trigger knows both. So the BEFORE trigger
 * acts only on a row that would otherwise be stored, and the AFTER trigger handles every duplicate
 * that was.
 *
 * <p>A trigger cannot read the statement's conflict clause, but its own statements inherit it. It
 * therefore inserts a conflicting row into a one-row <i>probe</i> table: OR ABORT, OR FAIL and OR
 * ROLLBACK raise an error, OR IGNORE changes no row, and OR REPLACE changes one.
 */
final class UniqueTriggers {
  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final CandidateTable candidate;
  private final UniqueActions actions;

  /** Takes {@code indexes}, at least one, in the order in which SQLite would check them. */
  UniqueTriggers(CapturedTable table, List<UniqueIndex> indexes, boolean hasUserTriggers) {
    this.table = table;
    this.indexes = indexes;
    candidate = new CandidateTable(table, indexes);
    actions = new UniqueActions(table, indexes, hasUserTriggers);
  }

  /** Returns whether the BEFORE triggers must fire after those of {@link AssignedKeys}. */
  boolean needsAssignedKey() {
    return candidate.isKeyIndexed();
  }

  List<String> createTables() {
    List<String> statements = new ArrayList<>(actions.createTables());
    if (candidate.hasChecks() || indexes.stream().anyMatch(candidate::isNeededBy)) {
      statements.add(candidate.createTable());
    }
    return statements;
  }

  /** Returns the BEFORE triggers in firing order, and the triggers of the helper table. */
  List<String> createBeforeTriggers() {
    List<String> triggers = new ArrayList<>(actions.createHelperTriggers());
    for (UniqueIndex index : indexes) {
      for (boolean isInsert : List.of(true, false)) {
        String name = "unique_" + index.number() + (isInsert ? "_insert" : "_update");
        String event = "BEFORE " + getEvent(index, isInsert);
        String isApplicationWrite = createApplicationWriteTest(isInsert);
        String hasDuplicate = isApplicationWrite + " AND " + createDuplicateTest(index, isInsert);
        if (Stream.concat(Stream.of(index), streamPrecedingIndexes(index))
            .anyMatch(candidate::isNeededBy)) {
          triggers.add(
              table.createTrigger(
                  name + "_store",
                  event,
                  isApplicationWrite,
                  candidate.storeIndexedValues(isInsert, true)));
        }
        if (candidate.hasChecks()) {
          triggers.add(
              table.createTrigger(
                  name + "_check",
                  event,
                  hasDuplicate,
                  List.of(candidate.storeCheckedValues(isInsert))));
        }
        triggers.add(
            table.createTrigger(
                name,
                event,
                hasDuplicate + " AND " + createStorableTest(index, isInsert),
                createBeforeBody(index, isInsert)));
        if (isKeyReplacedByDefault()) {
          String isReplacedDuplicate =
              createChangeTest(index, isInsert)
                  + createMatchTest(index, table.matchKey("t", "NEW"));
          triggers.add(
              table.createTrigger(
                  name + "_key",
                  event,
                  isApplicationWrite,
                  List.of(actions.setProbeFlag(index, isReplacedDuplicate))));
        }
      }
    }
    return triggers;
  }

  /** Returns the AFTER triggers in firing order. They must fire before the application's. */
  List<String> createAfterTriggers() {
    List<String> triggers = new ArrayList<>(actions.createFilterTriggers());
    for (UniqueIndex index : indexes) {
      String action = index.constraint().conflictAction();
      // The row is stored already, so only a rollback can keep it out.
      List<String> body =
          List.of(
              actions.insertProbe(index, action.matches("replace|rollback") ? action : "ignore"),
              actions.listRows(
                  selectMatches(
                          index,
                          listKeys("iif(changes(),0," + index.number() + ")"),
                          "NOT (changes() AND " + table.matchKey("t", "NEW") + ")")
                      // Only the first row's reserved value is ever stored.
                      + " ORDER BY NOT "
                      + table.matchKey("t", "NEW")),
              actions.resolveListedRows());
      for (boolean isInsert : List.of(true, false)) {
        String name = "unique_" + index.number() + (isInsert ? "_inserted" : "_updated");
        String event = "AFTER " + getEvent(index, isInsert);
        if (candidate.isNeededBy(index)) {
          triggers.add(
              table.createTrigger(
                  name + "_store", event, "", candidate.storeIndexedValues(isInsert, false)));
        }
        String hasDuplicate =
            createChangeTest(index, isInsert)
                + createMatchTest(index, "NOT " + table.matchKey("t", "NEW"));
        triggers.add(
            table.createTrigger(
                name, event, hasDuplicate, isInsert ? appendCascadeCheck(body) : body));
        // SQLite checks UNIQUE before the key's declared REPLACE has deleted the duplicate.
        if (isKeyReplacedByDefault()) {
          triggers.add(
              table.createTrigger(
                  name + "_key",
                  event,
                  actions.selectProbeFlag(index),
                  List.of(actions.insertProbe(index, action))));
        }
      }
    }
    return triggers;
  }

  /**
   * The new row is stored already, so the DELETE of a duplicate in {@code body} can cascade to it.
   */
  private List<String> appendCascadeCheck(List<String> body) {
    if (!SqlStatement.parse(table.definition().sql()).containsSequence("DELETE", "CASCADE")) {
      return body;
    }
    String check =
        "SELECT RAISE(ABORT,'FOREIGN KEY constraint failed') WHERE NOT " + createKeyTest();
    return Stream.concat(body.stream(), Stream.of(check)).toList();
  }

  /** Without a conflict clause, ABORT is left to the AFTER trigger, whose message is exact. */
  private List<String> createBeforeBody(UniqueIndex index, boolean isInsert) {
    String action = index.constraint().conflictAction();
    // If a row has the key, as row -1 can, only the AFTER trigger knows that this one is stored.
    String isReplaced =
        (isInsert && table.rowidKind() == RowidKind.KEY) || isKeyReplacedByDefault()
            ? "changes() AND NOT " + createKeyTest()
            : "changes()";
    String query = selectMatches(index, listKeys("0"), isReplaced);
    if (abortsByDefault(index)) {
      String isCertain = isInsert ? "NOT " + createKeyTest() : createCurrentRowTest(index);
      query +=
          " UNION ALL " + actions.selectPendingViolation(index, "NOT changes() AND " + isCertain);
    }
    return List.of(
        actions.insertProbe(index, action.equals("abort") ? "replace" : action),
        "SELECT RAISE(IGNORE) WHERE NOT changes()",
        actions.insertProbe(index, action.equals("abort") ? "ignore" : action),
        actions.listRows(query),
        actions.resolveListedRows());
  }

  /** Returns the condition that no BEFORE trigger has changed the row's inputs of {@code index}. */
  private String createCurrentRowTest(UniqueIndex index) {
    List<String> terms = new ArrayList<>(List.of(table.matchKey("t", "OLD")));
    for (ColumnDefinition input : index.findInputColumns()) {
      terms.add(Text.format("+t.%1$s IS OLD.%1$s COLLATE BINARY", quoteIdentifier(input.name())));
    }
    return Text.format(
        "EXISTS(SELECT 1 FROM %s AS t WHERE %s)", table.getQuotedName(), joinTerms("AND", terms));
  }

  private String createApplicationWriteTest(boolean isInsert) {
    return UniqueActions.IS_NOT_RAISING
        + (isInsert && table.rowidKind() == RowidKind.KEY
            ? " AND " + AssignedKeys.IS_NOT_MARKER
            : "");
  }

  /** Returns the condition that the row of a BEFORE trigger would become a duplicate. */
  private String createDuplicateTest(UniqueIndex index, boolean isInsert) {
    return createChangeTest(index, isInsert) + createMatchTest(index, "1");
  }

  /** A row that keeps its value stays editable even if a merge has duplicated that value. */
  private String createChangeTest(UniqueIndex index, boolean isInsert) {
    if (isInsert) {
      return "";
    }
    return candidate.isNeededBy(index)
        ? Text.format(
            "NOT EXISTS(SELECT 1 FROM %1$s AS n,%1$s AS o WHERE n.%2$s=1 AND o.%2$s=2 AND %3$s) AND ",
            candidate.getName(), CandidateTable.ID, index.matchRows("o", "n"))
        : "(" + index.matchRows("OLD", "NEW") + ") IS NOT 1 AND ";
  }

  private String createMatchTest(UniqueIndex index, String condition) {
    return "EXISTS(" + selectMatches(index, "1", condition) + ")";
  }

  /** Returns a query on the rows {@code t} that have the new row's indexed values. */
  private String selectMatches(UniqueIndex index, String results, String condition) {
    return candidate.isNeededBy(index)
        ? index.selectMatches(
            results, candidate.getName(), "n." + CandidateTable.ID + "=1 AND " + condition)
        : index.selectMatchesOfNew(results, condition);
  }

  private String listKeys(String violation) {
    return "NULL," + violation + "," + String.join(",", table.getKeyValues("t"));
  }

  /** Returns the condition that nothing which SQLite checks before {@code index} stops the row. */
  private String createStorableTest(UniqueIndex index, boolean isInsert) {
    boolean needsBeforeTrigger = index.constraint().conflictAction().matches("ignore|fail");
    List<String> terms = new ArrayList<>(List.of(candidate.createCheckTest()));
    table.definition().columns().stream()
        .filter(column -> column.hasConstraint(Constraint.Kind.NOT_NULL))
        .filter(column -> !column.hasConstraint(Constraint.Kind.GENERATED))
        .filter(column -> !(needsBeforeTrigger && isNullReplacedByDefault(column)))
        .forEach(column -> terms.add("NEW." + quoteIdentifier(column.name()) + " NOTNULL"));
    streamPrecedingIndexes(index)
        .forEach(earlier -> terms.add("NOT (" + createDuplicateTest(earlier, isInsert) + ")"));
    if (!(isKeyReplacedByDefault() && needsBeforeTrigger)) {
      String isOwnKey =
          !isInsert
              ? table.matchKey("OLD", "NEW")
              : table.rowidKind() == RowidKind.KEY
                  ? new AssignedKeys(table).getAssignmentTest()
                  : "0";
      terms.add("(" + isOwnKey + " OR NOT " + createKeyTest() + ")");
    }
    return joinTerms("AND", terms);
  }

  private static boolean isNullReplacedByDefault(ColumnDefinition column) {
    return column.hasConstraint(Constraint.Kind.DEFAULT)
        && column
            .findConstraint(Constraint.Kind.NOT_NULL)
            .filter(constraint -> constraint.conflictAction().equals("replace"))
            .isPresent();
  }

  /** Returns the indexes whose ABORT would precede the declared action of {@code index}. */
  private Stream<UniqueIndex> streamPrecedingIndexes(UniqueIndex index) {
    return indexes.stream()
        .limit(abortsByDefault(index) ? 0 : index.number() - 1)
        .filter(UniqueTriggers::abortsByDefault);
  }

  private static boolean abortsByDefault(UniqueIndex index) {
    return index.constraint().conflictAction().equals("abort");
  }

  private String createKeyTest() {
    return Text.format(
        "EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
        table.getQuotedName(), table.matchKey("t", "NEW"));
  }

  private String getEvent(UniqueIndex index, boolean isInsert) {
    if (isInsert) {
      return "INSERT";
    }
    Stream<String> inputNames = index.findInputColumns().stream().map(ColumnDefinition::name);
    String names =
        Stream.concat(inputNames, needsAssignedKey() ? table.streamRowidNames() : Stream.empty())
            .map(SqlText::quoteIdentifier)
            .collect(Collectors.joining(","));
    return names.isEmpty() ? "UPDATE" : "UPDATE OF " + names;
  }

  private boolean isKeyReplacedByDefault() {
    return table.definition().getConstraints(Constraint.Kind.PRIMARY_KEY).stream()
        .anyMatch(constraint -> constraint.conflictAction().equals("replace"));
  }
}
