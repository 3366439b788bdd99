package io.syncline.sync.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.connection.PeerVersion;
import io.syncline.sync.protocol.wire.Message;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.SiteIdentity;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries {@link Message}s, with heartbeats and bounded memory in both
 * directions. Every failure of a callback or of awaited work closes this link only.
 */
public final class Link implements ConnectionHandler {
  /** A peer that provokes replies without reading them is disconnected at this backlog. */
  private static final long MAX_UNSENT_CONTROL_BYTES = 4 << 20;

  /** What a message costs in memory beyond its bytes, so that tiny ones are bounded too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** The traffic of one tick, with TLS, up to which a link counts as carrying only heartbeats. */
  private static final int MAX_HEARTBEAT_BYTES = 256;

  private static final int MAX_IDLE_HANDSHAKE_HEARTBEAT_COUNT = 60;

  private static final int MAX_LINGERING_HEARTBEAT_COUNT = 3;
  private static final long MAX_DRIFT_MILLIS_PER_HEARTBEAT = 1;

  private final TrafficCounters counters;
  private final long maxPendingByteCount;
  private final Deque<Message> heldMessages = new ArrayDeque<>();
  private final HeartbeatPacer pacer = new HeartbeatPacer();
  private Clock clock;
  private long peerLeadMillis;

  /** The greatest recent lead of a heartbeat. It decays only as fast as clocks drift. */
  private long maxLeadMillis;

  private long heartbeatSendMillis;
  private Listener listener;
  private @Nullable Connection connection;
  private boolean isOpen;
  private boolean isClosed;
  private boolean isSuspended;
  private boolean canLinger;
  private boolean isLingering;
  private int lingeringHeartbeatCount;
  private boolean hasNewFrame;
  private boolean isReceivingFrame;

  private long pendingByteCount;
  private long unsentControlByteCount;
  private long lastReceivedByteCount;
  private long lastFrameNanos;
  private int silentHeartbeatCount;
  private long lastTrafficByteCount;
  private int idleHeartbeatCount;

  /** Receives a link's events. */
  public interface Listener {
    default void onOpen() {}

    void onMessage(Message message);

    default void onWritable() {}

    /** Called once per heartbeat period. */
    default void onHeartbeat() {}

    /** Called once and last. The failure is null if either side closed the link in order. */
    void onClose(@Nullable RuntimeException failure);
  }

