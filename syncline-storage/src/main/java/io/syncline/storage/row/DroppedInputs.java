package io.syncline.storage.row;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Derivation;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import java.util.BitSet;
import java.util.List;

/**
 * The columns that a file has dropped, but whose values row clocks keep because a transform read
 * them.
 */
public final class DroppedInputs {
  private DroppedInputs() {}

  /** Returns the ids of the hidden columns that no live column copies or has converted in place. */
  public static BitSet findColumnIds(Table table) {
    BitSet columnIds = findEndedColumnIds(table);
    table.getColumns().stream()
        .map(Column::id)
        .filter(id -> !table.getLineage().isSource(id))
        .forEach(columnIds::clear);
    return columnIds;
  }

  /** Like {@link #findColumnIds}, but includes the dropped columns that no transform reads. */
  public static BitSet findEndedColumnIds(Table table) {
    BitSet continuedIds = new BitSet();
    BitSet droppedIds = new BitSet();
    List<Column> columns = table.getColumns();
    for (int index = columns.size() - 1; index >= 0; index--) {
      Column column = columns.get(index);
      Derivation derivation = column.derivation();
      if (column.isDropped() && !continuedIds.get(column.id())) {
        droppedIds.set(column.id());
      } else if (derivation != null) {
        derivation.sources().stream()
            .filter(
                source -> derivation.isCopy() || SqlText.isSameName(source.name(), column.name()))
            .forEach(source -> continuedIds.set(source.columnId()));
      }
    }
    return droppedIds;
  }

  /** Returns the last version that has dropped {@code table} or values of it, or 0. */
  static int findLastDropVersion(Table table) {
    return table.isDropped()
        ? table.getDroppedVersion()
        : findEndedColumnIds(table).stream()
            .map(id -> table.getColumn(id).droppedVersion())
            .max()
            .orElse(0);
  }
}
