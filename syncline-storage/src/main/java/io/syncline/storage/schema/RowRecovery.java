package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.Value;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.capture.EditCursor;
import io.syncline.storage.capture.Outbox;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes to one table that capture missed, and records them as edits.
 *
 * <p>The site's clocks say which write each cell should show, but not its value. A reference cell
 * with the same timestamp has that value, so a difference is a missed edit. If the reference has a
 * later write, that one wins, and the local row is kept in a local_* table. If it has an earlier
 * one, the local value is recorded again.
 */
final class RowRecovery {
  private final Database database;
  private final Outbox outbox;
  private final Table table;
  private final TableRestoration.Loss loss;
  private final Database referenceDatabase;
  private final @Nullable Table referenceTable;
  private final Map<RowKey, RowState> unsealedRows;
  private final TableRows rows;
  private final @Nullable TableRows referenceRows;
  private final SupersededRows supersededRows;
  private long editCount;

  RowRecovery(
      ReplicaSchema schema, Table table, TableRestoration.Loss loss, ReferenceReplica reference) {
    this.database = schema.getDatabase();
    this.outbox = new Outbox(database, schema.getSiteId(), schema.getClock());
    this.table = table;
    this.loss = loss;
    referenceDatabase = reference.getDatabase();
    referenceTable = reference.findTable(table.getId());
    unsealedRows = readUnsealedRows(schema.getCatalog());
    rows = new TableRows(database, table);
    referenceRows =
        referenceTable == null ? null : new TableRows(referenceDatabase, referenceTable);
    supersededRows = new SupersededRows(database, table);
  }

  /** Visits every key that either side has once, and returns the report. */
  List<String> recoverRows() {
    try (rows;
        referenceRows) {
      if (referenceTable != null && referenceTable.isDropped()) {
        return List.of(
            Text.format(
                "table %s is dropped by a later migration; its rows were not compared",
                table.getName()));
      }
      forEachKey(database, table, this::recoverRow);
      if (referenceTable != null) {
        forEachKey(referenceDatabase, referenceTable, this::recoverRowIfAbsent);
      }
      new RowClocks(database)
          .forEachClock(
              table,
              clock -> {
                if (!unsealedRows.containsKey(clock.key())) {
                  recoverRowIfAbsentFromBoth(clock.key());
                }
              });
      unsealedRows.keySet().forEach(this::recoverRowIfAbsentFromBoth);
    }
    List<String> lines = new ArrayList<>();
    lines.add(Text.format("recorded %,d missed edits to %s", editCount, table.getName()));
    supersededRows.describeRows().ifPresent(lines::add);
    return lines;
  }

  private Map<RowKey, RowState> readUnsealedRows(Catalog catalog) {
    Map<RowKey, RowState> states = new TreeMap<>();
    try (EditCursor edits = outbox.readEdits(catalog)) {
      edits.forEachRemaining(
          edit -> {
            if (edit.tableId() == table.getId()) {
              states.merge(edit.change().key(), edit.change(), RowState::join);
            }
          });
    }
    return states;
  }

  private static void forEachKey(Database source, Table table, Consumer<RowKey> consumer) {
    List<String> names =
        table.getKeyColumns().stream().map(column -> quoteIdentifier(column.name())).toList();
    source.forEachRow(
        Text.format(
            "SELECT %s FROM %s", String.join(", ", names), quoteIdentifier(table.getName())),
        row ->
            consumer.accept(
                RowKey.of(
                    table, IntStream.range(0, names.size()).mapToObj(row::getValue).toList())));
  }

  private void recoverRowIfAbsent(RowKey key) {
    if (rows.findValues(key) == null) {
      recoverRow(key);
    }
  }

  private void recoverRowIfAbsentFromBoth(RowKey key) {
    if (referenceRows == null || referenceRows.findValues(key) == null) {
      recoverRowIfAbsent(key);
    }
  }

