package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.storage.Replica;
import io.syncline.storage.log.Interval;
import io.syncline.sync.protocol.ClockComparison;
import io.syncline.sync.protocol.Link;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.PeriodicTask;
import io.syncline.sync.protocol.ReplicaDigests;
import io.syncline.sync.protocol.StatusSchedule;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.Throttle;
import io.syncline.sync.protocol.VectorCodec;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.DigestReply;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.SnapshotServer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of a running depot, and the heartbeat that drives its parts.
 *
 * <p>After a start, a step of its clock or a repair of its log, the depot is catching up: it
 * gossips but lets devices wait, until it has what its neighbours had or knows that it reaches
 * none.
 */
final class Depot implements Gossip.Host, LogService.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Depot.class);
  private static final int MAX_SILENT_TICK_COUNT = 15;
  private static final long AGREEMENT_RECORD_MILLIS = 60_000;

  private final NodeServices services;
  private final ClockMonitor clockMonitor;
  private final Gossip gossip;
  private final Intake intake;
  private final LocalWriter localWriter;
  private final GapFiller gapFiller;
  private final Retention retention;
  private final DepotStatistics statistics;
  private final StatusSchedule statusSchedule;
  private final SnapshotServer snapshotServer;

  /** Reads the whole replica, for digests and snapshots, without delaying merges. */
  private final StorageWorker<Replica> fullReader;

  private final List<Link> links = new ArrayList<>();
  private final Set<DeviceSession> devices = new LinkedHashSet<>();
  private final List<CompletableFuture<Boolean>> readyWaiters = new ArrayList<>();
  private final List<CompletableFuture<Boolean>> verdictWaiters = new ArrayList<>();
  private final List<PeriodicTask> periodicTasks = new ArrayList<>();
  private final Throttle statsPublisher;
  private volatile DepotStats stats;
  private @Nullable CompactVector replicatedVector;
  private @Nullable CompletableFuture<DigestReply> digest;
  private ClockMonitor.@Nullable Disagreement recordedMajority;
  private long recordedAgreementMillis;
  private boolean isCaughtUp;
  private boolean isUpdating;
  private boolean isRunning;

  /** Takes when the depot's clock last agreed with its peers, or 0. */
  Depot(NodeServices services, long agreementMillis) {
    this.services = services;
    Site site = services.getSite();
    clockMonitor = new ClockMonitor(services.getClock(), agreementMillis);
    gossip = new Gossip(services, clockMonitor, this);
    intake = new Intake(services);
    localWriter = new LocalWriter(services, intake);
    gapFiller = new GapFiller(services, gossip, this::handleRaisedFloor);
    retention = new Retention(services, gossip, this::handleRaisedFloor);
    statistics = new DepotStatistics(services);
    statusSchedule = new StatusSchedule(services);
    fullReader = services.createReplicaWorker("full-read");
    snapshotServer =
        new SnapshotServer(
            services.getEnvironment(),
            site.getSnapshotDirectory(),
            new SnapshotBuilder(this, services, fullReader)::writeSnapshot);
    statsPublisher =
        new Throttle(
            services.getEnvironment().getEventLoop(),
            services.getSettings().heartbeatMillis() / 10,
            this::publishStats);
    stats = statistics.createStats(this);
  }

  /** Starts gossip and the periodic work, once the depot listens. */
  void start() {
    isRunning = true;
    EventLoop eventLoop = services.getEnvironment().getEventLoop();
    services.getLog().setListener(this);
    services
        .getApplier()
        .setListener((result, byteCount, heldEditCount) -> statistics.invalidateLogSize());
    services
        .getControl()
        .addListener(
            new Throttle(
                    eventLoop,
                    services.getSettings().heartbeatMillis() / 10,
                    this::applyControlRecords)
                ::requestRun);
    services.getControl().serveSnapshots(snapshotServer);
    periodicTasks.add(
        new PeriodicTask(eventLoop, services.getSettings().heartbeatMillis(), this::tick));
    periodicTasks.add(
        new PeriodicTask(
            eventLoop, services.getSettings().localPollMillis(), localWriter::pushNewEdits));
    gossip.start();
    applyControlRecords();
  }

  CompletableFuture<Void> stop() {
    isRunning = false;
    periodicTasks.forEach(PeriodicTask::cancel);
    closeLinks();
    return CompletableFuture.allOf(localWriter.close(), fullReader.close(), services.close());
  }

  ConnectionHandler acceptConnection() {
    Link link = new InboundHandshake(this, services).getLink();
    addLink(link);
    return link;
  }

  /** Thread-safe. */
  DepotStats getStats() {
    return stats;
  }

  ClockMonitor getClockMonitor() {
    return clockMonitor;
  }

  Gossip getGossip() {
    return gossip;
  }

  Intake getIntake() {
    return intake;
  }

  LocalWriter getLocalWriter() {
    return localWriter;
  }

  DepotStatistics getStatistics() {
    return statistics;
  }

  /** Returns why the depot does not serve devices, or null if it does. */
  @Nullable String getUnavailableReason() {
    ClockMonitor.Disagreement majority = clockMonitor.getMajority();
    if (majority != null) {
      return "the depot's clock is %s most other depots; correct it"
          .formatted(ClockComparison.describeOffset(majority.offsetMillis()));
    }
    return isServing() ? null : "the depot is catching up with its peers";
  }

  /** Returns a failure that needs an operator, or null. */
  @Nullable String getProblem() {
    return Stream.of(
            services.getLog().getProblem(),
            services.getApplier().getProblem(),
            gapFiller.getProblem(),
            localWriter.getProblem())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Completes {@code waiter} with whether the depot serves, once that is decided. */
  void notifyWhenReady(CompletableFuture<Boolean> waiter) {
    readyWaiters.add(waiter);
    updateState();
  }

  /**
   * Completes once the depot has compared its clock with its peers, and fails if it is outvoted.
   */
  CompletableFuture<Void> awaitClockVerdict() {
    CompletableFuture<Boolean> verdict = new CompletableFuture<>();
    verdictWaiters.add(verdict);
    updateState();
    return verdict.thenAccept(
        unused -> {
          if (clockMonitor.getMajority() != null) {
            throw new SynclineException(Objects.requireNonNull(getUnavailableReason()));
          }
        });
  }

  /** Counts only rounds, so that watching devices cannot keep the others out. */
  boolean isFull() {
    return devices.stream().filter(DeviceSession::isInRound).count()
        >= services.getSettings().maxDeviceCount();
  }

  int countDevices() {
    return devices.size();
  }

  void addDevice(DeviceSession device) {
    devices.add(device);
  }

  void removeDevice(DeviceSession device) {
    devices.remove(device);
    statsPublisher.requestRun();
  }

  /** Returns what enough depots hold, as of at most one heartbeat ago. */
  CompactVector getReplicatedVector() {
    if (replicatedVector == null) {
      replicatedVector = VectorCodec.encodeCompact(gossip.computeReplicatedVector());
    }
    return replicatedVector;
  }

  /** Concurrent requests share one computation, so that they cannot queue up. */
  CompletableFuture<DigestReply> computeDigest() {
    if (digest == null || digest.isDone()) {
      digest = fullReader.submit(ReplicaDigests::computeDigest);
    }
    return digest;
  }

  /** Takes the peer's time minus the depot's. Only a verified depot blames the peer. */
  void recordClockRefusal(SiteIdentity peer, long offsetMillis) {
    statistics.recordClockRefusal();
    LOGGER.warn(
        "refused {}: its clock is {} this depot's",
        peer,
        ClockComparison.describeOffset(offsetMillis));
    if (clockMonitor.isVerified()) {
      runInBackground(
          gossip.publishSiteRecord(
              peer.siteId(), SiteRecord.newBuilder().setClockOffsetMillis(offsetMillis)));
    }
  }

  void logSessionEnd(Link link, @Nullable RuntimeException failure) {
    if (failure instanceof TransportException) {
      LOGGER.debug("lost {}: {}", link.getPeer(), failure.getMessage());
    } else if (failure != null && isRunning) {
      LOGGER.warn("disconnected {}: {}", link.getPeer(), failure.toString());
    }
  }

  @Override
  public void addLink(Link link) {
    links.add(link);
  }

  @Override
  public void updateState() {
    if (!isRunning || isUpdating) {
      return;
    }
    isUpdating = true; // Closing a link calls this method again.
    try {
      judgeClock();
      gapFiller.fillGaps();
      isCaughtUp |= gossip.isCaughtUp() || gapFiller.getProblem() != null;
    } finally {
      isUpdating = false;
    }
    if (isCaughtUp) {
      services.getControl().enableVoting();
    }
    if (isCaughtUp && clockMonitor.isChecked()) {
      localWriter.start(clockMonitor.getStepDetector());
    }
    releaseReadyWaiters();
    statsPublisher.requestRun();
  }

  @Override
  public void onAdvance(List<Interval> intervals) {
    gossip.spreadAdvances(intervals);
    devices.forEach(device -> device.forwardAdvances(intervals));
    services.getApplier().requestStep();
    statistics.invalidateLogSize();
    if (!isServing()) {
      updateState();
    }
  }

  @Override
  public void onRewind() {
    if (isRunning) {
      isUpdating = true;
      restartCatchUp();
      isUpdating = false;
      updateState();
    }
  }

  private void tick() {
    replicatedVector = null;
    clockMonitor.tick();
    services.getClockRecorder().recordSample();
    updateState();
    links.removeIf(Link::isClosed);
    List.copyOf(links).forEach(link -> link.tick(MAX_SILENT_TICK_COUNT));
    gossip.tick();
    gapFiller.tick();
    localWriter.pushAllBatches();
    services.getApplier().requestStep();
    statistics.measureLog(statsPublisher::requestRun);
    if (getUnavailableReason() == null && clockMonitor.isVerified()) {
      retention.tick();
    }
    runInBackground(statusSchedule.pollStatus().thenCompose(this::publishOwnStatus));
  }

  @Override
  public void applyControlRecords() {
    if (isRunning) {
      gossip.updatePeers();
      gossip.getDialer().dialNeighbours();
      services.getApplier().requestStep();
      updateState();
    }
  }

  private boolean isServing() {
    return isCaughtUp && (gossip.isIsolated() || !gapFiller.isLogBehindReplica());
  }

  private void judgeClock() {
    if (clockMonitor.resetIfStepped()) {
      LOGGER.warn("this depot's clock has stepped; it compares it with its peers again");
      runInBackground(services.getLog().update(log -> intake.closeStream()));
      restartCatchUp();
    }
    clockMonitor.updateVerdict(
        gossip.isOnlyDepot(), gossip.countConnectedDepots(), !gossip.isConnecting());
    ClockMonitor.Disagreement majority = clockMonitor.getMajority();
    if (majority != null
        && (recordedMajority == null
            || (majority.isPeerVerified() && !recordedMajority.isPeerVerified()))) {
      LOGGER.error("not serving: {}", getUnavailableReason());
      localWriter.stop();
      List.copyOf(devices).forEach(device -> device.getLink().close());
      runInBackground(
          services
              .getClockRecorder()
              .recordRefusal(majority.offsetMillis(), majority.isPeerVerified()));
    }
    recordedMajority = majority;
    long agreementMillis = clockMonitor.getAgreementMillis();
    if (Math.abs(agreementMillis - recordedAgreementMillis) >= AGREEMENT_RECORD_MILLIS) {
      recordedAgreementMillis = agreementMillis;
      runInBackground(services.getLog().update(log -> log.recordClockAgreement(agreementMillis)));
    }
  }

  /** New handshakes replace everything that the peers believed about this depot. */
  private void restartCatchUp() {
    isCaughtUp = false;
    gapFiller.expectGaps();
    localWriter.stop();
    closeLinks();
    gossip.getDialer().resetBackoff();
    gossip.getDialer().dialNeighbours();
  }

  private void closeLinks() {
    List.copyOf(links).forEach(Link::close);
  }

  private void releaseReadyWaiters() {
    readyWaiters.removeIf(CompletableFuture::isDone);
    if (isServing() || clockMonitor.getMajority() != null) {
      releaseWaiters(readyWaiters);
    }
    if (!gossip.isConnecting()) {
      releaseWaiters(verdictWaiters);
    }
  }

  private void releaseWaiters(List<CompletableFuture<Boolean>> waiters) {
    List<CompletableFuture<Boolean>> released = List.copyOf(waiters);
    waiters.clear();
    released.forEach(waiter -> waiter.complete(getUnavailableReason() == null));
  }

  private void handleRaisedFloor() {
    snapshotServer.invalidateSnapshot();
    statistics.invalidateLogSize();
    updateState();
  }

  private CompletableFuture<Void> publishOwnStatus(Optional<Status> status) {
    return status.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : gossip.publishSiteRecord(
            services.getSiteId(), SiteRecord.newBuilder().setStatus(status.get()));
  }

  private void publishStats() {
    stats = statistics.createStats(this);
  }

  /** A storage failure also shows in {@link #getProblem}, and the work is repeated. */
  private static void runInBackground(CompletableFuture<?> work) {
    Futures.handleOutcome(
        work, unused -> {}, failure -> LOGGER.debug("background work failed", failure));
  }
}
