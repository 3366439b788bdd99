package io.syncline.sync.client;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.integrity.HistoryFetcher;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.OwnEntryResolver;
import io.syncline.sync.protocol.PushSender;
import io.syncline.sync.protocol.RangeReceiver;
import io.syncline.sync.protocol.RangeSender;
import io.syncline.sync.protocol.StoredRange;
import io.syncline.sync.protocol.wire.CompressedRange;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Push;
import io.syncline.sync.protocol.wire.Rejection;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ForeignPartitionException;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.ProtocolException;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A device's side of a connection after the handshake. It seals and pushes, stores and merges what
 * the depot sends, and relays what the depot lost, all at once. When the three are done it reports
 * its status, which ends the round; a watching device then continues.
 */
final class ClientSession implements Link.Listener, PushSender.Target {
  /** A depot that sends only heartbeats for this long has a storage problem. */
  private static final int MAX_WAITING_HEARTBEAT_COUNT = 120;

  /** A large push extends that time, because the depot checks a batch before it answers. */
  private static final long MIN_CHECKED_BYTES_PER_HEARTBEAT = 1 << 20;

  private final NodeServices services;
  private final SyncRound round;
  private final OutboundHandshake.Agreement agreement;
  private final Link link;
  private final PushSender pushSender;
  private final RangeSender relaySender;
  private final RangeReceiver rangeReceiver;
  private final StatusReporter reporter;
  private final HistoryFetcher historyFetcher;
  private final PartRequester parts;
  private final long distrustedDepotCount;
  private final SnapshotSwitch snapshotSwitch;
  private final CompletableFuture<Status> roundEnd = new CompletableFuture<>();
  private final CompletableFuture<RuntimeException> closure = new CompletableFuture<>();

  /** Precedes a snapshot, whose load would occupy the worker that reads the pushes. */
  private final CompletableFuture<Boolean> pushEnd = new CompletableFuture<>();

  private final Deque<Push> unsentPushes = new ArrayDeque<>();

  /** What {@link #recordRange} has seen. The log's heads can be a whole group commit ahead. */
  private final VersionVector receivedHeads;

  private PullState pullState = PullState.RECEIVING;
  private @Nullable RuntimeException pushFailure;
  private @Nullable String pullProblem;
  private boolean isDepotIsolated;
  private boolean isPushing;

  /**
   * Set if the depot lacks entries while a partition is to be removed, which would erase this
   * site's copy. The session then loads no snapshot, and its report confirms the relay.
   */
  private boolean defersRemoval;

  /** Whether this or an earlier session of the round has completed that relay. */
  private boolean hasRelayedBeforeRemoval;

  private boolean isReporting;
  private boolean hasRetriedDeferredEdits;

  private long mergedByteCount;
  private long reportedPushByteCount = -1;
  private int waitingHeartbeatCount;

  private enum PullState {
    RECEIVING,
    MERGING,
    DONE
  }

  ClientSession(NodeServices services, SyncRound round, OutboundHandshake.Agreement agreement) {
    this.services = services;
    this.round = round;
    this.agreement = agreement;
    link = agreement.link();
    receivedHeads = agreement.sentVector().createCopy();
    isDepotIsolated = agreement.welcome().getIsIsolated();
    pushSender = PushSender.createForDepot(services, services.getReplica(), agreement, this);
    relaySender = new RangeSender(link, services, this::recordRelayStep);
    rangeReceiver = new RangeReceiver(link, services, round.getOwnEntries(), this::recordRange);
    historyFetcher = new HistoryFetcher(services, agreement.address());
    ClientSession previous = round.getSession();
    if (previous != null) {
      historyFetcher.continueFrom(previous.historyFetcher);
      hasRelayedBeforeRemoval = previous.hasRelayedBeforeRemoval;
    }
    if (!round.isWatching()) {
      historyFetcher.setPullRestarter(this::tryRestartPull);
    }
    reporter =
        new StatusReporter(
            services,
            link,
            agreement.clockSteps(),
            this::isDepotIsolated,
            this::isPullMerged,
            this::addHistoryProblem);
    snapshotSwitch = new SnapshotSwitch(services, agreement.welcome());
    parts =
        new PartRequester(
            services, link, round.getListener(), agreement.welcome().getBacklogByteCount());
    distrustedDepotCount = services.getControl().getView().countDistrustedDepots();
    pullProblem = round.getRebuildProblem();
  }

