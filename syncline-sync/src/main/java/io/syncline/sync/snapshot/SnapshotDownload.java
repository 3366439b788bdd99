package io.syncline.sync.snapshot;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.snapshot.SnapshotProto.Chunk;
import io.syncline.sync.snapshot.SnapshotProto.Manifest;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotRequest;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The receiver's end of a snapshot transfer. It requests only the chunks whose hashes differ from
 * what the file holds, so it resumes after a crash, at another depot or from a newer snapshot
 * without any record of its progress. Confined to the event loop.
 */
public final class SnapshotDownload {
  static final int WINDOW_CHUNK_COUNT = 24;
  private static final long HEARTBEAT_INTERVAL_MILLIS = 3000;
  private static final int MAX_SILENT_INTERVAL_COUNT = 5;

  /** Syncing on the way overlaps the disk with the network and leaves little for the end. */
  private static final int SYNC_INTERVAL_CHUNK_COUNT = 64;

  private final Environment environment;
  private final Connection connection;
  private final Consumer<SnapshotRequest> sender;
  private final Path path;
  private final TransferProgress progress;
  private final Worker fileWorker;
  private final ChunkWorkers chunkWorkers;
  private final CompressionChoice compression;
  private final CompletableFuture<Path> result = new CompletableFuture<>();
  private final Queue<Integer> missingIndexes = new ArrayDeque<>();
  private final Set<Integer> requestedIndexes = new HashSet<>();
  private @Nullable Manifest manifest;
  private @Nullable ChunkedFile file;
  private @Nullable RuntimeException failure;
  private Timer heartbeatTimer = () -> {};
  private boolean isRequesting = true;
  private boolean isResuming;
  private boolean isDurable;
  private int runningTaskCount;
  private int writingCount;
  private int writtenCount;
  private long doneByteCount;

  public SnapshotDownload(
      Environment environment,
      Connection connection,
      Consumer<SnapshotRequest> sender,
      Path path,
      TransferProgress progress) {
    this.environment = environment;
    this.connection = connection;
    this.sender = sender;
    this.path = path;
    this.progress = progress;
    this.fileWorker = environment.createWorker("snapshot");
    this.chunkWorkers = new ChunkWorkers(environment);
    this.compression = new CompressionChoice(environment.getClock());
  }

  /**
   * Completes, also with a failure, only when no task writes the file any more. A catch-up loads
   * the file at once, so it is not fsynced.
   */
  public CompletableFuture<Path> startDownload(ManifestRequest request) {
    isDurable = !request.getIsCatchUp();
    scheduleHeartbeat(0);
    runTask(
        fileWorker.submit(() -> Files.exists(path)),
        exists -> {
          isResuming = exists;
          sendRequest(
              SnapshotRequest.newBuilder()
                  .setManifest(request.toBuilder().setIsResuming(isResuming)));
        });
    return result;
  }

  public void onResponse(SnapshotResponse response) {
    if (!isRequesting) {
      return;
    }
    switch (response.getKindCase()) {
      case MANIFEST -> openFile(response.getManifest());
      case CHUNK -> writeChunk(response.getChunk());
      case FAILURE -> abortDownload(createFailure(response.getFailure()));
      case UNMET_REQUIREMENT ->
          abortDownload(new MissingCorrectionException(response.getUnmetRequirement()));
      case IS_HEARTBEAT, CHANGES -> {}
      case KIND_NOT_SET -> throw new MalformedDataException("unknown kind of snapshot response");
    }
  }

  /** Fails the download, unless it needs nothing more from the connection. */
  public void onConnectionLoss(RuntimeException cause) {
    if (isRequesting) {
      abortDownload(cause);
    }
  }

  private void finishRequests() {
    if (isRequesting) {
      isRequesting = false;
      heartbeatTimer.cancel();
      sendRequest(SnapshotRequest.newBuilder().setIsFinished(true));
    }
  }

  private void abortDownload(RuntimeException cause) {
    finishRequests();
    if (failure == null) {
      failure = cause;
    }
    if (runningTaskCount == 0 && !result.isDone()) {
      closeFile();
      result.completeExceptionally(failure);
    }
  }

  private void openFile(Manifest received) {
    long byteCount = received.getByteCount();
    if (manifest != null
        || byteCount < 0
        || ChunkedFile.countChunks(byteCount) != received.getChunkHashesCount()) {
      throw new MalformedDataException(
          Text.format(
              "unexpected snapshot manifest: byteCount=%d, chunkCount=%d",
              byteCount, received.getChunkHashesCount()));
    }
    manifest = received;
    runTask(
        fileWorker
            .submit(() -> ChunkedFile.openForWriting(path, byteCount))
            .thenCompose(
                opened -> {
                  file = opened;
                  return chunkWorkers.hashChunks(opened);
                }),
        this::findMissingChunks);
  }

