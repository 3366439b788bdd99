package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import java.util.List;

/**
 * A write to one row of an application table, after conflict resolution.
 *
 * @param cells in ascending column id order; a cell without a value is not written
 */
public record RowOperation(Kind kind, RowKey key, List<Cell> cells) {
  /** The effect of an operation. */
  public enum Kind {
    /** Inserts the row with defaults for absent cells, or writes the cells if the key exists. */
    UPSERT,
    /** Writes the cells of a row that must exist. */
    UPDATE,
    /** Deletes the row if it exists. */
    DELETE
  }

  public static RowOperation ofUpsert(RowKey key, List<Cell> cells) {
    return new RowOperation(Kind.UPSERT, key, cells);
  }

  public static RowOperation ofUpdate(RowKey key, List<Cell> cells) {
    return new RowOperation(Kind.UPDATE, key, cells);
  }

  public static RowOperation ofDelete(RowKey key) {
    return new RowOperation(Kind.DELETE, key, List.of());
  }
}
