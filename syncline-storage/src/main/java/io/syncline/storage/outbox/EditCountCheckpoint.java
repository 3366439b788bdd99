package io.syncline.storage.outbox;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.sqlite.Metadata;
import java.util.Map;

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

  /** Counts without the write lock, and gives up if another connection holds it. */
  void advanceCheckpoint() {
    if (database.queryLong(SELECT_UNCOUNTED_SQL) <= MAX_UNCOUNTED_RECORD_COUNT) {
      return;
    }
    Map<String, Long> checkpoint = database.callInSnapshot(this::computeCheckpoint);
    database.runOptionalTransaction(() -> checkpoint.forEach(new Metadata(database)::setValue));
  }

  private Map<String, Long> computeCheckpoint() {
    return Map.of(
        "outbox_edit_count",
        database.queryLong(OutboxSql.COUNT_EDITS),
        "outbox_counted_sequence",
        database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE),
        "outbox_first_sequence",
        database.queryLong("SELECT " + OutboxSql.FIRST_SEQUENCE));
  }
}
