package io.syncline.sim.simulation.regional;

import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.check.History;
import io.syncline.sim.simulation.check.Violation;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.Messages;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.site.SiteLayout;
import java.util.List;
import java.util.function.Predicate;

/** Shows each frame, and each commit to a depot's log, to the checkers R1 to R6. */
public final class RegionalMonitor {
  private final SimulatedFleet fleet;
  private final History history;
  private final List<SimulatedSite> initialDepots;
  private final Predicate<SimulatedSite> isMember;
  private final EvidenceChecker evidenceChecker;
  private final List<InvariantChecker> checkers;

  /**
   * Call it before the sites start. {@code isMember} is false from the request of a revocation on.
   */
  public RegionalMonitor(SimulatedFleet fleet, History history, Predicate<SimulatedSite> isMember) {
    this.fleet = fleet;
    this.history = history;
    this.isMember = isMember;
    initialDepots = fleet.getDepots();
    evidenceChecker = new EvidenceChecker(fleet);
    checkers =
        List.of(
            new StoredPartitionChecker(fleet),
            evidenceChecker,
            new RoundCoverageChecker(fleet, this),
            new CopyCountChecker(this),
            new HeadquartersRowChecker(),
            new ForeignTrafficChecker());
    initialDepots.forEach(this::observeLog);
    fleet.getNetwork().addSendObserver(this::observeFrame);
  }

  /** Call it before headquarters signs {@code subscription}. */
  public void recordSubscription(String siteName, Subscription subscription) {
    evidenceChecker.recordSubscription(siteName, subscription);
  }

  public void observeLog(SimulatedSite depot) {
    VersionVector heads = new VersionVector();
    VersionVector floors = new VersionVector();
    try (Database log = Database.openReadOnly(new SiteLayout(depot.getDirectory()).getLogFile())) {
      log.forEachRow(
          "SELECT partition_id, stream_id, head_offset, floor_offset FROM stream",
          row -> {
            heads.setHead(new StreamHead(row.getInt(0), row.getLong(1), row.getLong(2)));
            floors.setHead(new StreamHead(row.getInt(0), row.getLong(1), row.getLong(3)));
          });
    }
    checkers.forEach(checker -> checker.onLogCommit(depot, heads, floors));
  }

  public List<Violation> findViolations() {
    checkers.forEach(checker -> checker.checkHistory(history));
    return checkers.stream().flatMap(checker -> checker.findViolation().stream()).toList();
  }

  /** Returns the holders that every depot knows and that none can have learned to be revoked. */
  List<SimulatedSite> listRequiredHolders(int partitionId) {
    return initialDepots.stream()
        .filter(
            depot -> isMember.test(depot) && depot.getEnrolledSubscription().contains(partitionId))
        .toList();
  }

  static boolean isGossipWelcome(Message message) {
    return message.getWelcome().getInstanceId() != 0;
  }

  private void observeFrame(String sourceHost, String destinationHost, byte[] frame) {
    SimulatedSite source = fleet.getSite(sourceHost);
    SimulatedSite destination = fleet.getSite(destinationHost);
    if (Messages.isControlFrame(frame)) {
      var decoded = Messages.decodeFrame(frame);
      countCase(
          "snapshots refused by a foreign depot",
          decoded.getSnapshotResponse().getFailure().contains("does not hold"));
      countCase(
          "snapshots of a regional depot for headquarters",
          decoded.getSnapshotResponse().hasManifest()
              && destination.equals(fleet.getHeadquarters())
              && !source.getEnrolledSubscription().isAll());
      checkers.forEach(checker -> checker.onControlSend(source, destination, decoded));
    } else {
      Message message = Messages.parseMessage(Message.parser(), frame);
      countCase(
          "sessions refused by a foreign depot",
          message.getRefusal().getReason() == Refusal.Reason.FOREIGN_PARTITION);
      countCase(
          "pushes deferred by a foreign depot", message.getRejection().getIsForeignPartition());
      countCase(
          "row clock queries to a regional depot",
          message.getComparisonRequest().hasHistoryQuery()
              && !destination.getEnrolledSubscription().isAll());
      countCase(
          "isolated rounds at a regional depot",
          message.getWelcome().getIsIsolated()
              && !destination.isDepot()
              && !source.getEnrolledSubscription().isAll());
      checkers.forEach(checker -> checker.onSend(source, destination, message));
    }
  }

  private void countCase(String name, boolean isReached) {
    if (isReached) {
      history.addToCounter(name, 1);
    }
  }
}
