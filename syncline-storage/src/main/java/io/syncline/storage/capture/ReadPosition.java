package io.syncline.storage.capture;

import io.syncline.core.clock.ClockCorrection;
import java.util.ArrayList;
import java.util.List;

/**
 * How far a reader has consumed the outbox, and the corrections that its timestamps depend on. It
 * can pass between connections and transactions; {@link Outbox#revalidatePosition} tells whether it
 * still holds. Discard it if a transaction that appended records and then used it is rolled back.
 */
public final class ReadPosition {
  /** The outbox's first sequence, which every removal changes. */
  final long firstSequence;

  final EditTimes editTimes;
  List<ClockCorrection> corrections = List.of();

  /** The sequence and the clock value of the last consumed edit, or 0. */
  long sequence;

  long clock;

  ReadPosition(long firstSequence, EditTimes editTimes) {
    this.editTimes = editTimes;
    this.firstSequence = firstSequence;
  }

  /** Returns whether {@code otherCorrections} give the consumed edits the same timestamps. */
  boolean hasSameTimestamps(List<ClockCorrection> otherCorrections) {
    return normalizeCorrections(corrections).equals(normalizeCorrections(otherCorrections));
  }

  /** Clips the ranges to the consumed edits, and joins adjacent ranges with the same effect. */
  private List<ClockCorrection> normalizeCorrections(List<ClockCorrection> ranges) {
    List<ClockCorrection> normalized = new ArrayList<>();
    long coveredSequence = firstSequence - 1;
    for (ClockCorrection range : ranges) {
      long lastSequence = Math.min(range.lastSequence(), sequence);
      if (lastSequence <= coveredSequence) {
        continue;
      }
      long floorMillis = range.errorMillis() == 0 ? 0 : range.floorMillis();
      normalized.remove(new ClockCorrection(coveredSequence, range.errorMillis(), floorMillis));
      normalized.add(new ClockCorrection(lastSequence, range.errorMillis(), floorMillis));
      coveredSequence = lastSequence;
    }
    return normalized;
  }
}
