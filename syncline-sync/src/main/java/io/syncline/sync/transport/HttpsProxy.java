package io.syncline.sync.transport;

import io.netty.channel.ChannelHandler;
import io.netty.handler.proxy.HttpProxyHandler;
import io.syncline.core.SynclineException;
import io.syncline.sync.runtime.Address;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP proxy that tunnels connections with CONNECT.
 *
 * @param userInfo {@code NAME:PASSWORD}, or null
 */
record HttpsProxy(Address address, @Nullable String userInfo) {
  private static final int DEFAULT_PORT = 80;
  private static final Pattern LOOPBACK_HOST = Pattern.compile("localhost|127(\\.\\d+){3}|::1");

  /** Reads Java's {@code https.proxyHost} settings, then HTTPS_PROXY and NO_PROXY. */
  static Optional<HttpsProxy> findProxy(Address target, Map<String, String> environment) {
    if (System.getProperty("https.proxyHost") != null) {
      Proxy proxy = ProxySelector.getDefault().select(URI.create("https://" + target)).get(0);
      return proxy.address() instanceof InetSocketAddress socket
          ? Optional.of(new HttpsProxy(new Address(socket.getHostString(), socket.getPort()), null))
          : Optional.empty();
    }
    String url = readVariable(environment, "https_proxy");
    return url.isEmpty()
            || isExcluded(
                target.host().toLowerCase(Locale.ROOT), readVariable(environment, "no_proxy"))
        ? Optional.empty()
        : Optional.of(parseUrl(url));
  }

  ChannelHandler createHandler(InetSocketAddress resolvedAddress) {
    if (userInfo == null) {
      return new HttpProxyHandler(resolvedAddress);
    }
    String[] parts = userInfo.split(":", 2);
    return new HttpProxyHandler(resolvedAddress, parts[0], parts.length == 2 ? parts[1] : "");
  }

  private static String readVariable(Map<String, String> environment, String name) {
    return environment
        .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
        .strip();
  }

  private static boolean isExcluded(String host, String excludedDomains) {
    return LOOPBACK_HOST.matcher(host).matches()
        || Stream.of(excludedDomains.toLowerCase(Locale.ROOT).split("[, ]+"))
            .anyMatch(
                domain ->
                    domain.equals("*")
                        || ("." + host).endsWith("." + domain.replaceFirst("^\\*?\\.", "")));
  }

  /** The error omits the URL, which can hold a password. */
  private static HttpsProxy parseUrl(String url) {
    String error = "HTTPS_PROXY must have the form http://[NAME:PASSWORD@]HOST:PORT";
    try {
      URI uri = new URI(url.contains("://") ? url : "http://" + url);
      if (!"http".equalsIgnoreCase(uri.getScheme()) || uri.getHost() == null) {
        throw new SynclineException(error);
      }
      return new HttpsProxy(
          Address.parse(uri.getHost() + ":" + (uri.getPort() < 0 ? DEFAULT_PORT : uri.getPort())),
          uri.getUserInfo());
    } catch (URISyntaxException e) {
      throw new SynclineException(error);
    }
  }
}