  private void recoverRow(RowKey key) {
    RowState empty = RowState.ofUpdate(key, List.of());
    RowState reference =
        referenceRows == null || referenceTable == null
            ? empty
            : referenceRows.loadValues(
                key, new RowClocks(referenceDatabase).findClock(referenceTable, key));
    RowState clock =
        Objects.requireNonNullElse(new RowClocks(database).findClock(table, key), empty);
    RowState expected = clock.join(unsealedRows.getOrDefault(key, empty));
    List<Value> values = rows.findValues(key);
    if (expected.equals(empty) && reference.withCells(List.of()).getMaxClock() > 0) {
      // An INSERT or DELETE that has not arrived replaces the whole row.
      saveSupersededRow(key, values);
      return;
    }
    if (expected.insertTime() == null && isAdopted(clock, reference)) {
      expected = expected.withInsertTime(Timestamp.ZERO);
    }
    if (values == null) {
      recoverAbsentRow(expected, reference);
    } else if (expected.isVisible()) {
      recoverCells(expected, reference, values);
    } else {
      recordEdit(RowState.ofInsert(key, Timestamp.ZERO, createCells(values)));
    }
  }

  /** A row without an INSERT is adopted if it was in the table when an UPDATE reached it. */
  private boolean isAdopted(RowState clock, RowState reference) {
    return Timestamp.ZERO.equals(reference.insertTime())
        || unsealedRows.containsKey(clock.key())
        || clock.cells().stream().anyMatch(cell -> cell.value() == null);
  }

  private void recoverAbsentRow(RowState expected, RowState reference) {
    if (!expected.isVisible()) {
      return;
    }
    if (!loss.isWholeTable()) {
      recordEdit(RowState.ofDelete(expected.key(), Timestamp.ZERO));
      return;
    }
    List<Value> values =
        table.getCellColumns().stream()
            .map(column -> requireValue(findExpectedCell(column, expected, reference), column))
            .toList();
    rows.insertRow(RowState.ofInsert(expected.key(), Timestamp.ZERO, createCells(values)));
  }

  private void recoverCells(RowState expected, RowState reference, List<Value> values) {
    List<Cell> restoredCells = new ArrayList<>();
    List<Cell> editedCells = new ArrayList<>();
    List<Value> finalValues = new ArrayList<>(values);
    boolean isSuperseded = false;
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getCellColumns().get(index);
      ExpectedCell cell = findExpectedCell(column, expected, reference);
      if (loss.columns().contains(column)) {
        finalValues.set(index, requireValue(cell, column));
        restoredCells.add(new Cell(column.id(), Timestamp.ZERO, finalValues.get(index)));
      } else if (!values.get(index).equals(cell.value())) {
        isSuperseded |= cell.isSuperseded();
        if (!cell.isSuperseded()) {
          editedCells.add(new Cell(column.id(), Timestamp.ZERO, values.get(index)));
        }
      }
    }
    if (!restoredCells.isEmpty()) {
      rows.updateRow(expected.key(), restoredCells);
    }
    saveSupersededRow(expected.key(), isSuperseded ? values : null);
    // Only an INSERT writes the spelling of an ambiguous key.
    if (table.getKeyColumns().stream()
        .anyMatch(
            column -> editedCells.stream().anyMatch(cell -> cell.columnId() == column.id()))) {
      recordEdit(RowState.ofInsert(expected.key(), Timestamp.ZERO, createCells(finalValues)));
    } else if (!editedCells.isEmpty()) {
      recordEdit(RowState.ofUpdate(expected.key(), editedCells));
    }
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
    if (value == null) {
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

  private void recordEdit(RowState change) {
    outbox.recordEdit(table, change);
    editCount++;
  }

  /**
   * The value that a cell has without missed edits, or null if the reference is too old to tell.
   *
   * @param isSuperseded whether the value comes from a write that the site has not merged yet
   */
  private record ExpectedCell(@Nullable Value value, boolean isSuperseded) {}
}
