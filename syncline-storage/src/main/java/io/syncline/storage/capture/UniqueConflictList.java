package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Generates the helper table and the triggers that list the rows whose UNIQUE values a write is
 * about to take, and that capture their deletion: REPLACE fires no DELETE trigger.
 *
 * <p>Listing a row appends the start of its DELETE to the outbox. An AFTER trigger appends the end
 * if the row is gone. If that trigger is skipped, the start makes the reconciler examine the row.
 */
final class UniqueConflictList {
  /** The name of the enforcing index, or NULL for a row that is listed only for capture. */
  static final String INDEX_NAME = "_syncline_index_name";

  /** Matches the names of the triggers that list the rows which conflict under one index. */
  static final String LISTING_TRIGGER_GLOB = Capture.NAME_PREFIX + "*_conflict_[0-9]*";

  private final CapturedTable table;
  private final List<UniqueIndex> indexes;
  private final CandidateTable candidate;
  private final String name;

  UniqueConflictList(CapturedTable table, List<UniqueIndex> indexes, CandidateTable candidate) {
    this.table = table;
    this.indexes = indexes;
    this.candidate = candidate;
    name = table.getObjectName("conflict");
  }

  String getName() {
    return name;
  }

  String createTable() {
    return Text.format("CREATE TABLE %s(%s,%s)", name, INDEX_NAME, table.listHelperKeyNames());
  }

  /** Returns the condition that a listed row {@code listed} satisfies {@code condition}. */
  String createListTest(String condition) {
    return Text.format("EXISTS(SELECT 1 FROM %s AS listed WHERE %s)", name, condition);
  }

  /** Returns the condition that the write conflicts under one of {@code selected}. */
  String createConflictTest(List<UniqueIndex> selected) {
    return createListTest(matchIndexNames(selected));
  }

  /** Returns the condition that the row {@code listed} also conflicts under {@code index}. */
  String matchRowListedUnder(UniqueIndex index) {
    return Text.format(
        "EXISTS(SELECT 1 FROM %s WHERE %s AND (%s)=(%s))",
        name,
        matchIndexNames(List.of(index)),
        table.listHelperKeyNames(),
        String.join(",", table.getHelperKeyValues("listed")));
  }

  /**
   * Returns the condition that the row with an INSERT's key matches under {@code index}. The list
   * omits that row.
   */
  String createKeyRowMatchTest(UniqueIndex index) {
    return "EXISTS(" + selectMatches(index, true, "1", table.matchKey("t", "NEW")) + ")";
  }

  /**
   * Returns the condition that an enforcing index of {@code selected} finds the row {@code listed}.
   */
  String matchEnforcedRow(List<UniqueIndex> selected) {
    return matchIndexNames(selected.stream().filter(UniqueIndex::hasEnforcingIndex).toList())
        + " AND NOT "
        + createExemptionTest(
            INDEX_NAME, List.of(table.getHelperKeyValues("listed"), table.getKeyValues("NEW")));
  }

  /** Returns the condition that the index {@code indexNameSql} exempts one of {@code keys}. */
  String createExemptionTest(String indexNameSql, List<List<String>> keys) {
    return Text.format(
        "EXISTS(SELECT 1 FROM %s WHERE index_name=%s AND token IN (%s,'%s'))",
        ExemptionWriter.EXEMPT_TABLE,
        indexNameSql,
        keys.stream()
            .map(key -> KeyTokens.formatExpression(table, key))
            .collect(Collectors.joining(",")),
        KeyTokens.WILDCARD_TOKEN);
  }

  String createFreeKeyTest(boolean isInsert) {
    String isAbsent =
        Text.format(
            "NOT EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
            table.getQuotedName(), table.matchKey("t", "NEW"));
    return isInsert ? isAbsent : "(" + table.matchKey("OLD", "NEW") + " OR " + isAbsent + ")";
  }

