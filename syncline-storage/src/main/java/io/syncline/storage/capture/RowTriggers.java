package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.capture.CapturedTable.joinTerms;
import static io.syncline.storage.capture.CapturedTable.qualifyColumn;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates the triggers that append one table's writes to the outbox. See {@link
 * OutboxRecordKind}.
 */
final class RowTriggers {
  /** The size of the running update's cells. Only a large cell or key consults it. */
  static final String CREATE_UPDATE_SIZE_VIEW =
      SqlText.joinLines(
          Text.format(
              """
      CREATE VIEW %1$supdate_size AS SELECT sum(length(CAST(v0 AS BLOB))) FROM %2$s
      WHERE %3$s = %4$d AND sequence > (
        SELECT sequence FROM %2$s WHERE %5$s ORDER BY sequence DESC LIMIT 1)""",
              Capture.NAME_PREFIX,
              OutboxSql.TABLE,
              OutboxRecordKind.KIND_SQL,
              OutboxRecordKind.CELL.code,
              OutboxRecordKind.IS_START_SQL));

  /** A block of row clocks must hold several keys, or the root block repeats every one. */
  private static final int MAX_KEY_BYTES = 100 << 10;

  private static final int MAX_UNCHECKED_CELL_BYTES = 512;
  private static final String RAISE_TOO_LARGE =
      Text.format(
          "SELECT RAISE(ABORT,'an edit is limited to %d MiB') WHERE ",
          Capture.MAX_EDIT_BYTES >> 20);

  private final CapturedTable table;
  private final List<Column> keyColumns;
  private final String isKeyChanged;

  /** Selects the written row as {@code t}. OLD is stale if a BEFORE trigger has changed the row. */
  private final String storedRowClauses;

  RowTriggers(CapturedTable table) {
    this.table = table;
    keyColumns = table.table().getKeyColumns();
    isKeyChanged = createKeyChangeTest("NEW");
    storedRowClauses =
        Text.format(
            "FROM %s AS t WHERE %s",
            table.getQuotedName(),
            table
                .findHiddenRowidName()
                .map(rowid -> Text.format("t.%1$s=OLD.%1$s", rowid))
                .orElseGet(() -> table.matchKey("t", "OLD")));
  }

  /** Returns the BEFORE triggers in firing order. */
  List<String> createStartTriggers() {
    List<String> triggers = new ArrayList<>();
    triggers.add(createInsertStartTrigger());
    if (table.rowidKind() == RowidKind.HIDDEN || table.table().hasAmbiguousKey()) {
      triggers.add(createStaleKeyTrigger("update_stale_key", "BEFORE UPDATE"));
      triggers.add(createStaleKeyTrigger("delete_stale_key", "BEFORE DELETE"));
    }
    triggers.add(
        table.createTrigger(
            "delete_start",
            "BEFORE DELETE",
            "",
            concatenateLists(
                appendStart(OutboxRecordKind.DELETE_START, "OLD", ""),
                DisplacedRowRecord.createDeleteAppends(table))));
    table
        .findHiddenRowidName()
        .ifPresent(
            rowid ->
                triggers.add(
                    table.createTrigger(
                        "rowid_change",
                        "BEFORE UPDATE OF " + listNames(table.streamRowidNames()),
                        Text.format("NEW.%1$s <> OLD.%1$s", rowid),
                        appendRowidConflict(rowid))));
    List<String> keyChange = new ArrayList<>(appendStart(OutboxRecordKind.DELETE_START, "OLD", ""));
    keyChange.addAll(appendInsertStart(table.getKeyValues("NEW"), table.getCellValues("t")));
    triggers.add(
        table.createTrigger("key_start", "BEFORE " + getKeyUpdateEvent(), isKeyChanged, keyChange));
    triggers.add(
        table.createTrigger(
            "update_start",
            "BEFORE UPDATE",
            "NOT " + isKeyChanged,
            appendStart(OutboxRecordKind.UPDATE_START, "NEW", "")));
    for (Column column : table.table().getCellColumns()) {
      if (!keyColumns.contains(column)) {
        triggers.add(createCellTrigger(column));
      } else if (column.affinity() == Affinity.BLOB) {
        triggers.add(createZeroKeyTrigger(column));
      }
    }
    if (table.rowidKind() != RowidKind.KEY) {
      triggers.add(createLargeKeyTrigger());
    }
    return triggers;
  }

  /** Starts without an end make the reconciler compare the rows under both keys. */
  private String createStaleKeyTrigger(String purpose, String event) {
    return table.createTrigger(
        purpose,
        event,
        selectFromStoredRow(createKeyChangeTest("t")),
        concatenateLists(
            appendStart(OutboxRecordKind.DELETE_START, "t", storedRowClauses),
            appendStart(OutboxRecordKind.DELETE_START, "OLD", "")));
  }

  private String createLargeKeyTrigger() {
    String keySize = createKeySizeExpression();
    return table.createTrigger(
        "large_key",
        "BEFORE UPDATE",
        keySize + ">" + MAX_UNCHECKED_CELL_BYTES,
        List.of(
            RAISE_TOO_LARGE
                + Text.format(
                    "%s+(SELECT * FROM %supdate_size)>%d",
                    keySize, Capture.NAME_PREFIX, Capture.MAX_EDIT_BYTES)));
  }

