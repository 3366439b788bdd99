package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent;
import io.syncline.storage.ExpectedFailure;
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

  /** The stored readings equal those of a right edit that one step of two hours follows. */
  @Test
  @ExpectedFailure("clock9")
  void movesEditBetweenTwoUnobservedForwardSteps() {
    sealEdits();
    clock.setError(HOUR);
    commitEdit();
    clock.advanceTime(4 * HOUR);
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  /** The readings equal those of an error of one hour and a second edit after 20 minutes. */
  @Test
  @ExpectedFailure("clock10")
  void movesEditByUnmeasuredErrorThatIsCorrectedLate() {
    clock.setError(2 * HOUR);
    commitEdit();
    clock.setError(0);
    commitEditAfter(80 * MINUTE);

    assertNoEditIsLate(sealEdits(), "unmeasured error");
  }

  /** The readings equal those of an edit that is made after the boot with the error. */
  @Test
  @ExpectedFailure("clock10")
  void keepsTimeOfEditThatIsCopiedToFastMachine() {
    commitEdit();
    clock.setError(2 * HOUR);
    rebootMachine();
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  /** The readings equal those of a fast device that a correct depot refuses. */
  @Test
  @ExpectedFailure("clock26")
  void keepsTimeOfEditAfterWrongRefusalThatIsNeverDisputed() {
    commitEdit();
    outbox.recordProvisionalRefusal(2 * HOUR, ClockEvent.Kind.UNDISPUTED_REFUSAL, null);
    clock.advanceTime(DAY);
    rebootMachine();

    assertThat(sealEdits()).isEqualTo(trueMillis);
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
