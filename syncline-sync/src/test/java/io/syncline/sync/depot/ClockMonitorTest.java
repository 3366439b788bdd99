package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.Clock;
import io.syncline.sync.security.Role;
import java.time.Duration;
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

  private ClockMonitor monitor = new ClockMonitor(clock, AGREEMENT_MILLIS);

  @Test
  void isNotVerifiedBeforeAllNeighboursWereTried() {
    monitor.updateVerdict(false, 1, false);
    assertThat(monitor.isVerified()).isFalse();

    monitor.updateVerdict(false, 1, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @Test
  void isOutvotedOnlyByPeersThatAgreeWithEachOther() {
    monitor.recordDisagreement(2, HOUR_MILLIS, false);
    monitor.recordDisagreement(3, -HOUR_MILLIS, false);
    monitor.updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNull();

    monitor.recordDisagreement(3, HOUR_MILLIS + 1_000, false);
    monitor.updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNotNull();
  }

  @Test
  void losesATieOnlyWhileUnverified() {
    monitor.updateVerdict(false, 1, true);
    monitor.recordDisagreement(2, HOUR_MILLIS, true);
    monitor.updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNull();

    wallMillis += HOUR_MILLIS;
    assertThat(monitor.resetIfStepped()).isTrue();
    monitor.recordDisagreement(2, HOUR_MILLIS, true);
    monitor.updateVerdict(false, 0, true);
    assertThat(monitor.getMajority()).isNotNull();
  }

  @Test
  void givesNoEvidenceAfterAJumpEvenAsTheOnlyDepot() {
    monitor.updateVerdict(true, 0, true);
    wallMillis -= 2 * HOUR_MILLIS;
    assertThat(monitor.isVerified()).isFalse();

    monitor.resetIfStepped();
    monitor.updateVerdict(true, 0, true);
    assertThat(monitor.isVerified()).isFalse();

    monitor.recordWitness(Role.DEVICE);
    monitor.updateVerdict(true, 0, true);
    assertThat(monitor.isVerified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 40})
  void isImplausibleFarFromTheLastAgreementUntilADepotConfirmsIt(int elapsedDays) {
    assertThat(monitor.isPlausible()).isTrue();
    wallMillis = AGREEMENT_MILLIS + Duration.ofDays(elapsedDays).toMillis();
    monitor = new ClockMonitor(clock, AGREEMENT_MILLIS);

    monitor.recordWitness(Role.DEVICE);
    assertThat(monitor.isPlausible()).isFalse();
    assertThat(monitor.isChecked()).isFalse();

    monitor.recordWitness(Role.DEPOT);
    assertThat(monitor.isChecked()).isTrue();
  }
}
