package io.syncline.storage.batch;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A write to one row at one timestamp, by name, for display.
 *
 * @param values by column name, in column order; empty for a DELETE
 */
public record Edit(
    String table,
    List<Value> key,
    Operation operation,
    Timestamp timestamp,
    Map<String, Value> values) {
  /** The kind of statement. */
  public enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  /** Splits a folded row into its surviving edits, oldest first. Unknown ids are shown as "#id". */
  public static List<Edit> unfoldRow(Catalog catalog, int tableId, RowState row) {
    Table table = catalog.findTable(tableId);
    TreeMap<Timestamp, Map<String, Value>> valuesByTime = new TreeMap<>();
    Stream.of(row.insertTime(), row.deleteTime())
        .filter(Objects::nonNull)
        .forEach(time -> valuesByTime.put(time, new LinkedHashMap<>()));
    for (Cell cell : row.cells()) {
      Column column = table == null ? null : table.findColumn(cell.columnId());
      valuesByTime
          .computeIfAbsent(cell.timestamp(), time -> new LinkedHashMap<>())
          .put(column == null ? "#" + cell.columnId() : column.name(), cell.requireValue());
    }
    List<Edit> edits = new ArrayList<>();
    valuesByTime.forEach(
        (time, values) -> {
          Operation operation =
              time.equals(row.deleteTime())
                  ? Operation.DELETE
                  : time.equals(row.insertTime()) ? Operation.INSERT : Operation.UPDATE;
          edits.add(
              new Edit(
                  table == null ? "#" + tableId : table.getName(),
                  (table == null ? row.key() : row.key().toStoredKey(table)).getValues(),
                  operation,
                  time,
                  values));
        });
    return edits;
  }
}
