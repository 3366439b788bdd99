package io.syncline.sync.client;

import io.syncline.storage.Replica;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.report.SyncProblem;
import io.syncline.sync.bootstrap.SnapshotCatchUp;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OwnEntryResolver;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Backoff;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.Link;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a device's rounds one at a time, and restarts a watching connection when it ends. */
final class DeviceScheduler implements SealThrottle.Writer, LogService.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeviceScheduler.class);
  private static final int MAX_RECONNECT_HEARTBEATS = 15;

  private final NodeServices services;
  private final SyncListener listener;
  private final EventLoop eventLoop;
  private final AlternativeDepotProbe depotProbe;
  private final DepotSelector depotSelector;
  private final Deque<Request> requests = new ArrayDeque<>();
  private final List<Failover<?>> failovers = new ArrayList<>();
  private final OwnEntryResolver ownEntries;
  private final SealThrottle sealThrottle;
  private @Nullable PeriodicTask heartbeat;
  private @Nullable CommitWatcher commitWatcher;

  private @Nullable List<Address> watchedDepots;
  private @Nullable SyncRound round;
  private List<Address> roundDepots = List.of();
  private @Nullable CompletableFuture<Void> stopped;
  private EventLoop.@Nullable Timer reconnectTimer;

  /** The depot that a live connection has just lost, which the next round tries last. */
  private @Nullable Address lostAddress;

  /** Set from the report of a blocking lock until that lock is released. */
  private @Nullable CompletableFuture<Boolean> lockReport;

  /** Set from the start of a {@link SealedPushSession} until a round has connected again. */
  private @Nullable Failover<Boolean> sealedPush;

  private boolean isLive;

  private int failureCount;
  private long replayedEditCount;

  private record Request(List<Address> depots, CompletableFuture<SyncResult> result) {}

  DeviceScheduler(NodeServices services, SyncListener listener) {
    this.services = services;
    this.listener = listener;
    depotSelector = new DepotSelector(services);
    depotProbe = new AlternativeDepotProbe(services);
    eventLoop = services.getEnvironment().getEventLoop();

    ownEntries = new OwnEntryResolver(services);
    sealThrottle = new SealThrottle(eventLoop, services.getClock(), this);
    services.getApplier().setListener(this::reportStep);
    services.getControl().addListener(this::applyControlChange);
    services.getLog().setListener(this);
    services.getPrefetcher().startPrefetch(); // Until the first round shows whether it is needed.
  }

  /** Only a new handshake makes the depot send the discarded entries again. */
  @Override
  public void onRewind() {
    ClientSession session = getSession();
    if (isLive && session != null) {
      session
          .getLink()
          .closeWithFailure(
              Link.createUnreachableError("log.db lost entries, which are fetched again"));
    }
  }

  CompletableFuture<SyncResult> requestRound(List<Address> depots) {
    checkRunning();
    Request request = new Request(depots, new CompletableFuture<>());
    requests.add(request);
    startNextRound();
    return request.result();
  }

  void startWatching(List<Address> depots) {
    if (stopped == null) {
      watchedDepots = depots;
      stopTimers();
      startTimers();
      startNextRound();
    }
  }

  @Override
  public void runBookkeeping() {
    ClientSession session = getSession();
    if (session != null) {
      session.runBookkeeping();
    }
  }

  /** A plain client records no commit point, and a batch can end only at one. */
  @Override
  public void handleCommits() {
    ClientSession session = getSession();
    if (session != null && session.getLink().isOpen()) {
      pushNewEdits();
    } else if (watchedDepots != null) {
      services
          .getReplica()
          .executeAhead(
              replica ->
                  replica.runWithoutFsync(
                      () -> replica.getDatabase().execute(Outbox.RECORD_COMMIT_POINT_SQL)));
    }
  }

  void pushNewEdits() {
    ClientSession session = getSession();
    if (session != null && watchedDepots != null) {
      session.pushNewEdits();
    }
  }

  CompletableFuture<Void> replayOffline() {
    checkRunning();
    return services
        .getLog()
        .awaitWrites()
        .thenCompose(
            unused -> services.getApplier().awaitApplied(services.getLog().getHeads().createCopy()))
        .thenAccept(unused -> {});
  }

  CompletableFuture<DigestComparison> compareDigest(List<Address> depots) {
    checkRunning();
    Failover<DigestComparison> failover = createFailover(depots, new DigestSession(services));
    return failover
        .start()
        .exceptionallyCompose(this::recordRefusal)
        .whenComplete((result, failure) -> removeFailover(failover));
  }

  CompletableFuture<Void> stop() {
    if (stopped == null) {
      stopped =
          stopPush()
              .thenCompose(unused -> CompletableFuture.allOf(ownEntries.close(), services.close()));
      watchedDepots = null;
      requests.forEach(
          request -> request.result().completeExceptionally(StorageWorker.createStoppedError()));
      requests.clear();
      List.copyOf(failovers)
          .forEach(failover -> failover.cancel(StorageWorker.createStoppedError()));
      stopTimers();
    }
    return stopped;
  }

  /** Stores the deferred receipts, so that the next start does not push their batches again. */
  private CompletableFuture<Boolean> stopPush() {
    ClientSession session = getSession();
    if (session == null || !isLive) {
      return CompletableFuture.completedFuture(true);
    }
    session.getPushSender().stop();
    return session.getPushSender().awaitReceiptsStored();
  }

  /** A request while watching replaces the live connection, whose round began before it. */
  private void startNextRound() {
    ClientSession session = getSession();
    if (isLive && session != null && !requests.isEmpty()) {
      session.getLink().close();
    } else if (round == null && (watchedDepots != null || !requests.isEmpty())) {
      startRound(requests.poll());
    }
  }

  private void startRound(@Nullable Request request) {
    if (reconnectTimer != null) {
      reconnectTimer.cancel();
    }
    List<Address> depots =
        request != null && !request.depots().isEmpty()
            ? request.depots()
            : Objects.requireNonNullElse(watchedDepots, List.of());
    CompletableFuture<SyncResult> result =
        request == null ? new CompletableFuture<>() : request.result();
    SyncRound started =
        new SyncRound(services, listener, ownEntries, sealThrottle, watchedDepots != null);
    round = started;
    roundDepots = depots;
    Failover<SyncResult> failover = createFailover(depots, started);
    Futures.handleOutcome(
        services
            .getControl()
            .checkNoOtherCopyServes()
            .thenCompose(
                unused ->
                    SnapshotCatchUp.restoreMissingDatabase(
                        services, depotSelector.listAddresses(depots), started::reportDownload))
            .thenCompose(unused -> depotSelector.readPendingPartitions())
            .thenCompose(
                hasChanged -> {
                  if (hasChanged) {
                    failover.updateAddresses();
                  }
                  return failover.start();
                })
            .exceptionallyCompose(this::recordRefusal)
            .exceptionallyCompose(this::recordRoundFailure),
        outcome -> {
          continueAfterRound(failover, started, outcome);
          result.complete(outcome);
        },
        failure -> {
          endConnection(failover, failure);
          result.completeExceptionally(failure);
        });
  }

  /** Stores a clock refusal before the caller learns of it, since the process may then exit. */
  private <T> CompletableFuture<T> recordRefusal(Throwable failure) {
    RuntimeException cause = Futures.unwrapFailure(failure);
    if (cause instanceof ClockSkewException skew) {
      return services
          .getClockRecorder()
          .recordRefusal(skew)
          .thenCompose(unused -> CompletableFuture.failedFuture(cause));
    }
    return CompletableFuture.failedFuture(cause);
  }

  /**
   * Also samples the clock, since a round can fail before its first heartbeat. On a depot's
   * directory, the stored problem is that of the server.
   */
  private CompletableFuture<SyncResult> recordRoundFailure(Throwable failure) {
    RuntimeException cause = Futures.unwrapFailure(failure);
    if (stopped != null) {
      return CompletableFuture.failedFuture(cause);
    }
    boolean isDepot = services.getSite().getIdentity().role().isDepot();
    String description = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    return services
        .getReplica()
        .execute(
            replica -> {
              if (!isDepot) {
                SyncProblem.storeRoundFailure(replica.getDatabase(), description);
              }
              replica.getOutbox().tryRecordClockSample();
              replica.getOutbox().refreshClockReading();
              replica.getOutbox().tryBackUpRecords();
              replica.getOutbox().recordDueCommitPoint();
            })
        .handle(
            (unused, storageFailure) -> {
              throw cause;
            });
  }

  private void continueAfterRound(
      Failover<SyncResult> failover, SyncRound finished, SyncResult outcome) {
    ClientSession session = Objects.requireNonNull(finished.getSession());
    if (!finished.isWatching()) {
      endConnection(failover, null);
      return;
    }
    failureCount = outcome.pullProblem() == null ? 0 : failureCount;
    isLive = true;
    session.pushNewEdits();
    listener.onRoundComplete(outcome);
    Futures.handleOutcome(
        session.getClosure(),
        cause -> endConnection(failover, requests.isEmpty() ? cause : null),
        failure -> LOGGER.error("cannot reconnect", failure));
    startNextRound();
  }

  private void endConnection(Failover<?> failover, @Nullable RuntimeException failure) {
    ClientSession session = getSession();
    boolean wasSilent = isLive && session != null && session.getLink().isSilent();
    lostAddress = isLive && failure != null ? failover.getLastAddress() : null;
    round = null;
    isLive = false;
    services.getPrefetcher().stopPrefetch();
    if (failure != null || watchedDepots == null) {
      services.getApplier().setWritePauseAllowed(false);
    }
    removeFailover(failover);
    if (failure != null && watchedDepots != null && requests.isEmpty()) {
      long heartbeatMillis = services.getSettings().heartbeatMillis();
      long delayMillis =
          Backoff.computeDelayMillis(
              ++failureCount,
              heartbeatMillis / 4,
              MAX_RECONNECT_HEARTBEATS * heartbeatMillis,
              services.getEnvironment().getRandom());
      reconnectTimer =
          eventLoop.schedule(
              wasSilent && failureCount == 1 ? 0 : delayMillis, this::startNextRound);
      listener.onFailure(failure);
    } else {
      startNextRound();
    }
  }

  private <T> Failover<T> createFailover(List<Address> depots, Failover.Exchange<T> exchange) {
    Address lastAddress = lostAddress;
    Failover<T> failover =
        new Failover<>(
            services,
            () ->
                depotSelector.listFailoverAddresses(depots).stream()
                    .sorted(Comparator.comparing(address -> address.equals(lastAddress)))
                    .toList(),
            lastAddress == null,
            exchange);
    failovers.add(failover);
    startTimers();
    return failover;
  }

  private void removeFailover(Failover<?> failover) {
    failovers.remove(failover);
    if (failovers.isEmpty() && watchedDepots == null) {
      stopTimers();
    }
  }

  private void startTimers() {
    if (heartbeat == null) {
      heartbeat =
          new PeriodicTask(eventLoop, services.getSettings().heartbeatMillis(), this::runHeartbeat);
    }
    if (commitWatcher == null && watchedDepots != null) {
      commitWatcher =
          new CommitWatcher(
              services.getEnvironment(),
              services.getSite().getDirectory(),
              services.getSettings().localPollMillis(),
              this::readOutboxSequence,
              sealThrottle::recordCommit);
    }
  }

  private CompletableFuture<Long> readOutboxSequence() {
    return services.getReplica().submit(replica -> replica.getOutbox().getLastSequence());
  }

  private void stopTimers() {
    if (heartbeat != null) {
      heartbeat.cancel();
      heartbeat = null;
    }
    if (commitWatcher != null) {
      commitWatcher.close();
      commitWatcher = null;
    }
    depotProbe.stopProbe();
  }

  private void runHeartbeat() {
    services.getClockRecorder().recordSample();
    List.copyOf(failovers).forEach(Failover::runHeartbeat);
    reportBlockingLock();
    pushBesideMerge();
    probeOtherDepots(isLive ? getSession() : null);
    if (watchedDepots != null && round == null) {
      services.getApplier().requestStep(); // Replays offline, for example after an unpin.
      // Another process can have stored the new address of a depot.
      Futures.handleOutcome(
          services.getControl().refreshView(),
          view -> {},
          failure -> LOGGER.debug("cannot read the control records", failure));
    }
  }

  /** The next handshake of a round waits for the replica's worker, which a merge can occupy. */
  private void pushBesideMerge() {
    ClientSession session = getSession();
    if (session != null && session.getLink().isOpen()) {
      if (sealedPush != null) {
        sealedPush.cancel(StorageWorker.createStoppedError());
        sealedPush = null;
      }
      return;
    } else if (session == null
        || sealedPush != null
        || services.getApplier().getStepDurationMillis()
            < services.getSettings().heartbeatMillis()) {
      return;
    }
    List<Address> addresses = new ArrayList<>(depotSelector.listAddresses(roundDepots));
    if (addresses.remove(session.getAddress())) {
      addresses.add(session.getAddress());
    }
    StorageWorker<Replica> reader = services.createReplicaWorker("sealed-push");
    Failover<Boolean> failover = createFailover(addresses, new SealedPushSession(services, reader));
    sealedPush = failover;
    Futures.handleOutcome(
        failover
            .start()
            .handle((result, failure) -> true) // The round meets the same failure.
            .thenRun(() -> removeFailover(failover))
            .thenCompose(unused -> reader.close()),
        unused -> {},
        failure -> LOGGER.debug("cannot close the replica", failure));
  }

  private void probeOtherDepots(@Nullable ClientSession session) {
    boolean isIsolated = session != null && session.isDepotIsolated();
    depotProbe.runHeartbeat(
        session != null
                && (isIsolated
                    || !depotSelector.holdsPendingPartitions(session.getLink().getPeer()))
            ? session.getLink()
            : null,
        isIsolated ? "reaches no other depot" : "does not hold a partition that this site has left",
        () -> {
          List<Address> addresses =
              new ArrayList<>(
                  depotSelector.listAddresses(
                      Objects.requireNonNullElse(watchedDepots, List.of())));
          addresses.removeAll(isIsolated ? Set.of() : depotSelector.selectPartialAddresses());
          return addresses;
        });
  }

  private void reportBlockingLock() {
    Optional<String> problem = services.findLockProblem();
    if (problem.isPresent() && (lockReport == null || lockReport.isCompletedExceptionally())) {
      if (lockReport == null) {
        LOGGER.warn("{}", problem.get());
      }
      Failover<Boolean> failover = createFailover(roundDepots, new LockReportSession(services));
      lockReport = failover.start().whenComplete((result, failure) -> removeFailover(failover));
    } else if (problem.isEmpty() && lockReport != null && lockReport.isDone()) {
      lockReport = null;
      ClientSession session = getSession();
      if (session != null) {
        session.getReporter().invalidateReport();
      }
    }
  }

  private void applyControlChange() {
    if (isLive) {
      services.getApplier().requestStep();
    }
  }

  private void reportStep(MergeResult result, long byteCount, long heldEditCount) {
    ClientSession session = getSession();
    if (byteCount == 0) {
      replayedEditCount += result.getAppliedEditCount();
      listener.onProgress(
          new SyncProgress(
              SyncProgress.Phase.REPLAY, replayedEditCount, replayedEditCount + heldEditCount));
      replayedEditCount = heldEditCount == 0 ? 0 : replayedEditCount;
    } else if (session != null) {
      session.recordMerge(byteCount);
    }
    listener.onMerge(result, services.getApplier().getApplied());
  }

  private @Nullable ClientSession getSession() {
    return round == null ? null : round.getSession();
  }

  private void checkRunning() {
    if (stopped != null) {
      throw StorageWorker.createStoppedError();
    }
  }
}
