package io.syncline.storage.feed;

import io.syncline.core.value.Value;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The tables that sync has changed, with their keys as far as they are few. Not thread-safe. */
public final class ChangedKeys {
  /** Beyond this many rows of a table, it names only the table. */
  public static final int MAX_KEY_COUNT = 1_000;

  /** It also names only the table whose keys would take those of all tables beyond this. */
  static final long MAX_KEY_BYTES = 16 << 20;

  private final Map<String, Set<List<Value>>> keysByTable = new TreeMap<>();
  private final Set<String> unlistedTables = new HashSet<>();
  private long keyByteCount;

  public Set<String> getTableNames() {
    return Collections.unmodifiableSet(keysByTable.keySet());
  }

  /** Returns empty if any row of {@code tableName} can have changed. */
  public Optional<List<List<Value>>> findKeys(String tableName) {
    return isListed(tableName)
        ? Optional.of(List.copyOf(keysByTable.getOrDefault(tableName, Set.of())))
        : Optional.empty();
  }

  /** Adds the changes of {@code later}. */
  public void addChanges(ChangedKeys later) {
    later.unlistedTables.forEach(this::addTable);
    later.keysByTable.forEach((tableName, keys) -> keys.forEach(key -> addKey(tableName, key)));
  }

  boolean isListed(String tableName) {
    return !unlistedTables.contains(tableName);
  }

  /** Records that any row of {@code tableName} can have changed. */
  void addTable(String tableName) {
    unlistedTables.add(tableName);
    keysByTable.put(tableName, Set.of());
  }

  void addKey(String tableName, List<Value> key) {
    if (isListed(tableName)) {
      Set<List<Value>> keys = keysByTable.computeIfAbsent(tableName, name -> new LinkedHashSet<>());
      long byteCount = keys.add(key) ? key.stream().mapToLong(Value::getByteCount).sum() : 0;
      if (keys.size() > MAX_KEY_COUNT || keyByteCount + byteCount > MAX_KEY_BYTES) {
        addTable(tableName);
      } else {
        keyByteCount += byteCount;
      }
    }
  }
}
