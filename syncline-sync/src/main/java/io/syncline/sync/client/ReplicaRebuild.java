package io.syncline.sync.client;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.migration.PinOverride;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.sync.bootstrap.SnapshotFetcher;
import io.syncline.sync.connection.SnapshotExchange;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.integrity.HistoryFetcher;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.OutboundHandshake;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.MigrationBases;
import io.syncline.sync.site.PinFile;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.Handshakes;
import io.syncline.sync.wire.Link;
import io.syncline.sync.wire.VectorCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private CompletableFuture<Void> replaceReplica(
      OutboundHandshake.Agreement agreement, TransferProgress progress, SyncListener listener) {

    Path file = services.getSite().getSnapshotDownloadFile();
    FleetView view = services.getControl().getView();
    Set<Integer> distrustedIds =
        contactedDepotIds.stream().filter(view::isDistrusted).collect(Collectors.toSet());
    return downloadBase(agreement, progress, /* isFresh= */ false)
        .exceptionallyCompose(failure -> downloadAbovePin(failure, agreement, progress))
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

  /**
   * If headquarters has answered that it has no base, no site has the right rows of the pinned
   * version, and only a {@link PinOverride} removes the forged ones. Otherwise repeats {@code
   * failure}.
   */
  private CompletableFuture<Path> downloadAbovePin(
      Throwable failure, OutboundHandshake.Agreement agreement, TransferProgress progress) {
    if (!String.valueOf(Futures.unwrapFailure(failure).getMessage())
        .contains(MigrationBases.MISSING_BASE_TEXT)) {
      return CompletableFuture.failedFuture(failure);
    }
    return services
        .getReplica()
        .execute(
            replica -> {
              PinOverride.raisePin(replica.getSchema(), replica.getOutbox());
              PinFile.storePin(replica);
            })
        .thenCompose(unused -> applyLateMigrations(agreement))
        .thenCompose(unused -> downloadBase(agreement, progress, /* isFresh= */ false));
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
        .thenCompose(unused -> downloadBase(agreement, progress, /* isFresh= */ true))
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

  /** Downloads a snapshot whose schema version this site can load. */
  private CompletableFuture<Path> downloadBase(
      OutboundHandshake.Agreement agreement, TransferProgress progress, boolean isFresh) {
    if (!agreement.welcome().getPushRefusal().isEmpty()) {
      throw new SynclineException("the depot's clock is implausible; sync with another depot");
    }
    Path file = services.getSite().getSnapshotDownloadFile();
    return services
        .getReplica()
        .submit(this::findVersionLimit)
        .thenCompose(
            limit ->
                limit.isEmpty()
                    ? SnapshotExchange.of(agreement.link().getConnection())
                        .startDownload(
                            file,
                            progress,
                            ManifestRequest.newBuilder().setIsFresh(isFresh).build())
                    : downloadPinnedBase(agreement, progress, limit.get()));
  }

  private Optional<VersionLimit> findVersionLimit(Replica replica) {
    services.getSite().applyMigrations(replica);
    int version = replica.getMaxSnapshotVersion();
    return version == replica.getSchema().getLatestVersion()
        ? Optional.empty()
        : Optional.of(
            new VersionLimit(
                version,
                replica.getSchema().getMigrationFailure().orElse("raise or remove the pin")));
  }

  private CompletableFuture<Path> downloadPinnedBase(
      OutboundHandshake.Agreement agreement, TransferProgress progress, VersionLimit limit) {
    Address address =
        agreement.link().getPeer().siteId() == SiteIdentity.HEADQUARTERS_SITE_ID
            ? agreement.address()
            : services.getControl().getView().findAddress(SiteIdentity.HEADQUARTERS_SITE_ID);
    return SnapshotFetcher.fetchPinnedSnapshot(
            services, Stream.ofNullable(address).toList(), limit.schemaVersion(), progress)
        .exceptionally(
            failure -> {
              throw new SynclineException(
                  Text.format(
                      "it stays at schemaVersion=%d, and headquarters sent no snapshot of that version (%s); %s",
                      limit.schemaVersion(),
                      Futures.unwrapFailure(failure).getMessage(),
                      limit.remedy()),
                  failure);
            });
  }

  private void reportRemovedEdits(
      Replica replica, Path snapshotFile, OutboundHandshake.Agreement agreement) {
    replica.sealEdits(agreement.clockSteps()::checkNoStep);
    try (StreamLog log = services.getSite().openLog();
        Database snapshot = Database.openReadOnly(snapshotFile)) {
      new RemovedEditQueue(services.getSite(), replica, snapshot, services.getClock())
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

  private MergeResult loadSnapshot(
      Replica replica, Path file, OutboundHandshake.Agreement agreement) {
    try {

      return services
          .getSite()
          .createRebuildPipeline(replica, RebuildPipeline.Scope.CONFIRMED_TRANSACTIONS)
          .rebuildReplica(file, agreement.clockSteps()::checkNoStep);
    } finally {
      DatabaseFiles.deleteLoadedSnapshot(file);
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

  /** The version at which a site stays below the fleet's, and how to end that. */
  private record VersionLimit(int schemaVersion, String remedy) {}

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
