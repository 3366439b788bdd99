package io.syncline.sync.depot;

import static io.syncline.sync.protocol.wire.ClockContinuity.STEADY;
import static io.syncline.sync.protocol.wire.ClockContinuity.STEPPED;
import static io.syncline.sync.protocol.wire.ClockContinuity.UNMEASURED;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockMonitorTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long AGREEMENT_MILLIS = Duration.ofDays(20_000).toMillis();

  private long wallMillis = AGREEMENT_MILLIS + HOUR_MILLIS;

  private final Clock clock =
      new Clock() {
        @Override
        public long getEpochMillis() {
          return wallMillis;
        }

        @Override
        public long getMonotonicNanos() {
          return 0;
        }
      };

  private ClockMonitor monitor =
      new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, null, false));

  @Test
  void isNotVerifiedBeforeAllNeighborsWereTried() {
    updateClockState(false, 1, false);
    assertThat(monitor.isVerified()).isFalse();

    updateClockState(false, 1, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void isOutvotedOnlyByPeersThatAgreeWithEachOther() {
    monitor.recordDisagreement(2, HOUR_MILLIS, false, UNMEASURED);
    monitor.recordDisagreement(3, -HOUR_MILLIS, false, UNMEASURED);
    updateClockState(false, 0, true);
    assertThat(monitor.getMajority()).isNull();

    monitor.recordDisagreement(3, HOUR_MILLIS + 1_000, false, UNMEASURED);
    updateClockState(false, 0, true);
    assertThat(monitor.getMajority()).isNotNull();
  }

  @Test
  void losesATieOnlyWhileUnverified() {
    updateClockState(false, 1, true);
    monitor.recordDisagreement(2, HOUR_MILLIS, true, UNMEASURED);
    updateClockState(false, 0, true);
    assertThat(monitor.getMajority()).isNull();

    wallMillis += HOUR_MILLIS;
    assertThat(monitor.resetIfStepped()).isTrue();
    monitor.recordDisagreement(2, HOUR_MILLIS, true, UNMEASURED);
    updateClockState(false, 0, true);
    assertThat(monitor.getMajority()).isNotNull();
  }

  @Test
  void givesNoEvidenceAfterAJumpEvenAsTheOnlyDepot() {
    updateClockState(true, 0, true);
    wallMillis -= 2 * HOUR_MILLIS;
    assertThat(monitor.isVerified()).isFalse();

    monitor.resetIfStepped();
    updateClockState(true, 0, true);
    assertThat(monitor.isVerified()).isFalse();

    monitor.recordConfirmingPeer(20, Role.DEVICE, UNMEASURED);
    updateClockState(true, 0, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 40})
  void isImplausibleFarFromTheLastAgreementUntilADepotConfirmsIt(int elapsedDays) {
    monitor.recordConfirmingPeer(20, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isWithinBounds()).isTrue();
    wallMillis = AGREEMENT_MILLIS + Duration.ofDays(elapsedDays).toMillis();
    monitor = new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, null, false));

    monitor.recordConfirmingPeer(20, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isWithinBounds()).isFalse();
    assertThat(monitor.isChecked()).isFalse();

    monitor.recordConfirmingPeer(21, Role.DEPOT, UNMEASURED);
    assertThat(monitor.isChecked()).isTrue();
  }

  @Test
  void isImplausibleAfterRebootWhileSteadyDeviceDisagrees() {
    monitor.recordConfirmingPeer(20, Role.DEVICE, STEPPED);
    assertThat(monitor.isWithinBounds()).isFalse();
    monitor.recordConfirmingPeer(21, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isWithinBounds()).isTrue();

    monitor.recordDeviceDisagreement(22, HOUR_MILLIS, STEADY);
    assertThat(monitor.isWithinBounds()).isFalse();
  }

  @Test
  void isPlausibleAfterPauseOnceSteadyDeviceAgrees() {
    updateClockState(false, 1, true);
    wallMillis += HOUR_MILLIS;
    monitor.resetIfStepped();
    monitor.recordConfirmingPeer(20, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isWithinBounds()).isFalse();

    monitor.recordConfirmingPeer(20, Role.DEVICE, STEADY);
    assertThat(monitor.isWithinBounds()).isTrue();
  }

  @Test
  void isNotVerifiedAfterStepByOneDepotThatHasRebooted() {
    wallMillis += HOUR_MILLIS;
    monitor.resetIfStepped();

    updateClockState(false, 1, true);
    assertThat(monitor.isVerified()).isFalse();
    updateClockState(false, 2, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void acceptsStepThatEveryDepotSharesAlthoughNoneIsConnected() {
    wallMillis += HOUR_MILLIS;
    monitor.resetIfStepped();
    monitor.recordConfirmingPeer(20, Role.DEVICE, STEPPED);

    monitor.recordConfirmingPeer(10, Role.DEPOT, STEPPED);
    updateClockState(false, 0, true);
    assertThat(monitor.isChecked()).isFalse();
    monitor.recordConfirmingPeer(11, Role.DEPOT, UNMEASURED);
    updateClockState(false, 0, true);
    assertThat(monitor.isChecked()).isTrue();
    assertThat(monitor.isVerified()).isFalse();
  }

  @Test
  void needsThreeRebootedDevicesAfterRebootWhileIsolated() {
    updateClockState(false, 0, true);
    for (int siteId = 20; siteId < 23; siteId++) {
      assertThat(monitor.isWithinBounds()).isFalse();
      monitor.recordConfirmingPeer(siteId, Role.DEVICE, UNMEASURED);
    }
    assertThat(monitor.isWithinBounds()).isTrue();
  }

  @Test
  void allowsRetentionAsOnlyDepotOnceAnotherSiteConfirmsTheClock() {
    ClockEvent ownCheck = new ClockEvent(0, ClockEvent.Kind.ACCEPTANCE, ClockSample.read(clock), 0);
    monitor =
        new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, ownCheck, false));
    monitor.recordAgreeingProcess(1, Role.HEADQUARTERS, UNMEASURED);
    updateClockState(true, 0, true);
    assertThat(monitor.allowsRetention()).isFalse();
    assertThat(monitor.getContinuity()).isEqualTo(UNMEASURED);

    monitor.recordConfirmingPeer(20, Role.DEVICE, UNMEASURED);
    updateClockState(true, 0, true);
    assertThat(monitor.allowsRetention()).isTrue();

    monitor =
        new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, ownCheck, true));
    updateClockState(true, 0, true);
    assertThat(monitor.allowsRetention()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void overrulesDepotAsRebootedMajorityUnlessItIsSteady(int offsetHours) {
    monitor.recordDisagreement(11, offsetHours * HOUR_MILLIS, false, STEADY);
    updateClockState(false, 1, true);
    assertThat(monitor.isWithinBounds()).isFalse();

    monitor.recordDisagreement(11, offsetHours * HOUR_MILLIS, false, UNMEASURED);
    updateClockState(false, 1, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 40})
  void needsEveryDepotToAnswerFarFromTheLastAgreement(int elapsedDays) {
    wallMillis = AGREEMENT_MILLIS + Duration.ofDays(elapsedDays).toMillis();
    monitor = new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, null, false));

    updateClockState(false, 1, true);
    assertThat(monitor.isWithinBounds()).isFalse();
    updateClockState(false, 2, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void suspendsRetentionUntilAgreeingSitesOutnumberSteadyDisagreeingDevices() {
    monitor.recordConfirmingPeer(20, Role.DEVICE, UNMEASURED);
    updateClockState(true, 0, true);
    monitor.recordDeviceDisagreement(21, HOUR_MILLIS, STEADY);
    updateClockState(true, 0, true);
    assertThat(monitor.allowsRetention()).isFalse();

    monitor.recordConfirmingPeer(22, Role.DEVICE, UNMEASURED);
    updateClockState(true, 0, true);
    assertThat(monitor.allowsRetention()).isTrue();
  }

  private void updateClockState(boolean isOnlyDepot, int agreeingCount, boolean isComplete) {
    Map<Integer, Long> leadsByDepot = new TreeMap<>();
    for (int depotId = 10; depotId < 10 + agreeingCount; depotId++) {
      monitor.recordConfirmingPeer(depotId, Role.DEPOT, UNMEASURED);
      leadsByDepot.put(depotId, 0L);
    }
    monitor.updateClockState(
        new ClockMonitor.Neighbors(
            isOnlyDepot, leadsByDepot, isComplete, true, isOnlyDepot ? Set.of() : Set.of(10, 11)));
  }
}
