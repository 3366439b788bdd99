package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Uptime;
import io.syncline.core.util.Text;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.Restamping;
import io.syncline.storage.outbox.RestampingUpgrade;
import io.syncline.storage.outbox.SynchronizationUpgrade;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestampingTest extends RestampingTestBase {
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
        .containsExactly(
            new Restamping(clock.getEpochMillis(), 2, OptionalLong.of(errorMillis), false));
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

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void judgesProvisionalRefusalByTheDepotsLaterStep(boolean isDepotWrong, boolean isTrusted) {
    clock.setError(isDepotWrong ? 0 : 2 * HOUR);
    for (long minutes = 0; minutes < 2; minutes++) {
      commitEdit();
      outbox.recordProvisionalRefusal(
          2 * HOUR,
          isTrusted ? Kind.CONFIRMED_REFUSAL : Kind.UNCONFIRMED_REFUSAL,
          new ClockSample(minutes * MINUTE, new Uptime(7, minutes * MINUTE)));
    }
    clock.advanceTime(DAY);
    rebootMachine();
    clock.setError(0);
    outbox.resolveProvisionalRefusals(
        new ClockSample(DAY, new Uptime(8, MINUTE))); // Another depot.
    outbox.resolveProvisionalRefusals(
        new ClockSample(DAY + (isDepotWrong ? 2 * HOUR : 0), new Uptime(7, DAY)));

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"120, true", "120, false", "10, true", "10, false"})
  void movesEditsBackWhenSlewingCorrectsARefusedClock(
      int errorMinutes, boolean isCheckedSinceBoot) {
    if (isCheckedSinceBoot) {
      sealEdits();
      restartProcess();
    }
    clock.setError(errorMinutes * MINUTE);
    commitEdit();
    while (clock.getError() > 5 * MINUTE) {
      outbox.recordProvisionalRefusal(clock.getError(), Kind.CONFIRMED_REFUSAL, readDepotClock());
      clock.advanceTime(12 * MINUTE);
      clock.slewClock(-MINUTE);
    }
    clock.advanceTime(HOUR);
    clock.slewClock(-clock.getError());
    assertThat(site.database.queryLong("SELECT count(*) FROM _syncline_clock_event")).isEqualTo(3);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsDisputedRefusalAfterReboot(boolean hasUptimeError) {
    sealEdits();
    clock.advanceTime(12 * HOUR);
    if (hasUptimeError) {
      clock.slewClock(2 * HOUR);
    } else {
      clock.setError(2 * HOUR);
    }
    commitEdit();
    outbox.recordProvisionalRefusal(2 * HOUR, Kind.REFUSAL, readDepotClock());
    clock.advanceTime(12 * HOUR);
    clock.setError(0);
    clock.rebootMachine();
    if (hasUptimeError) {
      outbox.resolveProvisionalRefusals(readDepotClock());
    }

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsRefusalThatASleepExplainsUnlessItIsDisputed(boolean hasResumedFast) {
    sealEdits();
    clock.sleepMachine(12 * HOUR, hasResumedFast ? 2 * HOUR : 0);
    commitEdit();
    outbox.recordProvisionalRefusal(2 * HOUR, Kind.CONFIRMED_REFUSAL, readDepotClock());
    clock.advanceTime(12 * HOUR);
    clock.setError(0);
    clock.rebootMachine();
    outbox.disputeRefusals(hasResumedFast ? 8 : 7);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "3, 30", "120, 120"})
  void movesEditsByTheErrorThatLaterSlewingCanHaveRemoved(int syncDelayHours, int maxErrorMinutes) {
    sealEdits();
    clock.setError(2 * HOUR);
    commitEdit();
    outbox.recordProvisionalRefusal(clock.getError(), Kind.CONFIRMED_REFUSAL, readDepotClock());
    commitEdit();
    clock.advanceTime(DAY);
    clock.slewClock(-2 * HOUR);
    commitEdit();
    commitEditAfter(3 * DAY);
    clock.advanceTime(syncDelayHours * HOUR);

    // The readings equal those of a clock that is slewed directly before the passed check.
    assertThat(sealEdits())
        .containsExactly(
            trueMillis.get(0),
            trueMillis.get(1),
            trueMillis.get(2) - 2 * HOUR,
            trueMillis.get(3) - maxErrorMinutes * MINUTE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countsRefusalAfterConfirmationUnlessTheDepotIsCorrected(boolean isDepotCorrect) {
    ClockSample confirmedSample = readDepotClock();
    long depotPauseMillis = isDepotCorrect ? 0 : 2 * HOUR;
    clock.advanceTime(DAY);
    clock.setError(2 * HOUR - depotPauseMillis);
    clock.rebootMachine();
    commitEdit();
    long depotMillis = clock.getTrueMillis() - depotPauseMillis;
    outbox.recordProvisionalRefusal(
        2 * HOUR, Kind.CONFIRMED_REFUSAL, new ClockSample(depotMillis, new Uptime(7, depotMillis)));
    clock.advanceTime(12 * HOUR);
    clock.setError(0);
    clock.rebootMachine();
    outbox.resolveProvisionalRefusals(confirmedSample);
    if (!isDepotCorrect) {
      outbox.resolveProvisionalRefusals(
          new ClockSample(
              clock.getTrueMillis(), new Uptime(7, clock.getTrueMillis() - depotPauseMillis)));
    }

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"true, 48, false", "false, 12, false", "false, 48, true"})
  void assumesNoSlewingThatTheUptimeOrTheRateOrADisputeExcludes(
      boolean isCheckedSinceBoot, int hours, boolean isDisputed) {
    if (isCheckedSinceBoot) {
      sealEdits();
    }
    commitEditAfter(DAY);
    outbox.recordProvisionalRefusal(2 * HOUR, Kind.CONFIRMED_REFUSAL, readDepotClock());
    commitEdit();
    clock.advanceTime(hours * HOUR);
    outbox.disputeRefusals(isDisputed ? 7 : 8);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void movesSlowEditByRefusalOfDepotThatWasPausedToo() {
    sealEdits();
    clock.suspendMachine(2 * DAY);
    setErrorAndSample(-12 * 365 * DAY);
    commitEdit();
    outbox.recordProvisionalRefusal(clock.getError(), Kind.UNCONFIRMED_REFUSAL, readDepotClock());
    clock.setError(0);
    outbox.resolveProvisionalRefusals(readDepotClock());

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void countsUnconfirmedRefusalWhoseOffsetTheUptimeHasMeasuredToo() {
    sealEdits();
    clock.setError(2 * HOUR);
    commitEdit();
    outbox.recordProvisionalRefusal(2 * HOUR, Kind.UNCONFIRMED_REFUSAL, readDepotClock());
    clock.advanceTime(DAY);
    rebootMachine();
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void ignoresDisputedRefusalThatTheUptimeContradictsAndNoLaterReadingConfirms() {
    sealEdits();
    ClockSample earlierSample = readDepotClock();
    commitEditAfter(12 * HOUR);
    outbox.recordProvisionalRefusal(2 * HOUR, Kind.REFUSAL, readDepotClock());
    clock.advanceTime(12 * HOUR);
    rebootMachine();
    outbox.resolveProvisionalRefusals(earlierSample);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  private ClockSample readDepotClock() {
    return new ClockSample(clock.getTrueMillis(), new Uptime(7, clock.getTrueMillis()));
  }

  @Test
  void roundsUnmeasuredErrorUpToWholeHours() {
    clock.setError(2 * HOUR);
    commitEdit();
    commitEdit();
    clock.advanceTime(30 * MINUTE);
    clock.setError(0);
    commitEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.listRestampings().get(0).errorMillis()).hasValue(2 * HOUR);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void movesEditByAtMostTheSizeOfSmallCorrection(boolean isSampled, boolean isSameBoot) {
    if (isSameBoot) {
      sealEdits();
    }
    clock.advanceTime(3 * DAY);
    commitEdit();
    if (isSampled) {
      outbox.recordClockSample();
    } else {
      restartProcess();
    }
    clock.setError(-6 * MINUTE);
    clock.advanceTime(2_000);

    assertThat(sealEdits()).containsExactly(trueMillis.get(0) - 6 * MINUTE);
  }

  @Test
  void keepsEditThatCannotHaveBeenMadeUnderTheError() {
    commitEdit();
    clock.advanceTime(DAY);
    clock.setError(30 * DAY);
    commitEdit();
    outbox.recordClockRefusal(30 * DAY, true);
    rebootMachine();
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void movesEditsForwardByMeasuredSlowError(boolean isRefused, boolean isRebooted) {
    commitEdit();
    clock.advanceTime(DAY);
    rebootMachine();
    setErrorAndSample(-12 * 365 * DAY);
    commitEdit();
    clock.advanceTime(8 * HOUR);
    if (isRefused) {
      outbox.recordClockRefusal(clock.getError(), true);
    }
    commitEdit();
    if (isRebooted) {
      rebootMachine();
    }
    clock.setError(0);
    commitEdit();

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.listRestampings().get(0).errorMillis()).hasValue(-12 * 365 * DAY);
  }

  @Test
  void movesNoEditForwardThatMayPrecedeOrFollowTheSlowPeriod() {
    commitEdit();
    clock.advanceTime(DAY);
    clock.setError(-3 * HOUR);
    outbox.recordClockRefusal(-3 * HOUR, true);
    rebootMachine();
    clock.setError(0);
    commitEdit();
    clock.advanceTime(DAY);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, -2 * HOUR, 6 * MINUTE})
  void ignoresRefusalOfClockThatPassesWithoutMoving(long offsetMillis) {
    commitEdit();
    outbox.recordClockRefusal(offsetMillis, true);
    commitEdit();
    outbox.recordClockRefusal(offsetMillis, true);
    restartProcess();
    clock.advanceTime(DAY);

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.listRestampings()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR, -2 * HOUR})
  void ignoresRefusalDatedOutsideThePassedChecksAcrossReboot(long offsetMillis) {
    sealEdits();
    commitEdit();
    outbox.recordClockRefusal(offsetMillis, true);
    commitEdit();
    rebootMachine();

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsEditAfterPauseOfVirtualMachine(boolean isRebooted) {
    outbox.recordClockSample();
    clock.suspendMachine(8 * HOUR);
    outbox.recordClockSample();
    commitEdit();
    restartProcess();
    if (isRebooted) {
      rebootMachine();
    }

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void givesNoAdvantageToEditAfterRoughCorrectionOfSlowClock() {
    clock.setError(-90 * MINUTE);
    outbox.recordClockRefusal(clock.getError(), true);
    clock.setError(-8 * MINUTE);
    commitEdit();
    clock.advanceTime(8 * HOUR);
    clock.setError(0);

    assertNoEditIsLate(sealEdits(), "rough correction");
  }

  @ParameterizedTest
  @ValueSource(longs = {9_000, HOUR})
  void movesSlowEditOnlyByMeasuredStepWhenPausePrecedesCorrection(long pauseMillis) {
    outbox.recordClockSample();
    setErrorAndSample(-2 * DAY);
    commitEdit();
    clock.suspendMachine(pauseMillis);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {-2 * HOUR, 2 * HOUR})
  void movesNoEditForwardThatPrecedesAHiddenSecondError(long firstErrorMillis) {
    clock.setError(firstErrorMillis);
    outbox.recordClockRefusal(firstErrorMillis, true);
    clock.setError(0);
    commitEdit();
    clock.advanceTime(8 * HOUR);
    clock.setError(-HOUR);
    outbox.recordClockRefusal(-HOUR, true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void attributesPauseToTheCorrectionOfYearsInsteadOfALaterSmallOne() {
    clock.setError(YEAR_2099_ERROR);
    outbox.recordClockRefusal(YEAR_2099_ERROR, true);
    clock.setError(0);
    clock.suspendMachine(8 * HOUR);
    commitEdit();
    clock.setError(HOUR);
    commitEdit();
    clock.setError(0);

    List<Long> stampedMillis = sealEdits();

    assertNoEditIsLate(stampedMillis, "two fast periods");
    assertThat(stampedMillis.get(0)).isGreaterThanOrEqualTo(trueMillis.get(0) - HOUR);
  }

  @Test
  void movesEditOf1970ByItsMeasuredErrorDespiteALaterForwardStep() {
    clock.setError(-clock.getTrueMillis());
    outbox.recordClockRefusal(clock.getError(), true);
    clock.advanceTime(DAY);
    commitEdit();
    clock.setError(0);
    commitEdit();
    setErrorAndSample(4 * MINUTE);
    setErrorAndSample(0);

    assertThat(sealEdits().get(0)).isEqualTo(trueMillis.get(0));
  }

  @Test
  void movesEditOf1970ByItsMeasuredErrorDespiteAnEarlierSlowPeriod() {
    clock.setError(-HOUR);
    outbox.recordClockRefusal(-HOUR, true);
    clock.setError(0);
    commitEdit();
    clock.setError(-clock.getTrueMillis());
    commitEditAfter(3_000);
    clock.advanceTime(8 * HOUR);
    outbox.recordClockRefusal(clock.getError(), true);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
  }

  @Test
  void takesNoRepairThatIsAppendedAfterACheckForABackwardStep() {
    commitEdit();
    site.execute("INSERT INTO job VALUES('other'); UPDATE OR REPLACE job SET rowid = 1");
    clock.advanceTime(DAY);
    outbox.recordClockAccepted(0);
    site.database.runInTransaction(
        () -> assertThat(outbox.reconcileRows(site.getCatalog())).isOne());

    assertThat(sealEdits()).hasSize(3).containsOnly(trueMillis.get(0));
  }

  @Test
  void usesEvidenceOfFormatVersion1() {
    commitEdit();
    long stepSequence = outbox.getLastSequence();
    clock.setError(2 * HOUR);
    commitEdit();
    site.database.executeScript(
        Text.format(
            """
            DROP TABLE _syncline_restamped_range;
            DROP TABLE _syncline_clock_event;
            CREATE TABLE _syncline_clock_event(id INTEGER PRIMARY KEY, sequence INTEGER NOT NULL,
              kind TEXT NOT NULL, wall_millis INTEGER NOT NULL, amount_millis INTEGER NOT NULL);
            INSERT INTO _syncline_clock_event VALUES (1, 0, 'ACCEPTANCE', %1$d, 0),
              (2, %2$d, 'STEP', %3$d, %4$d), (3, %5$d, 'READING', %3$d, %4$d),
              (4, %5$d, 'REFUSAL', %3$d, %4$d)""",
            SteppableClock.START_MILLIS,
            stepSequence,
            clock.getEpochMillis() + 900,
            2 * HOUR,
            outbox.getLastSequence()));
    Outbox.upgradeClockTables(site.database);
    new RestampingUpgrade().upgradeDatabase(site.database);
    new SynchronizationUpgrade().upgradeDatabase(site.database);
    clock.advanceTime(DAY);
    clock.setError(0);

    assertThat(sealEdits()).isEqualTo(trueMillis);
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

    assertThat(sealEdits()).isEqualTo(trueMillis);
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

    // Without an uptime that includes sleep, this history reads like a smaller correction.
    assertThat(sealEdits()).containsExactly(trueMillis.get(0) + sleepMillis, trueMillis.get(1));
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

    assertThat(sealEdits()).isEqualTo(trueMillis);
    assertThat(outbox.listRestampings().get(0).editCount()).isOne();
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
  void movesNoEditForSmallAdjustment() {
    commitEdit();
    clock.setError(-MINUTE - 50);
    commitEdit();

    assertThat(sealEdits().get(0)).isEqualTo(trueMillis.get(0));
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
}
