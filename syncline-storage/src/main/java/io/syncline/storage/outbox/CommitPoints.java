package io.syncline.storage.outbox;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The outbox positions that are known to lie between transactions. Each carries the state under
 * which the following edits were made. The first one precedes every record.
 */
final class CommitPoints {
  private static final String COPY_SQL =
      """
      INSERT INTO _syncline_commit_point
      SELECT %1$s, max(clock, %2$s), %3$s FROM _syncline_commit_point
      WHERE sequence <= %1$s ORDER BY sequence DESC LIMIT 1
      ON CONFLICT DO UPDATE SET clock = excluded.clock, schema_version = excluded.schema_version""";
  static final String RECORD_SQL =
      Text.format(COPY_SQL, OutboxSql.LAST_SEQUENCE, 0, "schema_version");
  private static final String RECORD_CLOCK_SQL =
      Text.format(COPY_SQL, "?1", "?2", "schema_version");

  /**
   * One commit point.
   *
   * @param clock a received or sealed clock value that the following edits are later than
   */
  record Point(long sequence, long clock, int schemaVersion) {}

  /** Looks up the points around non-decreasing sequences. */
  static final class Cursor {
    private final List<Point> points;
    private int index;

    private Cursor(List<Point> points) {
      this.points = points;
    }

    /** Returns a cursor at the first point. */
    Cursor createCopy() {
      return new Cursor(points);
    }

    /** Returns the last point before the record at {@code sequence}. */
    Point findPrecedingPoint(long sequence) {
      while (index + 1 < points.size() && points.get(index + 1).sequence < sequence) {
        index++;
      }
      return points.get(index);
    }
  }

  private final Database database;

  CommitPoints(Database database) {
    this.database = database;
  }

  /** WITHOUT ROWID, so that the driver can record a point without changing last_insert_rowid(). */
  static void createTable(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_commit_point(
          sequence INTEGER PRIMARY KEY, clock INTEGER NOT NULL, schema_version INTEGER NOT NULL)
          WITHOUT ROWID;
        INSERT INTO _syncline_commit_point VALUES(0, 0, 0)""");
  }

  /** Opens a cursor for the records after {@code afterSequence}. */
  Cursor openCursor(long afterSequence) {
    List<Point> points = new ArrayList<>();
    database.forEachRow(
        """
        SELECT sequence, clock, schema_version FROM _syncline_commit_point WHERE sequence >= coalesce(
          (SELECT max(sequence) FROM _syncline_commit_point WHERE sequence <= ?), 0) ORDER BY sequence""",
        row -> {
          long previousClock = points.isEmpty() ? 0 : points.get(points.size() - 1).clock();
          points.add(
              new Point(row.getLong(0), Math.max(previousClock, row.getLong(1)), row.getInt(2)));
        },
        afterSequence);
    return new Cursor(points);
  }

  /** Returns the least clock value of a point above {@code clock}, or {@code Long.MAX_VALUE}. */
  long findClockAbove(long clock) {
    return database.queryLong(
        "SELECT coalesce(min(clock), ?) FROM _syncline_commit_point WHERE clock > ?",
        Long.MAX_VALUE,
        clock);
  }

  long getLastSequence() {
    return database.queryLong("SELECT max(sequence) FROM _syncline_commit_point");
  }

  long getLastClock() {
    return database.queryLong("SELECT clock FROM _syncline_commit_point ORDER BY sequence DESC");
  }

  void recordClock(long sequence, long clock) {
    database.execute(RECORD_CLOCK_SQL, sequence, clock);
  }

  /** Like {@link #recordClock(long, long)}, with the point passed to {@code writer}. */
  void recordClock(long sequence, long clock, InternalRowWriter writer) {
    Point point = openCursor(sequence).findPrecedingPoint(sequence + 1);
    writer.putRow(
        "_syncline_commit_point", sequence, Math.max(point.clock(), clock), point.schemaVersion());
  }

  void recordSchemaVersion(int schemaVersion) {
    database.execute(Text.format(COPY_SQL, OutboxSql.LAST_SEQUENCE, 0, "?"), schemaVersion);
  }

  /** Replaces the points up to {@code sequence} by one that is at least at {@code clock}. */
  void collapseThrough(long sequence, long clock) {
    long maxClock =
        database.queryLong(
            "SELECT max(clock) FROM _syncline_commit_point WHERE sequence <= ?", sequence);
    recordClock(sequence, Math.max(maxClock, clock));
    database.execute("DELETE FROM _syncline_commit_point WHERE sequence < ?", sequence);
  }

  /** Joins the transactions after {@code sequence}, keeping points that change the state. */
  void removeAfter(long sequence) {
    database.execute(
        """
        DELETE FROM _syncline_commit_point WHERE sequence > ?1 AND (clock, schema_version) = (
          SELECT clock, schema_version FROM _syncline_commit_point
          WHERE sequence <= ?1 ORDER BY sequence DESC LIMIT 1)""",
        sequence);
  }
}
