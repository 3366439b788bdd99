package io.syncline.sync.depot;

import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.Pruner;
import io.syncline.sync.protocol.VectorCodec;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.runtime.Futures;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Truncates a depot's log where it is past retention and every other depot holds it.
 *
 * <p>Depots publish what they hold as site records, but only about once a day and only once some
 * depot has ranges of half the retention age, so the cost per depot does not follow the traffic.
 */
final class Retention {
  private static final Logger LOGGER = LoggerFactory.getLogger(Retention.class);
  private static final int MAX_CHECK_TICK_COUNT = 60;

  private final NodeServices services;
  private final Gossip gossip;
  private final Runnable floorListener;
  private final long retentionMillis;
  private final long periodMillis;
  private VersionVector publishedHeads = new VersionVector();
  private long publishMillis;
  private long truncateMillis;
  private long tickCount;
  private boolean isWorking;

  /** What the log says is to be done. The limit is empty if nothing can be truncated. */
  private record Findings(boolean isPublishing, VersionVector limit) {}

  /** Calls {@code floorListener} after it has raised a floor. */
  Retention(NodeServices services, Gossip gossip, Runnable floorListener) {
    this.services = services;
    this.gossip = gossip;
    this.floorListener = floorListener;
    retentionMillis = services.getSettings().retentionMillis();
    periodMillis = Pruner.computePeriodMillis(retentionMillis);
  }

  /** Call once per heartbeat while the depot's clock is verified and it has caught up. */
  void runHeartbeat() {
    tickCount++;
    boolean isDue =
        tickCount >= MAX_CHECK_TICK_COUNT
            || tickCount * services.getSettings().heartbeatMillis() >= periodMillis;
    if (isWorking || !isDue) {
      return;
    }
    tickCount = 0;
    isWorking = true;
    VersionVector heads = services.getLog().getHeads().createCopy();
    Set<Integer> peerIds = gossip.getPeerIds();
    boolean truncates = hasPeriodPassed(truncateMillis);
    CompletableFuture<Void> work =
        services
            .getLog()
            .submitRead(log -> readFindings(log, heads, peerIds, truncates))
            .thenCompose(
                findings ->
                    CompletableFuture.allOf(
                        publishHoldings(findings, heads), truncateLog(findings.limit())));
    Futures.handleOutcome(
        CompletableFuture.allOf(
                work,
                new Pruner(services).pruneReplica(gossip.computeReplicatedVector()),
                services.getLog().submitUpdate(log -> log.getUploads().deleteAbandonedUploads()))
            .whenComplete((result, failure) -> isWorking = false),
        unused -> {},
        failure -> LOGGER.warn("cannot apply the retention: {}", failure.getMessage()));
  }

  private Findings readFindings(
      StreamLog log, VersionVector heads, Set<Integer> peerIds, boolean truncates) {
    boolean isPublishing =
        log.getTruncator().hasRecordOlderThan(retentionMillis / 2)
            || log.getSiteRecords().hasRecord(SiteRecord.BodyCase.HOLDINGS.getNumber());
    if (!truncates || !log.getTruncator().hasRecordOlderThan(retentionMillis)) {
      return new Findings(isPublishing, new VersionVector());
    }
    Map<Integer, SiteRecord> holdings = FleetStatus.readRecords(log, SiteRecord.BodyCase.HOLDINGS);
    VersionVector limit = heads;
    for (int peerId : peerIds) {
      CompactVector held =
          Holdings.readVerifiedVector(
              holdings.getOrDefault(peerId, SiteRecord.getDefaultInstance()),
              services.getControl().getView());
      limit = limit.intersectWith(VectorCodec.expandLowerBound(held, heads));
    }
    return new Findings(isPublishing, limit);
  }

  private CompletableFuture<Void> publishHoldings(Findings findings, VersionVector heads) {
    if (!findings.isPublishing()
        || heads.equals(publishedHeads)
        || !hasPeriodPassed(publishMillis)) {
      return CompletableFuture.completedFuture(null);
    }
    return gossip
        .publishSiteRecord(
            services.getSiteId(),
            SiteRecord.newBuilder().setHoldings(VectorCodec.encodeCompact(heads)))
        .thenRun(
            () -> {
              publishedHeads = heads;
              publishMillis = services.getClock().getEpochMillis();
            });
  }

  private CompletableFuture<Void> truncateLog(VersionVector limit) {
    if (limit.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return new Pruner(services)
        .truncateLog(limit, retentionMillis)
        .thenAccept(
            hasTruncated -> {
              if (hasTruncated) {
                truncateMillis = services.getClock().getEpochMillis();
                floorListener.run();
              }
            });
  }

  private boolean hasPeriodPassed(long sinceMillis) {
    return Math.abs(services.getClock().getEpochMillis() - sinceMillis) >= periodMillis;
  }
}
