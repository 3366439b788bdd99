package io.syncline.storage.integrity;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Applies the migrations that have transformed a column to its {@link DisputedValueStore}. */
final class HeldValueDeriver {
  private HeldValueDeriver() {}

  /** Returns the live columns whose values in {@code row} are derived from {@code sourceId}. */
  static List<Column> listDependentColumns(RowVersion row, int sourceId) {
    Set<Integer> columnIds = new HashSet<>(Set.of(sourceId));
    for (Column column : row.table().getColumns()) {
      if (column.getSources().stream().anyMatch(source -> columnIds.contains(source.columnId()))
          && !isWritten(row, column)) {
        columnIds.add(column.id());
      }
    }
    return row.table().getCellColumns().stream()
        .filter(column -> columnIds.contains(column.id()))
        .toList();
  }

  /**
   * Returns the values of {@code heldCells} and those that follow from them and from {@code row},
   * by column id. It omits a column if the value of one of its sources is not stored.
   */
  static Map<Integer, Value> deriveValues(RowVersion row, Map<Integer, Cell> heldCells) {
    Map<Integer, Value> values = readSourceValues(row);
    heldCells.forEach((columnId, cell) -> values.put(columnId, cell.requireValue()));
    try (SqliteEvaluator evaluator = new SqliteEvaluator(row.table())) {
      for (Column column : row.table().getColumns()) {
        List<Value> sourceValues =
            column.getSources().stream()
                .map(source -> values.get(source.columnId()))
                .filter(Objects::nonNull)
                .toList();
        if (column.derivation() != null
            && sourceValues.size() == column.getSources().size()
            && !heldCells.containsKey(column.id())
            && !isWritten(row, column)) {
          Value value = evaluator.evaluateExpression(column, sourceValues);
          boolean isValid = value != null && column.canStore(value.getStorageClass());
          values.put(column.id(), isValid ? value : column.getFallbackValue());
        }
      }
    }
    return values;
  }

  /**
   * Returns the values of a missing {@code row}: {@code heldCells}, and its clock's later writes.
   */
  static List<Value> deriveMissingRow(RowVersion row, Map<Integer, Cell> heldCells) {
    Table table = row.table();
    Map<Integer, Cell> cells = new TreeMap<>(heldCells);
    for (Cell cell : row.clock() == null ? List.<Cell>of() : row.clock().cells()) {
      Cell held = heldCells.get(cell.columnId());
      if (cell.value() != null
          && cell.timestamp().clock() > (held == null ? 0 : held.timestamp().clock())) {
        cells.put(cell.columnId(), cell);
      }
    }
    if (!table.getLineage().hasDerivedColumns()) {
      cells.keySet().retainAll(table.getCellColumns().stream().map(Column::id).toList());
    }

    try (SqliteEvaluator evaluator = new SqliteEvaluator(table)) {
      return new RowDeriver(table, evaluator, (column, state) -> {})
          .deriveRow(RowState.ofUpdate(row.key(), List.copyOf(cells.values()))).stream()
              .map(Cell::requireValue)
              .toList();
    }
  }

  /** Returns the values of the key, of hidden cells, and of hidden columns with a live copy. */
  private static Map<Integer, Value> readSourceValues(RowVersion row) {
    Table table = row.table();
    Map<Integer, Value> values = new HashMap<>();
    List<Value> keyValues = row.key().getValues();
    for (int index = 0; index < keyValues.size(); index++) {
      values.put(table.getKeyColumns().get(index).id(), keyValues.get(index));
    }
    List<Value> shownValues = Objects.requireNonNullElse(row.values(), List.of());
    for (int index = 0; index < shownValues.size(); index++) {
      Column column = table.getCellColumns().get(index);
      while (table.getLineage().isExactCopy(column.id()) && !isWritten(row, column)) {
        column = table.getColumn(column.getSources().get(0).columnId());
        values.put(column.id(), shownValues.get(index));
      }
    }
    for (Cell cell : row.clock() == null ? List.<Cell>of() : row.clock().cells()) {
      Column column = table.getColumn(cell.columnId());
      if (cell.value() != null
          && column.isDropped()
          && (column.derivation() == null || isWritten(row, column))) {
        values.put(column.id(), cell.value());
      }
    }
    return values;
  }

  private static boolean isWritten(RowVersion row, Column column) {
    RowState clock = row.clock();
    if (clock == null) {
      return false;
    }
    Cell cell = clock.findCell(column.id());
    return cell != null
        && cell.timestamp().clock() != 0
        && !RowDeriver.isOverridden(row.table().getLineage(), clock, cell);
  }
}