  /** The canonical encoding can double a key's size. */
  private String createKeySizeExpression() {
    return "2*"
        + joinTerms(
            "+",
            table.getKeyValues("NEW").stream().map(RowTriggers::createSizeExpression).toList());
  }

  private String selectFromStoredRow(String expression) {
    return "(SELECT " + expression + " " + storedRowClauses + ")";
  }

  /** Returns the AFTER triggers. */
  List<String> createEndTriggers() {
    List<String> insertEnd =
        createAppends(
            OutboxRecordKind.INSERT_END,
            concatenateLists(table.getKeyValues("NEW"), table.getCellValues("NEW")),
            "");
    List<String> deleteEnd =
        createAppends(OutboxRecordKind.DELETE_END, table.getKeyValues("OLD"), "");
    List<String> updateEnd =
        createAppends(OutboxRecordKind.UPDATE_END, table.getKeyValues("NEW"), "");
    return List.of(
        table.createTrigger("insert_end", "AFTER INSERT", "", insertEnd),
        table.createTrigger("delete_end", "AFTER DELETE", "", deleteEnd),
        table.createTrigger("update_end", "AFTER UPDATE", "NOT " + isKeyChanged, updateEnd),
        table.createTrigger(
            "key_end",
            "AFTER " + getKeyUpdateEvent(),
            isKeyChanged,
            concatenateLists(deleteEnd, insertEnd)));
  }

  private String createInsertStartTrigger() {
    if (table.rowidKind() == RowidKind.KEY) {
      AssignedKeys keys = new AssignedKeys(table);
      return table.createTrigger(
          "insert_start",
          "BEFORE INSERT",
          AssignedKeys.IS_NOT_MARKER,
          appendInsertStart(
              List.of(keys.getFinalKey(), keys.getAssignmentTest()), listAbbreviatedPriorValues()));
    }
    List<String> body = new ArrayList<>();
    table.findHiddenRowidName().ifPresent(rowid -> body.addAll(appendRowidConflict(rowid)));
    body.addAll(appendInsertStart(table.getKeyValues("NEW"), listAbbreviatedPriorValues()));
    return table.createTrigger("insert_start", "BEFORE INSERT", "", body);
  }

  /**
   * Every connection parses these expressions, so columns for numbers have none. An added column
   * stays whole too, because an old application's REPLACE is undone from this record.
   */
  private List<String> listAbbreviatedPriorValues() {
    return table.table().getCellColumns().stream()
        .map(
            column ->
                column.affinity() == Affinity.INTEGER
                        || column.affinity() == Affinity.REAL
                        || (table.table().isAddedColumn(column) && column.derivation() == null)
                    ? qualifyColumn("t", column)
                    : ValueDigests.formatPriorValue(
                        qualifyColumn("t", column), qualifyColumn("NEW", column)))
        .toList();
  }

  private List<String> appendInsertStart(List<String> keyValues, List<String> priorValues) {
    List<String> body = new ArrayList<>();
    for (Column column : keyColumns) {
      if (canStoreIntegralReal(column)) {
        body.add(
            Text.format(
                "SELECT RAISE(ABORT,'a key cannot be the real -2^63') WHERE %1$s=%2$d AND typeof(%1$s)='real'",
                qualifyColumn("NEW", column), Long.MIN_VALUE));
      }
    }
    List<String> sizes = new ArrayList<>();
    table.getCellValues("NEW").forEach(value -> sizes.add(createSizeExpression(value)));
    sizes.add(createKeySizeExpression());
    body.add(RAISE_TOO_LARGE + joinTerms("+", sizes) + ">" + Capture.MAX_EDIT_BYTES);
    if (table.rowidKind() != RowidKind.KEY) {
      body.add(
          Text.format(
              "SELECT RAISE(ABORT,'a key is limited to %d KiB; use a hash of it') WHERE %s>%d",
              MAX_KEY_BYTES >> 10, createKeySizeExpression(), 2 * MAX_KEY_BYTES));
    }
    body.addAll(
        createAppends(
            OutboxRecordKind.INSERT_START,
            concatenateLists(List.of("julianday()"), keyValues),
            ""));
    String priorRow =
        Text.format("FROM %s AS t WHERE %s", table.getQuotedName(), table.matchKey("t", "NEW"));
    body.addAll(createAppends(OutboxRecordKind.PRIOR_ROW, priorValues, priorRow));
    body.add(ReplaceDetector.detectReplace(table.getKeyConflictAction(), 2));
    return body;
  }

  /** Numeric affinity leaves one integral real unconverted, and peers would store an integer. */
  private boolean canStoreIntegralReal(Column keyColumn) {
    return table.rowidKind() != RowidKind.KEY
        && !table.table().hasAmbiguousKey()
        && (keyColumn.affinity() == Affinity.INTEGER || keyColumn.affinity() == Affinity.NUMERIC);
  }

