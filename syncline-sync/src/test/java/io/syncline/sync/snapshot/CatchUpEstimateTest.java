package io.syncline.sync.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpEstimateTest {
  private static final long DATABASE_BYTES = 2_000_000_000L;
  private static final long DSL_BYTES_PER_SECOND = 35_000_000 / 8;

  @Test
  void offersNoSnapshotForAShortBacklogOrForLargeValues() {
    assertThat(computeBreakEven(10_000_000, 5)).isZero();
    assertThat(computeBreakEven(500_000_000, 0.01)).isZero();
  }

  @Test
  void requiresAFasterLinkTheShorterTheBacklogIs() {
    assertThat(computeBreakEven(100_000_000, 25)).isGreaterThan(DSL_BYTES_PER_SECOND);
    assertThat(computeBreakEven(1_300_000_000, 900)).isBetween(1L, DSL_BYTES_PER_SECOND);
  }

  private static long computeBreakEven(long backlogByteCount, double editMergeSeconds) {
    return new CatchUpEstimate(DATABASE_BYTES, backlogByteCount, editMergeSeconds)
        .computeBreakEvenBytesPerSecond();
  }
}
