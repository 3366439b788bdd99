package io.syncline.sim.simulation.runtime;

import static io.syncline.sync.runtime.TransportException.Reason.UNREACHABLE;
import static java.util.Objects.requireNonNull;

import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.SiteCertificate;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of an ordered, reliable connection with TCP's failure modes: a blocked link holds frames
 * and acknowledgements back, and a reset loses a suffix of the frames.
 */
final class SimulatedConnection implements Connection {
  /** A length prefix and one TLS record's header and tag. */
  private static final int FRAME_OVERHEAD_BYTES = 26;

  /** Marks an orderly close in the inbound queue. Real frames are never empty. */
  private static final byte[] END_OF_STREAM = new byte[0];

  private final SimulatedEnvironment environment;
  private final SimulatedNetwork network;
  private final Address remoteAddress;
  private final Supplier<ConnectionHandler> handlerFactory;
  private final Consumer<SimulatedConnection> closeListener;

  /** Frames whose latency has passed and that a blocked link or a paused reader holds back. */
  private final Queue<byte[]> inboundFrames = new ArrayDeque<>();

  private @Nullable ConnectionHandler handler;
  private @Nullable SimulatedConnection peer;
  private @Nullable SiteCertificate peerCertificate;
  private boolean isClosed;
  private boolean isReadPaused;
  private long transmissionEndMicros;
  private long lastArrivalMicros;
  private long sentByteCount;
  private long receivedByteCount;
  private long acknowledgedByteCount;
  private boolean isWritable = true;

  SimulatedConnection(
      SimulatedEnvironment environment,
      SimulatedNetwork network,
      Address remoteAddress,
      Supplier<ConnectionHandler> handlerFactory,
      Consumer<SimulatedConnection> closeListener) {
    this.environment = environment;
    this.network = network;
    this.remoteAddress = remoteAddress;
    this.handlerFactory = handlerFactory;
    this.closeListener = closeListener;
    network.addConnection(this);
  }

  @Override
  public SiteCertificate getPeerCertificate() {
    return requireNonNull(peerCertificate, "the connection is not open");
  }

  @Override
  public Address getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public void send(byte[] frame) {
    if (frame.length == 0 || frame.length > Transport.MAX_FRAME_BYTES) {
      throw new IllegalArgumentException("invalid frame length " + frame.length);
    }
    if (!isClosed) {
      sentByteCount += frame.length + FRAME_OVERHEAD_BYTES;
      isWritable &= sentByteCount - acknowledgedByteCount < network.getSettings().sendBufferBytes();
      transmitFrame(network.copyFrame(getHostName(), remoteAddress.host(), frame));
    }
  }

  @Override
  public boolean isWritable() {
    return isWritable && !isClosed;
  }

  @Override
  public void setReadPaused(boolean isPaused) {
    isReadPaused = isPaused;
    if (!isPaused && !inboundFrames.isEmpty()) {
      environment.getEventLoop().execute(this::readFrames);
    }
  }

  @Override
  public long getSentByteCount() {
    return sentByteCount;
  }

  @Override
  public long getReceivedByteCount() {
    return receivedByteCount;
  }

  @Override
  public void close() {
    closeInOrder(null);
  }

  String getHostName() {
    return environment.getHost().getName();
  }

  boolean isClosed() {
    return isClosed;
  }

  void open(SimulatedConnection remoteEnd, SiteCertificate remoteCertificate) {
    peer = remoteEnd;
    peerCertificate = remoteCertificate;
    environment.getEventLoop().execute(() -> callHandler(target -> target.onOpen(this)));
  }

  void scheduleConnectTimeout(long timeoutMillis) {
    environment
        .getEventLoop()
        .schedule(
            timeoutMillis,
            () -> {
              if (peer == null) {
                fail(new TransportException(UNREACHABLE, remoteAddress + " did not answer"));
              }
            });
  }

