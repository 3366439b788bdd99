package io.syncline.sync.connection;

import com.google.protobuf.InvalidProtocolBufferException;
import io.syncline.core.SynclineException;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.control.JoinState;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.snapshot.SnapshotDownload;
import io.syncline.sync.snapshot.SnapshotProto.ChangeBytes;
import io.syncline.sync.snapshot.SnapshotProto.ChangesRequest;
import io.syncline.sync.snapshot.SnapshotProto.Erasure;
import io.syncline.sync.snapshot.SnapshotProto.ManifestRequest;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotRequest;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotResponse;
import io.syncline.sync.snapshot.SnapshotServer;
import io.syncline.sync.snapshot.SnapshotUpload;
import io.syncline.sync.snapshot.TransferProgress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Routes one connection's snapshot frames to its download or its upload. */
public final class SnapshotExchange {

  private final ControlService service;
  private final ControlChannel channel;
  private @Nullable SnapshotDownload download;
  private @Nullable SnapshotUpload upload;
  private @Nullable RuntimeException failure;
  private CompletableFuture<Boolean> changeDownload = CompletableFuture.completedFuture(true);
  private Consumer<ChangeBytes> changeReceiver = bytes -> {};

  SnapshotExchange(ControlService service, ControlChannel channel) {
    this.service = service;
    this.channel = channel;
  }

  /** Stores what every snapshot that the site of {@code store} requests is to omit. */
  public static void storeErasure(
      ControlStore store, SnapshotFilter filter, boolean acceptsEarlierVersion) {
    store.writeLocalState(
        JoinState.ERASURE_NAME,
        Erasure.newBuilder()
            .setSchemaVersion(filter.erasedVersion())
            .setClock(filter.erasedClock())
            .setAcceptsEarlierVersion(acceptsEarlierVersion)
            .build()
            .toByteArray());
  }

  /** Returns the exchange of a connection that a {@link ControlService} has opened. */
  public static SnapshotExchange of(Connection connection) {
    return ((ControlChannel) connection).getSnapshots();
  }

  CompletableFuture<Path> startDownload(Path file, TransferProgress progress) {
    return startDownload(file, progress, ManifestRequest.getDefaultInstance());
  }

  /** Like {@link ControlService#downloadSnapshot}, with the options in {@code manifestRequest}. */
  public CompletableFuture<Path> startDownload(
      Path file, TransferProgress progress, ManifestRequest manifestRequest) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    download =
        new SnapshotDownload(service.getEnvironment(), channel, this::sendRequest, file, progress);
    return download.startDownload(manifestRequest);
  }

  public boolean isConnected() {
    return failure == null;
  }

  /** Fails the running download with {@code cause}, unless all its chunks have arrived. */
  public void cancelDownload(RuntimeException cause) {
    if (download != null) {
      download.onConnectionLoss(cause);
    }
  }

  /** Passes the bytes of the changed rows to {@code receiver}, and completes after the last. */
  public CompletableFuture<Boolean> downloadChanges(
      ChangesRequest request, Consumer<ChangeBytes> receiver) {
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    changeReceiver = receiver;
    changeDownload = new CompletableFuture<>();
    sendRequest(SnapshotRequest.newBuilder().setChanges(request).build());
    return changeDownload;
  }

  /** Ends the download of changed rows, and releases the depot's file. */
  public void finishChanges(RuntimeException cause) {
    changeDownload.completeExceptionally(cause);
    sendRequest(SnapshotRequest.newBuilder().setIsFinished(true).build());
  }

  void onResponse(SnapshotResponse response) {
    if (changeDownload.isDone()) {
      if (download != null) {
        download.onResponse(response);
      } else if (!response.hasChanges()) {
        throw new MalformedDataException("received a snapshot frame without a request");
      }
    } else if (response.hasFailure()) {
      changeDownload.completeExceptionally(
          new SynclineException(PeerText.sanitizeText(response.getFailure())));
    } else if (response.hasChanges()) {
      changeReceiver.accept(response.getChanges());
      if (response.getChanges().getIsLast()) {
        changeDownload.complete(true);
      }
    }
  }

  void onRequest(SnapshotRequest request) {
    SnapshotServer server = service.getSnapshotServer();
    if (server == null) {
      String reason = service.getStore().getIdentity() + " has no snapshot to serve yet";
      sendResponse(SnapshotResponse.newBuilder().setFailure(reason).build());
      return;
    }
    if (upload == null) {
      upload = new SnapshotUpload(server, channel, this::sendResponse);
    }
    upload.onRequest(request);
  }

  void onWritable() {
    if (upload != null) {
      upload.sendChunks();
    }
  }

  void failTransfers(RuntimeException cause) {
    failure = cause;
    if (upload != null) {
      upload.releaseSnapshot();
    }
    changeDownload.completeExceptionally(cause);
    cancelDownload(cause);
  }

  private void sendRequest(SnapshotRequest request) {
    SnapshotRequest.Builder completed = request.toBuilder();
    if (request.hasManifest() || request.hasChanges()) {
      completed.setErasure(readErasure());
    }
    channel.sendControlFrame(ControlFrame.newBuilder().setSnapshotRequest(completed));
  }

  private Erasure readErasure() {
    try {
      return Erasure.parseFrom(service.getStore().readLocalState(JoinState.ERASURE_NAME));
    } catch (InvalidProtocolBufferException e) {
      throw new SynclineException("cannot parse " + JoinState.ERASURE_NAME + " in control.db", e);
    }
  }

  private void sendResponse(SnapshotResponse response) {
    channel.sendControlFrame(ControlFrame.newBuilder().setSnapshotResponse(response));
  }
}
