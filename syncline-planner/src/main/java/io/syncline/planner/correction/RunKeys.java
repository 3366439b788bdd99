package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.RowKeySource;
import io.syncline.storage.schema.TableInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The keys of one run of a file. A published key keeps its row, and the result equals that of plain
 * SQLite up to a renaming of keys.
 *
 * <p>Most rows simply get their {@linkplain StoredKeys stored key}. That could change the result if
 * the file computes the key from other rows, or reads the order of the keys. In the first execution
 * such a row therefore gets its <em>natural key</em>, with which the file behaves as in plain
 * SQLite. If that is not its stored key, a second execution uses the stored one, and {@link
 * RenamedResult} compares the two.
 */
final class RunKeys implements RowKeySource {
  private final Database shadow;
  private final StoredKeys storedKeys;
  private final boolean isFirstRun;

  /** By the case-folded name that the table has at present. */
  private final Map<String, TableKeys> keysByTableName = new HashMap<>();

  /** The keys of the second execution, by identity. It is empty during the first. */
  private final Map<Long, Long> renamedKeys = new HashMap<>();

  /** The tables that the file adds, and in which a computed key is renamed. */
  private final Set<Integer> newTableIds = new HashSet<>();

  private boolean renamesSurrogateKeys;

  private static final class TableKeys {
    /** The name of the table when the file inserted its rows. */
    final String tableName;

    final Map<Long, NaturalKey> keysByIdentity = new LinkedHashMap<>();
    final Map<Long, Long> identitiesByKey = new HashMap<>();
    boolean isOrdered;
    long lastAssignedKey = Long.MIN_VALUE;

    TableKeys(String tableName) {
      this.tableName = tableName;
    }

    void addKey(long identity, NaturalKey key) {
      if (!keysByIdentity.containsKey(identity)
          && identitiesByKey.putIfAbsent(key.value, identity) == null) {
        keysByIdentity.put(identity, key);
      }
    }
  }

  private record NaturalKey(long value, boolean isComputed, boolean isSurrogate) {}

  /**
   * {@code shadow} has the rows on which the file runs. Each method needs a transaction on it.
   *
   * @param isFirstRun whether no run of this release has succeeded on {@code shadow}. Release 0.4.0
   *     has published the natural keys, and stored none
   */
  RunKeys(Database shadow, StoredKeys storedKeys, boolean isFirstRun) {
    this.isFirstRun = isFirstRun;
    this.shadow = shadow;
    this.storedKeys = storedKeys;
  }

  @Override
  public void renameTable(String oldName, String newName) {
    TableKeys keys = renamedKeys.isEmpty() ? keysByTableName.remove(foldCase(oldName)) : null;
    if (keys != null) {
      keysByTableName.put(foldCase(newName), keys);
    }
  }

  @Override
  public void requireKeyOrder(String tableName) {
    if (renamedKeys.isEmpty()) {
      getKeys(tableName).isOrdered = true;
    }
  }

  @Override
  public String findFirstIdentity(long identity, String legacyIdentity) {
    return storedKeys.findFirstIdentity(identity, legacyIdentity);
  }

  @Override
  public OptionalLong findKey(Database run, String tableName, long identity) {
    long storedKey = storedKeys.findKey(run, tableName, identity);
    TableKeys keys = keysByTableName.get(foldCase(tableName));
    if (!renamedKeys.isEmpty() || keys == null || !keys.isOrdered) {
      return OptionalLong.of(storedKey);
    }
    NaturalKey key = keys.keysByIdentity.get(identity);
    if (key == null) {
      long maxKey = run.queryLong("SELECT max(_rowid_) FROM " + quoteIdentifier(tableName));
      keys.lastAssignedKey = Math.max(storedKey, Math.max(maxKey, keys.lastAssignedKey) + 1);
      key = new NaturalKey(keys.lastAssignedKey, false, true);
      keys.addKey(identity, key);
    }
    return OptionalLong.of(key.value);
  }

  @Override
  public long chooseKey(String tableName, long identity, long computedKey, boolean isSurrogate) {
    if (renamedKeys.isEmpty()) {
      getKeys(tableName).addKey(identity, new NaturalKey(computedKey, true, isSurrogate));
    }
    return renamedKeys.getOrDefault(identity, computedKey);
  }

