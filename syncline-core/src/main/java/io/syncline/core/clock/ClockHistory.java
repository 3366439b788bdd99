package io.syncline.core.clock;

import static io.syncline.core.Clock.MAX_SKEW_MILLIS;
import static io.syncline.core.clock.ClockCorrection.UNKNOWN_ERROR;

import io.syncline.core.clock.ClockEvent.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Infers the wall clock's error at each unsealed edit from the evidence around it.
 *
 * <p>Events divide the edits into ranges of constant error. A forward pass carries each refusal's
 * offset to later edits until the clock is seen to go back. A backward pass carries the error at a
 * check to earlier edits, across steps. A forward step that was no sleep is carried forward too,
 * unless samples continued until a check. A range takes the largest estimate, so an edit in doubt
 * can lose a conflict but cannot win one by the error.
 */
public final class ClockHistory {
  /** Two measurements of one error differ by at most this much, from latency and drift. */
  public static final long MATCH_TOLERANCE_MILLIS = 10_000;

  /** 2020-01-01. An earlier wall time comes from a clock that was reset. */
  private static final long MIN_PLAUSIBLE_MILLIS = 1_577_836_800_000L;

  private static final long NO_TIME = Long.MIN_VALUE;

  /**
   * An event that ends a range, and the forward pass's state within that range.
   *
   * @param ceilingMillis a verified time that no earlier edit can truly be later than
   * @param canIncludeSleep whether the event is a backward step that may understate the error
   */
  private record Boundary(
      ClockEvent event,
      long carriedErrorMillis,
      long suspectedErrorMillis,
      long floorMillis,
      long maxEditMillis,
      long ceilingMillis,
      boolean canIncludeSleep) {}

  private final List<Boundary> boundaries = new ArrayList<>();
  private final List<Long> forwardStepMillis = new ArrayList<>();
  private final List<Long> slowOffsetMillis = new ArrayList<>();
  private long carriedErrorMillis;
  private long suspectedErrorMillis;
  private long floorMillis;
  private long maxEditMillis;
  private long previousWallMillis = NO_TIME;
  private boolean isAfterLargeBackwardStep;

  /** Adds the wall time of the edit at {@code sequence}. Edits and events are added in order. */
  public void addEditTime(long sequence, long wallMillis) {
    if (!isClockSlow(wallMillis)) {
      addWallTime(sequence - 1, wallMillis);
      maxEditMillis = Math.max(maxEditMillis, wallMillis);
    }
  }

  public void addEvent(ClockEvent event) {
    if (event.kind() == Kind.STEP) {
      addStep(event);
      return;
    }
    boolean isIgnored = event.kind() != Kind.ACCEPTANCE && isClockSlow(event.wallMillis());
    if (!isIgnored) {
      addWallTime(event.sequence(), event.wallMillis());
    }
    if (event.kind() == Kind.READING) {
      addSuspectedError(event);
      return;
    }
    long verifiedMillis = event.wallMillis() - event.amountMillis();
    // The offset of an ignored reading applies to no earlier edit, but its verified time does.
    addBoundary(
        isIgnored ? new ClockEvent(event.sequence(), Kind.READING, event.wallMillis(), 0) : event,
        event.kind() == Kind.ACCEPTANCE
            ? Math.max(event.wallMillis(), verifiedMillis) + ClockSample.MIN_STEP_MILLIS
            : verifiedMillis + MAX_SKEW_MILLIS);
    carriedErrorMillis = event.kind() == Kind.REFUSAL ? Math.max(0, event.amountMillis()) : 0;
    floorMillis = verifiedMillis;
    suspectedErrorMillis = 0;
    forwardStepMillis.clear();
    slowOffsetMillis.clear();
    slowOffsetMillis.add(-event.amountMillis());
  }

