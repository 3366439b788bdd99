package io.syncline.sync.depot;

import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.Pruner;
import io.syncline.sync.protocol.wire.CompactVector;
import io.syncline.sync.protocol.wire.SiteRecord;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.MigrationBases;
import io.syncline.sync.wire.VectorCodec;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Truncates a depot's log where it is past retention and {@link ReplicatedOffsets enough depots}
 * hold it. A depot that still lacks such a range returns by snapshot.
 *
 * <p>Depots publish what they hold as site records, but only about once a day and only once some
 * depot has ranges of half the retention age, so the cost per depot does not follow the traffic.
 */
final class Retention {
  private static final Logger LOGGER = LoggerFactory.getLogger(Retention.class);
  private static final int MAX_CHECK_HEARTBEAT_COUNT = 60;

  /**
   * Depots publish what they hold once a period, so every range outlives its retention a little.
   */
  private static final int GRACE_PERIOD_COUNT = 4;

  private static final long MIN_GRACE_MILLIS = Duration.ofDays(1).toMillis();
  private static final String TOO_FEW_COPIES_PROBLEM =
      "the log has outgrown its retention, because headquarters or too many depots lack its oldest entries; start the unreachable depots, or revoke those that are lost";

  private final NodeServices services;
  private final Gossip gossip;
  private final Runnable truncationListener;
  private final long retentionMillis;
  private final long periodMillis;
  private VersionVector publishedHeads = new VersionVector();
  private long publishMillis;
  private long truncateMillis;
  private long heartbeatCount;
  private boolean isWorking;
  private boolean hasTooFewCopies;

  /** What the log says is to be done. The limit is empty if nothing can be truncated. */
  private record Diagnostics(boolean isPublishing, VersionVector limit, boolean hasTooFewCopies) {}

  /** Calls {@code truncationListener} after it has raised a floor. */
  Retention(NodeServices services, Gossip gossip, Runnable truncationListener) {
    this.services = services;
    this.gossip = gossip;
    this.truncationListener = truncationListener;
    retentionMillis = services.getSettings().retentionMillis();
    periodMillis = Pruner.computePeriodMillis(retentionMillis);
  }

  /** Returns why the log grows beyond its retention, or null. */
  @Nullable String getProblem() {
    return hasTooFewCopies ? TOO_FEW_COPIES_PROBLEM : null;
  }

  /** Call once per heartbeat while the depot's clock is verified and it has caught up. */
  void runHeartbeat() {
    heartbeatCount++;
    boolean isDue =
        heartbeatCount >= MAX_CHECK_HEARTBEAT_COUNT
            || heartbeatCount * services.getSettings().heartbeatMillis() >= periodMillis;
    if (isWorking || !isDue) {
      return;
    }
    heartbeatCount = 0;
    isWorking = true;
    VersionVector heads = services.getLog().getHeads().createCopy();
    Set<Integer> peerIds = gossip.getPeerIds();
    boolean truncates = hasPeriodPassed(truncateMillis);
    CompletableFuture<Void> work =
        services
            .getLog()
            .submitRead(log -> readDiagnostics(log, heads, peerIds, truncates))
            .thenCompose(
                diagnostics -> {
                  if (diagnostics.hasTooFewCopies() && !hasTooFewCopies) {
                    LOGGER.warn(TOO_FEW_COPIES_PROBLEM);
                  }
                  hasTooFewCopies = diagnostics.hasTooFewCopies();
                  return CompletableFuture.allOf(
                      publishStoredOffsets(diagnostics, heads), truncateLog(diagnostics.limit()));
                });
    Futures.handleOutcome(
        CompletableFuture.allOf(
                work,
                new Pruner(services).pruneReplica(gossip.computeReplicatedVector()),
                services.getLog().submitUpdate(log -> log.getUploads().deleteAbandonedUploads()))
            .whenComplete((result, failure) -> isWorking = false),
        unused -> {},
        failure -> LOGGER.warn("cannot apply the retention: {}", failure.getMessage()));
  }

  private Diagnostics readDiagnostics(
      StreamLog log, VersionVector heads, Set<Integer> peerIds, boolean truncates) {
    boolean isPublishing =
        log.getTruncator().hasRecordOlderThan(retentionMillis / 2)
            || log.getSiteRecords().hasRecord(SiteRecord.BodyCase.STORED_OFFSETS.getNumber());
    boolean isOverdue =
        log.getTruncator()
            .hasRecordOlderThan(
                retentionMillis + Math.max(MIN_GRACE_MILLIS, GRACE_PERIOD_COUNT * periodMillis));
    if (!(truncates || isOverdue) || !log.getTruncator().hasRecordOlderThan(retentionMillis)) {
      return new Diagnostics(isPublishing, new VersionVector(), false);
    }
    Map<Integer, SiteRecord> storedOffsets =
        FleetStatus.readRecords(log, SiteRecord.BodyCase.STORED_OFFSETS);
    FleetView view = services.getControl().getView();
    Map<Integer, VersionVector> offsetsByPeer = new TreeMap<>();
    for (int peerId : peerIds) {
      SiteRecord item = storedOffsets.getOrDefault(peerId, SiteRecord.getDefaultInstance());
      CompactVector held =
          PartitionCheckpoints.restrictVector(
              StoredOffsets.readVerifiedVector(item, view),
              item.getPartitionCheckpointsList(),
              services.getLogPartitions());
      offsetsByPeer.put(
          peerId,
          VectorCodec.expandLowerBound(
              held, view.getDepotPartitions(peerId).restrictVector(heads)));
    }
    VersionVector limit =
        ReplicatedOffsets.applyPerPartition(
            view.getHolders(),
            heads,
            peerIds,
            offsetsByPeer,
            (ownHeads, offsets, peerCount) ->
                ReplicatedOffsets.computeTruncationLimit(ownHeads, offsets));
    return new Diagnostics(
        isPublishing,
        truncates ? limit : new VersionVector(),
        isOverdue && !coversOldestRecord(log, limit, heads));
  }

  private static boolean coversOldestRecord(
      StreamLog log, VersionVector limit, VersionVector heads) {
    return log.getLogStartOffsets().listMissing(heads).stream()
        .min(Comparator.comparingLong(log.getReader()::getArrivalIndex))
        .flatMap(oldest -> log.getReader().listRecords(oldest, 1).stream().findFirst())
        .map(record -> record.getEndOffset() <= limit.getOffset(record.streamId()))
        .orElse(true);
  }

  private CompletableFuture<Void> publishStoredOffsets(
      Diagnostics diagnostics, VersionVector heads) {
    if (!diagnostics.isPublishing()
        || heads.equals(publishedHeads)
        || !hasPeriodPassed(publishMillis)) {
      return CompletableFuture.completedFuture(null);
    }
    SiteRecord.Builder item =
        SiteRecord.newBuilder().setStoredOffsets(VectorCodec.encodeCompact(heads));
    if (services.getControl().getView().getHolders().hasRegionalDepot()) {
      item.addAllPartitionCheckpoints(
          PartitionCheckpoints.splitCheckpoint(heads, item.getStoredOffsets()));
    }
    return gossip
        .publishSiteRecord(services.getSiteId(), item)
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
                truncationListener.run();
              }
            })
        .thenCompose(
            unused ->
                services
                    .getLog()
                    .submitRead(
                        log -> {
                          new MigrationBases(services.getSite()).deleteExpiredBases(log);
                          return true;
                        }))
        .thenAccept(unused -> {});
  }

  private boolean hasPeriodPassed(long sinceMillis) {
    return Math.abs(services.getClock().getEpochMillis() - sinceMillis) >= periodMillis;
  }
}
