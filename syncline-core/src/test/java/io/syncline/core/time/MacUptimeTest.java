package io.syncline.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

/** Models a kernel whose monotonic clock omits sleep, and whose boot time follows each step. */
class MacUptimeTest implements Clock {
  private long bootMillis = 1_800_000_000_123L;
  private long uptimeMillis = 5_000;
  private long sleepMillis;
  private int queryCount;

  @Test
  void includesSleepAndExcludesStepsWithOneQueryForEach() {
    MacUptime uptime = new MacUptime(this, this::formatBootTime);
    assertThat(uptime.getUptimeMillis()).isEqualTo(uptimeMillis);
    Random random = new Random(1);
    int expectedQueryCount = 1;
    for (int index = 0; index < 1_000; index++) {
      long durationMillis = random.nextLong(1_000, 86_400_000);
      int action = random.nextInt(3);
      if (action == 0) {
        bootMillis += random.nextBoolean() ? durationMillis : -durationMillis;
      } else {
        uptimeMillis += durationMillis;
        sleepMillis += action == 1 ? durationMillis : 0;
      }
      expectedQueryCount += action < 2 ? 1 : 0;

      assertThat(uptime.getUptimeMillis()).as("index=%d", index).isEqualTo(uptimeMillis);
    }
    assertThat(queryCount).isEqualTo(expectedQueryCount);
  }

  @Override
  public long getEpochMillis() {
    return bootMillis + uptimeMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return (uptimeMillis - sleepMillis) * 1_000_000;
  }

  private String formatBootTime() {
    queryCount++;
    return "{ sec = "
        + bootMillis / 1000
        + ", usec = "
        + bootMillis % 1000 * 1000
        + " } Fri Jan 15 08:00:00 2027";
  }
}
