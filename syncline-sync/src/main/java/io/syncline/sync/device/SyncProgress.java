package io.syncline.sync.device;

/**
 * The progress of one phase of a round. {@code PUSH}, {@code PULL} and {@code MERGE} overlap.
 *
 * @param totalCount an estimate that is never below {@code doneCount}, in the phase's unit
 */
public record SyncProgress(Phase phase, long doneCount, long totalCount) {
  /** A phase and its unit. */
  public enum Phase {
    /** Bytes of the site's own batches that the depot has confirmed. */
    PUSH,
    /** Bytes of a snapshot that were downloaded. */
    SNAPSHOT,
    /** Bytes of log that were received. */
    PULL,
    /** Bytes of log that were merged. */
    MERGE,
    /** Held edits that were replayed. */
    REPLAY
  }

  public SyncProgress {
    totalCount = Math.max(totalCount, doneCount);
  }
}
