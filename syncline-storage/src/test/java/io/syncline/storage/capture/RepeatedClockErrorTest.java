package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A clock reads 2099 twice, and an edit is made at the right time in between. */
class RepeatedClockErrorTest extends RestampingTestBase {
  @Test
  @ExpectedFailure("clock9")
  void keepsTimeOfEditBetweenTwoErrorsAfterPause() {
    assertEditKeepsItsTime(8 * HOUR);
  }

  @Test
  void keepsTimeOfEditBetweenTwoErrorsWithoutPause() {
    assertEditKeepsItsTime(0);
  }

  private void assertEditKeepsItsTime(long pauseMillis) {
    clock.setError(YEAR_2099_ERROR);
    outbox.recordClockRefusal(YEAR_2099_ERROR, true);
    clock.setError(0);
    clock.suspendMachine(pauseMillis);
    commitEdit();
    outbox.recordClockSample();
    clock.advanceTime(MINUTE);
    clock.setError(YEAR_2099_ERROR);
    outbox.recordClockRefusal(YEAR_2099_ERROR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }
}
