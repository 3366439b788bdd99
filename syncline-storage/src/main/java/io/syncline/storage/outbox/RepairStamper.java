package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.EditStamper;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Dates an edit that the {@link Reconciler} has appended, as the last edit of the statement that
 * made the write. A statement is identified by its wall time. Only statements since the last commit
 * point count, so the edit follows every earlier batch.
 *
 * <p>It tracks only the statements that a repair names, and must see every write from the start of
 * the outbox. So a reader that meets a newer repair loads another stamper and replays the outbox.
 */
final class RepairStamper {
  /** The last sequence of the outbox when the repairs were listed. */
  private final long coveredSequence;

  /** The distinct wall times of the repaired statements, ascending. It indexes the other arrays. */
  private final long[] statementMillis;

  /** That of each statement's last inexact start, or 0. */
  private final long[] sequences;

  /** The greatest clock of each statement's own and all earlier edits. */
  private final long[] clocks;

  private final Map<Long, RepairTimes> untimedRepairsBySequence;

  /** By millisecond, the number of repairs after {@link #countedSequence} that are dated in it. */
  private final Map<Long, Integer> repairCounts = new HashMap<>();

  private long countedSequence;

  /** Creates the stamper of an outbox without repairs. */
  RepairStamper() {
    this(0, new long[0], Map.of());
  }

  private RepairStamper(
      long coveredSequence,
      long[] statementMillis,
      Map<Long, RepairTimes> untimedRepairsBySequence) {
    this.coveredSequence = coveredSequence;
    this.statementMillis = statementMillis;
    this.untimedRepairsBySequence = untimedRepairsBySequence;
    sequences = new long[statementMillis.length];
    clocks = new long[statementMillis.length];
  }

  /** Returns a stamper for all present repairs, which has seen no write. */
  static RepairStamper loadRepairs(Database database, Catalog catalog) {
    LongStream.Builder millis = LongStream.builder();
    String markersSql =
        Text.format(
            "FROM %s WHERE operation = %d AND v0 ",
            OutboxSql.TABLE,
            OutboxRecordKind.CONTINUATION.toOperation(EditAppender.REPAIR_MARKER_ID));
    database.forEachRow(
        "SELECT DISTINCT v0 " + markersSql + "NOTNULL", row -> millis.add(row.getLong(0)));
    Map<Long, RepairTimes> untimedRepairs =
        database.queryLong("SELECT 1 " + markersSql + "ISNULL") == 0
            ? Map.of()
            : RepairTimes.computeForUntimedRepairs(database, catalog);
    for (RepairTimes times : untimedRepairs.values()) {
      millis.add(times.statementMillis());
      times.laterColumnIdsByMillis().keySet().forEach(millis::add);
    }
    return new RepairStamper(
        database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE),
        millis.build().sorted().distinct().toArray(),
        untimedRepairs);
  }

  boolean coversRepair(CapturedWrite repair) {
    return repair.sequence() <= coveredSequence;
  }

  /** Returns the times of {@code repair}, whose marker has {@code markerMillis}. */
  RepairTimes getTimes(CapturedWrite repair, long markerMillis) {
    return untimedRepairsBySequence.getOrDefault(
        repair.sequence(), new RepairTimes(markerMillis, Map.of()));
  }

  /** Takes a start that the reconciler examines, and the greatest clock before it. */
  void addInexactStart(CapturedWrite start, long precedingClock) {
    int index = Arrays.binarySearch(statementMillis, start.wallMillis());
    if (index >= 0) {
      sequences[index] = start.sequence();
      clocks[index] = precedingClock;
    }
  }

  /** Makes the repairs of the statement of {@code edit} later than {@code clock}. */
  void addEdit(CapturedWrite edit, long clock) {
    int index = Arrays.binarySearch(statementMillis, edit.wallMillis());
    if (index >= 0) {
      clocks[index] = Math.max(clocks[index], clock);
    }
  }

  /**
   * Returns the clock value of a repair, or empty if no inexact statement after the commit point
   * {@code pointSequence} has the wall time {@code wallMillis}.
   *
   * @param maxClock the greatest clock value of the preceding edits
   */
  OptionalLong stampRepair(
      long wallMillis,
      List<ClockCorrection> corrections,
      long pointSequence,
      long seenClock,
      long maxClock) {
    int index = Arrays.binarySearch(statementMillis, wallMillis);
    if (index < 0 || sequences[index] <= pointSequence) {
      return OptionalLong.empty();
    }
    if (pointSequence != countedSequence) {
      countedSequence = pointSequence;
      repairCounts.clear();
    }
    EditStamper stamper = new EditStamper(corrections);
    stamper.observeClock(Math.max(clocks[index], seenClock));
    long clock = stamper.stampEdit(sequences[index], wallMillis);
    long millis = Timestamp.toEpochMillis(clock);
    if (millis >= Timestamp.toEpochMillis(maxClock)) {
      return OptionalLong.of(Math.max(clock, maxClock + 1));
    }
    // Other edits use the counter values of that millisecond from the lowest upward.
    return OptionalLong.of(
        Math.max(
            clock, Timestamp.toClock(millis + 1) - repairCounts.merge(millis, 1, Integer::sum)));
  }
}
