package io.syncline.sync.snapshot;

/**
 * Compares the time of merging a backlog from the log with that of loading a snapshot. Only the
 * ratios of the costs matter, except to the link. journal/snapshot-catch-up.md measures them.
 *
 * @param databaseByteCount the size of the depot's {@code data.db}
 * @param editMergeSeconds the time that the backlog's edits take, apart from their bytes
 */
public record CatchUpEstimate(
    long databaseByteCount, long backlogByteCount, double editMergeSeconds) {
  /** Merging the changed rows of a week, per byte of the snapshot. */
  public static final double CHANGED_ROWS_SECONDS_PER_BYTE = 25e-9;

  /** Merging a byte of the log, apart from its edits. */
  public static final double MERGE_SECONDS_PER_BYTE = 15e-9;

  /** Writing the snapshot at the depot, and loading it at the device. */
  private static final double STORAGE_SECONDS_PER_BYTE = 5e-9;

  /** Compressing and transferring it, however fast the link is. */
  private static final double TRANSFER_SECONDS_PER_BYTE = 3.5e-9;

  private static final double COMPRESSION_RATIO = 2.2;

  /** Returns the time to build, transfer and load a snapshot on a link of unlimited speed. */
  public static double estimateSnapshotSeconds(long databaseByteCount) {
    return databaseByteCount * (STORAGE_SECONDS_PER_BYTE + TRANSFER_SECONDS_PER_BYTE);
  }

  /** Returns whether the snapshot has fewer bytes than the backlog, even if incompressible. */
  public boolean isSnapshotSmaller() {
    return databaseByteCount < backlogByteCount;
  }

  /**
   * Returns the link speed from which the snapshot or its changed rows are faster, or 0 if they
   * never are.
   */
  public long computeBreakEvenBytesPerSecond() {
    if (editMergeSeconds
        > databaseByteCount * (STORAGE_SECONDS_PER_BYTE + CHANGED_ROWS_SECONDS_PER_BYTE)) {
      return 1; // They have fewer bytes than the backlog.
    }
    double transferSeconds =
        editMergeSeconds
            + backlogByteCount * MERGE_SECONDS_PER_BYTE
            - databaseByteCount * STORAGE_SECONDS_PER_BYTE;
    return transferSeconds <= databaseByteCount * TRANSFER_SECONDS_PER_BYTE
        ? 0
        : (long) Math.ceil(databaseByteCount / COMPRESSION_RATIO / transferSeconds);
  }
}
