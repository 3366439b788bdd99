package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.Applier;
import io.syncline.sync.protocol.BatchArrivals;
import io.syncline.sync.protocol.FirstPart;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.RangeReceiver;
import io.syncline.sync.protocol.RangeSender;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.ConfirmedClocks;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.protocol.wire.Report;
import io.syncline.sync.protocol.wire.ReportReply;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.protocol.wire.Upload;
import io.syncline.sync.protocol.wire.Welcome;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A depot's side of a device's connection: it sends the backlog, and takes pushes and reports. */
final class ServerSession implements Link.Listener {
  /** What the ranges queued for all devices may take, as long as the stored records are smaller. */
  private static final int MAX_TOTAL_RANGE_BYTES = 32 << 20;

  /** A device waits 120 heartbeats for the reply to a report. */
  private static final int UPGRADE_REMINDER_HEARTBEAT_COUNT = 100;

  /** A loaded depot merges a third as fast as a device, and the snapshot takes time too. */
  private static final int MIN_BACKLOG_PER_UNAPPLIED_ENTRY = 8;

  private final Depot depot;
  private final NodeServices services;
  private final Link link;
  private final ServedPartitions partitions;
  private final RangeSender rangeSender;
  private final DeliveryLag deliveryLag;
  private final RangeReceiver rangeReceiver;
  private final PushReceiver pushReceiver;
  private final Set<Long> relayedStreamIds = new HashSet<>();

  /** The heads when the pull began. The first advances after that can lie before them. */
  private VersionVector initialHeads = new VersionVector();

  /** The ranges sent before the next report's reply cover what all depots accepted before this. */
  private long completeMillis;

  /** Present from the start of a round until the device's first report. */
  private OptionalLong unreportedSinceUptimeMillis = OptionalLong.empty();

  private final UnfinishedPushMarker pushMarker;

  private boolean acceptsPushes;
  private boolean isWatching;
  private boolean isInRound = true;
  private boolean isIsolationReported;
  private boolean isPushOnly;
  private int reminderHeartbeatCount;
  private String upgradeRequest = "";

  ServerSession(Depot depot, NodeServices services, Link link, ServedPartitions partitions) {
    this.partitions = partitions;
    this.depot = depot;
    this.services = services;
    this.link = link;
    pushMarker = new UnfinishedPushMarker(depot, link);
    rangeSender = new RangeSender(link, services, streamIds -> {});
    deliveryLag = new DeliveryLag(rangeSender);
    rangeReceiver = new RangeReceiver(link, services, null, (encoded, stored, isOwn) -> {});
    pushReceiver =
        depot
            .getIngestor()
            .createReceiver(
                link.getPeer().siteId(),
                services.getControl().getView().getWritablePartitions(link.getPeer()));
  }

