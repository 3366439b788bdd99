package io.syncline.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Uptime;
import org.junit.jupiter.api.Test;

class ClockSampleTest {
  private static final long HOUR = 3_600_000;
  private static final ClockSample START = createSample(10 * HOUR, 0);

  @Test
  void ignoresSchedulingNoiseAndDrift() {
    assertThat(START.measureStep(createSample(11 * HOUR + 200, HOUR))).hasValue(0);
    assertThat(START.measureStep(createSample(110 * HOUR + 20_000, 100 * HOUR))).hasValue(0);
  }

  @Test
  void measuresStepsInBothDirections() {
    assertThat(START.measureStep(createSample(13 * HOUR, HOUR))).hasValue(2 * HOUR);
    assertThat(START.measureStep(createSample(9 * HOUR, HOUR))).hasValue(-2 * HOUR);
  }

  @Test
  void comparesDifferentOriginsOnlyIfBothClocksAdvancedEqually() {
    assertThat(START.measureStep(new ClockSample(13 * HOUR, new Uptime(2, HOUR)))).isEmpty();
    assertThat(START.measureStep(new ClockSample(11 * HOUR, new Uptime(2, HOUR)))).hasValue(0);
  }

  @Test
  void measuresNoStepAcrossDecreasingUptime() {
    assertThat(createSample(HOUR, HOUR).measureStep(START)).isEmpty();
  }

  private static ClockSample createSample(long wallMillis, long uptimeMillis) {
    return new ClockSample(wallMillis, new Uptime(1, uptimeMillis));
  }
}
