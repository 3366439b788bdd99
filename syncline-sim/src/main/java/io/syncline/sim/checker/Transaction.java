package io.syncline.sim.checker;

import io.syncline.sim.checker.Event.Committed;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.Prepared;
import io.syncline.sim.checker.Event.Round;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A committed transaction, with what the promises say about its timestamps.
 *
 * @param seenSequences by device index, the last transaction that its author had merged
 * @param earliestMillis a lower bound of its timestamps, in true time
 * @param latestMillis an upper bound of its timestamps, in true time
 */
record Transaction(
    int author,
    int sequence,
    List<Integer> seenSequences,
    List<Edit> edits,
    long earliestMillis,
    long latestMillis) {
  static final long MAX_CLOCK_SKEW_MILLIS = 300_000;

  /** Covers the difference between machines' clocks and the error of a measured clock offset. */
  private static final long CLOCK_TOLERANCE_MILLIS = 500;

  /** The longest round trip that a depot's measurement of an error can include. */
  private static final long MAX_ROUND_TRIP_MILLIS = 10_000;

  /** An unmeasured error is rounded up by at most this much. */
  private static final long MAX_ROUNDING_MILLIS = 3_600_000;

  /** Whether the merge rules require this transaction's timestamps to be below the other's. */
  boolean precedes(Transaction other) {
    return other.seenSequences.get(author) >= sequence
        || latestMillis + CLOCK_TOLERANCE_MILLIS < other.earliestMillis;
  }

  /** Whether each timestamp of this transaction is certainly after {@code epochMillis}. */
  boolean isStampedAfter(long epochMillis) {
    return epochMillis + CLOCK_TOLERANCE_MILLIS < earliestMillis;
  }

  /**
   * Returns a device's committed transactions in order. An attempt that was rolled back is replaced
   * by the next attempt, which has the same sequence.
   */
  static List<Transaction> listCommitted(int author, List<Event> events) {
    NavigableMap<Integer, Prepared> attempts = new TreeMap<>();
    Map<Integer, Long> commitTimes = new HashMap<>();
    Map<Integer, Long> roundTripMillisBySequence = new HashMap<>();
    int firstUnrefusedSequence = Integer.MAX_VALUE;
    int firstUnboundedSequence = Integer.MAX_VALUE;
    boolean isRefused = false;
    for (Event event : events) {
      if (event instanceof Prepared prepared) {
        attempts.put(prepared.sequence(), prepared);
        if (prepared.clockOffsetMillis() > MAX_CLOCK_SKEW_MILLIS) {

          firstUnrefusedSequence =
              isRefused ? Integer.MAX_VALUE : Math.min(firstUnrefusedSequence, prepared.sequence());
        } else {
          firstUnboundedSequence = Math.min(firstUnboundedSequence, firstUnrefusedSequence);
          isRefused = false;
        }
      } else if (event instanceof Committed committed) {
        commitTimes.put(committed.sequence(), committed.timeMillis());
      } else if (event instanceof Round round
          && round.exitCode() == HistoryVerifier.EXIT_CLOCK_SKEW
          && Math.abs(round.clockOffsetMillis()) > MAX_CLOCK_SKEW_MILLIS) {
        attempts.descendingMap().values().stream()
            .takeWhile(prepared -> Math.abs(prepared.clockOffsetMillis()) > MAX_CLOCK_SKEW_MILLIS)
            .forEach(
                prepared ->
                    roundTripMillisBySequence.merge(
                        prepared.sequence(), round.maxRoundTripMillis(), Math::max));
        firstUnrefusedSequence = Integer.MAX_VALUE;
        isRefused = true;
      }
    }
    // An error that no depot measured leaves the later edits without upper bounds.
    List<Transaction> transactions = new ArrayList<>();
    long unboundedMillis = Long.MAX_VALUE / 2;
    for (Prepared prepared : attempts.values()) {
      int sequence = prepared.sequence();
      transactions.add(
          new Transaction(
              author,
              sequence,
              prepared.read().sequences(),
              prepared.edits(),
              prepared.read().timeMillis()
                  - computeMaxLossMillis(prepared, roundTripMillisBySequence.get(sequence)),
              sequence >= firstUnboundedSequence
                  ? unboundedMillis
                  : commitTimes.getOrDefault(sequence, unboundedMillis)));
    }
    return transactions;
  }

  /** Returns how far before its true time a transaction may be stamped. */
  private static long computeMaxLossMillis(Prepared prepared, @Nullable Long roundTripMillis) {
    long offsetMillis = prepared.clockOffsetMillis();
    if (roundTripMillis != null) {
      return Math.min(roundTripMillis, MAX_ROUND_TRIP_MILLIS);
    }
    return offsetMillis > MAX_CLOCK_SKEW_MILLIS ? MAX_ROUNDING_MILLIS : Math.max(0, -offsetMillis);
  }
}
