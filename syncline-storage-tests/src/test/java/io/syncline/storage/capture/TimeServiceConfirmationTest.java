package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The invariant: an edit keeps its time if an anchor shows that a time service confirmed the clock
 * after the last boot, resume and step before the edit. An earlier confirmation, or one that a
 * depot or a step contradicts, gives a fast clock no advantage.
 */
class TimeServiceConfirmationTest extends RestampingTestBase {
  private static final long ERROR_MILLIS = 2 * HOUR;

  private enum Restart {
    RESUME,
    BOOT
  }

  @BeforeEach
  void passCheck() {
    clock.setPhysical(true);
    clock.enableRawClock();
    clock.advanceTime(HOUR);
    outbox.recordClockAccepted(0);
  }

  /** Runs every series of three restarts in which one begins an error and a step ends it. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void movesOnlyEditsAfterTheUnconfirmedRestart(boolean isRefused, boolean endsWithBoot) {
    List<String> violations = new ArrayList<>();
    for (int bootMask = 0; bootMask < 8; bootMask++) {
      for (int faultIndex = 0; faultIndex < 3; faultIndex++) {
        trueMillis.clear();
        for (int index = 0; index < 3; index++) {
          Restart restart = Restart.values()[bootMask >> index & 1];
          restartMachine(restart, index == faultIndex ? ERROR_MILLIS : 0);
          commitEdits(/* isConfirmed= */ index != faultIndex);
          if (index == faultIndex) {
            if (isRefused) {
              recordRefusal();
            }
            clock.advanceTime(3 * HOUR);
            clock.synchronizeClock();
            outbox.anchorClock();
          }
        }
        if (endsWithBoot) {
          restartMachine(Restart.BOOT, 0);
        }
        if (!sealEdits().equals(trueMillis)) {
          violations.add(Text.format("bootMask=%d, faultIndex=%d", bootMask, faultIndex));
        }
      }
    }
    assertThat(violations).isEmpty();
  }

  @Test
  void keepsConfirmedEditBeforeAWrongStepBackAndAReboot() {
    restartMachine(Restart.RESUME, 0);
    commitEdits(/* isConfirmed= */ true);
    clock.advanceTime(3 * HOUR);
    clock.setError(-ERROR_MILLIS);
    outbox.anchorClock();
    restartMachine(Restart.BOOT, 0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"RESUME, 1", "RESUME, -1", "BOOT, 1", "BOOT, -1"})
  void keepsConfirmedEditBetweenACorrectingRestartAndAReboot(Restart restart, int errorSign) {
    clock.advanceTime(5 * HOUR);
    clock.setError(errorSign * ERROR_MILLIS);
    commitEdits(/* isConfirmed= */ false);
    recordRefusal();
    restartMachine(restart, 0);
    commitEdits(/* isConfirmed= */ true);
    restartMachine(Restart.BOOT, 0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void ignoresConfirmationThatPrecedesTheSleep() {
    clock.advanceTime(HOUR);
    clock.confirmClock();
    clock.sleepMachine(12 * HOUR, ERROR_MILLIS);
    commitEdits(/* isConfirmed= */ false);
    restartMachine(Restart.RESUME, ERROR_MILLIS);
    commitEdits(/* isConfirmed= */ false);
    clock.advanceTime(3 * HOUR);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @EnumSource
  void movesEditsUnderAFastTimeServerThatADepotRefuses(Restart restart) {
    for (int index = 0; index < 2; index++) {
      restartMachine(restart, ERROR_MILLIS);
      commitEdits(/* isConfirmed= */ true);
    }
    recordRefusal();
    restartMachine(restart, ERROR_MILLIS);
    commitEdits(/* isConfirmed= */ true);
    restartMachine(Restart.BOOT, 0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"RESUME, false", "RESUME, true", "BOOT, false", "BOOT, true"})
  void movesEditsUnderAFastTimeServerThatIsCorrected(Restart restart, boolean endsWithBoot) {
    for (int index = 0; index < 2; index++) {
      restartMachine(restart, ERROR_MILLIS);
      commitEdits(/* isConfirmed= */ true);
    }
    clock.advanceTime(3 * HOUR);
    clock.synchronizeClock();
    outbox.anchorClock();
    if (endsWithBoot) {
      restartMachine(Restart.BOOT, 0);
    }

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  private void restartMachine(Restart restart, long errorMillis) {
    clock.advanceTime(HOUR);
    if (restart == Restart.RESUME) {
      clock.sleepMachine(12 * HOUR, errorMillis - clock.getError());
    } else {
      clock.advanceTime(12 * HOUR);
      rebootMachine();
      clock.setError(errorMillis);
    }
  }

  private void commitEdits(boolean isConfirmed) {
    for (int index = 0; index < 3; index++) {
      clock.advanceTime(10 * MINUTE);
      if (isConfirmed) {
        clock.confirmClock();
      }
      restartProcess();
      outbox.anchorClock();
      commitEditAfter(1);
    }
  }

  private void recordRefusal() {
    outbox.recordProvisionalRefusal(clock.getError(), Kind.CONFIRMED_REFUSAL, null);
  }
}
