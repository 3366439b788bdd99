package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Generates histories of steps, reboots, pauses and delayed refusals while the driver or a watcher
 * runs. A <em>period</em> is a time without a step, a pause or a reboot. The invariant: an edit
 * whose period contains a clock check moves by the error of that check, and by nothing else. A move
 * that is listed as measured is exact too.
 */
class ClockAnchorFuzzTest extends RestampingTestBase {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 400);
  private static final long MAX_DELAY_MILLIS = 3_000;

  private record Edit(int periodIndex, long errorMillis) {}

  private final List<Edit> edits = new ArrayList<>();
  private final Set<Integer> checkedPeriodIndexes = new HashSet<>();
  private final List<String> steps = new ArrayList<>();
  private int periodIndex;

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void movesEditOnlyByTheErrorThatACheckOfItsPeriodMeasured(boolean isDriver, boolean hasPauses) {
    int checkedEditCount = 0;
    int measuredSealCount = 0;
    List<String> violations = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Long> stampedMillis = runHistory(new Random(seed), isDriver, hasPauses);
      long previousMillis = 0;
      // A pause that the uptime omits reads like a step, so a measurement can include it.
      boolean isMeasured =
          !hasPauses
              && outbox.listRestampings().stream()
                  .anyMatch(
                      entry -> entry.sealMillis() == clock.getEpochMillis() && entry.isMeasured());
      measuredSealCount += isMeasured ? 1 : 0;
      for (int index = 0; index < edits.size(); index++) {
        Edit edit = edits.get(index);
        boolean isChecked = checkedPeriodIndexes.contains(edit.periodIndex);
        boolean isTolerated = isChecked && Math.abs(edit.errorMillis) <= Clock.MAX_SKEW_MILLIS;
        long expectedMillis = trueMillis.get(index) + (isTolerated ? edit.errorMillis : 0);
        long actualMillis = stampedMillis.get(index);
        boolean isMoved =
            actualMillis != Math.max(previousMillis, trueMillis.get(index) + edit.errorMillis);
        if (isChecked || (isMeasured && isMoved)) {
          checkedEditCount++;
          // Timestamps also increase in commit order.
          if (actualMillis < expectedMillis - (isTolerated ? 0 : MAX_DELAY_MILLIS)
              || actualMillis > Math.max(expectedMillis, previousMillis)) {
            violations.add(
                Text.format(
                    "seed=%d, index=%d, differenceMillis=%d, steps=%s",
                    seed, index, actualMillis - expectedMillis, steps));
          }
        }
        previousMillis = actualMillis;
      }
    }
    assertThat(checkedEditCount).isGreaterThan(SEED_COUNT);
    assertThat(measuredSealCount).isGreaterThanOrEqualTo(hasPauses ? 0 : SEED_COUNT / 10);
    assertThat(violations.stream().limit(3))
        .as("violationCount=%d, checkedEditCount=%d", violations.size(), checkedEditCount)
        .isEmpty();
  }

  /** Steps that cancel contain no pause, whatever errors the next boot has. */
  @Test
  void removesEveryErrorBetweenTwoAnchorsThatAgreeWithACheck() {
    for (int seed = 0; seed < SEED_COUNT / 4; seed++) {
      Random random = new Random(seed);
      trueMillis.clear();
      outbox.recordClockAccepted(0);
      for (int remainingCount = random.nextInt(1, 5); remainingCount >= 0; remainingCount--) {
        clock.advanceTime(random.nextLong(DAY));
        clock.setError(remainingCount == 0 ? 0 : random.nextLong(-3, 4) * HOUR);
        commitObservedEdit(/* isDriver= */ true);
      }
      clock.advanceTime(random.nextLong(DAY));
      rebootMachine();
      clock.setError(drawError(random));
      refuseWrongClock(0);
      clock.setError(0);

      assertThat(sealEdits()).as("seed=%d", seed).isEqualTo(trueMillis);
    }
  }

  private List<Long> runHistory(Random random, boolean isDriver, boolean hasPauses) {
    trueMillis.clear();
    edits.clear();
    steps.clear();
    clock.advanceTime(35 * DAY); // Exceeds every timestamp of the previous history.
    outbox.recordClockAccepted(0);
    checkedPeriodIndexes.add(periodIndex);
    for (int stepIndex = 0; stepIndex < 14; stepIndex++) {
      clock.advanceTime(random.nextLong(random.nextBoolean() ? 2 * MINUTE : DAY));
      switch (random.nextInt(9)) {
        case 0, 1 -> startPeriod("step", drawError(random));
        case 2 -> {
          rebootMachine();
          startPeriod("reboot", random.nextBoolean() ? clock.getError() : drawError(random));
        }
        case 3, 4 -> refuseWrongClock(random.nextLong(MAX_DELAY_MILLIS));
        case 5 -> {
          if (hasPauses) {
            clock.suspendMachine(random.nextLong(DAY));
            startPeriod("pause", clock.getError());
          }
        }
        default -> commitObservedEdit(isDriver);
      }
    }
    clock.advanceTime(random.nextLong(DAY));
    startPeriod("step", 0);
    return sealEdits();
  }

  private void startPeriod(String cause, long errorMillis) {
    steps.add(cause + " " + errorMillis);
    clock.setError(errorMillis);
    periodIndex++;
  }

  private void refuseWrongClock(long delayMillis) {
    if (Math.abs(clock.getError()) > Clock.MAX_SKEW_MILLIS) {
      steps.add("refusal");
      outbox.recordClockRefusal(clock.getError() + delayMillis, true);
      checkedPeriodIndexes.add(periodIndex);
    }
  }

  /** The driver reads the clocks before a write, and a watcher at the heartbeats around it. */
  private void commitObservedEdit(boolean isDriver) {
    steps.add("edit");
    edits.add(new Edit(periodIndex, clock.getError()));
    if (isDriver) {
      outbox.anchorClock();
      commitEditAfter(1);
    } else {
      outbox.recordClockSample();
      commitEditAfter(1);
      outbox.recordClockSample();
    }
  }

  /** Returns whole minutes, because no reading shows a step of under a second. */
  private static long drawError(Random random) {
    long sign = random.nextInt(3) == 0 ? -1 : 1;
    return switch (random.nextInt(6)) {
      case 0, 1 -> 0;
      case 2 -> sign * 2 * HOUR;
      case 3 -> sign * random.nextLong(4, 7) * MINUTE;
      default ->
          sign * MINUTE * random.nextLong((random.nextBoolean() ? 3 * HOUR : 30 * DAY) / MINUTE);
    };
  }
}
