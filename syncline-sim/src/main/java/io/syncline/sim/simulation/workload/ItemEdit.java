package io.syncline.sim.simulation.workload;

import io.syncline.sim.model.Edit;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import java.util.Map;

/**
 * One committed edit of the table {@code item}.
 *
 * @param id the key of its marker; ids ascend in the order of true commit time
 * @param values the written values by {@link ItemColumn#id}
 */
public record ItemEdit(int id, Edit.Kind kind, RowId rowId, Map<Integer, SqlValue> values) {
  /** The table id of {@code item} in the reference model. */
  public static final int TABLE_ID = 1;

  static RowId createRowId(long key) {
    return RowId.of(TABLE_ID, SqlValue.of(key));
  }

  @Override
  public String toString() {
    return "e" + id + " " + kind + " " + rowId.key() + " " + values.keySet();
  }

  public Edit toModelEdit(EditTime time) {
    return new Edit(kind, rowId, time, values);
  }
}