  /** Returns the status that the site reported at the end of the round. */
  CompletableFuture<Status> start() {
    link.setListener(this);
    startPush();
    updateWritePause();
    List<Interval> relayedIntervals = listRelayedIntervals();
    defersRemoval =
        !relayedIntervals.isEmpty() && round.hasRemovedPartition() && !hasRelayedBeforeRemoval;
    relaySender.sendIntervals(relayedIntervals);
    if (defersRemoval && agreement.welcome().hasSnapshotVersion()) {
      finishPull();
    } else if (agreement.welcome().hasSnapshotVersion()) {
      pullState = PullState.MERGING;
      link.continueWith(
          pushEnd
              .thenCompose(unused -> services.getApplier().awaitApplied(new VersionVector()))
              .thenCompose(unused -> historyFetcher.applyLateMigrations())
              .thenCompose(unused -> checkOwnBatchesMissing()),
          isOwnBatchMissing -> {
            if (isOwnBatchMissing
                || (isSnapshotOptional() && !canLoadSnapshot() && !maySnapshotHaveCorrections())) {
              reconnectForLog();
            } else {
              loadSnapshot();
            }
          });
      finishRoundIfDone();
    } else {
      // A closed link counts as a stall, so a quick failover still leaves the part to one merge.
      services
          .getApplier()
          .setMergeGate(() -> pullState != PullState.RECEIVING || parts.decideEarlyMerge());
      services.getApplier().requestStep();
      mergeIfReceived();
    }
    return roundEnd;
  }

  Link getLink() {
    return link;
  }

  Address getAddress() {
    return agreement.address();
  }

  boolean isDepotIsolated() {
    return isDepotIsolated;
  }

  StatusReporter getReporter() {
    return reporter;
  }

  PushSender getPushSender() {
    return pushSender;
  }

  /** Completes with the cause when the connection ends. */
  CompletableFuture<RuntimeException> getClosure() {
    return closure;
  }

  /** Pushes the edits committed since the last call. The round's own push comes first. */
  void pushNewEdits() {
    if (isPushing && (isReporting || pullState != PullState.DONE)) {
      pushSender.pushNewEdits();
    }
  }

  /** Runs the periodic work that can write to {@code data.db}. */
  void runBookkeeping() {
    if (roundEnd.isDone() && link.isOpen()) {
      pushSender.storeReceipts();
      if (isPushing) {
        pushSender.pushAllBatches();
      }
      reporter.reportIfDue();
      historyFetcher.runHeartbeat();
    }
    services.getApplier().requestStep();
  }

  void recordMerge(long byteCount) {
    mergedByteCount += byteCount;
    reportProgress(
        SyncProgress.Phase.MERGE, mergedByteCount, agreement.welcome().getBacklogByteCount());
  }

  @Override
  public void onMessage(Message message) {
    waitingHeartbeatCount = 0;
    switch (message.getBodyCase()) {
      case RANGE -> rangeReceiver.receiveRange(message);
      case RECEIPT -> pushSender.receiveReceipt(message.getReceipt());
      case REJECTION -> stopPush(describeRejection(message.getRejection()));
      case IS_ISOLATED -> {
        isDepotIsolated = message.getIsIsolated();
        updateWritePause();
      }
      case REPORT_REPLY -> reporter.receiveReply(message.getReportReply());
      case UNAVAILABLE ->
          throw Link.createUnreachableError("it truncated its log during the round");
      case REFUSAL -> throw Handshakes.toFailure(message.getRefusal());
      default -> throw ProtocolException.forUnexpectedMessage(message);
    }
  }

  @Override
  public void onWritable() {
    sendQueuedPushes();
    relaySender.resumeSending();
  }

