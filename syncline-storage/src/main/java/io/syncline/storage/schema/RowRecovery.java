package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.Affinities;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes to one table that capture missed, and records them as edits.
 *
 * <p>The site's clocks say which write each cell should show, but not its value. A reference cell
 * with the same timestamp has that value, so a difference is a missed edit. If the reference has a
 * later write, that one wins, and the local row is kept in a local_* table. If it has an earlier
 * one, the local value is recorded again, provided that the table lost its capture.
 */
final class RowRecovery {
  private final Context context;
  private final Database database;
  private final Table table;
  private final TableRestoration.Loss loss;
  private final @Nullable Table referenceTable;
  private final TableRows rows;
  private final RowCopies supersededRows;
  private final RowCopies oversizedRows;
  private boolean hadCaptureGap;
  private long editCount;
  private long unverifiedCellCount;

  /** What the tables of one repair share. */
  record Context(
      Database database,
      Outbox outbox,
      UnsealedRows unsealedRows,
      RemovedWrites removedWrites,
      ReferenceReplica reference,
      RepairReport report) {}

  RowRecovery(Context context, Table table, TableRestoration.Loss loss) {
    this.context = context;
    this.table = table;
    this.loss = loss;
    database = context.database;
    referenceTable = context.reference.findTable(table.getId());
    rows = new TableRows(database, table);
    supersededRows = new RowCopies(database, table, "local_superseded_");
    oversizedRows = new RowCopies(database, table, "local_oversized_");
  }

  /** Examines every row of a table that lost its capture or its definition. */
  void recoverAllRows() {
    hadCaptureGap = true;
    if (referenceTable != null && referenceTable.isDropped()) {
      context
          .report
          .actions()
          .add(
              Text.format(
                  "table %s is dropped by a later migration; its rows were not compared",
                  table.getName()));
      return;
    }
    recoverRows(
        consumer -> {
          forEachKey(database, table, "1", consumer);
          forEachAbsentKey(consumer);
        });
  }

  /** Examines the rows whose keys {@code keySource} passes to its argument, each once. */
  void recoverRows(Consumer<Consumer<RowKey>> keySource) {
    try (rows) {
      keySource.accept(this::recoverRow);
    }
    List<String> actions = context.report.actions();
    if (hadCaptureGap || editCount > 0) {
      actions.add(Text.format("recorded %,d missed edits to %s", editCount, table.getName()));
    }
    if (supersededRows.getRowCount() > 0) {
      actions.add(
          Text.format(
              "%,d rows of %s have later writes from other sites, which win; %s keeps this site's values",
              supersededRows.getRowCount(), table.getName(), supersededRows.getName()));
    }
    if (unverifiedCellCount > 0) {
      context
          .report
          .problems()
          .add(
              Text.format(
                  "cannot verify %,d values of table %s: the reference lacks writes that this site has; sync both sites, then repair again",
                  unverifiedCellCount, table.getName()));
    }
  }

