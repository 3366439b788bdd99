package io.syncline.sim.history;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Translates captured edits into the model's. Ids are matched through the names at the author's
 * schema version, so a replica that assigns a wrong permanent id disagrees with the model.
 */
final class EditConverter {
  private EditConverter() {}

  /** Converts one edit of {@code table}, which is from the catalog at {@code schema}'s version. */
  static Edit convertEdit(RowState change, Table table, SchemaVersion schema) {
    TableDefinition definition =
        schema.tables().stream()
            .filter(candidate -> candidate.name().equals(table.getName()))
            .findFirst()
            .orElseThrow();
    List<SqlValue> keyValues =
        change.key().getValues().stream().map(TableContents::convertValue).toList();
    RowId rowId = definition.createRowId(keyValues);
    Timestamp deleteTime = change.deleteTime();
    if (deleteTime != null) {
      return Edit.createDelete(rowId, convertTime(deleteTime));
    }
    Map<Integer, SqlValue> values = convertCells(change.cells(), table, definition);
    Timestamp insertTime = change.insertTime();
    if (insertTime == null) {
      return Edit.createUpdate(rowId, convertTime(change.cells().get(0).timestamp()), values);
    }
    for (int index = 0; index < keyValues.size(); index++) {
      ColumnDefinition column = definition.keyColumns().get(index);
      values.putIfAbsent(column.id(), applyAffinity(keyValues.get(index), column.type()));
    }
    return Edit.createInsert(rowId, convertTime(insertTime), values);
  }

  private static Map<Integer, SqlValue> convertCells(
      List<Cell> cells, Table table, TableDefinition definition) {
    Map<Integer, SqlValue> values = new TreeMap<>();
    for (Cell cell : cells) {
      String name = Objects.requireNonNull(table.findColumn(cell.columnId())).name();
      ColumnDefinition column =
          definition.getColumns().stream()
              .filter(candidate -> candidate.name().equals(name))
              .findFirst()
              .orElseThrow();
      values.put(column.id(), TableContents.convertValue(cell.requireValue()));
    }
    return values;
  }

  /** A canonical key holds an integral real as an integer. */
  private static SqlValue applyAffinity(SqlValue keyValue, ColumnType type) {
    return type == ColumnType.REAL && keyValue.storageClass() == SqlValue.StorageClass.INTEGER
        ? SqlValue.of((double) keyValue.bits())
        : keyValue;
  }

  static EditTime convertTime(Timestamp timestamp) {
    return new EditTime(timestamp.clock(), timestamp.siteId());
  }
}
