package io.syncline.core.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A UNIQUE constraint that capture triggers enforce on local writes. Its index is a plain one, so
 * that a merge can store duplicates. Expressions are SQL over unqualified, current column names.
 *
 * @param predicate the WHERE expression of a partial index
 * @param onConflict the action when the statement has no OR clause
 * @param columnIds the stored columns that the terms and the predicate depend on, ascending
 */
public record UniqueConstraint(
    String indexName,
    List<Term> terms,
    @Nullable String predicate,
    ConflictAction onConflict,
    List<Integer> columnIds) {
  /** An indexed column or expression, and the name of the collation that compares it. */
  public record Term(String expression, String collation) {}

  /** The algorithms of SQLite's ON CONFLICT clause. */
  public enum ConflictAction {
    ABORT,
    FAIL,
    ROLLBACK,
    IGNORE,
    REPLACE
  }
}
