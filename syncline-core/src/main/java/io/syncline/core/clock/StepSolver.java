package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Explains the readings between two clock checks by few steps of the wall clock.
 *
 * <p>The constraints are that the steps sum to the change of the error between the checks, that no
 * {@link Gap} contains a step larger than itself, and that no {@link Span} contains more than its
 * uptime allows. The backward steps are mostly visible, so the work is to position the forward
 * steps that balance them. Among equal explanations a forward step is as early and a backward step
 * as late as possible, which gives each edit its earliest true time: an edit in doubt can lose a
 * conflict by the error, and cannot win one.
 */
final class StepSolver {
  /** Two measurements of one error differ by at most this much, from latency and drift. */
  static final long MATCH_TOLERANCE_MILLIS = 10_000;

  /** Smaller backward steps are balanced by their sum, which keeps the work linear in the gaps. */
  private static final int MAX_PAIRED_STEP_COUNT = 32;

  private static final long MINUTE_MILLIS = TimeUnit.MINUTES.toMillis(1);
  private static final long HOUR_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final List<Span> spans;
  private final List<Gap> gaps = new ArrayList<>();
  private long startErrorMillis;

  /** The total size of the forward steps that have no position yet. */
  private long unassignedMillis;

  StepSolver(List<Span> spans, long startErrorMillis) {
    this.spans = spans;
    this.startErrorMillis = startErrorMillis;
    spans.forEach(span -> gaps.addAll(span.gaps));
  }

  /**
   * Returns the error before each gap. Without a check at the end of the last span the result is
   * provisional, and moves no edit forward.
   */
  List<ClockCorrection> computeCorrections() {
    ClockEvent end = spans.get(spans.size() - 1).end;
    boolean isChecked = end.isCheck();
    long backwardMillis = gaps.stream().mapToLong(gap -> gap.backwardStepMillis).sum();
    long endErrorMillis = isChecked ? end.getErrorMillis() : assumeEndError(backwardMillis);
    unassignedMillis = endErrorMillis - startErrorMillis + backwardMillis;
    if (unassignedMillis < 0) {
      assignBackwardStep(-unassignedMillis);
    } else {
      // A clock that was set back can pass a check although it is now slow.
      unassignedMillis -= Math.max(0, endErrorMillis - end.offsetMillis());
      closeGapsOfSlowPeriods(endErrorMillis);
      completeEarlierCorrection(endErrorMillis);
      assignForwardSteps(endErrorMillis);
      if (unassignedMillis < 0 && endErrorMillis < -MAX_SKEW_MILLIS) {
        assignBackwardStep(-unassignedMillis); // The sizes matched only within the tolerance.
      }
      // No gap can contain the rest, so the clock already had it at the first check.
      startErrorMillis += isChecked ? Math.max(0, unassignedMillis) : 0;
      roundUpUnmeasuredErrors();
    }
    return listCorrections(isChecked);
  }

  /**
   * Only a certainly slow edit moves forward. A gap of at least half the error can be a rough
   * correction, unless the uptime or the closing check shows that the error outlasted it. A slow
   * period whose start no reading shows can have begun at the end of its span.
   */
  private List<ClockCorrection> listCorrections(boolean isChecked) {
    List<ClockCorrection> corrections = new ArrayList<>();
    long lastStepSequence =
        findLastGap(gap -> gap.forwardStepMillis + gap.backwardStepMillis > MATCH_TOLERANCE_MILLIS)
            .map(gap -> gap.sequence)
            .orElse(-1L);
    long errorMillis = startErrorMillis;
    long doubtMillis = 0;
    for (Span span : spans) {
      boolean canHaveStep = !span.isMeasured || span.observedStepMillis > 0;
      boolean isSlowPeriodHidden = false;
      for (Gap gap : span.gaps) {
        long slowMillis = -errorMillis - doubtMillis;
        boolean isSlow = isChecked && !isSlowPeriodHidden && slowMillis > MAX_SKEW_MILLIS;
        corrections.add(
            new ClockCorrection(gap.sequence, isSlow ? -slowMillis : Math.max(0, errorMillis)));
        isSlowPeriodHidden =
            gap.backwardStepMillis > 0
                ? errorMillis + gap.wallMillis >= -MAX_SKEW_MILLIS
                : isSlowPeriodHidden;
        errorMillis += gap.forwardStepMillis - gap.backwardStepMillis;
        if (errorMillis >= 0
            || (gap.sequence >= lastStepSequence && gap.backwardStepMillis > MAX_SKEW_MILLIS)) {
          doubtMillis = 0;
        } else if (isSlow
            && canHaveStep
            && gap.sequence <= lastStepSequence
            && gap.wallMillis >= slowMillis / 2) {
          doubtMillis += gap.getCapacityMillis();
        }
      }
    }
    return corrections;
  }