  /** Closes this end only. The peer is reset when its next frame arrives. */
  void fail(@Nullable RuntimeException failure) {
    if (!isClosed) {
      release();
      environment.getEventLoop().execute(() -> getHandler().onClose(failure));
    }
  }

  /** Closes this end at once, without sending the end of the stream. */
  void abandon(boolean notifiesPeer) {
    failWithReset();
    if (notifiesPeer) {
      sendReset();
    }
  }

  /** Retries what a blocked link held back. */
  void resumeDelivery() {
    environment.getEventLoop().execute(this::readFrames);
  }

  private void closeInOrder(@Nullable RuntimeException failure) {
    if (!isClosed && peer != null) {
      transmitFrame(END_OF_STREAM);
    }
    fail(failure);
  }

  private void transmitFrame(byte[] frame) {
    SimulatedConnection receiver = requireNonNull(peer, "the connection is not open");
    long nowMicros = network.getScheduler().getTimeMicros();
    transmissionEndMicros =
        Math.max(nowMicros, transmissionEndMicros)
            + frame.length * 1_000_000L / network.getBytesPerSecond(remoteAddress.host());
    lastArrivalMicros =
        Math.max(lastArrivalMicros, transmissionEndMicros + network.drawLatencyMicros());
    network
        .getScheduler()
        .scheduleAfterMicros(lastArrivalMicros - nowMicros, () -> receiver.receiveFrame(frame));
  }

  private void receiveFrame(byte[] frame) {
    if (!isClosed) {
      inboundFrames.add(frame);
      environment.getEventLoop().execute(this::readFrames);
    } else if (frame.length > 0) {
      sendReset();
    }
  }

  private void readFrames() {
    while (!isClosed
        && !isReadPaused
        && !inboundFrames.isEmpty()
        && network.isLinkOpen(remoteAddress.host(), getHostName())) {
      byte[] frame = inboundFrames.remove();
      if (frame.length == 0) {
        fail(null);
      } else {
        receivedByteCount += frame.length + FRAME_OVERHEAD_BYTES;
        network.recordFrame(remoteAddress.host(), getHostName(), frame);
        callHandler(target -> target.onFrame(frame));
      }
    }
    if (peer != null && network.isLinkOpen(getHostName(), remoteAddress.host())) {
      peer.acknowledgeBytes(receivedByteCount);
    }
  }

  private void acknowledgeBytes(long byteCount) {
    acknowledgedByteCount = byteCount;
    if (!isWritable && sentByteCount - byteCount <= network.getSettings().sendBufferBytes() / 2) {
      isWritable = true;
      environment.getEventLoop().execute(() -> callHandler(ConnectionHandler::onWritable));
    }
  }

  /** The reset follows the frames in flight, and is lost if the link is blocked. */
  private void sendReset() {
    SimulatedConnection receiver = peer;
    if (receiver != null && network.isLinkOpen(getHostName(), remoteAddress.host())) {
      long delayMicros = lastArrivalMicros - network.getScheduler().getTimeMicros();
      network
          .getScheduler()
          .scheduleAfterMicros(
              Math.max(0, delayMicros) + network.drawLatencyMicros(), receiver::failWithReset);
    }
  }

  private void failWithReset() {
    fail(new TransportException(UNREACHABLE, "connection to " + remoteAddress + " was reset"));
  }

  private void release() {
    isClosed = true;
    inboundFrames.clear();
    network.removeConnection(this);
    closeListener.accept(this);
  }

  private void callHandler(Consumer<ConnectionHandler> callback) {
    if (isClosed) {
      return;
    }
    try {
      callback.accept(getHandler());
    } catch (RuntimeException failure) {
      network.recordHandlerFailure(failure);
      closeInOrder(failure);
    }
  }

  private ConnectionHandler getHandler() {
    if (handler == null) {
      handler = handlerFactory.get();
    }
    return handler;
  }
}
