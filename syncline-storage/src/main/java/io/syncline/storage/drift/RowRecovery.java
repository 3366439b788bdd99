package io.syncline.storage.drift;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.Delivery;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.Affinities;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes to one table that capture missed, and records them as edits.
 *
 * <p>A difference from {@link ExpectedRows} is an edit only if the reference has the same writes as
 * the site, and no DDL explains it. Otherwise the replicated value stays, and a local_* table keeps
 * the local row.
 */
final class RowRecovery {
  private static final String STALE_COPY_REASON =
      "the table can have been copied before another site's write or a migration was merged";
  private static final String CONVERTED_KEY_REASON =
      "a change of the key's type can have given them other keys";
  private static final String PENDING_STATEMENT_REASON =
      "a statement of a migration has replaced their values in the reference";

  private final Context context;
  private final Database database;
  private final Table table;
  private final TableRestoration.Loss loss;
  private final @Nullable Table referenceTable;
  private final TableRows rows;
  private final ExpectedRows expectedRows;
  private final RowCopies supersededRows;
  private final RowCopies oversizedRows;
  private final RowCopies unverifiedRows;
  private final Map<Integer, RowCopies> absentRowsByStatement = new TreeMap<>();
  private final Set<String> unverifiedReasons = new LinkedHashSet<>();
  private final StaleCopyDetector staleCopyDetector;
  private final boolean hasRowidKey;
  private SuspectedLoss suspectedLoss;
  private boolean hadCaptureGap;
  private boolean isRecreated;
  private boolean needsDecision;
  private long editCount;
  private long unverifiedCellCount;

  /** What the tables of one repair share. */
  record Context(
      Database database,
      int siteId,
      Outbox outbox,
      UnsealedRows unsealedRows,
      OutboxWriteRemover removedWrites,
      DeferredValues deferredValues,
      ReferenceReplica reference,
      ReferenceDivergence divergence,
      RepairReport report) {}

  RowRecovery(Context context, Table table, TableRestoration.Loss loss) {
    this.context = context;
    this.table = table;
    this.loss = loss;
    database = context.database;
    referenceTable = context.reference.findTable(table.getId());
    rows = new TableRows(database, table);
    expectedRows = new ExpectedRows(context, table);
    suspectedLoss = new SuspectedLoss(table, SuspectedLoss.Cause.NONE, 0);
    staleCopyDetector =
        new StaleCopyDetector(context.siteId, table, context.reference.getMigrations());
    hasRowidKey = TableInfo.readTable(database, table.getName()).hasRowidAlias();
    supersededRows = new RowCopies(database, table, "local_superseded_");
    oversizedRows = new RowCopies(database, table, "local_oversized_");
    unverifiedRows = new RowCopies(database, table, "local_unverified_");
  }

  /** Examines every row of a table that lost its capture or its definition. */
  void recoverAllRows(SuspectedLoss.Cause cause) {
    hadCaptureGap = true;
    isRecreated = cause.isRecreated();
    recoverRows(
        consumer -> {
          if (!cause.equals(SuspectedLoss.Cause.NONE) && !loss.isWholeTable()) {
            findSuspectedLoss(cause);
          }
          forEachKnownKey(consumer);
        });
  }

  /** Examines the rows whose keys {@code keySource} passes to its argument, each once. */
  void recoverRows(Consumer<Consumer<RowKey>> keySource) {
    try (rows;
        expectedRows) {
      if (referenceTable == null || !referenceTable.isDropped()) {
        keySource.accept(this::recoverRow);
      } else {
        keepDroppedTable();
      }
    }
    reportOutcome();
  }

  private void keepDroppedTable() {
    if (!loss.equals(TableRestoration.Loss.NONE) || context.removedWrites.containsTable(table)) {
      context.deferredValues.addColumns(table, List.of());
    }
    if (hadCaptureGap) {
      unverifiedRows.keepAllRows();
      unverifiedReasons.add("a later migration drops the table or changes its key");
      needsDecision = true;
    }
  }

