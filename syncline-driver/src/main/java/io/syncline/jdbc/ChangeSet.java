package io.syncline.jdbc;

import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.storage.feed.ChangedKeys;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The rows that one or more merge transactions have received changes for. A listed row may be
 * deleted, or may be unchanged because a later local edit won, so read it again. Immutable.
 */
public final class ChangeSet {
  private final ChangedKeys changes;

  ChangeSet(ChangedKeys changes) {
    this.changes = changes;
  }

  public Set<String> getTableNames() {
    return changes.getTableNames();
  }

  /**
   * Returns the distinct primary keys in {@code tableName}, each as its Long, Double, String or
   * byte[] values in key order. Empty if there are more than {@value ChangedKeys#MAX_KEY_COUNT}, if
   * they take the keys of all tables beyond 16 MiB, after a snapshot or a migration, if a rebuild
   * has moved a column within the primary key, and if a key column has no type or a collation other
   * than BINARY; reload the table then. As in SQL, the letter case of {@code tableName} is ignored.
   */
  public Optional<List<List<Object>>> findKeys(String tableName) {
    String storedName =
        getTableNames().stream()
            .filter(name -> SqlText.isSameName(name, tableName))
            .findFirst()
            .orElse(tableName);
    return changes
        .findKeys(storedName)
        .map(keys -> keys.stream().map(ChangeSet::toObjects).toList());
  }

  private static List<Object> toObjects(List<Value> key) {
    return key.stream().map(value -> Objects.requireNonNull(value.toObject())).toList();
  }
}
