package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Text;
import io.syncline.core.row.Timestamp;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestampingTest {
  private static final long MINUTE = 60_000;
  private static final long HOUR = 60 * MINUTE;
  private static final long DAY = 24 * HOUR;
  private static final long YEAR_2099_ERROR = 72 * 365 * DAY;

  private CapturedSite site;
  private SteppableClock clock;
  private Outbox outbox;

  /** The true time of each edit. */
  private final List<Long> trueMillis = new ArrayList<>();

  @BeforeEach
  void createSite(@TempDir Path directory) {
    site = new CapturedSite(directory, "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL)");
    clock = site.clock;
    restartProcess();
    outbox.recordClockAccepted(0);
    restartProcess();
    clock.advanceTime(DAY);
  }

  @AfterEach
  void closeSite() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, YEAR_2099_ERROR})
  void movesEditsBackByRefusedOffset(long errorMillis) {
    clock.setError(errorMillis);
    commitEdit();
    outbox.recordClockRefusal(errorMillis, true);
    assertThat(outbox.findClockRefusal().orElseThrow().offsetMillis()).isEqualTo(errorMillis);
    commitEdit();
    restartProcess();
    clock.setError(0);
    commitEdit();
    clock.advanceTime(DAY);

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.findClockRefusal()).isEmpty();
    assertThat(outbox.listRestampings())
        .containsExactly(new Restamping(clock.getEpochMillis(), 2, OptionalLong.of(errorMillis)));
  }

  @Test
  void movesEditsAfterRefusalWhenCorrectionLeavesNoTrace() {
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    commitEdit();
    restartProcess();
    clock.setError(0);
    clock.advanceTime(DAY);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesEditsToLastVerifiedTimeWhenErrorWasNeverMeasured() {
    clock.setError(2 * HOUR);
    commitEdit();
    commitEdit();
    clock.setError(0);
    commitEdit();

    long verifiedMillis = SteppableClock.START_MILLIS;
    assertThat(sealEdits()).containsExactly(verifiedMillis, verifiedMillis, trueMillis.get(2));
    assertThat(outbox.listRestampings().get(0).errorMillis()).isEmpty();
  }

  @Test
  void keepsEvidenceOfEditsPastNowUntilLaterContact() {
    clock.setError(2 * HOUR);
    commitEdit();
    clock.setError(0);
    outbox.recordClockSample();
    restartProcess();
    clock.advanceTime(DAY);

    assertThat(sealEdits().get(0)).isLessThanOrEqualTo(trueMillis.get(0));
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, YEAR_2099_ERROR, -3 * HOUR})
  void datesErrorByMonotonicSamples(long errorMillis) {
    outbox.recordClockSample();
    commitEdit();
    clock.setError(errorMillis);
    commitEdit();
    outbox.recordClockSample();
    commitEdit();
    clock.setError(0);
    commitEdit();
    outbox.recordClockSample();
    clock.advanceTime(DAY);

    // A slow clock's edits are never moved forward, so they stay with their predecessor.
    assertThat(sealEdits())
        .isEqualTo(
            errorMillis > 0
                ? trueMillis
                : List.of(
                    trueMillis.get(0), trueMillis.get(0), trueMillis.get(0), trueMillis.get(3)));
  }

  @Test
  void movesEditWhoseErrorBeganAndEndedBetweenSamples() {
    outbox.recordClockSample();
    clock.setError(2 * HOUR);
    commitEdit();
    for (long errorMillis : List.of(0L, 2 * HOUR, 0L)) {
      clock.setError(errorMillis);
      outbox.recordClockSample();
    }

    assertThat(sealEdits().get(0)).isLessThanOrEqualTo(trueMillis.get(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void movesEditsWhenOneMeasuredStepIsTheSumOfSeveral(boolean hasEditAtRightTime) {
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    if (hasEditAtRightTime) {
      clock.setError(0);
      commitEdit();
    }
    clock.setError(2 * HOUR + 2 * MINUTE);
    commitEdit();
    clock.setError(0);
    clock.advanceTime(MINUTE);

    assertNoEditIsLate(sealEdits(), "several steps");
  }

  @Test
  void recordsStepOnceWhenTwoProcessesSample() {
    Outbox otherProcess = new Outbox(site.database, CapturedSite.SITE_ID, clock);
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    otherProcess.recordClockSample();
    commitEdit();
    clock.setError(0);
    outbox.recordClockSample();
    clock.advanceTime(MINUTE);
    otherProcess.recordClockSample();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesNoEditForSleep() {
    outbox.recordClockSample();
    commitEdit();
    clock.suspendMachine(8 * HOUR);
    outbox.recordClockSample();
    commitEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.listRestampings()).isEmpty();
  }

  @Test
  void movesNoEditForSleepOfAboutOneGapBetweenEdits() {
    outbox.recordClockSample();
    commitEdit();
    commitEdit();
    clock.suspendMachine(MINUTE + 500);
    outbox.recordClockSample();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {9_700, HOUR})
  void movesEditWhoseErrorIsCorrectedDuringSleep(long sleepMillis) {
    outbox.recordClockSample();
    clock.setError(2 * HOUR);
    commitEdit();
    outbox.recordClockSample();
    clock.suspendMachine(sleepMillis);
    clock.setError(0);

    assertNoEditIsLate(sealEdits(), "corrected during sleep");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, MINUTE, HOUR, 2 * HOUR - 6 * MINUTE})
  void movesEditWhoseErrorBeganUnobservedAndIsCorrectedDuringFirstSleep(long sleepMillis) {
    clock.setError(2 * HOUR);
    outbox.recordClockSample();
    commitEdit();
    outbox.recordClockSample();
    clock.suspendMachine(sleepMillis);
    clock.setError(0);
    outbox.recordClockSample();
    clock.advanceTime(DAY);
    commitEdit();

    assertThat(sealEdits()).containsExactly(SteppableClock.START_MILLIS, trueMillis.get(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsEditBeforeBackwardStepThatStartsSlowPeriod(boolean isRefused) {
    outbox.recordClockSample();
    commitEdit();
    clock.suspendMachine(8 * HOUR);
    outbox.recordClockSample();
    clock.setError(-HOUR);
    outbox.recordClockSample();
    if (isRefused) {
      outbox.recordClockRefusal(-HOUR, true);
    }
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesEditBeforeRegressionThatLeavesClockWrong() {
    clock.setError(2 * HOUR + 4 * MINUTE);
    commitEdit();
    clock.advanceTime(MINUTE);
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertNoEditIsLate(sealEdits(), "partial correction");
  }

  @Test
  void doesNotMistakeSleepForStartOfError() {
    clock.setError(2 * HOUR);
    outbox.recordClockSample();
    commitEdit();
    clock.suspendMachine(8 * HOUR);
    commitEdit();
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void keepsEarlierEditsWhenClockResetsTo1970() {
    commitEdit();
    clock.setError(-clock.getTrueMillis());
    commitEdit();
    outbox.recordClockRefusal(clock.getError(), true);
    clock.setError(0);
    commitEdit();

    assertThat(sealEdits())
        .containsExactly(trueMillis.get(0), trueMillis.get(0), trueMillis.get(2));
    assertThat(outbox.listRestampings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {-SteppableClock.START_MILLIS, -3 * HOUR})
  void movesFastEditsThatPrecedeSlowPeriod(long slowErrorMillis) {
    clock.setError(25 * MINUTE);
    commitEdit();
    clock.setError(slowErrorMillis);
    outbox.recordClockRefusal(slowErrorMillis, true);
    restartProcess();
    clock.setError(0);
    commitEdit();

    assertNoEditIsLate(sealEdits(), "fast, then slow");
  }

  @Test
  void keepsEarlierEditsWhenClockIsRefusedAsSlow() {
    commitEdit();
    clock.setError(-3 * HOUR);
    outbox.recordClockRefusal(-3 * HOUR, true);
    restartProcess();
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesEditsOnlyBySmallAdjustment() {
    commitEdit();
    clock.setError(-MINUTE - 50);
    commitEdit();

    assertThat(sealEdits().get(0)).isEqualTo(trueMillis.get(0) - 50);
  }

  @Test
  void movesNoEditForUntrustedDepot() {
    commitEdit();
    outbox.recordClockRefusal(2 * HOUR, false);
    assertThat(outbox.findClockRefusal()).isPresent();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void keepsRestampedEditAfterEverythingReceivedBeforeIt() {
    clock.setError(2 * HOUR);
    commitEdit();
    long receivedMillis = clock.getTrueMillis() + 4 * MINUTE;
    outbox.recordReceivedClock(Timestamp.toClock(receivedMillis));
    commitEdit();
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).containsExactly(trueMillis.get(0), receivedMillis);
  }

  @Test
  void movesNoEditMadeAfterAcceptance() {
    clock.setError(2 * HOUR);
    outbox.recordClockRefusal(2 * HOUR, true);
    clock.setError(0);
    sealEdits();
    commitEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(site.database.queryLong("SELECT count(*) FROM _syncline_clock_event")).isOne();
  }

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

  @ParameterizedTest
  @ValueSource(longs = {HOUR, 2 * HOUR, 2 * HOUR + MINUTE, DAY})
  void movesEditsWhoseErrorIsCorrectedDuringSleep(long sleepMillis) {
    clock.enableUptime();
    outbox.recordClockSample();
    commitEdit();
    setErrorAndSample(2 * HOUR);
    commitEdit();
    outbox.recordClockSample();
    clock.suspendMachine(sleepMillis);
    setErrorAndSample(0);
    commitEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesEditsWhoseUndatedErrorIsCorrectedDuringSleep() {
    clock.enableUptime();
    clock.setError(2 * HOUR);
    commitEdit();
    outbox.recordClockSample();
    clock.suspendMachine(2 * HOUR);
    clock.setError(0);

    assertNoEditIsLate(sealEdits(), "error before the first sample");
  }

  @Test
  void movesEditsAfterForwardStepThatIsUndoneWhileNoProcessRuns() {
    clock.enableUptime();
    outbox.recordClockSample();
    commitEdit();
    setErrorAndSample(2 * HOUR);
    commitEdit();
    restartProcess();
    clock.setError(0);
    clock.advanceTime(DAY);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void keepsEditsAfterForwardStepIfSamplesContinueUntilCheck() {
    clock.enableUptime();
    Outbox otherProcess = new Outbox(site.database, CapturedSite.SITE_ID, clock);
    clock.setError(-HOUR);
    outbox.recordClockSample();
    otherProcess.recordClockSample();
    clock.setError(0);
    otherProcess.recordClockSample();
    commitEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsEditsAfterForwardStepThatEndsObservedSlowPeriod(boolean isRefused) {
    clock.enableUptime();
    if (isRefused) {
      clock.setError(-HOUR);
      outbox.recordClockRefusal(-HOUR, true);
    } else {
      outbox.recordClockSample();
      setErrorAndSample(-HOUR);
    }
    setErrorAndSample(0);
    commitEdit();
    restartProcess();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void keepsEditsAfterSleepThatUptimeIncludes() {
    clock.enableUptime();
    outbox.recordClockSample();
    clock.suspendMachine(8 * HOUR);
    outbox.recordClockSample();
    commitEdit();
    restartProcess();

    assertThat(sealEdits()).isEqualTo(trueMillis);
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

  private void setErrorAndSample(long errorMillis) {
    clock.setError(errorMillis);
    outbox.recordClockSample();
  }

  private void assertNoEditIsLate(List<Long> stampedMillis, String description) {
    assertThat(stampedMillis).hasSameSizeAs(trueMillis);
    for (int index = 0; index < stampedMillis.size(); index++) {
      assertThat(stampedMillis.get(index))
          .as("%s, index=%d", description, index)
          .isLessThanOrEqualTo(trueMillis.get(index));
    }
  }

  private void restartProcess() {
    outbox = new Outbox(site.database, CapturedSite.SITE_ID, clock);
  }

  private void commitEdit() {
    clock.advanceTime(MINUTE);
    trueMillis.add(clock.getTrueMillis());
    site.execute(Text.format("INSERT INTO job VALUES('%d')", clock.getTrueMillis()));
  }

  /** Passes a clock check, seals, and returns the milliseconds of each edit's timestamp. */
  private List<Long> sealEdits() {
    outbox.recordClockAccepted(0);
    List<Long> clocks = new ArrayList<>();
    try (EditCursor edits = outbox.readEdits(site.getCatalog())) {
      edits.forEachRemaining(edit -> clocks.add(edit.change().getMaxClock()));
    }
    assertThat(clocks).isSorted().doesNotHaveDuplicates();
    outbox.removeThrough(outbox.getLastSequence(), clocks.stream().reduce(0L, Math::max));
    return clocks.stream().map(Timestamp::toEpochMillis).toList();
  }
}