  static String matchIndexNames(List<UniqueIndex> selected) {
    return selected.stream()
        .map(index -> quoteString(index.getEnforcingIndexName()))
        .collect(Collectors.joining(",", INDEX_NAME + " IN (", ")"));
  }

  /** Returns, in firing order, the BEFORE triggers that fill the list. */
  List<String> createBeforeTriggers(boolean isInsert) {
    List<String> triggers = new ArrayList<>();
    List<String> reset = new ArrayList<>(List.of("DELETE FROM " + name + " WHERE 1"));
    if (indexes.stream().anyMatch(candidate::isNeededBy)) {
      reset.addAll(candidate.storeIndexedValues(isInsert));
    }
    triggers.add(createBeforeTrigger("conflict_reset", isInsert, "1", reset));
    indexes.forEach(index -> triggers.add(createListingTrigger(index, isInsert)));
    List<String> conditions =
        indexes.stream()
            .flatMap(index -> listUnpredictableCases(index, isInsert).stream())
            .distinct()
            .toList();
    if (!conditions.isEmpty()) {
      triggers.add(
          createBeforeTrigger(
              "conflict_any",
              isInsert,
              CapturedTable.joinTerms("OR", conditions),
              List.of(
                  Text.format(
                      "INSERT INTO %s SELECT NULL,%s FROM %s AS t",
                      name, String.join(",", table.getKeyValues("t")), table.getQuotedName()))));
    }
    return triggers;
  }

  private String createListingTrigger(UniqueIndex index, boolean isInsert) {
    String indexName = quoteString(index.getEnforcingIndexName());
    String isOtherRow = "NOT " + table.matchKey("t", isInsert ? "NEW" : "OLD");
    String condition = "";
    if (!isInsert) {
      // A duplicate that keeps its value stays editable. Under a new key it is no longer exempt.
      String isValueChanged = createChangeTest(index);
      condition =
          Text.format(
              "(%s OR %s) AND ", isValueChanged, new RowTriggers(table).createKeyChangeTest("NEW"));
      indexName = Text.format("CASE WHEN %s THEN %s END", isValueChanged, indexName);
    } else if (table.rowidKind() == CapturedTable.RowidKind.KEY) {
      isOtherRow = "(" + isOtherRow + " OR " + new AssignedKeys(table).getAssignmentTest() + ")";
      if (candidate.isKeyIndexed() && candidate.isNeededBy(index)) {
        indexName = Text.format("CASE n.%s WHEN 1 THEN %s END", CandidateTable.ID, indexName);
      }
    }
    String results = indexName + "," + String.join(",", table.getKeyValues("t"));
    return createBeforeTrigger(
        "conflict_" + index.number(),
        isInsert,
        condition + "EXISTS(" + selectMatches(index, isInsert, "1", isOtherRow) + ")",
        List.of("INSERT INTO " + name + " " + selectMatches(index, isInsert, results, isOtherRow)));
  }

  /**
   * Returns the conditions under which a BEFORE trigger cannot know the indexed values: REPLACE
   * substitutes a default later, or another BEFORE trigger has changed a column that the UPDATE may
   * not assign.
   */
  private List<String> listUnpredictableCases(UniqueIndex index, boolean isInsert) {
    List<ColumnDefinition> inputs = index.findInputColumns();
    List<ColumnDefinition> storedInputs =
        inputs.stream().filter(input -> !input.hasConstraint(Constraint.Kind.GENERATED)).toList();
    List<String> conditions = new ArrayList<>();
    for (ColumnDefinition input : storedInputs) {
      if (CandidateTable.getNullReplacement(input).stream()
          .anyMatch(
              token ->
                  storedInputs.size() < inputs.size()
                      || token.matchesAny("random", "randomblob"))) {
        conditions.add("NEW." + quoteIdentifier(input.name()) + " ISNULL");
      }
    }
    if (!isInsert && storedInputs.size() > 1) {
      List<String> changeTests =
          storedInputs.stream()
              .map(
                  input ->
                      Text.format(
                          "+t.%1$s IS NOT OLD.%1$s COLLATE BINARY", quoteIdentifier(input.name())))
              .toList();
      conditions.add(
          Text.format(
              "EXISTS(SELECT 1 FROM %s AS t WHERE %s AND %s)",
              table.getQuotedName(),
              table.matchKey("t", "OLD"),
              CapturedTable.joinTerms("OR", changeTests)));
    }
    return conditions;
  }

