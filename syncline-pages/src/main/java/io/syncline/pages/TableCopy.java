package io.syncline.pages;

import io.syncline.core.value.Value;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A copy of all rows between two rowid tables, with their rowids, or between two WITHOUT ROWID
 * tables with the same key. The target must be empty and have no unique index. Values get its
 * affinities and are not checked.
 *
 * @param sourceColumnsByTarget the source of each copied column. The others are computed or
 *     generated, or get their default
 */
public record TableCopy(
    String sourceName,
    String targetName,
    Map<String, String> sourceColumnsByTarget,
    @Nullable ComputedColumns computedColumns) {
  /** Target columns that are deterministic functions of a source row. */
  public interface ComputedColumns {
    List<String> getSourceNames();

    List<String> getTargetNames();

    /** Thread-safe. */
    List<Value> computeValues(List<Value> sourceValues);
  }
}