  @Override
  public void onHeartbeat() {
    link.setIdleRequested(roundEnd.isDone() && !pushSender.isAwaitingReceipt());
    agreement.clockSteps().checkNoStep();
    if (services.getControl().getView().countDistrustedDepots() > distrustedDepotCount) {
      throw Link.createUnreachableError("a depot was revoked; the next handshake checks its edits");
    }
    boolean isWaiting =
        pushSender.isAwaitingReceipt()
            || reporter.isAwaitingReply()
            || (pullState == PullState.RECEIVING && !link.hasPendingInput() && !parts.isPaused());
    waitingHeartbeatCount = isWaiting && !link.isReceivingFrame() ? waitingHeartbeatCount + 1 : 0;
    if (waitingHeartbeatCount
        > MAX_WAITING_HEARTBEAT_COUNT
            + pushSender.getTotalByteCount() / MIN_CHECKED_BYTES_PER_HEARTBEAT) {
      throw Link.createUnreachableError(
          Text.format("no progress for %d heartbeats", waitingHeartbeatCount));
    }
    if (roundEnd.isDone()) {
      link.continueWith(services.getControl().refreshView(), unused -> {});
    }
    if (!isBookkeepingDeferred()) {
      runBookkeeping();
    }
    // The poll of the outbox waits for this step, so a seal that it requests would follow the next.
    // No further seal delays the backlog's merge.
    if (round.isWatching()
        && mergedByteCount > 0
        && services.getApplier().getStepDurationMillis()
            >= services.getSettings().heartbeatMillis()) {
      pushNewEdits();
    }
  }

  @Override
  public boolean defersReceipts() {
    return isBookkeepingDeferred();
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    pushSender.stop();
    historyFetcher.close();
    roundEnd.completeExceptionally(
        failure instanceof OwnEntryResolver.MissingBatchException
            ? new Failover.ReconnectException()
            : Link.describeClose(failure));
    closure.complete(Link.describeClose(failure));
  }

  @Override
  public void sendPush(Push push) {
    unsentPushes.add(push);
    sendQueuedPushes();
  }

  @Override
  public void onPushProgress() {
    if (pushSender.getTotalByteCount() > 0
        && pushSender.getConfirmedByteCount() != reportedPushByteCount) {
      reportedPushByteCount = pushSender.getConfirmedByteCount();
      reportProgress(
          SyncProgress.Phase.PUSH, reportedPushByteCount, pushSender.getTotalByteCount());
    }
    finishRoundIfDone();
  }

  @Override
  public void onPushFailure(RuntimeException failure) {
    link.closeWithFailure(failure);
  }

  /** No depot accepts a distrusted depot's ranges from a device. */
  private List<Interval> listRelayedIntervals() {
    boolean isDepot = services.getSite().getIdentity().role().isDepot();
    FleetView view = services.getControl().getView();
    return VectorCodec.decodeFetch(agreement.welcome().getRelay()).stream()
        .filter(gap -> isDepot || !view.isDistrusted(StreamIds.getDepotId(gap.streamId())))
        .toList();
  }

  private void recordRelayStep(Set<Long> unavailableStreamIds) {
    if (pullProblem == null) {
      pullProblem = DepotLoss.findProblem(services, agreement, unavailableStreamIds).orElse(null);
    }
    finishRoundIfDone();
  }

  /** Pushes wait here and not in the connection, where they would delay every other message. */
  private void sendQueuedPushes() {
    while (!unsentPushes.isEmpty() && link.isWritable()) {
      link.sendBulkFrame(Message.newBuilder().setPush(unsentPushes.remove()).build().toByteArray());
    }
  }

  /** The seal queues behind the record of the clock check, and the first merge behind the seal. */
  private void startPush() {
    if (!agreement.welcome().getPushRefusal().isEmpty()) {
      pushFailure = createPushRefusal();
      return;
    }
    link.continueWith(services.getClockRecorder().recordAcceptance(agreement), unused -> {});
    services.migrateWhileSealIsPrepared();
    isPushing = true;
    pushSender.pushAllBatches();
  }

  /** The pull still completes: a site that cannot push is no reason to leave it stale. */
  private void stopPush(RuntimeException failure) {
    pushFailure = failure;
    updateWritePause();
    pushSender.stop();
    unsentPushes.clear();
    if (isReporting) {
      throw failure;
    }
    finishRoundIfDone();
  }

  private void updateWritePause() {
    services.getApplier().setWritePauseAllowed(pushFailure == null && !isDepotIsolated);
  }

