package io.syncline.sync.bootstrap;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.collection.SnapshotRecovery;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.SnapshotStager;
import io.syncline.sync.connection.SnapshotExchange;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.wire.Link;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings headquarters past entries that only the replicas of regional depots still have.
 *
 * <p>The snapshot of a regional depot shows the shared part of transactions whose other parts it
 * never had. So the snapshots are merged into a staged copy of the replica, then the log is, and
 * {@code data.db} gets the result in one commit. A restart discards the copy. Confined to the event
 * loop; run one operation at a time.
 */
public final class RegionalCatchUp {
  private final NodeServices services;
  private final Site site;
  private VersionVector stagedVector = new VersionVector();
  private boolean hasStarted;

  /** Confined to the replica's worker. */
  private @Nullable ScratchDirectory scratch;

  public RegionalCatchUp(NodeServices services) {
    this.services = services;
    site = services.getSite();
  }

  /** Returns the applied vector of the staged copy, which is empty if there is none. */
  public VersionVector getStagedVector() {
    return stagedVector;
  }

  /** Takes the {@code clockCheck} of {@link SnapshotCatchUp#loadSnapshot}. */
  public CompletableFuture<Boolean> stageSnapshot(Link link, Runnable clockCheck) {
    hasStarted = true;
    ManifestRequest request =
        ManifestRequest.newBuilder().setIsFresh(true).setAcceptsFewerPartitions(true).build();
    return SnapshotExchange.of(link.getConnection())
        .startDownload(site.getSnapshotDownloadFile(), TransferProgress.NONE, request)
        .thenCompose(
            file ->
                discardOnFailure(
                    services
                        .getReplica()
                        .submit(replica -> mergeSnapshot(replica, file, clockCheck))
                        .thenAccept(vector -> stagedVector = vector)));
  }

  /**
   * Call it once the log has every entry that any depot had accepted when the last snapshot was
   * written.
   */
  public CompletableFuture<Boolean> loadStagedCopy(Runnable clockCheck) {
    return discardOnFailure(
        services
            .getReplica()
            .submit(replica -> advanceCopy(replica, clockCheck, staged -> {}))
            .thenCompose(file -> new SnapshotCatchUp(services).loadOwnCopy(file, clockCheck))
            .thenCompose(unused -> discardCopy()));
  }

  /** Call it before the node's workers close. */
  public void close() {
    if (hasStarted) {
      services.getReplica().executeAhead(replica -> deleteCopy());
    }
  }

  private void deleteCopy() {
    if (scratch != null) {
      scratch.close();
      scratch = null;
    }
  }

  /** Also moves the log's streams back to the entries that {@code data.db} has. */
  private CompletableFuture<Boolean> discardCopy() {
    stagedVector = new VersionVector();
    return services
        .getReplica()
        .execute(replica -> deleteCopy())
        .thenCompose(unused -> services.alignLog(false));
  }

  private CompletableFuture<Boolean> discardOnFailure(CompletableFuture<?> operation) {
    return operation
        .thenApply(unused -> true)
        .exceptionallyCompose(
            failure ->
                discardCopy().thenCompose(unused -> CompletableFuture.failedFuture(failure)));
  }

  private VersionVector mergeSnapshot(Replica replica, Path file, Runnable clockCheck) {
    VersionVector applied = new VersionVector();
    try {
      advanceCopy(
          replica,
          clockCheck,
          staged -> {
            SnapshotRecovery.dateCollectedEdits(
                file, staged.getDatabase(), staged.getOutbox(), staged.getSchema().getCatalog());
            staged.mergeSnapshot(file);
            applied.replaceWith(staged.getAppliedVector());
          });
      return applied;
    } finally {
      DatabaseFiles.deleteLoadedSnapshot(file);
    }
  }

  /**
   * Creates the copy if there is none, gives it the migrations and the log, runs {@code work}, and
   * returns its file.
   */
  private Path advanceCopy(Replica replica, Runnable clockCheck, Consumer<Replica> work) {
    site.applyMigrations(replica);
    boolean isNew = scratch == null;
    scratch = scratch == null ? ScratchDirectory.createForExport(site) : scratch;
    Path file = scratch.path().resolve("staged.db");
    if (isNew) {
      ChangedRowsDownload.copyReplica(
          replica, file, site.getFileCopier()::copyDatabase, clockCheck);
    }
    Consumer<Replica> logMerge = new LogReplay(site::openLog, depotId -> false)::mergeLog;
    new SnapshotStager(replica, site::installMigrations)
        .advanceSnapshot(
            file, replica.getSiteId(), replica.getSchema().getVersion(), logMerge.andThen(work));
    return file;
  }
}
