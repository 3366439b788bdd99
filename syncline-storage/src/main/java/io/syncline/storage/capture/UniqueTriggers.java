package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.capture.CandidateTable.ACTION;
import static io.syncline.storage.capture.CandidateTable.ID;
import static io.syncline.storage.capture.CandidateTable.IS_UPDATE;
import static io.syncline.storage.capture.CandidateTable.PHASE;
import static io.syncline.storage.capture.CandidateTable.VIOLATION;
import static io.syncline.storage.capture.CapturedTable.joinTerms;

import io.syncline.core.Text;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates the triggers that enforce a table's UNIQUE constraints on local writes.
 *
 * <p>A BEFORE trigger can still skip the row, but knows neither its final values nor whether an
 * upsert or another constraint will stop it. An AFTER trigger knows both. So the BEFORE trigger
 * acts only on a row that would otherwise be stored, and the AFTER trigger handles every duplicate
 * that was. Both first look for any duplicate, and only then run the table's shared check.
 *
 * <p>A trigger cannot read the statement's conflict clause, but its own statements inherit it. The
 * check therefore inserts a conflicting row into a one-row <i>probe</i> table: OR ABORT, OR FAIL
 * and OR ROLLBACK raise an error, OR IGNORE changes no row, and OR REPLACE changes one.
 */
final class UniqueTriggers {
  private static final int PHASE_AFTER = 0;
  private static final int PHASE_BEFORE = 1;

  /** Before an insert whose key is either unassigned or that of the existing row -1. */
  private static final int PHASE_BEFORE_AMBIGUOUS = 2;

  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final CandidateTable candidate;
  private final UniqueActions actions;

  /** Takes {@code indexes}, at least one, in the order in which SQLite would check them. */
  UniqueTriggers(CapturedTable table, List<UniqueIndex> indexes) {
    this.table = table;
    this.indexes = indexes;
    candidate = new CandidateTable(table, indexes);
    actions = new UniqueActions(table, indexes, candidate.getName());
  }

  /** Returns whether the BEFORE triggers must fire after those of {@link AssignedKeys}. */
  boolean needsAssignedKey() {
    return candidate.isKeyIndexed();
  }

  List<String> createTables() {
    List<String> statements = new ArrayList<>(actions.createTables());
    statements.add(candidate.createTable());
    return statements;
  }

  /** Returns the BEFORE triggers in firing order, and the triggers of the helper tables. */
  List<String> createBeforeTriggers() {
    List<String> triggers = new ArrayList<>(actions.createHelperTriggers());
    triggers.add(createCheckTrigger());
    String hasDuplicate =
        createDuplicateTest(
            index ->
                needsCandidate(index)
                    ? index.selectDuplicates(candidate.getName(), "n." + ID + "=1")
                    : index.selectDuplicatesOfNew());
    for (boolean isInsert : List.of(true, false)) {
      String event = "BEFORE " + getEvent(isInsert);
      String name = isInsert ? "unique_insert" : "unique_update";
      if (indexes.stream().anyMatch(this::needsCandidate)) {
        List<String> store = List.of(candidate.storeIndexedValues(isInsert));
        triggers.add(
            table.createTrigger(name + "_store", event, AssignedKeys.IS_NOT_MARKER, store));
      }
      List<String> body = startCheck(isInsert, true);
      body.add(
          Text.format(
              "SELECT RAISE(IGNORE) FROM %s WHERE %s='ignore'", candidate.getName(), ACTION));
      body.add(actions.deleteReplacedRows());
      String condition =
          String.join(" AND ", AssignedKeys.IS_NOT_MARKER, hasDuplicate, createNotNullTest());
      triggers.add(table.createTrigger(name, event, condition, body));
    }
    return triggers;
  }

  /** Returns the AFTER triggers, which must fire before the application's. */
  List<String> createAfterTriggers(boolean hasUserTriggers) {
    List<String> triggers = new ArrayList<>();
    String hasDuplicate =
        createDuplicateTest(
            index ->
                index.isPlain()
                    ? index.selectDuplicatesOfNew()
                    : index.selectDuplicates(table.getQuotedName(), table.matchKey("n", "NEW")));
    for (boolean isInsert : List.of(true, false)) {
      List<String> body = startCheck(isInsert, false);
      body.add(actions.raiseError(ACTION + "<>'replace'"));
      body.add(actions.deleteReplacedRows());
      String name = isInsert ? "unique_inserted" : "unique_updated";
      triggers.add(table.createTrigger(name, "AFTER " + getEvent(isInsert), hasDuplicate, body));
    }
    if (hasUserTriggers) {
      triggers.addAll(actions.createSkipTriggers());
    }
    return triggers;
  }

  private List<String> startCheck(boolean isInsert, boolean isBefore) {
    String phase = Integer.toString(isBefore ? PHASE_BEFORE : PHASE_AFTER);
    if (isBefore && isInsert && table.rowidKind() == RowidKind.KEY) {
      phase =
          Text.format("iif(%s,%d,%d)", createKeyTest("NEW"), PHASE_BEFORE_AMBIGUOUS, PHASE_BEFORE);
    }
    List<String> body = new ArrayList<>();
    if (!isInsert) {
      body.add(candidate.storeOldValues());
    }
    String state = Text.format("%s=%s,%s=%d", PHASE, phase, IS_UPDATE, isInsert ? 0 : 1);
    body.add(candidate.storeNewValues(isBefore && isInsert, state));
    return body;
  }

