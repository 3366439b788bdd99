package io.syncline.sync.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.security.CertificateVerifier;
import io.syncline.sync.security.SiteCertificate;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** One TLS connection, from the attempt to the close. Confined to its event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 20_000;
  private static final long CLOSE_TIMEOUT_MILLIS = 10_000;
  private static final WriteBufferWaterMark SEND_QUEUE_BYTES =
      new WriteBufferWaterMark(32 << 10, 64 << 10);

  private final EventLoop eventLoop;
  private final Address remoteAddress;
  private final Function<NettyConnection, ConnectionHandler> handlerFactory;
  private final FrameDecoder decoder = new FrameDecoder();
  private final ByteCounter byteCounter = new ByteCounter();
  private @Nullable ConnectionHandler handler;
  private @Nullable Channel channel;
  private @Nullable SiteCertificate peerCertificate;
  private boolean isFlushScheduled;
  private boolean isClosed;

  /** Creates an outgoing connection, whose handler also learns of a failed attempt. */
  NettyConnection(EventLoop eventLoop, Address remoteAddress, ConnectionHandler handler) {
    this(eventLoop, remoteAddress, connection -> handler);
    this.handler = handler;
  }

  /** Creates an accepted connection, which gets its handler once the peer has authenticated. */
  NettyConnection(
      EventLoop eventLoop,
      Address remoteAddress,
      Function<NettyConnection, ConnectionHandler> handlerFactory) {
    this.eventLoop = eventLoop;
    this.remoteAddress = remoteAddress;
    this.handlerFactory = handlerFactory;
  }

  void attachChannel(Channel socket, SslContext context) {
    if (isClosed) {
      socket.close();
      return;
    }
    channel = socket;
    socket.config().setWriteBufferWaterMark(SEND_QUEUE_BYTES);
    SslHandler sslHandler = context.newHandler(socket.alloc());
    sslHandler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
    sslHandler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    // Closing a socket with unread input resets it, which can discard the last frames sent.
    sslHandler.setCloseNotifyReadTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
    socket.pipeline().addLast(byteCounter, sslHandler, this);
  }

  void addCloseListener(Runnable listener) {
    Objects.requireNonNull(channel).closeFuture().addListener(future -> listener.run());
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public SiteCertificate getPeerCertificate() {
    return Objects.requireNonNull(peerCertificate, "the connection is not open yet");
  }

  @Override
  public Address getRemoteAddress() {
    return remoteAddress;
  }

  @Override
  public void send(byte[] frame) {
    int length = FrameDecoder.checkLength(frame.length);
    if (isClosed) {
      return;
    }
    Channel socket = Objects.requireNonNull(channel, "the connection is not open yet");
    socket.write(socket.alloc().ioBuffer(Integer.BYTES).writeInt(length));
    socket.write(Unpooled.wrappedBuffer(frame));
    if (!isFlushScheduled) { // The frames of one task share TLS records and a system call.
      isFlushScheduled = true;
      eventLoop.execute(
          () -> {
            isFlushScheduled = false;
            socket.flush();
          });
    }
  }

  @Override
  public boolean isWritable() {
    return !isClosed && channel != null && channel.isWritable();
  }

  @Override
  public void setReadPaused(boolean isPaused) {
    if (!isClosed && channel != null) {
      channel.config().setAutoRead(!isPaused);
    }
  }

  @Override
  public long getSentByteCount() {
    return byteCounter.getSentByteCount();
  }

  @Override
  public long getReceivedByteCount() {
    return byteCounter.getReceivedByteCount();
  }

  @Override
  public void close() {
    closeConnection(null);
  }

  /** Closes because of a socket, TLS or framing failure. */
  void abortConnection(Throwable failure) {
    closeConnection(TransportFailures.describeFailure(remoteAddress, failure));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws GeneralSecurityException, SSLException {
    if (!(event instanceof SslHandshakeCompletionEvent completion) || isClosed) {
      return;
    }
    if (!completion.isSuccess()) {
      abortConnection(completion.cause());
      return;
    }
    SslHandler sslHandler = context.pipeline().get(SslHandler.class);
    peerCertificate =
        CertificateVerifier.parseCertificate(
            (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0]);
    handler = handlerFactory.apply(this);
    callHandler(target -> target.onOpen(this));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
    while (!isClosed && input.isReadable()) {
      byte[] frame = decoder.readFrame(input);
      if (frame != null) {
        callHandler(target -> target.onFrame(frame));
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    eventLoop.execute(
        () -> {
          if (isWritable() && peerCertificate != null) {
            callHandler(ConnectionHandler::onWritable);
          }
        });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    TransportException truncation = decoder.findTruncation();
    if (truncation == null) {
      close();
    } else {
      LoggerFactory.getLogger(NettyConnection.class)
          .info("{}: {}", remoteAddress, truncation.getMessage());
      abortConnection(truncation);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    abortConnection(failure);
  }

  private void callHandler(Consumer<ConnectionHandler> call) {
    try {
      call.accept(Objects.requireNonNull(handler));
    } catch (RuntimeException e) {
      closeConnection(e);
    }
  }

  private void closeConnection(@Nullable RuntimeException failure) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    if (channel != null && peerCertificate == null && handler == null && channel.isActive()) {
      // Bypasses the TLS shutdown, which would hold an unauthenticated peer's descriptor.
      channel.flush().pipeline().firstContext().close();
    } else if (channel != null) {
      channel.config().setAutoRead(true);
      channel.flush().close();
    }
    ConnectionHandler target = handler;
    if (target != null) {
      eventLoop.execute(() -> target.onClose(failure));
    } else if (failure != null && byteCounter.getReceivedByteCount() > 0) {
      RejectionLog.logRejection(failure);
    }
  }
}