  /**
   * An excess over the uptime that equals the refused offset began at the right time. So the
   * backward step before it ended the earlier error, and a pause hid a part of that step.
   */
  private void completeEarlierCorrection(long endErrorMillis) {
    long hiddenMillis = endErrorMillis - unassignedMillis;
    for (Span span : spans) {
      if (hiddenMillis > MATCH_TOLERANCE_MILLIS
          && Math.abs(span.getUnassignedExcessMillis() - endErrorMillis)
              <= MATCH_TOLERANCE_MILLIS) {
        Gap.findLastBackwardStep(gaps.subList(0, gaps.indexOf(span.gaps.get(0))), MAX_SKEW_MILLIS)
            .ifPresent(gap -> enlargeBackwardStep(gap, hiddenMillis));
        return;
      }
    }
  }

  /** A slow period that one gap can have ended, or begun, contains no smaller forward step. */
  private void closeGapsOfSlowPeriods(long endErrorMillis) {
    long minStepMillis = -startErrorMillis / 2;
    if (startErrorMillis < -MAX_SKEW_MILLIS && findFirstSpan(-startErrorMillis).isPresent()) {
      closeGaps(
          gaps.stream()
              .takeWhile(gap -> gap.wallMillis < minStepMillis && gap.backwardStepMillis == 0)
              .toList());
    }
    if (endErrorMillis < -MAX_SKEW_MILLIS) {
      findLastGap(
              gap -> Math.abs(gap.wallMillis) >= -endErrorMillis / 2 || gap.backwardStepMillis > 0)
          .filter(gap -> gap.backwardStepMillis >= -endErrorMillis / 2)
          .ifPresent(gap -> closeGaps(gaps.subList(gaps.indexOf(gap) + 1, gaps.size())));
    }
  }

  /** Exempts each measured span that {@code period} contains, whose uptime shows its steps. */
  private void closeGaps(List<Gap> period) {
    period.forEach(gap -> gap.isClosed = true);
    spans.stream()
        .filter(span -> span.isMeasured && span.gaps.stream().allMatch(gap -> gap.isClosed))
        .forEach(span -> span.gaps.forEach(gap -> gap.isClosed = false));
  }

  /** An error lasts until the clock is seen to go back. */
  private long assumeEndError(long backwardMillis) {
    return backwardMillis > MAX_SKEW_MILLIS
        ? Math.min(0, startErrorMillis)
        : startErrorMillis - backwardMillis;
  }

  /**
   * Enlarges the last visible backward step, since a pause or the time between two readings can
   * hide a part of it. One that ended an error is not taken to have started a slow period too.
   */
  private void assignBackwardStep(long stepMillis) {
    long remainingMillis = stepMillis;
    long minVisibleMillis = Math.min(stepMillis, MAX_SKEW_MILLIS);
    Optional<Gap> visible = Gap.findLastBackwardStep(gaps, minVisibleMillis);
    if (visible.isPresent()) {
      long errorMillis =
          startErrorMillis
              - gaps.subList(0, gaps.indexOf(visible.get()) + 1).stream()
                  .mapToLong(gap -> gap.backwardStepMillis)
                  .sum();
      boolean endsError = startErrorMillis > 0 && errorMillis > -MAX_SKEW_MILLIS;
      long hiddenMillis =
          visible.get().isMeasured && stepMillis > MATCH_TOLERANCE_MILLIS && hasUnmeasuredSpan()
              ? 0
              : Math.min(stepMillis, endsError ? Math.max(0, errorMillis) : stepMillis);
      visible.get().backwardStepMillis += hiddenMillis;
      remainingMillis -= hiddenMillis;
    }
    spans.stream()
            .filter(span -> !span.isMeasured)
            .reduce((earlier, later) -> later)
            .orElse(spans.get(spans.size() - 1))
            .getLastGap()
            .backwardStepMillis +=
        remainingMillis;
  }

