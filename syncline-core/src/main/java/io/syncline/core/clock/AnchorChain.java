package io.syncline.core.clock;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The errors that one clock check and the uptime give the anchors of the same boot. Each anchor is
 * identified by the span that it starts.
 *
 * <p>The uptime of a paused virtual machine omits time, which reads like a forward step. So an
 * error is <em>exact</em> only up to the farthest anchor that has the check's error or none: steps
 * that cancel contain no pause.
 */
final class AnchorChain {
  private final ClockEvent check;
  private final Map<Span, Long> errorsBySpan = new HashMap<>();
  private final Set<Span> exactSpans = new HashSet<>();
  private final List<Span> pendingSpans = new ArrayList<>();

  private AnchorChain(ClockEvent check) {
    this.check = check;
  }

  /** Follows the uptime from {@code check}, which precedes {@code spans}, to the next reboot. */
  static AnchorChain followForward(ClockEvent check, List<Span> spans) {
    AnchorChain chain = new AnchorChain(check);
    long errorMillis = check.getErrorMillis();
    for (Span span : spans) {
      chain.addAnchor(span, errorMillis);
      if (!span.isMeasured) {
        break;
      }
      errorMillis += span.netStepMillis;
    }
    return chain;
  }

  /** Follows the uptime from the check that ends {@code spans} to the previous reboot. */
  static AnchorChain followBackward(List<Span> spans) {
    AnchorChain chain = new AnchorChain(spans.get(spans.size() - 1).end);
    long errorMillis = chain.check.getErrorMillis();
    for (int index = spans.size() - 1; index >= 0 && spans.get(index).isMeasured; index--) {
      errorMillis -= spans.get(index).netStepMillis;
      chain.addAnchor(spans.get(index), errorMillis);
    }
    return chain;
  }

  /** Returns the error without pauses: an upper bound going forward, and a lower one going back. */
  Optional<Long> findError(Span span) {
    return Optional.ofNullable(errorsBySpan.get(span));
  }

  Optional<Long> findExactError(Span span) {
    return findError(span).filter(unused -> exactSpans.contains(span));
  }

  /** A refusal that nothing has confirmed counts, but is no measurement. */
  boolean measuresError(Span span, long errorMillis) {
    return !check.kind().isUnconfirmed()
        && findError(span).filter(millis -> matchesError(millis, errorMillis)).isPresent();
  }

  static boolean matchesError(long firstMillis, long secondMillis) {
    return Math.abs(firstMillis - secondMillis) <= StepSolver.MATCH_TOLERANCE_MILLIS;
  }

  private void addAnchor(Span span, long errorMillis) {
    errorsBySpan.put(span, errorMillis);
    pendingSpans.add(span);
    if (Math.abs(errorMillis - check.getErrorMillis()) < ClockSample.MIN_STEP_MILLIS
        || (check.isRefusal() && matchesError(errorMillis, 0))) {
      exactSpans.addAll(pendingSpans);
      pendingSpans.clear();
    }
  }
}
