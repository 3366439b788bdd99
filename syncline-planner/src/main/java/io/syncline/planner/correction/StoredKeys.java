package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.RowKeySource;
import io.syncline.storage.capture.KeyLayout;
import java.util.OptionalLong;

/**
 * The key of each row identity, kept in a shadow. A row that the first run lacked gets a hash of
 * its identity, so a restored headquarters gives it the same key again. No site assigns a key of
 * that range.
 */
final class StoredKeys implements RowKeySource {
  static final long MIN_LATE_KEY = KeyLayout.MIN_ASSIGNED_KEY / 2;

  private final Database shadow;

  StoredKeys(Database shadow) {
    this.shadow = shadow;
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

  @Override
  public OptionalLong findKey(Database run, String tableName, long identity) {
    return OptionalLong.of(
        shadow
            .queryFirst(
                "SELECT key FROM _syncline_assigned_key WHERE identity = ?",
                row -> row.getLong(0),
                identity)
            .orElseGet(() -> assignKey(run, tableName, identity)));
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

  private long assignKey(Database run, String tableName, long identity) {
    for (long probe = identity; ; probe++) {
      long key = MIN_LATE_KEY + Math.floorMod(probe, MIN_LATE_KEY);
      if (run.queryLong("SELECT 1 FROM " + quoteIdentifier(tableName) + " WHERE _rowid_ = ?", key)
              == 0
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
