package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent;
import org.junit.jupiter.api.Test;

/** A clock has several errors between two passed checks. */
class RepeatedClockErrorTest extends RestampingTestBase {
  @Test
  void keepsTimeOfEditBetweenTwoErrorsAfterPause() {
    assertEditKeepsItsTime(8 * HOUR);
  }

  @Test
  void keepsTimeOfEditBetweenTwoErrorsWithoutPause() {
    assertEditKeepsItsTime(0);
  }

  @Test
  void movesAnchoredEditBetweenTwoForwardSteps() {
    sealEdits();
    clock.setError(HOUR);
    commitAnchoredEdit();
    clock.advanceTime(4 * HOUR);
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesAnchoredEditByUnrefusedErrorThatIsCorrectedLate() {
    clock.setError(2 * HOUR);
    commitAnchoredEdit();
    clock.setError(0);
    clock.advanceTime(80 * MINUTE);
    commitAnchoredEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.listRestampings().get(0).isMeasured()).isTrue();
  }

  @Test
  void keepsTimeOfAnchoredEditThatIsCopiedToFastMachine() {
    sealEdits();
    clock.advanceTime(DAY);
    commitAnchoredEdit();
    clock.setError(2 * HOUR);
    rebootMachine();
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void keepsTimeOfAnchoredEditAfterSlewingHasEnded() {
    clock.enableRawClock();
    sealEdits();
    clock.setError(2 * HOUR);
    outbox.recordProvisionalRefusal(2 * HOUR, ClockEvent.Kind.CONFIRMED_REFUSAL, null);
    clock.advanceTime(DAY);
    clock.slewClock(-2 * HOUR);
    commitAnchoredEdit();
    clock.advanceTime(DAY);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  private void commitAnchoredEdit() {
    outbox.anchorClock();
    commitEditAfter(1);
  }

  /** The clock reads 2099 twice, and the edit is made at the right time in between. */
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
