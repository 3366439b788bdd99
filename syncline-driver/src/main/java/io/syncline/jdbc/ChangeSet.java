package io.syncline.jdbc;

import io.syncline.core.row.RowKey;
import io.syncline.storage.merge.MergeResult;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The rows that one merge transaction, or several if listeners lag, received changes for. A listed
 * row may be deleted, or may be unchanged because a later local edit won, so read it again.
 * Immutable.
 */
public final class ChangeSet {
  private final MergeResult result;

  ChangeSet(MergeResult result) {
    this.result = result;
  }

  public Set<String> getTableNames() {
    return result.getChangedTables();
  }

  /**
   * Returns the distinct primary keys in {@code tableName}, each as its Long, Double, String or
   * byte[] values in key order. Empty if there are more than {@value MergeResult#MAX_KEY_COUNT}, or
   * after a snapshot; reload the table then.
   */
  public Optional<List<List<Object>>> findKeys(String tableName) {
    return result
        .findChangedKeys(tableName)
        .map(keys -> keys.stream().distinct().map(ChangeSet::toObjects).toList());
  }

  private static List<Object> toObjects(RowKey key) {
    return key.getValues().stream().map(value -> Objects.requireNonNull(value.toObject())).toList();
  }
}