  private void findSuspectedLoss(SuspectedLoss.Cause cause) {
    if (context.reference.isEmpty()) {
      if (loss.hasConvertedKey(table)) {
        throw new ReferenceNeededException(table.getName(), "the type of its key was changed");
      } else if (isRecreated
          && database.queryLong("SELECT 1 FROM " + quoteIdentifier(table.getName())) == 0) {
        expectedRows.forEachAbsentKey(
            rows,
            key -> {
              if (expectedRows.readRow(key).isVisible()) {
                throw new ReferenceNeededException(
                    table.getName(), "it was recreated without rows");
              }
            });
      }
      return;
    } else if (isRecreated) {
      expectedRows.forEachAbsentKey(rows, this::restoreConvertedKey);
    }
    suspectedLoss =
        new SuspectedLoss(table, cause, isRecreated && hasRowidKey ? findMaxReassignedKey() : 0);
    forEachKnownKey(
        key -> {
          ExpectedRows.Row row = expectedRows.readRow(key);
          if (hasRowidKey && rows.containsRow(key)) {
            staleCopyDetector.addPresentRow(row.getDatedState());
          }
          if (row.isVisible()
              && !context.reference.lacksPartitionOf(table, key)
              && context.removedWrites.findColumnIds(table, key).isEmpty()) {
            suspectedLoss.countRow(
                row,
                rows.findValues(key),
                (column, value) ->
                    loss.columns().contains(column)
                        || isConverted(column, row.findCell(column), value));
          }
        });
    if (suspectedLoss.isAmbiguous()) {
      unverifiedRows.keepAllRows();
      unverifiedReasons.add("the schema change explains the differences too");
      needsDecision = true;
    }
  }

  /** A table that is created empty assigns the keys from 1, which leaves few gaps. */
  private long findMaxReassignedKey() {
    return 2 * database.queryLong("SELECT count(*) FROM " + quoteIdentifier(table.getName()));
  }

  private void reportOutcome() {
    List<String> actions = context.report.actions();
    if (!suspectedLoss.describeLoss().isEmpty()) {
      actions.add(Text.format("restored %s of %s", suspectedLoss.describeLoss(), table.getName()));
    }
    if (hadCaptureGap || editCount > 0) {
      actions.add(Text.format("recorded %,d missed edits to %s", editCount, table.getName()));
    }
    if (supersededRows.getRowCount() > 0) {
      actions.add(
          Text.format(
              "%,d rows of %s have later writes from other sites, which win; %s keeps this site's values",
              supersededRows.getRowCount(), table.getName(), supersededRows.getName()));
    }
    reportUnverifiedRows();
    if (unverifiedCellCount > 0) {
      String problem =
          Text.format(
              "cannot verify %,d values of table %s: the reference lacks writes that this site has; sync both sites, then repair again with a newer reference",
              unverifiedCellCount, table.getName());
      if (hadCaptureGap) {
        throw new SynclineException(problem); // The drift is the only evidence of the gap.
      }
      context.report.problems().add(problem);
    }
  }

  private void reportUnverifiedRows() {
    List<String> messages = new ArrayList<>();
    if (unverifiedRows.getRowCount() > 0) {
      messages.add(
          Text.format(
              "cannot tell whether %,d rows of %s have missed writes: %s. %s keeps them as they were; sync, then repeat any intended write with `syncline sql`",
              unverifiedRows.getRowCount(),
              table.getName(),
              String.join("; ", unverifiedReasons),
              unverifiedRows.getName()));
    }
    for (RowCopies absentRows : absentRowsByStatement.values()) {
      messages.add(
          Text.format(
              "%1$s lists %2$,d restored rows that either the schema change or a DELETE had removed; to delete them on every site, pass this to `syncline sql`: DELETE FROM %3$s WHERE (%4$s) IN (SELECT %4$s FROM %5$s)",
              absentRows.getName(),
              absentRows.getRowCount(),
              quoteIdentifier(table.getName()),
              joinKeyNames(),
              quoteIdentifier(absentRows.getName())));
      context.report.problems().add(String.join(". ", messages));
      messages.clear();
    }
    if (!messages.isEmpty()) {
      (needsDecision ? context.report.problems() : context.report.actions())
          .add(String.join(". ", messages));
    }
  }

  private String joinKeyNames() {
    return table.getKeyColumns().stream()
        .map(column -> quoteIdentifier(column.name()))
        .collect(Collectors.joining(", "));
  }

