package io.syncline.sync.runtime;

import java.util.random.RandomGenerator;

/** Computes retry delays that spread out the sites that failed together. */
public final class Backoff {
  private static final int MAX_DOUBLING_COUNT = 20;

  private Backoff() {}

  /** Returns between half and all of {@code baseMillis * 2^(failureCount - 1)}, capped. */
  public static long computeDelayMillis(
      int failureCount, long baseMillis, long maxMillis, RandomGenerator random) {
    int doublingCount = Math.min(Math.max(0, failureCount - 1), MAX_DOUBLING_COUNT);
    long limitMillis = Math.min(maxMillis, baseMillis << doublingCount);
    return limitMillis / 2 + random.nextLong(limitMillis / 2 + 1);
  }
}
