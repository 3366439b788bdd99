package io.syncline.sync.depot;

import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.wire.Link;
import org.jspecify.annotations.Nullable;

/**
 * Tells the fleet that a device has unsent edits while its push lasts beyond a heartbeat. The
 * device's own report is queued behind that push, and is lost with the link or this depot.
 */
final class UnfinishedPushMarker {
  private final Depot depot;
  private final Link link;
  private boolean isBatchIncomplete;
  private boolean isMarked;

  /** The device's latest report on this connection. */
  private @Nullable Status reportedStatus;

  UnfinishedPushMarker(Depot depot, Link link) {
    this.depot = depot;
    this.link = link;
  }

  void recordPush(Push push) {
    isBatchIncomplete =
        push.getIsGroupContinued() || (push.hasFragment() && !push.getFragment().getIsLast());
  }

  /** A report supersedes every earlier marker. */
  void recordReport(Status status) {
    reportedStatus = status;
    isMarked = false;
  }

  void runHeartbeat() {
    if (isBatchIncomplete || link.isReceivingFrame()) {
      publishMarker();
    } else if (isMarked && reportedStatus != null && !link.isSilent()) {
      // The push has ended. A watching device reports that only if it has reported the push.
      isMarked = false;
      Depot.runInBackground(
          depot.getGossip().publishReport(link.getPeer().siteId(), reportedStatus, false));
    }
  }

  void recordClose() {
    if (isBatchIncomplete) {
      publishMarker();
    }
  }

  private void publishMarker() {
    if (!isMarked) {
      isMarked = true;
      depot.recordInterruptedRound(link.getPeer().siteId(), 0);
    }
  }
}
