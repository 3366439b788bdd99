package io.syncline.sync.client;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StoredRange;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.snapshot.CatchUpEstimate;

/**
 * Decides when a pull changes from the log to a snapshot. A snapshot shows nothing until it is
 * complete, so the pull first takes the oldest entries from the log, for half of a snapshot's
 * estimated time, while the depot builds it. A backlog within that prefix is queryable as early as
 * if nothing followed it, and a longer one at most three times as late.
 */
final class SnapshotSwitch {
  private static final double PREFIX_FRACTION = 0.5;

  /** A build that began earlier would compete with the download of the first part. */
  private static final double ANNOUNCEMENT_FRACTION = PREFIX_FRACTION / 3;

  private final LinkSpeedProbe speedProbe;
  private final long backlogByteCount;
  private final long mergeNanosPerEdit;
  private final double snapshotSeconds;
  private long receivedByteCount;
  private double receivedMergeSeconds;
  private boolean isLinkFast;
  private boolean isAnnounced;

  /** What the session does after a range. */
  enum Action {
    CONTINUE,
    /** Continues, and tells the depot to start building. */
    ANNOUNCE_SNAPSHOT,
    LOAD_SNAPSHOT
  }

  SnapshotSwitch(NodeServices services, Welcome welcome) {
    speedProbe = new LinkSpeedProbe(services.getClock(), welcome);
    backlogByteCount = welcome.getBacklogByteCount();
    mergeNanosPerEdit = services.getSettings().mergeNanosPerEdit();
    snapshotSeconds =
        CatchUpEstimate.estimateSnapshotSeconds(
            services.getSite().getDatabaseFile().toFile().length());
  }

  Action recordRange(StoredRange range) {
    receivedByteCount += range.byteCount();
    receivedMergeSeconds +=
        range.editCount() * (mergeNanosPerEdit / 1e9)
            + range.byteCount() * CatchUpEstimate.MERGE_SECONDS_PER_BYTE;
    isLinkFast = isLinkFast || speedProbe.isSnapshotFaster(receivedByteCount);
    double remainingMergeSeconds =
        receivedMergeSeconds
            * (backlogByteCount - receivedByteCount)
            / Math.max(1, receivedByteCount);
    if (!isLinkFast || remainingMergeSeconds < snapshotSeconds) {
      return Action.CONTINUE;
    } else if (receivedMergeSeconds >= PREFIX_FRACTION * snapshotSeconds) {
      return Action.LOAD_SNAPSHOT;
    } else if (isAnnounced
        || receivedMergeSeconds < ANNOUNCEMENT_FRACTION * snapshotSeconds
        || receivedMergeSeconds + remainingMergeSeconds < (1 + PREFIX_FRACTION) * snapshotSeconds) {
      return Action.CONTINUE;
    }
    isAnnounced = true;
    return Action.ANNOUNCE_SNAPSHOT;
  }
}
