package io.syncline.sync.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClockComparisonTest {
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  @Test
  void findsSkewInBothDirections() {
    assertThat(new ClockComparison(HOUR_MILLIS, 0, HOUR_MILLIS + 50).getOffsetMillis())
        .isEqualTo(HOUR_MILLIS);
    assertThat(new ClockComparison(-50, HOUR_MILLIS, 0).getOffsetMillis()).isEqualTo(-HOUR_MILLIS);
  }

  @Test
  void acceptsExactlyFiveMinutes() {
    assertThat(new ClockComparison(0, Clock.MAX_SKEW_MILLIS, 0).isSkewed()).isFalse();
    assertThat(new ClockComparison(0, Clock.MAX_SKEW_MILLIS + 1, 0).isSkewed()).isTrue();
  }

  @Test
  void neverTakesADelayForSkew() {
    assertThat(new ClockComparison(0, 10, HOUR_MILLIS).getOffsetMillis()).isZero();
    assertThat(new ClockComparison(0, HOUR_MILLIS, HOUR_MILLIS + 10).getOffsetMillis()).isZero();
  }
}
