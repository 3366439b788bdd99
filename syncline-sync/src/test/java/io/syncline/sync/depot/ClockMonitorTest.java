package io.syncline.sync.depot;

import static io.syncline.sync.protocol.wire.ClockContinuity.STEADY;
import static io.syncline.sync.protocol.wire.ClockContinuity.STEPPED;
import static io.syncline.sync.protocol.wire.ClockContinuity.UNMEASURED;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.security.Role;
import io.syncline.sync.wire.ClockSkewException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The depot has rebooted. Unless a test says otherwise, it is headquarters, with two other depots.
 */
class ClockMonitorTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long AGREEMENT_MILLIS = Duration.ofDays(20_000).toMillis();

  private long bootMillis = AGREEMENT_MILLIS + HOUR_MILLIS;
  private long uptimeMillis;
  private boolean isSynchronized;
  private final Clock clock =
      new Clock() {
        @Override
        public long getEpochMillis() {
          return bootMillis + uptimeMillis;
        }

        @Override
        public long getMonotonicNanos() {
          return uptimeMillis * 1_000_000;
        }

        @Override
        public boolean isSynchronized() {
          return isSynchronized;
        }
      };
  private final Map<Integer, Long> leadsByDepot = new TreeMap<>();
  private Set<Integer> otherDepotIds = Set.of(10, 11);
  private boolean isComplete = true;
  private ClockMonitor monitor = createMonitor(Role.HEADQUARTERS);

  /** The invariant: no number of agreeing sites replaces an authority or trusted time. */
  @Test
  void trustsAgreeingSitesOnlyWithAnAuthorityOrTrustedTime() {
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      monitor = createMonitor(Role.DEPOT);
      for (int stepIndex = 0; stepIndex < 60; stepIndex++) {
        ClockContinuity continuity = random.nextBoolean() ? UNMEASURED : STEPPED;
        switch (random.nextInt(20)) {
          case 0 -> stepClock(random.nextLong(-3, 4) * HOUR_MILLIS);
          case 1 ->
              monitor.recordRefusedDevice(20 + random.nextInt(50), HOUR_MILLIS, continuity, 0);
          case 2, 3, 4 -> connectDepot(10 + random.nextInt(2), Role.DEPOT, continuity);
          default -> acceptDevice(20 + random.nextInt(50), continuity);
        }
        uptimeMillis += random.nextLong(HOUR_MILLIS / 3);
        monitor.runHeartbeat();
        updateClockState();
        assertThat(monitor.isTrusted()).as("seed=%d", seed).isFalse();
      }
      acceptDevice(99, STEADY);
      assertThat(monitor.isChecked()).as("seed=%d", seed).isTrue();
      assertThat(monitor.getContinuity()).as("seed=%d", seed).isEqualTo(STEADY);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"headquarters", "synchronized"})
  void needsThreeRebootedDevicesAsIsolatedAuthority(String authority) {
    isSynchronized = authority.equals("synchronized");
    monitor = createMonitor(isSynchronized ? Role.DEPOT : Role.HEADQUARTERS);
    acceptDevice(19, STEPPED);
    for (int siteId = 20; siteId < 23; siteId++) {
      assertThat(monitor.isTrusted()).isFalse();
      acceptDevice(siteId, UNMEASURED);
    }
    assertThat(monitor.isTrusted()).isTrue();
  }

  @Test
  void takesTimeFromRebootedHeadquartersOnceAllNeighborsWereTried() {
    monitor = createMonitor(Role.DEPOT);
    isComplete = false;
    connectDepot(10, Role.HEADQUARTERS, UNMEASURED);
    assertThat(monitor.isTrusted()).isFalse();

    isComplete = true;
    updateClockState();
    assertThat(monitor.isVerified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goesOnWithoutAuthorityAfterOneDayUnlessHeadquartersDisagrees(boolean isOpposed) {
    monitor = createMonitor(Role.DEPOT);
    if (isOpposed) {
      recordRefusal(11, Role.HEADQUARTERS, HOUR_MILLIS, UNMEASURED);
    }
    uptimeMillis = 24 * HOUR_MILLIS;
    connectDepot(10, Role.DEPOT, UNMEASURED);
    assertThat(monitor.isTrusted()).isFalse();

    uptimeMillis++;
    updateClockState();
    assertThat(monitor.isTrusted()).isEqualTo(!isOpposed);
  }

  @Test
  void neverGoesOnWithOnlyRebootedDevices() {
    monitor = createMonitor(Role.DEPOT);
    uptimeMillis = 100 * HOUR_MILLIS;
    for (int siteId = 20; siteId < 60; siteId++) {
      acceptDevice(siteId, UNMEASURED);
      monitor.runHeartbeat();
    }
    assertThat(monitor.needsOperator()).isTrue();

    monitor.recordTrustedCheck(
        new ClockEvent(0, ClockEvent.Kind.ACCEPTANCE, ClockSample.read(clock), 0));
    updateClockState();
    assertThat(monitor.isTrusted()).isTrue();

    stepClock(HOUR_MILLIS);
    assertThat(monitor.isTrusted()).isFalse();
  }

  @Test
  void losesTrustedTimeOnlyToTwoTrustedDepotsThatAgreeWithEachOther() {
    acceptDevice(20, STEADY);
    recordRefusal(10, Role.DEPOT, HOUR_MILLIS, STEADY);
    recordRefusal(11, Role.DEPOT, -HOUR_MILLIS, STEADY);
    assertThat(monitor.isTrusted()).isTrue();
    recordRefusal(11, Role.DEPOT, HOUR_MILLIS, UNMEASURED);
    assertThat(monitor.isTrusted()).isTrue();

    recordRefusal(11, Role.DEPOT, HOUR_MILLIS + 1_000, STEADY);
    assertThat(monitor.getContradiction()).isNotNull();
    assertThat(monitor.isTrusted()).isFalse();
    assertThat(monitor.getContinuity()).isEqualTo(STEPPED);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void overrulesDepotAsAuthorityUnlessItHasTrustedTime(int offsetHours) {
    recordRefusal(11, Role.DEPOT, offsetHours * HOUR_MILLIS, STEADY);
    connectDepot(10, Role.DEPOT, UNMEASURED);
    assertThat(monitor.getContradiction()).isNotNull();
    assertThat(monitor.isTrusted()).isFalse();

    recordRefusal(11, Role.DEPOT, offsetHours * HOUR_MILLIS, UNMEASURED);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void givesNoEvidenceAfterAJumpEvenAsTheOnlyDepot() {
    otherDepotIds = Set.of();
    updateClockState();
    bootMillis -= 2 * HOUR_MILLIS;
    assertThat(monitor.isVerified()).isFalse();

    stepClock(0);
    assertThat(monitor.isVerified()).isFalse();

    acceptDevice(20, UNMEASURED);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void doesNotTrustItselfAsOnlyDepotWhileSteadyDeviceDisagrees() {
    otherDepotIds = Set.of();
    monitor.recordRefusedDevice(21, HOUR_MILLIS, UNMEASURED, 0);
    updateClockState();
    assertThat(monitor.isTrusted()).isTrue();

    monitor.recordRefusedDevice(21, HOUR_MILLIS, STEADY, 0);
    acceptDevice(20, STEPPED);
    assertThat(monitor.isTrusted()).isFalse();
  }

  @Test
  void isTrustedAfterPauseOnceSteadyDeviceAgrees() {
    connectDepot(10, Role.DEPOT, UNMEASURED);
    stepClock(HOUR_MILLIS);
    acceptDevice(20, UNMEASURED);
    assertThat(monitor.isTrusted()).isFalse();

    acceptDevice(20, STEADY);
    assertThat(monitor.isTrusted()).isTrue();
  }

  @Test
  void acceptsStepThatEveryDepotSharesAlthoughNoneIsConnected() {
    stepClock(HOUR_MILLIS);
    monitor.recordAgreeingSite(10, Role.DEPOT, STEPPED);
    acceptDevice(20, STEPPED);
    assertThat(monitor.isChecked()).isFalse();

    monitor.recordAgreeingSite(11, Role.DEPOT, UNMEASURED);
    updateClockState();
    assertThat(monitor.isChecked()).isTrue();
    assertThat(monitor.isVerified()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 40})
  void isNoWitnessAfterAStepOrFarFromTheLastAgreement(int outageDays) {
    bootMillis = AGREEMENT_MILLIS + Duration.ofDays(outageDays).toMillis();
    monitor = createMonitor(Role.HEADQUARTERS);
    stepClock(outageDays == 0 ? HOUR_MILLIS : 0);
    connectDepot(10, Role.DEPOT, UNMEASURED);
    acceptDevice(20, UNMEASURED);
    assertThat(monitor.isTrusted()).isFalse();

    connectDepot(11, Role.DEPOT, UNMEASURED);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void allowsRetentionAsOnlyDepotWhileAgreeingSitesOutnumberSteadyDisagreeingDevices() {
    otherDepotIds = Set.of();
    monitor.recordAgreeingClient();
    updateClockState();
    assertThat(monitor.getContinuity()).isEqualTo(UNMEASURED);

    for (int siteId : List.of(20, 22)) {
      assertThat(monitor.allowsRetention()).isFalse();
      acceptDevice(siteId, UNMEASURED);
      assertThat(monitor.allowsRetention()).isTrue();
      monitor.recordRefusedDevice(21, HOUR_MILLIS, STEADY, 0);
    }
  }

  /** The only depot's check against its own clock is stored as a reading. */
  @ParameterizedTest
  @CsvSource({
    "ACCEPTANCE, none, true, STEADY",
    "READING, none, false, UNMEASURED",
    "ACCEPTANCE, step, false, STEPPED",
    "ACCEPTANCE, reboot, false, UNMEASURED"
  })
  void continuesOnlyAConfirmedStoredCheck(
      ClockEvent.Kind kind, String fault, boolean isContinued, ClockContinuity expectedContinuity) {
    uptimeMillis = HOUR_MILLIS;
    ClockMonitor.StoredState stored =
        new ClockMonitor.StoredState(
            AGREEMENT_MILLIS, new ClockEvent(0, kind, ClockSample.read(clock), 0));
    bootMillis += fault.equals("none") ? 0 : 2 * HOUR_MILLIS;
    uptimeMillis = fault.equals("reboot") ? 0 : 2 * HOUR_MILLIS;

    monitor = new ClockMonitor(clock, Role.HEADQUARTERS, stored);
    updateClockState();
    assertThat(monitor.isTrusted()).as("isolated depot").isEqualTo(isContinued);

    otherDepotIds = Set.of();
    monitor = new ClockMonitor(clock, Role.HEADQUARTERS, stored);
    updateClockState();
    assertThat(monitor.allowsRetention()).isEqualTo(isContinued);
    monitor.recordAgreeingClient();
    updateClockState();
    assertThat(monitor.allowsRetention()).isEqualTo(isContinued);
    assertThat(monitor.getContinuity()).isEqualTo(expectedContinuity);

    acceptDevice(20, UNMEASURED);
    assertThat(monitor.allowsRetention()).isTrue();
  }

  @Test
  void losesTrustThatRebootedDevicesGaveOnceSteadyDevicesOutweighThem() {
    for (int siteId = 20; siteId < 23; siteId++) {
      acceptDevice(siteId, UNMEASURED);
    }
    ClockEvent ownCheck = new ClockEvent(0, ClockEvent.Kind.ACCEPTANCE, ClockSample.read(clock), 0);
    for (int siteId = 30; siteId < 32; siteId++) {
      assertThat(monitor.isTrusted()).isTrue();
      monitor.recordRefusedDevice(siteId, HOUR_MILLIS, STEADY, 0);
      updateClockState();
    }
    monitor.recordTrustedCheck(ownCheck);
    updateClockState();
    assertThat(monitor.isTrusted()).isFalse();

    uptimeMillis++;
    monitor.recordTrustedCheck(
        new ClockEvent(0, ClockEvent.Kind.ACCEPTANCE, ClockSample.read(clock), 0));
    updateClockState();
    assertThat(monitor.isTrusted()).as("after an operator's confirmation").isTrue();
  }

  @Test
  void isNotTrustedAfterOneRebootedAgreementWhileSteadyDeviceDisagrees() {
    acceptDevice(20, STEPPED);
    acceptDevice(21, UNMEASURED);
    monitor.recordRefusedDevice(22, HOUR_MILLIS, STEADY, 0);
    updateClockState();
    assertThat(monitor.isTrusted()).isFalse();
    assertThat(monitor.isDisputed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"-2, 0, true", "-2, 1, true", "-2, 2, false", "2, 12, true"})
  void isDisputedBySteadyDeviceUnlessItsSleepExplainsItsLead(
      int offsetHours, int sleepHours, boolean isDisputed) {
    monitor.recordRefusedDevice(20, offsetHours * HOUR_MILLIS, STEADY, sleepHours * HOUR_MILLIS);
    assertThat(monitor.isDisputed()).isEqualTo(isDisputed);

    monitor.recordRefusedDevice(21, offsetHours * HOUR_MILLIS, STEADY, sleepHours * HOUR_MILLIS);
    assertThat(monitor.isDisputed()).isTrue();
  }

  private ClockMonitor createMonitor(Role role) {
    leadsByDepot.clear();
    return new ClockMonitor(clock, role, new ClockMonitor.StoredState(AGREEMENT_MILLIS, null));
  }

  private void stepClock(long stepMillis) {
    bootMillis += stepMillis;
    if (monitor.resetIfStepped()) {
      leadsByDepot.clear();
    }
    updateClockState();
  }

  private void acceptDevice(int siteId, ClockContinuity continuity) {
    monitor.recordAgreeingClient();
    monitor.recordAgreeingSite(siteId, Role.DEVICE, continuity);
    updateClockState();
  }

  private void connectDepot(int depotId, Role role, ClockContinuity continuity) {
    monitor.recordAgreeingSite(depotId, role, continuity);
    leadsByDepot.put(depotId, 0L);
    updateClockState();
  }

  private void recordRefusal(
      int depotId, Role role, long offsetMillis, ClockContinuity continuity) {
    monitor.recordRefusingDepot(
        depotId, role, new ClockSkewException("", offsetMillis, false, false, continuity, null));
    updateClockState();
  }

  private void updateClockState() {
    monitor.updateClockState(
        new ClockMonitor.Neighbors(
            otherDepotIds.isEmpty(),
            leadsByDepot,
            isComplete,
            leadsByDepot.size() < otherDepotIds.size(),
            otherDepotIds));
  }
}