  /** Each backward step, and each refused offset, suggests a forward step of its size. */
  private void assignForwardSteps(long endErrorMillis) {
    List<Gap> backwardSteps =
        gaps.stream()
            .filter(gap -> gap.backwardStepMillis > 0)
            .sorted(Comparator.comparingLong(gap -> -gap.backwardStepMillis))
            .limit(MAX_PAIRED_STEP_COUNT)
            .collect(Collectors.toCollection(ArrayList::new));
    backwardSteps.removeIf(gap -> assignToMatchingExcess(gap.backwardStepMillis));
    assignToMatchingExcess(-startErrorMillis);
    assignToMatchingExcess(endErrorMillis);
    assignToMatchingExcess(unassignedMillis);
    assignToSeveralExcesses();
    for (Span span : spans) {
      if (span.isInferred) { // StepPairing has already positioned the gain of a sleep.
        distributeStep(span.gaps, Math.min(unassignedMillis, span.getUnassignedExcessMillis()));
      }
    }

    backwardSteps.forEach(this::balanceBackwardStep);
    assignToFirstGap(unassignedMillis);
    assignToFirstGap(Math.min(unassignedMillis, -startErrorMillis));
    assignToFirstGap(unassignedMillis);
    List<Gap> openGaps = new ArrayList<>();
    spans.stream()
        .filter(span -> !span.isMeasured || span.getUnassignedExcessMillis() > 0)
        .forEach(span -> openGaps.addAll(span.gaps));
    distributeStep(openGaps, unassignedMillis);
  }

  /** An excess over the uptime can be a pause, but one with the size of an error is a step. */
  private boolean assignToMatchingExcess(long stepMillis) {
    if (stepMillis <= 0 || stepMillis > unassignedMillis + MATCH_TOLERANCE_MILLIS) {
      return false;
    }
    for (Span span : spans) {
      long excessMillis = span.getUnassignedExcessMillis();
      if (excessMillis > 0 && Math.abs(excessMillis - stepMillis) <= MATCH_TOLERANCE_MILLIS) {
        // A short pause can hide a part of a backward step, so the larger measurement counts.
        Optional<Gap> backward =
            findLastGap(gap -> gap.backwardStepMillis == stepMillis && canMeasureStep(span, gap));
        backward.ifPresent(gap -> enlargeBackwardStep(gap, Math.max(0, excessMillis - stepMillis)));
        distributeStep(span.gaps, backward.map(gap -> gap.backwardStepMillis).orElse(stepMillis));
        return true;
      }
    }
    return false;
  }

  /** If observed excesses can add up to the error, each may be a step, from the first one on. */
  private void assignToSeveralExcesses() {
    long totalMillis =
        spans.stream()
            .mapToLong(Span::getUnassignedExcessMillis)
            .filter(excessMillis -> excessMillis < unassignedMillis)
            .sum();
    if (totalMillis == 0 || totalMillis < unassignedMillis - MATCH_TOLERANCE_MILLIS) {
      return;
    }
    boolean isExact = totalMillis <= unassignedMillis + MATCH_TOLERANCE_MILLIS;
    for (Span span : spans) {
      if (span.isMeasured) {
        distributeStep(span.gaps, Math.min(unassignedMillis, span.getUnassignedExcessMillis()));
      } else if (!isExact) {
        findFirstGap(span.gaps, unassignedMillis)
            .ifPresent(gap -> addForwardStep(gap, unassignedMillis));
      }
    }
  }

