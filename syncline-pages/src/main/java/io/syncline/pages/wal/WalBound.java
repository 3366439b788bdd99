package io.syncline.pages.wal;

/** The size that merges keep a WAL below, and its division between one merge and other commits. */
public record WalBound(long maxFrameCount) {
  public static final WalBound NONE = new WalBound(1L << 40);

  private static final int FRAME_HEADER_BYTES = 24;
  private static final int RESERVE_DIVISOR = 32;

  public static WalBound ofBytes(long maxByteCount, long pageSize) {
    return new WalBound(maxByteCount / (pageSize + FRAME_HEADER_BYTES));
  }

  /** Returns the room for small commits, which is reserved both before and after a large merge. */
  long getReserveFrameCount() {
    return maxFrameCount / RESERVE_DIVISOR;
  }

  /** Returns the size for which to plan a merge, so that a 7% larger one still fits. */
  public long getTargetFrameCount() {
    return maxFrameCount - 4 * getReserveFrameCount();
  }

  /** Allows for a merge of three times {@code expectedFrameCount}. */
  boolean isRestartDue(long frameCount, long expectedFrameCount) {
    return frameCount > getReserveFrameCount()
        && frameCount + 3 * expectedFrameCount > maxFrameCount * 3 / 4;
  }

  /**
   * Returns the frames that a merge may append to {@code frameCount}. If a reader has prevented the
   * restart, smaller merges would only append more frames in total.
   */
  public long countAvailableFrames(long frameCount) {
    return maxFrameCount - getReserveFrameCount() - (isRestartDue(frameCount, 0) ? 0 : frameCount);
  }
}
