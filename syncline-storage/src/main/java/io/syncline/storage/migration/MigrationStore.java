package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The migrations that a replica knows. */
public final class MigrationStore {
  private final Database database;

  /** Keyed by hash, so an entry stays right after a rollback or a write by another process. */
  private final Map<Hash, Migration> migrationsByHash = new HashMap<>();

  public MigrationStore(Database database) {
    this.database = database;
  }

  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_migration(
          version INTEGER PRIMARY KEY, is_applied INTEGER NOT NULL, hash BLOB NOT NULL,
          content BLOB NOT NULL);
        """);
    StagedEdits.createTables(database);
  }

  public int getAppliedVersion() {
    return (int)
        database.queryLong(
            "SELECT version FROM _syncline_migration WHERE is_applied ORDER BY 1 DESC LIMIT 1");
  }

  int getLatestVersion() {
    return (int) database.queryLong("SELECT max(version) FROM _syncline_migration");
  }

  Optional<Hash> findHash(int version) {
    return database.queryFirst(
        "SELECT hash FROM _syncline_migration WHERE version = ?", row -> row.getHash(0), version);
  }

  Optional<Migration> findMigration(int version) {
    return findHash(version)
        .map(hash -> migrationsByHash.computeIfAbsent(hash, missing -> readMigration(version)));
  }

  void addMigration(Migration migration) {
    int version = migration.getVersion();
    Optional<Hash> knownHash = findHash(version);
    if (knownHash.equals(Optional.of(migration.getHash()))) {
      return;
    }
    if (version > getLatestVersion() + 1) {
      throw new SynclineException(
          Text.format(
              "cannot add migration %s at latestVersion=%d; fetch the versions between first",
              migration, getLatestVersion()));
    }
    if (knownHash.isPresent()
        || version < 1
        || !migration.getHeader().previousHash().equals(findHash(version - 1).orElse(Hash.ZERO))) {
      throw new SynclineException(
          Text.format(
                  "migration %s does not continue this site's schema history; plan it again from the",
                  migration)
              + " published versions");
    }
    database.execute(
        "INSERT INTO _syncline_migration VALUES (?, 0, ?, ?)",
        version,
        migration.getHash(),
        migration.encode());
  }

  /**
   * In a copy of a dry run: stores {@code migration} instead of the draft that the copy has run.
   */
  public void replaceDraft(Migration migration) {
    database.execute(
        "INSERT INTO _syncline_migration VALUES (?1, 0, ?2, ?3) ON CONFLICT DO UPDATE SET hash = ?2, content = ?3",
        migration.getVersion(),
        migration.getHash(),
        migration.encode());
  }

  void markApplied(int version) {
    database.execute("UPDATE _syncline_migration SET is_applied = 1 WHERE version = ?", version);
  }

  private Migration readMigration(int version) {
    return database
        .queryFirst(
            "SELECT content FROM _syncline_migration WHERE version = ?",
            row -> Migration.decode(row.getBytes(0)),
            version)
        .orElseThrow();
  }
}
