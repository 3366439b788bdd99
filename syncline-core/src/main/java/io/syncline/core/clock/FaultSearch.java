package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the error at each anchor between two checks that needs the fewest faults, by a beam search.
 *
 * <p>A clock can become wrong in a step, in a boot or in a sleep, and the uptime shows only the
 * step. A step to the right time is no fault. Of two explanations with one cost, the one with the
 * earlier true times is chosen, unless it contradicts a time service.
 */
final class FaultSearch {
  /** Why the error changed in a span by another amount than the measured step. */
  enum Cause {
    NONE,
    REBOOT,
    /** The hardware clock overestimated a sleep. */
    FAST_RESUME,
    /** The span's forward step corrected a sleep that the hardware clock underestimated. */
    SLOW_RESUME,
    /** The hardware clock was right, and the resume took its time. */
    CORRECTING_RESUME,
    /** The span's forward step is a pause of a virtual machine. */
    PAUSE,
    /** Slewing, a step of the fleet's time, or a pause that hides a part of a step. */
    OTHER
  }

  /**
   * The error at the end of a span, and the cheapest explanation that leads to it.
   *
   * @param rank orders the explanations of equal {@code cost}
   */
  record State(long errorMillis, Cause cause, long cost, long rank, @Nullable State previous) {
    boolean isRight() {
      return isWithinSkew(errorMillis);
    }
  }

  // Two faults cost more than any one. Among single faults, a step is rather a correction than the
  // start of an error, unless that leaves edits an advantage and no time service has confirmed it.
  private static final int CORRECTING_REBOOT_COST = 5;
  private static final int PAUSE_COST = 20;
  private static final int WRONG_START_COST = 100;
  private static final int FAST_RESUME_COST = 101; // A wrong boot is not dated back to a sleep.
  private static final int WRONG_STEP_COST = 110;
  private static final int UNCONFIRMED_CORRECTION_COST = 120;
  private static final int REGRESSION_COST = 130;
  private static final int CORRECTING_RESUME_COST = 140;
  private static final int OTHER_COST = 150;

  /** A time service decides between single faults. It counts as wrong if it needs a further one. */
  private static final int MAX_CONFIRMATION_COST = 15;

  private static final int MAX_STATE_COUNT = 16;

  /** An error is proposed if at most this many steps end it. */
  private static final int MAX_CORRECTION_STEP_COUNT = 4;

  private static final Comparator<State> CHEAPEST_FIRST =
      Comparator.comparingLong(State::cost)
          .thenComparingLong(State::rank)
          .thenComparingLong(state -> -state.errorMillis);

  private final ClockEvent check;
  private final List<Span> spans;

  /** The sum of the steps before each span, and after the last one. */
  private final long[] stepSumsMillis;

  /** Whether a time service has confirmed the clock after each span, before it changed again. */
  private final boolean[] isStepConfirmed;

  /** Takes the {@code spans} that follow {@code check}. */
  FaultSearch(ClockEvent check, List<Span> spans) {
    this.check = check;
    this.spans = spans;
    stepSumsMillis = new long[spans.size() + 1];
    for (int index = 0; index < spans.size(); index++) {
      stepSumsMillis[index + 1] = stepSumsMillis[index] + spans.get(index).netStepMillis;
    }
    isStepConfirmed = new boolean[spans.size()];
    boolean isConfirmed = false;
    for (int index = spans.size() - 1; index >= 0; index--) {
      Span span = spans.get(index);
      isStepConfirmed[index] = isConfirmed || span.end.machine().isSynchronized();
      ClockEvent start = index == 0 ? check : spans.get(index - 1).end;
      isConfirmed =
          isStepConfirmed[index]
              && span.isMeasured
              && isWithinSkew(span.netStepMillis)
              && start.measureSlew(span.end) == 0;
    }
  }

  /** Returns the state at the check, and then the one after each span. */
  List<State> findStates() {
    State last = findLastState(/* obeysTimeService= */ false).orElseThrow();
    boolean isServiceRefused = check.isRefusal() && check.machine().isConfirmed();
    if (!isServiceRefused && spans.stream().anyMatch(span -> span.end.machine().isConfirmed())) {
      long maxCost = computeFaultCost(last) + MAX_CONFIRMATION_COST;
      last =
          findLastState(/* obeysTimeService= */ true)
              .filter(state -> computeFaultCost(state) <= maxCost)
              .orElse(last);
    }
    List<State> path = new ArrayList<>();
    for (State state = last; state != null; state = state.previous) {
      path.add(state);
    }
    Collections.reverse(path);
    return path;
  }

  /** A correcting resume is rarer than a correcting reboot, but it is no further fault either. */
  private static long computeFaultCost(State last) {
    long cost = last.cost;
    for (State state = last; state.previous != null; state = state.previous) {
      boolean endsSlowClock = state.isRight() && state.previous.errorMillis < -MAX_SKEW_MILLIS;
      if (state.cause == Cause.CORRECTING_RESUME
          || (state.cause == Cause.FAST_RESUME && endsSlowClock)) {
        cost -= state.cost - state.previous.cost - CORRECTING_REBOOT_COST;
      }
    }
    return cost;
  }

