package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Release;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.report.SyncProblem;
import io.syncline.sync.integrity.RepairedRows;
import io.syncline.sync.protocol.Applier;
import io.syncline.sync.protocol.LogService;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.RangeCache;
import io.syncline.sync.protocol.ReplicaDigests;
import io.syncline.sync.protocol.StatusSchedule;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.DigestReply;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.InjectedDelays;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.runtime.Throttle;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.SnapshotServer;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a running depot, and the heartbeat that drives them. */
final class Depot implements Gossip.Host, LogService.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Depot.class);
  private static final int MAX_SILENT_HEARTBEAT_COUNT = 15;
  private static final long MAX_STEP_MILLIS = 120_000;

  private final NodeServices services;
  private final ClockMonitor clockMonitor;
  private final ClockDisputes clockDisputes;
  private final Gossip gossip;
  private final ClockRefusals clockRefusals;
  private final BatchIngestor ingestor;
  private final LocalWriter localWriter;
  private final CorrectionTask correctionTask;
  private final GapRecovery gapRecovery;
  private final Readiness readiness;
  private final Retention retention;
  private final PackScheduler packScheduler;
  private final LiveForwarder liveForwarder;
  private final PublicationRecovery publicationRecovery;
  private final ReplacedLogImporter replacedLogImporter;
  private final DepotComparisons comparisons;
  private final FeatureLevelRaiser featureLevelRaiser;
  private final StatsCollector statistics;
  private final StatusSchedule statusSchedule;
  private final SnapshotServer snapshotServer;

  /** Reads the whole replica, for digests and snapshots, without delaying merges. */
  private final StorageWorker<Replica> fullReader;

  private final List<Link> links = new ArrayList<>();
  private final Set<ServerSession> devices = new LinkedHashSet<>();
  private final List<PeriodicTask> periodicTasks = new ArrayList<>();
  private final Set<Integer> olderDeviceIds = new HashSet<>();
  private final Throttle statsPublisher;
  private volatile DepotStats stats;
  private final Map<Subscription, CompletableFuture<DigestReply>> digests = new HashMap<>();
  private @Nullable VersionVector replicatedVector;
  private CompactVector encodedReplicatedVector = CompactVector.getDefaultInstance();
  private RangeCache rangeCache = new RangeCache();
  private boolean isRunning;

  Depot(
      NodeServices services,
      ClockMonitor.StoredState clockState,
      ClockDisputes.StoredState refusalState) {
    this.services = services;
    Site site = services.getSite();
    clockMonitor = new ClockMonitor(services.getClock(), site.getIdentity().role(), clockState);
    gossip = new Gossip(services, clockMonitor, this);
    clockDisputes = new ClockDisputes(services, clockMonitor, gossip, refusalState);
    clockRefusals = new ClockRefusals(clockMonitor, gossip, services.getSiteId());
    ingestor = new BatchIngestor(services, clockMonitor.getAgreedClock(), gossip);
    localWriter = new LocalWriter(services, ingestor);
    correctionTask = new CorrectionTask(services, localWriter);
    gapRecovery =
        new GapRecovery(
            services,
            gossip,
            () -> localWriter.prepareSeal(clockMonitor),
            this::handleLogTruncation);
    readiness = new Readiness(this, services, clockMonitor, gossip, gapRecovery);
    retention = new Retention(services, gossip, this::handleLogTruncation);
    packScheduler = new PackScheduler(services);
    liveForwarder =
        new LiveForwarder(
            services.getEnvironment().getEventLoop(), services.getClock(), this::deliverAdvances);
    publicationRecovery = new PublicationRecovery(services);
    replacedLogImporter = new ReplacedLogImporter(services);
    featureLevelRaiser = new FeatureLevelRaiser(services);
    statistics = new StatsCollector(services);
    comparisons = new DepotComparisons(this, services);
    statusSchedule = new StatusSchedule(services, this::completeStatus);
    fullReader = services.createReplicaWorker("full-read");
    snapshotServer =
        new SnapshotServer(
            services.getEnvironment(),
            site.getSnapshotDirectory(),
            new SnapshotBuilder(this, services, fullReader));

    snapshotServer.setVersionSource(services.getApplier()::getSchemaVersion);
    statsPublisher = createThrottle(this::publishStats);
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
    services.getControl().addListener(createThrottle(this::applyControlRecords)::requestRun);
    services.getControl().serveSnapshots(snapshotServer);
    periodicTasks.add(
        new PeriodicTask(eventLoop, services.getSettings().heartbeatMillis(), this::runHeartbeat));
    periodicTasks.add(
        new PeriodicTask(
            eventLoop, services.getSettings().localPollMillis(), localWriter::pushNewEdits));
    if (InjectedDelays.isEnabled()) {
      delayMerges(new InjectedDelays(services.getEnvironment(), "merge"));
    }
    gapRecovery.readSkippedEntries();
    gossip.start();
    applyControlRecords();
  }

  CompletableFuture<Void> stop() {
    isRunning = false;
    periodicTasks.forEach(PeriodicTask::cancel);
    gapRecovery.close();
    closeLinks();
    return CompletableFuture.allOf(
        localWriter.close(), correctionTask.close(), fullReader.close(), services.close());
  }

  ConnectionHandler acceptConnection() {
    Link link = new InboundHandshake(this, services).getLink();
    link.enableLingering();
    addLink(link);
    return link;
  }

  /** Thread-safe. */
  DepotStats getStats() {
    return stats;
  }

  CompletableFuture<DepotProgress> readProgress() {
    return new ProgressReader(this, services, correctionTask).readProgress();
  }

  ClockDisputes getClockDisputes() {
    return clockDisputes;
  }

  ClockMonitor getClockMonitor() {
    return clockMonitor;
  }

  ClockRefusals getClockRefusals() {
    return clockRefusals;
  }

  Readiness getReadiness() {
    return readiness;
  }

  /** Returns the live set, to which a session adds itself. */
  Set<ServerSession> getDevices() {
    return devices;
  }

  RangeCache getRangeCache() {
    return rangeCache;
  }

  Gossip getGossip() {
    return gossip;
  }

  DepotComparisons getComparisons() {
    return comparisons;
  }

  PublicationRecovery getPublicationRecovery() {
    return publicationRecovery;
  }

  SnapshotServer getSnapshotServer() {
    return snapshotServer;
  }

  BatchIngestor getIngestor() {
    return ingestor;
  }

  LocalWriter getLocalWriter() {
    return localWriter;
  }

  StatsCollector getStatistics() {
    return statistics;
  }

  /** Returns a failure that needs an operator, or null. */
  @Nullable String getProblem() {
    return Stream.of(
            services.getLog().getProblem(),
            clockMonitor.needsOperator() ? Readiness.UNTRUSTED_CLOCK_PROBLEM : null,
            services.findLockProblem().orElse(null),
            services.getApplier().getProblem(),
            gapRecovery.getProblem(),
            localWriter.getProblem(),
            correctionTask.getProblem(),
            findMergeStall(),
            findWatcherLag(),
            clockMonitor.allowsRetention() ? retention.getProblem() : null)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the lag of each watching device, in heartbeats. */
  IntStream streamWatcherLags() {
    return devices.stream().flatMapToInt(device -> device.findLagHeartbeatCount().stream());
  }

  /** One device that lags, or a minority, can have a slow link of its own. */
  private @Nullable String findWatcherLag() {
    long laggingCount =
        streamWatcherLags().filter(lag -> lag > DeliveryLag.MAX_HEALTHY_HEARTBEAT_COUNT).count();
    return laggingCount < 2 || 2 * laggingCount <= streamWatcherLags().count()
        ? null
        : Text.format(
            "most watching devices receive edits over %d seconds late; give this depot more cores or bandwidth, or move devices to other depots",
            DeliveryLag.MAX_HEALTHY_HEARTBEAT_COUNT
                * services.getSettings().heartbeatMillis()
                / 1000);
  }

  private @Nullable String findMergeStall() {
    return services.getApplier().getStepDurationMillis() <= MAX_STEP_MILLIS
        ? null
        : Text.format(
            "this depot has merged nothing for over %d seconds; unless a migration is running, end the write transaction that a client has open on data.db",
            MAX_STEP_MILLIS / 1000);
  }

  /** Returns whether this is the first round of that device of an earlier release. */
  boolean recordOlderDevice(int siteId) {
    return olderDeviceIds.add(siteId);
  }

  void removeDevice(ServerSession device) {
    devices.remove(device);
    statsPublisher.requestRun();
  }

  void recordInterruptedRound(int siteId, long durationMillis) {
    if (isRunning) {
      runInBackground(gossip.publishInterruptedRound(siteId, durationMillis));
    }
  }

  /** Returns what enough depots hold, as of at most one heartbeat ago. */
  CompactVector encodeReplicatedVector(ServedPartitions partitions) {
    if (replicatedVector == null) {
      replicatedVector = gossip.computeReplicatedVector();
      encodedReplicatedVector = VectorCodec.encodeCompact(replicatedVector);
    }
    return partitions.isAll()
        ? encodedReplicatedVector
        : partitions.encodeReplicated(replicatedVector);
  }

  /** Concurrent requests share one computation, so that they cannot queue up. */
  CompletableFuture<DigestReply> computeDigest(Subscription subscription) {
    digests.values().removeIf(CompletableFuture::isDone);
    return digests.computeIfAbsent(
        subscription,
        key -> fullReader.submit(replica -> ReplicaDigests.computeDigest(replica, subscription)));
  }

  void logSessionEnd(Link link, @Nullable RuntimeException failure) {
    if (failure instanceof TransportException) {
      LOGGER.debug("lost {}: {}", link.getPeer(), failure.getMessage());
    } else if (failure != null && isRunning) {
      LOGGER.warn(
          "disconnected {}: {}",
          link.getPeer(),
          failure instanceof SynclineException ? failure.getMessage() : failure.toString());
    }
  }

  @Override
  public void addLink(Link link) {
    links.add(link);
  }

  @Override
  public RepairedRows getRepairedRows() {
    return comparisons.getComparer().getRepairedRows();
  }

  @Override
  public void updateState() {
    updateState(false);
  }

  @Override
  public void onAdvance(List<Interval> intervals) {
    gossip.spreadAdvances(intervals);
    liveForwarder.forwardAdvances(intervals);
    packScheduler.recordAdvances(intervals);
    statistics.invalidateLogSize();
    if (readiness.isCatchingUp()) {
      updateState();
    }
  }

  @Override
  public void onRewind() {
    rangeCache = new RangeCache();
    updateState(true);
  }

  private void delayMerges(InjectedDelays delays) {
    Applier applier = services.getApplier();
    applier.setMergeGate(
        () ->
            delays.isGateOpen(
                !applier.getApplied().covers(services.getLog().getHeads()), applier::requestStep));
  }

  private void deliverAdvances(List<Interval> advances) {
    List.copyOf(devices).forEach(device -> device.forwardAdvances(advances));
    services.getApplier().requestStep();
  }

  private void updateState(boolean hasRewound) {
    if (isRunning) {
      readiness.updateState(hasRewound);
      statsPublisher.requestRun();
    }
  }

  private void runHeartbeat() {
    replicatedVector = null;
    clockMonitor.runHeartbeat();
    readiness.pollClockConfirmation();
    services.getClockRecorder().recordSample();
    updateState();
    links.removeIf(Link::tryFinishLingering);
    links.stream()
        .filter(link -> !link.isClosed())
        .toList()
        .forEach(link -> link.runHeartbeat(MAX_SILENT_HEARTBEAT_COUNT));
    gossip.runHeartbeat();
    clockRefusals.publishRefusals();
    gapRecovery.runHeartbeat();
    packScheduler.runHeartbeat();
    publicationRecovery.runHeartbeat();
    localWriter.pushAllBatches();
    services.getApplier().setWritePauseAllowed(localWriter.isRunning() && !gossip.isIsolated());
    services.getApplier().requestStep();
    statistics.measureLog(statsPublisher::requestRun);
    if (readiness.getUnavailableReason() == null && !gapRecovery.hasStagedSnapshot()) {
      correctionTask.runHeartbeat(clockMonitor.allowsRetention());
    }
    if (readiness.getUnavailableReason() == null && clockMonitor.allowsRetention()) {
      retention.runHeartbeat();
    }
    if (readiness.getUnavailableReason() == null) {
      featureLevelRaiser.runHeartbeat();
    }
    runInBackground(statusSchedule.pollStatus().thenCompose(this::publishOwnStatus));
  }

  @Override
  public void applyControlRecords() {
    if (isRunning) {
      replacedLogImporter.importDueEntries();
      gossip.updatePeers();
      gossip.getDialer().dialNeighbors();
      services.getApplier().requestStep();
      updateState();
    }
  }

  void closeLinks() {
    List.copyOf(links).forEach(Link::close);
  }

  private void handleLogTruncation() {
    snapshotServer.invalidateSnapshot();
    statistics.invalidateLogSize();
    updateState();
  }

  private Status completeStatus(Status status) {
    return status.toBuilder()
        .setRelease(Release.NUMBER)
        .setProblem(Objects.requireNonNullElse(getProblem(), status.getProblem()))
        .addAllUnreachableDepotIds(gossip.getDialer().listUnreachableDepotIds())
        .build();
  }

  private CompletableFuture<Void> publishOwnStatus(Optional<Status> status) {
    status
        .map(due -> new SyncProblem(due.getProblem(), false))
        .ifPresent(
            problem ->
                runInBackground(
                    services
                        .getReplica()
                        .submit(replica -> problem.storeProblem(replica.getDatabase()))));
    return status.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : gossip.publishSiteRecord(
            services.getSiteId(), SiteRecord.newBuilder().setStatus(status.get()));
  }

  private Throttle createThrottle(Runnable action) {
    return new Throttle(
        services.getEnvironment().getEventLoop(),
        services.getSettings().heartbeatMillis() / 10,
        action);
  }

  private void publishStats() {
    stats = statistics.createStats(this);
  }

  /** A storage failure also shows in {@link #getProblem}, and the work is repeated. */
  static void runInBackground(CompletableFuture<?> work) {
    Futures.handleOutcome(
        work, unused -> {}, failure -> LOGGER.debug("background work failed", failure));
  }
}
