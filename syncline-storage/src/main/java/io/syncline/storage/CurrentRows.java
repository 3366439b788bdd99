package io.syncline.storage;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.row.RowValues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Reads a replica's rows with the timestamps of their merged and their unsealed writes. */
final class CurrentRows {
  private final Database database;

  /** Without the values of live columns, which the tables have and the heap may not hold. */
  private final Map<RowReference, RowState> unsealedRows = new HashMap<>();

  /** Call it in a transaction or on a snapshot. */
  CurrentRows(Replica replica) {
    database = replica.getDatabase();
    Catalog catalog = replica.getSchema().getCatalog();
    try (EditCursor edits = replica.getOutbox().readEdits(catalog)) {
      edits.forEachRemaining(
          edit ->
              unsealedRows.merge(
                  new RowReference(edit.tableId(), edit.change().key()),
                  mapLiveValues(
                      catalog.getTable(edit.tableId()), edit.change(), column -> Value.NULL),
                  RowState::join));
    }
  }

  RowState readRow(Table table, RowKey key) {
    RowVersion stored = database.callInSnapshot(() -> RowVersion.readVersion(database, table, key));
    RowState row = RowValues.completeClock(table, key, stored.clock(), stored.values());
    RowState edits = unsealedRows.get(stored.getReference());
    return edits == null
        ? row
        : row.join(mapLiveValues(table, edits, column -> getStoredValue(stored, column)));
  }

  private static Value getStoredValue(RowVersion stored, Column column) {
    List<Value> values = stored.values();
    return values == null
        ? Value.NULL
        : values.get(stored.table().getCellColumns().indexOf(column));
  }

  private static RowState mapLiveValues(Table table, RowState row, Function<Column, Value> mapper) {
    List<Cell> cells = new ArrayList<>(row.cells());
    cells.replaceAll(
        cell -> {
          Column column = table.getColumn(cell.columnId());
          return column.isDropped() ? cell : cell.withValue(mapper.apply(column));
        });
    return row.withCells(cells);
  }
}