  /** Passes the key of each row that satisfies the SQL {@code condition} to {@code consumer}. */
  static void forEachKey(
      Database source, Table table, String condition, Consumer<RowKey> consumer) {
    List<String> names =
        table.getKeyColumns().stream().map(column -> quoteIdentifier(column.name())).toList();
    source.forEachRow(
        Text.format(
            "SELECT %s FROM %s WHERE %s",
            String.join(", ", names),
            TableInfo.formatTableScan(source, table.getName()),
            condition),
        row ->
            consumer.accept(
                RowKey.of(
                    table, IntStream.range(0, names.size()).mapToObj(row::getValue).toList())));
  }

  /** Returns the size to which the capture triggers apply {@link Capture#MAX_EDIT_BYTES}. */
  static long countBytes(Collection<Value> values) {
    return values.stream()
        .mapToLong(value -> value instanceof Value.BytesValue bytes ? bytes.getBytes().length : 0)
        .sum();
  }

  private void forEachKnownKey(Consumer<RowKey> consumer) {
    forEachKey(database, table, "1", consumer);
    expectedRows.forEachAbsentKey(rows, consumer);
  }

  /** Gives {@code key} back to the row whose key a temporary change of type has converted. */
  private void restoreConvertedKey(RowKey key) {
    List<Column> columns = table.getKeyColumns();
    List<Value> values = KeyVersions.toStoredValues(table, key);
    String names = joinKeyNames();
    for (Affinity affinity : Affinity.values()) {
      List<Value> converted =
          IntStream.range(0, values.size())
              .mapToObj(index -> convertValue(columns.get(index), values.get(index), affinity))
              .toList();
      RowKey convertedKey = RowKey.of(table, converted);
      if (rows.containsRow(convertedKey)
          && expectedRows.readRow(key).isVisible()
          && !expectedRows.readRow(convertedKey).isVisible()) {
        database.execute(
            Text.format(
                "UPDATE %s SET (%s) = (%s) WHERE (%2$s) = (%3$s)",
                quoteIdentifier(table.getName()),
                names,
                String.join(", ", Collections.nCopies(values.size(), "?"))),
            Stream.concat(values.stream(), converted.stream()).toArray());
        return;
      }
    }
  }

  private void recoverRow(RowKey key) {
    if (context.reference.lacksPartitionOf(table, key)) {
      if (rows.containsRow(key)) {
        requireDecision(
            key,
            "headquarters has removed their partition from this site, so only a site that holds it can repeat a write");
      }
      return;
    }
    ExpectedRows.Row expected = expectedRows.readRow(key);
    List<Value> values = rows.findValues(key);
    Set<Integer> revertedIds = context.removedWrites.findColumnIds(table, key);
    boolean isRowReverted = revertedIds.contains(OutboxWriteRemover.ALL_COLUMNS);
    boolean isAmbiguous = revertedIds.contains(OutboxWriteRemover.AMBIGUOUS_MARKER);
    if (values != null
        && (isAmbiguous || revertedIds.contains(OutboxWriteRemover.INFERRED_MARKER))) {
      keepUnverifiedRow(key, "their writes were undone as part of a DROP TABLE");
      needsDecision |= isAmbiguous;
    }
    if (values != null && revertedIds.contains(OutboxWriteRemover.DEPENDENT_MARKER)) {
      requireDecision(
          key, "a later write can include the effect of a trigger that a DROP TABLE fired");
    }
    if (values != null && hadCaptureGap && hasWriteAfterCascade(expected, values, revertedIds)) {
      requireDecision(key, "they were written after a DROP TABLE had deleted or changed them");
    }
    if (expected.isReplaced()) {
      recoverReplacedRow(expected, values);
    } else if (values == null) {
      if (expected.isVisible()) {
        recoverAbsentRow(
            expected, loss.isWholeTable() || isRowReverted || suspectedLoss.hasLostRows());
        if (isRowReverted ? isAmbiguous : suspectedLoss.isAmbiguous()) {
          keepAbsentRow(key);
        }
      }
    } else if (expected.isVisible()) {
      recoverCells(
          expected,
          values,
          column ->
              isRowReverted
                  || revertedIds.contains(column.id())
                  || loss.columns().contains(column));
    } else if (isRowReverted || !tryRecordInsert(expected, values)) {
      rows.deleteRow(key);
    }
  }