  /**
   * REPLACE deletes the row that has the same hidden rowid without firing a trigger. An omitted
   * rowid reads as -1, so every insert makes the reconciler compare that row.
   */
  private List<String> appendRowidConflict(String rowid) {
    return appendStart(
        OutboxRecordKind.DELETE_START,
        "t",
        Text.format("FROM %1$s AS t WHERE t.%2$s = NEW.%2$s", table.getQuotedName(), rowid));
  }

  /** One trigger per column keeps the cost of an update independent of the table's width. */
  private String createCellTrigger(Column column) {
    String newValue = qualifyColumn("NEW", column);
    String oldValue = qualifyColumn("OLD", column);
    String condition =
        createChangeTest(column, "NEW", "OLD")
            + " OR "
            + selectFromStoredRow(createChangeTest(column, "NEW", "t"));
    String operation = Long.toString(OutboxRecordKind.CELL.toOperation(column.id()));
    List<String> values = new ArrayList<>(List.of(newValue));
    if (table.hasConstraint(column, Constraint.Kind.NOT_NULL)
        && table.hasConstraint(column, Constraint.Kind.DEFAULT)) {
      // REPLACE turns NULL into the default after this trigger, so the reconciler reads the result.
      operation += "+(" + newValue + " ISNULL)"; // PRIOR_CELL
      values.set(0, "ifnull(" + newValue + "," + oldValue + ")");
    }
    if (column.affinity() == Affinity.BLOB) {
      condition += " OR " + createRealZeroTest(newValue);
      values.add(
          Text.format(
              "CASE WHEN %1$s=0 THEN (SELECT %2$s %3$s AND %2$s=0) END",
              newValue, qualifyColumn("t", column), storedRowClauses));
    }
    List<String> body = new ArrayList<>(List.of(OutboxSql.createInsert(operation, values, "")));
    // A scalar subquery, because IN would create a temporary table for each large cell.
    body.add(
        RAISE_TOO_LARGE
            + Text.format(
                "%1$s>'' AND length(CAST(%1$s AS BLOB))>%2$d AND (SELECT * FROM %3$supdate_size)>%4$d",
                newValue, MAX_UNCHECKED_CELL_BYTES, Capture.NAME_PREFIX, Capture.MAX_EDIT_BYTES));
    return table.createTrigger(
        "cell_" + column.id(),
        "BEFORE UPDATE OF " + quoteIdentifier(column.name()),
        condition,
        body);
  }

  /** SQL cannot see a key change from 0.0 to -0.0, so the reconciler compares the two. */
  private String createZeroKeyTrigger(Column column) {
    return table.createTrigger(
        "cell_" + column.id(),
        "BEFORE UPDATE OF " + quoteIdentifier(column.name()),
        createRealZeroTest(qualifyColumn("NEW", column)),
        OutboxSql.createAppends(
            OutboxRecordKind.PRIOR_CELL, column.id(), List.of(qualifyColumn("OLD", column)), ""));
  }

  private static String createRealZeroTest(String value) {
    return Text.format("%1$s=0 AND typeof(%1$s)='real'", value);
  }

  String createKeyChangeTest(String alias) {
    return joinTerms(
        "OR", keyColumns.stream().map(column -> createChangeTest(column, alias, "OLD")).toList());
  }

  /** Plain IS NOT misses changes that a collation ignores, and 1 against 1.0. */
  private String createChangeTest(Column column, String alias, String otherAlias) {
    boolean hasOneNumericType =
        column.affinity() == Affinity.TEXT
            || column.affinity() == Affinity.REAL
            || (table.rowidKind() == RowidKind.KEY && keyColumns.contains(column));
    return Text.format(
        "%1$s IS NOT %2$s COLLATE BINARY"
            + (hasOneNumericType ? "" : " OR typeof(%1$s)<>typeof(%2$s)"),
        qualifyColumn(alias, column),
        qualifyColumn(otherAlias, column));
  }

  /** Only text and blobs sort after ''. The test avoids converting numbers to text. */
  private static String createSizeExpression(String value) {
    return Text.format("iif(%1$s>'',length(CAST(%1$s AS BLOB)),0)", value);
  }

  private String getKeyUpdateEvent() {
    Stream<String> rowidNames =
        table.rowidKind() == RowidKind.KEY ? table.streamRowidNames() : Stream.empty();
    return "UPDATE OF "
        + listNames(Stream.concat(keyColumns.stream().map(Column::name), rowidNames));
  }

  private List<String> appendStart(OutboxRecordKind kind, String qualifier, String clauses) {
    return createAppends(
        kind, concatenateLists(List.of("julianday()"), table.getKeyValues(qualifier)), clauses);
  }

  private List<String> createAppends(OutboxRecordKind kind, List<String> values, String clauses) {
    return OutboxSql.createAppends(kind, table.getId(), values, clauses);
  }

  private static String listNames(Stream<String> names) {
    return names.map(name -> quoteIdentifier(name)).collect(Collectors.joining(","));
  }

  private static List<String> concatenateLists(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
