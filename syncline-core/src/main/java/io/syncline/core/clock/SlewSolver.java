package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the decreasing error of a fast clock between its last refusal and the check that it passed
 * without a step. No reading shows when the slewing ran, so it is assumed to be as late and as fast
 * as possible, which gives each edit its earliest true time.
 */
final class SlewSolver {
  /** The error is rounded up to this many levels, because depots store few corrections per site. */
  private static final long LEVEL_COUNT = 4;

  private SlewSolver() {}

  /** Returns whether the uptime shows that no step in {@code spans} ended a fast clock's error. */
  static boolean isSlewedInterval(List<Span> spans, long startErrorMillis) {
    ClockEvent end = spans.get(spans.size() - 1).end;
    return startErrorMillis > 0
        && end.kind() == ClockEvent.Kind.ACCEPTANCE
        && spans.stream().allMatch(span -> span.isMeasured)
        && spans.stream().mapToLong(span -> span.observedStepMillis).sum()
            <= Math.min(MAX_SKEW_MILLIS, (startErrorMillis - end.offsetMillis()) / 2);
  }

  /** Returns, before each gap, the largest error that the rest of the slewing can remove. */
  static List<ClockCorrection> computeCorrections(List<Span> spans, long startErrorMillis) {
    List<Gap> gaps = spans.stream().flatMap(span -> span.gaps.stream()).toList();
    long endOffsetMillis = Math.max(0, spans.get(spans.size() - 1).end.offsetMillis());
    long remainingMillis =
        gaps.stream().mapToLong(gap -> gap.wallMillis).sum()
            + endOffsetMillis * ClockSample.SLEW_DIVISOR;
    List<ClockCorrection> corrections = new ArrayList<>();
    for (Gap gap : gaps) {
      // remainingMillis is wall time, which omits the error that the slewing removes.
      double fraction =
          (double) remainingMillis / (ClockSample.SLEW_DIVISOR - 1) / startErrorMillis;
      long level = (long) Math.ceil(LEVEL_COUNT * Math.max(0, Math.min(1, fraction)));
      corrections.add(new ClockCorrection(gap.sequence, startErrorMillis * level / LEVEL_COUNT));
      remainingMillis -= gap.wallMillis;
    }
    return corrections;
  }
}
