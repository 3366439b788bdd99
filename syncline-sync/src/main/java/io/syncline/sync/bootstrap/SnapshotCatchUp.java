package io.syncline.sync.bootstrap;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.NonBlockingSnapshotMerge;
import io.syncline.storage.Replica;
import io.syncline.storage.SubscriptionCopier;
import io.syncline.storage.batch.SkippedEntries;
import io.syncline.storage.collection.SnapshotRecovery;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.rebuild.load.ReplacementNeededException;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.sqlite.DatabaseInUseException;
import io.syncline.sync.connection.SnapshotExchange;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.Role;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.CorruptDatabase;
import io.syncline.sync.site.PinFile;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.MissingCorrectionException;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.SnapshotRequirementCodec;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.ClockSkewException;
import io.syncline.sync.wire.ClockStepDetector;
import io.syncline.sync.wire.Link;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads depots' snapshots into a site that exists. One instance serves one round, on the event
 * loop.
 */
public final class SnapshotCatchUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCatchUp.class);

  private static final int MAX_STALE_COUNT = 3;
  private static final int STALE_DELAY_HEARTBEAT_COUNT = 3;

  private final NodeServices services;

  /** A round needs a second snapshot only if the log does not reach back to the site's vector. */
  private boolean isFirstSnapshot = true;

  private @Nullable ChangedRowsDownload interruptedDownload;

  public SnapshotCatchUp(NodeServices services) {
    this.services = services;
  }

  /**
   * If {@code data.db} is lost, installs the snapshot of the first of {@code depots} that sends it.
   */
  public static CompletableFuture<Void> restoreMissingDatabase(
      NodeServices services, List<Address> depots, TransferProgress progress) {
    Site site = services.getSite();
    CorruptDatabase corruptDatabase = new CorruptDatabase(site);
    return corruptDatabase.isMarked()
        ? services
            .getEnvironment()
            .createWorker("integrity-check")
            .submitAction(corruptDatabase::checkReplaceable)
            .thenCompose(unused -> fetchDatabase(services, depots, progress))
        : fetchDatabase(services, depots, progress);
  }

  /** Only headquarters has snapshots of earlier schema versions. */
  private static List<Address> addHeadquarters(NodeServices services, List<Address> depots) {
    Address address =
        services.getControl().getView().findAddress(SiteIdentity.HEADQUARTERS_SITE_ID);
    return Stream.concat(depots.stream(), Stream.ofNullable(address)).distinct().toList();
  }

  private static SynclineException describePinnedFailure(
      Site site, int pin, RuntimeException cause) {
    return new SynclineException(
        Text.format(
            "the site is pinned to version %d, and no depot sent a snapshot of it (%s); sync while headquarters is reachable or, %s",
            pin, cause.getMessage(), PinFile.describeRemedy(site.getDatabaseFile())),
        cause);
  }

  private static CompletableFuture<Void> fetchDatabase(
      NodeServices services, List<Address> depots, TransferProgress progress) {
    Site site = services.getSite();
    if (site.hasDatabase() || depots.isEmpty()) {
      return CompletableFuture.completedFuture(null); // Opening a missing file names the remedy.
    }
    Environment environment = services.getEnvironment();
    boolean isCorrupt = new CorruptDatabase(site).isMarked();
    ClockStepDetector clockSteps = new ClockStepDetector(services.getClock());
    OptionalInt pin = PinFile.findPin(site.getDatabaseFile());
    SnapshotFetcher fetcher =
        new SnapshotFetcher(
            environment,
            services.getControl(),
            () -> pin.isPresent() ? addHeadquarters(services, depots) : depots,
            /* requiresCorrectClock= */ false,
            site.getSnapshotDownloadFile(),
            progress);
    return fetcher
        // A comparison with the corrupt file needs every edit that the file has merged.
        .setFresh(isCorrupt)
        .setRequiresClockMeasurement(isCorrupt)
        .setMaxSchemaVersion(pin.orElse(0))
        .tryNextDepot()
        .exceptionally(
            failure -> {
              throw pin.orElse(Integer.MAX_VALUE)
                      >= services.getControl().getView().getSchemaVersion()
                  ? Futures.unwrapFailure(failure)
                  : describePinnedFailure(site, pin.getAsInt(), Futures.unwrapFailure(failure));
            })
        .thenCompose(
            file ->
                environment
                    .createWorker("restore")
                    .submitAction(
                        () -> {
                          clockSteps.checkNoStep();
                          site.installSnapshot(
                              file,
                              outbox ->
                                  recordClockProbe(outbox, fetcher.findClockRefusal(), clockSteps));
                        }))
        .exceptionallyCompose(
            failure -> {
              if (Futures.unwrapFailure(failure) instanceof DatabaseInUseException) {
                return CompletableFuture.failedFuture(failure);
              }
              LOGGER.warn(
                  "cannot restore data.db: {}", Futures.unwrapFailure(failure).getMessage());
              return CompletableFuture.completedFuture(null);
            });
  }

  private static void recordClockProbe(
      Outbox outbox, Optional<ClockSkewException> refusal, ClockStepDetector clockSteps) {
    if (!clockSteps.hasStepped()) {
      refusal.ifPresentOrElse(
          skew ->
              outbox.recordProvisionalRefusal(
                  skew.getOffsetMillis(), skew.getEventKind(), skew.getPeerSample()),
          () -> outbox.recordClockAccepted(0));
    }
  }

  /**
   * Downloads the peer's snapshot, resuming an earlier attempt, and loads it durably. The result is
   * empty if the round should try the log instead.
   *
   * @param clockCheck throws unless the site may seal, which it must if the snapshot replaces its
   *     tables
   */
  public CompletableFuture<Optional<MergeResult>> loadSnapshot(
      Link link, TransferProgress progress, Runnable clockCheck) {
    if (interruptedDownload != null) {
      return loadChangedRows(interruptedDownload, link);
    }
    return downloadAndLoad(link, progress, clockCheck, 0);
  }

  /**
   * Call it after a complete pull. Deletes the files of an interrupted download of changed rows. At
   * the latest schema version, loads a new snapshot if {@code needsSnapshot} or the site has {@link
   * SkippedEntries}. The other arguments are those of {@link #loadSnapshot}.
   */
  public CompletableFuture<Optional<MergeResult>> finishPull(
      Link link, boolean needsSnapshot, TransferProgress progress, Runnable clockCheck) {
    return services
        .getReplica()
        .submit(
            replica -> {
              clearChangedRowsAttempt();
              return (needsSnapshot || SkippedEntries.confirmMark(replica.getDatabase()))
                  && replica.getSchema().getVersion() == replica.getSchema().getLatestVersion();
            })
        .thenCompose(
            isNeeded -> {
              if (!isNeeded) {
                return CompletableFuture.completedFuture(Optional.empty());
              }
              isFirstSnapshot = false; // Changed rows are selected by the applied vector.
              return downloadAndLoad(link, progress, clockCheck, MAX_STALE_COUNT)
                  .thenCompose(
                      result ->
                          services
                              .getReplica()
                              .execute(replica -> SkippedEntries.clearMark(replica.getDatabase()))
                              .thenApply(unused -> result));
            });
  }

  /**
   * Removes the partitions that the signed subscription lacks, with a snapshot of the replica
   * itself. Unlike {@link #changeSubscription}, this works at every schema version.
   */
  public CompletableFuture<Optional<MergeResult>> removePartitions(Runnable clockCheck) {
    return services
        .getReplica()
        .submit(replica -> removePartitions(replica, clockCheck))
        .thenCompose(result -> services.alignLog(false).thenApply(unused -> result));
  }

  private Optional<MergeResult> removePartitions(Replica replica, Runnable clockCheck) {
    Site site = services.getSite();
    Subscription held = replica.getSubscription();
    if (site.getSubscription().covers(held)) {
      return Optional.empty(); // Another process has removed them.
    }
    try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
      Path file = scratch.path().resolve("subscription.db");
      ChangedRowsDownload.copyReplica(replica, file, DatabaseFiles::copyPages, clockCheck);
      SubscriptionCopier.restrictSnapshot(
          file, held.intersectWith(site.getSubscription()), replica.getSchema().getClock());
      Optional<MergeResult> result =
          replaceContents(replica, file, /* canDecline= */ false, clockCheck);
      replica.makeDurable();
      return result;
    }
  }

  /**
   * Like {@link #loadSnapshot}, unless the replica already has the site's signed subscription. If a
   * failing migration prevents that, it only calls {@link #removePartitions}.
   */
  public CompletableFuture<Optional<MergeResult>> changeSubscription(
      Link link, TransferProgress progress, Runnable clockCheck) {
    isFirstSnapshot = false;
    return services
        .getReplica()
        .submit(
            replica -> {
              if (replica.getMaxSnapshotVersion() < replica.getSchema().getLatestVersion()) {
                throw new SynclineException(
                    "cannot change the subscription below the latest schema version: "
                        + replica
                            .getSchema()
                            .getMigrationFailure()
                            .orElse("'syncline status' shows the cause"));
              }
              return replica.getSubscription().equals(services.getSite().getSubscription());
            })
        .thenCompose(
            isCurrent ->
                isCurrent
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : downloadAndLoad(link, progress, clockCheck, 0))
        .exceptionallyCompose(
            failure -> removePartitionsAfterFailure(Futures.unwrapFailure(failure), clockCheck));
  }

  /** Fails with {@code cause} unless the site has a pending migration and a removed partition. */
  private CompletableFuture<Optional<MergeResult>> removePartitionsAfterFailure(
      RuntimeException cause, Runnable clockCheck) {
    if (!(cause instanceof SynclineException) || cause instanceof TransportException) {
      throw cause;
    }
    return services
        .getReplica()
        .submit(
            replica ->
                replica.getSchema().getVersion() < replica.getSchema().getLatestVersion()
                    && !services.getSite().getSubscription().covers(replica.getSubscription()))
        .thenCompose(
            isRemovalDue -> {
              if (!isRemovalDue) {
                throw cause;
              }
              LOGGER.info("cannot load a depot's snapshot: {}", cause.getMessage());
              return removePartitions(clockCheck);
            });
  }

  private CompletableFuture<Optional<MergeResult>> downloadAndLoad(
      Link link, TransferProgress progress, Runnable clockCheck, int staleCount) {
    Path file = services.getSite().getSnapshotDownloadFile();
    ManifestRequest.Builder request =
        ManifestRequest.newBuilder().setIsCatchUp(isFirstSnapshot).setIsFresh(staleCount > 0);
    SnapshotExchange exchange = SnapshotExchange.of(link.getConnection());
    SlowDownloadDetector detector =
        new SlowDownloadDetector(services.getClock(), progress, exchange::cancelDownload);
    return services
        .getReplica()
        .submit(replica -> replica.listSnapshotRequirements(services.getSite().getSubscription()))
        .thenCompose(
            requirements ->
                exchange.startDownload(
                    file,
                    canDecline() ? detector : progress,
                    request
                        .addAllRequirements(
                            requirements.stream()
                                .map(SnapshotRequirementCodec::encodeRequirement)
                                .toList())
                        .build()))
        .thenCompose(
            unused ->
                loadDownload(
                    file, link.getPeer().siteId(), clockCheck, staleCount == MAX_STALE_COUNT))
        .exceptionallyCompose(
            failure -> {
              RuntimeException cause = describeDownloadFailure(Futures.unwrapFailure(failure));
              if (cause instanceof SlowDownloadDetector.SlowDownloadException) {
                isFirstSnapshot = false;
                return services
                    .getReplica()
                    .submit(replica -> tryMarkChangedRowsAttempt())
                    .thenCompose(
                        isFirstAttempt ->
                            isFirstAttempt
                                ? loadChangedRows(
                                    new ChangedRowsDownload(
                                        services, clockCheck, detector::reportChangedRows),
                                    link)
                                : CompletableFuture.completedFuture(Optional.empty()));
              } else if (cause instanceof StaleSnapshotException
                  && staleCount < MAX_STALE_COUNT
                  && !canDecline()) {
                return awaitDepotMerge()
                    .thenCompose(
                        unused -> downloadAndLoad(link, progress, clockCheck, staleCount + 1));
              } else if (canDecline()
                  && exchange.isConnected()
                  && cause instanceof SynclineException) {
                LOGGER.info("cannot download a snapshot: {}", cause.getMessage());
                isFirstSnapshot = false;
                return CompletableFuture.completedFuture(Optional.empty());
              }
              return CompletableFuture.failedFuture(cause);
            });
  }

  private RuntimeException describeDownloadFailure(RuntimeException failure) {
    return failure instanceof MissingCorrectionException missing
        ? new StaleSnapshotException(missing.getRequirement().toWait(services.getSiteId()))
        : failure;
  }

  /**
   * Permits a new download of changed rows, and deletes the partial snapshot that preceded the
   * last.
   */
  private void clearChangedRowsAttempt() {
    if (Files.exists(getAttemptMarkerFile())) {
      DatabaseFiles.deleteDatabase(services.getSite().getSnapshotDownloadFile());
      ChangedRowsDownload.deleteFiles(services.getSite());
      DurableFiles.deleteRecursively(getAttemptMarkerFile());
    }
  }

  /**
   * Returns false if changed rows were requested since the last complete pull. Unlike the log and a
   * whole snapshot, they do not resume in a later round.
   */
  private boolean tryMarkChangedRowsAttempt() {
    try {
      return getAttemptMarkerFile().toFile().createNewFile();
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", getAttemptMarkerFile(), e);
    }
  }

  private Path getAttemptMarkerFile() {
    return services.getSite().getDirectory().resolve("changed-rows.attempt");
  }

  private boolean canDecline() {
    return isFirstSnapshot && !services.getSite().getIdentity().role().isDepot();
  }

  private CompletableFuture<Optional<MergeResult>> loadChangedRows(
      ChangedRowsDownload download, Link link) {
    interruptedDownload = null;
    isFirstSnapshot = false;
    Path file = download.getSnapshotFile();
    return download
        .downloadSnapshot(SnapshotExchange.of(link.getConnection()))
        .thenCompose(
            unused ->
                loadFile(
                    file,
                    replica ->
                        NonBlockingSnapshotMerge.tryMergeSnapshot(
                            replica, file, services.getClock())))
        .exceptionally(
            failure -> {
              RuntimeException cause = Futures.unwrapFailure(failure);
              if (cause instanceof TransportException || !(cause instanceof SynclineException)) {
                interruptedDownload = download;
                throw cause;
              }
              LOGGER.info("cannot catch up from changed rows: {}", cause.getMessage());
              return Optional.empty();
            });
  }

  /** Leaves the depot time to merge this site's push, for which it may have to fetch row clocks. */
  private CompletableFuture<Boolean> awaitDepotMerge() {
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    services
        .getEnvironment()
        .getEventLoop()
        .schedule(
            STALE_DELAY_HEARTBEAT_COUNT * services.getSettings().heartbeatMillis(),
            () -> delay.complete(true));
    return delay;
  }

  private CompletableFuture<Optional<MergeResult>> loadDownload(
      Path file, int senderId, Runnable clockCheck, boolean isLastAttempt) {
    boolean canDecline = canDecline();
    boolean isOldestDepot =
        services.getControl().getView().listCoveringDepots().stream()
            .map(depot -> depot.identity().siteId())
            .noneMatch(siteId -> siteId != SiteIdentity.HEADQUARTERS_SITE_ID && siteId < senderId);
    isFirstSnapshot = false;
    return services
        .getLog()
        .submitUpdate(log -> SnapshotRanges.importRanges(file, log))
        .thenCompose(
            unused ->
                loadFile(
                    file,
                    replica ->
                        mergeOrReplace(
                            replica, file, canDecline, isLastAttempt, isOldestDepot, clockCheck)));
  }

  /** Loads and deletes {@code file}, a copy of this site's replica that has further edits. */
  CompletableFuture<Optional<MergeResult>> loadOwnCopy(Path file, Runnable clockCheck) {
    return loadFile(
        file,
        replica ->
            mergeOrReplace(
                replica,
                file,
                /* canDecline= */ false,
                /* isLastAttempt= */ true,
                /* isOldestDepot= */ true,
                clockCheck));
  }

  private CompletableFuture<Optional<MergeResult>> loadFile(
      Path file, Function<Replica, Optional<MergeResult>> loader) {
    return services
        .getReplica()
        .submit(
            replica -> {
              try {
                services.getSite().applyMigrations(replica);

                Optional<MergeResult> result = loader.apply(replica);
                replica.makeDurable();
                return result;
              } finally {
                DatabaseFiles.deleteLoadedSnapshot(file);
                DatabaseFiles.deleteDatabase(services.getSite().getSnapshotDownloadFile());
              }
            })
        .thenCompose(result -> services.alignLog(false).thenApply(unused -> result));
  }

  private Optional<MergeResult> mergeOrReplace(
      Replica replica,
      Path file,
      boolean canDecline,
      boolean isLastAttempt,
      boolean isOldestDepot,
      Runnable clockCheck) {
    try {
      replica.checkSnapshotCorrections(file);
    } catch (StaleSnapshotException e) {
      return declineSnapshot(e, canDecline);
    }
    boolean endsCorrectionWait =
        replica.findCorrectionWait().isPresent()
            && ReplicaSchema.readVersion(file) > replica.getSchema().getVersion();
    if (endsCorrectionWait && canDecline && !replica.getOutbox().isEmpty()) {
      return Optional.empty(); // That load holds the write lock, and an application is saving.
    }
    if (!SubscriptionCopier.readSubscription(file).equals(replica.getSubscription())) {
      return replaceContents(replica, file, canDecline, clockCheck);
    }
    try {
      return canDecline && !endsCorrectionWait
          ? NonBlockingSnapshotMerge.tryMergeSnapshot(replica, file, services.getClock())
          : Optional.of(replica.mergeSnapshot(file, () -> replica.checkSnapshotCorrections(file)));
    } catch (ReplacementNeededException e) {
      // A replacement would delete old row clocks that no other depot can supply.
      boolean hasLongestHistory =
          isOldestDepot
              && GarbageCollectionHorizon.readHorizon(replica.getDatabase()).clock() == 0
              && ReplicaSchema.readVersion(file) == replica.getSchema().getVersion();
      // Or the depot awaits row clocks from headquarters, which has lost them in a restore.
      if (services.getSite().getIdentity().role() == Role.HEADQUARTERS
          && (hasLongestHistory
              || (isLastAttempt
                  && SnapshotRecovery.excludesSealedBatch(file, replica.getDatabase())))) {
        SnapshotRecovery.dateCollectedEdits(
            file, replica.getDatabase(), replica.getOutbox(), replica.getSchema().getCatalog());
        return Optional.of(replica.mergeSnapshot(file));
      }
      return replaceContents(replica, file, canDecline, clockCheck);
    }
  }

  private Optional<MergeResult> replaceContents(
      Replica replica, Path file, boolean canDecline, Runnable clockCheck) {
    try {
      return Optional.of(
          services
              .getSite()
              .createRebuildPipeline(replica, RebuildPipeline.Scope.ALL_TRANSACTIONS)
              .rebuildReplica(file, clockCheck));
    } catch (StaleSnapshotException e) {
      return declineSnapshot(e, canDecline);
    }
  }

  private static Optional<MergeResult> declineSnapshot(
      StaleSnapshotException cause, boolean canDecline) {
    if (!canDecline) {
      throw cause;
    }
    LOGGER.info("cannot catch up from a snapshot: {}", cause.getMessage());
    return Optional.empty();
  }
}
