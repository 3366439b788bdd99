package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.FaultSearch.State;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Pairs each step that corrected the clock with the drift, sleep or boot that had made it wrong.
 *
 * <p>The uptime measures such a step but not its cause, so the other solvers would add it to the
 * error of every earlier or later edit. Here a drift or a wrong sleep is removed from the uptime,
 * and a correction or a time service's confirmation in a boot without a check becomes a passed
 * check. {@link FaultSearch} decides which steps are corrections.
 */
final class StepPairing {
  private StepPairing() {}

  /** Returns {@code spans}, which follow {@code check}, split after each inferred check. */
  static List<List<Span>> pairSteps(ClockEvent check, List<Span> spans) {
    if (isExplainedBySteps(check, spans)) {
      return List.of(spans);
    }
    List<State> states = new FaultSearch(check, spans).findStates();
    if (spans.stream().anyMatch(StepPairing::hasSmallStep)) {
      List<Span> driftless =
          spans.stream().map(span -> hasSmallStep(span) ? span.cancelStep() : span).toList();
      List<State> driftlessStates = new FaultSearch(check, driftless).findStates();
      long savedCost = states.get(spans.size()).cost() - driftlessStates.get(spans.size()).cost();
      long driftMillis =
          spans.stream()
              .filter(StepPairing::hasSmallStep)
              .mapToLong(span -> Math.abs(span.netStepMillis))
              .sum();
      // Small steps that explain no fault must not add up to one.
      if (savedCost > 0 || (savedCost == 0 && driftMillis > MAX_SKEW_MILLIS)) {
        return applyStates(check, driftless, driftlessStates);
      }
    }
    return applyStates(check, spans, states);
  }

  private static boolean hasSmallStep(Span span) {
    return span.netStepMillis != 0 && FaultSearch.isWithinSkew(span.netStepMillis);
  }

  /** Returns whether no step is to be paired, or the next check of the boot confirms their sum. */
  private static boolean isExplainedBySteps(ClockEvent check, List<Span> spans) {
    ClockEvent end = spans.get(spans.size() - 1).end;
    long stepMillis = spans.stream().mapToLong(span -> span.netStepMillis).sum();
    return (!end.isRefusal()
            && !check.isRefusal()
            && spans.stream()
                .allMatch(span -> span.netStepMillis == 0 && span.getWallMillis() >= 0))
        || (end.isCheck()
            && spans.stream().allMatch(span -> span.isMeasured)
            && AnchorChain.matchesError(
                check.offsetMillis() + stepMillis + check.measureSlew(end), end.offsetMillis()));
  }

  private static List<List<Span>> applyStates(
      ClockEvent check, List<Span> spans, List<State> states) {
    boolean[] isCheckedBoot = markCheckedBoots(spans);
    long[] maxTrueMillis = computeMaxTrueTimes(check, spans, states);
    boolean isServiceRight =
        IntStream.range(0, spans.size())
            .filter(index -> spans.get(index).end.machine().isConfirmed())
            .allMatch(index -> states.get(index + 1).isRight());
    List<List<Span>> intervals = new ArrayList<>();
    List<Span> interval = new ArrayList<>();
    long minTrueMillis = check.getDepotMillis();
    for (int index = 0; index < spans.size(); index++) {
      State after = states.get(index + 1);
      Span span = spans.get(index);
      boolean isCorrection =
          after.isRight()
              && !FaultSearch.isWithinSkew(span.netStepMillis)
              && after.cause() != FaultSearch.Cause.PAUSE
              && after.cause() != FaultSearch.Cause.OTHER;
      boolean isConfirmed = isServiceRight && span.end.machine().isConfirmed();
      span =
          switch (after.cause()) {
            case FAST_RESUME -> span.addSleepGain(computeGain(spans, states, index));
            case SLOW_RESUME -> span.cancelStep();
            case CORRECTING_RESUME -> span.replaceStep(-states.get(index).errorMillis());
            default -> span;
          };
      interval.add(span);
      long wallMillis = span.end.sample().wallMillis();
      if (index < spans.size() - 1
          && (((isCorrection || isConfirmed) && !isCheckedBoot[index])
              || (after.isRight()
                  && isSlowBoot(check, spans.get(index + 1), states.get(index + 2))))
          && wallMillis >= minTrueMillis - MAX_SKEW_MILLIS
          && wallMillis <= maxTrueMillis[index] + MAX_SKEW_MILLIS) {
        span.end = span.end.withResult(Kind.ACCEPTANCE, 0);
        span.isInferred = true;
        minTrueMillis = wallMillis;
        intervals.add(interval);
        interval = new ArrayList<>();
      }
    }
    intervals.add(interval);
    return intervals;
  }

  /** A gain that the next step matches within the accepted skew has exactly that step's size. */
  private static long computeGain(List<Span> spans, List<State> states, int index) {
    long gainMillis =
        states.get(index + 1).errorMillis()
            - states.get(index).errorMillis()
            - spans.get(index).netStepMillis;
    return spans.subList(index, spans.size()).stream()
        .map(span -> -span.netStepMillis)
        .filter(millis -> !FaultSearch.isWithinSkew(millis))
        .findFirst()
        .filter(millis -> FaultSearch.isWithinSkew(millis - gainMillis))
        .orElse(gainMillis);
  }

  /**
   * Returns whether {@code span} ends in a boot with a slow clock, which explains that its times
   * run backward. They are then no evidence against the previous boot's clock.
   */
  private static boolean isSlowBoot(ClockEvent check, Span span, State state) {
    return !span.isMeasured
        && (state.errorMillis() < -MAX_SKEW_MILLIS
            || span.end.sample().wallMillis() < check.getDepotMillis() - MAX_SKEW_MILLIS);
  }

  /** Marks the spans that the uptime connects to the check before or after {@code spans}. */
  private static boolean[] markCheckedBoots(List<Span> spans) {
    boolean[] isChecked = new boolean[spans.size()];
    for (int index = 0; index < spans.size() && spans.get(index).isMeasured; index++) {
      isChecked[index] = true;
    }
    if (spans.get(spans.size() - 1).end.isCheck()) {
      for (int index = spans.size() - 1; index >= 0 && spans.get(index).isMeasured; index--) {
        isChecked[index] = true;
      }
    }
    return isChecked;
  }

  /**
   * Returns, for each span, the earliest true time of a later anchor. An anchor that is dated
   * before {@code check} has a slow clock of unknown error, and is no bound.
   */
  private static long[] computeMaxTrueTimes(
      ClockEvent check, List<Span> spans, List<State> states) {
    long[] maxTrueMillis = new long[spans.size()];
    long boundMillis = Long.MAX_VALUE / 2;
    for (int index = spans.size() - 1; index >= 0; index--) {
      maxTrueMillis[index] = boundMillis;
      ClockEvent end = spans.get(index).end;
      long trueMillis = end.sample().wallMillis() - states.get(index + 1).errorMillis();
      if (end.isCheck() || trueMillis >= check.getDepotMillis()) {
        boundMillis = Math.min(boundMillis, trueMillis);
      }
    }
    return maxTrueMillis;
  }
}
