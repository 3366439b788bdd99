package io.syncline.sync.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.security.Credentials;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** TCP with TLS 1.3 and client certificates, on one Netty event loop. */
final class NettyTransport implements Transport {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final int ACCEPT_BACKLOG = 4096;
  private static final WriteBufferWaterMark SEND_QUEUE_BYTES =
      new WriteBufferWaterMark(32 << 10, 64 << 10);

  private final io.netty.channel.EventLoop nettyLoop;
  private final EventLoop eventLoop;
  private final ConnectionLimits limits;
  private final TlsContexts clientContexts = new TlsContexts(false);
  private final TlsContexts serverContexts = new TlsContexts(true);

  /** Resolves names and loads keys. Its tasks run concurrently, since a lookup can hang. */
  private final Worker setupWorker;

  NettyTransport(io.netty.channel.EventLoop nettyLoop, Executor pool, ConnectionLimits limits) {
    this.nettyLoop = nettyLoop;
    this.eventLoop = new NettyEventLoop(nettyLoop);
    this.limits = limits;
    this.setupWorker = new Worker(pool, eventLoop);
  }

  @Override
  public Connection connect(Credentials credentials, Address address, ConnectionHandler handler) {
    NettyConnection connection = new NettyConnection(eventLoop, address, handler);
    setupWorker.submit(
        () -> prepareEndpoint(address, clientContexts, credentials),
        endpoint -> openSocket(endpoint, connection),
        connection::abortConnection);
    return connection;
  }

  @Override
  public CompletableFuture<Listener> listen(
      Supplier<Credentials> credentials,
      Address address,
      Supplier<ConnectionHandler> handlerFactory) {
    CompletableFuture<Listener> result = new CompletableFuture<>();
    ConnectionAdmission admission = new ConnectionAdmission(limits);
    Credentials initialCredentials = credentials.get();
    Consumer<Channel> acceptor =
        socket -> acceptSocket(socket, credentials.get(), admission, handlerFactory);
    setupWorker.submit(
        () -> prepareEndpoint(address, serverContexts, initialCredentials),
        endpoint -> bindSocket(address, endpoint, acceptor, result),
        failure -> result.completeExceptionally(describeListenFailure(address, failure)));
    return result;
  }

  private static Endpoint prepareEndpoint(
      Address address, TlsContexts contexts, Credentials credentials) {
    try {
      InetAddress host = InetAddress.getByName(address.host());
      return new Endpoint(
          new InetSocketAddress(host, address.port()), contexts.getContext(credentials));
    } catch (UnknownHostException e) {
      throw new SynclineException("the host name does not resolve", e);
    }
  }

  private void openSocket(Endpoint endpoint, NettyConnection connection) {
    if (connection.isClosed()) {
      return;
    }
    new Bootstrap()
        .group(nettyLoop)
        .channelFactory(NioSocketChannel::new)
        .disableResolver()
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(createInitializer(socket -> connection.attachChannel(socket, endpoint.context())))
        .connect(endpoint.socketAddress())
        .addListener(
            future -> {
              if (!future.isSuccess()) {
                connection.abortConnection(future.cause());
              }
            });
  }

  private void bindSocket(
      Address address,
      Endpoint endpoint,
      Consumer<Channel> acceptor,
      CompletableFuture<Listener> result) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(nettyLoop)
            .channelFactory(NioServerSocketChannel::new)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childHandler(createInitializer(acceptor))
            .bind(endpoint.socketAddress());
    binding.addListener(
        future -> {
          if (future.isSuccess()) {
            int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
            result.complete(new BoundSocket(new Address(address.host(), port), binding.channel()));
          } else {
            result.completeExceptionally(describeListenFailure(address, future.cause()));
          }
        });
  }

  private void acceptSocket(
      Channel socket,
      Credentials credentials,
      ConnectionAdmission admission,
      Supplier<ConnectionHandler> handlerFactory) {
    InetSocketAddress remote = (InetSocketAddress) socket.remoteAddress();
    NettyConnection connection =
        new NettyConnection(
            eventLoop,
            new Address(remote.getHostString(), remote.getPort()),
            authenticated -> {
              admission.admitPeer(authenticated);
              return handlerFactory.get();
            });
    connection.attachChannel(socket, serverContexts.getContext(credentials));
    admission.admitHandshake(connection);
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> attachment) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel socket) {
        socket.config().setWriteBufferWaterMark(SEND_QUEUE_BYTES);
        attachment.accept(socket);
      }
    };
  }

  private static SynclineException describeListenFailure(Address address, Throwable failure) {
    return new SynclineException(
        Text.format(
            "cannot listen on %s: %s; choose another address or stop the process that uses it",
            address, failure.getMessage()),
        failure);
  }

  private record Endpoint(InetSocketAddress socketAddress, SslContext context) {}

  private record BoundSocket(Address address, Channel channel) implements Listener {
    @Override
    public Address getAddress() {
      return address;
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // A failed close has no remedy.
    public void close() {
      channel.close();
    }
  }
}