  /** Returns corrections in sequence order. The last one covers all remaining sequences. */
  public List<ClockCorrection> computeCorrections() {
    List<ClockCorrection> corrections = new ArrayList<>();
    corrections.add(
        new ClockCorrection(
            Long.MAX_VALUE, Math.max(carriedErrorMillis, suspectedErrorMillis), floorMillis));
    List<Long> unexplainedSteps = new ArrayList<>();
    long errorMillis = 0;
    long ceilingMillis = Long.MAX_VALUE;
    for (int index = boundaries.size() - 1; index >= 0; index--) {
      Boundary boundary = boundaries.get(index);
      errorMillis = computeEarlierError(boundary, errorMillis, unexplainedSteps);
      ceilingMillis = Math.min(ceilingMillis, boundary.ceilingMillis);
      if (boundary.maxEditMillis - Math.max(errorMillis, boundary.carriedErrorMillis)
          > ceilingMillis) {
        errorMillis = UNKNOWN_ERROR;
      }
      corrections.add(
          new ClockCorrection(
              boundary.event.sequence(),
              Math.max(
                  errorMillis,
                  Math.max(boundary.carriedErrorMillis, boundary.suspectedErrorMillis)),
              boundary.floorMillis));
    }
    Collections.reverse(corrections);
    return corrections;
  }

  /** A time before a verified one shows a slow clock, and says nothing against earlier edits. */
  private boolean isClockSlow(long wallMillis) {
    return floorMillis == 0
        ? wallMillis < MIN_PLAUSIBLE_MILLIS && previousWallMillis >= MIN_PLAUSIBLE_MILLIS
        : wallMillis < floorMillis - MAX_SKEW_MILLIS;
  }

  /** A forward step starts an error, unless it ends a slow period that was observed. */
  private void addSuspectedError(ClockEvent reading) {
    long stepMillis = reading.amountMillis();
    if (stepMillis > 0
        && !isClockSlow(reading.wallMillis() - stepMillis)
        && !slowOffsetMillis.removeIf(offsetMillis -> isMatch(offsetMillis, stepMillis))) {
      suspectedErrorMillis = Math.max(suspectedErrorMillis, carriedErrorMillis) + stepMillis;
    }
  }

  private void addStep(ClockEvent step) {
    long amountMillis = step.amountMillis();
    if (isClockSlow(step.wallMillis() - Math.max(0, amountMillis))) {
      return; // The step starts or ends a slow period, whose readings are ignored too.
    }
    // A sleep within the tolerance shortens a step that still matches, so the larger size counts.
    long confirmedMillis = findConfirmedSize(-amountMillis).orElse(-amountMillis);
    addBoundary(
        new ClockEvent(step.sequence(), Kind.STEP, step.wallMillis(), -confirmedMillis),
        Long.MAX_VALUE);
    if (amountMillis > 0) {
      forwardStepMillis.add(amountMillis);
    } else {
      slowOffsetMillis.add(-amountMillis - Math.max(carriedErrorMillis, suspectedErrorMillis));
      carriedErrorMillis = Math.max(0, carriedErrorMillis + amountMillis);
      suspectedErrorMillis = Math.max(0, suspectedErrorMillis - confirmedMillis);
    }
    isAfterLargeBackwardStep |= amountMillis < -MAX_SKEW_MILLIS;
    if (previousWallMillis != NO_TIME) {
      // What the step leaves unexplained is still a regression. Its position is known only to
      // within MIN_STEP_MILLIS, which must not make one.
      previousWallMillis += amountMillis - (amountMillis > 0 ? ClockSample.MIN_STEP_MILLIS : 0);
    }
  }

  /**
   * A correction during sleep is measured too small by the sleep's length. Such a sleep leaves no
   * trace, so it is assumed unless a refusal or a forward step confirms the size.
   */
  private boolean canIncludeSleep(ClockEvent event) {
    long backwardStepMillis = -event.amountMillis();
    return event.kind() == Kind.STEP
        && backwardStepMillis > MAX_SKEW_MILLIS
        && findConfirmedSize(backwardStepMillis).isEmpty();
  }

  /** Returns the largest measurement of a large backward step, if another one matches it. */
  private Optional<Long> findConfirmedSize(long backwardStepMillis) {
    return Stream.concat(Stream.of(carriedErrorMillis), forwardStepMillis.stream())
        .filter(size -> backwardStepMillis > MAX_SKEW_MILLIS && isMatch(size, backwardStepMillis))
        .map(size -> Math.max(size, backwardStepMillis))
        .max(Long::compare);
  }

