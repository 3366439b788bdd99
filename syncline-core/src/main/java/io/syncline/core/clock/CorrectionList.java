package io.syncline.core.clock;

import java.util.ArrayList;
import java.util.List;

/** Builds corrections in which no range is empty and adjacent ranges have different errors. */
public final class CorrectionList {
  private final List<ClockCorrection> corrections = new ArrayList<>();

  /**
   * Gives the estimate {@code errorMillis} to the sequences up to {@code lastSequence} that have
   * none yet.
   */
  public void addRange(long lastSequence, long errorMillis) {
    addRange(lastSequence, errorMillis, false);
  }

  private void addRange(long lastSequence, long errorMillis, boolean isMeasured) {
    int lastIndex = corrections.size() - 1;
    if (lastIndex >= 0 && corrections.get(lastIndex).lastSequence() >= lastSequence) {
      return;
    }
    boolean isWholeRangeMeasured = isMeasured && errorMillis != 0;
    if (lastIndex >= 0 && corrections.get(lastIndex).errorMillis() == errorMillis) {
      isWholeRangeMeasured &= corrections.remove(lastIndex).isMeasured();
    }
    corrections.add(new ClockCorrection(lastSequence, errorMillis, isWholeRangeMeasured));
  }

  /** Adds the part of {@code source} that ends at {@code lastSequence}. */
  public void addRanges(List<ClockCorrection> source, long lastSequence) {
    source.forEach(
        range ->
            addRange(
                Math.min(range.lastSequence(), lastSequence),
                range.errorMillis(),
                range.isMeasured()));
  }

  public List<ClockCorrection> toList() {
    return List.copyOf(corrections);
  }
}
