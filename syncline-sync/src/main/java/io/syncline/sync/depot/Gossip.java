package io.syncline.sync.depot;

import io.syncline.core.partition.Partitions;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.PartitionHolders;
import io.syncline.sync.control.PartitionIdSet;
import io.syncline.sync.integrity.RepairedRows;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.ClockReading;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.ComparedRows;
import io.syncline.sync.protocol.wire.ConfirmedClocks;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.RestampedRanges;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.protocol.wire.Status;
import io.syncline.sync.protocol.wire.Vector;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.InjectedDelays;
import io.syncline.sync.runtime.Throttle;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.DuplicateServerException;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.VectorCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A depot's links to its neighbors: who they are, what they hold, and what is announced to them.
 */
final class Gossip implements NeighborDialer.Network {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gossip.class);
  private static final long ANNOUNCEMENT_INTERVAL_MILLIS = 10;
  private static final long SITE_RECORD_INTERVAL_MILLIS = 100;

  /** How long a starting depot waits for a silent neighbor: with none connected, and with one. */
  private static final int ISOLATED_WAIT_HEARTBEAT_COUNT = 5;

  private static final int CONNECTED_WAIT_HEARTBEAT_COUNT = 2;

  private final NodeServices services;
  private final ClockMonitor clockMonitor;
  private final Host host;
  private final List<GossipSession> sessions = new ArrayList<>();
  private final Map<Integer, List<GossipSession>> sessionsByDepotId = new HashMap<>();
  private final CompletenessTracker completeness = new CompletenessTracker();
  private final FetchScheduler scheduler;
  private final SeedDialer seedDialer;
  private final ServerInstances instances;
  private final NeighborDialer dialer;
  private final InjectedDelays linkDelays;
  private final Set<Long> unannouncedStreamIds = new TreeSet<>();
  private final Throttle announcer;
  private final Throttle recordSender;

  /** This depot's latest status, if the log could not store it, as on a full disk. */
  private @Nullable SiteRecord unstoredStatus;

  private Map<Integer, Address> peerAddresses = Map.of();

  /** From the same control records as {@link #peerAddresses}. */
  private PartitionHolders holders;

  /** The depot around the gossip. */
  interface Host {
    /** Takes a link, to tick it and to close it with the depot. */
    void addLink(Link link);

    /** Called when a neighbor has connected, failed or left. */
    void updateState();

    /** Called when the control records may have changed. */
    void applyControlRecords();

    RepairedRows getRepairedRows();
  }

  Gossip(NodeServices services, ClockMonitor clockMonitor, Host host) {
    this.services = services;
    this.clockMonitor = clockMonitor;
    this.host = host;
    holders = services.getControl().getView().getHolders();
    EventLoop eventLoop = services.getEnvironment().getEventLoop();
    scheduler = new FetchScheduler(services.getLog().getHeads(), sessions);
    instances = new ServerInstances(services);
    dialer = new NeighborDialer(this, services.getEnvironment().getRandom());
    linkDelays = new InjectedDelays(services.getEnvironment(), "link");
    seedDialer = new SeedDialer(services, host::applyControlRecords);
    announcer = new Throttle(eventLoop, ANNOUNCEMENT_INTERVAL_MILLIS, this::announceHeads);
    recordSender =
        new Throttle(
            eventLoop,
            SITE_RECORD_INTERVAL_MILLIS,
            () -> sessions.forEach(GossipSession::sendSiteRecords));
  }

  FetchScheduler getScheduler() {
    return scheduler;
  }

  ServerInstances getInstances() {
    return instances;
  }

  NeighborDialer getDialer() {
    return dialer;
  }

  /** Returns a live view. */
  List<GossipSession> getSessions() {
    return sessions;
  }

  /** Returns the other unrevoked depots that have ever served. */
  Set<Integer> getPeerIds() {
    return peerAddresses.keySet();
  }

  /** Adopts the depots of the current control records. */
  void updatePeers() {
    FleetView view = services.getControl().getView();
    holders = view.getHolders();
    Map<Integer, Address> addresses = new TreeMap<>();
    for (DepotInfo depot : view.getDepots()) {
      if (depot.address() != null && depot.identity().siteId() != services.getSiteId()) {
        addresses.put(depot.identity().siteId(), depot.address());
      }
    }
    if (!addresses.equals(peerAddresses)) {
      peerAddresses = addresses;
      int ringCount = services.getSettings().ringCount();
      dialer.setRings(
          GossipRings.listSuccessors(
              services.getSiteId(), List.copyOf(addresses.keySet()), ringCount),
          GossipRings.listHolderSuccessors(services.getSiteId(), view, ringCount));
      dialer.resetBackoff();
    }
  }

  /** Returns whether first attempts to reach neighbors are still worth waiting for. */
  boolean isConnecting() {
    return seedDialer.isConnecting()
        || dialer.hasRecentAttempt(
            sessions.isEmpty() ? ISOLATED_WAIT_HEARTBEAT_COUNT : CONNECTED_WAIT_HEARTBEAT_COUNT);
  }

  /**
   * Returns whether the depot has what each neighbor had on connecting, site records included, and
   * none is connecting.
   */
  boolean isCaughtUp() {
    return !isConnecting()
        && sessions.stream().allMatch(GossipSession::isCaughtUp)
        && !lacksSiteRecordLink();
  }

  /** Any other depot has headquarters as a peer, even if it does not know its address yet. */
  boolean isOnlyDepot() {
    return peerAddresses.isEmpty() && isHeadquarters();
  }

  private boolean isHeadquarters() {
    return services.getSite().getIdentity().role() == Role.HEADQUARTERS;
  }

  void start() {
    updatePeers();
    if (peerAddresses.isEmpty()) {
      seedDialer.dialNextSeed();
    }
  }

  void runHeartbeat() {
    dialer.runHeartbeat();
    scheduler.runHeartbeat();
    sessions.forEach(session -> session.sendRepairedRows(host.getRepairedRows()));
    startSiteRecordExchanges();
    if (sessions.isEmpty()) {
      seedDialer.runHeartbeat();
    }
  }

  /** Returns whether any partition of this depot is isolated. */
  boolean isIsolated() {
    return isIsolated(services.getLogPartitions());
  }

  boolean isIsolated(PartitionIdSet partitions) {
    return holders.selectRepresentativeIds(partitions).stream().anyMatch(this::isIsolated);
  }

  /**
   * Returns whether the partition has another holder, and this depot has caught up with no
   * connected one.
   */
  boolean isIsolated(int partitionId) {
    if (partitionId == Partitions.SHARED_ID || !holders.hasRegionalDepot()) {
      return !isOnlyDepot() && sessions.stream().noneMatch(GossipSession::isCaughtUp);
    }
    List<Integer> holderIds = holders.listServedHolderIds(partitionId);
    return (!isHeadquarters() || holderIds.stream().anyMatch(peerAddresses::containsKey))
        && holderIds.stream()
            .flatMap(depotId -> sessionsByDepotId.getOrDefault(depotId, List.of()).stream())
            .noneMatch(GossipSession::isCaughtUp);
  }

  /**
   * With regional depots, only the links of the whole fleet's rings carry site records.
   * Headquarters would otherwise exchange every site's status with every depot.
   */
  private void startSiteRecordExchanges() {
    Set<Integer> depotIds =
        holders.hasRegionalDepot() ? dialer.selectFleetNeighborIds() : sessionsByDepotId.keySet();
    depotIds.stream()
        .flatMap(depotId -> sessionsByDepotId.getOrDefault(depotId, List.of()).stream())
        .toList()
        .forEach(GossipSession::startSiteRecordExchange);
    if (lacksSiteRecordLink() && !isConnecting()) {
      sessions.get(0).startSiteRecordExchange();
    }
  }

  private boolean lacksSiteRecordLink() {
    return !sessions.isEmpty() && sessions.stream().noneMatch(GossipSession::exchangesSiteRecords);
  }

  int countConnectedDepots() {
    return listDistinctSessions().size();
  }

  ClockMonitor.Neighbors describeNeighbors() {
    Map<Integer, Long> leadsByDepot = new TreeMap<>();
    sessions.forEach(
        session -> leadsByDepot.put(session.getDepotId(), session.getLink().getPeerLeadMillis()));
    boolean hasFailure =
        dialer.isNeighborMissing()
            || leadsByDepot.size()
                < Math.min(peerAddresses.size(), PartitionHolders.REPLICATION_FACTOR - 1);
    return new ClockMonitor.Neighbors(
        isOnlyDepot(), leadsByDepot, !isConnecting(), hasFailure, peerAddresses.keySet());
  }

  void receiveRepairedRows(int depotId, ComparedRows rows) {
    Address address = peerAddresses.get(depotId);
    if (depotId == SiteIdentity.HEADQUARTERS_SITE_ID && address != null) {
      host.getRepairedRows().receiveRows(rows, address);
    }
  }

  void updateHostState() {
    host.updateState();
  }

  void recordNeighborClock(Link link, ClockContinuity continuity) {
    clockMonitor.recordAgreeingSite(link.getPeer().siteId(), link.getPeer().role(), continuity);
    host.updateState();
  }

  /** Returns the highest offset of a stream that this depot or a neighbor has. */
  long getReachableOffset(long streamId) {
    long offset = services.getLog().getHeads().getOffset(streamId);
    for (GossipSession session : sessions) {
      offset = Math.max(offset, session.getHeadOffset(streamId));
    }
    return offset;
  }

  /**
   * Returns what three holders of its partition have, or all if there are fewer, judging by the
   * neighbors.
   */
  VersionVector computeReplicatedVector() {
    Map<Integer, VersionVector> headsByPeer = new TreeMap<>();
    sessions.forEach(session -> headsByPeer.put(session.getDepotId(), session.getPeerHeads()));
    // Any other depot has headquarters as a peer.
    int minPeerCount = isHeadquarters() ? 0 : 1;
    return ReplicatedOffsets.applyPerPartition(
        holders,
        services.getLog().getHeads(),
        getPeerIds(),
        headsByPeer,
        (heads, offsetsByPeer, peerCount) ->
            ReplicatedOffsets.computeReplicatedVector(
                heads, offsetsByPeer.values(), Math.max(minPeerCount, peerCount) + 1));
  }

  long getAgreedMillis() {
    return clockMonitor.getAgreedClock().getEpochMillis();
  }

  /** Returns the time before which the log has every entry that any depot accepted, or 0. */
  long computeCompleteMillis() {
    long nowMillis = getAgreedMillis();
    VersionVector heads = services.getLog().getHeads();
    for (GossipSession session : listDistinctSessions()) {
      int depotId = session.getDepotId();
      VersionVector missingHeads = new VersionVector();
      session.getPeerHeads().listHeadsAhead(heads).stream()
          .filter(head -> StreamIds.getDepotId(head.streamId()) == depotId)
          .forEach(missingHeads::setHead);
      completeness.recordHeads(depotId, nowMillis, missingHeads, heads);
    }
    return isIsolated() || !clockMonitor.allowsRetention()
        ? 0
        : completeness.computeCompleteMillis(getPeerIds(), heads, nowMillis);
  }

  /** Takes over a link whose handshake has succeeded. The peer knows {@code sentVector}. */
  void addSession(
      Link link, VersionVector sentVector, VersionVector peerVector, boolean isOutbound) {
    GossipSession session = new GossipSession(link, services, this, peerVector, isOutbound);
    link.setListener(session);
    sessions.add(session);
    sessionsByDepotId.computeIfAbsent(session.getDepotId(), id -> new ArrayList<>()).add(session);

    session.announceHeadsSince(sentVector);
    scheduler.scheduleStreams(
        services.getLog().getHeads().listMissing(session.getPeerHeads()).stream()
            .map(Interval::streamId)
            .toList());
    startSiteRecordExchanges();
    closeDuplicateLink(session.getDepotId());
    host.updateState();
  }

  void removeSession(GossipSession session) {
    sessions.remove(session);
    sessionsByDepotId.computeIfPresent(
        session.getDepotId(),
        (id, links) -> links.remove(session) && links.isEmpty() ? null : links);
    scheduler.releaseStreams(session, streamId -> true);
    host.updateState();
  }

  /** Passes newly durable entries on to the neighbors, and fetches what follows them. */
  void spreadAdvances(List<Interval> advances) {
    advances.forEach(advance -> unannouncedStreamIds.add(advance.streamId()));
    sessions.forEach(session -> session.forwardAdvances(advances));
    announcer.requestRun();
    scheduler.scheduleStreams(advances.stream().map(Interval::streamId).toList());
  }

  /** Stores site records and passes on the ones that are new. */
  CompletableFuture<Void> mergeSiteRecords(List<SiteRecord> records, int sourceId) {
    for (SiteRecord item : records) {
      CompactVector ownHeads =
          PartitionCheckpoints.restrictVector(
              CompactVector.newBuilder()
                  .setExplicit(item.getOwnHeads())
                  .setCheckpoint(item.getOwnCheckpoint())
                  .build(),
              item.getPartitionCheckpointsList(),
              services.getLogPartitions());
      if (item.hasStatus()
          && item.getSiteId() == item.getDepotId()
          && VectorCodec.matchesCheckpoint(ownHeads, services.getLog().getHeads())) {
        completeness.recordHeads(
            item.getDepotId(),
            item.getEpochMillis(),
            VectorCodec.decodeVector(ownHeads.getExplicit()),
            services.getLog().getHeads());
      }
    }
    return services
        .getLog()
        .submitWrite(log -> FleetStatus.mergeRecords(log, records, sourceId))
        .thenAccept(
            hasChanged -> {
              if (hasChanged) {
                recordSender.requestRun();
              }
            });
  }

  /** Adds {@code ranges} to the record of the site's restampings, and spreads it. */
  CompletableFuture<Void> publishRestampedRanges(int siteId, RestampedRanges ranges) {
    SiteRecord.Builder update = SiteRecord.newBuilder().setRestampedRanges(ranges);
    dateSiteRecord(siteId, update);
    return services
        .getLog()
        .submitWrite(log -> RestampRecords.addRanges(log, update))
        .thenRun(recordSender::requestRun);
  }

  /**
   * Adds {@code reading} to the record of this depot's confirmed clock readings, and spreads it.
   */
  CompletableFuture<Void> publishConfirmedClock(ClockReading reading) {
    return publishClockRecord(clocks -> ConfirmedClockRecords.addReading(clocks, reading));
  }

  /** Adds {@code originId} to the record of this depot's disputed boots, and spreads it. */
  CompletableFuture<Void> publishClockDispute(long originId) {
    return publishClockRecord(clocks -> ConfirmedClockRecords.addDispute(clocks, originId));
  }

  private CompletableFuture<Void> publishClockRecord(UnaryOperator<ConfirmedClocks> change) {
    SiteRecord.Builder update = SiteRecord.newBuilder();
    dateSiteRecord(services.getSiteId(), update);
    return services
        .getLog()
        .submitWrite(log -> ConfirmedClockRecords.updateRecord(log, update, change))
        .thenRun(recordSender::requestRun);
  }

  void dateSiteRecord(int siteId, SiteRecord.Builder item) {
    item.setSiteId(siteId).setDepotId(services.getSiteId()).setEpochMillis(getAgreedMillis());
  }

  /** Spreads a site's status, and in the same commit the round that it ends, if any. */
  CompletableFuture<Void> publishReport(int siteId, Status status, boolean isRoundEnd) {
    SiteRecord.Builder item = SiteRecord.newBuilder().setStatus(status);
    if (!isRoundEnd || siteId == services.getSiteId()) {
      return publishSiteRecord(siteId, item);
    }
    dateSiteRecord(siteId, item);
    SiteRecord report = item.build();
    return mergeSiteRecords(
        List.of(report, RoundRecords.createRecord(report, status.getDurationMillis(), false)),
        services.getSiteId());
  }

  /** Spreads a round of {@code siteId} whose connection has just ended without a report. */
  CompletableFuture<Void> publishInterruptedRound(int siteId, long durationMillis) {
    SiteRecord.Builder item = SiteRecord.newBuilder();
    dateSiteRecord(siteId, item);
    return mergeSiteRecords(
        List.of(RoundRecords.createRecord(item.build(), durationMillis, true)),
        services.getSiteId());
  }

  /** Dates a record about {@code siteId} and spreads it. */
  CompletableFuture<Void> publishSiteRecord(int siteId, SiteRecord.Builder item) {
    dateSiteRecord(siteId, item);
    if (item.hasStatus() && siteId == services.getSiteId()) {
      VersionVector heads = services.getLog().getHeads();
      CompactVector ownHeads = VectorCodec.encodeCompact(heads, siteId);
      item.setOwnHeads(ownHeads.getExplicit()).setOwnCheckpoint(ownHeads.getCheckpoint());
      if (holders.hasRegionalDepot()) {
        item.addAllPartitionCheckpoints(PartitionCheckpoints.splitCheckpoint(heads, ownHeads));
      }
      return publishOwnStatus(item.build());
    }
    return mergeSiteRecords(
        List.of(
            item.hasStoredOffsets()
                ? StoredOffsets.signRecord(
                    item.build(), services.getSite().getCredentials().signer())
                : item.build()),
        services.getSiteId());
  }

  private CompletableFuture<Void> publishOwnStatus(SiteRecord status) {
    return mergeSiteRecords(List.of(status), services.getSiteId())
        .whenComplete(
            (unused, failure) -> {
              unstoredStatus = failure == null ? null : status;
              if (failure != null) {
                recordSender.requestRun();
              }
            });
  }

  @Nullable SiteRecord getUnstoredStatus() {
    return unstoredStatus;
  }

  @Override
  public boolean isConnected(int depotId) {
    return sessionsByDepotId.containsKey(depotId);
  }

  @Override
  public void dialDepot(int depotId) {
    Hello.Builder hello =
        Hello.newBuilder()
            .setMode(Hello.Mode.GOSSIP)
            .setClockContinuity(clockMonitor.getContinuity())
            .setInstanceId(instances.getInstanceId());
    OutboundHandshake handshake =
        new OutboundHandshake(
            services,
            Objects.requireNonNull(peerAddresses.get(depotId)),
            linkDelays.awaitDelay().thenApply(unused -> hello));
    host.addLink(handshake.getLink());
    Futures.handleOutcome(
        handshake.getResult(),
        agreement -> finishDial(depotId, agreement),
        failure -> {
          handshake.getLink().close();
          failDial(depotId, failure);
        });
  }

  @Override
  public void retainOutboundLinks(Set<Integer> depotIds) {
    closeSessions(session -> session.isOutbound() && !depotIds.contains(session.getDepotId()));
  }

  private void finishDial(int depotId, OutboundHandshake.Agreement agreement) {
    if (agreement.link().getPeer().siteId() != depotId) {
      throw Link.createUnreachableError("its address now belongs to " + agreement.link().getPeer());
    }
    dialer.recordSuccess(depotId);
    agreement.link().setPeerLeadMillis(-agreement.offsetMillis());
    clockMonitor.recordAgreeingSite(
        depotId, agreement.link().getPeer().role(), agreement.welcome().getClockContinuity());
    instances.recordLink(agreement.link(), agreement.welcome().getInstanceId());
    addSession(agreement.link(), agreement.sentVector(), agreement.peerVector(), true);
  }

  private void failDial(int depotId, RuntimeException failure) {
    LOGGER.debug("cannot reach depot siteId={}: {}", depotId, failure.getMessage());
    if (failure instanceof ClockSkewException skew) {
      services.getControl().getView().getDepots().stream()
          .map(DepotInfo::identity)
          .filter(identity -> identity.siteId() == depotId)
          .forEach(identity -> clockMonitor.recordRefusingDepot(depotId, identity.role(), skew));
    }
    if (failure instanceof DuplicateServerException) {
      instances.getRefusal().complete(failure);
    }
    dialer.recordFailure(depotId);
    host.updateState();
  }

  /** When two depots have dialed each other, the one with the higher id closes its link. */
  private void closeDuplicateLink(int depotId) {
    boolean hasInboundLink =
        sessions.stream()
            .anyMatch(session -> session.getDepotId() == depotId && !session.isOutbound());
    if (hasInboundLink && services.getSiteId() > depotId) {
      closeSessions(session -> session.getDepotId() == depotId && session.isOutbound());
    }
  }

  private void closeSessions(Predicate<GossipSession> isClosed) {
    sessions.stream().filter(isClosed).toList().forEach(session -> session.getLink().close());
  }

  private Collection<GossipSession> listDistinctSessions() {
    Map<Integer, GossipSession> newestByDepot = new TreeMap<>();
    sessions.forEach(session -> newestByDepot.put(session.getDepotId(), session));
    return newestByDepot.values();
  }

  /** Reads the heads again, because one may have moved back since it was noted. */
  private void announceHeads() {
    List<StreamHead> changedHeads =
        unannouncedStreamIds.stream()
            .map(services.getLog().getHeads()::getHead)
            .filter(head -> head.offset() > 0)
            .toList();
    Vector encoded = VectorCodec.encodeHeads(changedHeads);
    unannouncedStreamIds.clear();
    sessions.forEach(session -> session.announceHeads(changedHeads, encoded));
  }
}
