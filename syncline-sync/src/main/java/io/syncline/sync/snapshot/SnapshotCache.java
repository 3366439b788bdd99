package io.syncline.sync.snapshot;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.snapshot.SnapshotProto.Manifest;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Builds and caches the snapshots of one variant. Confined to the event loop. */
final class SnapshotCache {
  private static final int MAX_SNAPSHOT_COUNT = 3;
  private static final long UNUSED_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(30);

  /** A build that takes a second or more is reused, so that builds take a tenth of the time. */
  private static final long MIN_REUSED_BUILD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REUSE_FACTOR = 10;

  /** A catch-up pulls the log afterwards, and merges this many edits in the time of a build. */
  private static final long MAX_CATCH_UP_EDIT_COUNT = 1_000_000;

  private static final int CATCH_UP_REUSE_FACTOR = 100;

  private final Environment environment;

  private final Function<Path, CompletableFuture<Void>> snapshotWriter;
  private final Worker buildWorker;
  private final ChunkWorkers chunkWorkers;
  private final SnapshotServer server;

  /** Oldest first. */
  private final List<ServedSnapshot> snapshots = new ArrayList<>();

  private @Nullable ServedSnapshot cachedSnapshot;
  private @Nullable CompletableFuture<ServedSnapshot> runningBuild;

  private Timer expiryTimer = () -> {};

  private int builtSchemaVersion;

  private long builtEditCount;
  private long buildEndNanos;

  /** The duration of the cached snapshot's build, or 0 if it is not reused. */
  private long reusedBuildNanos;

  private int invalidationCount;
  private boolean isClosed;
  private boolean isBuilding;

  SnapshotCache(
      SnapshotServer server,
      Worker buildWorker,
      Function<Path, CompletableFuture<Void>> snapshotWriter) {
    this.server = server;
    this.buildWorker = buildWorker;
    this.snapshotWriter = snapshotWriter;
    environment = server.getEnvironment();
    chunkWorkers = server.getChunkWorkers();
  }

  /** Returns whether no snapshot is being built or read. */
  boolean isIdle() {
    return !isBuilding && snapshots.stream().allMatch(snapshot -> snapshot.uploads().isEmpty());
  }

  /** Makes the next request build a new snapshot. Running uploads go on. */
  void invalidateSnapshot() {
    invalidationCount++;
    cachedSnapshot = null;
    deleteUnusedSnapshots();
  }

  void close() {
    isClosed = true;

    expiryTimer.cancel();
    List.copyOf(snapshots).forEach(this::deleteSnapshot);
  }

  CompletableFuture<ServedSnapshot> acquireSnapshot(ManifestRequest request) {
    if (isClosed) {
      return CompletableFuture.failedFuture(createShutdownError());
    }
    if (request.getIsFresh()) {
      return Objects.requireNonNullElse(runningBuild, CompletableFuture.completedFuture(true))
          .handle((result, failure) -> true)
          .thenCompose(
              unused -> {
                invalidateSnapshot();
                return acquireSnapshot(ManifestRequest.getDefaultInstance());
              });
    }
    int reuseFactor =
        request.getIsCatchUp()
                && server.getMergedEditCount() - builtEditCount < MAX_CATCH_UP_EDIT_COUNT
            ? CATCH_UP_REUSE_FACTOR
            : REUSE_FACTOR;
    if (cachedSnapshot != null
        && (request.getIsResuming() || builtSchemaVersion == server.getSchemaVersion())
        && (request.getIsResuming()
            || snapshots.size() >= MAX_SNAPSHOT_COUNT
            || getNowNanos() - buildEndNanos < reusedBuildNanos * reuseFactor)) {
      return CompletableFuture.completedFuture(cachedSnapshot);
    }
    if (runningBuild == null || runningBuild.isDone()) {
      invalidateSnapshot();
      runningBuild = buildSnapshot();
    }
    return runningBuild;
  }

  /** Deletes what no upload reads, but keeps the cached snapshot for a while. */
  void deleteUnusedSnapshots() {

    expiryTimer.cancel();
    for (ServedSnapshot snapshot : List.copyOf(snapshots)) {
      if (!snapshot.uploads().isEmpty()) {
        continue;
      }
      if (snapshot.equals(cachedSnapshot)) {
        expiryTimer =
            environment.getEventLoop().schedule(UNUSED_RETENTION_MILLIS, this::invalidateSnapshot);
      } else {
        deleteSnapshot(snapshot);
      }
    }
  }

  private CompletableFuture<ServedSnapshot> buildSnapshot() {
    Path path = server.allocateFile();
    isBuilding = true;
    long startNanos = getNowNanos();
    int initialInvalidationCount = invalidationCount;
    builtEditCount = server.getMergedEditCount();
    builtSchemaVersion = server.getSchemaVersion();
    return buildWorker
        .submitAction(server::createDirectory)
        .thenCompose(unused -> snapshotWriter.apply(path))
        .thenCompose(unused -> buildWorker.submit(() -> ChunkedFile.openForReading(path)))
        .thenCompose(
            file -> chunkWorkers.hashChunks(file).thenApply(hashes -> addSnapshot(file, hashes)))
        .whenComplete(
            (snapshot, failure) -> {
              if (failure != null) {
                buildWorker.execute(() -> server.deleteFiles(path.getFileName().toString()));
              } else if (invalidationCount == initialInvalidationCount) {
                cacheSnapshot(snapshot, getNowNanos() - startNanos);
              }
              // By then the waiting uploads, if any is left, have taken the snapshot.
              environment.getEventLoop().execute(this::finishBuild);
            });
  }

  private void finishBuild() {
    isBuilding = runningBuild != null && !runningBuild.isDone();
    server.deleteUnusedSnapshots();
  }

  private ServedSnapshot addSnapshot(ChunkedFile file, List<ByteString> hashes) {
    if (isClosed) {
      file.closeFile();
      throw createShutdownError();
    }
    if (snapshots.size() >= MAX_SNAPSHOT_COUNT) {
      ServedSnapshot oldest = snapshots.get(0);
      List.copyOf(oldest.uploads()).forEach(upload -> upload.failUpload("a newer one replaced it"));
    }
    Manifest manifest =
        Manifest.newBuilder().setByteCount(file.getByteCount()).addAllChunkHashes(hashes).build();
    ServedSnapshot snapshot =
        new ServedSnapshot(
            file,
            new CompressedChunks(file),
            new ChangeFiles(environment, file.getFile()),
            manifest,
            new LinkedHashSet<>());
    snapshots.add(snapshot);
    return snapshot;
  }

  private void cacheSnapshot(ServedSnapshot snapshot, long buildNanos) {
    cachedSnapshot = snapshot;
    buildEndNanos = getNowNanos();
    reusedBuildNanos = buildNanos < MIN_REUSED_BUILD_NANOS ? 0 : buildNanos;
  }

  private void deleteSnapshot(ServedSnapshot snapshot) {
    snapshots.remove(snapshot);
    snapshot.changeFiles().deleteFiles(buildWorker);
    snapshot.file().closeFile();
    buildWorker.execute(() -> DurableFiles.deleteRecursively(snapshot.file().getFile()));
    buildWorker.execute(snapshot.compressedChunks()::deleteFile);
  }

  static SynclineException createShutdownError() {
    return new SynclineException("the depot is shutting down");
  }

  private long getNowNanos() {
    return environment.getClock().getMonotonicNanos();
  }
}
