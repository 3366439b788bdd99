package io.syncline.sync.protocol;

import static io.syncline.sync.protocol.BackgroundScheduler.Job.COMPARISON;
import static io.syncline.sync.protocol.BackgroundScheduler.Job.VIOLATIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BackgroundSchedulerTest {
  private long nowSeconds;
  private boolean hasBacklog = true;
  private final BackgroundScheduler scheduler =
      new BackgroundScheduler(
          new Clock() {
            @Override
            public long getEpochMillis() {
              return 0;
            }

            @Override
            public long getMonotonicNanos() {
              return TimeUnit.SECONDS.toNanos(nowSeconds);
            }
          },
          1_000,
          () -> hasBacklog);

  @Test
  void jobResumesTenSecondsAfterTheBacklog() {
    assertThat(scheduler.shouldYield(COMPARISON)).isTrue();
    hasBacklog = false;
    nowSeconds = 9;
    assertThat(scheduler.shouldYield(COMPARISON)).isTrue();
    nowSeconds = 10;
    assertThat(scheduler.shouldYield(COMPARISON)).isFalse();
  }

  @Test
  void endlessBacklogDelaysEachJobForItsLimit() {
    assertThat(scheduler.shouldYield(COMPARISON)).isTrue();
    assertThat(scheduler.shouldYield(VIOLATIONS)).isTrue();

    nowSeconds = 1_800;
    assertThat(scheduler.shouldYield(COMPARISON)).isTrue();
    assertThat(scheduler.shouldYield(VIOLATIONS)).isFalse();

    nowSeconds = 3_600;
    assertThat(scheduler.shouldYield(COMPARISON)).isFalse();
    assertThat(scheduler.shouldYield(VIOLATIONS)).isFalse();
    scheduler.recordCompletion(COMPARISON);
    assertThat(scheduler.shouldYield(COMPARISON)).isTrue();
  }
}
