package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.EditStamper;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.capture.RecordKind;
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

  /** Has a fixed size, so that {@link #MAX_ROW_COUNT} bounds memory for keys of any length. */
  private record RowId(int tableId, Hash keyHash) {}

  /**
   * A row's last unfinished start.
   *
   * @param startClock the greatest clock before the start
   * @param editClock the greatest of that and the clocks of the row's later edits
   * @param columnMask the union of {@link RepairStamper#toColumnMask} of those edits
   */
  private record LastRecord(
      long startSequence, long wallMillis, long startClock, long editClock, long columnMask) {}

  /** Takes a start that its end does not directly follow, and the greatest clock before it. */
  void addUnfinishedStart(CapturedWrite start, long precedingClock) {
    lastRecords.remove(toRowId(start));
    lastRecords.put(
        toRowId(start),
        new LastRecord(start.sequence(), start.wallMillis(), precedingClock, precedingClock, 0));
    if (lastRecords.size() > MAX_ROW_COUNT) {
      lastRecords.remove(lastRecords.keySet().iterator().next());
    }
  }

  /** Makes a repair of the cells of {@code edit} later than {@code clock}. */
  void addEdit(CapturedWrite edit, long clock) {
    if (!lastRecords.isEmpty()) {
      lastRecords.computeIfPresent(
          toRowId(edit),
          (id, last) ->
              new LastRecord(
                  last.startSequence,
                  last.wallMillis,
                  last.startClock,
                  Math.max(last.editClock, clock),
                  last.columnMask | toColumnMask(edit)));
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
    boolean sharesColumn = (last.columnMask & toColumnMask(repair)) != 0;
    stamper.observeClock(Math.max(sharesColumn ? last.editClock : last.startClock, seenClock));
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

  /**
   * Returns a bit for each written column id modulo 64, or all bits if any cell can be affected.
   */
  private static long toColumnMask(CapturedWrite write) {
    if (write.kind() != RecordKind.UPDATE_END || write.table().getLineage().hasDerivedColumns()) {
      return -1L;
    }
    return write.values().stream()
        .mapToLong(value -> 1L << (value.columnId() % Long.SIZE))
        .reduce(0, (left, right) -> left | right);
  }

  private static RowId toRowId(CapturedWrite write) {
    return new RowId(write.table().getId(), Hash.compute(write.key().getBytes()));
  }
}
