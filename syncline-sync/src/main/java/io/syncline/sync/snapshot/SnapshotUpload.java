package io.syncline.sync.snapshot;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.EventLoop.Timer;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.snapshot.SnapshotProto.ChangesRequest;
import io.syncline.sync.snapshot.SnapshotProto.Erasure;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotRequest;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The depot's end of a snapshot transfer. It compresses only while the connection is writable, so a
 * stalled peer costs a few chunks of memory, and it releases the file when the peer stops taking
 * chunks.
 */
public final class SnapshotUpload {
  private static final long STALL_TIMEOUT_MILLIS = 300_000;
  private static final int CHANGE_MESSAGE_BYTES = 256 << 10;

  private final SnapshotServer server;
  private final Connection connection;
  private final Consumer<SnapshotResponse> sender;
  private final Queue<SnapshotRequest> chunkRequests = new ArrayDeque<>();
  private @Nullable ServedSnapshot snapshot;
  private Timer stallTimer = () -> {};
  private int encodingCount;

  /** The changed rows that are being sent, unless a read of them is running. */
  private @Nullable ChangeFile idleChangeFile;

  private long changePosition;

  /** Changes when a transfer ends, so that its late results are discarded. */
  private int transferNumber;

  public SnapshotUpload(
      SnapshotServer server, Connection connection, Consumer<SnapshotResponse> sender) {
    this.server = server;
    this.connection = connection;
    this.sender = sender;
  }

  public void onRequest(SnapshotRequest request) {
    switch (request.getKindCase()) {
      case MANIFEST -> sendManifest(request.getManifest(), request.getErasure());
      case CHANGES -> startChangeTransfer(request.getChanges(), request.getErasure());
      case CHUNK_INDEX -> queueChunk(request);
      case IS_FINISHED -> releaseSnapshot();
      case IS_HEARTBEAT -> {
        if (connection.isWritable()) {
          sender.accept(SnapshotResponse.newBuilder().setIsHeartbeat(true).build());
        }
      }
      case KIND_NOT_SET -> throw new MalformedDataException("unknown kind of snapshot request");
    }
  }

  public void sendChunks() {
    if (idleChangeFile != null && connection.isWritable()) {
      sendChangeBytes(idleChangeFile);
    }
    while (snapshot != null
        && !chunkRequests.isEmpty()
        && encodingCount < server.getUploadSlots().getChunkAllowance()
        && connection.isWritable()) {
      sendChunk(snapshot.compressedChunks(), chunkRequests.remove());
    }
  }

  public void releaseSnapshot() {
    transferNumber++;
    stallTimer.cancel();
    chunkRequests.clear();
    idleChangeFile = null;
    if (snapshot != null) {
      snapshot.uploads().remove(this);
      snapshot = null;
      server.deleteUnusedSnapshots();
    }
    server.getUploadSlots().releaseSlot(this);
  }

  void failUpload(String reason) {
    releaseSnapshot();
    sender.accept(SnapshotResponse.newBuilder().setFailure(reason).build());
  }

  private void sendManifest(ManifestRequest request, Erasure erasure) {
    Runnable transfer =
        () ->
            startTransfer(
                request,
                erasure,
                acquired ->
                    sendProgress(SnapshotResponse.newBuilder().setManifest(acquired.manifest())));
    if (request.getRequirementsCount() == 0) {
      transfer.run();
      return;
    }
    releaseSnapshot();
    handleIfCurrent(
        server.findUnmetRequirement(
            request.getRequirementsList().stream()
                .map(SnapshotRequirementCodec::decodeRequirement)
                .toList()),
        unmet ->
            unmet
                .map(SnapshotRequirementCodec::encodeRequirement)
                .ifPresentOrElse(
                    requirement ->
                        sender.accept(
                            SnapshotResponse.newBuilder().setUnmetRequirement(requirement).build()),
                    transfer));
  }

  private void startChangeTransfer(ChangesRequest request, Erasure erasure) {
    startTransfer(
        ManifestRequest.newBuilder().setIsResuming(true).build(),
        erasure,
        acquired ->
            handleIfCurrent(
                acquired.changeFiles().acquireFile(request, server.getLogOpener()),
                file -> {
                  idleChangeFile = file;
                  changePosition = request.getPosition();
                }));
  }

  private void sendChangeBytes(ChangeFile file) {
    idleChangeFile = null;
    handleIfCurrent(
        file.readBytes(
            changePosition, CHANGE_MESSAGE_BYTES, server.getChunkWorkers().getNextWorker()),
        bytes -> {
          changePosition += bytes.getContent().size();
          idleChangeFile = bytes.getIsLast() ? null : file;
          sendProgress(SnapshotResponse.newBuilder().setChanges(bytes));
        });
  }

  private void startTransfer(
      ManifestRequest request, Erasure erasure, Consumer<ServedSnapshot> onAcquired) {
    releaseSnapshot();
    handleIfCurrent(
        server
            .getUploadSlots()
            .acquireSlot(this)
            .thenCompose(unused -> server.acquireSnapshot(request, erasure, connection.getPeer())),
        acquired -> {
          snapshot = acquired;
          acquired.uploads().add(this);
          onAcquired.accept(acquired);
        });
  }

  private void queueChunk(SnapshotRequest request) {
    int index = request.getChunkIndex();
    if (snapshot == null) {
      return; // The request crossed this end's failure response.
    }
    if (index < 0
        || index >= snapshot.file().getChunkCount()
        || chunkRequests.size() >= SnapshotDownload.WINDOW_CHUNK_COUNT) {
      throw new MalformedDataException(
          Text.format(
              "the request for snapshot chunk %d is outside the %d chunks or the window of %d",
              index, snapshot.file().getChunkCount(), SnapshotDownload.WINDOW_CHUNK_COUNT));
    }
    chunkRequests.add(request);
    sendChunks();
  }

  private void sendChunk(CompressedChunks source, SnapshotRequest request) {
    encodingCount++;
    handleIfCurrent(
        server
            .getChunkWorkers()
            .getNextWorker()
            .submit(() -> source.encodeChunk(request))
            .whenComplete((chunk, failure) -> encodingCount--),
        chunks ->
            chunks.forEach(chunk -> sendProgress(SnapshotResponse.newBuilder().setChunk(chunk))));
  }

  private void sendProgress(SnapshotResponse.Builder response) {
    sender.accept(response.build());
    stallTimer.cancel();
    EventLoop eventLoop = server.getEnvironment().getEventLoop();
    stallTimer = eventLoop.schedule(STALL_TIMEOUT_MILLIS, () -> failUpload("the receiver stalled"));
  }

  private <T> void handleIfCurrent(CompletableFuture<T> task, Consumer<T> onSuccess) {
    int startedTransferNumber = transferNumber;
    Futures.handleOutcome(
        task,
        result -> {
          if (transferNumber == startedTransferNumber) {
            onSuccess.accept(result);
          }
          sendChunks();
        },
        failure -> {
          if (transferNumber == startedTransferNumber) {
            failUpload(String.valueOf(failure.getMessage()));
          }
        });
  }
}
