package io.syncline.storage.salvage;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.outbox.Outbox;
import java.util.List;
import java.util.Optional;

/**
 * Adds the unsealed edits of one file of a site to the outbox of another, with their wall times,
 * commit points and clock evidence. The target's tables do not show them yet.
 */
final class OutboxTransfer {
  static final String EVENT_COLUMNS =
      "kind, wall_millis, origin_id, uptime_millis, offset_millis, depot_wall_millis, depot_origin_id, depot_uptime_millis, sleep_millis, slew_millis, is_physical, is_synchronized";
  static final String RECORD_COLUMNS =
      "operation, " + OutboxSql.listSlots(OutboxRecordKind.SLOT_COUNT);

  private OutboxTransfer() {}

  /**
   * Copies from the attached database {@code source}, whose outbox is reconciled. Skips the records
   * that {@code target} has too, as a backup of that file can, but not their clock evidence. Needs
   * a transaction.
   *
   * @return whether it appended a record
   */
  static boolean appendRecords(Replica target) {
    Database database = target.getDatabase();
    Outbox outbox = target.getOutbox();
    Optional<Long> commonSequence = findCommonSequence(database);
    if (commonSequence.isEmpty()) {
      if (hasSourceWrites(database)) {
        new OutboxInterleaver(database).interleaveEvents();
      }
      return false;
    }
    outbox.reconcileRows(target.getSchema().getCatalog());
    outbox.getBackup().removeThrough(Long.MAX_VALUE); // The sequences change.
    if (outbox.isEmpty()) {
      replaceRecords(database, commonSequence.get());
    } else {
      new OutboxInterleaver(database).interleaveRecords();
    }
    outbox.markReconciled();
    outbox.recordSchemaVersion(target.getSchema().getVersion());
    outbox.recordReceivedClock(MergeStores.readMaxClock(database));
    return true;
  }

  /**
   * Adds the clock events of {@code source}, whose outbox is empty or deferred. Those of {@code
   * target} stay only if they date its edits. Needs a transaction.
   */
  static void copyClockEvents(Replica target) {
    Database database = target.getDatabase();
    if (!target.getOutbox().isEmpty()) {
      new OutboxInterleaver(database).interleaveEvents();
      return;
    }
    database.execute("DELETE FROM main._syncline_clock_event");
    database.execute(
        "INSERT INTO main._syncline_clock_event SELECT NULL, ?, "
            + EVENT_COLUMNS
            + " FROM source._syncline_clock_event ORDER BY id",
        database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE));
  }

  private static boolean hasSourceWrites(Database database) {
    return database.queryLong(
            "SELECT 1 FROM source._syncline_outbox WHERE "
                + OutboxRecordKind.IS_START_SQL
                + " LIMIT 1")
        != 0;
  }

  /** Keeps the sequences of the source, to which its restamped ranges and seen rows refer. */
  private static void replaceRecords(Database database, long afterSequence) {
    for (String name : List.of("outbox", "commit_point", "clock_event", "restamped_range")) {
      database.execute("DELETE FROM main._syncline_" + name);
    }
    database.execute(
        "INSERT INTO main._syncline_restamped_range SELECT * FROM source._syncline_restamped_range");
    new Conflicts(database).copyAttachedSeenRows();
    for (String sql :
        List.of(
            "INSERT INTO main._syncline_outbox(sequence, operation) VALUES (?1, 0)",
            "INSERT INTO main._syncline_outbox SELECT * FROM source._syncline_outbox WHERE sequence > ?1",
            """
            REPLACE INTO main._syncline_commit_point SELECT max(sequence, ?1), clock, schema_version
            FROM source._syncline_commit_point ORDER BY sequence""",
            "INSERT INTO main._syncline_clock_event SELECT NULL, max(sequence, ?1), "
                + EVENT_COLUMNS
                + " FROM source._syncline_clock_event ORDER BY id")) {
      database.execute(sql, afterSequence);
    }
  }

  /** Returns the sequence before the first write that only {@code source} has. */
  private static Optional<Long> findCommonSequence(Database database) {
    return database.queryFirst(
        Text.format(
            """
                SELECT sequence - 1 FROM source._syncline_outbox AS record WHERE %1$s AND (%2$s) IS NOT (
                  SELECT %2$s FROM main._syncline_outbox WHERE sequence = record.sequence)
                ORDER BY sequence""",
            OutboxRecordKind.IS_START_SQL, RECORD_COLUMNS),
        row -> row.getLong(0));
  }
}