  /**
   * Positions the forward step that {@code backward} undid, or that undid it. An observed excess of
   * similar size is the better measurement, since a pause or the time between two readings can hide
   * a part of a backward step.
   */
  private void balanceBackwardStep(Gap backward) {
    long stepMillis = Math.min(unassignedMillis, backward.backwardStepMillis);
    Optional<Gap> correction =
        findFirstGap(
            startsSlowBoot(backward) ? listGapsBeforeNextReboot(backward) : List.of(), stepMillis);
    if (correction.isPresent()) {
      addForwardStep(correction.get(), stepMillis);
      return;
    }
    for (Span span : spans) {
      long hiddenMillis = span.getUnassignedExcessMillis() - stepMillis;
      if (hiddenMillis > 0
          && hiddenMillis <= stepMillis
          && stepMillis == backward.backwardStepMillis
          && canMeasureStep(span, backward)
          && findFirstGap(span.gaps, stepMillis + hiddenMillis).isPresent()) {
        enlargeBackwardStep(backward, hiddenMillis);
        distributeStep(span.gaps, stepMillis + hiddenMillis);
        return;
      }
    }
    findFirstGap(listGapsAfterEarlierCorrection(backward), stepMillis)
        .ifPresentOrElse(
            gap -> addForwardStep(gap, stepMillis), () -> assignToFirstGap(stepMillis));
  }

  /** Returns whether a boot's first reading, after {@code gap}, is dated before the first check. */
  private boolean startsSlowBoot(Gap gap) {
    long elapsedMillis =
        gaps.subList(0, gaps.indexOf(gap) + 1).stream().mapToLong(item -> item.wallMillis).sum();
    return startErrorMillis + elapsedMillis < -MAX_SKEW_MILLIS
        && spans.stream().anyMatch(span -> !span.isMeasured && span.getLastGap().equals(gap));
  }

  /** Returns the unmeasured gaps between {@code gap}, which ends a span, and the next boot. */
  private List<Gap> listGapsBeforeNextReboot(Gap gap) {
    return spans.stream()
        .dropWhile(span -> !span.getLastGap().equals(gap))
        .skip(1)
        .filter(span -> !span.isMeasured || span.getUnassignedExcessMillis() > 0)
        .findFirst()
        .filter(span -> !span.isMeasured)
        .map(span -> span.gaps)
        .orElse(List.of());
  }

  /**
   * Returns the gaps of the reboots between {@code backward} and the previous backward step. If
   * each of two boots has such a step, each had an error of its own, and the errors do not add up.
   */
  private List<Gap> listGapsAfterEarlierCorrection(Gap backward) {
    List<Gap> candidates = new ArrayList<>();
    boolean hasEarlierStep = false;
    for (Span span : spans) {
      for (Gap gap : span.gaps) {
        // The last gap of a reboot runs backward also if the boot has a slow clock.
        boolean isCorrection =
            gap.backwardStepMillis > MAX_SKEW_MILLIS
                && (span.isMeasured || !gap.equals(span.getLastGap()));
        if (gap.equals(backward)) {
          return isCorrection && hasEarlierStep ? candidates : List.of();
        } else if (gap.backwardStepMillis > MAX_SKEW_MILLIS) {
          hasEarlierStep = isCorrection;
          candidates.clear();
        } else if (!span.isMeasured && gap.equals(span.getLastGap())) {
          candidates.add(gap);
        }
      }
    }
    return List.of();
  }

  /** A later excess does not enlarge a measured step, which would move slow edits too far. */
  private boolean canMeasureStep(Span span, Gap backward) {
    return !span.gaps.contains(backward)
        && (!backward.isMeasured || gaps.indexOf(span.getLastGap()) < gaps.indexOf(backward));
  }

  /** A regression understates the error that it ended by the time between its two readings. */
  private void roundUpUnmeasuredErrors() {
    long errorMillis = startErrorMillis;
    Gap forward = null;
    for (Gap gap : gaps) {
      long stepMillis = gap.backwardStepMillis;
      boolean reducesError =
          errorMillis > MAX_SKEW_MILLIS && errorMillis - stepMillis >= -MAX_SKEW_MILLIS;
      if (forward != null
          && reducesError
          && !gap.isMeasured
          && stepMillis >= ClockSample.MIN_STEP_MILLIS) {
        long marginMillis =
            Math.min(roundUpError(stepMillis) - stepMillis, forward.getCapacityMillis());
        enlargeBackwardStep(gap, marginMillis);
        addForwardStep(forward, marginMillis);
      }
      errorMillis += gap.forwardStepMillis - stepMillis;
      forward = gap.forwardStepMillis > 0 ? gap : forward;
    }
  }

