package io.syncline.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClockSampleTest {
  private static final long HOUR = 3_600_000;
  private static final ClockSample START = createSample(10 * HOUR, 0);

  @Test
  void ignoresSchedulingNoise() {
    assertThat(START.measureStep(createSample(11 * HOUR + 200, HOUR))).isZero();
  }

  @Test
  void locatesForwardStepAtFirstGapOfItsSize() {
    ClockSample later = createSample(13 * HOUR, HOUR);
    assertThat(START.measureStep(later)).isEqualTo(2 * HOUR);
    assertThat(START.countEditsBeforeStep(later, List.of(10 * HOUR + 5, 12 * HOUR + 9))).isOne();
  }

  @Test
  void locatesBackwardStepWhereTimesRunBackward() {
    ClockSample later = createSample(9 * HOUR, HOUR);
    assertThat(START.countEditsBeforeStep(later, List.of(10 * HOUR + 5, 8 * HOUR + 9))).isOne();
  }

  @Test
  void countsAmbiguousEditsBeforeBackwardStep() {
    ClockSample later = createSample(18 * HOUR, 10 * HOUR);
    assertThat(START.countEditsBeforeStep(later, List.of(11 * HOUR, 17 * HOUR))).isEqualTo(2);
  }

  private static ClockSample createSample(long wallMillis, long monotonicMillis) {
    return new ClockSample(wallMillis, monotonicMillis * 1_000_000, false);
  }
}
