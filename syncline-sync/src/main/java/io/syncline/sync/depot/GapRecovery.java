package io.syncline.sync.depot;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Partitions;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.SkippedEntries;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.bootstrap.RegionalCatchUp;
import io.syncline.sync.bootstrap.SnapshotCatchUp;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.Link;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a depot past entries that no neighbor can send: it skips those that its {@code data.db}
 * already has, and loads a neighbor's snapshot for the others.
 */
final class GapRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(GapRecovery.class);
  private static final int RETRY_HEARTBEAT_COUNT = 5;

  /**
   * A link that lasts this long after a snapshot has announced what its depot had accepted by then.
   */
  private static final int ANNOUNCEMENT_HEARTBEAT_COUNT = 16;

  private static final String STAGED_PROBLEM =
      "headquarters has loaded snapshots of regional depots, and shows their rows once it has caught up with every depot; start the unreachable depots, or revoke those that are lost";

  private final NodeServices services;
  private final Gossip gossip;
  private final Supplier<CompletableFuture<Runnable>> sealPreparation;
  private final Runnable truncationListener;
  private final RegionalCatchUp regionalCatchUp;

  /** The time up to which the log must be complete before the staged snapshots are loaded. */
  private long requiredCompleteMillis;

  private boolean isWorking;
  private boolean isSkippedEntryCheckDue;
  private boolean mayHaveSkippedEntries;
  private boolean isLogBehindReplica = true;
  private int delayHeartbeatCount;
  private int attemptCount;
  private @Nullable String problem;

  /**
   * Calls {@code truncationListener} after each step, which may have raised a floor. {@code
   * sealPreparation} is {@link LocalWriter#prepareSeal}.
   */
  GapRecovery(
      NodeServices services,
      Gossip gossip,
      Supplier<CompletableFuture<Runnable>> sealPreparation,
      Runnable truncationListener) {
    this.sealPreparation = sealPreparation;
    this.services = services;
    this.gossip = gossip;
    this.truncationListener = truncationListener;
    regionalCatchUp = new RegionalCatchUp(services);
  }

  void runHeartbeat() {
    delayHeartbeatCount = Math.max(0, delayHeartbeatCount - 1);
    if (isSkippedEntryCheckDue && !isWorking) {
      readSkippedEntries();
    }
    fillGaps();
  }

  void close() {
    regionalCatchUp.close();
  }

  /** Returns why the last snapshot could not be loaded, while a gap remains. */
  @Nullable String getProblem() {
    return problem;
  }

  /**
   * Returns whether {@code data.db} may show entries that the log lacks, and that a neighbor can
   * supply.
   */
  boolean awaitsNeighbors() {
    return !gossip.isIsolated(Partitions.SHARED_ID)
        && isLogBehindReplica()
        && (isWorking || streamUnloggedHeads().findAny().isPresent());
  }

  /** Returns the applied heads that exceed the log's, except in isolated partitions. */
  private Stream<StreamHead> streamUnloggedHeads() {
    return services.getApplier().getApplied().listHeadsAhead(services.getLog().getHeads()).stream()
        .filter(head -> !gossip.isIsolated(head.partitionId()));
  }

  private boolean isLogBehindReplica() {
    isLogBehindReplica &=
        isWorking || !services.getLog().getHeads().covers(services.getApplier().getApplied());
    return isLogBehindReplica;
  }

  /** Call when a head has moved back. */
  void expectGaps() {
    isLogBehindReplica = true;
    requireCompleteLog();
  }

  /** Returns whether the log has skipped entries that {@code data.db} has yet to receive. */
  boolean hasStagedSnapshot() {
    return !regionalCatchUp.getStagedVector().isEmpty();
  }

  private void requireCompleteLog() {
    requiredCompleteMillis =
        gossip.getAgreedMillis()
            + ANNOUNCEMENT_HEARTBEAT_COUNT * services.getSettings().heartbeatMillis();
  }

  void fillGaps() {
    if (isWorking || delayHeartbeatCount > 0 || gossip.isConnecting()) {
      return;
    }
    List<FetchScheduler.Gap> gaps = gossip.getScheduler().listGaps();
    VersionVector skipped = findSkippedOffsets(gaps);
    if (!skipped.isEmpty()) {
      runTask(services.getLog().submitUpdate(log -> skipEntries(log, skipped)));
    } else if (!gaps.isEmpty()) {
      expectGaps();
      runTask(loadSnapshot(gaps.get(attemptCount++ % gaps.size())));
    } else if (hasStagedSnapshot()) {
      problem = STAGED_PROBLEM;
      if (gossip.computeCompleteMillis() >= requiredCompleteMillis) {
        runTask(
            sealPreparation
                .get()
                .thenCompose(regionalCatchUp::loadStagedCopy)
                .thenCompose(unused -> services.getApplier().awaitApplied(new VersionVector())));
      }
    } else if (mayHaveSkippedEntries && gossip.isCaughtUp() && !gossip.getSessions().isEmpty()) {
      runTask(recoverSkippedEntries());
    } else {
      problem = null;
    }
  }

  /** Call it when the depot starts. Heartbeats repeat it while the replica is marked. */
  void readSkippedEntries() {
    record MarkState(boolean isMarked, boolean isConfirmed) {}
    isSkippedEntryCheckDue = false;
    Futures.handleOutcome(
        services
            .getReplica()
            .submit(
                replica ->
                    new MarkState(
                        SkippedEntries.isMarked(replica.getDatabase()),
                        SkippedEntries.confirmMark(replica.getDatabase()))),
        state -> {
          isSkippedEntryCheckDue = state.isMarked();
          mayHaveSkippedEntries = state.isConfirmed();
        },
        failure -> LOGGER.debug("cannot check for skipped entries", failure));
  }

  private CompletableFuture<Boolean> recoverSkippedEntries() {
    List<GossipSession> sessions = List.copyOf(gossip.getSessions());
    Link link = sessions.get(attemptCount++ % sessions.size()).getLink();
    return sealPreparation
        .get()
        .thenCompose(
            clockCheck ->
                new SnapshotCatchUp(services)
                    .finishPull(
                        link, /* needsSnapshot= */ false, TransferProgress.NONE, clockCheck))
        .thenCompose(
            unused -> {
              mayHaveSkippedEntries = false;
              return services.getApplier().awaitApplied(new VersionVector());
            });
  }

  /**
   * Skips up to the neighbors' floor where {@code data.db} reaches it. Skips to the applied offset
   * where no neighbor has anything more, so that what only {@code data.db} has reaches the others
   * as a snapshot; an isolated partition waits, since its peers may have those ranges.
   */
  private VersionVector findSkippedOffsets(List<FetchScheduler.Gap> gaps) {
    VersionVector applied = services.getApplier().getApplied().createCopy();
    applied.advanceTo(regionalCatchUp.getStagedVector());
    VersionVector skipped = new VersionVector();
    gaps.stream()
        .filter(gap -> gap.logStartOffset() <= applied.getOffset(gap.streamId()))
        .forEach(
            gap ->
                skipped.setHead(applied.getHead(gap.streamId()).withOffset(gap.logStartOffset())));
    if (gossip.isCaughtUp()) {
      VersionVector heads = services.getLog().getHeads();
      streamUnloggedHeads()
          .filter(
              head ->
                  gossip.getReachableOffset(head.streamId()) == heads.getOffset(head.streamId()))
          .forEach(skipped::setHead);
    }
    return skipped;
  }

  /** Compares with the file's heads, which the applied vector can reach before this node's do. */
  private static void skipEntries(StreamLog log, VersionVector skipped) {
    skipped.listHeadsAhead(log.getHeads()).forEach(log::skipStream);
  }

  /**
   * Of the neighbors that have the entries of {@code gap}, prefers one that holds every partition
   * of this depot.
   */
  private GossipSession selectSource(FetchScheduler.Gap gap) {
    long headOffset = services.getLog().getHeads().getOffset(gap.streamId());
    return gossip.getSessions().stream()
        .filter(session -> session.getHeadOffset(gap.streamId()) > headOffset)
        .min(
            Comparator.comparing((GossipSession session) -> !coversThisDepot(session))
                .thenComparing(session -> session.getDepotId() != gap.depotId()))
        .orElseThrow();
  }

  private boolean coversThisDepot(GossipSession session) {
    return session.getPartitions().equals(services.getLogPartitions());
  }

  /**
   * Only headquarters loads a snapshot of fewer partitions. The other depots then load its
   * snapshot.
   */
  private CompletableFuture<Boolean> loadSnapshot(FetchScheduler.Gap gap) {
    GossipSession source = selectSource(gap);
    Link link = source.getLink();
    if (!coversThisDepot(source) && services.getSiteId() != SiteIdentity.HEADQUARTERS_SITE_ID) {
      return CompletableFuture.failedFuture(
          new SynclineException(
              Text.format(
                  "%s has the missing entries but not every partition of this depot; headquarters sends them once it is connected and has them",
                  link.getPeer().name())));
    }

    LOGGER.info("loading a snapshot from {}: this depot is behind its retention", link.getPeer());
    return sealPreparation
        .get()
        .thenCompose(
            clockCheck ->
                coversThisDepot(source)
                    ? new SnapshotCatchUp(services)
                        .loadSnapshot(link, TransferProgress.NONE, clockCheck)
                        .thenAccept(unused -> {})
                    : regionalCatchUp
                        .stageSnapshot(link, clockCheck)
                        .thenRun(this::requireCompleteLog))
        .thenCompose(unused -> services.getApplier().awaitApplied(new VersionVector()))
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure) instanceof TransportException
                        && mayHaveOtherLink(source.getDepotId(), link)
                    ? CompletableFuture.completedFuture(false) // The gap remains, and is retried.
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Returns whether a link to {@code depotId} other than {@code link} is open, or may be opening.
   * Depots that have dialed each other close one link, even during a download.
   */
  private boolean mayHaveOtherLink(int depotId, Link link) {
    return gossip.isConnecting()
        || gossip.getSessions().stream()
            .anyMatch(
                session -> session.getDepotId() == depotId && !session.getLink().equals(link));
  }

  private void runTask(CompletableFuture<?> task) {
    isWorking = true;
    Futures.handleOutcome(
        task,
        unused -> {
          isWorking = false;
          delayHeartbeatCount = isLogBehindReplica() ? 0 : 1;
          truncationListener.run();
        },
        failure -> {
          problem = "cannot catch up from a snapshot: " + failure.getMessage();
          LOGGER.warn("{}", problem);
          isWorking = false;
          delayHeartbeatCount = RETRY_HEARTBEAT_COUNT;
        });
  }
}
