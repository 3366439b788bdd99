package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.CorrectionList;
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
  RepairStamper repairStamper = new RepairStamper();
  List<ClockCorrection> corrections = List.of();

  /** The least received or sealed clock value that was in the future when reading began. */
  long futureClock = Long.MAX_VALUE;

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
    CorrectionList normalized = new CorrectionList();
    normalized.addRange(firstSequence - 1, 0);
    normalized.addRanges(ranges, sequence);
    return normalized.toList();
  }
}
