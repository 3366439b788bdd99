package io.syncline.sync.client;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.merge.DeletedOwnBatchException;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.SnapshotExchange;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.integrity.HistoryFetcher;
import io.syncline.sync.join.SnapshotCatchUp;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.site.Backup;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.VectorCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes from a device what the key of a revoked depot may have written. No depot accepts those
 * entries from a device, so the device replaces everything but its own edits with the snapshot of
 * an unrevoked depot. One instance serves one round, on the event loop.
 */
final class ReplicaRebuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRebuild.class);

  /** Each attempt downloads a snapshot. The pull between two can supply what the first lacked. */
  private static final int MAX_REMOVAL_ATTEMPT_COUNT = 3;

  private final NodeServices services;
  private Set<Integer> contactedDepotIds = Set.of();
  private final Set<Integer> staleDepotIds = new HashSet<>();
  private final UnloggedEntries unloggedEntries;
  private boolean isAttempted;
  private @Nullable String problem;

  ReplicaRebuild(NodeServices services) {
    this.services = services;
    unloggedEntries = new UnloggedEntries(services);
  }

  /** Call before each handshake. */
  CompletableFuture<Void> readState() {
    return services
        .getControl()
        .readContactedDepotIds()
        .thenAccept(depotIds -> contactedDepotIds = depotIds)
        .thenCompose(unused -> unloggedEntries.readState());
  }

  /** Returns why this round could not rebuild the replica, or null. */
  @Nullable String getProblem() {
    return problem;
  }

  /** Returns whether the snapshot of another depot may end {@link #getProblem}. */
  boolean needsOtherDepot() {
    return problem != null && !isAttempted;
  }

  /**
   * A direct contact is enough, because a forked stream, a forged snapshot and a false receipt do
   * not show in the vector. Without one, only entries that no reachable depot has need a rebuild.
   */
  boolean isDue(OutboundHandshake.Agreement agreement) {
    FleetView view = services.getControl().getView();
    if (isAttempted
        || !agreement.welcome().getPushRefusal().isEmpty() // A rebuild seals the outbox.
        || staleDepotIds.contains(agreement.link().getPeer().siteId())
        || services.getSite().getIdentity().role().isDepot()) {
      return false;
    }
    return contactedDepotIds.stream().anyMatch(view::isDistrusted)
        || (!agreement.welcome().getIsIsolated()
            && VectorCodec.decodeFetch(agreement.welcome().getRelay()).stream()
                .anyMatch(gap -> view.isDistrusted(StreamIds.getDepotId(gap.streamId()))));
  }

  /**
   * Takes over the link. It fails only if the connection does; after any other failure the round
   * goes on to push and pull, and reports {@link #getProblem}.
   */
  CompletableFuture<Void> rebuildReplica(
      OutboundHandshake.Agreement agreement, TransferProgress progress, SyncListener listener) {
    agreement.link().setListener(new DiscardingListener());
    return services
        .getClockRecorder()
        .recordAcceptance(agreement)
        .thenCompose(unused -> applyLateMigrations(agreement))
        .thenCompose(unused -> services.getReplica().submit(this::isRemovalDue))
        .thenCompose(
            isDue ->
                isDue
                    ? removeWritesWithoutRebuild(agreement, progress, listener)
                    : CompletableFuture.completedFuture(true))
        .thenCompose(unused -> replaceReplica(agreement, progress, listener))
        .handle((unused, failure) -> recordOutcome(failure, agreement.link().getPeer().siteId()))
        .thenAccept(unused -> {});
  }

  /** Lets a migration before the horizon show with its rows, if a depot can send their clocks. */
  private CompletableFuture<?> applyLateMigrations(OutboundHandshake.Agreement agreement) {
    HistoryFetcher fetcher = new HistoryFetcher(services, agreement.address());
    return services
        .getReplica()
        .execute(services.getSite()::applyMigrations)
        .thenCompose(unused -> fetcher.applyLateMigrations())
        .whenComplete((unused, failure) -> fetcher.close());
  }

  private boolean isRemovalDue(Replica replica) {
    services.getSite().applyMigrations(replica);
    replica.applyAwaitingMigrations();
    return replica.getSchema().getVersion() < replica.getSchema().getLatestVersion()
        && new Metadata(replica.getDatabase()).getLong(getRemovalCounterName())
            < MAX_REMOVAL_ATTEMPT_COUNT;
  }

  private String getRemovalCounterName() {
    return "removal_attempt_count:" + services.getControl().getView().countDistrustedDepots();
  }

  /** For a site that stays below the schema version of snapshots. Its rebuild remains due. */
  private CompletableFuture<Boolean> removeWritesWithoutRebuild(
      OutboundHandshake.Agreement agreement, TransferProgress progress, SyncListener listener) {
    Path file = services.getSite().getSnapshotDownloadFile();
    return SnapshotExchange.of(agreement.link().getConnection())
        .startDownload(file, progress, ManifestRequest.newBuilder().setIsFresh(true).build())
        .thenCompose(
            unused -> services.getApplier().awaitApplied(services.getLog().getHeads().createCopy()))
        .thenCompose(
            unused ->
                services
                    .getReplica()
                    .submit(
                        replica -> {
                          try {
                            String counterName = getRemovalCounterName();
                            Metadata metadata = new Metadata(replica.getDatabase());
                            metadata.addToCounter(counterName, 1);
                            reportRemovedEdits(replica, file, agreement);
                            MergeResult result = removeUnverifiedWrites(replica, file, agreement);
                            metadata.setValue(counterName, MAX_REMOVAL_ATTEMPT_COUNT);
                            return result;
                          } finally {
                            SnapshotCatchUp.deleteSnapshot(file);
                          }
                        }))
        .thenApply(
            result -> {
              listener.onMerge(result, services.getApplier().getApplied());
              return true;
            });
  }

  private static MergeResult removeUnverifiedWrites(
      Replica replica, Path file, OutboundHandshake.Agreement agreement) {
    return replica
        .getChangeReporter()
        .callAndReport(
            () ->
                replica
                    .getSnapshotLoader()
                    .removeUnverifiedWrites(
                        file, () -> replica.sealEdits(agreement.clockSteps()::checkNoStep)));
  }

  private CompletableFuture<Void> replaceReplica(
      OutboundHandshake.Agreement agreement, TransferProgress progress, SyncListener listener) {
    Connection connection = agreement.link().getConnection();
    Path file = services.getSite().getSnapshotDownloadFile();
    FleetView view = services.getControl().getView();
    Set<Integer> distrustedIds =
        contactedDepotIds.stream().filter(view::isDistrusted).collect(Collectors.toSet());
    return services
        .getReplica()
        .execute(replica -> prepareReplica(replica, agreement))
        .thenCompose(unused -> services.getControl().downloadSnapshot(connection, file, progress))
        .thenCompose(
            unused -> services.getApplier().awaitApplied(services.getLog().getHeads().createCopy()))
        .thenCompose(
            unused ->
                services
                    .getReplica()
                    .execute(replica -> reportRemovedEdits(replica, file, agreement)))
        .thenCompose(unused -> services.getReplica().submit(this::createBackup))
        .thenCompose(
            backupFile ->
                replaceContents(file, agreement)
                    .whenComplete((result, failure) -> finishBackup(backupFile, failure == null)))
        .thenAccept(result -> listener.onMerge(result, services.getApplier().getApplied()))
        .thenCompose(unused -> services.getControl().removeContactedDepotIds(distrustedIds))
        .thenAccept(unused -> {});
  }

  /** Returns whether {@link #discardUnloggedEntries} is due. Call it if {@link #isDue} is false. */
  boolean hasUnloggedEntries(OutboundHandshake.Agreement agreement) {
    return problem == null && unloggedEntries.isCheckDue(agreement);
  }

  /**
   * Takes over the link, and rebuilds the replica if that removes no edit. Otherwise {@link
   * DepotLoss} reports the entries.
   */
  CompletableFuture<Boolean> discardUnloggedEntries(
      OutboundHandshake.Agreement agreement, TransferProgress progress, SyncListener listener) {
    agreement.link().setListener(new DiscardingListener());
    Path file = services.getSite().getSnapshotDownloadFile();
    return services
        .getClockRecorder()
        .recordAcceptance(agreement)
        .thenCompose(unused -> applyLateMigrations(agreement))
        .thenCompose(
            unused -> services.getReplica().execute(replica -> prepareReplica(replica, agreement)))
        .thenCompose(
            unused ->
                SnapshotExchange.of(agreement.link().getConnection())
                    .startDownload(
                        file, progress, ManifestRequest.newBuilder().setIsFresh(true).build()))
        .thenCompose(
            unused -> services.getApplier().awaitApplied(services.getLog().getHeads().createCopy()))
        .thenCompose(
            unused ->
                services
                    .getReplica()
                    .execute(replica -> unloggedEntries.checkSnapshot(replica, file)))
        .thenCompose(unused -> services.getLog().submitUpdate(unloggedEntries::restartStreams))
        .thenCompose(unused -> replaceContents(file, agreement))
        .handle(
            (result, failure) -> {
              if (failure == null) {
                listener.onMerge(result, services.getApplier().getApplied());
              } else {
                LOGGER.info(
                    "cannot discard the entries that no log has: {}",
                    requireLocalFailure(failure).getMessage());
              }
              unloggedEntries.recordAttempt();
              return true;
            });
  }

  private static RuntimeException requireLocalFailure(Throwable failure) {
    RuntimeException unwrapped = Futures.unwrapFailure(failure);
    if (unwrapped instanceof TransportException || !(unwrapped instanceof SynclineException)) {
      throw unwrapped;
    }
    return unwrapped;
  }

  private void prepareReplica(Replica replica, OutboundHandshake.Agreement agreement) {
    if (!agreement.welcome().getPushRefusal().isEmpty()) {
      throw new SynclineException("the depot's clock is implausible; sync with another depot");
    }
    services.getSite().applyMigrations(replica);
    replica.applyAwaitingMigrations();
    int version = replica.getSchema().getVersion();
    if (version < replica.getSchema().getLatestVersion()) {
      throw new SynclineException(
          Text.format(
              "snapshots have schemaVersion=%d, and this site stays at %d; %s",
              replica.getSchema().getLatestVersion(),
              version,
              replica.getSchema().getMigrationFailure().orElse("raise or remove the pin")));
    }
  }

  private void reportRemovedEdits(
      Replica replica, Path snapshotFile, OutboundHandshake.Agreement agreement) {
    replica.sealEdits(agreement.clockSteps()::checkNoStep);
    try (StreamLog log = services.getSite().openLog();
        Database snapshot = Database.openReadOnly(snapshotFile)) {
      new RemovedEdits(replica, snapshot, services.getClock())
          .reportEdits(log, services.getControl().getView());
    }
  }

  /**
   * Keeps the removed edits recoverable: an honest one among them can have no other copy. The name
   * depends on the distrusted entries only, so an interrupted rebuild finds its earlier backup.
   */
  private BackupFile createBackup(Replica replica) {
    FleetView view = services.getControl().getView();
    Map<Long, Long> offsets = new TreeMap<>(replica.getAppliedVector());
    offsets.keySet().removeIf(streamId -> !view.isDistrusted(StreamIds.getDepotId(streamId)));
    String name =
        Text.format(
            "before-rebuild-%d-%08x.backup",
            view.countDistrustedDepots(), offsets.toString().hashCode());
    Path file = services.getSite().getDirectory().resolve(name);
    boolean isNew = !Files.exists(file);
    if (isNew) {
      Backup.createBackup(services.getSite(), file);
    }
    return new BackupFile(file, isNew);
  }

  /** After a failure {@code data.db} has every edit of a new backup, since the log was merged. */
  private static void finishBackup(BackupFile backup, boolean isRebuilt) {
    if (isRebuilt) {
      LOGGER.warn(
          "rebuilt the replica without the unconfirmed edits of a revoked depot; {} has its earlier state",
          backup.file());
    } else if (backup.isNew()) {
      DurableFiles.deleteRecursively(backup.file());
    }
  }

  /** The log is cleaned first, so that a crash cannot leave it to merge removed entries again. */
  private CompletableFuture<MergeResult> replaceContents(
      Path snapshotFile, OutboundHandshake.Agreement agreement) {
    FleetView view = services.getControl().getView();
    return services
        .getLog()
        .submitUpdate(
            log -> {
              log.retainStreams(range -> isTrusted(range, view));
              SnapshotRanges.importRanges(snapshotFile, log);
            })
        .thenCompose(
            unused ->
                services
                    .getReplica()
                    .submit(replica -> loadSnapshot(replica, snapshotFile, agreement)));
  }

  /** The ranges that came inside a snapshot have not been verified before. */
  private static boolean isTrusted(Range range, FleetView view) {
    int depotId = StreamIds.getDepotId(range.streamId());
    return !view.isDistrusted(depotId)
        && view.findDepotKey(depotId).filter(key -> RangeCodec.isSignedBy(range, key)).isPresent();
  }

  private static MergeResult loadSnapshot(
      Replica replica, Path file, OutboundHandshake.Agreement agreement) {
    try {

      return replica.rebuildFromSnapshot(file, agreement.clockSteps()::checkNoStep);
    } catch (DeletedOwnBatchException e) {
      try {
        removeUnverifiedWrites(replica, file, agreement);
      } catch (SynclineException removalFailure) {
        e.addSuppressed(removalFailure);
      }
      throw e;
    } finally {
      SnapshotCatchUp.deleteSnapshot(file);
    }
  }

  private boolean recordOutcome(@Nullable Throwable failure, int depotId) {
    problem = null;
    if (failure != null) {
      RuntimeException cause = requireLocalFailure(failure);
      problem =
          "this site may show edits that a revoked depot forged, and cannot rebuild its replica: "
              + cause.getMessage();
      if (cause instanceof StaleSnapshotException) {
        staleDepotIds.add(depotId);
        isAttempted = staleDepotIds.size() == Failover.MAX_STALE_DEPOT_COUNT;
        return true;
      }
    }
    isAttempted = true;
    return true;
  }

  private record BackupFile(Path file, boolean isNew) {}

  /** Ignores the backlog, which the depot chose for the vector before the rebuild. */
  private static final class DiscardingListener implements Link.Listener {
    @Override
    public void onMessage(Message message) {
      if (message.hasRefusal()) {
        throw Handshakes.toFailure(message.getRefusal());
      }
    }

    @Override
    public void onClose(@Nullable RuntimeException failure) {}
  }
}
