package io.syncline.core.row;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.ColumnLineage;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes the values that a row shows from its joined state, in which older schema versions have
 * written hidden columns. Edits are never translated, so the order of their arrival has no effect.
 *
 * <p>A derived column shows its own write unless a source that it replaces has a later one. A
 * time-zero cell of a derived column is not a write: it is the result for the sources' time-zero
 * values, which need not be stored, and it holds until a source is written.
 */
public final class RowDeriver {
  private final Table table;
  private final ColumnLineage lineage;
  private final DerivationEvaluator evaluator;
  private final BiConsumer<Column, RowState> failureListener;

  /** {@code failureListener} receives each column that gets its fallback value, with the row. */
  public RowDeriver(
      Table table, DerivationEvaluator evaluator, BiConsumer<Column, RowState> failureListener) {
    this.table = table;
    this.lineage = table.getLineage();
    this.evaluator = evaluator;
    this.failureListener = failureListener;
  }

  /** Returns one cell for each cell column of the table. All cells of {@code row} have values. */
  public List<Cell> deriveRow(RowState row) {
    List<Column> columns = table.getCellColumns();
    if (!lineage.hasDerivedColumns() && row.cells().size() == columns.size()) {
      return row.cells();
    }
    List<Cell> cells = new ArrayList<>(columns.size());
    Evaluation evaluation = new Evaluation(row);
    for (Column column : columns) {
      Cell cell = findShownCell(column, row);
      cells.add(cell != null ? cell : evaluation.deriveCell(column));
    }
    return cells;
  }

  /**
   * Returns the cells to write after {@code change} was joined into a stored row without changing
   * its delete time. A cell without a value is not to be written.
   *
   * @param merged the joined state, with values in its source cells and in those from {@code
   *     change}
   */
  public List<Cell> deriveUpdate(RowState merged, RowState change) {
    if (!lineage.hasDerivedColumns()) {
      return merged.cells();
    }
    List<Cell> cells = new ArrayList<>(change.cells().size() + 1);
    Evaluation evaluation = new Evaluation(merged);
    int index = 0;
    for (Column column : lineage.getDerivedColumns()) {
      index = addUnderivedCells(merged, index, column.id(), cells);
      Cell cell = findShownCell(column, merged);
      if (cell != null) {
        cells.add(cell);
      } else if (hasWinningSourceWrite(column, change, merged)) {
        cells.add(evaluation.deriveCell(column));
      }
    }
    addUnderivedCells(merged, index, Integer.MAX_VALUE, cells);
    return cells;
  }

  /** Returns the values of {@code columns}, whose sources have values in {@code row}. */
  public List<Value> deriveValues(List<Column> columns, RowState row) {
    Evaluation evaluation = new Evaluation(row);
    List<Value> values = new ArrayList<>(columns.size());
    for (Column column : columns) {
      values.add(evaluation.resolveValue(column));
    }
    return values;
  }

  /** Returns the index of the first cell whose column id is at least {@code endColumnId}. */
  private int addUnderivedCells(RowState row, int startIndex, int endColumnId, List<Cell> cells) {
    int index = startIndex;
    for (; index < row.cells().size() && row.cells().get(index).columnId() < endColumnId; index++) {
      Cell cell = row.cells().get(index);
      Column column = table.getColumn(cell.columnId());
      if (cell.value() != null && !column.isDropped() && column.derivation() == null) {
        cells.add(cell);
      }
    }
    return index;
  }

  /** Returns the column's own cell, or null if it has none or its derived value wins. */
  private @Nullable Cell findShownCell(Column column, RowState row) {
    Cell cell = row.findCell(column.id());
    if (cell == null || column.derivation() == null) {
      return cell;
    } else if (cell.timestamp().clock() == 0) {
      return hasSourceWrite(column, row) ? null : cell;
    }
    return isOverridden(lineage, row, cell) ? null : cell;
  }

