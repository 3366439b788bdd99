package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Generates offline periods in which a step corrects each clock error, while the driver writes.
 *
 * <p>The invariant: an edit under a right clock keeps its time, an edit under a fast clock gains
 * nothing, and no edit moves further than the error. One exception is a limit of docs/clocks.md: a
 * right edit moves back by a fast boot's or resume's error if an earlier boot or sleep, with no
 * step, check or confirmation since, can have begun that error.
 */
class CorrectedClockFuzzTest extends RestampingTestBase {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 150);

  private enum Fault {
    STEP,
    RESUME,
    BOOT,
    DRIFT
  }

  /** The bounds on each edit's timestamp minus its true time. */
  private final List<Long> minOffsetsMillis = new ArrayList<>();

  private final List<Long> maxOffsetsMillis = new ArrayList<>();
  private final List<Long> errorsMillis = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();
  private boolean hasDrifted;

  /** Decides before which edits a time service confirms a right clock; null if it never does. */
  private @Nullable Random serviceRandom;

  /** The first edit after the earliest sleep or boot that no step follows, or -1. */
  private int firstAmbiguousIndex;

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void movesOnlyEditsUnderAnError(boolean isPhysical, boolean hasOneError) {
    clock.setPhysical(isPhysical);
    List<String> violations = new ArrayList<>();
    int exactEditCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      List<Long> stampedMillis = runHistory(new Random(seed), hasOneError);
      for (int index = 0; index < trueMillis.size(); index++) {
        long offsetMillis = stampedMillis.get(index) - trueMillis.get(index);
        exactEditCount += minOffsetsMillis.get(index) == 0 ? 1 : 0;
        // A small step can be a part of an error, so an edit that moves can be off by the drift.
        long toleranceMillis =
            hasDrifted && (errorsMillis.get(index) != 0 || minOffsetsMillis.get(index) != 0)
                ? Clock.MAX_SKEW_MILLIS
                : 0;
        if (offsetMillis < minOffsetsMillis.get(index) - toleranceMillis
            || offsetMillis > maxOffsetsMillis.get(index) + toleranceMillis) {
          violations.add(
              Text.format(
                  "seed=%d, index=%d, offsetMillis=%d, steps=%s",
                  seed, index, offsetMillis, steps));
          break;
        }
      }
    }
    assertThat(exactEditCount).isGreaterThan(3 * SEED_COUNT);
    assertThat(violations.stream().limit(3)).as("violationCount=%d", violations.size()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void movesNoEditBeforeAConfirmation(boolean isPhysical, boolean hasOneError) {
    serviceRandom = new Random(0);
    movesOnlyEditsUnderAnError(isPhysical, hasOneError);
  }

  /** No anchor follows a correction in its boot, so only the edits' times show it. */
  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, 5 * HOUR, -2 * HOUR, -1_000 * DAY})
  void keepsPlainClientsEditsAfterTheCorrectionOfEachBoot(long errorMillis) {
    for (int dayIndex = 0; dayIndex < 4; dayIndex++) {
      clock.advanceTime(20 * HOUR);
      rebootMachine();
      setErrorAndSample(errorMillis);
      clock.advanceTime(2 * MINUTE);
      clock.setError(0);
      commitEditAfter(HOUR);
    }

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, -2 * HOUR})
  void countsRefusalWhoseErrorTheUptimeShowsAndAResumeEnds(long errorMillis) {
    clock.enableRawClock();
    outbox.recordClockAccepted(0);
    commitEdit(5 * HOUR);
    clock.advanceTime(5 * HOUR);
    clock.setError(errorMillis);
    commitEdit(MINUTE);
    outbox.recordProvisionalRefusal(errorMillis, Kind.CONFIRMED_REFUSAL, null);
    clock.sleepMachine(4 * HOUR, -errorMillis);
    commitEdit(MINUTE);
    commitEdit(5 * HOUR);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  /** The confirmation lapses again, and no edit needs the anchor that has it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsALateConfirmationOnlyOfAnUnchangedClock(boolean isStepWrong) {
    clock.setPhysical(true);
    clock.enableRawClock();
    outbox.recordClockAccepted(0);
    clock.sleepMachine(8 * HOUR, isStepWrong ? 0 : -2 * HOUR);
    clock.setError(isStepWrong ? 2 * HOUR : 0);
    commitEdit(MINUTE);
    clock.advanceTime(5 * HOUR);
    clock.synchronizeClock();
    outbox.anchorClock();
    clock.setError(0);
    for (int index = 0; index < 3; index++) {
      clock.advanceTime(5 * HOUR);
      outbox.anchorClock();
    }
    commitEdit(MINUTE);
    clock.advanceTime(12 * HOUR);
    rebootMachine();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void takesNoStepOfTheFleetForTheCorrectionOfAResume() {
    outbox.recordClockAccepted(0);
    commitEdit(HOUR);
    clock.advanceTime(HOUR);
    FleetStep step = new FleetStep(-2 * HOUR, clock.getEpochMillis());
    commitEdit(3 * HOUR);
    clock.sleepMachine(12 * HOUR, 0);
    clock.setError(-2 * HOUR);
    outbox.recordClockAccepted(0, step);

    assertThat(sealEdits()).containsExactly(trueMillis.get(0), trueMillis.get(1) - 2 * HOUR);
  }

  /** With {@code hasOneError}, one fault repeats with one error, as with a wrong hardware clock. */
  private List<Long> runHistory(Random random, boolean hasOneError) {
    List.of(trueMillis, errorsMillis, minOffsetsMillis, maxOffsetsMillis, steps)
        .forEach(List::clear);
    clock.advanceTime(DAY);
    rebootMachine();
    clock.advanceTime(HOUR);
    outbox.recordClockAccepted(0);
    firstAmbiguousIndex = -1;
    hasDrifted = false;
    long errorMillis = drawError(random);
    Fault fault = drawFault(random);
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      commitEdits(random);
      clock.advanceTime(random.nextLong(HOUR, 8 * HOUR));
      switch (random.nextInt(7)) {
        case 0 -> restartWithRightClock(/* isReboot= */ true);
        case 1 -> restartWithRightClock(/* isReboot= */ false);
        case 2 -> runFault(Fault.DRIFT, errorMillis, random);
        default -> runFault(fault, errorMillis, random);
      }
      fault = hasOneError ? fault : drawFault(random);
      errorMillis = hasOneError ? errorMillis : drawError(random);
    }
    commitEdits(random);
    clock.advanceTime(HOUR);
    if (random.nextBoolean()) {
      restartWithRightClock(/* isReboot= */ true);
    }
    return sealEdits();
  }

  private void restartWithRightClock(boolean isReboot) {
    steps.add(isReboot ? "reboot" : "sleep");
    if (isReboot) {
      rebootMachine();
      outbox.anchorClock();
    } else {
      clock.sleepMachine(12 * HOUR, 0);
    }
    markAmbiguousEdits();
  }

  private void markAmbiguousEdits() {
    firstAmbiguousIndex = firstAmbiguousIndex < 0 ? trueMillis.size() : firstAmbiguousIndex;
  }

  private void runFault(Fault fault, long errorMillis, Random random) {
    steps.add(fault + " " + errorMillis / MINUTE);
    switch (fault) {
      case STEP -> clock.setError(errorMillis);
      case RESUME -> clock.sleepMachine(Math.abs(errorMillis) + 12 * HOUR, errorMillis);
      case BOOT -> {
        rebootMachine();
        clock.setError(errorMillis);
      }
      case DRIFT -> {
        hasDrifted = true;
        clock.advanceTime(7 * DAY);
        clock.slewClock(Long.signum(errorMillis) * 2L * MINUTE);
      }
    }
    if (errorMillis > 0
        && firstAmbiguousIndex >= 0
        && fault != Fault.STEP
        && fault != Fault.DRIFT) {
      minOffsetsMillis
          .subList(firstAmbiguousIndex, minOffsetsMillis.size())
          .replaceAll(millis -> millis - errorMillis);
    }
    clock.advanceTime(MINUTE);
    boolean isAnchored = fault == Fault.STEP || random.nextBoolean();
    if (isAnchored) {
      steps.add("anchor");
      outbox.anchorClock();
      if (random.nextBoolean()) {
        commitEdit(MINUTE);
      }
      if (clock.getError() > Clock.MAX_SKEW_MILLIS && random.nextInt(4) == 0) {
        steps.add("refusal");
        outbox.recordProvisionalRefusal(errorMillis, Kind.CONFIRMED_REFUSAL, null);
      }
    }
    clock.advanceTime(MINUTE);
    if (fault == Fault.RESUME && errorMillis < 0) {
      clock.synchronizeClock(); // Any other forward step after a sleep can be a wrong one.
    } else {
      clock.setError(0);
    }
    if (fault == Fault.BOOT && !isAnchored) {
      markAmbiguousEdits(); // It reads like a boot with the right time.
    } else if (fault == Fault.BOOT && errorMillis < 0 && !clock.isPhysicalMachine()) {
      markAmbiguousEdits(); // The correction reads like a pause, which can hide a forward step.
    } else if (fault != Fault.DRIFT) {
      firstAmbiguousIndex = -1;
    }
    commitEdit(random.nextLong(MINUTE, HOUR));
  }

  private void commitEdits(Random random) {
    for (int count = random.nextInt(3); count > 0; count--) {
      commitEdit(random.nextLong(6 * MINUTE, 4 * HOUR));
    }
  }

  /** An edit keeps a tolerated error, and can keep a slow one. */
  private void commitEdit(long delayMillis) {
    if (serviceRandom != null && clock.getError() == 0 && serviceRandom.nextInt(3) == 0) {
      steps.add("confirmation");
      outbox.anchorClock();
      clock.advanceTime(2 * MINUTE);
      clock.confirmClock();
      firstAmbiguousIndex = -1;
    }
    steps.add("edit" + trueMillis.size());
    clock.advanceTime(delayMillis);
    outbox.anchorClock();
    commitEditAfter(1);
    long errorMillis = clock.getError();
    boolean isTolerated = Math.abs(errorMillis) <= Clock.MAX_SKEW_MILLIS;
    errorsMillis.add(errorMillis);
    minOffsetsMillis.add(Math.min(0, errorMillis));
    maxOffsetsMillis.add(isTolerated ? Math.max(0, errorMillis) : 0);
  }

  private static Fault drawFault(Random random) {
    return Fault.values()[random.nextInt(Fault.values().length)];
  }

  private static long drawError(Random random) {
    return random.nextInt(6) == 0
        ? -random.nextLong(30, 1_000) * DAY
        : (random.nextBoolean() ? 1 : -1) * random.nextLong(20, 600) * MINUTE;
  }
}