  /** Returns the triggers that append to the outbox. They precede the other AFTER triggers. */
  List<String> createCaptureTriggers() {
    List<String> key = table.getHelperKeyValues("NEW");
    List<String> start = new ArrayList<>(OutboxSql.createConflictStart(table.getId(), key));
    start.add(ReplaceDetector.detectReplace("abort", 1));
    List<String> end =
        new ArrayList<>(
            OutboxSql.createAppends(OutboxRecordKind.DELETE_END, table.getId(), key, ""));
    end.add(removeRow(key)); // Several constraints can have listed it.
    List<String> markDeleted =
        List.of(
            Text.format(
                "UPDATE %s SET %s=NULL WHERE NOT EXISTS(SELECT 1 FROM %s AS t WHERE %s)",
                name, INDEX_NAME, table.getQuotedName(), table.matchHelperKey("t", name)));
    return List.of(
        table.createHelperTrigger("conflict_start", "AFTER INSERT", name, start),
        table.createHelperTrigger("conflict_end", "AFTER UPDATE", name, end),
        createAfterTrigger("conflict_deleted", true, createListTest("1"), markDeleted),
        createAfterTrigger("conflict_deleted", false, createListTest("1"), markDeleted),
        table.createTrigger(
            "conflict_captured",
            "AFTER DELETE",
            createListTest("1"),
            List.of(removeRow(table.getKeyValues("OLD")))));
  }

  private String removeRow(List<String> key) {
    return Text.format(
        "DELETE FROM %s WHERE (%s)=(%s)", name, table.listHelperKeyNames(), String.join(",", key));
  }

  /** All triggers that use the list have the same events, so none sees that of an earlier write. */
  String createBeforeTrigger(
      String purpose, boolean isInsert, String condition, List<String> body) {
    boolean seesMarker = isInsert && table.rowidKind() == CapturedTable.RowidKind.KEY;
    return createTrigger(
        purpose,
        "BEFORE ",
        isInsert,
        seesMarker ? AssignedKeys.IS_NOT_MARKER + " AND " + condition : condition,
        body);
  }

  String createAfterTrigger(String purpose, boolean isInsert, String condition, List<String> body) {
    return createTrigger(purpose, "AFTER ", isInsert, condition, body);
  }

  private String createTrigger(
      String purpose, String timing, boolean isInsert, String condition, List<String> body) {
    return table.createTrigger(
        purpose + (isInsert ? "_insert" : "_update"),
        timing + (isInsert ? "INSERT" : table.formatUpdateEvent(indexes)),
        condition,
        body);
  }

  private String createChangeTest(UniqueIndex index) {
    return candidate.isNeededBy(index)
        ? Text.format(
            "NOT EXISTS(SELECT 1 FROM %1$s AS n,%1$s AS o WHERE n.%2$s=1 AND o.%2$s=2 AND %3$s)",
            candidate.getName(), CandidateTable.ID, index.matchRows("o", "n"))
        : "(" + index.matchNewRow("OLD") + ") IS NOT 1";
  }

  /** Returns a query on the rows {@code t} that have the new row's indexed values. */
  private String selectMatches(
      UniqueIndex index, boolean isInsert, String results, String condition) {
    String rows = isInsert && candidate.isKeyIndexed() ? "<=2 AND " : "=1 AND ";
    return candidate.isNeededBy(index)
        ? index.selectMatches(
            results, candidate.getName(), "n." + CandidateTable.ID + rows + condition)
        : Text.format(
            "SELECT %s FROM %s AS t WHERE %s AND %s",
            results, table.getQuotedName(), condition, index.matchNewRow("t"));
  }
}
