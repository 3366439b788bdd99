package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.pages.sqlite.Database;

/**
 * The DELETEs of held batches, in a temporary table. All instances on a connection share it, so a
 * record stays while its batch is held.
 */
final class HeldDeletes {
  private final Database database;

  HeldDeletes(Database database) {
    this.database = database;
  }

  /** Creates the table, or removes the records of released batches. It needs no write lock. */
  void prepareTable() {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS temp._syncline_held_delete(table_id, row_key, clock, site_id, hash,
          PRIMARY KEY(table_id, row_key, clock, site_id, hash)) WITHOUT ROWID;
        DELETE FROM temp._syncline_held_delete WHERE hash NOT IN (SELECT hash FROM main._syncline_held)""");
  }

  /** Call it in a snapshot. */
  void addDelete(ClockRestorer.Delete delete, Batch batch) {
    database.execute(
        "INSERT OR IGNORE INTO temp._syncline_held_delete VALUES (?, ?, ?, ?, ?)",
        delete.tableId(),
        delete.key().getBytes(),
        delete.time().clock(),
        delete.time().siteId(),
        batch.hash().toBytes());
  }

  /** Returns whether {@code delete} was added for one of {@code batches}. */
  boolean containsDelete(ClockRestorer.Delete delete, LateBatches batches) {
    return database
        .queryList(
            "SELECT hash FROM temp._syncline_held_delete WHERE (table_id, row_key, clock, site_id) = (?, ?, ?, ?)",
            row -> Hash.fromBytes(row.getBytes(0)),
            delete.tableId(),
            delete.key().getBytes(),
            delete.time().clock(),
            delete.time().siteId())
        .stream()
        .anyMatch(batches::containsHash);
  }
}
