package io.syncline.sync.depot;

import static io.syncline.sync.protocol.wire.ClockContinuity.STEADY;
import static io.syncline.sync.protocol.wire.ClockContinuity.STEPPED;
import static io.syncline.sync.protocol.wire.ClockContinuity.UNMEASURED;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Clock;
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
      new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, null));

  @Test
  void isNotVerifiedBeforeAllNeighboursWereTried() {
    updateVerdict(false, 1, false);
    assertThat(monitor.isVerified()).isFalse();

    updateVerdict(false, 1, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void isOutvotedOnlyByPeersThatAgreeWithEachOther() {
    monitor.recordDisagreement(2, HOUR_MILLIS, false, UNMEASURED);
    monitor.recordDisagreement(3, -HOUR_MILLIS, false, UNMEASURED);
    updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNull();

    monitor.recordDisagreement(3, HOUR_MILLIS + 1_000, false, UNMEASURED);
    updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNotNull();
  }

  @Test
  void losesATieOnlyWhileUnverified() {
    updateVerdict(false, 1, true);
    monitor.recordDisagreement(2, HOUR_MILLIS, true, UNMEASURED);
    updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNull();

    wallMillis += HOUR_MILLIS;
    assertThat(monitor.resetIfStepped()).isTrue();
    monitor.recordDisagreement(2, HOUR_MILLIS, true, UNMEASURED);
    updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNotNull();
  }

  @Test
  void givesNoEvidenceAfterAJumpEvenAsTheOnlyDepot() {
    updateVerdict(true, 0, true);
    wallMillis -= 2 * HOUR_MILLIS;
    assertThat(monitor.isVerified()).isFalse();

    monitor.resetIfStepped();
    updateVerdict(true, 0, true);
    assertThat(monitor.isVerified()).isFalse();

    monitor.recordWitness(20, Role.DEVICE, UNMEASURED);
    updateVerdict(true, 0, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 40})
  void isImplausibleFarFromTheLastAgreementUntilADepotConfirmsIt(int elapsedDays) {
    monitor.recordWitness(20, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isPlausible()).isTrue();
    wallMillis = AGREEMENT_MILLIS + Duration.ofDays(elapsedDays).toMillis();
    monitor = new ClockMonitor(clock, new ClockMonitor.StoredState(AGREEMENT_MILLIS, null));

    monitor.recordWitness(20, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isPlausible()).isFalse();
    assertThat(monitor.isChecked()).isFalse();

    monitor.recordWitness(21, Role.DEPOT, UNMEASURED);
    assertThat(monitor.isChecked()).isTrue();
  }

  @Test
  void isImplausibleAfterRebootWhileSteadyDeviceDisagrees() {
    monitor.recordWitness(20, Role.DEVICE, STEPPED);
    assertThat(monitor.isPlausible()).isFalse();
    monitor.recordWitness(21, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isPlausible()).isTrue();

    monitor.recordDeviceDisagreement(22, HOUR_MILLIS, STEADY);
    assertThat(monitor.isPlausible()).isFalse();
  }

  @Test
  void isPlausibleAfterPauseOnceSteadyDeviceAgrees() {
    updateVerdict(false, 1, true);
    wallMillis += HOUR_MILLIS;
    monitor.resetIfStepped();
    monitor.recordWitness(20, Role.DEVICE, UNMEASURED);
    assertThat(monitor.isPlausible()).isFalse();

    monitor.recordWitness(20, Role.DEVICE, STEADY);
    assertThat(monitor.isPlausible()).isTrue();
  }

  @Test
  void isNotVerifiedAfterStepByOneDepotThatHasRebooted() {
    wallMillis += HOUR_MILLIS;
    monitor.resetIfStepped();

    updateVerdict(false, 1, true);
    assertThat(monitor.isVerified()).isFalse();
    updateVerdict(false, 2, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void acceptsStepThatEveryDepotSharesAlthoughNoneIsConnected() {
    wallMillis += HOUR_MILLIS;
    monitor.resetIfStepped();
    monitor.recordWitness(20, Role.DEVICE, STEPPED);

    monitor.recordWitness(10, Role.DEPOT, STEPPED);
    updateVerdict(false, 0, true);
    assertThat(monitor.isChecked()).isFalse();
    monitor.recordWitness(11, Role.DEPOT, UNMEASURED);
    updateVerdict(false, 0, true);
    assertThat(monitor.isChecked()).isTrue();
    assertThat(monitor.isVerified()).isFalse();
  }

  private void updateVerdict(boolean isOnlyDepot, int agreeingCount, boolean isComplete) {
    Map<Integer, Long> leadsByDepot = new TreeMap<>();
    for (int depotId = 10; depotId < 10 + agreeingCount; depotId++) {
      monitor.recordWitness(depotId, Role.DEPOT, UNMEASURED);
      leadsByDepot.put(depotId, 0L);
    }
    monitor.updateVerdict(
        new ClockMonitor.Neighbours(isOnlyDepot, leadsByDepot, isComplete, true, Set.of(10, 11)));
  }
}