  private RuntimeException describeRejection(Rejection rejection) {
    String message =
        Text.format(
            "%s did not accept this site's edits, which stay saved: %s",
            link.getPeer().name(), PeerText.sanitizeText(rejection.getDescription()));
    if (rejection.getIsForeignPartition()) {
      return new ForeignPartitionException(message);
    }
    return rejection.getLeadMillis() > 0
        ? new ClockSkewException(message, rejection.getLeadMillis(), false)
        : new SynclineException(message);
  }

  private boolean isBookkeepingDeferred() {
    return roundEnd.isDone() && round.getSealThrottle().isApplicationActive();
  }

  private void recordRange(CompressedRange encoded, StoredRange range, boolean isOwn) {
    receivedHeads.advanceTo(
        new StreamHead(
            encoded.getPartitionId(),
            encoded.getStreamId(),
            encoded.getStartOffset() + range.entryCount()));
    parts.recordRange(range, encoded.getIsPartEnd());
    if (pullState == PullState.RECEIVING) {
      reportProgress(
          SyncProgress.Phase.PULL,
          parts.getReceivedByteCount(),
          agreement.welcome().getBacklogByteCount());
      SnapshotSwitch.Action action = snapshotSwitch.recordRange(range);
      if (action == SnapshotSwitch.Action.ANNOUNCE_SNAPSHOT) {
        link.send(Message.newBuilder().setIsSnapshotExpected(true));
      } else if (action == SnapshotSwitch.Action.LOAD_SNAPSHOT) {
        round.requestSnapshot();
        roundEnd.completeExceptionally(new Failover.ReconnectException());
        return;
      }
    }
    mergeIfReceived();
    if (!isOwn || !isBookkeepingDeferred()) {
      services.getApplier().requestStep();
    }
  }

  private void mergeIfReceived() {
    if (pullState == PullState.RECEIVING
        && receivedHeads.covers(agreement.peerVector())
        && services.getLog().getHeads().covers(agreement.peerVector())) {
      pullState = PullState.MERGING;
      link.continueWith(
          services
              .getApplier()
              .awaitApplied(agreement.peerVector())
              .thenCompose(unused -> historyFetcher.applyLateBatches())
              .thenCompose(
                  unused ->
                      defersRemoval
                          ? CompletableFuture.completedFuture(false)
                          : round.finishPull(
                              link, historyFetcher.needsSnapshot(), this::checkSealAllowed)),
          isSnapshotLoaded -> {
            if (isSnapshotLoaded) {
              roundEnd.completeExceptionally(new Failover.ReconnectException());
            } else {
              finishPull();
            }
          });
    }
  }

  private boolean isPullMerged() {
    return !round.hasRemovedPartition()
        && services.getApplier().getApplied().covers(agreement.peerVector());
  }

  /** Unlike a {@link #pullProblem}, it leaves a live connection open. */
  private Status addHistoryProblem(Status status) {
    return status.getProblem().isEmpty()
        ? status.toBuilder().setProblem(historyFetcher.getProblem().orElse("")).build()
        : status;
  }

  /** A snapshot omits the lost writes of a restored site's batches, which the site must list. */
  private CompletableFuture<Boolean> checkOwnBatchesMissing() {
    byte[] chain = agreement.welcome().getOwnChain().toByteArray();
    return chain.length == 0
        ? CompletableFuture.completedFuture(false)
        : services
            .getReplica()
            .submit(
                replica ->
                    !new AppliedBatches(replica.getDatabase())
                        .containsChain(replica.getSiteId(), chain));
  }

  /** Returns whether the depot's log also has the backlog. */
  private boolean isSnapshotOptional() {
    return !agreement.welcome().getOwnChain().isEmpty();
  }

  private boolean canLoadSnapshot() {
    return services.getApplier().getSchemaVersion() >= agreement.welcome().getSnapshotVersion()
        && services.getApplier().getProblem() == null;
  }

  private boolean maySnapshotHaveCorrections() {
    return services.getApplier().awaitsCorrections() && !round.hasPushedEdits();
  }

  private void reconnectForLog() {
    round.requestLog();
    roundEnd.completeExceptionally(new Failover.ReconnectException());
  }

