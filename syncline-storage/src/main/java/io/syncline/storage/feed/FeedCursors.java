package io.syncline.storage.feed;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;

/** The stored cursors of one feed. Methods that write need a transaction. */
final class FeedCursors {
  static final String TABLE = "_syncline_feed_cursor";

  /** A consumer that is this many cursors behind the newest, and has not acknowledged, reloads. */
  private static final int MAX_CURSOR_COUNT = 10_000;

  private static final String SELECT_SQL =
      "SELECT number, token, position, outbox_sequence, schema_version FROM _syncline_feed_cursor WHERE feed_id = ? AND ";

  private final Database database;
  private final FeedStore.Feed feed;

  FeedCursors(Database database, FeedStore.Feed feed) {
    this.database = database;
    this.feed = feed;
  }

  static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE IF NOT EXISTS _syncline_feed_cursor(feed_id INTEGER, number INTEGER, token INTEGER,
          position INTEGER, outbox_sequence INTEGER, schema_version INTEGER,
          PRIMARY KEY(feed_id, number)) WITHOUT ROWID""");
  }

  Optional<FeedCursor> findAcknowledged() {
    return database.queryFirst(
        SELECT_SQL + "number = ?", FeedCursors::readCursor, feed.id(), feed.acknowledgedNumber());
  }

  /**
   * Returns empty if no feed has the cursor {@code text}. Fails if it is malformed or another
   * feed's.
   */
  Optional<FeedCursor> findCursor(String text) {
    Matcher matcher = FeedCursor.TEXT_PATTERN.matcher(text);
    if (!matcher.matches()) {
      throw new SynclineException(
          Text.format(
              "'%s' is no cursor; pass the \"cursor\" of a \"commit\" line of feed %s",
              text, feed.name()));
    }
    long number = Long.parseLong(matcher.group(1));
    long token = HexFormat.fromHexDigitsToLong(matcher.group(2));
    Optional<FeedCursor> cursor =
        database.queryFirst(
            SELECT_SQL + "number = ? AND token = ?",
            FeedCursors::readCursor,
            feed.id(),
            number,
            token);
    if (cursor.isEmpty()) {
      database.forEachRow(
          "SELECT name FROM _syncline_feed CROSS JOIN _syncline_feed_cursor USING (feed_id) WHERE number = ? AND token = ?",
          row -> {
            throw new SynclineException(
                Text.format(
                    "cursor %s belongs to feed %s, not to feed %s",
                    text, row.getString(0), feed.name()));
          },
          number,
          token);
    }
    return cursor;
  }

  FeedCursor addCursor(long position, long outboxSequence, int schemaVersion) {
    long number =
        1
            + database.queryLong(
                "SELECT max(number) FROM _syncline_feed_cursor WHERE feed_id = ?", feed.id());
    long token = database.queryLong("SELECT random()");
    database.execute(
        "INSERT INTO _syncline_feed_cursor VALUES (?, ?, ?, ?, ?, ?)",
        feed.id(),
        number,
        token,
        position,
        outboxSequence,
        schemaVersion);
    deleteBefore(number - MAX_CURSOR_COUNT, feed.acknowledgedNumber());
    return new FeedCursor(number, token, position, outboxSequence, schemaVersion);
  }

  /** Deletes the cursors before {@code number}, except the one with {@code keptNumber}. */
  void deleteBefore(long number, long keptNumber) {
    database.execute(
        "DELETE FROM _syncline_feed_cursor WHERE feed_id = ? AND number < ? AND number != ?",
        feed.id(),
        number,
        keptNumber);
  }

  private static FeedCursor readCursor(Statement row) {
    return new FeedCursor(
        row.getLong(0), row.getLong(1), row.getLong(2), row.getLong(3), row.getInt(4));
  }
}
