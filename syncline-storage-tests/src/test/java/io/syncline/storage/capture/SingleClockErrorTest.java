package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.util.Text;
import io.syncline.storage.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Runs every history of one clock error on a physical machine whose edits have anchors: a passed
 * check, an optional sleep, edit 0, the error's start, edit 1, an optional refusal, the correction,
 * edit 2, an optional reboot, edit 3 and a passed check.
 *
 * <p>The invariant: each edit gets its true time in some history of at most one error that has the
 * same readings, or keeps the time of a slow clock. It gains from a fast clock only if a history
 * without an error has the same readings. journal/clock-proofs.md lists the ambiguous readings.
 */
@Tag("full")
class SingleClockErrorTest extends RestampingTestBase {
  private static final int EDIT_COUNT = 4;
  private static final long ERROR_MILLIS = 2 * HOUR;

  private enum Change {
    NONE,
    STEP,
    SYNCHRONIZATION,
    RESUME,
    BOOT
  }

  /** {@code changes} has the change of the clock before each edit. Only edit 1 has the error. */
  private record History(List<Change> changes, long errorMillis, boolean isRefused) {
    long getErrorMillis(int editIndex) {
      return editIndex == 1 ? errorMillis : 0;
    }

    /** Returns whether a clock with {@code errorsMillis} at the edits gives the same readings. */
    boolean hasSameReadings(List<Long> errorsMillis) {
      for (int index = 0; index < EDIT_COUNT; index++) {
        long changeMillis =
            errorsMillis.get(index) - (index == 0 ? 0 : errorsMillis.get(index - 1));
        boolean isSame =
            switch (changes.get(index)) {
              case NONE, STEP -> changeMillis == getErrorMillis(index) - getErrorMillis(index - 1);
              case SYNCHRONIZATION -> errorsMillis.get(index) == 0 && changeMillis == -errorMillis;
              case RESUME, BOOT -> true;
            };
        if (!isSame) {
          return false;
        }
      }
      // If no step or boot separates a refusal from the passed check, the depot can have been
      // wrong.
      boolean canDepotBeWrong = changes.subList(2, 4).equals(List.of(Change.RESUME, Change.NONE));
      return !isRefused || canDepotBeWrong || errorsMillis.get(1) == errorMillis;
    }

    /** Returns the errors at the edits, for each history that has these readings. */
    List<List<Long>> listExplanations() {
      List<List<Long>> explanations = new ArrayList<>();
      for (long sizeMillis : List.of(ERROR_MILLIS, -ERROR_MILLIS)) {
        for (int start = 0; start < EDIT_COUNT; start++) {
          for (int end = start; end < EDIT_COUNT; end++) {
            List<Long> errorsMillis = new ArrayList<>(List.of(0L, 0L, 0L, 0L));
            errorsMillis.subList(start, end).replaceAll(unused -> sizeMillis);
            explanations.add(errorsMillis);
          }
        }
      }
      return explanations.stream().filter(this::hasSameReadings).toList();
    }

    boolean isStepEndedByUncheckedResume() {
      return !isRefused
          && changes.subList(1, 4).equals(List.of(Change.STEP, Change.RESUME, Change.NONE));
    }
  }

  @Test
  void datesEditsByAHistoryWithTheSameReadings() {
    assertThat(listViolations(history -> !history.isStepEndedByUncheckedResume())).isEmpty();
  }

  @Test
  @ExpectedFailure("time21")
  void datesEditsAroundAWrongStepThatAResumeEnds() {
    assertThat(listViolations(History::isStepEndedByUncheckedResume)).isEmpty();
  }

  @Test
  @ExpectedFailure("time22")
  void keepsRightEditBetweenACorrectingResumeAndAReboot() {
    clock.setPhysical(true);
    clock.enableRawClock();
    List<Change> changes = List.of(Change.NONE, Change.STEP, Change.RESUME, Change.BOOT);

    assertThat(runHistory(new History(changes, -ERROR_MILLIS, true))).containsOnly(0L);
    assertThat(runHistory(new History(changes, ERROR_MILLIS, true))).containsOnly(0L);
  }

  private List<String> listViolations(Predicate<History> isSelected) {
    clock.setPhysical(true);
    clock.enableRawClock();
    List<String> violations = new ArrayList<>();
    for (History history : listHistories().stream().filter(isSelected).toList()) {
      List<Long> offsetsMillis = runHistory(history);
      if (!IntStream.range(0, EDIT_COUNT)
          .allMatch(index -> isOffsetExplained(history, index, offsetsMillis.get(index)))) {
        violations.add(Text.format("%s, offsetsMillis=%s%n", history, offsetsMillis));
      }
    }
    return violations;
  }

  private static boolean isOffsetExplained(History history, int editIndex, long offsetMillis) {
    long errorMillis = history.getErrorMillis(editIndex);
    List<List<Long>> explanations = history.listExplanations();
    if (errorMillis > 0 && !explanations.contains(List.of(0L, 0L, 0L, 0L))) {
      return offsetMillis == 0;
    }
    return (errorMillis < 0 && offsetMillis == errorMillis)
        || explanations.stream()
            .anyMatch(other -> offsetMillis == errorMillis - other.get(editIndex));
  }

  private static List<History> listHistories() {
    List<History> histories = new ArrayList<>();
    for (Change first : List.of(Change.NONE, Change.RESUME)) {
      for (Change start : List.of(Change.STEP, Change.RESUME, Change.BOOT)) {
        for (Change end :
            List.of(Change.STEP, Change.SYNCHRONIZATION, Change.RESUME, Change.BOOT)) {
          for (Change last : List.of(Change.NONE, Change.BOOT)) {
            for (long errorMillis : List.of(ERROR_MILLIS, -ERROR_MILLIS)) {
              histories.add(new History(List.of(first, start, end, last), errorMillis, false));
              histories.add(new History(List.of(first, start, end, last), errorMillis, true));
            }
          }
        }
      }
    }
    return histories;
  }

  /** Returns each edit's timestamp minus its true time. */
  private List<Long> runHistory(History history) {
    trueMillis.clear();
    clock.advanceTime(DAY);
    rebootMachine();
    clock.advanceTime(HOUR);
    outbox.recordClockAccepted(0);
    for (int index = 0; index < EDIT_COUNT; index++) {
      clock.advanceTime(5 * HOUR);
      changeClock(history.changes.get(index), history.getErrorMillis(index));
      restartProcess();
      outbox.anchorClock();
      commitEditAfter(1);
      if (index == 1 && history.isRefused) {
        outbox.recordProvisionalRefusal(history.errorMillis, Kind.CONFIRMED_REFUSAL, null);
      }
    }
    clock.advanceTime(1);
    List<Long> stampedMillis = sealEdits();
    return IntStream.range(0, EDIT_COUNT)
        .mapToObj(index -> stampedMillis.get(index) - trueMillis.get(index))
        .toList();
  }

  private void changeClock(Change change, long errorMillis) {
    switch (change) {
      case NONE -> {}
      case STEP -> clock.setError(errorMillis);
      case SYNCHRONIZATION -> clock.synchronizeClock();
      case RESUME -> clock.sleepMachine(4 * HOUR, errorMillis - clock.getError());
      case BOOT -> {
        rebootMachine();
        clock.setError(errorMillis);
      }
    }
  }
}
