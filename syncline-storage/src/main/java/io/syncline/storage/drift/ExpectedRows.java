package io.syncline.storage.drift;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.Delivery;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows that one table would have without missed writes.
 *
 * <p>The site's clocks say which writes each cell should show, but not their values. A reference
 * cell that results from the same writes has that value.
 */
final class ExpectedRows implements AutoCloseable {
  private final RowRecovery.Context context;
  private final ReferenceReplica reference;
  private final Table table;
  private final @Nullable Table referenceTable;
  private final SqliteEvaluator evaluator;
  private final SqliteEvaluator referenceEvaluator;

  /** How the reference's writes of a cell relate to those that the site has. */
  enum Relation {
    /** They are the same, so a different local value is a missed write. */
    SAME,
    /** The reference has a later write. */
    LATER,
    /** The reference lacks a write. */
    EARLIER,
    /** A later migration has removed the value from the reference. */
    MIGRATED
  }

  /** The value of a cell, or null if neither replica has it. */
  record ExpectedCell(Relation relation, @Nullable Value value) {}

  ExpectedRows(RowRecovery.Context context, Table table) {
    this.context = context;
    this.table = table;
    reference = context.reference();
    referenceTable = reference.findTable(table.getId());
    evaluator = new SqliteEvaluator(table);
    referenceEvaluator = new SqliteEvaluator(Objects.requireNonNullElse(referenceTable, table));
  }

  Row readRow(RowKey key) {
    return new Row(key);
  }

  /** Visits the keys that {@code rows} lacks and that the reference, a clock or an edit has. */
  void forEachAbsentKey(TableRows rows, Consumer<RowKey> consumer) {
    Consumer<RowKey> ifAbsent =
        key -> {
          if (!rows.containsRow(key)) {
            consumer.accept(key);
          }
        };
    Consumer<RowKey> ifAbsentFromBoth =
        key -> {
          if (referenceTable == null || !reference.getRows(referenceTable).containsRow(key)) {
            ifAbsent.accept(key);
          }
        };
    reference.forEachKey(table, ifAbsent);
    new RowClocks(context.database())
        .forEachClock(
            table,
            clock -> {
              if (context.unsealedRows().findEdits(table, clock.key()) == null) {
                ifAbsentFromBoth.accept(clock.key());
              }
            });
    context.unsealedRows().forEachKey(table, ifAbsentFromBoth);
  }

  /** Returns, by column id, the writes that determine what {@code row} shows in {@code column}. */
  private Map<Integer, Timestamp> collectWrites(Column column, RowState row) {
    Cell own = row.findCell(column.id());
    if (own != null
        && own.timestamp().clock() != 0
        && !RowDeriver.isOverridden(table.getLineage(), row, own)) {
      return Map.of(column.id(), own.timestamp());
    }
    return row.cells().stream()
        .filter(cell -> cell.timestamp().clock() != 0)
        .filter(cell -> table.getLineage().dependsOn(column.id(), cell.columnId()))
        .collect(Collectors.toMap(Cell::columnId, Cell::timestamp));
  }

  @Override
  public void close() {
    evaluator.close();
    referenceEvaluator.close();
  }

  /** One row at the site and at the reference. */
  final class Row {
    private final RowState datedState;
    private final RowState state;
    private final RowState referenceState;
    private final @Nullable List<Value> referenceValues;
    private final boolean isReplaced;

    private Row(RowKey key) {
      RowState empty = RowState.ofUpdate(key, List.of());
      RowState clock =
          Objects.requireNonNullElse(
              new RowClocks(context.database()).findClock(table, key), empty);
      RowState unsealed =
          Objects.requireNonNullElse(context.unsealedRows().findEdits(table, key), empty);
      referenceState = reference.findRow(table.getId(), key).orElse(empty);
      referenceValues =
          referenceTable == null || referenceTable.isDropped()
              ? null
              : reference.getRows(referenceTable).findValues(key);
      datedState = clock.join(unsealed);
      RowState joined = reference.zeroCommonWrites(clock).join(unsealed);
      isReplaced = joined.equals(empty) && hasReferenceInsertOrDelete();
      if (joined.insertTime() != null && joined.insertTime().clock() != 0) {
        state = joined;
      } else if (referenceTable != null && !hasReferenceInsertOrDelete()) {
        // Every replica has an adopted row. Sealing an UPDATE marks any row as adopted.
        state = joined.withInsertTime(referenceState.insertTime());
      } else {
        boolean wasUpdated =
            !unsealed.cells().isEmpty()
                || clock.cells().stream().anyMatch(cell -> cell.value() == null);
        state = wasUpdated ? joined.withInsertTime(Timestamp.ZERO) : joined;
      }
    }

    RowKey getKey() {
      return state.key();
    }

