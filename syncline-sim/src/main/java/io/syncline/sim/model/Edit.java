package io.syncline.sim.model;

import java.util.Map;

/**
 * One row-level INSERT, UPDATE or DELETE. A primary-key change is a DELETE and an INSERT.
 *
 * @param values the written values by permanent column id: every column of the author's schema for
 *     an INSERT, the changed columns for an UPDATE, none for a DELETE
 */
public record Edit(Kind kind, RowId rowId, EditTime time, Map<Integer, SqlValue> values) {
  /** The kind of row-level operation. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  public Edit {
    values = Map.copyOf(values);
  }

  public static Edit createInsert(RowId rowId, EditTime time, Map<Integer, SqlValue> values) {
    return new Edit(Kind.INSERT, rowId, time, values);
  }

  public static Edit createUpdate(RowId rowId, EditTime time, Map<Integer, SqlValue> values) {
    return new Edit(Kind.UPDATE, rowId, time, values);
  }

  public static Edit createDelete(RowId rowId, EditTime time) {
    return new Edit(Kind.DELETE, rowId, time, Map.of());
  }
}