  /** Returns whether undoing a cascade overwrites a value that neither it nor an edit wrote. */
  private boolean hasWriteAfterCascade(
      ExpectedRows.Row expected, List<Value> values, Set<Integer> revertedIds) {
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getCellColumns().get(index);
      Value value = values.get(index);
      if ((revertedIds.contains(OutboxWriteRemover.ALL_COLUMNS)
              || revertedIds.contains(column.id()))
          && !loss.columns().contains(column)
          && !(expected.isVisible() && value.equals(expected.findCell(column).value()))
          && !context.removedWrites.isRemovedValue(table, expected.getKey(), column.id(), value)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Keeps a copy of the row instead, and returns false, unless a statement has inserted it as it
   * is.
   */
  private boolean tryRecordInsert(ExpectedRows.Row expected, List<Value> values) {
    RowKey key = expected.getKey();
    if (mayBeStaleCopy()
        && staleCopyDetector.mayFollowCopy(expected.getDatedState().deleteTime())) {
      requireDecision(key, STALE_COPY_REASON);
      return false;
    }
    if (mayHaveConvertedKeys()) {
      requireDecision(key, CONVERTED_KEY_REASON);
      return false;
    }
    List<String> missingNames =
        loss.columns().stream()
            .filter(TableRestoration::needsPlaceholder)
            .map(Column::name)
            .toList();
    if (!missingNames.isEmpty()) {
      requireDecision(
          key, "new rows have no value of the NOT NULL column " + String.join(", ", missingNames));
      return false;
    }
    boolean isRecorded = tryRecordEdit(RowState.ofInsert(key, Timestamp.ZERO, createCells(values)));
    if (isRecorded && hasRowidKey) {
      context.report.tablesWithNewRowids().add(table.getName());
    }
    return isRecorded;
  }

  /**
   * Returns whether a row can be another replicated one, even a deleted one, with a new key. Only a
   * rowid keeps its value under another affinity, except REAL.
   */
  private boolean mayHaveConvertedKeys() {
    return loss.hasConvertedKey(table)
        && (!hasRowidKey
            || suspectedLoss.hasLostRows()
            || loss.affinitiesByColumn().get(table.getKeyColumns().get(0)) == Affinity.REAL);
  }

  /** A repair from the local rows takes them as they are. */
  private boolean mayBeStaleCopy() {
    return isRecreated && !context.reference.isEmpty();
  }

  /** The merge replaces the whole row, unless the site has merged and collected that write. */
  private void recoverReplacedRow(ExpectedRows.Row expected, @Nullable List<Value> values) {
    Delivery delivery = expected.findRowDelivery();
    if (values != null
        && hadCaptureGap
        && !(expected.isInReference() && expected.hasReferenceValues(values))) {
      if (expected.isReplacedByMigration()) {
        requireDecision(expected.getKey(), PENDING_STATEMENT_REASON);
      } else if (hasRowidKey && expected.isNewInReference()) {
        requireDecision(
            expected.getKey(),
            "another site has inserted a row with the same key, to which this site's references now lead");
      }
    }
    if (delivery == Delivery.DATED) {
      supersededRows.keepRow(expected.getKey());
    } else if (values != null && expected.isInReference()) {
      recoverCells(expected, values, loss.columns()::contains);
    } else if (values != null) {
      keepSupersededRow(expected.getKey(), delivery);
      rows.deleteRow(expected.getKey());
    } else if (expected.isInReference()) {
      recoverAbsentRow(expected, true);
      if (delivery == Delivery.UNKNOWN && !loss.isWholeTable()) {
        keepSupersededRow(expected.getKey(), delivery);
        unverifiedReasons.add("some were absent, and are restored");
      }
    }
  }

  private void recoverAbsentRow(ExpectedRows.Row expected, boolean isLost) {
    if (!isLost) {
      tryRecordEdit(RowState.ofDelete(expected.getKey(), Timestamp.ZERO));
      return;
    }
    List<Value> values =
        table.getCellColumns().stream().map(column -> requireValue(expected, column)).toList();
    rows.insertRow(RowState.ofInsert(expected.getKey(), Timestamp.ZERO, createCells(values)));
  }

  private void recoverCells(
      ExpectedRows.Row expected, List<Value> values, Predicate<Column> isLost) {
    RowKey key = expected.getKey();
    List<Cell> restoredCells = new ArrayList<>();
    List<Cell> editedCells = new ArrayList<>();
    List<Value> finalValues = new ArrayList<>(values);
    List<CellAction> actions = new ArrayList<>();
    for (Column column : table.getCellColumns()) {
      actions.add(
          isLost.test(column) ? CellAction.RESTORE : examineCell(expected, values, actions.size()));
    }
    if (actions.contains(CellAction.RESTORE_ROW)) {
      actions.replaceAll(action -> action == CellAction.NONE ? action : CellAction.RESTORE);
    }
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getCellColumns().get(index);
      CellAction action = actions.get(index);
      if (action == CellAction.RESTORE) {
        finalValues.set(index, requireValue(expected, column));
        restoredCells.add(new Cell(column.id(), Timestamp.ZERO, finalValues.get(index)));
      } else if (action == CellAction.RECORD) {
        editedCells.add(new Cell(column.id(), Timestamp.ZERO, values.get(index)));
      }
    }
    if (!restoredCells.isEmpty()) {
      rows.updateRow(key, restoredCells);
    }
    // Only an INSERT writes the spelling of an ambiguous key.
    boolean isKeyEdited =
        table.getKeyColumns().stream()
            .anyMatch(
                column -> editedCells.stream().anyMatch(cell -> cell.columnId() == column.id()));
    RowState change =
        isKeyEdited
            ? RowState.ofInsert(key, Timestamp.ZERO, createCells(finalValues))
            : RowState.ofUpdate(key, editedCells);
    if (!editedCells.isEmpty() && !tryRecordEdit(change)) {
      recoverCells(expected, finalValues, column -> true);
    }
  }

  /** Decides on the value at {@code index}, and copies the row if a missed write could be lost. */
  private CellAction examineCell(ExpectedRows.Row expected, List<Value> values, int index) {
    Column column = table.getCellColumns().get(index);
    ExpectedRows.ExpectedCell cell = expected.findCell(column);
    Value value = values.get(index);
    if (value.equals(cell.value())) {
      return CellAction.NONE;
    } else if (suspectedLoss.isLostValue(column, value)) {
      return CellAction.RESTORE;
    } else if (isConverted(column, cell, value)) {
      if (cell.value() == null || !loss.affinitiesByColumn().containsKey(column)) {
        keepUnverifiedRow(
            expected.getKey(), "a change of type explains the values of " + column.name());
      }
      return CellAction.RESTORE;
    }
    return switch (cell.relation()) {
      case SAME -> {
        if (mayHaveConvertedKeys()) {
          requireDecision(expected.getKey(), CONVERTED_KEY_REASON);
          yield CellAction.RESTORE_ROW;
        } else if (mayBeStaleCopy()
            && (expected.listWriteTimes(column).stream().anyMatch(staleCopyDetector::mayFollowCopy)
                || expected.precedesTransform(column, values, loss.columns()))) {
          requireDecision(expected.getKey(), STALE_COPY_REASON);
          yield CellAction.RESTORE_ROW;
        }
        yield CellAction.RECORD;
      }
      case LATER -> {
        if (hadCaptureGap && expected.isWrittenByMigration(column)) {
          requireDecision(expected.getKey(), PENDING_STATEMENT_REASON);
        }
        Delivery delivery = expected.findCellDelivery(column);
        keepSupersededRow(expected.getKey(), delivery);
        yield delivery == Delivery.DATED ? CellAction.NONE : CellAction.RESTORE;
      }
      case EARLIER -> {
        if (expected.listWriteTimes(column).stream().anyMatch(context.divergence::isRevoked)) {
          requireDecision(expected.getKey(), "only a revoked depot had their last write");
          yield CellAction.NONE;
        }
        unverifiedCellCount += context.reference.isEmpty() ? 0 : 1;
        yield context.reference.isEmpty() ? CellAction.RECORD : CellAction.NONE;
      }
      case MIGRATED -> {
        Optional<Boolean> isMatch = expected.matchesAfterMigration(column, values);
        if (isMatch.isEmpty()) {
          keepUnverifiedRow(
              expected.getKey(), "a later migration drops or replaces " + column.name());
          needsDecision |=
              hadCaptureGap
                  && context.divergence.isUsedByPendingStatement(
                      Objects.requireNonNull(referenceTable), column);
        }
        yield isMatch.orElse(true) ? CellAction.NONE : CellAction.RECORD;
      }
    };
  }

  /**
   * Returns whether {@code value} can be the expected value after a change of the column's type. A
   * recreated table can have had any type in between.
   */
  private boolean isConverted(Column column, ExpectedRows.ExpectedCell cell, Value value) {
    Value expected = cell.value();
    boolean hasOtherType = loss.affinitiesByColumn().containsKey(column);
    return expected == null
        ? hasOtherType
        : (hasOtherType || isRecreated)
            && !expected.equals(value)
            && Stream.of(Affinity.values())
                .anyMatch(affinity -> convertValue(column, expected, affinity).equals(value));
  }

  private Value convertValue(Column column, Value value, Affinity affinity) {
    return Affinities.convertValue(
        database, Affinities.convertValue(database, value, affinity), column.affinity());
  }

  private Value requireValue(ExpectedRows.Row expected, Column column) {
    ExpectedRows.ExpectedCell cell = expected.findCell(column);
    if (context.reference.isEmpty()) {
      throw new ReferenceNeededException(
          table.getName(), "it lacks the replicated values of " + column.name());
    } else if (cell.relation() == ExpectedRows.Relation.EARLIER) {
      throw new SynclineException(
          Text.format(
              "cannot restore %s.%s: the reference lacks a write that this site had; sync, then repair with a newer reference. If only a revoked depot had that write, first run `syncline quarantine --release` at headquarters",
              table.getName(), column.name()));
    } else if (cell.relation() == ExpectedRows.Relation.LATER
        && expected.listReferenceWriteTimes(column).stream()
            .anyMatch(context.divergence::mayBeHeldByPin)) {
      throw new SynclineException(
          Text.format(
              "cannot restore %s.%s: the reference has a later write, whose transaction this site's pin can hold back; unpin this site and repair again, or pass a site with the same pin with --reference",
              table.getName(), column.name()));
    } else if (cell.value() == null) {
      context.deferredValues.addColumns(table, List.of(column));
    }
    // The reference has no value for a row that it has deleted; the merge deletes it here too.
    Value value = Objects.requireNonNullElse(cell.value(), column.defaultValue());
    return value.equals(Value.NULL) && column.isNotNull()
        ? TableRestoration.createPlaceholder(column)
        : value;
  }

  private List<Cell> createCells(List<Value> values) {
    return IntStream.range(0, values.size())
        .mapToObj(
            index ->
                new Cell(table.getCellColumns().get(index).id(), Timestamp.ZERO, values.get(index)))
        .toList();
  }

  /** Each statement that can be an application's DELETE has its own list. */
  private void keepAbsentRow(RowKey key) {
    absentRowsByStatement
        .computeIfAbsent(
            context.removedWrites.findStatementNumber(table, key),
            number ->
                new RowCopies(database, table, "local_absent_" + (number == 1 ? "" : number + "_")))
        .keepRow(key);
  }

  private void keepSupersededRow(RowKey key, Delivery delivery) {
    if (delivery == Delivery.UNKNOWN) {
      requireDecision(key, "this site has collected their row clocks, and may lack late edits");
    } else {
      supersededRows.keepRow(key);
    }
  }

  /** Keeps a row whose evidence fits two histories, and makes the repair report a problem. */
  private void requireDecision(RowKey key, String reason) {
    keepUnverifiedRow(key, reason);
    needsDecision = true;
  }

  private void keepUnverifiedRow(RowKey key, String reason) {
    unverifiedRows.keepRow(key);
    unverifiedReasons.add(reason);
  }

  /** Keeps a copy of the row instead, and returns false, if the edit is too large to be sealed. */
  private boolean tryRecordEdit(RowState change) {
    long byteCount =
        countBytes(change.cells().stream().map(Cell::requireValue).toList())
            + 2 * countBytes(change.key().getValues());
    if (byteCount > Capture.MAX_EDIT_BYTES) {
      oversizedRows.keepRow(change.key());
      context
          .report
          .problems()
          .add(
              Text.format(
                  "a missed edit of %s row %.200s has %,d bytes, and an edit is limited to %d MiB. It was undone and %s keeps the row; write it again in smaller parts",
                  table.getName(),
                  change.key(),
                  byteCount,
                  Capture.MAX_EDIT_BYTES >> 20,
                  oversizedRows.getName()));
      return false;
    }
    context.outbox.recordEdit(table, change);
    editCount++;
    return true;
  }

  private enum CellAction {
    NONE,
    RESTORE,
    /** Also restores the row's other edited cells, which the same statement can have written. */
    RESTORE_ROW,
    RECORD
  }
}
