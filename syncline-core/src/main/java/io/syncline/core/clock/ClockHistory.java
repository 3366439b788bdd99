package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import io.syncline.core.clock.ClockEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Infers the wall clock's error at each unsealed edit. It collects the readings of the clock,
 * discards the refusals that a later check disproves, and has {@link AnchorSolver} date the edits
 * between each two remaining checks.
 */
public final class ClockHistory {
  /** 2020-01-01. It replaces the first check for a site that has had none. */
  private static final long MIN_PLAUSIBLE_MILLIS = 1_577_836_800_000L;

  private final List<Span> spans = new ArrayList<>();
  private List<Gap> gaps = new ArrayList<>();
  private long previousWallMillis = MIN_PLAUSIBLE_MILLIS;
  private boolean isAfterEvent = true;
  private @Nullable ClockEvent lastAcceptance;

  /** Adds the wall time of the edit at {@code sequence}. Edits and events are added in order. */
  public void addEditTime(long sequence, long wallMillis) {
    long gapMillis = wallMillis - previousWallMillis;
    if (isAfterEvent || gapMillis < 0 || gapMillis >= ClockSample.MIN_STEP_MILLIS) {
      gaps.add(new Gap(sequence - 1, gapMillis));
    }
    previousWallMillis = wallMillis;
    isAfterEvent = false;
  }

  public void addEvent(ClockEvent event) {
    gaps.add(new Gap(event.sequence(), event.sample().wallMillis() - previousWallMillis));
    OptionalLong stepMillis =
        spans.isEmpty()
            ? OptionalLong.empty()
            : spans.get(spans.size() - 1).end.sample().measureStep(event.sample());
    spans.add(new Span(gaps, confirmByUptime(event), stepMillis));
    lastAcceptance = event.kind() == Kind.ACCEPTANCE ? event : lastAcceptance;
    gaps = new ArrayList<>();
    previousWallMillis = event.sample().wallMillis();
    isAfterEvent = true;
  }

  /** Returns whether the uptime shows no error at {@code refusal}, but a sleep can contain it. */
  private boolean canHaveResumedFast(ClockEvent refusal) {
    return lastAcceptance != null
        && lastAcceptance.predictsNoError(refusal.sample())
        && MachineState.canGainInSleep(
            refusal.offsetMillis(), lastAcceptance.measureSleep(refusal));
  }

  /**
   * If this site's own uptime has measured an offset, an unconfirmed refusal counts exactly if it
   * has the same one. Otherwise it does not count if it is dated before {@link #lastAcceptance}.
   */
  private ClockEvent confirmByUptime(ClockEvent event) {
    if (!event.kind().isUnconfirmed() || lastAcceptance == null) {
      return event;
    }
    OptionalLong predictedMillis = lastAcceptance.predictOffset(event.sample());
    if ((predictedMillis.isEmpty() || canHaveResumedFast(event))
        && !isDatedAfter(lastAcceptance, event)) {
      return event;
    }
    boolean isConfirmed =
        predictedMillis.stream()
            .anyMatch(
                millis ->
                    Math.abs(millis - event.offsetMillis()) <= StepSolver.MATCH_TOLERANCE_MILLIS);
    return event.withResult(
        isConfirmed ? Kind.CONFIRMED_REFUSAL : Kind.UNCONFIRMED_REFUSAL, event.offsetMillis());
  }

  /**
   * Returns corrections in sequence order; the last one covers all remaining sequences. Call it
   * once, after adding an event that follows every edit.
   */
  public List<ClockCorrection> computeCorrections() {
    CorrectionList corrections = new CorrectionList();
    ClockEvent previousCheck = null;
    int startIndex = 0;
    for (int index = 0; index < spans.size(); index++) {
      if (index == spans.size() - 1 || isValidCheck(index, previousCheck)) {
        List<Span> checked = spans.subList(startIndex, index + 1);
        corrections.addRanges(solveInterval(previousCheck, checked), Long.MAX_VALUE);
        previousCheck = spans.get(index).end;
        startIndex = index + 1;
      }
    }
    corrections.addRange(Long.MAX_VALUE, 0);
    return corrections.toList();
  }