  /** A time that runs backward becomes a READING boundary whose amount is the estimated step. */
  private void addWallTime(long sequence, long wallMillis) {
    if (wallMillis < previousWallMillis) {
      long regressionMillis = previousWallMillis - wallMillis;
      addBoundary(
          new ClockEvent(sequence, Kind.READING, wallMillis, -estimateStep(regressionMillis)),
          Long.MAX_VALUE);
      if (regressionMillis > MAX_SKEW_MILLIS) {
        carriedErrorMillis = 0;
        suspectedErrorMillis = 0;
      }
    }
    previousWallMillis = wallMillis;
    isAfterLargeBackwardStep = false;
  }

  /**
   * A regression understates the step by the unknown time between its two readings. A small one is
   * taken as routine adjustment. A large one needs an earlier measurement of the error.
   */
  private long estimateStep(long regressionMillis) {
    if (isAfterLargeBackwardStep && regressionMillis > ClockSample.MIN_STEP_MILLIS) {
      return UNKNOWN_ERROR; // The measured step was the sum of several.
    } else if (regressionMillis <= MAX_SKEW_MILLIS) {
      return regressionMillis;
    } else if (carriedErrorMillis + MATCH_TOLERANCE_MILLIS >= regressionMillis) {
      return carriedErrorMillis;
    }
    for (long stepMillis : forwardStepMillis) {
      long excessMillis = stepMillis - regressionMillis;
      if (excessMillis >= -MATCH_TOLERANCE_MILLIS && excessMillis <= MAX_SKEW_MILLIS) {
        return stepMillis;
      }
    }
    return UNKNOWN_ERROR;
  }

  private void addBoundary(ClockEvent event, long ceilingMillis) {
    boundaries.add(
        new Boundary(
            event,
            carriedErrorMillis,
            suspectedErrorMillis,
            floorMillis,
            maxEditMillis,
            ceilingMillis,
            canIncludeSleep(event)));
    maxEditMillis = 0;
  }

  /** Returns the error before {@code boundary}, given the error after it. Negative means slow. */
  private static long computeEarlierError(
      Boundary boundary, long errorMillis, List<Long> unexplainedSteps) {
    ClockEvent event = boundary.event;
    long amountMillis = event.amountMillis();
    if (event.kind() == Kind.ACCEPTANCE || event.kind() == Kind.REFUSAL) {
      unexplainedSteps.clear();
      return event.kind() == Kind.REFUSAL ? amountMillis : 0;
    } else if (amountMillis > 0) {
      // A sleep also looks like a forward step, so only a step of the error's size dates its start.
      if (errorMillis > 0 && isMatch(errorMillis, amountMillis)) {
        return 0;
      }
      unexplainedSteps.add(amountMillis);
      return errorMillis;
    } else if (amountMillis == -UNKNOWN_ERROR) {
      // A regression into a time that was measured as slow is the start of that slowness.
      return errorMillis < -MAX_SKEW_MILLIS ? 0 : UNKNOWN_ERROR;
    } else if (event.kind() == Kind.READING
        && amountMillis <= -ClockSample.MIN_STEP_MILLIS
        && errorMillis > MAX_SKEW_MILLIS) {
      return UNKNOWN_ERROR; // It left the clock wrong, so it was neither routine nor the
      // correction.
    }
    for (int index = 0; index < unexplainedSteps.size(); index++) {
      if (-amountMillis > MAX_SKEW_MILLIS && isMatch(unexplainedSteps.get(index), -amountMillis)) {
        unexplainedSteps.remove(index); // The clock was set back, and later forward again.
        return errorMillis;
      }
    }
    long earlierErrorMillis = Math.min(UNKNOWN_ERROR, errorMillis - amountMillis);
    // A later refusal that measured the clock as slow by the step's size confirms that size.
    return boundary.canIncludeSleep && earlierErrorMillis > MATCH_TOLERANCE_MILLIS
        ? UNKNOWN_ERROR
        : earlierErrorMillis;
  }

  private static boolean isMatch(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= MATCH_TOLERANCE_MILLIS;
  }
}
