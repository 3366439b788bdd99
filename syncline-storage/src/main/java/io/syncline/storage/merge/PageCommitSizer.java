package io.syncline.storage.merge;

import io.syncline.pages.wal.WalBound;

/**
 * Sizes the page writer's commits from their measured frames, so that each fits the WAL's bound.
 */
final class PageCommitSizer {
  private static final long MIN_EDIT_COUNT = 2 * WriterSelector.MIN_PAGE_EDIT_COUNT;

  private final long targetFrameCount;
  private long maxEditCount;

  PageCommitSizer(WalBound bound) {
    targetFrameCount = bound.getTargetFrameCount();
    maxEditCount = clampEditCount(targetFrameCount * PlanExecutor.EDITS_PER_FRAME);
  }

  long getMaxEditCount() {
    return maxEditCount;
  }

  /** The edits of a small commit share fewer pages, so it does not predict a large one. */
  void recordCommit(long editCount, long frameCount) {
    long fittingEditCount =
        clampEditCount((long) ((double) editCount * targetFrameCount / Math.max(1, frameCount)));
    if (2 * frameCount > targetFrameCount) {
      maxEditCount = fittingEditCount;
    } else if (2 * editCount >= maxEditCount) {
      maxEditCount = Math.min(2 * maxEditCount, fittingEditCount);
    }
  }

  private static long clampEditCount(long editCount) {
    return Math.min(PlanMemory.MAX_EDIT_COUNT, Math.max(MIN_EDIT_COUNT, editCount));
  }
}