  /** Dates the edits in the spans {@code checked}, which only real checks bound. */
  private static List<ClockCorrection> solveInterval(
      @Nullable ClockEvent startCheck, List<Span> checked) {
    List<ClockCorrection> corrections = new ArrayList<>();
    ClockEvent check = startCheck;
    boolean isStartInferred = false;
    for (List<Span> paired :
        startCheck == null ? List.of(checked) : StepPairing.pairSteps(startCheck, checked)) {
      boolean isEstimate = isStartInferred || paired.stream().anyMatch(span -> span.isInferred);
      for (List<Span> interval :
          check == null ? List.of(paired) : DerivedChecks.splitInterval(check, paired)) {
        for (ClockCorrection item : new AnchorSolver(interval, check).computeCorrections()) {
          corrections.add(
              isEstimate ? new ClockCorrection(item.lastSequence(), item.errorMillis()) : item);
        }
        check = interval.get(interval.size() - 1).end;
      }
      isStartInferred = true;
    }
    return corrections;
  }

  /**
   * A refusal came from a wrong depot if it is dated after the next passed check, or if the clock
   * passed that check without having moved. Where no uptime shows the latter, a refusal dated
   * before {@code previousCheck} does.
   */
  private boolean isValidCheck(int spanIndex, @Nullable ClockEvent previousCheck) {
    ClockEvent check = spans.get(spanIndex).end;
    if (!check.isRefusal()) {
      return check.kind() == Kind.ACCEPTANCE;
    }
    long stepMillis = 0;
    boolean isMeasured = true;
    for (Span span : spans.subList(spanIndex + 1, spans.size())) {
      stepMillis += span.observedStepMillis;
      isMeasured &= span.isMeasured;
      if (span.end.kind() == Kind.ACCEPTANCE) {
        long changeMillis = Math.abs(check.offsetMillis() - span.end.offsetMillis());
        boolean isUnmoved =
            stepMillis + Math.abs(check.measureSlew(span.end))
                    <= Math.min(MAX_SKEW_MILLIS, changeMillis / 2)
                && (isMeasured || (previousCheck != null && isDatedAfter(previousCheck, check)));
        boolean isEndedBySleep =
            previousCheck != null
                && check.canSleepEndError(span.end)
                && isOffsetPredicted(previousCheck, check);
        return (!isUnmoved || isEndedBySleep || isSlewed(previousCheck, check, span.end))
            && !isDatedAfter(check, span.end);
      }
    }
    return true;
  }

  /**
   * Returns whether slewing explains that a clock passed {@code acceptance} without a step. A depot
   * that was paused refuses a correct clock with the same readings. So the uptime since {@code
   * previousCheck} must show the error too, or after a reboot the refusal must be undisputed.
   */
  private static boolean isSlewed(
      @Nullable ClockEvent previousCheck, ClockEvent refusal, ClockEvent acceptance) {
    return previousCheck != null
        && (previousCheck.predictOffset(refusal.sample()).isPresent()
            ? isOffsetPredicted(previousCheck, refusal)
            : refusal.kind().isUndisputed() && refusal.offsetMillis() > 0)
        && !isDatedAfter(previousCheck, refusal)
        && ClockSample.canSlew(
            refusal.offsetMillis() - acceptance.offsetMillis(),
            acceptance.getDepotMillis() - refusal.getDepotMillis());
  }

  /** Slewing can have removed a part of the predicted offset before {@code refusal}. */
  private static boolean isOffsetPredicted(ClockEvent previousCheck, ClockEvent refusal) {
    long elapsedMillis = refusal.getDepotMillis() - previousCheck.getDepotMillis();
    return previousCheck.predictOffset(refusal.sample()).stream()
        .map(predictedMillis -> predictedMillis - refusal.offsetMillis())
        .anyMatch(
            removedMillis ->
                Math.abs(removedMillis) <= MAX_SKEW_MILLIS
                    || (Long.signum(removedMillis) == Long.signum(refusal.offsetMillis())
                        && ClockSample.canSlew(removedMillis, elapsedMillis)));
  }

  private static boolean isDatedAfter(ClockEvent check, ClockEvent other) {
    return check.getDepotMillis() > other.getDepotMillis() + MAX_SKEW_MILLIS;
  }
}