  /** The check sets the candidate's violation and action, and lists the rows to replace. */
  private String createCheckTrigger() {
    StringBuilder violationCases = new StringBuilder();
    StringBuilder actionCases = new StringBuilder();
    List<String> probes = new ArrayList<>();
    List<String> replacements = new ArrayList<>();
    for (UniqueIndex index : indexes) {
      String action = index.constraint().conflictAction();
      violationCases.append(
          Text.format(" WHEN EXISTS(%s) THEN %d", selectNewDuplicates(index, "1"), index.number()));
      actionCases.append(Text.format(" WHEN %d THEN '%s'", index.number(), action));
      // Without a conflict clause, ABORT is left to the AFTER trigger, whose message is exact.
      // A declared FAIL would keep the row that an AFTER trigger finds.
      String phaseTest = action.equals("fail") ? PHASE + "<>" + PHASE_AFTER : "1";
      probes.add(
          actions.insertProbe(
              index,
              action.equals("abort") ? "ignore" : action,
              Text.format("%s=%d AND %s", VIOLATION, index.number(), phaseTest)));
      String isReplaced =
          Text.format("n.%s='replace' AND n.%s<>%d", ACTION, PHASE, PHASE_BEFORE_AMBIGUOUS);
      replacements.add(actions.listReplacedRows(selectNewDuplicates(index, isReplaced)));
    }
    List<String> body = new ArrayList<>();
    body.add(
        candidate.updateState(
            Text.format(
                "%s=CASE WHEN %s<>%d AND NOT (%s) THEN 0%s ELSE 0 END",
                VIOLATION, PHASE, PHASE_AFTER, createStorableTest(), violationCases)));
    body.addAll(probes);
    body.add(actions.insertProbe(indexes.get(0), "ignore", VIOLATION));
    body.add(candidate.updateState(ACTION + "=changes()"));
    body.add(actions.insertProbe(indexes.get(0), "replace", VIOLATION));
    body.add(
        candidate.updateState(
            Text.format(
                "%1$s=iif(%2$s,CASE %1$s+changes() WHEN 0 THEN 'ignore' WHEN 2 THEN 'replace'"
                    + " ELSE CASE %2$s%3$s END END,NULL)",
                ACTION, VIOLATION, actionCases)));
    body.addAll(replacements);
    return Text.format(
        "CREATE TRIGGER %s AFTER UPDATE OF %s ON %s BEGIN %s; END",
        table.getObjectName("unique_check"), PHASE, candidate.getName(), String.join("; ", body));
  }

  /** A row that keeps its value stays editable even if a merge has duplicated that value. */
  private String selectNewDuplicates(UniqueIndex index, String condition) {
    return index.selectDuplicates(
        candidate.getName(),
        Text.format(
            "n.%1$s=1 AND %2$s AND NOT EXISTS(SELECT 1 FROM %3$s AS o WHERE o.%1$s=2 AND n.%4$s AND %5$s)",
            ID, condition, candidate.getName(), IS_UPDATE, index.matchRows("o", "n")));
  }

  /** Returns the condition that neither a CHECK nor the primary key stops the candidate. */
  private String createStorableTest() {
    String name = candidate.getName();
    if (hasAction("ignore", "fail") && isKeyReplacedByDefault()) {
      return candidate.createCheckTest(name);
    }
    return Text.format(
        "%s AND (NOT %s OR %s AND EXISTS(SELECT 1 FROM %s AS o WHERE o.%s=2 AND %s))",
        candidate.createCheckTest(name),
        createKeyTest(name),
        IS_UPDATE,
        name,
        ID,
        table.matchKey("o", name));
  }

  private String createKeyTest(String alias) {
    return Text.format(
        "EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
        table.getQuotedName(), table.matchKey("t", alias));
  }

  private String createNotNullTest() {
    Stream<String> terms =
        table.definition().columns().stream()
            .filter(column -> column.hasConstraint(Constraint.Kind.NOT_NULL))
            .filter(column -> !column.hasConstraint(Constraint.Kind.GENERATED))
            .map(column -> "NEW." + quoteIdentifier(column.name()) + " NOTNULL");
    return joinTerms("AND", Stream.concat(Stream.of("1"), terms).toList());
  }

  private String createDuplicateTest(Function<UniqueIndex, String> selectDuplicates) {
    return joinTerms(
        "OR", indexes.stream().map(selectDuplicates).map(sql -> "EXISTS(" + sql + ")").toList());
  }

  private String getEvent(boolean isInsert) {
    if (isInsert) {
      return "INSERT";
    }
    Stream<String> inputNames =
        indexes.stream()
            .flatMap(index -> index.findInputColumns().stream())
            .map(ColumnDefinition::name);
    String names =
        Stream.concat(inputNames, needsAssignedKey() ? table.streamRowidNames() : Stream.empty())
            .distinct()
            .map(SqlText::quoteIdentifier)
            .collect(Collectors.joining(","));
    return names.isEmpty() ? "UPDATE" : "UPDATE OF " + names;
  }

  /** SQLite computes a generated column of NEW only from columns that some trigger reads. */
  private boolean needsCandidate(UniqueIndex index) {
    List<ColumnDefinition> inputs = index.findInputColumns();
    return !inputs.isEmpty()
        && (!index.isPlain()
            || needsAssignedKey()
            || inputs.stream().anyMatch(input -> input.hasConstraint(Constraint.Kind.GENERATED)));
  }

  private boolean hasAction(String... conflictActions) {
    return indexes.stream()
        .anyMatch(index -> List.of(conflictActions).contains(index.constraint().conflictAction()));
  }

  private boolean isKeyReplacedByDefault() {
    return table.definition().getConstraints(Constraint.Kind.PRIMARY_KEY).stream()
        .anyMatch(constraint -> constraint.conflictAction().equals("replace"));
  }
}
