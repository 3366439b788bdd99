package io.syncline.planner.correction;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds, in one run of a file, the late writes whose values its result does not show. */
final class DiscardedWriteDetector {
  private final Migration migration;
  private final CorrectionRecipe recipe;
  private final Timestamp time;
  private final CorrectionInputs rows;
  private final CorrectionBuilder builder;
  private final ListedRows listedRows;

  /** The late writes that have no effect on their own row, by their value. */
  private final Map<Value, List<Row>> ineffectiveWrites = new LinkedHashMap<>();

  /** Whether an earlier run, which a crash or a restore has forgotten, has had one of them. */
  private boolean hasRepeatedWrite;

  DiscardedWriteDetector(
      Migration migration,
      CorrectionRecipe recipe,
      Timestamp time,
      CorrectionInputs rows,
      CorrectionBuilder builder,
      ListedRows listedRows) {
    this.migration = migration;
    this.recipe = recipe;
    this.time = time;
    this.rows = rows;
    this.builder = builder;
    this.listedRows = listedRows;
  }

  /** Call for each late edit that the shadow has merged. */
  void examineLateEdit(Row edit) {
    RowId row = RowId.of(edit);
    RowState merged = rows.shadow().readRow(row);
    Timestamp deleteTime = edit.state().deleteTime();
    if (merged.insertTime() == null && merged.deleteTime() == null) {
      listedRows.addUncorrectedRow(edit); // A newer version inserted it, or the file failed on it.
    } else if (merged.isVisible()) {
      for (Cell write : edit.state().cells()) {
        Cell winner = merged.findCell(write.columnId());
        if (winner != null && winner.timestamp().equals(write.timestamp())) {
          Timestamp insertTime =
              write.timestamp().equals(edit.state().insertTime()) ? write.timestamp() : null;
          examineLateWrite(
              write,
              new Row(row.tableId(), new RowState(row.key(), insertTime, null, List.of(write))));
        }
      }
    } else if (deleteTime != null && rows.expected().containsRow(row)) {
      listedRows.addWrites(new Row(row.tableId(), RowState.ofDelete(row.key(), deleteTime)));
    }
  }

  private void examineLateWrite(Cell write, Row source) {
    RowId row = RowId.of(source);
    Table table = migration.getCatalog().getTable(row.tableId());
    if (table.isDropped()) {
      return;
    }
    List<Integer> targetIds = listTargetIds(table, write.columnId());
    Map<Integer, Value> expected = rows.expected().readValues(row);
    if (targetIds.isEmpty() && !expected.isEmpty()) {
      if (!expected.getOrDefault(write.columnId(), write.requireValue()).equals(write.value())) {
        listedRows.addWrites(source); // The file has replaced the row.
      }
      return;
    }
    Map<Integer, Value> published = rows.published().readValues(row);
    boolean hasEffect =
        write.requireValue().equals(Value.NULL)
            || (!expected.isEmpty() && repeatsPreviousValue(row, write));
    for (int targetId : targetIds) {
      Value value = expected.get(targetId);
      if (value != null) {
        boolean isChanged = !value.equals(published.get(targetId));
        hasEffect |=
            value.equals(write.value())
                || (!value.equals(Value.NULL)
                    && (isChanged
                        ? !revertsWrite(table, row, new Cell(targetId, time, value), write)
                        : mayShowWrite(table, row, targetId, write)));
        addTargetCell(table, new Cell(targetId, time, value), isChanged, source);
      }
    }
    if (!hasEffect) {
      Cell previous = rows.previousShadow().readClock(row).findCell(write.columnId());
      hasRepeatedWrite |= previous != null && previous.timestamp().equals(write.timestamp());
      ineffectiveWrites
          .computeIfAbsent(write.requireValue(), value -> new ArrayList<>())
          .add(source);
    }
  }

  /** Returns the columns of {@code table} into which the file has consumed {@code columnId}. */
  private List<Integer> listTargetIds(Table table, int columnId) {
    return recipe.assignments().stream()
        .filter(assignment -> assignment.tableId() == table.getId() && table.isConsumed(columnId))
        .filter(
            assignment ->
                assignment.inputIds().stream()
                    .anyMatch(id -> id == columnId || table.getLineage().replaces(id, columnId)))
        .map(CorrectionRecipe.Assignment::columnId)
        .toList();
  }

  /**
   * Sends {@code target} even if sites derive it from the late write, so that its loss to a write
   * on the new schema is detected.
   */
  private void addTargetCell(Table table, Cell target, boolean isChanged, Row source) {
    RowState row = source.state();
    Cell write = row.cells().get(0);
    boolean isDerived =
        row.insertTime() == null
            && table.getLineage().dependsOn(target.columnId(), write.columnId())
            && migration
                .getResidualEffects()
                .isLate(write.timestamp().siteId(), write.timestamp().clock());
    if (isDerived && !isChanged) {
      builder.addEdit(table.getId(), RowState.ofUpdate(row.key(), List.of(target)));
    }
    if (isDerived || isChanged) {
      new CorrectionSources(rows.shadow().getDatabase()).addSource(target, source);
    }
  }

  /**
   * Returns whether the published value of {@code targetId} can come from {@code write} already: it
   * is derived from it, or it is a correction, which a restored headquarters can get before the
   * write.
   */
  private boolean mayShowWrite(Table table, RowId row, int targetId, Cell write) {
    Cell cell = rows.published().readClock(row).findCell(targetId);
    return (cell == null || cell.timestamp().clock() == 0)
        ? table.getLineage().dependsOn(targetId, write.columnId())
        : cell.timestamp().siteId() == time.siteId();
  }

  /**
   * Returns whether sites derive {@code target} from {@code write}, and the file gives it the
   * previous value again.
   */
  private boolean revertsWrite(Table table, RowId row, Cell target, Cell write) {
    Cell cell = rows.published().readClock(row).findCell(target.columnId());
    return (cell == null || cell.timestamp().clock() == 0)
        && table.getLineage().dependsOn(target.columnId(), write.columnId())
        && target
            .requireValue()
            .equals(rows.previousShadow().readValues(row).get(write.columnId()));
  }

  private boolean repeatsPreviousValue(RowId row, Cell write) {
    Cell previous = rows.previousShadow().readRow(row).findCell(write.columnId());
    return previous != null
        && !previous.timestamp().equals(write.timestamp())
        && write.requireValue().equals(previous.value());
  }

  /**
   * Call after the late edits, for each edit of the correction. The file can have moved values to
   * it.
   */
  void examineCorrection(Row edit) {
    Map<Integer, Value> ownValues =
        ineffectiveWrites.isEmpty() ? Map.of() : rows.shadow().readValues(RowId.of(edit));
    edit.state().cells().stream()
        .filter(cell -> !cell.requireValue().equals(ownValues.get(cell.columnId())))
        .forEach(cell -> ineffectiveWrites.remove(cell.requireValue()));
    if (edit.state().isVisible() && ownValues.isEmpty()) {
      edit.state().key().getValues().forEach(ineffectiveWrites::remove);
    }
  }

  void listRemainingWrites() {
    // A restored headquarters can regain a correction before the late edits that it has moved.
    for (Row edit : ineffectiveWrites.isEmpty() ? List.<Row>of() : rows.sentEdits()) {
      if (hasRepeatedWrite
          || !CauseFinder.hasPreviousRows(
              rows.previousShadow().getDatabase(), edit.state().getMinClock())) {
        examineCorrection(edit);
      }
    }
    ineffectiveWrites.values().forEach(writes -> writes.forEach(listedRows::addWrites));
  }
}
