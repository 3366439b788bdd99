package io.syncline.core.clock;

import java.util.List;
import java.util.Optional;

/** The time between two consecutive readings of the wall clock, and the steps assigned to it. */
final class Gap {
  /** Steps whose sizes differ by this factor are unrelated. */
  static final int MAGNITUDE_RATIO = 100;

  /** Edits up to this outbox sequence precede the gap. */
  final long sequence;

  /**
   * The later reading minus the earlier one. True time never decreases, so this is an upper bound
   * on the net step.
   */
  final long wallMillis;

  long backwardStepMillis;
  long forwardStepMillis;

  /** Whether the uptime or a check gave the backward step's size; otherwise it is a lower bound. */
  boolean isMeasured;

  /** Whether the gap takes no forward step. */
  boolean isClosed;

  Gap(long sequence, long wallMillis) {
    this.sequence = sequence;
    this.wallMillis = wallMillis;
    backwardStepMillis = Math.max(0, -wallMillis);
  }

  /** Returns the largest further forward step that the gap can contain. */
  long getCapacityMillis() {
    return isClosed ? 0 : Math.max(0, wallMillis - forwardStepMillis);
  }

  /**
   * Returns the last backward step of at least {@code minMillis} that has the largest one's
   * magnitude.
   */
  static Optional<Gap> findLastBackwardStep(List<Gap> gaps, long minMillis) {
    long maxMillis = gaps.stream().mapToLong(gap -> gap.backwardStepMillis).max().orElse(0);
    return gaps.stream()
        .filter(gap -> gap.backwardStepMillis >= Math.max(minMillis, maxMillis / MAGNITUDE_RATIO))
        .reduce((earlier, later) -> later);
  }
}
