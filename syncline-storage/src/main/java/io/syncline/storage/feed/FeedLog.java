package io.syncline.storage.feed;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys that recent commits have changed, of the tables that any feed selects. For a
 * {@link ChangeTracker} it also has a few keys of each other table.
 *
 * <p>A commit's blocks have consecutive ids from a random start, so a writer can plan them without
 * the write lock. Only its one row in {@code _syncline_feed_commit} is written under the lock, and
 * gives the position. Positions are consecutive, and the last row is never deleted. A block without
 * keys says that any row of its table can have changed.
 */
final class FeedLog {
  static final String COMMIT_TABLE = "_syncline_feed_commit";
  static final String BLOCK_TABLE = "_syncline_feed_block";

  /** The limit of the whole log. A table whose keys exceed it in one commit is reloaded. */
  static final long MAX_BYTES = 128 << 20;

  /** What a stored row counts for, without its keys. */
  static final int ROW_BYTES = 64;

  /** A {@link ChangeTracker} acknowledges nothing, and finds between one and two times this. */
  private static final long RECENT_BYTES = 1 << 20;

  private static final int MAX_DELETED_COMMIT_COUNT = 1_000;
  private static final long MAX_DELETED_BYTES = 8 << 20;

  private final Database database;

  /** Receives the blocks of commits, in their order. */
  interface BlockVisitor {
    /** {@code keys} is empty if {@code reason} is not null. */
    void visitBlock(int tableId, byte[] keys, @Nullable ReloadReason reason);
  }

  FeedLog(Database database) {
    this.database = database;
  }

