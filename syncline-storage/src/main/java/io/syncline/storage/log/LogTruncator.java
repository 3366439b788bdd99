package io.syncline.storage.log;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.time.Duration;

/** Deletes old ranges, in bounded steps. */
public final class LogTruncator {
  private static final int MAX_RECORDS_PER_STEP = 4_096;
  private static final long MAX_BYTES_PER_STEP = 64 << 20;
  private static final long MIN_RECLAIMED_BYTES = 64 << 20;

  /** A record received this far in the future was dated by a wrong clock, and counts as old. */
  private static final long MAX_FUTURE_MILLIS = Duration.ofDays(1).toMillis();

  private final Database database;
  private final Clock clock;

  LogTruncator(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
  }

  /** Returns whether the earliest record was received at least {@code ageMillis} ago. */
  public boolean hasRecordOlderThan(long ageMillis) {
    return database
        .queryFirst(
            "SELECT received_millis FROM stream_range ORDER BY id LIMIT 1",
            row -> isOlderThan(row.getLong(0), ageMillis))
        .orElse(false);
  }

  /**
   * Deletes, from the start of each stream, records that {@code limit} covers and that were
   * received at least {@code ageMillis} ago. The caller has made their merge durable.
   *
   * @return the number of deleted records; call again until it is 0
   */
  public int truncateStreams(VersionVector limit, long ageMillis) {
    return database.callInTransaction(
        () -> {
          Step step = new Step(ageMillis);
          for (Interval retained : new LogVectors(database).readStartOffsets().listMissing(limit)) {
            step.truncateStream(retained.streamId(), retained.endOffset());
          }
          return step.recordCount;
        });
  }

  /**
   * Stores due checkpoints, and shrinks the file if most of it is free. Call it outside a
   * transaction.
   */
  public void reclaimSpace() {
    new LogVectors(database).storeCheckpointsIfDue();
    long freePageCount = database.queryLong("PRAGMA freelist_count");
    if (freePageCount * database.queryLong("PRAGMA page_size") > MIN_RECLAIMED_BYTES
        && freePageCount > database.queryLong("PRAGMA page_count") / 10 * 9) {
      database.executeScript("VACUUM");
    }
  }

  private boolean isOlderThan(long receivedMillis, long ageMillis) {
    long actualAgeMillis = clock.getEpochMillis() - receivedMillis;
    return ageMillis == 0 || actualAgeMillis >= ageMillis || actualAgeMillis < -MAX_FUTURE_MILLIS;
  }

  private final class Step {
    final long ageMillis;
    int recordCount;
    long byteCount;

    Step(long ageMillis) {
      this.ageMillis = ageMillis;
    }

    void truncateStream(long streamId, long limitOffset) {
      long logStartOffset = findNewLogStartOffset(streamId, limitOffset);
      if (logStartOffset > 0) {
        database.execute(
            "DELETE FROM stream_range WHERE stream_id = ? AND end_offset <= ?",
            streamId,
            logStartOffset);
        database.execute(
            "UPDATE stream SET floor_offset = max(floor_offset, ?) WHERE stream_id = ?",
            logStartOffset,
            streamId);
      }
    }

    private long findNewLogStartOffset(long streamId, long limitOffset) {
      long logStartOffset = 0;
      try (Statement row =
          database.prepare(
              """
              SELECT end_offset, received_millis, end_byte - start_byte FROM stream_range
              WHERE stream_id = ?1
                AND end_offset <= min(?2, (SELECT head_offset FROM stream WHERE stream_id = ?1))
              ORDER BY end_offset""")) {
        row.bindAll(streamId, limitOffset);
        while (hasCapacity() && row.step() && isOlderThan(row.getLong(1), ageMillis)) {
          logStartOffset = row.getLong(0);
          byteCount += row.getLong(2);
          recordCount++;
        }
      }
      return logStartOffset;
    }

    private boolean hasCapacity() {
      return recordCount < MAX_RECORDS_PER_STEP && byteCount < MAX_BYTES_PER_STEP;
    }
  }
}
