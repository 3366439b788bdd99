package io.syncline.pages.file;

/**
 * Statistics of a durable commit.
 *
 * @param rebaseCount how often the plan was moved onto clients' newer commits
 * @param maxLockNanos the longest hold of the write lock
 */
public record PageCommit(Protocol protocol, int frameCount, int rebaseCount, long maxLockNanos) {
  /** How the frames reached the WAL. */
  public enum Protocol {
    /** In one hold of the write lock. */
    LOCKED,
    /** In many short holds, after a gap that clients' commits could use. */
    STAGED
  }
}
