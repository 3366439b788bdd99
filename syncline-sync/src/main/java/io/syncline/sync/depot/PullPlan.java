package io.syncline.sync.depot;

import io.syncline.core.codec.Hash;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.NodeServices;
import java.util.List;
import java.util.Map;

/**
 * How a device gets what it lacks.
 *
 * @param isSnapshotNeeded whether it loads a snapshot first: the log no longer reaches back to its
 *     vector, or a snapshot is faster
 * @param uploads the device's partly received batches
 */
record PullPlan(long backlogByteCount, boolean isSnapshotNeeded, Map<Hash, Long> uploads) {
  /**
   * A snapshot is chosen once the backlog exceeds this fraction of the database file. The times are
   * equal at about a fifth, where the snapshot has 2.6 times the bytes; see journal/stream-log.md.
   */
  private static final int DATABASE_BYTES_PER_BACKLOG_BYTE = 3;

  /** Runs on a reader of the log. */
  static PullPlan readPlan(
      StreamLog log,
      NodeServices services,
      int siteId,
      List<Interval> backlog,
      boolean prefersSnapshot) {
    long byteCount = log.getReader().countBytes(backlog);
    boolean isTruncated =
        backlog.stream().anyMatch(gap -> gap.startOffset() < log.getFloorOffset(gap.streamId()));
    boolean isSnapshotFaster =
        prefersSnapshot
            && byteCount > services.getSettings().minSnapshotBacklogBytes()
            && byteCount
                > services.getSite().getDatabaseFile().toFile().length()
                    / DATABASE_BYTES_PER_BACKLOG_BYTE;
    return new PullPlan(
        byteCount, isTruncated || isSnapshotFaster, log.getUploads().listUploads(siteId));
  }
}
