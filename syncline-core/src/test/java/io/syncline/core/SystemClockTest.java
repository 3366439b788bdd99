package io.syncline.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SystemClockTest {
  @Test
  @EnabledOnOs({OS.LINUX, OS.WINDOWS})
  void advancesUptimeAtLeastAsFarAsMonotonicTime() throws InterruptedException {
    long startUptimeNanos = Clock.SYSTEM.findUptimeNanos().orElseThrow();
    long startNanos = Clock.SYSTEM.getMonotonicNanos();
    Thread.sleep(25);
    long elapsedNanos = Clock.SYSTEM.getMonotonicNanos() - startNanos;

    assertThat(Clock.SYSTEM.findUptimeNanos().orElseThrow() - startUptimeNanos)
        .isGreaterThanOrEqualTo(elapsedNanos);
  }
}
