package io.syncline.storage.sqlite;

import io.syncline.core.codec.Hash;
import io.syncline.pages.sqlite.Database;
import java.util.Optional;

/** Named scalars of a replica, in the table {@code _syncline_meta}. */
public final class Metadata {
  private final Database database;

  public Metadata(Database database) {
    this.database = database;
  }

  public static void createTables(Database database) {
    database.executeScript(
        "CREATE TABLE _syncline_meta(name TEXT PRIMARY KEY, value) WITHOUT ROWID");
  }

  /** Returns 0 if {@code name} is not set. */
  public long getLong(String name) {
    return database.queryLong("SELECT value FROM _syncline_meta WHERE name = ?", name);
  }

  public Optional<Hash> findHash(String name) {
    return database.queryFirst(
        "SELECT value FROM _syncline_meta WHERE name = ?", row -> row.getHash(0), name);
  }

  public void setValue(String name, Object value) {
    database.execute(
        "INSERT INTO _syncline_meta VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2",
        name,
        value);
  }

  public static void putValue(InternalRowWriter writer, String name, long value) {
    writer.putRow("_syncline_meta", name, value);
  }

  public void addToCounter(String name, long delta) {
    database.execute(
        "INSERT INTO _syncline_meta VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = value + ?2",
        name,
        delta);
  }
}
