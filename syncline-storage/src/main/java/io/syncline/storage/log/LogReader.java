package io.syncline.storage.log;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads ranges. No read snapshot outlives a call, so a slow consumer cannot hold back the WAL. */
public final class LogReader {
  private static final int SCAN_BYTES = 256 << 10;
  private static final long MAX_PAUSE_SEARCH_BYTES = 128 << 20;
  private static final int MAX_PAUSE_SEARCH_RECORD_COUNT = 250_000;
  private static final String NEXT_RECORDS =
      " FROM stream_range WHERE stream_id = ? AND end_offset > ? ORDER BY end_offset";

  private final Database database;

  LogReader(Database database) {
    this.database = database;
  }

  /**
   * Returns the start of {@code interval} as one range: at least one stored record, and further
   * ones while they fit in {@code maxByteCount}. It ends where a record ends, so it can exceed the
   * interval. Empty if the start is below the stream's floor or not below its head.
   *
   * @throws CorruptRangeException if a record is damaged
   */
  public Optional<Range> readRange(Interval interval, long maxByteCount) {
    List<Range> records = listRecords(interval, maxByteCount);
    return records.isEmpty() ? Optional.empty() : Optional.of(Range.concatenate(records));
  }

  /** Like {@link #readRange}, but neither joins nor decompresses the records. */
  public List<Range> listRecords(Interval interval, long maxByteCount) {
    return database.callInSnapshot(
        () -> {
          long endOffset = Math.min(interval.endOffset(), findReadableEnd(interval));
          return endOffset <= interval.startOffset()
              ? List.of()
              : readRecords(interval, endOffset, maxByteCount);
        });
  }

  /** Returns a cursor over the whole batches in {@code intervals}, in about their arrival order. */
  public BatchCursor openBatchCursor(List<Interval> intervals) {
    return new BatchCursor(this, intervals);
  }

  /** Returns the approximate size of the entries in {@code intervals}, without reading them. */
  public long countBytes(List<Interval> intervals) {
    long byteCount = 0;
    for (Interval interval : intervals) {
      if (interval.isEmpty()) {
        continue;
      }
      long startByte = queryNextRecord("start_byte", interval.streamId(), interval.startOffset());
      long endByte = queryNextRecord("end_byte", interval.streamId(), interval.endOffset() - 1);
      byteCount += Math.max(0, endByte - startByte);
    }
    return byteCount;
  }

  /** Returns a number that orders the first records of intervals by their arrival at this site. */
  public long getArrivalIndex(Interval interval) {
    return queryNextRecord("id", interval.streamId(), interval.startOffset());
  }

  /**
   * Returns the offsets up to which {@code intervals} had arrived at the last pause of {@code
   * minPauseMillis} between their records, or between their last record and {@code nowMillis}. It
   * searches only as many records as one merge can take, and returns no offsets without a pause.
   */
  public VersionVector findLastPause(
      List<Interval> intervals, long minPauseMillis, long nowMillis) {
    Map<Long, Interval> unseenIntervals = new HashMap<>();
    intervals.forEach(interval -> unseenIntervals.put(interval.streamId(), interval));
    VersionVector pauseOffsets = new VersionVector();
    Map<Long, Long> laterOffsets = new HashMap<>();
    long lastMillis = Long.MIN_VALUE;
    long byteCount = 0;
    try (Statement row =
        database.prepare(
            """
            SELECT stream_id, end_offset, end_byte - start_byte, received_millis FROM stream_range
            WHERE id >= ? ORDER BY id LIMIT ?""")) {
      row.bindAll(
          intervals.stream().mapToLong(this::getArrivalIndex).min().orElse(0),
          MAX_PAUSE_SEARCH_RECORD_COUNT);
      while (!unseenIntervals.isEmpty() && byteCount < MAX_PAUSE_SEARCH_BYTES && row.step()) {
        Interval interval = unseenIntervals.get(row.getLong(0));
        if (interval == null || row.getLong(1) <= interval.startOffset()) {
          continue;
        }
        if (row.getLong(3) >= lastMillis + minPauseMillis) {
          laterOffsets.forEach(pauseOffsets::advanceTo);
          laterOffsets.clear();
        }
        lastMillis = Math.max(lastMillis, row.getLong(3));
        byteCount += row.getLong(2);
        laterOffsets.put(interval.streamId(), row.getLong(1));
        if (row.getLong(1) >= interval.endOffset()) {
          unseenIntervals.remove(interval.streamId());
        }
      }
    }
    if (unseenIntervals.isEmpty() && nowMillis >= lastMillis + minPauseMillis) {
      laterOffsets.forEach(pauseOffsets::advanceTo);
    }
    return pauseOffsets;
  }