  /** Completes and sends {@code welcome}, which describes the present heads. */
  void start(Hello hello, Welcome.Builder welcome, VersionVector deviceVector) {
    link.setListener(this);
    depot.getDevices().add(this);
    isIsolationReported = welcome.getIsIsolated();
    if (hello.getMode() == Hello.Mode.DIGEST) {
      link.send(Message.newBuilder().setWelcome(welcome));
      link.continueWith(
          depot.computeDigest(services.requireServedPartitions(link.getPeer())),
          digest -> link.send(Message.newBuilder().setDigest(digest)));
      return;
    }
    unreportedSinceUptimeMillis = OptionalLong.of(services.getClock().getUptime().millis());
    completeMillis = depot.getGossip().computeCompleteMillis();
    VersionVector heads = getServedHeads();
    isPushOnly = isBelowFeatureLevel();
    if (isPushOnly) {
      // A device that cannot load the named snapshot pulls nothing, and still pushes and reports.
      welcome.setSnapshotVersion(Integer.MAX_VALUE);
      // A refusal sends a watching device to the next depot at once, so it is not repeated at once.
      if (!depot.recordOlderDevice(link.getPeer().siteId())
          && hello.getMode() == Hello.Mode.WATCH) {
        reminderHeartbeatCount = UPGRADE_REMINDER_HEARTBEAT_COUNT;
      }
    }
    List<Interval> backlog = isPushOnly ? List.of() : deviceVector.listMissing(heads);
    int siteId = link.getPeer().siteId();
    PullPlan.SnapshotUse snapshotUse = chooseSnapshotUse(hello, deviceVector);
    CompletableFuture<FirstPart> firstPart =
        services
            .getLog()
            .submitRead(
                log ->
                    FirstPart.readPart(
                        log.getReader(), services, backlog, hello.getFirstPartEditCount()));
    link.suspendUntil(
        services
            .getLog()
            .submitRead(log -> PullPlan.readPlan(log, services, siteId, backlog, snapshotUse))
            .thenCombine(firstPart, (plan, unused) -> plan)
            .thenCombine(
                services
                    .getLog()
                    .submitRead(log -> RestampRecords.readRanges(log, siteId))
                    .thenApply(welcome::setRestampedRanges),
                (plan, unused) -> plan)
            .thenCombine(
                services
                    .getLog()
                    .submitRead(
                        log ->
                            ConfirmedClockRecords.readEvidence(
                                log, Set.copyOf(hello.getRefusingOriginIdsList()))),
                (plan, evidence) -> {
                  if (!evidence.equals(ConfirmedClocks.getDefaultInstance())) {
                    welcome.setConfirmedClocks(evidence);
                  }
                  return plan;
                })
            .thenCombine(
                services
                    .getLog()
                    .submitRead(depot.getClockMonitor().createFleetStepQuery(services.getSiteId())),
                (plan, step) -> {
                  welcome
                      .setFleetStepMillis(step.stepMillis())
                      .setFleetStepEndMillis(step.endMillis());
                  return plan;
                })
            .thenCombine(
                services
                    .getLog()
                    .submitRead(
                        log -> BatchArrivals.answerQueries(log, hello.getReceiptQueriesList())),
                (plan, arrivals) -> {
                  welcome.addAllArrivals(arrivals);
                  return plan;
                })
            .thenCombine(
                depot.getPublicationRecovery().findProblem().thenApply(welcome::setPullProblem),
                (plan, unused) -> plan),
        plan -> {
          sendWelcome(welcome, plan, deviceVector);
          if (plan.isSnapshotNeeded() && hello.getIsSnapshotRequested()) {
            prepareSnapshot();
          }
          if (!plan.isSnapshotNeeded() && !isPushOnly) {
            startPull(hello, plan, firstPart.join(), backlog, heads);
          }
        });
  }

  private void startPull(
      Hello hello,
      PullPlan plan,
      FirstPart firstPart,
      List<Interval> backlog,
      VersionVector heads) {
    isWatching = hello.getMode() == Hello.Mode.WATCH;
    rangeSender.setRangeByteCount(() -> chooseRangeBytes(plan));
    if (firstPart.editCount() > 0) {
      rangeSender.limitFirstPart(firstPart);
    }
    if (hello.getAcceptsOwnEntries()) {
      rangeSender.omitOwnBatches();
    }
    rangeSender.sendIntervals(backlog);
    forwardAdvances(heads.listMissing(getServedHeads()));
    if (isWatching) {
      initialHeads = getServedHeads();
    }
  }

  private VersionVector getServedHeads() {
    return partitions.restrictVector(services.getLog().getHeads());
  }

  private void prepareSnapshot() {
    depot.getSnapshotServer().prepareCatchUp(services.getApplier().getMergedEditCount());
  }

  Link getLink() {
    return link;
  }

  /** Returns false once a watching device has finished its first round. */
  boolean isInRound() {
    return isInRound;
  }

  /** Returns the lag in heartbeats, unless the device is not watching or is in its first round. */
  OptionalInt findLagHeartbeatCount() {
    return isWatching && !isInRound
        ? OptionalInt.of(deliveryLag.getHeartbeatCount())
        : OptionalInt.empty();
  }

  void forwardAdvances(List<Interval> advances) {
    if (isWatching && !partitions.isOutdated()) {
      rangeSender.appendIntervals(
          advances.stream()
              .filter(advance -> partitions.containsStream(advance.streamId()))
              .map(advance -> advance.skipTo(initialHeads.getOffset(advance.streamId())))
              .filter(advance -> !advance.isEmpty())
              .toList());
      initialHeads = new VersionVector();
    }
  }

  @Override
  public void onMessage(Message message) {
    switch (message.getBodyCase()) {
      case PUSH -> receivePush(message);
      case RANGE -> receiveRange(message);
      case UNAVAILABLE -> relayedStreamIds.removeAll(message.getUnavailable().getStreamIdsList());
      case NEXT_PART_EDIT_COUNT -> rangeSender.startNextPart(message.getNextPartEditCount());
      case IS_SNAPSHOT_EXPECTED -> prepareSnapshot();
      case REPORT -> receiveReport(message);
      case REFUSAL -> throw Handshakes.toFailure(message.getRefusal());
      default -> throw ProtocolException.forUnexpectedMessage(message);
    }
  }

