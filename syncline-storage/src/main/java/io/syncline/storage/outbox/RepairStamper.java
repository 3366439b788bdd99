package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.EditStamper;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Dates an edit that the {@link Reconciler} has appended by the last record of its row. Only
 * records since the last commit point count, so the edit follows every earlier batch.
 */
final class RepairStamper {
  /** Bounds memory. The repair of an evicted row gets the time of the outbox's last write. */
  private static final int MAX_ROW_COUNT = 50_000;

  /** In the order of their last unfinished starts, so that a partial seal changes no eviction. */
  private final Map<RowId, LastRecord> lastRecords = new LinkedHashMap<>();

  /** By millisecond, the number of repairs after {@link #countedSequence} that are dated in it. */
  private final Map<Long, Integer> repairCounts = new HashMap<>();

  private long countedSequence;

  private record RowId(int tableId, RowKey key) {}

  private record LastRecord(long startSequence, long wallMillis, long precedingClock) {}

  /** Takes a start that its end does not directly follow, and the greatest clock before it. */
  void addUnfinishedStart(CapturedWrite start, long precedingClock) {
    lastRecords.remove(toRowId(start));
    lastRecords.put(
        toRowId(start), new LastRecord(start.sequence(), start.wallMillis(), precedingClock));
    if (lastRecords.size() > MAX_ROW_COUNT) {
      lastRecords.remove(lastRecords.keySet().iterator().next());
    }
  }

  /** Makes a repair of the row of {@code edit} later than {@code clock}. */
  void addEdit(CapturedWrite edit, long clock) {
    if (!lastRecords.isEmpty()) {
      lastRecords.computeIfPresent(
          toRowId(edit), (id, last) -> new LastRecord(last.startSequence, last.wallMillis, clock));
    }
  }

  /**
   * Returns the clock value of {@code repair}, or empty if its row has no unfinished start after
   * the commit point {@code pointSequence}.
   *
   * @param maxClock the greatest clock value of the preceding edits
   */
  OptionalLong stampRepair(
      CapturedWrite repair,
      List<ClockCorrection> corrections,
      long pointSequence,
      long seenClock,
      long maxClock) {
    LastRecord last = lastRecords.get(toRowId(repair));
    if (last == null || last.startSequence <= pointSequence) {
      return OptionalLong.empty();
    }
    if (pointSequence != countedSequence) {
      countedSequence = pointSequence;
      repairCounts.clear();
    }
    EditStamper stamper = new EditStamper(corrections);
    stamper.observeClock(Math.max(last.precedingClock, seenClock));
    long clock = stamper.stampEdit(last.startSequence, last.wallMillis);
    long millis = Timestamp.toEpochMillis(clock);
    if (millis >= Timestamp.toEpochMillis(maxClock)) {
      return OptionalLong.of(Math.max(clock, maxClock + 1));
    }
    // Other edits use the counter values of that millisecond from the lowest upward.
    return OptionalLong.of(
        Math.max(
            clock, Timestamp.toClock(millis + 1) - repairCounts.merge(millis, 1, Integer::sum)));
  }

  private static RowId toRowId(CapturedWrite write) {
    return new RowId(write.table().getId(), write.key());
  }
}