  /** With {@code obeysTimeService}, the clock is right at each anchor that one has confirmed. */
  private Optional<State> findLastState(boolean obeysTimeService) {
    int[] stepIndexes =
        IntStream.range(0, spans.size())
            .filter(index -> !isWithinSkew(spans.get(index).netStepMillis))
            .toArray();
    List<State> states = List.of(new State(check.getErrorMillis(), Cause.NONE, 0, 0, null));
    int nextStepIndex = 0;
    boolean isAfterSleep = false; // Whether no step or boot has followed the last sleep.
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      ClockEvent start = index == 0 ? check : spans.get(index - 1).end;
      boolean hasStep = !isWithinSkew(span.netStepMillis);
      nextStepIndex += hasStep ? 1 : 0;
      isAfterSleep |= span.isMeasured && start.hasSleptUntil(span.end);
      long[] proposedMillis = proposeErrors(index, stepIndexes, nextStepIndex);
      Map<Long, State> successors = new HashMap<>();
      for (State state : states) {
        for (State next : listSuccessors(state, start, index, proposedMillis, isAfterSleep)) {
          if (obeysTimeService && span.end.machine().isConfirmed() && !next.isRight()) {
            continue;
          }
          if (index < spans.size() - 1
              || !span.end.isCheck()
              || isWithinSkew(next.errorMillis - span.end.getErrorMillis())) {
            successors.merge(
                next.errorMillis,
                next,
                (first, second) -> CHEAPEST_FIRST.compare(first, second) <= 0 ? first : second);
          }
        }
      }
      states = successors.values().stream().sorted(CHEAPEST_FIRST).limit(MAX_STATE_COUNT).toList();
      isAfterSleep &= !hasStep && span.isMeasured;
    }
    return states.stream().findFirst();
  }

  /**
   * Returns the errors after span {@code index} that are 0, or that later steps or a check show.
   */
  private long[] proposeErrors(int index, int[] stepIndexes, int nextStepIndex) {
    long sumMillis = stepSumsMillis[index + 1];
    ClockEvent end = spans.get(spans.size() - 1).end;
    return LongStream.concat(
            LongStream.of(0, end.getErrorMillis() - (stepSumsMillis[spans.size()] - sumMillis)),
            IntStream.range(nextStepIndex, stepIndexes.length)
                .limit(MAX_CORRECTION_STEP_COUNT)
                .mapToLong(position -> sumMillis - stepSumsMillis[stepIndexes[position] + 1]))
        .toArray();
  }

  private List<State> listSuccessors(
      State state, ClockEvent start, int index, long[] proposedMillis, boolean isAfterSleep) {
    Span span = spans.get(index);
    long steppedMillis = state.errorMillis + span.netStepMillis;
    List<State> successors = new ArrayList<>();
    if (!span.isMeasured) {
      successors.add(createRebootState(state, span, state.errorMillis));
      for (long errorMillis : proposedMillis) {
        successors.add(createRebootState(state, span, errorMillis));
      }
      return successors;
    }
    boolean hasStep = !isWithinSkew(span.netStepMillis);
    int stepCost = hasStep || state.isRight() ? WRONG_STEP_COST : 0;
    successors.add(
        createState(state, steppedMillis, Cause.NONE, isWithinSkew(steppedMillis) ? 0 : stepCost));
    boolean isVirtual = !span.end.machine().isPhysical();
    if (span.netStepMillis > MAX_SKEW_MILLIS && state.isRight() && isAfterSleep) {
      int cost = isStepConfirmed[index] ? WRONG_START_COST : UNCONFIRMED_CORRECTION_COST;
      successors.add(
          createState(state, state.errorMillis, Cause.SLOW_RESUME, isVirtual ? PAUSE_COST : cost));
    } else if (span.netStepMillis > MAX_SKEW_MILLIS && isVirtual) {
      successors.add(createState(state, state.errorMillis, Cause.PAUSE, PAUSE_COST));
    }
    if (!hasStep
        && !state.isRight()
        && start.hasSleptUntil(span.end)
        && check.canSleepEndError(span.end)) {
      successors.add(createState(state, 0, Cause.CORRECTING_RESUME, CORRECTING_RESUME_COST));
    }
    for (long errorMillis : proposedMillis) {
      int remainderCost = hasStep && !isWithinSkew(errorMillis) ? WRONG_STEP_COST : 0;
      if (MachineState.canGainInSleep(errorMillis - steppedMillis, start.measureSleep(span.end))) {
        successors.add(
            createState(state, errorMillis, Cause.FAST_RESUME, FAST_RESUME_COST + remainderCost));
      } else if (hasStep || index == spans.size() - 1) {
        successors.add(createState(state, errorMillis, Cause.OTHER, OTHER_COST + remainderCost));
      }
    }
    return successors;
  }

  /** The hardware clock keeps an error through a reboot. True time does not decrease. */
  private static State createRebootState(State state, Span span, long errorMillis) {
    long changeMillis = errorMillis - state.errorMillis;
    int cost =
        isWithinSkew(changeMillis) && isWithinSkew(errorMillis) == state.isRight()
            ? 0
            : isWithinSkew(errorMillis) ? CORRECTING_REBOOT_COST : WRONG_START_COST;
    boolean isRegression = changeMillis > span.getWallMillis() + MAX_SKEW_MILLIS;
    return createState(
        state, errorMillis, Cause.REBOOT, cost + (isRegression ? REGRESSION_COST : 0));
  }

  /** Ranks a fast clock first and a slow one last, and right clocks by their remaining error. */
  private static State createState(State previous, long errorMillis, Cause cause, int cost) {
    long rank =
        isWithinSkew(errorMillis)
            ? Math.abs(errorMillis)
            : -Long.signum(errorMillis) * MAX_SKEW_MILLIS * 1_000;
    return new State(errorMillis, cause, previous.cost + cost, previous.rank + rank, previous);
  }

  static boolean isWithinSkew(long millis) {
    return Math.abs(millis) <= MAX_SKEW_MILLIS;
  }
}
