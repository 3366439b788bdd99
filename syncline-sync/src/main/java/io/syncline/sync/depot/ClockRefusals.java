package io.syncline.sync.depot;

import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.SiteRecord;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Publishes a depot's clock refusals. Only a depot with a confirmed clock blames a peer, so earlier
 * refusals wait for that confirmation.
 */
final class ClockRefusals {
  private final ClockMonitor clockMonitor;
  private final Gossip gossip;
  private final int depotId;
  private final Map<Integer, SiteRecord> recordsBySiteId = new TreeMap<>();

  ClockRefusals(ClockMonitor clockMonitor, Gossip gossip, int depotId) {
    this.clockMonitor = clockMonitor;
    this.gossip = gossip;
    this.depotId = depotId;
  }

  /** Takes the peer's time minus the depot's. */
  void addRefusal(int siteId, long offsetMillis) {
    SiteRecord.Builder refusal = SiteRecord.newBuilder().setClockOffsetMillis(offsetMillis);
    gossip.dateSiteRecord(siteId, refusal);
    recordsBySiteId.put(siteId, refusal.build());
    publishRefusals();
  }

  /** Does nothing while the depot's clock is unconfirmed. */
  void publishRefusals() {
    if (!recordsBySiteId.isEmpty()
        && (clockMonitor.isVerified() || clockMonitor.getContinuity() == ClockContinuity.STEADY)) {
      Depot.runInBackground(
          gossip.mergeSiteRecords(List.copyOf(recordsBySiteId.values()), depotId));
      recordsBySiteId.clear();
    }
  }

  /** Call it when the clock that judged the waiting refusals has stepped or is contradicted. */
  void discardRefusals() {
    recordsBySiteId.clear();
  }
}