  /**
   * Returns whether a source that {@code cell} replaces has a later write in {@code row}. No
   * further edit can then reveal the value of {@code cell}, and a site need not have kept it.
   */
  public static boolean isOverridden(ColumnLineage lineage, RowState row, Cell cell) {
    for (Cell other : row.cells()) {
      if (lineage.replaces(cell.columnId(), other.columnId())
          && other.timestamp().isAfter(cell.timestamp())) {
        return true;
      }
    }
    return false;
  }

  private boolean hasWinningSourceWrite(Column column, RowState change, RowState merged) {
    for (Cell cell : change.cells()) {
      if (lineage.dependsOn(column.id(), cell.columnId()) && cell.timestamp().clock() != 0) {
        Cell winner = merged.findCell(cell.columnId());
        if (winner != null && winner.timestamp().equals(cell.timestamp())) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean hasSourceWrite(Column column, RowState row) {
    for (Cell cell : row.cells()) {
      if (lineage.dependsOn(column.id(), cell.columnId()) && cell.timestamp().clock() != 0) {
        return true;
      }
    }
    return false;
  }

  /** Derives each column of one row at most once, because chains can share their sources. */
  private final class Evaluation {
    private final RowState row;
    private final Map<Integer, Value> derivedValuesById = new HashMap<>();

    Evaluation(RowState row) {
      this.row = row;
    }

    Cell deriveCell(Column column) {
      return new Cell(column.id(), Timestamp.ZERO, resolveValue(column));
    }

    /** Does not recurse, because each UPDATE of each migration can extend a chain of sources. */
    Value resolveValue(Column column) {
      Value value = findValue(column);
      if (value != null) {
        return value;
      }
      Deque<Column> pendingColumns = new ArrayDeque<>();
      pendingColumns.push(column);
      while (!pendingColumns.isEmpty()) {
        Column missingSource = evaluateOrFindMissingSource(pendingColumns.element());
        if (missingSource == null) {
          pendingColumns.pop();
        } else {
          pendingColumns.push(missingSource);
        }
      }
      return Objects.requireNonNull(derivedValuesById.get(column.id()));
    }

    /** Returns null if {@code column} must be evaluated first. */
    private @Nullable Value findValue(Column column) {
      Cell cell = findShownCell(column, row);
      if (cell != null) {
        // A row that an unsealed DELETE had removed left no hidden values.
        return Objects.requireNonNullElse(cell.value(), column.defaultValue());
      }
      List<Column> keyColumns = table.getKeyColumns();
      for (int index = 0; index < keyColumns.size(); index++) {
        if (keyColumns.get(index).id() == column.id()) {
          List<Value> values = row.key().getValues(); // A key can omit the columns added to it.
          return index < values.size() ? values.get(index) : column.defaultValue();
        }
      }
      return column.derivation() == null
          ? column.defaultValue()
          : derivedValuesById.get(column.id());
    }

    private @Nullable Column evaluateOrFindMissingSource(Column column) {
      List<Value> sourceValues = new ArrayList<>(column.getSources().size());
      for (Derivation.Source source : column.getSources()) {
        Column sourceColumn = table.getColumn(source.columnId());
        Value sourceValue = findValue(sourceColumn);
        if (sourceValue == null) {
          return sourceColumn;
        }
        sourceValues.add(sourceValue);
      }
      Value value = evaluateColumn(column, sourceValues);
      // A chain of conditional UPDATEs would otherwise retain one copy of the value for each.
      int equalIndex = sourceValues.indexOf(value);
      derivedValuesById.put(column.id(), equalIndex < 0 ? value : sourceValues.get(equalIndex));
      return null;
    }

    private Value evaluateColumn(Column column, List<Value> sourceValues) {
      Value value =
          lineage.isExactCopy(column.id())
              ? sourceValues.get(0)
              : evaluator.evaluateExpression(column, sourceValues);
      if (value != null && column.canStore(value.getStorageClass())) {
        return value;
      }
      failureListener.accept(column, row);
      return column.getFallbackValue();
    }
  }
}