  /** Passes the key of each row that satisfies the SQL {@code condition} to {@code consumer}. */
  static void forEachKey(
      Database source, Table table, String condition, Consumer<RowKey> consumer) {
    List<String> names =
        table.getKeyColumns().stream().map(column -> quoteIdentifier(column.name())).toList();
    source.forEachRow(
        Text.format(
            "SELECT %s FROM %s NOT INDEXED WHERE %s",
            String.join(", ", names), quoteIdentifier(table.getName()), condition),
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

  /** Visits the keys that the table lacks and that the reference, a clock or an edit has. */
  private void forEachAbsentKey(Consumer<RowKey> consumer) {
    Consumer<RowKey> ifAbsent =
        key -> {
          if (!rows.containsRow(key)) {
            consumer.accept(key);
          }
        };
    Consumer<RowKey> ifAbsentFromBoth =
        key -> {
          if (referenceTable == null
              || !context.reference.getRows(referenceTable).containsRow(key)) {
            ifAbsent.accept(key);
          }
        };
    if (referenceTable != null) {
      forEachKey(context.reference.getDatabase(), referenceTable, "1", ifAbsent);
    }
    new RowClocks(database)
        .forEachClock(
            table,
            clock -> {
              if (context.unsealedRows.findEdits(table, clock.key()) == null) {
                ifAbsentFromBoth.accept(clock.key());
              }
            });
    context.unsealedRows.forEachKey(table, ifAbsentFromBoth);
  }

  private void recoverRow(RowKey key) {
    RowState empty = RowState.ofUpdate(key, List.of());
    RowState reference = context.reference.findRow(table.getId(), key).orElse(empty);
    RowState clock =
        context.reference.zeroCommonWrites(
            Objects.requireNonNullElse(new RowClocks(database).findClock(table, key), empty));
    RowState unsealed =
        Objects.requireNonNullElse(context.unsealedRows.findEdits(table, key), empty);
    RowState expected = clock.join(unsealed);
    List<Value> values = rows.findValues(key);
    Set<Integer> revertedIds = context.removedWrites.findColumnIds(table, key);
    boolean isRowReverted = revertedIds.contains(RemovedWrites.ALL_COLUMNS);
    if (expected.equals(empty) && reference.withCells(List.of()).getMaxClock() > 0) {
      // An INSERT or DELETE that has not arrived replaces the whole row.
      saveSupersededRow(key, values);
      return;
    }
    if (expected.insertTime() == null && isAdopted(clock, unsealed, reference)) {
      expected = expected.withInsertTime(Timestamp.ZERO);
    }
    if (values == null) {
      recoverAbsentRow(expected, reference, loss.isWholeTable() || isRowReverted);
    } else if (expected.isVisible()) {
      recoverCells(
          expected,
          reference,
          values,
          column ->
              isRowReverted
                  || revertedIds.contains(column.id())
                  || loss.columns().contains(column));
    } else if (isRowReverted
        || !tryRecordEdit(RowState.ofInsert(key, Timestamp.ZERO, createCells(values)))) {
      rows.deleteRow(key);
    }
  }

  /**
   * Every replica has an adopted row until an INSERT or a DELETE replaces it. After that, it was
   * adopted if it was in the table when an UPDATE reached it.
   */
  private boolean isAdopted(RowState clock, RowState unsealed, RowState reference) {
    if (referenceTable != null && reference.withCells(List.of()).getMaxClock() == 0) {
      return reference.isVisible();
    }
    return !unsealed.cells().isEmpty()
        || clock.cells().stream().anyMatch(cell -> cell.value() == null);
  }

  private void recoverAbsentRow(RowState expected, RowState reference, boolean isLost) {
    if (!expected.isVisible()) {
      return;
    }
    if (!isLost) {
      tryRecordEdit(RowState.ofDelete(expected.key(), Timestamp.ZERO));
      return;
    }
    List<Value> values =
        table.getCellColumns().stream()
            .map(column -> requireValue(findExpectedCell(column, expected, reference), column))
            .toList();
    rows.insertRow(RowState.ofInsert(expected.key(), Timestamp.ZERO, createCells(values)));
  }

  private void recoverCells(
      RowState expected, RowState reference, List<Value> values, Predicate<Column> isLost) {
    List<Cell> restoredCells = new ArrayList<>();
    List<Cell> editedCells = new ArrayList<>();
    List<Value> finalValues = new ArrayList<>(values);
    boolean isSuperseded = false;
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getCellColumns().get(index);
      ExpectedCell cell = findExpectedCell(column, expected, reference);
      if (isLost.test(column) || isConverted(column, cell, values.get(index))) {
        finalValues.set(index, requireValue(cell, column));
        restoredCells.add(new Cell(column.id(), Timestamp.ZERO, finalValues.get(index)));
      } else if (!values.get(index).equals(cell.value())) {
        isSuperseded |= cell.isSuperseded();
        if (cell.value() == null && !hadCaptureGap) {
          unverifiedCellCount++;
        } else if (!cell.isSuperseded()) {
          editedCells.add(new Cell(column.id(), Timestamp.ZERO, values.get(index)));
        }
      }
    }
    if (!restoredCells.isEmpty()) {
      rows.updateRow(expected.key(), restoredCells);
    }
    saveSupersededRow(expected.key(), isSuperseded ? values : null);
    // Only an INSERT writes the spelling of an ambiguous key.
    boolean isKeyEdited =
        table.getKeyColumns().stream()
            .anyMatch(
                column -> editedCells.stream().anyMatch(cell -> cell.columnId() == column.id()));
    RowState change =
        isKeyEdited
            ? RowState.ofInsert(expected.key(), Timestamp.ZERO, createCells(finalValues))
            : RowState.ofUpdate(expected.key(), editedCells);
    if (!editedCells.isEmpty() && !tryRecordEdit(change)) {
      recoverCells(expected, reference, finalValues, column -> true);
    }
  }

  /**
   * Returns whether {@code value} can be the expected value after a change of the column's type.
   */
  private boolean isConverted(Column column, ExpectedCell cell, Value value) {
    Affinity affinity = loss.affinitiesByColumn().get(column);
    if (affinity == null || value.equals(cell.value())) {
      return false;
    }
    return cell.value() == null
        || Affinities.convertValue(
                database,
                Affinities.convertValue(database, cell.value(), affinity),
                column.affinity())
            .equals(value);
  }

  private ExpectedCell findExpectedCell(Column column, RowState expected, RowState reference) {
    Cell cell = expected.findCell(column.id());
    if (cell != null && cell.value() != null) {
      return new ExpectedCell(cell.value(), false);
    }
    Column referenceColumn = referenceTable == null ? null : referenceTable.findColumn(column.id());
    if (referenceColumn != null && referenceColumn.isDropped()) {
      return new ExpectedCell(column.defaultValue(), true);
    }
    Cell referenceCell =
        Objects.requireNonNullElse(
            reference.findCell(column.id()),
            new Cell(
                column.id(),
                Objects.requireNonNullElse(reference.deleteTime(), Timestamp.ZERO),
                column.defaultValue()));
    int order =
        referenceCell.timestamp().compareTo(cell == null ? Timestamp.ZERO : cell.timestamp());
    return new ExpectedCell(order >= 0 ? referenceCell.value() : null, order > 0);
  }

  private Value requireValue(ExpectedCell cell, Column column) {
    Value value = cell.value();
    if (context.reference.isEmpty()) {
      throw new ReferenceNeededException(
          table.getName(), "it lacks the replicated values of " + column.name());
    } else if (value == null) {
      throw new SynclineException(
          Text.format(
              "cannot restore %s.%s: the reference lacks a write that this site had; sync, then repair with a newer reference",
              table.getName(), column.name()));
    }
    // The reference has no value for a row that it has deleted; the merge deletes it here too.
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

  private void saveSupersededRow(RowKey key, @Nullable List<Value> values) {
    if (values != null) {
      supersededRows.keepRow(key);
    }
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

  /**
   * The value that a cell has without missed edits, or null if the reference is too old to tell.
   *
   * @param isSuperseded whether the value comes from a write that the site has not merged yet
   */
  private record ExpectedCell(@Nullable Value value, boolean isSuperseded) {}
}
