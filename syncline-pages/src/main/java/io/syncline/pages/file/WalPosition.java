package io.syncline.pages.file;

/**
 * How far the WAL is written and checkpointed.
 *
 * @param frameCount the committed frames
 * @param backfillCount the frames that a checkpoint has copied into the database file
 * @param pageCount the size of the database at the last commit
 */
public record WalPosition(int frameCount, int backfillCount, int pageCount) {
  public int getPendingFrameCount() {
    return frameCount - backfillCount;
  }

  /** Returns whether the next write would restart the WAL if no reader uses it. */
  public boolean isRestartable() {
    return frameCount > 0 && frameCount == backfillCount;
  }
}
