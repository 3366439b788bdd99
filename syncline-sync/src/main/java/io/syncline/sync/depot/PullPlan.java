package io.syncline.sync.depot;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.snapshot.CatchUpEstimate;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * How a device gets what it lacks.
 *
 * @param isSnapshotNeeded whether it loads a snapshot first: the log no longer reaches back to its
 *     vector, or a snapshot is faster
 * @param breakEvenBytesPerSecond if not 0, the link speed from which it should ask for a snapshot
 * @param uploads the device's partly received batches
 * @param ownChain the applied batches of its site, if it could decline the snapshot; otherwise
 *     empty
 */
record PullPlan(
    long backlogByteCount,
    boolean isSnapshotNeeded,
    long breakEvenBytesPerSecond,
    Map<Hash, Long> uploads,
    ByteString ownChain) {
  private static final long SAMPLE_BYTES = 2 << 20;

  /** Whether a snapshot may replace a backlog that the log still has. */
  enum SnapshotUse {
    EXCLUDED,
    ALLOWED,
    REQUESTED
  }

  /** Runs on a reader of the log. */
  static PullPlan readPlan(
      StreamLog log, NodeServices services, int siteId, List<Interval> backlog, SnapshotUse use) {
    long byteCount = log.getReader().countBytes(backlog);
    Map<Hash, Long> uploads = log.getUploads().listUploads(siteId);
    boolean isTruncated =
        backlog.stream().anyMatch(gap -> gap.startOffset() < log.getLogStartOffset(gap.streamId()));
    SyncSettings settings = services.getSettings();
    if (isTruncated
        || use == SnapshotUse.EXCLUDED
        || byteCount <= settings.minSnapshotBacklogBytes()) {
      return new PullPlan(byteCount, isTruncated, 0, uploads, ByteString.EMPTY);
    }
    CatchUpEstimate estimate =
        new CatchUpEstimate(
            services.getSite().getDatabaseFile().toFile().length(),
            byteCount,
            byteCount * sampleEditsPerByte(log, backlog) * settings.mergeNanosPerEdit() / 1e9);
    return use == SnapshotUse.REQUESTED || estimate.isSnapshotSmaller()
        ? new PullPlan(byteCount, true, 0, uploads, readChain(services, siteId))
        : new PullPlan(
            byteCount, false, estimate.computeBreakEvenBytesPerSecond(), uploads, ByteString.EMPTY);
  }

  /** Uses its own connection, so that no merge delays the handshake. */
  private static ByteString readChain(NodeServices services, int siteId) {
    try (Database database = Database.openReadOnly(services.getSite().getDatabaseFile())) {
      return ByteString.copyFrom(new AppliedBatches(database).encodeChain(siteId));
    }
  }

  /** A megabyte of small edits takes far longer to merge than a megabyte of one photo. */
  private static double sampleEditsPerByte(StreamLog log, List<Interval> backlog) {
    Interval longest =
        Collections.max(
            backlog, Comparator.comparingLong(item -> item.endOffset() - item.startOffset()));
    return log.getReader()
        .readRange(longest, SAMPLE_BYTES)
        .map(range -> (double) range.countEdits() / Math.max(1, range.countBytes()))
        .orElse(0.0);
  }
}
