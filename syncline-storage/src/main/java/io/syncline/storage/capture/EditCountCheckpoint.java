package io.syncline.storage.capture;

import io.syncline.core.Text;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.StorageException;

/**
 * The stored edit count of a prefix of the outbox. A counter in the triggers would dirty another
 * page in every commit. The checkpoint is valid while the outbox's first sequence is unchanged.
 */
final class EditCountCheckpoint {
  /** Counting this many records takes a few milliseconds. */
  private static final long MAX_UNCOUNTED_RECORD_COUNT = 50_000;

  private static final String SELECT_UNCOUNTED_SQL =
      Text.format(
          "SELECT %s - max(%s, %s)",
          OutboxSql.LAST_SEQUENCE, OutboxSql.FIRST_SEQUENCE, OutboxSql.COUNTED_SEQUENCE);

  private final Database database;

  EditCountCheckpoint(Database database) {
    this.database = database;
  }

  /** The transaction reads first, so SQLite fails its write at once if another writer is active. */
  void advanceCheckpoint() {
    try {
      database.callInSnapshot(this::storeCountIfDue);
    } catch (StorageException e) {
      if (!e.isBusy() && !e.isDiskFull()) {
        throw e;
      }
    }
  }

  private boolean storeCountIfDue() {
    if (database.queryLong(SELECT_UNCOUNTED_SQL) <= MAX_UNCOUNTED_RECORD_COUNT) {
      return false;
    }
    Metadata metadata = new Metadata(database);
    metadata.setValue("outbox_edit_count", database.queryLong(OutboxSql.COUNT_EDITS));
    metadata.setValue(
        "outbox_counted_sequence", database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE));
    metadata.setValue(
        "outbox_first_sequence", database.queryLong("SELECT " + OutboxSql.FIRST_SEQUENCE));
    return true;
  }
}
