package io.syncline.storage.log;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Replaces consecutive records of small batches with one strongly compressed record. The entries
 * and the last record's signature stay, so peers cannot tell the difference.
 */
public final class LogPacker {
  private static final int MAX_SCANNED_RECORD_COUNT = 10_000;

  /** Bounds the error of {@link LogReader#findArrivalMillis} for a packed record. */
  private static final long MAX_ARRIVAL_SPREAD_MILLIS = Duration.ofDays(1).toMillis();

  private final Database database;

  LogPacker(Database database) {
    this.database = database;
  }

  /**
   * One step over a stream.
   *
   * @param packed the replacement for the records of {@code interval}; null if they stay
   */
  public record Step(Interval interval, @Nullable Range packed) {}

  /** Consecutive records that all have small entries, or all large ones. */
  private record Run(Interval interval, boolean hasSmallEntries) {}

  /**
   * Prepares the next step without writing. Returns empty while the stream's unpacked records have
   * at most {@code maxByteCount} bytes.
   *
   * @throws CorruptRangeException if a record is damaged
   */
  public Optional<Step> prepareStep(long streamId, long maxByteCount) {
    return findCompleteRun(streamId, maxByteCount)
        .map(
            run ->
                new Step(
                    run.interval(), run.hasSmallEntries() ? packRecords(run.interval()) : null));
  }

  /** Stores {@code step}, unless a truncation or a repair has changed its records since. */
  public void storeStep(Step step) {
    Interval interval = step.interval();
    database.runInTransaction(
        () -> {
          if (database.queryLong(
                  "SELECT 1 FROM stream WHERE stream_id = ? AND floor_offset <= ? AND head_offset >= ?",
                  interval.streamId(),
                  interval.startOffset(),
                  interval.endOffset())
              != 0) {
            if (step.packed() != null) {
              replaceRecords(step.packed());
            }
            database.execute(
                "INSERT OR REPLACE INTO packed_stream VALUES(?, ?)",
                interval.streamId(),
                interval.endOffset());
          }
        });
  }

  private Optional<Run> findCompleteRun(long streamId, long maxByteCount) {
    long startOffset =
        database.queryLong(
            """
        SELECT max(floor_offset, coalesce(end_offset, 0)) FROM stream
        LEFT JOIN packed_stream USING (stream_id) WHERE stream_id = ?""",
            streamId);
    long headOffset =
        database.queryLong("SELECT head_offset FROM stream WHERE stream_id = ?", streamId);
    if (startOffset >= headOffset
        || new LogReader(database)
                .countBytes(List.of(new Interval(streamId, startOffset, headOffset)))
            <= maxByteCount) {
      return Optional.empty();
    }
    Run run = null;
    try (Statement row =
        database.prepare(
            """
        SELECT end_offset, end_byte - start_byte, end_offset - start_offset, received_millis FROM stream_range
        WHERE stream_id = ? AND end_offset > ? AND end_offset <= ? ORDER BY end_offset LIMIT ?""")) {
      row.bindAll(streamId, startOffset, headOffset, MAX_SCANNED_RECORD_COUNT);
      long firstMillis = 0;
      for (long byteCount = 0; row.step(); ) {
        boolean isSmall = row.getLong(1) < row.getLong(2) * PackedEntries.LARGE_ENTRY_BYTES;
        byteCount += isSmall ? row.getLong(1) : 0;
        if (run == null) {
          firstMillis = row.getLong(3);
        } else if (isSmall != run.hasSmallEntries()
            || byteCount > maxByteCount
            || row.getLong(3) - firstMillis > MAX_ARRIVAL_SPREAD_MILLIS) {
          break;
        }
        run = new Run(new Interval(streamId, startOffset, row.getLong(0)), isSmall);
      }
    }
    return Optional.ofNullable(run);
  }

  private @Nullable Range packRecords(Interval interval) {
    return new LogReader(database)
        .readRange(interval, Long.MAX_VALUE)
        .filter(range -> range.entries().size() > 1)
        .map(
            range ->
                Range.concatenate(
                    List.of(range),
                    PackedEntries.packEntries(range.entries(), PackedEntries.STRONG_LEVEL)))
        .orElse(null);
  }

  /** The new record has the first one's arrival order, and the last one's age for retention. */
  private void replaceRecords(Range packed) {
    String records =
        " FROM stream_range WHERE stream_id = ?1 AND end_offset > ?2 AND end_offset <= ?3";
    database.execute(
        "INSERT OR REPLACE INTO stream_range SELECT min(id), ?1, ?2, ?3, max(end_byte) - ?4, max(end_byte), max(received_millis), ?5"
            + records
            + " HAVING count(*) > 0",
        packed.streamId(),
        packed.startOffset(),
        packed.getEndOffset(),
        packed.countBytes(),
        RangeRecord.encodeRange(packed));
    database.execute(
        "DELETE" + records, packed.streamId(), packed.startOffset(), packed.getEndOffset() - 1);
  }
}