  /** {@code end_offset} and {@code end_key_count} are running totals that include the commit. */
  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_feed_commit(position INTEGER PRIMARY KEY,
          first_block_id INTEGER, last_block_id INTEGER, end_offset INTEGER, end_key_count INTEGER,
          commit_millis INTEGER);
        CREATE TABLE IF NOT EXISTS _syncline_feed_block(block_id INTEGER PRIMARY KEY,
          table_id INTEGER, reload_reason TEXT, keys BLOB, key_json TEXT)""");
  }

  /**
   * Creates the view again, or drops it. Either changes the schema cookie, which makes each merge,
   * seal and load that was planned for the previous feeds start again.
   */
  void replaceView(boolean hasFeed) {
    database.executeScript("DROP VIEW IF EXISTS main.syncline_changes");
    if (hasFeed) {
      database.executeScript(
          SqlText.joinLines(
              """
          CREATE VIEW syncline_changes AS
          SELECT log.position AS position, selected.name AS table_name, entry.value AS row_key
          FROM _syncline_feed_commit AS log
            CROSS JOIN _syncline_feed_block AS block ON block_id BETWEEN first_block_id AND last_block_id
            CROSS JOIN _syncline_feed_table AS selected ON selected.table_id = block.table_id
            CROSS JOIN json_each(block.key_json) AS entry
          UNION ALL SELECT (SELECT min(position) FROM _syncline_feed_commit), name, NULL
          FROM _syncline_feed_table"""));
    }
  }

  /**
   * Deletes every commit, and continues at a position that no earlier state of the file has used.
   */
  void restartLog(long nowMillis) {
    long position = Math.max(getLastPosition() + 1, nowMillis * 1_000);
    clear();
    database.execute(
        "INSERT INTO _syncline_feed_commit VALUES (?, 0, -1, 0, 0, ?)", position, nowMillis);
  }

  void clear() {
    database.executeScript("DELETE FROM _syncline_feed_commit; DELETE FROM _syncline_feed_block");
  }

  /** Returns the position after which the log is complete. That commit has no blocks left. */
  long getFirstPosition() {
    return database.queryLong("SELECT min(position) FROM _syncline_feed_commit");
  }

  /** Returns 0 if the site has no feed or listener. */
  long getLastPosition() {
    return database.queryLong("SELECT max(position) FROM _syncline_feed_commit");
  }

  /** Gives the next position to the blocks from {@code firstBlockId} to {@code lastBlockId}. */
  void appendCommit(
      InternalRowWriter output,
      long firstBlockId,
      long lastBlockId,
      long byteCount,
      long keyCount,
      long nowMillis) {
    database.forEachRow(
        "SELECT position, end_offset, end_key_count FROM _syncline_feed_commit ORDER BY position DESC LIMIT 1",
        last ->
            output.putRow(
                COMMIT_TABLE,
                last.getLong(0) + 1,
                firstBlockId,
                lastBlockId,
                last.getLong(1) + byteCount + ROW_BYTES,
                last.getLong(2) + keyCount,
                nowMillis));
  }

  /** Returns the number of keys after {@code position}, or after the first position. */
  long countKeysAfter(long position) {
    return database.queryLong(
        """
        SELECT (SELECT end_key_count FROM _syncline_feed_commit ORDER BY position DESC LIMIT 1) - end_key_count
        FROM _syncline_feed_commit WHERE position >= ? ORDER BY position LIMIT 1""",
        position);
  }

  /** Returns the time of the oldest stored commit after {@code position}, or 0. */
  long findNextCommitMillis(long position) {
    return database.queryLong(
        "SELECT commit_millis FROM _syncline_feed_commit WHERE position > ? ORDER BY position LIMIT 1",
        position);
  }

  /** Passes the blocks after {@code position} that have keys, or else those that have none. */
  void forEachBlock(long position, boolean hasKeys, BlockVisitor visitor) {
    database.forEachRow(
        """
        SELECT table_id, keys, reload_reason FROM _syncline_feed_commit
          CROSS JOIN _syncline_feed_block ON block_id BETWEEN first_block_id AND last_block_id
        WHERE position > ? AND (reload_reason ISNULL) = ? ORDER BY position""",
        row ->
            visitor.visitBlock(
                row.getInt(0),
                row.getBytes(1),
                hasKeys ? null : ReloadReason.parseName(row.getString(2))),
        position,
        hasKeys);
  }

  /**
   * Deletes, in short transactions, the commits up to the position from {@code readPosition} and
   * the oldest ones beyond {@link #MAX_BYTES}.
   */
  void deleteCommits(LongSupplier readPosition) {
    while (database.callInSnapshot(() -> findDeletablePosition(readPosition)) > 0) {
      database.runWithoutFsync(
          () ->
              database.runInTransaction(() -> deleteThrough(findDeletablePosition(readPosition))));
    }
  }

  /** Returns {@code position}, or the last position before the recent commits if that is less. */
  long excludeRecentCommits(long position) {
    return database.queryLong(
        "SELECT coalesce((SELECT position - 1 FROM _syncline_feed_commit WHERE position <= ?1 AND end_offset > ?2 ORDER BY position LIMIT 1), ?1)",
        position,
        (readEndOffset(getLastPosition()) / RECENT_BYTES - 1) * RECENT_BYTES);
  }

  /** Returns the end of the next part to delete, or 0. */
  private long findDeletablePosition(LongSupplier readPosition) {
    long firstPosition = getFirstPosition();
    if (firstPosition == 0) {
      return 0;
    }
    long firstOffset = readEndOffset(firstPosition);
    long minOffset = readEndOffset(getLastPosition()) - MAX_BYTES;
    long acknowledgedPosition = readPosition.getAsLong();
    if (acknowledgedPosition <= firstPosition && firstOffset >= minOffset) {
      return 0;
    }
    return Math.max(
        firstPosition + 1,
        database.queryLong(
            "SELECT max(position) FROM _syncline_feed_commit WHERE position <= ? AND end_offset <= ? AND (position <= ? OR end_offset < ?)",
            firstPosition + MAX_DELETED_COMMIT_COUNT,
            firstOffset + MAX_DELETED_BYTES,
            acknowledgedPosition,
            minOffset));
  }

  private long readEndOffset(long position) {
    return database.queryLong(
        "SELECT end_offset FROM _syncline_feed_commit WHERE position = ?", position);
  }

  private void deleteThrough(long position) {
    database.execute(
        """
        DELETE FROM _syncline_feed_block WHERE block_id IN (SELECT block_id FROM _syncline_feed_commit
          CROSS JOIN _syncline_feed_block ON block_id BETWEEN first_block_id AND last_block_id WHERE position <= ?)""",
        position);
    database.execute("DELETE FROM _syncline_feed_commit WHERE position < ?", position);
  }
}
