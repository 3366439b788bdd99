package io.syncline.sync.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the first of a host's IP addresses that answers. The next attempt starts when one
 * fails or is slow, as in RFC 8305. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed close has no remedy.
final class SocketConnector {
  private static final int CONNECT_TIMEOUT_MILLIS = 5000;
  private static final int ATTEMPT_DELAY_MILLIS = 250;

  private final io.netty.channel.EventLoop nettyLoop;
  private final Route route;
  private final CompletableFuture<Channel> result = new CompletableFuture<>();
  private int attemptCount;
  private int failureCount;

  /** The socket addresses are those of the proxy, if there is one. */
  record Route(
      Address target, @Nullable HttpsProxy proxy, List<InetSocketAddress> socketAddresses) {

    /** Blocks on the name lookup. */
    static Route resolveRoute(Address target, Map<String, String> environment) {
      HttpsProxy proxy = HttpsProxy.findProxy(target, environment).orElse(null);
      return new Route(target, proxy, resolveHost(proxy == null ? target : proxy.address()));
    }

    static List<InetSocketAddress> resolveHost(Address address) {
      try {
        return Stream.of(InetAddress.getAllByName(address.host()))
            .map(host -> new InetSocketAddress(host, address.port()))
            .toList();
      } catch (UnknownHostException e) {
        throw new SynclineException("the host name does not resolve: " + address.host());
      }
    }
  }

  SocketConnector(io.netty.channel.EventLoop nettyLoop, Route route) {
    this.nettyLoop = nettyLoop;
    this.route = route;
  }

  CompletableFuture<Channel> connectSocket() {
    startAttempt();
    return result;
  }

  private void startAttempt() {
    if (result.isDone() || attemptCount == route.socketAddresses().size()) {
      return;
    }
    InetSocketAddress socketAddress = route.socketAddresses().get(attemptCount++);
    HttpsProxy proxy = route.proxy();
    ChannelFuture attempt =
        new Bootstrap()
            .group(nettyLoop)
            .channelFactory(NioSocketChannel::new)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                proxy == null ? new ChannelDuplexHandler() : proxy.createHandler(socketAddress))
            .connect(
                proxy == null
                    ? socketAddress
                    : InetSocketAddress.createUnresolved(
                        route.target().host(), route.target().port()));
    attempt.addListener(unused -> finishAttempt(attempt));
    nettyLoop.schedule(this::startAttempt, ATTEMPT_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void finishAttempt(ChannelFuture attempt) {
    if (attempt.isSuccess()) {
      if (!result.complete(attempt.channel())) {
        attempt.channel().close();
      }
    } else if (++failureCount == route.socketAddresses().size()) {
      result.completeExceptionally(attempt.cause());
    } else {
      startAttempt();
    }
  }
}
