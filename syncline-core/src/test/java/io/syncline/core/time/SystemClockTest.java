package io.syncline.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SystemClockTest {
  @Test
  void readsTheRawClock() {
    assertThat(Math.abs(Clock.SYSTEM.measureSlewMillis().orElseThrow()))
        .isLessThan(Clock.SYSTEM.getUptime().millis() / 5);
  }

  @Test
  void advancesUptimeAtLeastAsFarAsMonotonicTime() throws InterruptedException {
    long startUptimeMillis = Clock.SYSTEM.getUptime().millis();
    long startNanos = Clock.SYSTEM.getMonotonicNanos();
    Thread.sleep(25);
    long elapsedNanos = Clock.SYSTEM.getMonotonicNanos() - startNanos;

    assertThat(Clock.SYSTEM.getUptime().millis() - startUptimeMillis)
        .isGreaterThanOrEqualTo(elapsedNanos / 1_000_000);
  }
}
