package io.syncline.core.clock;

import io.syncline.core.row.Timestamp;
import java.util.List;

/** Derives strictly increasing hybrid logical clock values for edits, taken in commit order. */
public final class EditStamper {
  private final List<ClockCorrection> corrections;
  private int correctionIndex;
  private long lastClock;

  /** Takes the result of {@link ClockHistory#computeCorrections}. */
  public EditStamper(List<ClockCorrection> corrections) {
    this.corrections = corrections;
  }

  /** Makes all following edits later than {@code clock}, which was received or sealed. */
  public void observeClock(long clock) {
    lastClock = Math.max(lastClock, clock);
  }

  /** Returns the clock value of the edit made at {@code wallMillis}. */
  public long stampEdit(long sequence, long wallMillis) {
    while (corrections.get(correctionIndex).lastSequence() < sequence) {
      correctionIndex++;
    }
    long correctedMillis = corrections.get(correctionIndex).correctWallTime(wallMillis);
    // Leaves the counter room to carry, even for SQLite's last representable year.
    long boundedMillis = Math.min(correctedMillis, Timestamp.toEpochMillis(Long.MAX_VALUE / 2));
    lastClock = Math.max(lastClock + 1, Timestamp.toClock(Math.max(0, boundedMillis)));
    return lastClock;
  }
}
