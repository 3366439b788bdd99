package io.syncline.storage.inspect;

import io.syncline.core.value.Value;
import java.util.List;

/**
 * A row that breaks a constraint. Each site's own writes were valid; their merge is not.
 *
 * @param constraint the UNIQUE columns, the foreign key or the CHECK expression
 * @param key the row's primary key
 * @param values the duplicated value, the missing parent's key, or the columns that the CHECK reads
 */
public record Violation(
    Kind kind, String tableName, String constraint, List<Value> key, List<Value> values) {
  /** The constraint types that a merge does not enforce. */
  public enum Kind {
    UNIQUE,
    FOREIGN_KEY,
    CHECK
  }
}
