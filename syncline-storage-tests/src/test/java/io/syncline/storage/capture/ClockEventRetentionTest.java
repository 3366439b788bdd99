package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stored events include the latest reading of the clock, and their number is bounded. */
class ClockEventRetentionTest extends RestampingTestBase {
  @Test
  void keepsTimeOfEditAfterRepeatedAcceptance() {
    for (int index = 0; index < 5; index++) {
      clock.advanceTime(DAY);
      outbox.recordClockAccepted(0);
    }

    assertThat(countEvents()).isOne();
    assertLaterErrorMovesNoEdit();
  }

  @Test
  void keepsTimeOfEditAfterRepeatedRefusal() {
    clock.setError(2 * HOUR);
    commitEdit();
    for (int index = 0; index < 5; index++) {
      clock.advanceTime(DAY);
      outbox.recordClockRefusal(2 * HOUR, true);
    }
    restartProcess();
    clock.setError(0);
    commitEdit();

    assertThat(countEvents()).isLessThanOrEqualTo(3);
    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void keepsTimeOfEditAfterRandomChecksAndSeals() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      outbox.recordClockAccepted(0);
      for (int step = 0; step < 8; step++) {
        clock.advanceTime(random.nextLong(DAY));
        if (random.nextInt(4) == 0) {
          outbox.recordClockAccepted(0);
        } else {
          commitEdit();
          outbox.removeThrough(outbox.getLastSequence(), 0);
        }
        assertThat(countEvents()).as("seed=%d", seed).isLessThanOrEqualTo(2);
      }
      trueMillis.clear();
      assertLaterErrorMovesNoEdit();
    }
  }

  @Test
  void boundsEventCountIfEverySealLeavesAnEdit() {
    outbox.recordClockAccepted(0);
    for (int index = 0; index < 20; index++) {
      long sequence = outbox.getLastSequence();
      commitEdit();
      outbox.removeThrough(sequence, 0);
    }

    assertThat(countEvents()).isLessThanOrEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTimeOfEditAfterHeartbeats(boolean hasUnsealedEdits) {
    outbox.recordClockAccepted(0);
    for (int index = 0; index < 20; index++) {
      clock.advanceTime(3 * HOUR);
      if (hasUnsealedEdits) {
        commitEdit();
      }
      outbox.refreshClockReading();
    }

    assertThat(countEvents()).isEqualTo(2);
    assertLaterErrorMovesNoEdit();
  }

  private void assertLaterErrorMovesNoEdit() {
    restartProcess();
    commitEditAfter(30 * MINUTE);
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);
    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  private long countEvents() {
    return site.database.queryLong("SELECT count(*) FROM _syncline_clock_event");
  }
}
