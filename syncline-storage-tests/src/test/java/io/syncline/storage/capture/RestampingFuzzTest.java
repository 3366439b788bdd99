package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Seeded histories of clock errors, sleeps and restarts. */
class RestampingFuzzTest extends RestampingTestBase {
  /** Every error here is observed, by a sample or by a refusal before the process restarts. */
  @Test
  void neverStampsEditAfterItsTrueTimeInRandomHistories() {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      trueMillis.clear();
      outbox.recordClockSample();
      for (int step = 0; step < 12; step++) {
        clock.advanceTime(random.nextLong(3 * HOUR));
        switch (random.nextInt(6)) {
          case 0 -> clock.setError(random.nextBoolean() ? 0 : 10 * MINUTE + random.nextLong(DAY));
          case 1 -> clock.suspendMachine(random.nextLong(DAY));
          case 2 -> {
            if (clock.getError() > 0) {
              outbox.recordClockRefusal(clock.getError(), true);
            }
          }
          default -> commitEdit();
        }
        outbox.recordClockSample();
      }
      clock.setError(0);
      assertNoEditIsLate(sealEdits(), "seed=" + seed);
    }
  }

  /** The error begins with a step or a boot, and slewing pauses at random. */
  @Test
  void neverStampsEditAfterItsTrueTimeWhenSlewingIsIntermittent() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      trueMillis.clear();
      clock.advanceTime(DAY);
      if (random.nextBoolean()) {
        rebootMachine();
      }
      clock.setError(10 * MINUTE + random.nextLong(3 * HOUR));
      commitEdit();
      outbox.recordProvisionalRefusal(
          clock.getError(),
          random.nextBoolean() ? Kind.CONFIRMED_REFUSAL : Kind.UNDISPUTED_REFUSAL,
          null);
      while (clock.getError() > 0) {
        long elapsedMillis = random.nextLong(12 * HOUR);
        clock.advanceTime(elapsedMillis);
        clock.slewClock(random.nextBoolean() ? 0 : -Math.min(clock.getError(), elapsedMillis / 12));
        commitEdit();
      }
      assertNoEditIsLate(sealEdits(), "seed=" + seed);
    }
  }

  /** Every error begins between two samples; the last one ends while no process runs. */
  @Test
  void neverStampsEditAfterItsTrueTimeWhenErrorsChangeDuringSleep() {
    clock.enableUptime();
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      trueMillis.clear();
      for (int step = 0; step < 8; step++) {
        clock.suspendMachine(random.nextLong(DAY));
        if (random.nextInt(3) == 0) {
          outbox.recordClockSample();
          clock.suspendMachine(random.nextBoolean() ? clock.getError() : random.nextLong(DAY));
          setErrorAndSample(random.nextBoolean() ? 0 : HOUR * (1 + random.nextInt(4)));
        } else {
          commitEdit();
        }
      }
      restartProcess();
      clock.setError(0);
      clock.advanceTime(random.nextLong(8 * HOUR));
      assertNoEditIsLate(sealEdits(), "seed=" + seed);
    }
  }

  /** Fast and slow periods and tolerated errors, which stay, all between samples, with restarts. */
  @Test
  void removesExactlyTheRefusableErrorsWhenUptimeMeasuresEachStep() {
    clock.enableUptime();
    sealEdits();
    long lastMillis = 0;
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      List<Long> expectedMillis = new ArrayList<>();
      for (int step = 0; step < 12; step++) {
        clock.advanceTime(random.nextLong(3 * HOUR));
        outbox.recordClockSample();
        long errorMillis = 6 * MINUTE + random.nextLong(random.nextBoolean() ? HOUR : 400 * DAY);
        switch (random.nextInt(8)) {
          case 0 -> setErrorAndSample(random.nextBoolean() ? errorMillis : -errorMillis);
          case 1 -> setErrorAndSample(random.nextInt(3) * 2L * MINUTE);
          case 2 -> restartProcess();
          case 3 -> {
            if (Math.abs(clock.getError()) > 5 * MINUTE) {
              outbox.recordClockRefusal(clock.getError(), true);
            }
          }
          default -> {
            commitEdit();
            long toleratedMillis = Math.abs(clock.getError()) <= 5 * MINUTE ? clock.getError() : 0;
            lastMillis = Math.max(lastMillis, clock.getTrueMillis() + toleratedMillis);
            expectedMillis.add(lastMillis);
          }
        }
      }
      outbox.recordClockSample();
      clock.setError(0);

      assertThat(sealEdits()).as("seed=%d", seed).isEqualTo(expectedMillis);
    }
  }
}
