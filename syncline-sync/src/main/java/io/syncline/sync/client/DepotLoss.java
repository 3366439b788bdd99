package io.syncline.sync.client;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.report.SyncProblem;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.PartitionHolders;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.security.SiteIdentity;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Recognizes that a restored depot lacks entries which this site has merged and no longer has in
 * its log.
 */
final class DepotLoss {

  private static final String LOSS_TEXT = "has lost edits that this site has";

  private DepotLoss() {}

  /**
   * Returns whether the last round of {@code database} ended with {@link #findProblem}'s text, or
   * could not load a snapshot because of such entries.
   */
  static boolean isReported(Database database) {
    String description = SyncProblem.readProblem(database).description();
    return description.contains(LOSS_TEXT)
        || description.contains(StaleSnapshotException.MISSING_ENTRIES_TEXT);
  }

  /**
   * Returns the loss and its remedy. It is empty if the depot may only be lagging behind its peers.
   *
   * @param unavailableStreamIds the streams that the depot asked for and this site cannot relay
   */
  static Optional<String> findProblem(
      NodeServices services,
      OutboundHandshake.Agreement agreement,
      Set<Long> unavailableStreamIds) {
    SiteIdentity depot = agreement.link().getPeer();
    FleetView view = services.getControl().getView();
    // With so few holders, a device deletes only ranges that all of them have.
    LongPredicate wasHeldByAll =
        streamId ->
            view.getHolders()
                    .listHolders(agreement.sentVector().getHead(streamId).partitionId())
                    .size()
                <= PartitionHolders.REPLICATION_FACTOR;
    long entryCount =
        agreement.peerVector().listMissing(agreement.sentVector()).stream()
            .filter(gap -> unavailableStreamIds.contains(gap.streamId()))
            .filter(
                gap ->
                    wasHeldByAll.test(gap.streamId())
                        || StreamIds.getDepotId(gap.streamId()) == depot.siteId()
                        || view.isRevoked(StreamIds.getDepotId(gap.streamId())))
            .mapToLong(gap -> gap.endOffset() - gap.startOffset())
            .sum();
    if (entryCount == 0 || agreement.welcome().getIsIsolated()) {
      return Optional.empty();
    }
    return Optional.of(
        Text.format(
            "%1$s %3$s (%2$d log entries), probably in a restore; run 'syncline snapshot DIR FILE' here and 'syncline recover DIR FILE' on %1$s",
            depot.name(), entryCount, LOSS_TEXT));
  }
}
