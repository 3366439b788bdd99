package io.syncline.core.clock;

import io.syncline.core.time.Clock;
import java.util.List;
import java.util.OptionalLong;

/** The gaps between two consecutive clock events, whose uptimes may bound the sum of the steps. */
final class Span {
  final List<Gap> gaps;
  final boolean isMeasured;

  /** The total size of the steps that the readings show, before any inference. */
  final long observedStepMillis;

  /** The sum of the steps and of the pauses that the uptime omits, or 0 if unmeasured. */
  final long netStepMillis;

  /** In a measured span: how far the wall clock outran the uptime, by forward steps or pauses. */
  private final long excessMillis;

  /** Whether {@link StepPairing} has inferred a part of the step, or the check that ends it. */
  boolean isInferred;

  /** {@link DerivedChecks} and {@link StepPairing} can replace a reading by a check. */
  ClockEvent end;

  /** Takes {@link ClockSample#measureStep} of the two events. {@code gaps} is not empty. */
  Span(List<Gap> gaps, ClockEvent end, OptionalLong netStepMillis) {
    this(gaps, end, netStepMillis, 0);
  }

  private Span(List<Gap> gaps, ClockEvent end, OptionalLong netStepMillis, long gainMillis) {
    this.gaps = gaps;
    this.end = end;
    isMeasured = netStepMillis.isPresent();
    this.netStepMillis = netStepMillis.orElse(0) + gainMillis;
    long regressionMillis = gaps.stream().mapToLong(gap -> gap.backwardStepMillis).sum();
    long unexplainedMillis = isMeasured ? netStepMillis.getAsLong() + regressionMillis : 0;
    excessMillis = Math.max(0, unexplainedMillis) + gainMillis;
    observedStepMillis = regressionMillis + Math.abs(unexplainedMillis) + gainMillis;
    if (netStepMillis.orElse(0) < 0 && unexplainedMillis < ClockSample.MIN_STEP_MILLIS) {
      Gap stepGap = locateBackwardStep(-netStepMillis.getAsLong());
      stepGap.backwardStepMillis += Math.max(0, -unexplainedMillis);
      stepGap.isMeasured = true;
    }
  }

  /** Returns whether the wall clock and the uptime advanced equally, and no edit shows a step. */
  boolean hasAgreeingAnchors() {
    return isMeasured && observedStepMillis < ClockSample.MIN_STEP_MILLIS;
  }

  /**
   * Returns how many leading gaps follow edits that agree with the anchor that starts this span.
   */
  int countAnchoredGaps() {
    int count = 0;
    for (long elapsedMillis = 0; count < gaps.size(); ) {
      long gapMillis = gaps.get(count++).wallMillis;
      elapsedMillis += gapMillis;
      if (!hasAgreeingAnchors()
          && (gapMillis < 0 || elapsedMillis > ClockSample.ANCHOR_INTERVAL_MILLIS)) {
        break;
      }
    }
    return count;
  }

  /** Returns a copy without the step, which only removed an error that the uptime shared. */
  Span cancelStep() {
    return replaceStep(0);
  }

  Span replaceStep(long stepMillis) {
    Span span = new Span(copyGaps(), end, OptionalLong.of(stepMillis));
    span.isInferred = true;
    return span;
  }

  /** Returns a copy in which a sleep has also moved the clock forward by {@code gainMillis}. */
  Span addSleepGain(long gainMillis) {
    boolean hasCapacity =
        gaps.stream().anyMatch(gap -> gap.wallMillis >= gainMillis - Clock.MAX_SKEW_MILLIS);
    // Otherwise one gap contains both the gain and its correction.
    Span span =
        hasCapacity
            ? new Span(copyGaps(), end, OptionalLong.of(netStepMillis), gainMillis)
            : new Span(copyGaps(), end, OptionalLong.of(netStepMillis + gainMillis));
    span.isInferred = true;
    return span;
  }

  private List<Gap> copyGaps() {
    return gaps.stream().map(gap -> new Gap(gap.sequence, gap.wallMillis)).toList();
  }

  long getWallMillis() {
    return gaps.stream().mapToLong(gap -> gap.wallMillis).sum();
  }

  Gap getLastGap() {
    return gaps.get(gaps.size() - 1);
  }

  /** Returns the part of the excess over the uptime that no forward step explains yet. */
  long getUnassignedExcessMillis() {
    return excessMillis == 0
        ? 0
        : Math.max(0, excessMillis - gaps.stream().mapToLong(gap -> gap.forwardStepMillis).sum());
  }

  /** Returns the last regression that can be the step, or else the latest possible position. */
  private Gap locateBackwardStep(long stepMillis) {
    // A routine adjustment does not locate a step of another magnitude.
    long minRegressionMillis =
        Math.min(stepMillis / Gap.MAGNITUDE_RATIO, StepSolver.MATCH_TOLERANCE_MILLIS);
    return Gap.findLastBackwardStep(gaps, minRegressionMillis + 1).orElse(getLastGap());
  }
}
