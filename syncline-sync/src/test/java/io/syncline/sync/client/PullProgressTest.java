package io.syncline.sync.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.sync.protocol.StoredRange;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A part of 100 bytes or 1,000 edits. */
class PullProgressTest implements Clock {
  private long nowMillis;
  private final PullProgress progress = new PullProgress(this, 100, 1_000);

  @Test
  void waitsForAFastDownload() {
    receiveRange(100, 20, 0);
    assertThat(progress.decideEarlyMerge()).isFalse();
  }

  @Test
  void keepsMergingDuringASlowDownloadUntilItsEndIsNear() {
    receiveRange(250, 10, 0);
    assertThat(progress.decideEarlyMerge()).isFalse();
    receiveRange(500, 10, 0);
    assertThat(progress.decideEarlyMerge()).isTrue();
    receiveRange(2_000, 60, 0);
    assertThat(progress.decideEarlyMerge()).isTrue();
    receiveRange(2_375, 15, 0);
    assertThat(progress.decideEarlyMerge()).isFalse();
  }

  @Test
  void estimatesByEditsIfTheyEndThePartFirst() {
    receiveRange(900, 20, 900);
    assertThat(progress.decideEarlyMerge()).isFalse();
  }

  @Test
  void mergesWhatHasArrivedIfTheDownloadStalls() {
    receiveRange(10, 5, 0);
    nowMillis = 1_500;
    assertThat(progress.decideEarlyMerge()).isTrue();
  }

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }

  private void receiveRange(long arrivalMillis, long byteCount, long editCount) {
    nowMillis = arrivalMillis;
    progress.recordRange(new StoredRange(1, 1, byteCount, editCount));
  }
}