  @Override
  public void onHeartbeat() {
    if (partitions.isOutdated()) {
      link.close(); // The device's next session changes its subscription.
      return;
    }
    pushMarker.runHeartbeat();
    if (!isInRound) {
      deliveryLag.runHeartbeat();
    }
    if (isWatching && isBelowFeatureLevel()) {
      link.close(); // The level has risen, and the device's next session only pushes.
      return;
    }
    if (isWatching && isIsolationReported != partitions.isIsolated(depot.getGossip())) {
      isIsolationReported = !isIsolationReported;
      link.send(Message.newBuilder().setIsIsolated(isIsolationReported));
    } else if (acceptsPushes && link.isReceivingFrame()) {
      // Any message restarts the device's timeout, and only this end sees a slow push advance.
      link.send(Message.newBuilder().setIsIsolated(isIsolationReported));
    }
    if (!isInRound && reminderHeartbeatCount > 0 && --reminderHeartbeatCount == 0) {
      requestUpgrade();
    }
  }

  @Override
  public void onWritable() {
    rangeSender.resumeSending();
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    depot.removeDevice(this);
    depot.logSessionEnd(link, failure);
    pushMarker.recordClose();
    unreportedSinceUptimeMillis.ifPresent(
        startMillis ->
            depot.recordInterruptedRound(
                link.getPeer().siteId(), services.getClock().getUptime().millis() - startMillis));
  }

  private boolean isBelowFeatureLevel() {
    return !link.getPeerVersion().supportsLevel(services.getControl().getView().getFeatureLevel());
  }

  private int chooseRangeBytes(PullPlan plan) {
    SyncSettings settings = services.getSettings();
    int byteCount =
        isInRound
            ? RangeCodec.chooseBacklogFragmentBytes(plan.backlogByteCount(), settings)
            : settings.maxRangeBytes();
    return Math.min(byteCount, MAX_TOTAL_RANGE_BYTES / Math.max(1, depot.getDevices().size()));
  }

  private PullPlan.SnapshotUse chooseSnapshotUse(Hello hello, VersionVector deviceVector) {
    // The size of a subscription's snapshot is unknown until it is written.
    if (!partitions.isAll() || !isSnapshotUseful(hello, deviceVector)) {
      return PullPlan.SnapshotUse.EXCLUDED;
    }
    return hello.getIsSnapshotRequested()
        ? PullPlan.SnapshotUse.REQUESTED
        : PullPlan.SnapshotUse.ALLOWED;
  }

  /**
   * A snapshot waits for this depot's merge of its log, so little of the backlog may be unapplied.
   */
  private boolean isSnapshotUseful(Hello hello, VersionVector deviceVector) {
    Applier applier = services.getApplier();
    long backlogEntryCount = deviceVector.countMissing(services.getLog().getHeads());
    long unappliedEntryCount = backlogEntryCount - deviceVector.countMissing(applier.getApplied());
    return applier.getSchemaVersion() <= hello.getMaxSnapshotVersion()
        && applier.getProblem() == null
        && MIN_BACKLOG_PER_UNAPPLIED_ENTRY * unappliedEntryCount < backlogEntryCount;
  }

  private void sendWelcome(Welcome.Builder welcome, PullPlan plan, VersionVector deviceVector) {
    acceptsPushes = depot.getClockMonitor().isTrusted();
    if (!acceptsPushes) {
      welcome.setPushRefusal(Readiness.UNTRUSTED_CLOCK_PROBLEM);
    }
    if (plan.isSnapshotNeeded()) {
      welcome
          .setSnapshotVersion(services.getApplier().getSchemaVersion())
          .setOwnChain(plan.ownChain());
    }
    welcome.setSnapshotBreakEvenBytesPerSecond(plan.breakEvenBytesPerSecond());
    plan.uploads()
        .forEach(
            (hash, byteCount) ->
                welcome.addUploads(
                    Upload.newBuilder()
                        .setBatchHash(RangeCodec.encodeHash(hash))
                        .setByteCount(byteCount)));
    List<Interval> lost =
        services.getLog().getHeads().listMissing(deviceVector).stream()
            .filter(this::isRelayNeeded)
            .toList();
    lost.forEach(interval -> relayedStreamIds.add(interval.streamId()));
    welcome.setBacklogByteCount(plan.backlogByteCount()).setRelay(VectorCodec.encodeFetch(lost));
    if (!partitions.isAll()) {
      welcome.setReceiptHeads(
          VectorCodec.encodeHeads(
              partitions.selectReceiptStreams(services.getLog().getHeads()).listHeads()));
    }
    link.send(Message.newBuilder().setWelcome(welcome));
  }

