package io.syncline.sim.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the rows that a set of edits defines. The order and multiplicity in which edits are
 * added have no effect on the rows.
 *
 * <p>The model has no schema of its own. A query passes {@code columnDefaults}: for each column of
 * the schema being read, its permanent id and the default it was created with. Not thread-safe.
 */
public final class ReferenceModel {
  private final Map<RowId, List<Edit>> editsByRow = new LinkedHashMap<>();
  private final Map<Integer, DerivedColumn> derivedColumns;

  /** Creates a model of migrations without transforms. */
  public ReferenceModel() {
    this(Map.of());
  }

  /** Creates a model in which the ids in {@code derivedColumns} are the results of transforms. */
  public ReferenceModel(Map<Integer, DerivedColumn> derivedColumns) {
    this.derivedColumns = derivedColumns;
  }

  public void addEdit(Edit edit) {
    editsByRow.computeIfAbsent(edit.rowId(), rowId -> new ArrayList<>(2)).add(edit);
  }

  /** Returns each row that has an edit, visible or not, in the order of first addition. */
  public Set<RowId> getEditedRowIds() {
    return Collections.unmodifiableSet(editsByRow.keySet());
  }

  /** Returns the visible rows of a table. Adopted rows must be added as inserts at time zero. */
  public Map<RowId, Map<Integer, SqlValue>> evaluateTable(
      int tableId, Map<Integer, SqlValue> columnDefaults) {
    Map<RowId, Map<Integer, SqlValue>> rows = new LinkedHashMap<>();
    for (RowId rowId : editsByRow.keySet()) {
      if (rowId.tableId() == tableId) {
        evaluateRow(rowId, null, columnDefaults).ifPresent(row -> rows.put(rowId, row));
      }
    }
    return rows;
  }

  /**
   * Returns the values of a row by column id, or empty if the row is not visible.
   *
   * @param adoptedRow the row's values at time zero, or null if it did not exist then; this lets a
   *     caller keep a large adopted database outside the model
   */
  public Optional<Map<Integer, SqlValue>> evaluateRow(
      RowId rowId,
      @Nullable Map<Integer, SqlValue> adoptedRow,
      Map<Integer, SqlValue> columnDefaults) {
    List<Edit> edits = new ArrayList<>(editsByRow.getOrDefault(rowId, List.of()));
    if (adoptedRow != null) {
      edits.add(Edit.createInsert(rowId, EditTime.ZERO, adoptedRow));
    }
    findLatestDeleteTime(edits)
        .ifPresent(deleteTime -> edits.removeIf(edit -> !edit.time().isAfter(deleteTime)));
    if (edits.stream().noneMatch(edit -> edit.kind() == Edit.Kind.INSERT)) {
      return Optional.empty();
    }
    return Optional.of(evaluateColumns(edits, columnDefaults));
  }

  private Map<Integer, SqlValue> evaluateColumns(
      List<Edit> edits, Map<Integer, SqlValue> columnDefaults) {
    Map<Integer, SqlValue> row = new TreeMap<>();
    columnDefaults.forEach(
        (columnId, defaultValue) ->
            row.put(columnId, evaluateColumn(edits, columnId).orElse(defaultValue)));
    return row;
  }

  /** A column's own write wins unless a column that it replaces has a later one. */
  private Optional<SqlValue> evaluateColumn(List<Edit> edits, int columnId) {
    EditTime latestTime = findLatestTime(edits, columnId);
    return edits.stream()
        .filter(edit -> edit.time().equals(latestTime))
        .flatMap(edit -> Stream.ofNullable(edit.values().get(columnId)))
        .max(Comparator.naturalOrder())
        .or(
            () ->
                Optional.ofNullable(derivedColumns.get(columnId))
                    .map(
                        column ->
                            column
                                .expression()
                                .apply(evaluateColumns(edits, column.sourceDefaults()))));
  }

  private static Optional<EditTime> findLatestDeleteTime(List<Edit> edits) {
    return edits.stream()
        .filter(edit -> edit.kind() == Edit.Kind.DELETE)
        .map(Edit::time)
        .max(Comparator.naturalOrder());
  }

  /** Returns the time of the latest write to {@code columnId} or to a column that it replaces. */
  private EditTime findLatestTime(List<Edit> edits, int columnId) {
    return Stream.concat(
            edits.stream().filter(edit -> edit.values().containsKey(columnId)).map(Edit::time),
            Stream.ofNullable(derivedColumns.get(columnId))
                .flatMap(column -> column.replacedIds().stream())
                .map(replacedId -> findLatestTime(edits, replacedId)))
        .max(Comparator.naturalOrder())
        .orElse(EditTime.ZERO);
  }
}
