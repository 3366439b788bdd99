package io.syncline.sync.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the pacer against random arrivals and merges that cost a fixed part plus one per byte. */
class MergePacerTest implements Clock {
  private static final long STEP_MILLIS = 100;

  private final MergePacer pacer = new MergePacer(this);
  private long nowMillis;

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return nowMillis * 1_000_000;
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void stormTakesFewMergesAndDelaysNoEditForLong(long seed) {
    Random random = new Random(seed);
    long stormMillis = 600_000;
    long bytesPerMilli = 500L + random.nextInt(1_200);
    long maxFixedMillis = 5_000L + random.nextInt(15_000);
    long mergedMillis = 0;
    int mergeCount = 0;
    while (mergedMillis < stormMillis) {
      nowMillis += STEP_MILLIS;
      long arrivedMillis = Math.min(nowMillis, stormMillis);
      long byteCount = (arrivedMillis - mergedMillis) * bytesPerMilli;
      if (pacer.isMergeDue(() -> byteCount)) {
        runMerge(Math.min(maxFixedMillis, byteCount / 3_000) + byteCount / 25_000);
        assertThat(nowMillis - mergedMillis).as("the longest delay").isLessThan(150_000);
        mergedMillis = arrivedMillis;
        mergeCount++;
      }
    }
    assertThat(mergeCount).isLessThanOrEqualTo(12);
    assertThat(nowMillis - stormMillis).as("after the last push").isLessThan(65_000);
  }

  @Test
  void smallBacklogIsNeverDeferred() {
    runMerge(20_000);

    assertThat(pacer.isMergeDue(() -> MergePacer.MIN_DEFERRED_BYTES - 1)).isTrue();
    assertThat(pacer.isMergeDue(() -> MergePacer.MIN_DEFERRED_BYTES)).isFalse();
  }

  @Test
  void smallTransactionsDoNotExtendThePause() {
    runMerge(8_000);
    assertThat(pacer.isMergeDue(() -> 10_000_000)).isFalse();

    nowMillis += 2_000;

    assertThat(pacer.isMergeDue(() -> 10_000_000 + MergePacer.MIN_GROWTH_BYTES - 1)).isTrue();
  }

  private void runMerge(long durationMillis) {
    pacer.callMerge(
        () -> {
          nowMillis += durationMillis;
          return true;
        });
  }
}