  private void findMissingChunks(List<ByteString> localHashes) {
    for (int index = 0; index < localHashes.size(); index++) {
      if (localHashes.get(index).equals(getExpectedHash(index))) {
        doneByteCount += getFile().getChunkLength(index);
      } else {
        missingIndexes.add(index);
      }
    }
    if (isResuming && !missingIndexes.isEmpty()) {
      requestFragments(missingIndexes.remove());
    } else {
      requestChunks();
    }
  }

  /** Lets a connection make progress that breaks before it has carried one whole chunk. */
  private void requestFragments(int index) {
    progress.reportProgress(doneByteCount, getFile().getByteCount());
    requestedIndexes.add(index);
    ChunkedFile target = getFile();
    runTask(
        fileWorker.submit(() -> target.hashFragments(index)),
        hashes ->
            sendRequest(
                SnapshotRequest.newBuilder().setChunkIndex(index).addAllFragmentHashes(hashes)));
  }

  private void requestChunks() {
    progress.reportProgress(doneByteCount, getFile().getByteCount());
    if (!isRequesting) {
      return; // The listener has cancelled the download.
    }
    while (!missingIndexes.isEmpty()
        && requestedIndexes.size() + writingCount < WINDOW_CHUNK_COUNT) {
      int index = missingIndexes.remove();
      requestedIndexes.add(index);
      sendRequest(
          SnapshotRequest.newBuilder()
              .setChunkIndex(index)
              .setIsUncompressed(!compression.isCompressionUsed()));
    }
    if (requestedIndexes.isEmpty() && writingCount == 0) {
      finishRequests();
      runTask(
          syncFile(),
          unused -> {
            closeFile();
            result.complete(path);
          });
    }
  }

  private void writeChunk(Chunk chunk) {
    int index = chunk.getIndex();
    if (!requestedIndexes.contains(index)) {
      throw new MalformedDataException("snapshot chunk " + index + " was not requested");
    }
    ChunkedFile target = getFile();
    ByteString expectedHash = getExpectedHash(index);
    if (chunk.getIsContinued()) {
      progress.reportProgress(
          doneByteCount + chunk.getOffset() + ChunkedFile.FRAGMENT_BYTES, target.getByteCount());
      runTask(fileWorker.submitAction(() -> target.writeChunk(chunk, expectedHash)), unused -> {});
      return;
    }
    requestedIndexes.remove(index);
    if (chunk.getOffset() == 0) {
      compression.recordChunk(chunk.hasCompressedBytes(), chunk.getSerializedSize());
    }
    writingCount++;
    Worker worker = chunk.getOffset() == 0 ? chunkWorkers.getNextWorker() : fileWorker;
    runTask(
        worker.submitAction(() -> target.writeChunk(chunk, expectedHash)),
        unused -> {
          writingCount--;
          doneByteCount += target.getChunkLength(index);
          if (++writtenCount % SYNC_INTERVAL_CHUNK_COUNT == 0) {
            runTask(syncFile(), synced -> {});
          }
          requestChunks();
        });
  }

  private CompletableFuture<Void> syncFile() {
    return isDurable
        ? fileWorker.submitAction(getFile()::syncFile)
        : CompletableFuture.completedFuture(null);
  }

  private <T> void runTask(CompletableFuture<T> task, Consumer<T> onSuccess) {
    runningTaskCount++;
    Futures.handleOutcome(
        task.whenComplete((value, cause) -> runningTaskCount--),
        value -> {
          if (failure == null) {
            onSuccess.accept(value);
          } else {
            abortDownload(failure);
          }
        },
        this::abortDownload);
  }

  private void scheduleHeartbeat(int silentIntervalCount) {
    long byteCount = connection.getReceivedByteCount();
    Runnable heartbeat =
        () -> {
          int count = connection.getReceivedByteCount() == byteCount ? silentIntervalCount + 1 : 0;
          if (count >= MAX_SILENT_INTERVAL_COUNT) {
            abortDownload(
                createFailure("no data for " + count * HEARTBEAT_INTERVAL_MILLIS + " ms"));
          } else {
            sendRequest(SnapshotRequest.newBuilder().setIsHeartbeat(true));
            scheduleHeartbeat(count);
          }
        };
    heartbeatTimer = environment.getEventLoop().schedule(HEARTBEAT_INTERVAL_MILLIS, heartbeat);
  }

  private void closeFile() {
    if (file != null) {
      file.closeFile();
    }
  }

  private void sendRequest(SnapshotRequest.Builder request) {
    sender.accept(request.build());
  }

  private TransportException createFailure(String reason) {
    return new TransportException(
        Reason.UNREACHABLE,
        "cannot download a snapshot from " + connection.getRemoteAddress() + ": " + reason);
  }

  private ByteString getExpectedHash(int index) {
    return Objects.requireNonNull(manifest).getChunkHashes(index);
  }

  private ChunkedFile getFile() {
    return Objects.requireNonNull(file);
  }
}
