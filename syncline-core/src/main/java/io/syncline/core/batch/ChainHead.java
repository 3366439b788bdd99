package io.syncline.core.batch;

import io.syncline.core.codec.Hash;
import io.syncline.core.row.Timestamp;

/** Identifies the last batch of a site's chain by its sequence, hash and greatest clock. */
public record ChainHead(long sequence, Hash hash, long maxClock) {
  /** The head before a site's first batch. */
  public static final ChainHead EMPTY = new ChainHead(0, Hash.ZERO, 0);

  /** The range of {@link #withForkClock}. As clocks, these values would be in January 1970. */
  private static final long MIN_FORK_CODE = 1L << 41;

  private static final long MAX_FORK_CODE = 1L << 44;

  /**
   * Returns the predecessor of a batch that also follows the batch with {@code forkClock} on
   * another branch of its site's chain. Its {@code maxClock} is {@code forkMillis << 1 |
   * isForkLater}. Earlier releases accept any value below the actual clock.
   */
  public ChainHead withForkClock(long forkClock) {
    ChainHead head =
        new ChainHead(
            sequence,
            hash,
            Timestamp.toEpochMillis(forkClock) << 1 | (forkClock > maxClock ? 1 : 0));
    return head.getForkClock() == 0 ? this : head;
  }

  /** Returns the argument of {@link #withForkClock} without its counter, or 0. */
  public long getForkClock() {
    return maxClock >= MIN_FORK_CODE && maxClock < MAX_FORK_CODE
        ? Timestamp.toClock(maxClock >> 1)
        : 0;
  }

  /** Returns {@code maxClock}, or after {@link #withForkClock} a lower bound of it. */
  public long getClockLowerBound() {
    if (getForkClock() == 0) {
      return maxClock;
    }
    return (maxClock & 1) == 0 ? getForkClock() : 1;
  }
}
