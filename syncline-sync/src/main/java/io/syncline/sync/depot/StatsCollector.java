package io.syncline.sync.depot;

import io.syncline.core.partition.Partitions;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.DepotInfo;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.wire.TrafficCounters;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Collects a depot's figures and publishes them as {@link DepotStats} for other threads. */
final class StatsCollector {
  private static final int MAX_RECENT_ROUND_COUNT = 1_000;

  private final NodeServices services;
  private final Deque<Long> recentRoundMillis = new ArrayDeque<>();
  private final Map<Integer, Long> lastContactMillis = new HashMap<>();
  private long roundCount;
  private long clockRefusalCount;
  private long overloadRefusalCount;
  private LogSize logSize = new LogSize(0, 0);
  private boolean isLogSizeStale = true;
  private boolean isMeasuring;

  private record LogSize(long retainedByteCount, long unappliedByteCount) {}

  StatsCollector(NodeServices services) {
    this.services = services;
  }

  void recordRound(long durationMillis) {
    roundCount++;
    recentRoundMillis.add(durationMillis);
    if (recentRoundMillis.size() > MAX_RECENT_ROUND_COUNT) {
      recentRoundMillis.remove();
    }
  }

  void recordClockRefusal() {
    clockRefusalCount++;
  }

  void recordOverload() {
    overloadRefusalCount++;
  }

  /** Notes that a head, a floor or the applied vector has moved. */
  void invalidateLogSize() {
    isLogSizeStale = true;
  }

  /** Measures the log if it has changed; the next {@link #createStats} after that shows it. */
  void measureLog(Runnable listener) {
    if (!isLogSizeStale || isMeasuring) {
      return;
    }
    isLogSizeStale = false;
    isMeasuring = true;
    VersionVector applied = services.getApplier().getApplied();
    Futures.handleOutcome(
        services
            .getLog()
            .submitRead(
                log ->
                    new LogSize(
                        log.countRetainedBytes(),
                        log.getReader().countBytes(applied.listMissing(log.getBatchHeads()))))
            .whenComplete((result, failure) -> isMeasuring = false),
        size -> {
          logSize = size;
          listener.run();
        },
        failure -> invalidateLogSize());
  }

  DepotStats createStats(Depot depot) {
    Gossip gossip = depot.getGossip();
    return new DepotStats(
        depot.getReadiness().getUnavailableReason(),
        services.getLogPartitions().isAll()
            ? gossip.isIsolated(Partitions.SHARED_ID)
            : gossip.isIsolated(),
        depot.getProblem(),
        depot.getDevices().size(),
        gossip.countConnectedDepots(),
        depot.streamWatcherLags().max().orElse(0) * services.getSettings().heartbeatMillis(),
        logSize.retainedByteCount(),
        logSize.unappliedByteCount(),
        services.getLog().getHeads().getStreamIds().size(),
        createCounters(depot.getIngestor()),
        listPeers(gossip),
        List.copyOf(recentRoundMillis),
        depot.getClockMonitor().getAgreedClock().getLeadMillis());
  }

  private DepotStats.Counters createCounters(BatchIngestor ingestor) {
    TrafficCounters traffic = services.getCounters();
    return new DepotStats.Counters(
        roundCount,
        clockRefusalCount,
        overloadRefusalCount,
        ingestor.getAcceptedBatchCount(),
        ingestor.getAcceptedEditCount(),
        ingestor.getRejectedBatchCount(),
        services.getApplier().getMergedEditCount(),
        traffic.getReceivedEntryCount(),
        traffic.getDuplicateEntryCount(),
        traffic.getReceivedByteCount(),
        traffic.getSentByteCount(),
        traffic.getControlByteCount());
  }

  private List<DepotStats.Peer> listPeers(Gossip gossip) {
    Map<Integer, Long> lags = new HashMap<>();
    for (GossipSession session : gossip.getSessions()) {
      lags.put(session.getDepotId(), session.countLagEntries());
      lastContactMillis.put(session.getDepotId(), services.getClock().getEpochMillis());
    }
    List<DepotStats.Peer> peers = new ArrayList<>();
    for (DepotInfo info : services.getControl().getView().getDepots()) {
      int id = info.identity().siteId();
      if (id != services.getSiteId()) {
        peers.add(
            new DepotStats.Peer(
                id,
                info.identity().name(),
                info.address(),
                lags.containsKey(id),
                lastContactMillis.getOrDefault(id, 0L),
                lags.getOrDefault(id, 0L)));
      }
    }
    return Collections.unmodifiableList(peers);
  }
}
