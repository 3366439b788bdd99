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
    Map<Integer, SqlValue> row = new TreeMap<>();
    columnDefaults.forEach(
        (columnId, defaultValue) ->
            row.put(columnId, findLatestWrite(edits, columnId).orElse(defaultValue)));
    return Optional.of(row);
  }

  private static Optional<EditTime> findLatestDeleteTime(List<Edit> edits) {
    return edits.stream()
        .filter(edit -> edit.kind() == Edit.Kind.DELETE)
        .map(Edit::time)
        .max(Comparator.naturalOrder());
  }

  private static Optional<SqlValue> findLatestWrite(List<Edit> edits, int columnId) {
    return edits.stream()
        .filter(edit -> edit.values().containsKey(columnId))
        .max(Comparator.comparing(Edit::time).thenComparing(edit -> edit.values().get(columnId)))
        .map(edit -> edit.values().get(columnId));
  }
}
