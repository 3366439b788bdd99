package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.model.DerivedColumn;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.sim.simulation.workload.ItemEdit;
import io.syncline.sim.simulation.workload.Observation;
import io.syncline.sim.simulation.workload.Transaction;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Compares the rows of an observation with the reference model of its visible edits. */
final class ModelComparison {
  private ModelComparison() {}

  static void checkRows(History history, Observation observation) {
    Map<Integer, DerivedColumn> derivedColumns = new TreeMap<>();
    observation.columns().forEach(column -> column.collectTransforms(derivedColumns));
    ReferenceModel model = new ReferenceModel(derivedColumns);
    for (Transaction transaction : history.transactions()) {
      for (ItemEdit edit : transaction.edits()) {
        EditTime time = history.editTimes().get(edit.id());
        if (time != null && observation.editIds().get(edit.id())) {
          model.addEdit(edit.toModelEdit(time));
        }
      }
    }
    Map<Integer, SqlValue> defaults = new TreeMap<>();
    observation.columns().forEach(column -> defaults.put(column.id(), column.getDefaultValue()));
    Map<RowId, Map<Integer, SqlValue>> expectedRows =
        model.evaluateTable(ItemEdit.TABLE_ID, defaults);
    for (RowId rowId : model.getEditedRowIds()) {
      checkRow(observation, rowId, expectedRows);
    }
    for (RowId rowId : observation.rows().keySet()) {
      checkRow(observation, rowId, expectedRows);
    }
  }

  private static void checkRow(
      Observation observation, RowId rowId, Map<RowId, Map<Integer, SqlValue>> expectedRows) {
    Map<Integer, SqlValue> actual = observation.rows().get(rowId);
    if (!Objects.equals(actual, expectedRows.get(rowId))) {
      throw new ViolationException(
          Text.format(
              "%s shows row %s as %s; the reference model of its edits gives %s",
              observation, rowId.key(), actual, expectedRows.get(rowId)));
    }
  }
}
