package io.syncline.sync.connection;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.sync.control.ControlProto.ControlFrame;
import io.syncline.sync.control.ControlProto.NameBlocks;
import io.syncline.sync.control.ControlProto.Summary;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.control.Messages;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.SiteCertificate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection, shared by control and by the caller's handler. Frames are processed strictly in
 * order: while the peer is being authorized or its records are being stored, reading pauses and
 * later frames wait. That also bounds what a peer can queue.
 */
final class ControlChannel implements Connection, ConnectionHandler {

  private final ControlService service;
  private final RecordExchange exchange;
  private final VoteExchange votes;
  private final SnapshotExchange snapshots;
  private final IdleTimeout idleTimeout;
  private final Queue<byte[]> waitingFrames = new ArrayDeque<>();

  /** Null on an outgoing connection. */
  private final @Nullable Supplier<ConnectionHandler> handlerFactory;

  private @Nullable ConnectionHandler handler;
  private @Nullable Connection connection;
  private @Nullable RuntimeException failure;
  private boolean isAuthorized;
  private boolean isBusy;
  private boolean isPausedByHandler;
  private boolean isClosing;
  private boolean isTransportClosed;
  private boolean isFinished;

  private ControlChannel(
      ControlService service,
      @Nullable ConnectionHandler handler,
      @Nullable Supplier<ConnectionHandler> handlerFactory) {
    this.service = service;
    this.handler = handler;
    this.handlerFactory = handlerFactory;
    this.exchange = new RecordExchange(service, this);
    this.votes = new VoteExchange(service, this);
    this.snapshots = new SnapshotExchange(service, this);
    this.idleTimeout =
        new IdleTimeout(service.getEnvironment().getEventLoop(), this, handlerFactory != null);
  }

  static ControlChannel createOutgoing(
      ControlService service, @Nullable ConnectionHandler handler) {
    return new ControlChannel(service, handler, null);
  }

  static ControlChannel createIncoming(
      ControlService service, Supplier<ConnectionHandler> handlerFactory) {
    return new ControlChannel(service, null, handlerFactory);
  }

  void attachConnection(Connection transportConnection) {
    connection = transportConnection;
  }

  boolean isAuthorized() {
    return isAuthorized;
  }

  boolean isBusy() {
    return isBusy;
  }

  RecordExchange getExchange() {
    return exchange;
  }

  VoteExchange getVotes() {
    return votes;
  }

  SnapshotExchange getSnapshots() {
    return snapshots;
  }

  void sendControlFrame(ControlFrame.Builder frame) {
    send(Messages.encodeFrame(frame.build()));
  }

  /** Holds later frames back until {@code task} has completed and its result is consumed. */
  <T> void awaitTask(CompletableFuture<T> task, Consumer<T> onSuccess) {
    setBusy(true);
    Futures.handleOutcome(
        task,
        result -> {
          if (!isClosing) {
            onSuccess.accept(result);
          }
          resumeFrames();
        },
        cause -> {
          abortChannel(cause);
          resumeFrames();
        });
  }

  /** Closes because of {@code cause}, which the peer and the handler both learn. */
  void abortChannel(RuntimeException cause) {
    if (!isClosing) {
      ControlFrame.Builder frame =
          ControlFrame.newBuilder().setRefusal(String.valueOf(cause.getMessage()));
      RevokedSiteRefusal.findRefusal(service.getStore().getView(), getPeer())
          .ifPresent(refusal -> frame.setRevocation(refusal.revocation()));
      sendControlFrame(frame);

      closeWithFailure(cause);
    }
  }

  void onViewChange(FleetView view) {
    if (!isAuthorized || isClosing) {
      return;
    }
    Optional<RevokedSiteRefusal> refusal = RevokedSiteRefusal.findRefusal(view, getPeer());
    if (refusal.isPresent()) {
      abortChannel(createRefusal(refusal.get().describeCause()));
      service.recordRevokedContact(getPeer().siteId());
    } else if (view.isNameRevoked(getPeerCertificate())) {
      abortChannel(createRefusal(PeerAuthorizer.describeNameRevocation(getPeer())));
    } else {
      exchange.forwardRecords(view);
    }
  }

  @Override
  public void onOpen(Connection transportConnection) {
    connection = transportConnection;
    if (isClosing) {
      transportConnection.close();
      return;
    }
    SiteCertificate certificate = getPeerCertificate();
    awaitTask(
        service.submitTask(
            () -> PeerAuthorizer.authorizePeer(certificate, handlerFactory == null, service)),
        this::startChannel);
  }

  @Override
  public void onFrame(byte[] frame) {
    waitingFrames.add(frame);
    processFrames();
  }

  @Override
  public void onWritable() {
    if (isAuthorized && !isClosing) {
      exchange.sendPendingRecords();
      snapshots.onWritable();
      if (handler != null) {
        handler.onWritable();
      }
    }
  }

  @Override
  public void onClose(@Nullable RuntimeException transportFailure) {
    isTransportClosed = true;
    if (failure == null) {
      failure = transportFailure;
    }
    processFrames();
  }

  @Override
  public SiteCertificate getPeerCertificate() {
    return getConnection().getPeerCertificate();
  }

