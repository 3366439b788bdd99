package io.syncline.storage.migration;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A change of one row that a migration file makes at headquarters and its transforms do not.
 *
 * @param values the written values by column id, in ascending id order
 */
public record ResidualEdit(Operation operation, List<Value> key, Map<Integer, Value> values) {
  /** The declaration order is part of the encoding. */
  public enum Operation {
    INSERT,
    UPDATE,
    DELETE
  }

  /** Reads an edit of {@code table} that release 0.2.0 has staged. */
  static ResidualEdit decode(ByteReader reader, Table table) {
    Operation operation = Operation.values()[reader.readInt("operation")];
    List<Value> key = new ArrayList<>();
    table.getKeyColumns().forEach(column -> key.add(ValueCodec.readValue(reader)));
    Map<Integer, Value> values = new LinkedHashMap<>();
    for (int count = reader.readInt("valueCount"); count > 0; count--) {
      values.put(reader.readInt("columnId"), ValueCodec.readValue(reader));
    }
    return new ResidualEdit(operation, key, values);
  }

  /** Returns this edit as a change at {@code time}. */
  public RowState toChange(Table table, Timestamp time) {
    RowKey rowKey = RowKey.of(table, key);
    List<Cell> cells = new ArrayList<>();
    values.forEach((columnId, value) -> cells.add(new Cell(columnId, time, value)));
    return switch (operation) {
      case INSERT -> RowState.ofInsert(rowKey, time, cells);
      case UPDATE -> RowState.ofUpdate(rowKey, cells);
      case DELETE -> RowState.ofDelete(rowKey, time);
    };
  }
}
