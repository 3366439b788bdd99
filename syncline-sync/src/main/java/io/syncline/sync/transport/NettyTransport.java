package io.syncline.sync.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.ConnectionHandler;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Transport;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.security.Credentials;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** TCP with TLS 1.3 and client certificates, on one Netty event loop. */
final class NettyTransport implements Transport {

  private static final int ACCEPT_BACKLOG = 4096;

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
        () ->
            new Endpoint(
                SocketConnector.Route.resolveRoute(address, System.getenv()),
                clientContexts.getContext(credentials)),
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
    ConnectionAdmission admission = new ConnectionAdmission(limits.fitToDescriptorLimit());
    Credentials initialCredentials = credentials.get();
    Consumer<Channel> acceptor =
        socket -> acceptSocket(socket, credentials.get(), admission, handlerFactory);
    setupWorker.submit(
        () -> {
          serverContexts.getContext(initialCredentials);
          return SocketConnector.Route.resolveHost(address).get(0);
        },
        socketAddress -> bindSocket(address, socketAddress, acceptor, result),
        failure -> result.completeExceptionally(describeListenFailure(address, failure)));
    return result;
  }

  private void openSocket(Endpoint endpoint, NettyConnection connection) {
    if (!connection.isClosed()) {
      Futures.handleOutcome(
          new SocketConnector(nettyLoop, endpoint.route()).connectSocket(),
          socket -> connection.attachChannel(socket, endpoint.context()),
          connection::abortConnection);
    }
  }

  private void bindSocket(
      Address address,
      InetSocketAddress socketAddress,
      Consumer<Channel> acceptor,
      CompletableFuture<Listener> result) {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(nettyLoop)
            .channelFactory(NioServerSocketChannel::new)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .childHandler(createInitializer(acceptor))
            .bind(socketAddress);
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

  private record Endpoint(SocketConnector.Route route, SslContext context) {}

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