  @Override
  public Address getRemoteAddress() {
    return getConnection().getRemoteAddress();
  }

  @Override
  public void send(byte[] frame) {
    getConnection().send(frame);
  }

  @Override
  public boolean isWritable() {
    return getConnection().isWritable();
  }

  @Override
  public void setReadPaused(boolean isPaused) {
    isPausedByHandler = isPaused;
    setBusy(isBusy);
  }

  @Override
  public long getSentByteCount() {
    return getConnection().getSentByteCount();
  }

  @Override
  public long getReceivedByteCount() {
    return getConnection().getReceivedByteCount();
  }

  @Override
  public void close() {
    isClosing = true;
    waitingFrames.clear();
    if (connection != null) {
      connection.close();
    }
  }

  private void startChannel(Summary roleFields) {
    isAuthorized = true;
    exchange.sendSummary(roleFields);
    if (handler != null) {
      handler.onOpen(this);
    } else {
      idleTimeout.scheduleCheck();
    }
    onViewChange(service.getView()); // A revocation can have arrived since the worker's check.
  }

  private void resumeFrames() {
    setBusy(false);
    processFrames();
  }

  private void setBusy(boolean isNowBusy) {
    isBusy = isNowBusy;
    getConnection().setReadPaused(isBusy || isPausedByHandler);
  }

  private void processFrames() {
    while (!isBusy && !isClosing && !waitingFrames.isEmpty()) {
      byte[] frame = waitingFrames.remove();
      try {
        if (Messages.isControlFrame(frame)) {
          dispatchControlFrame(frame);
        } else {
          deliverFrame(frame);
        }
      } catch (RuntimeException e) {
        closeWithFailure(e);
      }
    }
    if (isTransportClosed && !isBusy && !isFinished) {
      finishChannel();
    }
  }

  private void deliverFrame(byte[] frame) {
    if (handler == null && handlerFactory != null) {
      idleTimeout.cancelCheck();
      handler = handlerFactory.get();
      handler.onOpen(this);
    }
    if (handler != null && !isClosing) {
      handler.onFrame(frame);
    }
  }

  private void dispatchControlFrame(byte[] encoded) {
    try {
      ControlFrame frame = Messages.decodeFrame(encoded);
      switch (frame.getKindCase()) {
        case SUMMARY -> exchange.onSummary(frame.getSummary());
        case BUCKET_DIGESTS -> exchange.onBucketDigests(frame.getBucketDigests());
        case RECORD_IDS -> exchange.onRecordIds(frame.getRecordIds());
        case RECORDS -> exchange.onRecords(frame.getRecords());
        case NAME_BLOCKS -> onNameBlocks(frame.getNameBlocks());
        case IS_STORED -> exchange.onAcknowledgement();
        case BALLOT -> votes.onBallot(frame.getBallot());
        case VOTE -> votes.onVote(frame.getVote());
        case SNAPSHOT_REQUEST -> snapshots.onRequest(frame.getSnapshotRequest());
        case SNAPSHOT_RESPONSE -> snapshots.onResponse(frame.getSnapshotResponse());
        case REFUSAL -> onRefusal(frame);
        case KIND_NOT_SET -> {
          if (!exchange.getPeerVersion().isNewer()) {
            throw new MalformedDataException("unknown kind of control frame");
          }
        }
      }
    } catch (RuntimeException e) {
      abortChannel(e);
    }
  }

  private void onNameBlocks(NameBlocks blocks) {
    if (!getPeer().role().isDepot()) {
      throw createRefusal(getPeer() + " cannot send names; only a depot can");
    }
    awaitTask(
        service.submitTask(
            () -> {
              service.getStore().getDeviceNames().storeBlocks(blocks);
              return true;
            }),
        unused -> {});
  }

  private void onRefusal(ControlFrame frame) {
    TransportException refusal =
        createRefusal(
            getRemoteAddress()
                + " refused the connection: "
                + PeerText.sanitizeText(frame.getRefusal()));
    if (frame.hasRevocation()) {
      awaitTask(
          service.submitTask(() -> service.getStore().addRecords(List.of(frame.getRevocation()))),
          unused -> closeWithFailure(refusal));
    } else {
      closeWithFailure(refusal);
    }
  }

  void closeWithFailure(RuntimeException cause) {
    if (!isClosing) {
      failure = cause;
      close();
    }
  }

  private void finishChannel() {
    isFinished = true;
    isClosing = true;
    idleTimeout.cancelCheck();
    service.removeChannel(this);
    RuntimeException cause =
        failure != null
            ? failure
            : new TransportException(
                Reason.UNREACHABLE, getRemoteAddress() + " closed the connection");
    try {
      if (handler != null) {
        handler.onClose(failure);
      } else if (handlerFactory != null && !TransportException.isUnreachable(cause)) {
        service.logFailure("serve " + getPeer(), cause);
      }
    } finally {
      exchange.failWaiters(cause);
      votes.failWaiters(cause);
      snapshots.failTransfers(cause);
    }
  }

  private static TransportException createRefusal(String message) {
    return new TransportException(Reason.UNAUTHORIZED, message);
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection);
  }
}
