package io.syncline.sync.snapshot;

import io.syncline.core.SynclineException;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.migration.SnapshotRequirement;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.snapshot.SnapshotProto.Erasure;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.SnapshotSource.Variant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/**
 * Builds and caches a depot's snapshots. Peers read a finished file and never the database, so a
 * slow one holds no read transaction open. Confined to the event loop, except the constructor.
 */
public final class SnapshotServer implements AutoCloseable {
  private static final String FILE_PREFIX = "served-";

  /** The number of variants whose snapshot is kept while no upload reads it. */
  private static final int MAX_IDLE_VARIANT_COUNT = 3;

  private final Environment environment;
  private final Path directory;
  private final SnapshotSource source;
  private final Worker buildWorker;
  private final ChunkWorkers chunkWorkers;
  private final UploadSlots uploadSlots = new UploadSlots();

  /** The least recently requested is first. */
  private final Map<Variant, SnapshotCache> caches = new LinkedHashMap<>();

  private Variant lastCatchUpVariant = Variant.COMPLETE;
  private Supplier<StreamLog> logOpener =
      () -> {
        throw new SynclineException("the depot serves only whole snapshots");
      };
  private IntSupplier versionSource = () -> 0;
  private long mergedEditCount;
  private int buildCount;
  private boolean isClosed;

  public SnapshotServer(Environment environment, Path directory, SnapshotSource source) {
    this.environment = environment;
    this.directory = directory;
    this.source = source;
    this.buildWorker = environment.createWorker("snapshot");
    this.chunkWorkers = new ChunkWorkers(environment);
    buildWorker.execute(() -> deleteFiles(FILE_PREFIX));
  }

  /**
   * Starts building the snapshot that a device will probably request after its push and its
   * migrations.
   *
   * @param editCount the number of edits that this depot has merged since it started
   */
  public void prepareCatchUp(long editCount) {
    mergedEditCount = editCount;
    // The device may be resuming, so only its own request may replace the cached snapshot.
    Futures.handleOutcome(
        acquireSnapshot(
            ManifestRequest.newBuilder().setIsResuming(true).build(), lastCatchUpVariant),
        snapshot -> {},
        failure -> {}); // The device's request builds again and reports the failure.
  }

  /** Lets sites request changed rows, which are selected by the log that {@code opener} opens. */
  public void serveChangedRows(Supplier<StreamLog> opener) {
    logOpener = opener;
  }

  /** Ends the reuse of a snapshot when the schema version that {@code source} returns changes. */
  public void setVersionSource(IntSupplier source) {
    versionSource = source;
  }

  /** Makes the next request build a new snapshot. Running uploads go on. */
  public void invalidateSnapshot() {
    caches.values().forEach(SnapshotCache::invalidateSnapshot);
  }

  @Override
  public void close() {
    isClosed = true;
    caches.values().forEach(SnapshotCache::close);
  }

  Environment getEnvironment() {
    return environment;
  }

  Supplier<StreamLog> getLogOpener() {
    return logOpener;
  }

  UploadSlots getUploadSlots() {
    return uploadSlots;
  }

  ChunkWorkers getChunkWorkers() {
    return chunkWorkers;
  }

  int getSchemaVersion() {
    return versionSource.getAsInt();
  }

  long getMergedEditCount() {
    return mergedEditCount;
  }

  CompletableFuture<Optional<SnapshotRequirement>> findUnmetRequirement(
      List<SnapshotRequirement> requirements) {
    return source.findUnmetRequirement(requirements);
  }

  CompletableFuture<ServedSnapshot> acquireSnapshot(
      ManifestRequest request, Erasure erasure, SiteIdentity site) {
    return source
        .selectVariant(site, request, erasure)
        .thenCompose(variant -> acquireSnapshot(request, variant));
  }

  private CompletableFuture<ServedSnapshot> acquireSnapshot(
      ManifestRequest request, Variant variant) {
    if (isClosed) {
      return CompletableFuture.failedFuture(SnapshotCache.createShutdownError());
    }
    if (request.getIsCatchUp()) {
      lastCatchUpVariant = variant;
    }
    SnapshotCache cache =
        Objects.requireNonNullElseGet(
            caches.remove(variant),
            () ->
                new SnapshotCache(this, buildWorker, file -> source.writeSnapshot(variant, file)));
    caches.put(variant, cache);
    return cache.acquireSnapshot(request);
  }

  /** Deletes what no upload reads, but keeps the snapshots of the latest variants for a while. */
  void deleteUnusedSnapshots() {
    List<SnapshotCache> idleCaches =
        caches.values().stream().filter(SnapshotCache::isIdle).toList();
    for (int index = 0; index < idleCaches.size() - MAX_IDLE_VARIANT_COUNT; index++) {
      caches.values().remove(idleCaches.get(index));
      idleCaches.get(index).close();
    }
    caches.values().forEach(SnapshotCache::deleteUnusedSnapshots);
  }

  Path allocateFile() {
    return directory.resolve(FILE_PREFIX + ++buildCount + ".db");
  }

  void createDirectory() {
    try {
      DurableFiles.createPrivateDirectory(directory);
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", directory, e);
    }
  }

  void deleteFiles(String namePrefix) {
    try {
      if (Files.isDirectory(directory)) {
        DurableFiles.listDirectory(directory).stream()
            .filter(file -> file.getFileName().toString().startsWith(namePrefix))
            .forEach(DurableFiles::deleteRecursively);
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("list", directory, e);
    }
  }
}