  /** A distrusted depot's ranges count too: the device then removes them instead of relaying. */
  private boolean isRelayNeeded(Interval interval) {
    FleetView view = services.getControl().getView();
    int depotId = StreamIds.getDepotId(interval.streamId());
    return interval.endOffset() > depot.getGossip().getReachableOffset(interval.streamId())
        && view.findDepotKey(depotId).isPresent();
  }

  private void receivePush(Message message) {
    if (!acceptsPushes) {
      throw ProtocolException.forUnexpectedMessage(message);
    }
    pushMarker.recordPush(message.getPush());
    link.processMessage(
        message,
        depot.getIngestor().receivePush(pushReceiver, message.getPush()),
        outcome -> {
          if (outcome.receipt() != null) {
            link.send(Message.newBuilder().setReceipt(outcome.receipt()));
          }
          if (outcome.rejection() != null) {
            link.send(Message.newBuilder().setRejection(outcome.rejection()));
          }
        });
  }

  private void receiveRange(Message message) {
    if (!relayedStreamIds.contains(message.getRange().getStreamId())) {
      throw ProtocolException.forUnexpectedMessage(message);
    }
    int depotId = StreamIds.getDepotId(message.getRange().getStreamId());
    if (services.getControl().getView().isDistrusted(depotId) && !link.getPeer().role().isDepot()) {
      throw new SynclineException(
          Text.format("a device cannot relay ranges of the revoked depot siteId=%d", depotId));
    }
    rangeReceiver.receiveRange(message);
  }

  private void receiveReport(Message message) {
    unreportedSinceUptimeMillis = OptionalLong.empty();
    Report report = message.getReport();
    int siteId = link.getPeer().siteId();
    Status.Builder status =
        copyStatus(report.getStatus())
            .setRelease(link.getPeerVersion().release())
            .setIsWatching(isWatching);
    if (isPushOnly) {
      upgradeRequest =
          Text.format(
              "upgrade Syncline on %s to %s or later to receive edits; %s",
              link.getPeer().name(),
              Release.NUMBER,
              status.getPendingEditCount() == 0
                  ? "its own edits were delivered"
                  : status.getPendingEditCount() + " of its own edits are still unsent");
      status.setProblem(upgradeRequest);
    }
    pushMarker.recordReport(status.build());
    if (report.getIsRoundEnd()) {
      isInRound = false;
      rangeSender.shareReads(depot::getRangeCache);
      depot.getStatistics().recordRound(report.getStatus().getDurationMillis());
    } else if (isWatching && rangeSender.isDrained() && !partitions.isOutdated()) {
      completeMillis = depot.getGossip().computeCompleteMillis();
    }
    link.processMessage(
        message,
        rangeReceiver
            .awaitSubmission()
            .thenCompose(
                unused ->
                    depot
                        .getGossip()
                        .publishReport(siteId, status.build(), report.getIsRoundEnd())),
        unused -> answerReport());
  }

  private void answerReport() {
    if (!isPushOnly) {
      link.send(
          Message.newBuilder()
              .setReportReply(
                  ReportReply.newBuilder()
                      .setReplicated(depot.encodeReplicatedVector(partitions))
                      .setCompleteMillis(completeMillis)));
    } else if (reminderHeartbeatCount == 0) {
      requestUpgrade();
    }
  }

  private void requestUpgrade() {
    link.refusePeer(
        Refusal.newBuilder()
            .setReason(Refusal.Reason.PROTOCOL_ERROR)
            .setDescription(upgradeRequest));
  }

  /** Leaves out unknown fields and long text, which would be stored on every depot. */
  private static Status.Builder copyStatus(Status status) {
    Status.Builder copy =
        Status.newBuilder()
            .setSchemaVersion(status.getSchemaVersion())
            .setPendingEditCount(status.getPendingEditCount())
            .setQuarantinedEditCount(status.getQuarantinedEditCount())
            .setDroppedValueCount(status.getDroppedValueCount())
            .setConflictCount(status.getConflictCount())
            .setDurationMillis(status.getDurationMillis())
            .setWarning(PeerText.sanitizeText(status.getWarning()))
            .setProblem(PeerText.sanitizeText(status.getProblem()));
    if (status.hasOldestUnsentMillis()) {
      copy.setOldestUnsentMillis(status.getOldestUnsentMillis());
    }
    if (status.hasHasFileWarning()) {
      copy.setHasFileWarning(status.getHasFileWarning());
    }
    return status.hasPinnedVersion() ? copy.setPinnedVersion(status.getPinnedVersion()) : copy;
  }
}
