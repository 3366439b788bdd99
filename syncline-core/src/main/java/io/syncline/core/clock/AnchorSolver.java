package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Dates the edits between two clock checks by their anchors. An edit takes the error that an {@link
 * AnchorChain} determines exactly. Only the others take the estimate of {@link StepSolver} or
 * {@link SlewSolver}. An error within the accepted skew is never corrected.
 */
final class AnchorSolver {
  private final List<Span> spans;
  private final @Nullable ClockEvent startCheck;
  private final long startErrorMillis;
  private final ClockEvent end;

  /** Takes the check that precedes the first of {@code spans}, or null if there is none. */
  AnchorSolver(List<Span> spans, @Nullable ClockEvent startCheck) {
    this.spans = spans;
    this.startCheck = startCheck;
    startErrorMillis = startCheck == null ? 0 : startCheck.getErrorMillis();
    end = spans.get(spans.size() - 1).end;
  }

  /** Returns the error before each gap. */
  List<ClockCorrection> computeCorrections() {
    boolean isSlewed = SlewSolver.isSlewedInterval(spans, startErrorMillis);
    List<ClockCorrection> estimates =
        isSlewed
            ? SlewSolver.computeCorrections(spans, startErrorMillis)
            : new StepSolver(spans, startErrorMillis).computeCorrections();
    return (isSlewed || !end.isCheck() ? estimates : applyAnchors(estimates.iterator()))
        .stream()
            .map(
                item ->
                    Math.abs(item.errorMillis()) > MAX_SKEW_MILLIS
                        ? item
                        : new ClockCorrection(item.lastSequence(), 0))
            .toList();
  }

  private List<ClockCorrection> applyAnchors(Iterator<ClockCorrection> estimates) {
    Optional<AnchorChain> forward =
        Optional.ofNullable(startCheck)
            .filter(check -> !contradictsEndCheck(check))
            .map(check -> AnchorChain.followForward(check, spans));
    AnchorChain backward = AnchorChain.followBackward(spans);
    List<ClockCorrection> corrections = new ArrayList<>();
    for (Span span : spans) {
      int anchoredGapCount = span.countAnchoredGaps();
      Optional<Long> exactMillis =
          chooseExactError(
              forward.flatMap(chain -> chain.findExactError(span)), backward.findExactError(span));
      long minMillis = backward.findError(span).orElse(Long.MIN_VALUE);
      for (int index = 0; index < span.gaps.size(); index++) {
        ClockCorrection estimate = estimates.next();
        long errorMillis = exactMillis.orElse(Math.max(minMillis, estimate.errorMillis()));
        boolean isMeasured =
            backward.measuresError(span, errorMillis)
                || forward.filter(chain -> chain.measuresError(span, errorMillis)).isPresent();
        corrections.add(
            index < anchoredGapCount
                ? new ClockCorrection(estimate.lastSequence(), errorMillis, isMeasured)
                : estimate);
      }
    }
    return corrections;
  }

  /**
   * Empty also if the two checks give different errors, as after slewing, which no anchor shows.
   */
  private Optional<Long> chooseExactError(
      Optional<Long> forwardMillis, Optional<Long> backwardMillis) {
    if (forwardMillis.isEmpty() || backwardMillis.isEmpty()) {
      return forwardMillis.or(() -> backwardMillis);
    } else if (!AnchorChain.matchesError(forwardMillis.get(), backwardMillis.get())) {
      return Optional.empty();
    }
    return forwardMillis.get() == startErrorMillis ? forwardMillis : backwardMillis;
  }

  /**
   * Returns whether more uptime has passed since {@code check} than the depots' times allow. The
   * fleet's time has then been set back, and the later check counts.
   */
  private boolean contradictsEndCheck(ClockEvent check) {
    long minElapsedMillis =
        spans.stream()
            .filter(span -> span.isMeasured)
            .mapToLong(span -> span.getWallMillis() - span.netStepMillis)
            .sum();
    return check.getDepotMillis() + minElapsedMillis > end.getDepotMillis() + MAX_SKEW_MILLIS;
  }
}
