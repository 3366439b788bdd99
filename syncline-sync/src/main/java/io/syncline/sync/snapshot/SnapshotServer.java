package io.syncline.sync.snapshot;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.snapshot.SnapshotProto.Manifest;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds and caches a depot's snapshots. Peers read a finished file and never the database, so a
 * slow one holds no read transaction open. Confined to the event loop, except the constructor.
 */
public final class SnapshotServer implements AutoCloseable {
  private static final String FILE_PREFIX = "served-";
  private static final int MAX_SNAPSHOT_COUNT = 3;
  private static final long UNUSED_RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(30);

  /** A build that takes a second or more is reused, so that builds take a tenth of the time. */
  private static final long MIN_REUSED_BUILD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REUSE_FACTOR = 10;

  /** A catch-up pulls the log afterwards, and merges this many edits in the time of a build. */
  private static final long MAX_CATCH_UP_EDIT_COUNT = 1_000_000;

  private static final int CATCH_UP_REUSE_FACTOR = 100;

  private final Environment environment;
  private final Path directory;
  private final Function<Path, CompletableFuture<Void>> snapshotWriter;
  private final Worker buildWorker;
  private final ChunkWorkers chunkWorkers;
  private final UploadSlots uploadSlots = new UploadSlots();

  /** Oldest first. */
  private final List<ServedSnapshot> snapshots = new ArrayList<>();

  private @Nullable ServedSnapshot cachedSnapshot;
  private @Nullable CompletableFuture<ServedSnapshot> runningBuild;
  private Supplier<StreamLog> logOpener =
      () -> {
        throw new SynclineException("the depot serves only whole snapshots");
      };
  private Timer expiryTimer = () -> {};
  private IntSupplier versionSource = () -> 0;
  private int builtSchemaVersion;
  private long mergedEditCount;
  private long builtEditCount;
  private long buildEndNanos;

  /** The duration of the cached snapshot's build, or 0 if it is not reused. */
  private long reusedBuildNanos;

  private int buildCount;
  private int invalidationCount;
  private boolean isClosed;

  /** Creates a server. {@code snapshotWriter} is called on the event loop, and completes on it. */
  public SnapshotServer(
      Environment environment,
      Path directory,
      Function<Path, CompletableFuture<Void>> snapshotWriter) {
    this.environment = environment;
    this.directory = directory;
    this.snapshotWriter = snapshotWriter;
    this.buildWorker = environment.createWorker("snapshot");
    this.chunkWorkers = new ChunkWorkers(environment);
    buildWorker.execute(() -> deleteFiles(FILE_PREFIX));
  }

  /**
   * Starts building the snapshot that a device will request after its push and its migrations.
   *
   * @param editCount the number of edits that this depot has merged since it started
   */
  public void prepareCatchUp(long editCount) {
    mergedEditCount = editCount;
    // The device may be resuming, so only its own request may replace the cached snapshot.
    Futures.handleOutcome(
        acquireSnapshot(ManifestRequest.newBuilder().setIsResuming(true).build()),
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
    invalidationCount++;
    cachedSnapshot = null;
    deleteUnusedSnapshots();
  }

  @Override
  public void close() {
    isClosed = true;
    expiryTimer.cancel();
    List.copyOf(snapshots).forEach(this::deleteSnapshot);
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
        request.getIsCatchUp() && mergedEditCount - builtEditCount < MAX_CATCH_UP_EDIT_COUNT
            ? CATCH_UP_REUSE_FACTOR
            : REUSE_FACTOR;
    if (cachedSnapshot != null
        && (request.getIsResuming() || builtSchemaVersion == versionSource.getAsInt())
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
    String name = FILE_PREFIX + ++buildCount + ".db";
    Path path = directory.resolve(name);
    long startNanos = getNowNanos();
    int initialInvalidationCount = invalidationCount;
    builtEditCount = mergedEditCount;
    builtSchemaVersion = versionSource.getAsInt();
    return buildWorker
        .submitAction(this::createDirectory)
        .thenCompose(unused -> snapshotWriter.apply(path))
        .thenCompose(unused -> buildWorker.submit(() -> ChunkedFile.openForReading(path)))
        .thenCompose(
            file -> chunkWorkers.hashChunks(file).thenApply(hashes -> addSnapshot(file, hashes)))
        .whenComplete(
            (snapshot, failure) -> {
              if (failure != null) {
                buildWorker.execute(() -> deleteFiles(name));
              } else if (invalidationCount == initialInvalidationCount) {
                cacheSnapshot(snapshot, getNowNanos() - startNanos);
              }
              // By then the waiting uploads, if any is left, have taken the snapshot.
              environment.getEventLoop().execute(this::deleteUnusedSnapshots);
            });
  }

  private void createDirectory() {
    try {
      DurableFiles.createPrivateDirectory(directory);
    } catch (IOException e) {
      throw FileFailures.describeFailure("create", directory, e);
    }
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

  private void deleteFiles(String namePrefix) {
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

  private static SynclineException createShutdownError() {
    return new SynclineException("the depot is shutting down");
  }

  private long getNowNanos() {
    return environment.getClock().getMonotonicNanos();
  }
}