  private void loadSnapshot() {
    if (canLoadSnapshot()
        || round.isSubscriptionChangeDue()
        || services.getApplier().awaitsCorrections()) {
      link.continueWith(
          round.loadSnapshot(link, isSnapshotOptional(), this::checkSealAllowed),
          unused -> roundEnd.completeExceptionally(new Failover.ReconnectException()));
      return;
    }
    reporter.recordUnusableSnapshot();
    round.recordUnusableSnapshot();
    pullProblem =
        Text.format(
            "cannot pull: this site is behind the depot's retention and needs its snapshot, which has"
                + " schema version %d, while this site stays at %d; %s",
            agreement.welcome().getSnapshotVersion(),
            services.getApplier().getSchemaVersion(),
            Objects.requireNonNullElse(
                services.getApplier().getProblem(), "raise or remove the pin"));
    finishPull();
  }

  /** Runs on the replica's worker. */
  private void checkSealAllowed() {
    if (!agreement.welcome().getPushRefusal().isEmpty()) {
      throw createPushRefusal();
    }
    agreement.clockSteps().checkNoStep();
  }

  private RuntimeException createPushRefusal() {
    return Link.createUnreachableError(PeerText.sanitizeText(agreement.welcome().getPushRefusal()));
  }

  private boolean tryRestartPull() {
    return round.tryAddPull() && roundEnd.completeExceptionally(new Failover.ReconnectException());
  }

  private void finishPull() {
    if (pullProblem == null && !defersRemoval && round.isSubscriptionOutdated()) {
      pullProblem =
          Text.format(
              "this site cannot gain partitions, because the subscription to %s needs a snapshot of schema version %d; raise or remove any pin, and sync again",
              services.getSite().getSubscription(),
              services.getControl().getView().getSchemaVersion());
    }
    pullState = PullState.DONE;
    finishRoundIfDone();
  }

  private void finishRoundIfDone() {
    if (pullState == PullState.DONE && pushSender.isIdle() && !hasRetriedDeferredEdits) {
      hasRetriedDeferredEdits = true; // The pull can have installed their schema version.
      pushSender.pushDeferredEdits();
    }
    if (pushSender.isIdle()) {
      pushEnd.complete(true);
    }
    if (!isReporting
        && pullState == PullState.DONE
        && pushSender.isIdle()
        && relaySender.isDrained()) {
      isReporting = true;
      if (tryAwaitCorrections()) {
        return;
      }
      String problem = pushFailure != null ? pushFailure.getMessage() : pullProblem;
      link.continueWith(reporter.reportRound(round.getElapsedMillis(), problem), this::endRound);
    }
  }

  /** Pulls again after a delay, so that a site which edits between its rounds still migrates. */
  private boolean tryAwaitCorrections() {
    if (round.isWatching()
        || isDepotIsolated
        || pushFailure != null
        || pullProblem != null
        || !services.getApplier().awaitsCorrections()) {
      return false;
    }
    OptionalLong delayMillis = round.takeCorrectionDelayMillis();
    delayMillis.ifPresent(
        millis ->
            services
                .getEnvironment()
                .getEventLoop()
                .schedule(
                    millis,
                    () -> roundEnd.completeExceptionally(new Failover.ReconnectException())));
    return delayMillis.isPresent();
  }

  private void endRound(Status status) {
    if (pushFailure != null
        && (isPushing || status.getPendingEditCount() > 0 || round.isWatching())) {
      throw pushFailure;
    }
    if (defersRemoval && pullProblem == null) {
      hasRelayedBeforeRemoval = true;
      roundEnd.completeExceptionally(new Failover.ReconnectException());
      return;
    }
    roundEnd.complete(
        pullProblem == null && historyFetcher.getProblem().isEmpty() && pushFailure != null
            ? status.toBuilder().clearProblem().build()
            : status);
    if (!round.isWatching() || pullProblem != null) {
      link.close();
    }
  }

  private void reportProgress(SyncProgress.Phase phase, long doneCount, long totalCount) {
    if (!roundEnd.isDone()) {
      round.getListener().onProgress(new SyncProgress(phase, doneCount, totalCount));
    }
  }
}