    boolean isVisible() {
      return state.isVisible();
    }

    /** Returns whether the site has no write of the row, and the reference an INSERT or DELETE. */
    boolean isReplaced() {
      return isReplaced;
    }

    /** Returns the site's writes of the row, with all their timestamps. */
    RowState getDatedState() {
      return datedState;
    }

    /** Returns the times of the site's writes that determine the value of {@code column}. */
    Collection<Timestamp> listWriteTimes(Column column) {
      return collectWrites(column, datedState).values();
    }

    /**
     * Returns the times of the reference's writes of {@code column}, and of its INSERT and DELETE
     * unless the site has them.
     */
    List<Timestamp> listReferenceWriteTimes(Column column) {
      List<Timestamp> times = new ArrayList<>(collectWrites(column, referenceState).values());
      Optional.ofNullable(referenceState.insertTime()).ifPresent(times::add);
      Optional.ofNullable(referenceState.deleteTime()).ifPresent(times::add);
      times.removeIf(
          time ->
              time.clock() == 0
                  || time.equals(datedState.insertTime())
                  || time.equals(datedState.deleteTime()));
      return times;
    }

    /**
     * Returns whether the applied migrations turn the local {@code values}, taken as those of an
     * earlier schema version, into the expected value of {@code column}. A version is ruled out if
     * it lacked a column that the local table had, which is each one except {@code lostColumns}.
     */
    boolean precedesTransform(Column column, List<Value> values, List<Column> lostColumns) {
      List<String> storedNames =
          table.getCellColumns().stream()
              .filter(stored -> !lostColumns.contains(stored))
              .map(Column::name)
              .toList();
      return table.getColumns().stream()
          .filter(
              source ->
                  source.isDropped() && table.getLineage().dependsOn(column.id(), source.id()))
          .map(source -> source.droppedVersion() - 1)
          .distinct()
          .filter(
              version ->
                  table.getCellColumnsAt(version).stream()
                      .map(Column::name)
                      .toList()
                      .containsAll(storedNames))
          .map(version -> state.withCells(createCellsAt(version, values)))
          .anyMatch(
              row -> deriveValue(table, evaluator, column, row).equals(findCell(column).value()));
    }

    /** Assigns {@code values} to the columns that had the same names at {@code schemaVersion}. */
    private List<Cell> createCellsAt(int schemaVersion, List<Value> values) {
      List<String> names = table.getCellColumns().stream().map(Column::name).toList();
      return table.getCellColumnsAt(schemaVersion).stream()
          .filter(source -> names.contains(source.name()))
          .map(
              source ->
                  new Cell(source.id(), Timestamp.ZERO, values.get(names.indexOf(source.name()))))
          .toList();
    }

    /**
     * Returns whether a migration's statement or correction has last replaced or deleted the row in
     * the reference.
     */
    boolean isReplacedByMigration() {
      Timestamp time =
          referenceState.isVisible() ? referenceState.insertTime() : referenceState.deleteTime();
      return time != null
          && Migration.isReservedSiteId(time.siteId())
          && time.isAfter(datedState.insertTime())
          && time.isAfter(datedState.deleteTime());
    }

    /**
     * Returns whether a migration's statement or correction wrote the reference's value of {@code
     * column}.
     */
    boolean isWrittenByMigration(Column column) {
      return isReplacedByMigration()
          || collectWrites(column, referenceState).values().stream()
              .anyMatch(time -> Migration.isReservedSiteId(time.siteId()));
    }

    /** Returns whether the reference's row is an INSERT whose author had no row with that key. */
    boolean isNewInReference() {
      RowState clock =
          isInReference()
              ? new RowClocks(reference.getDatabase())
                  .findClock(Objects.requireNonNull(referenceTable), getKey())
              : null;
      return clock != null && ReplacedTime.isMissingRow(clock.insertReplacedTime());
    }

    boolean hasReferenceValues(List<Value> values) {
      return IntStream.range(0, values.size())
          .allMatch(
              index ->
                  values.get(index).equals(findCell(table.getCellColumns().get(index)).value()));
    }

    boolean isInReference() {
      return referenceValues != null;
    }

    /** Returns the least certain delivery of the reference's INSERT and DELETE. */
    Delivery findRowDelivery() {
      return findDelivery(Stream.of(referenceState.insertTime(), referenceState.deleteTime()));
    }

    /** Returns the least certain delivery of the reference's writes of {@code column}. */
    Delivery findCellDelivery(Column column) {
      Collection<Timestamp> times = collectWrites(column, referenceState).values();
      return times.isEmpty() ? findRowDelivery() : findDelivery(times.stream());
    }