  /** Returns when the entry that ends at {@code endOffset} arrived, or 0 if the log lacks it. */
  public long findArrivalMillis(long streamId, long endOffset) {
    return findRecordStart(streamId, endOffset - 1) < endOffset
        ? queryNextRecord("received_millis", streamId, endOffset - 1)
        : 0;
  }

  /**
   * Returns where the first record that ends after {@code offset} starts; the maximum if none does.
   */
  long findRecordStart(long streamId, long offset) {
    return database
        .queryFirst(
            "SELECT start_offset" + NEXT_RECORDS + " LIMIT 1",
            row -> row.getLong(0),
            streamId,
            offset)
        .orElse(Long.MAX_VALUE);
  }

  /** Returns {@code heads} without the records that arrived last, up to {@code maxByteCount}. */
  public VersionVector findRecentStart(long maxByteCount, VersionVector heads) {
    VersionVector start = heads.createCopy();
    try (Statement row =
        database.prepare(
            "SELECT stream_id, start_offset, end_byte - start_byte FROM stream_range ORDER BY id DESC")) {
      for (long byteCount = 0;
          byteCount < maxByteCount && row.step();
          byteCount += row.getLong(2)) {
        start.setOffset(row.getLong(0), Math.min(start.getOffset(row.getLong(0)), row.getLong(1)));
      }
    }
    return start;
  }

  /** A damaged record does not match. */
  boolean matchesAllRanges(Interval interval, Predicate<Range> predicate) {
    try {
      Optional<Range> range = readRange(interval, SCAN_BYTES);
      while (range.isPresent() && predicate.test(range.get())) {
        range = readRange(interval.skipTo(range.get().getEndOffset()), SCAN_BYTES);
      }
      return range.isEmpty();
    } catch (CorruptRangeException e) {
      return false;
    }
  }

  boolean isReadable(long streamId, long offset) {
    database.executeScript("PRAGMA shrink_memory"); // A cached page can predate the damage.

    try {
      return readRange(new Interval(streamId, offset, offset + 1), 0).isPresent();
    } catch (CorruptRangeException e) {
      return false;
    }
  }

  private long findReadableEnd(Interval interval) {
    return database.queryLong(
        "SELECT head_offset FROM stream WHERE stream_id = ? AND floor_offset <= ?",
        interval.streamId(),
        interval.startOffset());
  }

  private List<Range> readRecords(Interval interval, long endOffset, long maxByteCount) {
    List<Range> ranges = new ArrayList<>();
    long offset = interval.startOffset();
    long byteCount = 0;
    try (Statement row = database.prepare("SELECT end_byte - start_byte, record" + NEXT_RECORDS)) {
      row.bindAll(interval.streamId(), offset);
      while (offset < endOffset) {
        if (!row.step()) {
          throw new CorruptRangeException(interval.streamId(), offset);
        }
        byteCount += row.getLong(0);
        if (byteCount > maxByteCount && !ranges.isEmpty()) {
          break;
        }
        Range range = RangeRecord.decodeRange(row.getBytes(1), interval.streamId(), offset);
        ranges.add(range);
        offset = range.getEndOffset();
      }
    }
    return ranges;
  }

  private long queryNextRecord(String column, long streamId, long offset) {
    return database.queryLong("SELECT " + column + NEXT_RECORDS + " LIMIT 1", streamId, offset);
  }
}
