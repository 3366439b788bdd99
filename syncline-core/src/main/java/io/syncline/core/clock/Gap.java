package io.syncline.core.clock;

/** The time between two consecutive readings of the wall clock, and the steps assigned to it. */
final class Gap {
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

  Gap(long sequence, long wallMillis) {
    this.sequence = sequence;
    this.wallMillis = wallMillis;
    backwardStepMillis = Math.max(0, -wallMillis);
  }

  /** Returns the largest further forward step that the gap can contain. */
  long getCapacityMillis() {
    return Math.max(0, wallMillis - forwardStepMillis);
  }
}