    ExpectedCell findCell(Column column) {
      Map<Integer, Timestamp> writes = collectWrites(column, state);
      Cell cell = state.findCell(column.id());
      if (!writes.isEmpty() && !writes.containsKey(column.id())) {
        return new ExpectedCell(Relation.SAME, deriveValue(table, evaluator, column, datedState));
      } else if (cell != null
          && cell.value() != null
          && (!writes.isEmpty() || column.derivation() == null)) {
        return new ExpectedCell(Relation.SAME, cell.value());
      } else if (referenceTable == null) {
        return new ExpectedCell(Relation.EARLIER, null);
      }
      Value value = findReferenceValue(referenceTable, column);
      if (value == null
          && (referenceTable.isDropped() || !referenceTable.getLineage().isSource(column.id()))) {
        return new ExpectedCell(Relation.MIGRATED, null);
      }
      Timestamp time = writes.getOrDefault(column.id(), getDeleteTime(state));
      Timestamp referenceTime =
          collectWrites(column, referenceState).values().stream()
              .max(Comparator.naturalOrder())
              .orElse(getDeleteTime(referenceState));
      Cell referenceCell = referenceState.findCell(column.id());
      boolean lacksWrite =
          !writes.isEmpty()
              && cell != null
              && time.isAfter(
                  referenceCell != null ? referenceCell.timestamp() : getDeleteTime(referenceState))
              && !RowDeriver.isOverridden(table.getLineage(), referenceState, cell);
      int order = referenceTime.compareTo(time);
      if (order < 0 || lacksWrite || (order == 0 && referenceCell == null && !isInReference())) {
        return new ExpectedCell(Relation.EARLIER, null);
      }
      return new ExpectedCell(
          order > 0 ? Relation.LATER : value == null ? Relation.MIGRATED : Relation.SAME, value);
    }

    /**
     * Returns whether the later migrations turn the local {@code values} of a {@link
     * Relation#MIGRATED} column into those of the reference, or empty if no result of it is left.
     */
    Optional<Boolean> matchesAfterMigration(Column column, List<Value> values) {
      Table target = Objects.requireNonNull(referenceTable);
      List<Cell> inputs = new ArrayList<>();
      List<Integer> unknownIds = new ArrayList<>();
      for (Column input : table.getCellColumns()) {
        Value value =
            input.equals(column) ? values.get(inputs.size()) : findReferenceValue(target, input);
        inputs.add(new Cell(input.id(), Timestamp.ZERO, value));
        if (value == null) {
          unknownIds.add(input.id());
        }
      }
      referenceState.cells().stream()
          .filter(
              cell -> cell.timestamp().clock() != 0 && table.findColumn(cell.columnId()) == null)
          .forEach(cell -> unknownIds.add(cell.columnId()));
      ColumnLineage lineage = target.getLineage();
      return lineage.getDerivedColumns().stream()
          .filter(output -> lineage.dependsOn(output.id(), column.id()))
          .filter(
              output ->
                  unknownIds.stream()
                      .noneMatch(id -> id == output.id() || lineage.dependsOn(output.id(), id)))
          .map(
              output ->
                  deriveValue(target, referenceEvaluator, output, state.withCells(inputs))
                      .equals(findReferenceValue(target, output)))
          .reduce(Boolean::logicalAnd);
    }

    /** A row that the reference has deleted has default values, until the merge deletes it. */
    private @Nullable Value findReferenceValue(Table source, Column column) {
      int index = source.getCellColumns().indexOf(source.getColumn(column.id()));
      Cell cell = referenceState.findCell(column.id());
      int keyIndex = table.getKeyColumns().indexOf(column);
      if (referenceValues == null && keyIndex >= 0) {
        return KeyVersions.toStoredValues(table, getKey()).get(keyIndex);
      } else if (referenceValues == null) {
        return source.isDropped() ? null : cell != null ? cell.value() : column.defaultValue();
      } else if (index >= 0) {
        return referenceValues.get(index);
      }
      return cell != null && source.getLineage().isSource(column.id()) ? cell.value() : null;
    }

    private boolean hasReferenceInsertOrDelete() {
      return referenceState.withCells(List.of()).getMaxClock() > 0;
    }

    private Delivery findDelivery(Stream<@Nullable Timestamp> times) {
      return times
          .filter(Objects::nonNull)
          .map(reference::findDelivery)
          .max(Comparator.naturalOrder())
          .orElse(Delivery.DATED);
    }
  }

  private static Timestamp getDeleteTime(RowState row) {
    return Objects.requireNonNullElse(row.deleteTime(), Timestamp.ZERO);
  }

  private static Value deriveValue(
      Table table, SqliteEvaluator evaluator, Column column, RowState row) {
    return new RowDeriver(table, evaluator, (failedColumn, failedRow) -> {})
        .deriveValues(List.of(column), row)
        .get(0);
  }
}
