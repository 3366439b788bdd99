package io.syncline.sim.model;

import java.util.ArrayList;
import java.util.List;

/**
 * The identity of a row: its table's permanent id and its primary key.
 *
 * @param key normalized key values; usable as parameters of a primary-key lookup
 */
public record RowId(int tableId, List<SqlValue> key) {
  /** Identifies a row whose key columns all have the BINARY collation. */
  public static RowId of(int tableId, SqlValue... keyValues) {
    return new RowId(
        tableId, List.of(keyValues).stream().map(KeyCollation.BINARY::normalizeValue).toList());
  }

  /** Identifies a row by {@code keyValues}, compared under the parallel {@code collations}. */
  public static RowId of(int tableId, List<SqlValue> keyValues, List<KeyCollation> collations) {
    List<SqlValue> key = new ArrayList<>();
    for (int index = 0; index < keyValues.size(); index++) {
      key.add(collations.get(index).normalizeValue(keyValues.get(index)));
    }
    return new RowId(tableId, List.copyOf(key));
  }
}
