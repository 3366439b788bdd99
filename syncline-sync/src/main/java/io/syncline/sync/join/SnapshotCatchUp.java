package io.syncline.sync.join;

import io.syncline.storage.Replica;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.merge.ReplacementNeededException;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import io.syncline.sync.control.SnapshotExchange;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.protocol.Link;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.CorruptDatabase;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.TransferProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads depots' snapshots into a site that exists. One instance serves one round, on the event
 * loop.
 */
public final class SnapshotCatchUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotCatchUp.class);

  private final NodeServices services;

  /** A round needs a second snapshot only if the log does not reach back to the site's vector. */
  private boolean isFirstSnapshot = true;

  public SnapshotCatchUp(NodeServices services) {
    this.services = services;
  }

  /**
   * If {@code data.db} is lost, installs the snapshot of the first of {@code depots} that sends it.
   */
  public static CompletableFuture<Void> restoreMissingDatabase(
      NodeServices services, List<Address> depots, TransferProgress progress) {
    Site site = services.getSite();
    if (site.hasDatabase() || depots.isEmpty() || new CorruptDatabase(site).isInUse()) {
      return CompletableFuture.completedFuture(null); // Opening a missing file names the remedy.
    }
    Environment environment = services.getEnvironment();
    return new SnapshotFetcher(
            environment,
            services.getControl(),
            () -> depots,
            /* requiresCorrectClock= */ false,
            site.getSnapshotDownloadFile(),
            progress)
        .tryNextDepot()
        .thenCompose(
            file ->
                environment.createWorker("restore").submitAction(() -> site.installSnapshot(file)))
        .exceptionallyCompose(
            failure -> {
              LOGGER.warn(
                  "cannot restore data.db: {}", Futures.unwrapFailure(failure).getMessage());
              return CompletableFuture.completedFuture(null);
            });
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
    Path file = services.getSite().getSnapshotDownloadFile();
    return (isFirstSnapshot
            ? SnapshotExchange.downloadForCatchUp(link.getConnection(), file, progress)
            : services.getControl().downloadSnapshot(link.getConnection(), file, progress))
        .thenCompose(
            unused -> services.getLog().submitUpdate(log -> SnapshotRanges.importRanges(file, log)))
        .thenCompose(
            unused -> {
              boolean canDecline =
                  isFirstSnapshot && !services.getSite().getIdentity().role().isDepot();
              isFirstSnapshot = false;
              return services
                  .getReplica()
                  .submit(replica -> loadFile(replica, file, canDecline, clockCheck));
            })
        .thenCompose(result -> services.alignLog(false).thenApply(unused -> result));
  }

  private Optional<MergeResult> loadFile(
      Replica replica, Path file, boolean canDecline, Runnable clockCheck) {
    try {
      services.getSite().applyMigrations(replica);
      Optional<MergeResult> result = joinOrReplace(replica, file, canDecline, clockCheck);
      replica.makeDurable();
      return result;
    } finally {
      deleteSnapshot(file);
    }
  }

  private static Optional<MergeResult> joinOrReplace(
      Replica replica, Path file, boolean canDecline, Runnable clockCheck) {
    try {
      return canDecline && hasCurrentFormat(file)
          ? replica.getSnapshotLoader().tryJoinSnapshot(file)
          : Optional.of(replica.mergeSnapshot(file));
    } catch (ReplacementNeededException e) {
      return Optional.of(replica.rebuildFromSnapshot(file, clockCheck));
    }
  }

  private static boolean hasCurrentFormat(Path file) {
    try (Database snapshot = Database.openReadOnly(file)) {
      return ReplicaFormat.hasCurrentRevision(snapshot);
    }
  }

  /**
   * Deletes a loaded snapshot. It is emptied first, because the page writer keeps its descriptor.
   */
  public static void deleteSnapshot(Path file) {
    try {
      Files.write(file, new byte[0]);
    } catch (IOException e) {
      LOGGER.debug("cannot truncate {}", file, e);
    }
    DurableFiles.deleteRecursively(file);
  }
}
