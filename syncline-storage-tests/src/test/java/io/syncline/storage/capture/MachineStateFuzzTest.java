package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Generates errors that the uptime alone does not measure, while the driver runs. The invariant: no
 * edit is dated more than the accepted skew from its true time, and a right one never moves.
 */
class MachineStateFuzzTest extends RestampingTestBase {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 100);

  private final List<Long> errorMillis = new ArrayList<>();

  @Test
  void removesForwardStepsOfPhysicalMachineThatARebootEnds() {
    clock.setPhysical(true);
    checkHistories(
        random -> {
          for (int count = random.nextInt(1, 5); count > 0; count--) {
            clock.setError(random.nextInt(4) == 0 ? 0 : drawError(random));
            commitEdits(random);
            if (clock.getError() > 0 && random.nextInt(4) == 0) {
              outbox.recordClockRefusal(clock.getError(), true);
            }
          }
          rebootWithRightClock(random);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsSlewingAtAnyTimeAndRate(boolean isRefused) {
    clock.enableRawClock();
    clock.setPhysical(!isRefused);
    checkHistories(
        random -> {
          clock.setError(drawError(random));
          if (isRefused) {
            outbox.recordProvisionalRefusal(clock.getError(), Kind.CONFIRMED_REFUSAL, null);
          }
          commitEdits(random);
          while (clock.getError() > 0) {
            long slewMillis = Math.min(clock.getError(), random.nextLong(2, 90) * MINUTE);
            clock.advanceTime(slewMillis * random.nextInt(12, 40));
            clock.slewClock(-slewMillis);
            commitEdits(random);
          }
          if (random.nextBoolean()) {
            rebootWithRightClock(random);
          }
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFIRMED_REFUSAL", "UNDISPUTED_REFUSAL"})
  void movesOnlyEditsAfterTheSleepThatGainedARefusedError(Kind kind) {
    checkHistories(
        random -> {
          clock.sleepMachine(random.nextLong(DAY), drawError(random));
          commitEdits(random);
          outbox.recordProvisionalRefusal(clock.getError(), kind, null);
          commitEdits(random);
          if (random.nextBoolean()) {
            rebootWithRightClock(random);
          }
          clock.setError(0);
        });
  }

  /** A device that was refused for the previous time has it for a while after the fleet's step. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void datesEachEditByTheFleetsTimeWhenTheFleetStepsBack(boolean isRefused, boolean isAnchored) {
    sealEdits();
    List<Long> expectedMillis = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      commitEditAfter(3 * HOUR, isAnchored);
      expectedMillis.add(clock.getEpochMillis());
    }
    clock.advanceTime(HOUR);
    FleetStep step = new FleetStep(-2 * HOUR, clock.getEpochMillis());
    if (isRefused) {
      outbox.recordProvisionalRefusal(2 * HOUR, Kind.CONFIRMED_REFUSAL, null);
      commitEditAfter(3 * HOUR, isAnchored);
      expectedMillis.add(clock.getEpochMillis() - 2 * HOUR);
    }
    clock.setError(-2 * HOUR);
    outbox.recordClockAccepted(0, step);

    assertThat(sealEdits()).isEqualTo(expectedMillis);
  }

  @Test
  void keepsEditsAfterForwardStepThatTheFleetHasMadeToo() {
    clock.setPhysical(true);
    sealEdits();
    FleetStep step = new FleetStep(2 * HOUR, clock.getEpochMillis());
    clock.setError(2 * HOUR);
    commitEditAfter(HOUR, /* isAnchored= */ true);
    clock.advanceTime(DAY);
    rebootMachine();
    outbox.recordClockAccepted(0, step);

    assertThat(sealEdits()).containsExactly(trueMillis.get(0) + 2 * HOUR);
  }

  private void checkHistories(Consumer<Random> history) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      trueMillis.clear();
      errorMillis.clear();
      rebootWithRightClock(random);
      outbox.recordClockAccepted(0);
      commitEdits(random);
      history.accept(random);
      commitEdits(random);

      List<Long> stampedMillis = sealEdits();
      for (int index = 0; index < trueMillis.size(); index++) {
        assertThat(Math.abs(stampedMillis.get(index) - trueMillis.get(index)))
            .as("seed=%d, index=%d, errorMillis=%s", seed, index, errorMillis)
            .isLessThanOrEqualTo(errorMillis.get(index) == 0 ? 0 : Clock.MAX_SKEW_MILLIS);
      }
    }
  }

  private void commitEdits(Random random) {
    for (int count = random.nextInt(4); count > 0; count--) {
      commitEditAfter(random.nextLong(6 * MINUTE, 6 * HOUR), /* isAnchored= */ true);
    }
  }

  private void commitEditAfter(long delayMillis, boolean isAnchored) {
    clock.advanceTime(delayMillis);
    if (isAnchored) {
      outbox.anchorClock();
    }
    errorMillis.add(clock.getError());
    commitEditAfter(1);
  }

  private void rebootWithRightClock(Random random) {
    clock.advanceTime(random.nextLong(MINUTE, DAY));
    rebootMachine();
    clock.setError(0);
  }

  private static long drawError(Random random) {
    return random.nextLong(10, 300) * MINUTE;
  }
}
