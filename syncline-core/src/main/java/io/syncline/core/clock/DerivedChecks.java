package io.syncline.core.clock;

import static io.syncline.core.time.Clock.MAX_SKEW_MILLIS;

import io.syncline.core.clock.ClockEvent.Kind;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns an anchor into a check where the machine has measured the error itself: as that of the
 * previous check, plus the steps against the uptime, plus the slewing. The solvers then date the
 * edits around it as if a depot had answered there.
 *
 * <p>A pause of a virtual machine reads like a forward step. So such a step is a measurement only
 * on a physical machine, or if the next check of the same boot confirms the sum.
 */
final class DerivedChecks {
  /** The precision of an error during slewing, which bounds the number of corrections. */
  private static final long MIN_CHANGE_MILLIS = 60_000;

  private DerivedChecks() {}

  /** Splits {@code spans}, which follow {@code check}, after each derived check. */
  static List<List<Span>> splitInterval(ClockEvent check, List<Span> spans) {
    List<Span> bootSpans = spans.stream().takeWhile(span -> span.isMeasured).toList();
    ClockEvent end = spans.get(spans.size() - 1).end;
    boolean hasReboot = bootSpans.size() < spans.size();
    boolean isSumChecked = !hasReboot && end.isCheck();
    if (isSumChecked && !isSlewConfirmed(check, spans, end)) {
      return List.of(spans);
    }
    boolean hasNoPause =
        isSumChecked
            || (hasReboot && bootSpans.stream().anyMatch(span -> span.end.machine().isPhysical()));
    List<List<Span>> intervals = new ArrayList<>();
    int startIndex = 0;
    long steppedErrorMillis = check.getErrorMillis();
    long previousErrorMillis = steppedErrorMillis;
    for (int index = 0; index < Math.min(bootSpans.size(), spans.size() - 1); index++) {
      Span span = spans.get(index);
      if (span.netStepMillis > MIN_CHANGE_MILLIS && !hasNoPause) {
        break;
      }
      steppedErrorMillis += span.netStepMillis;
      long slewMillis = check.measureSlew(span.end);
      long errorMillis = steppedErrorMillis + slewMillis;
      // Only a depot's measurement moves an edit forward.
      if ((hasNoPause || slewMillis != 0)
          && errorMillis >= -MAX_SKEW_MILLIS
          && Math.abs(errorMillis - previousErrorMillis) >= MIN_CHANGE_MILLIS) {
        span.end =
            span.end.withResult(
                errorMillis > MAX_SKEW_MILLIS ? Kind.REFUSAL : Kind.ACCEPTANCE, errorMillis);
        intervals.add(spans.subList(startIndex, index + 1));
        startIndex = index + 1;
        previousErrorMillis = errorMillis;
      }
    }
    intervals.add(spans.subList(startIndex, spans.size()));
    return intervals;
  }

  private static boolean isSlewConfirmed(ClockEvent check, List<Span> spans, ClockEvent end) {
    long slewMillis = check.measureSlew(end);
    long stepMillis = spans.stream().mapToLong(span -> span.netStepMillis).sum();
    return slewMillis != 0
        && Math.abs(check.offsetMillis() + stepMillis + slewMillis - end.offsetMillis())
            <= MAX_SKEW_MILLIS;
  }
}