  /** A wrong time zone or date is wrong by whole hours, and a wrong entry by whole minutes. */
  private static long roundUpError(long errorMillis) {

    long unitMillis = errorMillis > HOUR_MILLIS / 2 ? HOUR_MILLIS : MINUTE_MILLIS;
    return Math.max(MAX_SKEW_MILLIS, -Math.floorDiv(-errorMillis, unitMillis) * unitMillis);
  }

  private void assignToFirstGap(long stepMillis) {
    findFirstSpan(stepMillis).ifPresent(span -> distributeStep(span.gaps, stepMillis));
  }

  /** Uses the first candidate that can contain the step, or else the fewest that together can. */
  private void distributeStep(List<Gap> candidates, long stepMillis) {
    long capacityMillis = candidates.stream().mapToLong(Gap::getCapacityMillis).sum();
    if (stepMillis <= 0 || !canContain(capacityMillis, stepMillis)) {
      return;
    }
    List<Gap> largestFirst = new ArrayList<>(candidates);
    largestFirst.sort(Comparator.comparingLong(gap -> -gap.getCapacityMillis()));
    List<Gap> selected = new ArrayList<>(findFirstGap(candidates, stepMillis).stream().toList());
    for (long millis = selected.isEmpty() ? 0 : stepMillis; !canContain(millis, stepMillis); ) {
      Gap gap = largestFirst.get(selected.size());
      selected.add(gap);
      millis += gap.getCapacityMillis();
    }
    long remainingMillis = stepMillis;
    Gap largest = selected.get(0);
    long surplusMillis = stepMillis - largest.getCapacityMillis();
    if (selected.size() > 1 && surplusMillis < stepMillis / Gap.MAGNITUDE_RATIO) {
      // The surplus is a second step, and the size of the first says nothing about it.
      long unassignedBeforeMillis = unassignedMillis;
      distributeStep(
          candidates.stream().filter(gap -> !gap.equals(largest)).toList(), surplusMillis);
      addForwardStep(largest, stepMillis - (unassignedBeforeMillis - unassignedMillis));
      return;
    }
    selected.sort(Comparator.comparingLong(gap -> gap.sequence));
    for (Gap gap : selected.subList(0, selected.size() - 1)) {
      remainingMillis -= gap.getCapacityMillis();
      addForwardStep(gap, gap.getCapacityMillis());
    }
    addForwardStep(selected.get(selected.size() - 1), remainingMillis);
  }

  private void addForwardStep(Gap gap, long stepMillis) {
    gap.forwardStepMillis += stepMillis;
    unassignedMillis -= stepMillis;
  }

  private void enlargeBackwardStep(Gap gap, long increaseMillis) {
    gap.backwardStepMillis += increaseMillis;
    gap.isMeasured = true;
    unassignedMillis += increaseMillis;
  }

  private boolean hasUnmeasuredSpan() {
    return spans.stream().anyMatch(span -> !span.isMeasured);
  }

  /** Returns the first span with one gap that can contain a forward step of {@code stepMillis}. */
  private Optional<Span> findFirstSpan(long stepMillis) {
    return spans.stream()
        .filter(span -> findFirstGap(span.gaps, stepMillis).isPresent())
        .filter(
            span -> !span.isMeasured || canContain(span.getUnassignedExcessMillis(), stepMillis))
        .findFirst();
  }

  private static Optional<Gap> findFirstGap(List<Gap> candidates, long stepMillis) {
    return stepMillis <= 0
        ? Optional.empty()
        : candidates.stream()
            .filter(gap -> canContain(gap.getCapacityMillis(), stepMillis))
            .findFirst();
  }

  private Optional<Gap> findLastGap(Predicate<Gap> condition) {
    return gaps.stream().filter(condition).reduce((earlier, later) -> later);
  }

  /** A size that comes from a refusal includes the round trip, so it gets a tolerance. */
  private static boolean canContain(long capacityMillis, long stepMillis) {
    return capacityMillis + (stepMillis > MAX_SKEW_MILLIS ? MATCH_TOLERANCE_MILLIS : 0)
        >= stepMillis;
  }
}