  /**
   * Ends the first execution, which has left {@code result}. Returns, by table id and natural key,
   * the stored keys that differ. If there are any, the next execution uses them.
   */
  Map<Integer, Map<Long, Long>> chooseRenaming(Database result, Catalog previous, Catalog catalog) {
    Map<Integer, Map<Long, Long>> renaming = new HashMap<>();
    keysByTableName.keySet().removeIf(name -> catalog.findLiveTable(name).isEmpty());
    keysByTableName.forEach(
        (name, keys) -> {
          Table table = catalog.findLiveTable(name).orElseThrow();
          boolean isNewTable = previous.findLiveTable(name).isEmpty();
          boolean hasPreviousRows =
              !isNewTable && TableInfo.readTable(shadow, name).hasRowidAlias();
          // A key that the table had before the file names that row, whatever its other values.
          keys.keysByIdentity
              .values()
              .removeIf(
                  key ->
                      !StoredKeys.containsKey(result, name, key.value)
                          || (!key.isSurrogate
                              && hasPreviousRows
                              && StoredKeys.containsKey(shadow, name, key.value)));
          keys.identitiesByKey.values().retainAll(keys.keysByIdentity.keySet());
          keys.keysByIdentity.forEach(
              (identity, key) -> {
                boolean isPublished = storedKeys.readKey(identity).isPresent();
                long storedKey =
                    key.isComputed
                        ? chooseStoredKey(result, name, keys, identity, key.value)
                        : storedKeys.readKey(identity).orElseThrow();
                if (storedKey != key.value) {
                  renamedKeys.put(identity, storedKey);
                  renamesSurrogateKeys |= key.isSurrogate && (isPublished || !isNewTable);
                  if (isNewTable && key.isComputed) {
                    newTableIds.add(table.getId());
                  }
                  renaming
                      .computeIfAbsent(table.getId(), id -> new HashMap<>())
                      .put(key.value, storedKey);
                }
              });
        });
    storedKeys.startExecution();
    return renaming;
  }

  /**
   * Returns the key that a row with a computed key has had, and otherwise one that none has had.
   */
  private long chooseStoredKey(
      Database result, String tableName, TableKeys keys, long identity, long naturalKey) {
    Optional<Long> publishedKey =
        storedKeys
            .readKey(identity)
            .filter(
                key ->
                    keys.identitiesByKey.containsKey(key)
                        || !StoredKeys.containsKey(result, tableName, key));
    if (publishedKey.isPresent()) {
      return publishedKey.get();
    }
    // Unlike a natural key, a late key does not depend on the order in which edits arrive.
    long key =
        isFirstRun && !storedKeys.hasOtherOwner(keys.tableName, naturalKey, identity)
            ? naturalKey
            : storedKeys.assignKey(result, tableName, identity);
    storedKeys.storeComputedKey(keys.tableName, identity, key);
    return key;
  }

  /**
   * Returns whether a row that {@link #chooseRenaming} renames has a key that names no source row.
   * A new row of a new table does not count, because a later file can compute its key again.
   */
  boolean renamesSurrogateKeys() {
    return renamesSurrogateKeys;
  }

  /**
   * Returns whether the execution has computed a key from other rows, or read the order of keys.
   */
  boolean hasNaturalKeys() {
    return !keysByTableName.isEmpty();
  }

  Set<Integer> getNewTableIds() {
    return newTableIds;
  }

  /**
   * Stores the keys of the first execution. Throws if that gives a published key another row.
   *
   * @param hasReference if false, a group that replaces another under the key of one source row is
   *     the same row
   */
  void keepNaturalKeys(boolean hasReference) {
    keysByTableName.forEach(
        (name, keys) ->
            keys.keysByIdentity.forEach(
                (identity, key) -> {
                  if (!renamedKeys.containsKey(identity)) {
                    return;
                  }
                  long owner = storedKeys.findOwner(keys.tableName, key.value).orElse(identity);
                  boolean isSameRow =
                      owner == identity
                          || !(hasReference
                              || key.isSurrogate
                              || keys.keysByIdentity.containsKey(owner));
                  if (!key.isComputed || !isSameRow) {
                    throw new SynclineException(
                        Text.format(
                            "the result depends on the key %d in table %s, which its row cannot get",
                            key.value, name));
                  }
                  storedKeys.storeComputedKey(keys.tableName, identity, key.value);
                }));
  }

  private TableKeys getKeys(String tableName) {
    return keysByTableName.computeIfAbsent(foldCase(tableName), TableKeys::new);
  }
}
