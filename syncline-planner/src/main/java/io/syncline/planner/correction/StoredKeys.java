package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.schema.Catalog;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.RowKeySource;
import io.syncline.storage.batch.LateEditQueue.Row;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * The key of each row identity, kept in a shadow. A row that the first run lacked gets a hash of
 * its identity, so a restored headquarters gives it the same key again. No site assigns a key of
 * that range.
 */
final class StoredKeys {
  static final long MIN_LATE_KEY = KeyLayout.MIN_ASSIGNED_KEY / 2;

  private final Database shadow;

  private final LongPredicate isUsedElsewhere;

  /** The rows that have yielded their stored key since this object was created. */
  private final List<Yield> yields = new ArrayList<>();

  private record Yield(String tableName, long identity, long publishedKey) {}

  StoredKeys(Database shadow) {
    this(shadow, key -> false);
  }

  /** {@code isUsedElsewhere} accepts the late keys that no new identity may get. */
  StoredKeys(Database shadow, LongPredicate isUsedElsewhere) {
    this.shadow = shadow;
    this.isUsedElsewhere = isUsedElsewhere;
  }

  /** Creates the table, with the keys of the first run. Needs a transaction. */
  void importKeys(CorrectionRecipe recipe) {
    shadow.executeScript(
        "CREATE TABLE _syncline_assigned_key(identity INTEGER PRIMARY KEY, key INTEGER NOT NULL); CREATE TABLE _syncline_late_key(key INTEGER PRIMARY KEY)");
    ByteReader reader = new ByteReader(recipe.assignedKeys().readAll());
    for (long key = 0; reader.hasRemaining(); ) {
      long identity = reader.readFixed(Long.BYTES);
      key += reader.readSignedVarint();
      storeKey(identity, key);
    }
  }

  /** Call before each execution of the file. A shadow of release 0.4.0 lacks these tables. */
  void startExecution() {
    shadow.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_first_identity(identity INTEGER PRIMARY KEY, legacy_identity TEXT NOT NULL);
        CREATE TABLE IF NOT EXISTS _syncline_yielded_key(key INTEGER, table_name TEXT COLLATE NOCASE, PRIMARY KEY(key, table_name));
        CREATE TEMP TABLE IF NOT EXISTS _syncline_used_identity(identity INTEGER PRIMARY KEY);
        DELETE FROM temp._syncline_used_identity""");
  }

  /** Returns the {@code legacyIdentity} of the first call with {@code identity}. */
  String findFirstIdentity(long identity, String legacyIdentity) {
    shadow.execute(
        "INSERT OR IGNORE INTO _syncline_first_identity VALUES (?, ?)", identity, legacyIdentity);
    return shadow
        .queryFirst(
            "SELECT legacy_identity FROM _syncline_first_identity WHERE identity = ?",
            row -> row.getString(0),
            identity)
        .orElseThrow();
  }

  /**
   * Returns the key for a row that {@code run} is inserting. If a late edit has given its stored
   * key to another row, it gets a new one, as in plain SQLite.
   */
  long findKey(Database run, String tableName, long identity) {
    boolean isFirstUse =
        shadow.execute("INSERT OR IGNORE INTO temp._syncline_used_identity VALUES (?)", identity)
            > 0;
    Optional<Long> key = readKey(identity);
    if (key.isPresent() && isFirstUse && containsKey(run, tableName, key.get())) {
      shadow.execute("REPLACE INTO _syncline_yielded_key VALUES (?, ?)", key.get(), tableName);
      yields.add(new Yield(tableName, identity, key.get()));
      key = Optional.empty();
    }
    return key.orElseGet(() -> assignKey(run, tableName, identity));
  }

  /**
   * Returns its published key to each row that has yielded it, but that the file has then ignored
   * or merged with another. Needs a transaction.
   */
  void restoreUnusedKeys(Database result) {
    for (Yield entry : yields) {
      long key = readKey(entry.identity).orElseThrow();
      if (key != entry.publishedKey
          && SchemaObject.find(result, "table", entry.tableName).isPresent()
          && TableInfo.readTable(result, entry.tableName).hasRowidAlias()
          && !containsKey(result, entry.tableName, key)) {
        storeKey(entry.identity, entry.publishedKey);
        shadow.execute("DELETE FROM _syncline_late_key WHERE key = ?", key);
      }
    }
  }

  /**
   * Returns, once, whether {@code edit} has taken the key of a row of the file. Sites on the new
   * schema may have used that key for the file's row.
   */
  boolean removeYieldedKey(Row edit, Catalog previous) {
    List<Value> key = edit.state().key().getValues();
    // The file can have copied the late row to a new table.
    return edit.state().insertTime() != null
        && key.size() == 1
        && shadow.execute(
                "DELETE FROM _syncline_yielded_key WHERE key = ? AND (table_name = ? OR table_name NOT IN (SELECT name FROM sqlite_schema))",
                key.get(0),
                previous.getTable(edit.tableId()).getName())
            > 0;
  }

  boolean hasYieldedKey() {
    return !yields.isEmpty();
  }

  Optional<Long> readKey(long identity) {
    return shadow.queryFirst(
        "SELECT key FROM _syncline_assigned_key WHERE identity = ?",
        row -> row.getLong(0),
        identity);
  }

  void storeComputedKey(String tableName, long identity, long key) {
    storeKey(identity, key);
    storeKey(RowKeySource.computeOwnerIdentity(tableName, key), identity);
  }

  /** Returns whether the computed {@code key} has belonged to another row than {@code identity}. */
  boolean hasOtherOwner(String tableName, long key, long identity) {
    return findOwner(tableName, key).orElse(identity) != identity;
  }

  /** Returns the identity of the last row that has had the computed {@code key}. */
  Optional<Long> findOwner(String tableName, long key) {
    return readKey(RowKeySource.computeOwnerIdentity(tableName, key));
  }

  static boolean containsKey(Database database, String tableName, long key) {
    return database.queryLong(
            "SELECT 1 FROM " + quoteIdentifier(tableName) + " WHERE _rowid_ = ?", key)
        != 0;
  }

  static boolean isLateKey(Value value) {
    return value instanceof Value.IntegerValue key
        && key.value() >= MIN_LATE_KEY
        && key.value() < KeyLayout.MIN_ASSIGNED_KEY;
  }

  private boolean hasLateKey(long key) {
    return shadow.queryLong("SELECT 1 FROM _syncline_late_key WHERE key = ?", key) != 0;
  }

  /** Gives {@code key} to the identity that has {@code lateKey}. */
  void replaceKey(long lateKey, long key) {
    if (hasLateKey(lateKey)) {
      shadow.execute("UPDATE _syncline_assigned_key SET key = ? WHERE key = ?", key, lateKey);
    }
  }

  /** Gives {@code identity} a late key. */
  long assignKey(Database run, String tableName, long identity) {
    for (long probe = identity; ; probe++) {
      long key = MIN_LATE_KEY + Math.floorMod(probe, MIN_LATE_KEY);
      if (!containsKey(run, tableName, key)
          && !isUsedElsewhere.test(key)
          && shadow.execute("INSERT OR IGNORE INTO _syncline_late_key VALUES (?)", key) > 0) {
        storeKey(identity, key);
        return key;
      }
    }
  }

  private void storeKey(long identity, long key) {
    shadow.execute("REPLACE INTO _syncline_assigned_key VALUES (?, ?)", identity, key);
  }
}
