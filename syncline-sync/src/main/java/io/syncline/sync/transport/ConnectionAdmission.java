package io.syncline.sync.transport;

import io.syncline.core.util.Text;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Enforces one listener's {@link ConnectionLimits}. Evicting the oldest connection means that
 * neither idle sockets nor a site's own dead connections can lock a new one out.
 */
final class ConnectionAdmission {
  private final ConnectionLimits limits;
  private final Set<NettyConnection> handshakes = new LinkedHashSet<>();
  private final Map<Integer, Set<NettyConnection>> connectionsBySite = new HashMap<>();
  private int connectionCount;

  ConnectionAdmission(ConnectionLimits limits) {
    this.limits = limits;
  }

  void admitHandshake(NettyConnection connection) {
    if (handshakes.size() >= limits.maxHandshakeCount()) {
      evictOldest(handshakes, limits.maxHandshakeCount(), "TLS handshakes");
    }
    handshakes.add(connection);
    connection.addCloseListener(() -> handshakes.remove(connection));
  }

  void admitPeer(NettyConnection connection) {
    handshakes.remove(connection);
    if (connectionCount >= limits.maxConnectionCount()) {
      throw createLimitError(limits.maxConnectionCount(), "connections");
    }
    Set<NettyConnection> siteConnections =
        connectionsBySite.computeIfAbsent(
            connection.getPeer().siteId(), siteId -> new LinkedHashSet<>());
    if (siteConnections.size() >= limits.maxSiteConnectionCount()) {
      evictOldest(siteConnections, limits.maxSiteConnectionCount(), "connections of one site");
    }
    siteConnections.add(connection);
    connectionCount++;
    connection.addCloseListener(
        () -> {
          siteConnections.remove(connection);
          connectionCount--;
        });
  }

  private static void evictOldest(Set<NettyConnection> connections, int limit, String subject) {
    NettyConnection oldest = connections.iterator().next();
    connections.remove(oldest);
    oldest.abortConnection(createLimitError(limit, subject));
  }

  private static TransportException createLimitError(int limit, String subject) {
    return new TransportException(
        Reason.UNREACHABLE, Text.format("the limit of %d %s was reached", limit, subject));
  }
}
