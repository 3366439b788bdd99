package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which edits a revoked site may still receive: those that every site on the path from
 * their author sent while it lacked the revocation, as one that was offline or rolled back does.
 */
final class LeakTracker {
  private final FaultContext context;

  /** The edits that have reached a site, or a copy of it, on such a path. */
  private final Map<Exposure, BitSet> exposedEditIds = new HashMap<>();

  private record Exposure(String revokedSiteName, String holderSiteName) {}

  LeakTracker(FaultContext context) {
    this.context = context;
    context.fleet.getNetwork().addSendObserver(this::observeFrame);
  }

  /** Records that {@code site} keeps its edits and log, but may have lost any revocation. */
  void recordControlLoss(SimulatedSite site) {
    for (String revokedName : context.revokedSiteNames) {
      context
          .recorder
          .getHistory()
          .transactions()
          .forEach(
              transaction -> getExposedEditIds(revokedName, site).or(transaction.getEditIds()));
    }
  }

  private void observeFrame(String sourceHost, String destinationHost, byte[] frame) {
    if (context.revokedSiteNames.isEmpty()) {
      return;
    }
    SimulatedSite source = context.fleet.getSite(sourceHost);
    SimulatedSite destination = context.fleet.getSite(destinationHost);
    if (source.findSite().isEmpty() && !source.hasPreviousRelease()) {
      return; // It is joining, and has no edits to send.
    }
    for (SimulatedSite revoked : context.fleet.getSites()) {
      if (context.isRevoked(revoked) && !source.hasRevocation(revoked)) {
        BitSet editIds = getExposedEditIds(revoked.getSiteName(), destination);
        editIds.or(getExposedEditIds(revoked.getSiteName(), source));
        editIds.or(context.recorder.getDiskContents(source).ownEditIds());
        context.recorder.permitEdits(revoked, getExposedEditIds(revoked.getSiteName(), revoked));
      }
    }
  }

  private BitSet getExposedEditIds(String revokedSiteName, SimulatedSite holder) {
    return exposedEditIds.computeIfAbsent(
        new Exposure(revokedSiteName, holder.getSiteName()), unused -> new BitSet());
  }
}
