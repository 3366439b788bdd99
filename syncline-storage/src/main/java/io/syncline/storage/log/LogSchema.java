package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;

/** Creates the tables of {@code log.db} and checks their format version. */
final class LogSchema {
  /**
   * Version 2 adds packed records and the table packed_stream, and version 3 {@link
   * #VERSION_3_SQL}.
   */
  private static final int FORMAT_VERSION = 3;

  /**
   * A stream's records cover floor_offset to head_offset without a gap. Records outside those
   * bounds are left over from a repair or a snapshot. The byte positions count entry data and serve
   * only for estimates. A range's id is its arrival order.
   */
  private static final String TABLES =
      """
      CREATE TABLE IF NOT EXISTS stream(
        stream_id INTEGER PRIMARY KEY, floor_offset INTEGER NOT NULL DEFAULT 0,
        head_offset INTEGER NOT NULL, batch_end_offset INTEGER NOT NULL,
        head_hash BLOB, head_byte INTEGER NOT NULL DEFAULT 0);
      CREATE TABLE IF NOT EXISTS stream_range(
        id INTEGER PRIMARY KEY, stream_id INTEGER NOT NULL, start_offset INTEGER NOT NULL,
        end_offset INTEGER NOT NULL, start_byte INTEGER NOT NULL, end_byte INTEGER NOT NULL,
        received_millis INTEGER NOT NULL, record BLOB NOT NULL, UNIQUE(stream_id, end_offset));
      CREATE TABLE IF NOT EXISTS packed_stream(
        stream_id INTEGER PRIMARY KEY, end_offset INTEGER NOT NULL);
      CREATE TABLE IF NOT EXISTS damaged_range(
        stream_id INTEGER, start_offset INTEGER, end_offset INTEGER, record BLOB);
      CREATE TABLE IF NOT EXISTS upload(
        site_id INTEGER NOT NULL, batch_hash BLOB NOT NULL, end_position INTEGER NOT NULL,
        received_millis INTEGER NOT NULL, data BLOB NOT NULL,
        UNIQUE(site_id, batch_hash, end_position));
      CREATE TABLE IF NOT EXISTS site_record(
        change_id INTEGER PRIMARY KEY AUTOINCREMENT, site_id INTEGER NOT NULL,
        kind INTEGER NOT NULL, epoch_millis INTEGER NOT NULL, source_id INTEGER NOT NULL,
        record BLOB NOT NULL, UNIQUE(kind, site_id));
      CREATE TABLE IF NOT EXISTS clock_agreement(id INTEGER PRIMARY KEY, epoch_millis INTEGER);
      CREATE TABLE IF NOT EXISTS refused_clock(
        id INTEGER PRIMARY KEY, wall_millis INTEGER NOT NULL, origin_id INTEGER NOT NULL,
        uptime_millis INTEGER NOT NULL);
      CREATE TABLE IF NOT EXISTS refused_device(
        site_id INTEGER PRIMARY KEY, wall_millis INTEGER NOT NULL, offset_millis INTEGER NOT NULL);
      """;

  /**
   * Adds partitions and the checkpoints of {@link LogVectors}. checkpoint_bytes is the retained
   * size of a stream that is unchanged since the checkpoints, and byte_count their sum.
   */
  private static final String VERSION_3_SQL =
      """
      ALTER TABLE stream ADD partition_id INTEGER NOT NULL DEFAULT 0;
      ALTER TABLE stream ADD checkpoint_bytes INTEGER;
      CREATE INDEX changed_stream ON stream(partition_id) WHERE checkpoint_bytes IS NULL;
      CREATE TABLE checkpoint(id INTEGER PRIMARY KEY, entries BLOB NOT NULL);
      CREATE TABLE partition_checkpoint(partition_id INTEGER PRIMARY KEY,
        heads_id INTEGER NOT NULL, floors_id INTEGER NOT NULL, byte_count INTEGER NOT NULL);
      CREATE TRIGGER stream_change AFTER UPDATE OF floor_offset, head_offset, batch_end_offset ON stream
      WHEN old.checkpoint_bytes NOT NULL BEGIN
        UPDATE stream SET checkpoint_bytes = NULL WHERE stream_id = old.stream_id;
        UPDATE partition_checkpoint SET byte_count = byte_count - old.checkpoint_bytes
        WHERE partition_id = old.partition_id;
      END;
      """;

  private LogSchema() {}

  static void prepareTables(Database database) {
    long formatVersion = database.queryLong("PRAGMA user_version");
    if (formatVersion < FORMAT_VERSION) {
      database.runInTransaction(
          () -> {
            // Another process may have upgraded it.
            if (database.queryLong("PRAGMA user_version") < FORMAT_VERSION) {
              database.executeScript(
                  TABLES + VERSION_3_SQL + "PRAGMA user_version = " + FORMAT_VERSION);
            }
          });

    } else if (formatVersion != FORMAT_VERSION) {
      throw new SynclineException(
          Text.format(
              "%s has formatVersion=%d, and this release reads %d; upgrade Syncline",
              database.getFile(), formatVersion, FORMAT_VERSION));
    }
  }
}