  /** Reading pauses while more than {@code maxPendingByteCount} received bytes are unprocessed. */
  public Link(Clock clock, TrafficCounters counters, long maxPendingByteCount, Listener listener) {
    this.clock = clock;
    this.counters = counters;
    this.maxPendingByteCount = maxPendingByteCount;
    this.listener = listener;
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Remembers a connection attempt, so that {@link #close} can abandon it. */
  public void setConnection(Connection attempt) {
    connection = attempt;
  }

  public Connection getConnection() {
    return Objects.requireNonNull(connection);
  }

  public SiteIdentity getPeer() {
    return getConnection().getPeer();
  }

  /** Valid once a message has arrived. */
  public PeerVersion getPeerVersion() {
    return ControlService.getPeerVersion(getConnection());
  }

  public boolean isOpen() {
    return isOpen;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public boolean isWritable() {
    return isOpen && getConnection().isWritable();
  }

  /** Returns whether received messages still wait for this node's storage. */
  public boolean hasPendingInput() {
    return pendingByteCount > 0;
  }

  public void send(Message.Builder message) {
    if (isOpen) {
      byte[] frame = message.build().toByteArray();
      counters.controlByteCount += frame.length;
      unsentControlByteCount = isWritable() ? 0 : unsentControlByteCount + frame.length;
      if (!HeartbeatPacer.isPeriodic(message.getBodyCase())) {
        pacer.recordTraffic();
      }
      sendFrame(frame);
    }
  }

  /** Sends an encoded message whose sender limits what it has in flight. */
  public void sendBulkFrame(byte[] frame) {
    pacer.recordTraffic();
    sendFrame(frame);
  }

  private void sendFrame(byte[] frame) {
    if (isOpen) {
      counters.sentByteCount += frame.length;

      getConnection().send(frame);
    }
  }

  /** Passes the result of {@code work} to {@code action}, unless the link has closed by then. */
  public <T> void continueWith(CompletableFuture<T> work, Consumer<T> action) {
    Futures.handleOutcome(
        work,
        result -> {
          if (!isClosed) {
            action.accept(result);
          }
        },
        this::closeWithFailure);
  }

  /** Like {@link #continueWith}, and counts {@code message} as unprocessed until then. */
  public <T> void processMessage(Message message, CompletableFuture<T> work, Consumer<T> action) {
    processMessages(List.of(message), work, action);
  }

  public <T> void processMessages(
      List<Message> messages, CompletableFuture<T> work, Consumer<T> action) {
    long byteCount = messages.stream().mapToLong(Link::estimateMemory).sum();
    addPendingBytes(byteCount);
    continueWith(
        work,
        result -> {
          addPendingBytes(-byteCount);
          action.accept(result);
        });
  }

  /** Like {@link #continueWith}, and delivers no message until {@code action} has run. */
  public <T> void suspendUntil(CompletableFuture<T> work, Consumer<T> action) {
    isSuspended = true;
    continueWith(
        work,
        result -> {
          isSuspended = false;
          action.accept(result);
          deliverHeldMessages();
        });
  }

  /**
   * Sends a heartbeat, and fails the link after {@code maxSilentHeartbeatCount} calls without a
   * received byte. Counting calls keeps a pause of this process from blaming the peer.
   */
  public void runHeartbeat(int maxSilentHeartbeatCount) {
    long receivedByteCount = isOpen ? getConnection().getReceivedByteCount() : 0;
    countIdleHeartbeats();
    boolean isSilent =
        receivedByteCount == lastReceivedByteCount
            && !isReadPaused()
            && !pacer.tryConsumePeerOmission();
    isReceivingFrame =
        !hasNewFrame && receivedByteCount - lastReceivedByteCount > MAX_HEARTBEAT_BYTES;
    hasNewFrame = false;
    lastReceivedByteCount = receivedByteCount;
    silentHeartbeatCount = isSilent ? silentHeartbeatCount + 1 : 0;
    if (silentHeartbeatCount >= maxSilentHeartbeatCount) {
      closeWithFailure(
          createUnreachableError(Text.format("no answer for %d heartbeats", silentHeartbeatCount)));
    } else if (isWritable()) {
      Optional.ofNullable(pacer.createHeartbeat(clock.getEpochMillis())).ifPresent(this::send);
    }

    if (!isClosed) {
      runCallback(listener::onHeartbeat);
    }
  }

  /** Sets whether a device lets both sides omit heartbeats while the link has no other traffic. */
  public void setIdleRequested(boolean isRequested) {
    pacer.setIdleRequested(isRequested);
  }

  /** Returns whether bytes arrived between the last two heartbeats, but completed no frame. */
  public boolean isReceivingFrame() {
    return isReceivingFrame;
  }

  /** Returns whether no byte arrived between the last two heartbeats, although one was due. */
  public boolean isSilent() {
    return silentHeartbeatCount > 0;
  }

  /**
   * Fails a silent link {@code timeoutMillis} after its last frame, which precedes the next tick.
   */
  public void scheduleSilenceTimeout(EventLoop eventLoop, long timeoutMillis) {
    long remainingMillis =
        timeoutMillis - TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - lastFrameNanos);
    if (isOpen && isSilent() && remainingMillis >= 0) {
      long byteCount = lastReceivedByteCount;
      eventLoop.schedule(
          remainingMillis,
          () -> {
            if (isOpen && getConnection().getReceivedByteCount() == byteCount) {
              closeWithFailure(
                  createUnreachableError(Text.format("no answer for %d ms", timeoutMillis)));
            }
          });
    }
  }

  /** Replaces the clock that heartbeats report and are compared with. */
  public void setClock(Clock newClock) {
    clock = newClock;
  }

  /** Returns the peer's time minus this site's. A delayed heartbeat lowers it only slightly. */
  public long getPeerLeadMillis() {
    return peerLeadMillis;
  }

  /** Takes the result of the handshake's clock check. */
  public void setPeerLeadMillis(long leadMillis) {
    peerLeadMillis = leadMillis;
    maxLeadMillis = leadMillis;
  }

  /** Returns the time since the peer sent the last received heartbeat, including queueing delay. */
  public long getHeartbeatAgeMillis() {
    return clock.getEpochMillis() - heartbeatSendMillis;
  }

  /** Throws if a handshake has long carried nothing but heartbeats. Call it on each tick. */
  public void checkHandshakeProgress() {
    if (idleHeartbeatCount > MAX_IDLE_HANDSHAKE_HEARTBEAT_COUNT) {
      throw createUnreachableError(
          Text.format("the handshake made no progress for %d heartbeats", idleHeartbeatCount));
    }
  }

  public static TransportException createUnreachableError(String cause) {
    return new TransportException(TransportException.Reason.UNREACHABLE, cause);
  }

  /** Returns {@code failure}, or for an orderly close a failure that says so. */
  public static RuntimeException describeClose(@Nullable RuntimeException failure) {
    return failure != null ? failure : createUnreachableError("the connection was closed");
  }

  /** Sends {@code refusal} and closes. */
  public void refusePeer(Refusal.Builder refusal) {
    send(Message.newBuilder().setRefusal(refusal));
    close();
  }

  /** Closes the link, after telling the peer why if the cause is not the network. */
  public void closeWithFailure(RuntimeException failure) {
    if (!(failure instanceof TransportException || failure instanceof PeerBusyException)) {
      send(Message.newBuilder().setRefusal(Handshakes.describeFailure(failure)));
      isLingering = canLinger && isOpen;
    }
    onClose(failure);
  }

  public void close() {
    onClose(null);
  }

  /**
   * Makes {@link #closeWithFailure} discard input instead of closing the connection, which with
   * unread input would reset it and lose the refusal. The owner later calls {@link
   * #tryFinishLingering}.
   */
  public void enableLingering() {
    canLinger = true;
  }

  /**
   * Call it on each heartbeat. Closes the connection of a closed link once the peer has had time to
   * read the refusal, and returns whether it is closed.
   */
  public boolean tryFinishLingering() {
    if (!isClosed || (isLingering && ++lingeringHeartbeatCount <= MAX_LINGERING_HEARTBEAT_COUNT)) {
      return false;
    }
    closeConnection();
    return true;
  }

  private void closeConnection() {
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    if (isClosed) {
      opened.close();
    } else {
      isOpen = true;
      runCallback(listener::onOpen);
    }
  }

  @Override
  public void onFrame(byte[] frame) {
    if (!isClosed) {
      counters.receivedByteCount += frame.length;
      hasNewFrame = true;
      lastFrameNanos = clock.getMonotonicNanos();
      runCallback(() -> receiveMessage(parseMessage(frame)));
    }
  }

  @Override
  public void onWritable() {
    if (!isClosed) {
      runCallback(listener::onWritable);
    }
  }

  @Override
  public void onClose(@Nullable RuntimeException failure) {
    if (!isClosed) {
      isClosed = true;
      isOpen = false;
      heldMessages.clear();
      if (isLingering) {
        getConnection().setReadPaused(false);
      } else {
        closeConnection();
      }
      listener.onClose(failure);
    }
  }

  private void countIdleHeartbeats() {
    long byteCount =
        isOpen ? getConnection().getReceivedByteCount() + getConnection().getSentByteCount() : 0;
    idleHeartbeatCount =
        byteCount - lastTrafficByteCount > MAX_HEARTBEAT_BYTES ? 0 : idleHeartbeatCount + 1;
    lastTrafficByteCount = byteCount;
  }

  private void receiveMessage(Message message) {
    if (unsentControlByteCount > MAX_UNSENT_CONTROL_BYTES) {
      throw createUnreachableError("the peer sends requests and does not read the replies");
    }
    if (message.getBodyCase() == Message.BodyCase.BODY_NOT_SET && getPeerVersion().isNewer()) {
      return;
    }
    if (!HeartbeatPacer.isPeriodic(message.getBodyCase())) {
      pacer.recordTraffic();
    }
    if (message.hasHeartbeatMillis()) {
      pacer.recordPeerHeartbeat(message.getIsIdle());
      checkPeerClock(message.getHeartbeatMillis());
    } else if (isSuspended && !message.hasRefusal()) {
      heldMessages.add(message);
      addPendingBytes(estimateMemory(message));
    } else {
      listener.onMessage(message);
    }
  }

  /** Only a lead is conclusive: a time that is behind may have waited in a queue. */
  private void checkPeerClock(long peerMillis) {
    long leadMillis = ClockComparison.checkEpochMillis(peerMillis) - clock.getEpochMillis();
    peerLeadMillis = Math.max(leadMillis, peerLeadMillis - ClockSample.MIN_STEP_MILLIS);
    maxLeadMillis = Math.max(leadMillis, maxLeadMillis - MAX_DRIFT_MILLIS_PER_HEARTBEAT);
    heartbeatSendMillis = peerMillis - maxLeadMillis;
    if (peerMillis > clock.getEpochMillis() + Clock.MAX_SKEW_MILLIS) {
      throw createUnreachableError("the peer's clock is more than five minutes ahead");
    }
  }

  private void deliverHeldMessages() {
    while (!isSuspended && !heldMessages.isEmpty()) {
      Message message = heldMessages.remove();
      listener.onMessage(message);
      addPendingBytes(-estimateMemory(message));
    }
  }

  private void addPendingBytes(long byteCount) {
    boolean wasPaused = isReadPaused();
    pendingByteCount += byteCount;
    if (isOpen && isReadPaused() != wasPaused) {
      getConnection().setReadPaused(!wasPaused);
    }
  }

  private boolean isReadPaused() {
    return pendingByteCount > maxPendingByteCount;
  }

  private void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException e) {
      closeWithFailure(e);
    }
  }

  private static long estimateMemory(Message message) {
    return (long) message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
  }

  private static Message parseMessage(byte[] frame) {
    try {
      // Ranges and fragments refer to the frame instead of copying it.
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(frame).newCodedInput();
      input.enableAliasing(true);
      return Message.parser().parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new ProtocolException(
          Text.format("a frame of %d bytes is not a valid message", frame.length), e);
    }
  }
}
