package io.syncline.core.schema;

import io.syncline.core.sql.SqlText;
import java.util.List;

/**
 * How a column gets its value from columns with lower ids until it is written itself.
 *
 * @param tableName the name or alias with which {@code expression} may qualify its sources
 * @param expression deterministic SQL that reads only {@code sources}; the column's affinity is
 *     applied to its result
 */
public record Derivation(String tableName, String expression, List<Source> sources) {
  public Derivation {
    sources = List.copyOf(sources);
  }

  /** Returns the derivation of the column that continues {@code source} under a new id. */
  public static Derivation ofCopy(String tableName, Column source) {
    return new Derivation(
        tableName,
        SqlText.quoteIdentifier(source.name()),
        List.of(new Source(source.id(), source.name(), Collation.BINARY, true)));
  }

  /** Returns whether {@code expression} is the quoted name of the only source. */
  public boolean isCopy() {
    return sources.size() == 1 && expression.equals(SqlText.quoteIdentifier(sources.get(0).name()));
  }

  /**
   * A column that the expression reads: a key column, or one that no later version writes.
   *
   * @param name its name in the expression, and in the table when the migration's step runs
   * @param collation its declared collation at that time
   * @param isReplaced whether the derived value takes the timestamp of this source
   */
  public record Source(int columnId, String name, Collation collation, boolean isReplaced) {}
}
